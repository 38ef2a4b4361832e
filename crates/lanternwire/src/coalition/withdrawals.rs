//! Petitions that end an invitation, retire a relay or close a newsroom.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use lanternwire_founding::Petition;
use lanternwire_node::{Home, Role, files};
use lanternwire_protocol::{Network, NodeId, Signed, Withdrawal, Withdrawn, codec};

use super::petitions::{describe, newest, read_ticket, root_of};
use super::{Sponsor, quoted};

#[derive(Args)]
pub struct Withdraw {
    /// The invitation's file, which withdraws it unaided. With --home, the ticket that `invite` printed
    invitation: PathBuf,
    /// An authority's folder, if the file is lost. A quorum must then endorse the petition
    #[arg(long, value_name = "DIR")]
    home: Option<PathBuf>,
    /// The petition to create
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Args)]
pub struct Retire {
    /// For an authority: the relay's key, or its first 8 digits as `coalition show` lists them
    relay: Option<String>,
    /// The relay's own folder, which retires it unaided, or an authority's, which needs a quorum
    #[arg(long, env = "LANTERNWIRE_HOME", value_name = "DIR")]
    home: PathBuf,
    /// The petition to create
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Args)]
pub struct Close {
    /// The newsroom's name, as `coalition show` lists it
    newsroom: String,
    /// Its root key, which closes it unaided
    #[arg(long, value_name = "FILE", requires = "genesis", required_unless_present = "home")]
    root: Option<PathBuf>,
    /// With --root, the coalition's genesis file
    #[arg(long, env = "LANTERNWIRE_GENESIS", value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// An authority's folder. A quorum must then endorse the petition
    #[arg(long, value_name = "DIR", conflicts_with = "root")]
    home: Option<PathBuf>,
    /// The petition to create
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Withdraw {
    pub fn run(self) -> Result<()> {
        let Some(home) = self.home else {
            let ticket = read_ticket(&self.invitation)?;
            return write(&ticket.network()?, &ticket.withdraw(), &self.out);
        };
        let Home { network, identity, .. } = Sponsor { home }.open()?;
        let ticket = self.invitation.to_string_lossy().trim().parse::<NodeId>().ok();
        let ticket = ticket.context("with --home, give the ticket's 64 digits and not a file")?;
        let petition = Petition::withdrawal(network.id(), Withdrawn::Invitation(ticket), &identity);
        write(&network, &petition, &self.out)
    }
}

impl Retire {
    pub fn run(self) -> Result<()> {
        let Home { network, identity, settings, .. } = crate::home::open(&self.home)?;
        let relay = match (settings.role, self.relay) {
            (Role::Relay, None) => identity.id(),
            (Role::Relay, Some(_)) => bail!("a relay can retire only itself, so name none"),
            (Role::Authority, Some(key)) => {
                listed(&Sponsor { home: self.home }.open()?.network, &key)?
            }
            (Role::Authority, None) => bail!("name the relay, by its key in `coalition show`"),
            (role, _) => bail!("that is a {role}'s folder; name a relay's or an authority's"),
        };
        let petition = Petition::withdrawal(network.id(), Withdrawn::Relay(relay), &identity);
        write(&network, &petition, &self.out)
    }
}

impl Close {
    pub fn run(self) -> Result<()> {
        let (network, key) = match (&self.home, &self.root, &self.genesis) {
            (Some(home), ..) => {
                let Home { network, identity, .. } = Sponsor { home: home.clone() }.open()?;
                (network, identity)
            }
            (_, Some(root), Some(genesis)) => {
                (files::read_genesis(genesis)?, files::read_identity(root)?)
            }
            _ => unreachable!("the options require one or the other"),
        };
        let root = root_of(&newest(&network)?, &self.newsroom)?;
        let is_entitled = self.home.is_some() || root == key.id();
        ensure!(is_entitled, "that is not the root key of {}", quoted(&self.newsroom));
        write(
            &network,
            &Petition::withdrawal(network.id(), Withdrawn::Newsroom(root), &key),
            &self.out,
        )
    }
}

/// The one relay whose key begins so.
fn listed(network: &Network, key: &str) -> Result<NodeId> {
    let (ledger, key) = (newest(network)?, key.trim().to_lowercase());
    ensure!(key.len() >= 8, "give at least the first 8 digits of the relay's key");
    let named = ledger.record().serving().filter(|one| one.id.to_string().starts_with(&key));
    match Vec::from_iter(named)[..] {
        [one] => Ok(one.id),
        [] => bail!("no serving relay's key begins {}; `coalition show` lists them", quoted(&key)),
        ref several => {
            let all = several.iter().map(|one| format!("{} of {}", one.id, quoted(&one.operator)));
            bail!("several keys begin so; give one whole: {}", Vec::from_iter(all).join(", "))
        }
    }
}

pub(super) fn write(network: &Network, petition: &Petition, out: &Path) -> Result<()> {
    files::write_secret(out, &codec::encode(petition))?;
    println!("{}: {}", out.display(), describe(network, petition)?);
    Ok(())
}

/// What signing it would do. Only a directory can say whose a relay is, so that is never taken from the file.
pub fn words(network: &Network, withdrawal: &Withdrawal) -> String {
    match withdrawal.of {
        Withdrawn::Invitation(ticket) => {
            format!("a petition to WITHDRAW the invitation with the ticket {ticket}.")
        }
        Withdrawn::Relay(relay) => {
            let ledger = newest(network).ok();
            let whose = match ledger.as_ref().map(|ledger| ledger.record().member(relay)) {
                Some(Some(member)) => format!("which {} runs", quoted(&member.operator)),
                Some(None) => "which is not listed".to_owned(),
                None => "of which no witness can say whose it is".to_owned(),
            };
            format!("a petition to RETIRE the relay {relay},\n{whose}. That can't be undone.")
        }
        Withdrawn::Newsroom(root) => {
            let listed = newest(network).ok().map(|ledger| {
                ledger
                    .roster()
                    .newsrooms
                    .iter()
                    .find(|one| one.root == root)
                    .map(|one| quoted(&one.name))
            });
            let which = match listed {
                Some(Some(name)) => format!("which is {name}"),
                Some(None) => "which is not listed".to_owned(),
                None => "whose name no witness can give".to_owned(),
            };
            format!(
                "a petition to CLOSE the newsroom with the root key {root},\n{which}. It takes no \
                 more tips, and is unlisted once its replies have expired."
            )
        }
    }
}

pub fn is_own(signed: &[Signed<Withdrawal>]) -> bool {
    signed.iter().any(|one| one.signer == one.body.of.own_key())
}
