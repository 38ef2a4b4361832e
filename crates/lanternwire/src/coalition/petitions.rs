//! Invitations for relays and petitions from newsrooms: making, reading and signing them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use lanternwire_directory::{BadChange, Ledger, Past};
use lanternwire_founding::{Petition, Ticket};
use lanternwire_node::{Home, Role, Settings, files, listen_address};
use lanternwire_protocol::{
    Address, Admission, Change, Network, NodeId, Replica, Round, Signed, Succession, codec, fold,
};

use super::keys::{self, Keys};
use super::overview::hosted;
use super::replicas::{self, GivenUp, Place};
use super::witnesses::{TELLING_ROUNDS, Witnesses};
use super::{
    Genesis, Handed, Sponsor, charters, gateways, make_folder, name, now_ms, quoted, read_value,
    rng, withdrawals, witnesses,
};

const DAY_MS: u64 = 86_400_000;

#[derive(clap::Args)]
pub struct Newsroom {
    #[command(flatten)]
    genesis: Genesis,
    /// The name that sources see
    #[arg(long, value_parser = name)]
    name: String,
    /// Where servers reach one replica of its mailbox. Give three
    #[arg(long = "replica", value_name = "HOST:PORT", required = true)]
    replicas: Vec<Address>,
    /// The newsroom's private folder. Name the same one again to move one replica
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Take the place of the listed newsroom of this name, whose root key is stolen or lost. Name a new folder
    #[arg(long)]
    replace_root: bool,
}

impl Newsroom {
    pub fn run(self) -> Result<()> {
        let network = self.genesis.read()?;
        let distinct = self.replicas.iter().collect::<BTreeSet<_>>().len();
        ensure!(
            distinct == 3 && self.replicas.len() == 3,
            "give --replica three times, with three different addresses"
        );
        let keys = Keys(&self.out);
        let is_again = self.out.join("root.key").exists();
        let asks = is_again || self.replace_root;
        let ledger = if asks { newest(&network)? } else { Ledger::founding(&network) };
        let roster = if asks { ledger.roster().clone() } else { network.known() };
        let replaces = self.replace_root.then(|| root_of(&ledger, &self.name)).transpose()?;
        let root_key = keys.first_root()?;
        let root = root_key.id();
        ensure!(
            replaces != Some(root),
            "{} holds the root key that is listed now; name a new folder with --out",
            self.out.display()
        );
        let listed = listed_replicas(&ledger, root);
        let admit = |replicas| {
            let newsroom =
                lanternwire_protocol::Newsroom { name: self.name.clone(), root, replicas };
            roster.admission(newsroom)
        };
        let folder = |place: usize| self.out.join(format!("mailbox-{}", place + 1));
        let key_in = |place| files::read_identity(&folder(place).join(Home::IDENTITY)).ok();
        let held = Vec::from_iter((0..self.replicas.len()).map(|at| Some(key_in(at)?.id())));
        let mut places = replicas::deal(&listed, &self.replicas, &held)?;
        // A move or a change of name back with the same keys would look like a replay of the older petition.
        let as_held = replicas::as_held(&places, &held);
        let past = match listed.is_empty() {
            true => Past::default(),
            false => Witnesses::find(&network)?.past_of(&ledger, root)?,
        };
        let is_return = as_held.map(admit).is_some_and(|one| {
            ledger.has_applied(&one) && !ledger.roster().newsrooms.contains(&one.newsroom)
                || past.returns_in(&one.newsroom)
        });
        if is_return {
            replicas::renew_one(&mut places);
        }
        let mut replicas = Vec::new();
        for (at, place) in places.into_iter().enumerate() {
            let (path, is_new) = (folder(at), matches!(place, Place::New(_)));
            if is_new && is_return && path.exists() {
                let aside = path.with_extension(format!("before-{}", ledger.next_epoch()));
                std::fs::rename(&path, &aside)
                    .with_context(|| format!("can't set {} aside", path.display()))?;
                println!(
                    "To go back to an earlier address or name, a replica takes a new key. The old is in {}.",
                    aside.display()
                );
            }
            let replica = match place {
                Place::Stays(replica) => replica,
                Place::New(address) => Replica { id: Keys(&path).key("identity")?.id(), address },
            };
            if let Some(key) = key_in(at).filter(|key| key.id() == replica.id) {
                // Its settings may have been edited, or made for a move that was never submitted.
                let (note, address) = (path.with_extension("address"), replica.address.to_string());
                let is_same = files::read(&note).map_or(!is_new, |old| old == address.as_bytes());
                let is_ours = Home::open(&path).is_ok_and(|home| home.network.id() == network.id());
                if !is_same || !is_ours {
                    let settings = Settings::new(Role::Mailbox, listen_address(&replica.address));
                    Home::create(&path, settings, &network, &key)?;
                    files::write(&note, address.as_bytes())?;
                }
            }
            let address = quoted(&replica.address.to_string());
            match is_new {
                true => println!("{} is for the server at {address}.", path.display()),
                false => println!("The replica at {address} stays as it is."),
            }
            replicas.push(replica);
        }
        let own = ledger.roster().newsrooms.iter().find(|one| one.root == root);
        if let Some(own) = own.filter(|own| own.name != self.name) {
            println!("This RENAMES {} to {}.", quoted(&own.name), quoted(&self.name));
        }
        let path = self.out.join("newsroom.petition");
        let admission = admit(replicas);
        let petition = match replaces {
            None => Petition::newsroom(admission, &root_key),
            Some(replaces) => {
                let succession = Succession { admission, replaces };
                let sponsors = vec![Signed::new(succession.clone(), &root_key)];
                Petition::Succession { succession, sponsors }
            }
        };
        files::write(&path, &codec::encode(&petition))?;
        if !is_again {
            println!("Wrote root.key and three mailbox folders in {}.", self.out.display());
        }
        println!("{}: {}", path.display(), describe(&network, &petition)?);
        Ok(())
    }
}

pub(super) fn newest(network: &Network) -> Result<Ledger> {
    let ledger = Witnesses::find(network).and_then(|found| found.ledger(network));
    ledger.context("can't learn how the coalition stands now")
}

pub(super) fn root_of(ledger: &Ledger, name: &str) -> Result<NodeId> {
    let newsrooms = || ledger.roster().newsrooms.iter();
    // The first release let two newsrooms have names that fold alike.
    let exact = newsrooms().find(|one| one.name == name);
    let named = exact.or_else(|| newsrooms().find(|one| fold(&one.name) == fold(name)));
    Ok(named.with_context(|| format!("no newsroom is listed as {}", quoted(name)))?.root)
}

/// None if no directory has that newsroom yet.
fn listed_replicas(ledger: &Ledger, root: NodeId) -> Vec<Replica> {
    let newsroom = ledger.roster().newsrooms.iter().find(|one| one.root == root);
    newsroom.map(|one| one.replicas.clone()).unwrap_or_default()
}

impl Sponsor {
    pub fn invite(
        &self,
        operators: Vec<String>,
        provider: Option<String>,
        days: u64,
        out: &Path,
    ) -> Result<()> {
        let Home { network, identity, .. } = self.open()?;
        let expires = round_at(&network, now_ms().max(network.start_ms()) + days * DAY_MS);
        let is_folder = operators.len() > 1;
        if is_folder {
            make_folder(out, 0o700)?;
        }
        for operator in operators {
            let word = String::from_iter(operator.chars().filter(|c| c.is_alphanumeric()));
            let mut ticket = Ticket::new(&network, operator, expires, &mut rng());
            ticket.invitation.provider.clone_from(&provider);
            let name = format!("{word}-{}.invitation", ticket.invitation.ticket.short());
            let path = if is_folder { out.join(name) } else { out.into() };
            let mut petition = Petition::Relay(Box::new(ticket));
            petition.endorse(&identity);
            files::write_secret(&path, &codec::encode(&petition))?;
            self.note(&petition);
            println!("{}: {}", path.display(), describe(&network, &petition)?);
        }
        Ok(())
    }

    pub fn endorse(&self, paths: &[PathBuf]) -> Result<()> {
        let Home { network, identity, .. } = self.open()?;
        for path in paths {
            let mut petition = read(path)?;
            ensure!(
                !matches!(petition, Petition::Charter(_)),
                "{} is a charter; sign it on the offline computer, with --keys",
                path.display()
            );
            petition.endorse(&identity);
            let told = describe(&network, &petition).with_context(|| path.display().to_string())?;
            // An invitation stays private, so it is replaced by a file of the same kind.
            let draft = path.with_added_extension("signed");
            files::write_secret(&draft, &codec::encode(&petition))?;
            std::fs::rename(&draft, path)
                .with_context(|| format!("can't replace {}", path.display()))?;
            self.note(&petition);
            println!("{}: {told}", path.display());
        }
        Ok(())
    }

    pub fn give_up_on_relays(&self) -> Result<()> {
        let data = self.open()?.path.join(Home::DATA);
        files::write(&data.join(lanternwire_directory::Authority::RELAYS_LOST_FILE), b"")?;
        println!("Until its next document, this authority won't wait for the placed relays.");
        println!("If one of them holds a later directory after all, the network will fork.");
        Ok(())
    }

    pub(super) fn open(&self) -> Result<Home> {
        let home = crate::home::open(&self.home)?;
        let role = home.settings.role;
        ensure!(role == Role::Authority, "that is a {role}'s folder; name an authority's");
        let known = home.network.known();
        ensure!(
            known.seats.iter().any(|seat| seat.body.authority == home.identity.id()),
            "the key in {} holds no seat, so its signature would count for nothing; name the folder \
             of the authority that is seated and running",
            self.home.display()
        );
        Ok(home)
    }
}

pub fn read_ticket(path: &Path) -> Result<Ticket> {
    match read(path)? {
        Petition::Relay(ticket) => Ok(*ticket),
        _ => bail!("{} is a petition, not an invitation", path.display()),
    }
}

pub fn show(network: &Network, path: &Path) -> Result<()> {
    println!("{}", describe(network, &read(path)?)?);
    Ok(())
}

/// What `submit` does only if it is told to.
#[derive(clap::Args)]
pub struct Consent {
    #[command(flatten)]
    given_up: GivenUp,
    /// Switch a version on though some servers don't speak it. They stop until they are upgraded
    #[arg(long)]
    pub(super) leave_behind: bool,
    /// Bring in a charter though a seat has replaced the keys that it lists
    #[arg(long)]
    pub(super) old_keys: bool,
    /// Move a seat though the addresses may be those of a `rekey` that was never submitted
    #[arg(long = "move")]
    moves: bool,
}

pub fn submit(network: &Network, path: &Path, wait: bool, consent: &Consent) -> Result<()> {
    let petition = read(path)?;
    describe(network, &petition)?;
    match &petition {
        Petition::Charter(motion) => charters::check_ready(network, motion, consent)?,
        Petition::Seat(seat) => keys::check_move(&newest(network)?, seat, consent.moves)?,
        _ => {}
    }
    let hand_in = |is_first: bool| {
        let change = match &petition {
            Petition::Relay(_) => {
                bail!("this is an invitation; its volunteer runs `lanternwire init`")
            }
            Petition::Newsroom { admission: Admission { newsroom, .. }, sponsors } => {
                check_move(network, newsroom, &consent.given_up, is_first)?;
                Change::Newsroom(sponsors.clone())
            }
            Petition::Succession { sponsors, .. } => Change::Succession(sponsors.clone()),
            Petition::Charter(motion) => Change::Charter(Box::new(motion.amendment()?)),
            Petition::Seat(seat) => Change::Seat(seat.clone()),
            Petition::Gateways(list) => Change::Gateways(list.clone()),
            Petition::Withdrawal { signed, invitations, .. } => {
                Change::Withdrawal { signed: signed.clone(), invitations: invitations.clone() }
            }
        };
        witnesses::submit(network, &change).with_context(|| path.display().to_string())
    };
    let next = if matches!(petition, Petition::Charter(_)) { "draw" } else { "document" };
    let mut handed = hand_in(true)?;
    let mut told = None;
    while wait && handed != Handed::Applied {
        match &handed {
            same if told.as_ref() == Some(same) => {}
            Handed::HeldUp(obstacle) => eprintln!("The witnesses have it, but it {obstacle}..."),
            _ => eprintln!("The witnesses have it. Waiting for the next {next}..."),
        }
        std::thread::sleep(network.rounds(3));
        told = Some(std::mem::replace(&mut handed, hand_in(false)?));
    }
    match handed {
        Handed::Applied => println!("It has taken effect."),
        Handed::Waiting => {
            println!("The witnesses have it. It takes effect with the next {next}.");
            if matches!(petition, Petition::Seat(_)) {
                println!(
                    "If a charter or other seats' keys are waiting too, each takes a document."
                );
            }
        }
        Handed::HeldUp(obstacle) => bail!(
            "the witnesses have it, but it {obstacle}. It takes effect once they are back. If one \
             is lost for good, replace that seat first, with `lanternwire coalition amend`"
        ),
        Handed::Contested => bail!(
            "some witnesses hold another change to it, and the next document applies one of the \
             two; hand this one in again after that"
        ),
    }
    Ok(())
}

/// A failure from before the command gets time to show, and a replica that has only just caught up gets a few
/// rounds to tell the witnesses. Once they hold the petition, a refusal here would not stop it.
fn check_move(
    network: &Network,
    new: &lanternwire_protocol::Newsroom,
    given_up: &GivenUp,
    is_first: bool,
) -> Result<()> {
    let witnesses = witnesses::Witnesses::find(network)?;
    let ledger = witnesses.ledger(network)?;
    let listed = listed_replicas(&ledger, new.root);
    let leaving = replicas::leaving(&listed, &new.replicas)?;
    if !is_first {
        return Ok(());
    }
    let (past, roster) = (witnesses.past_of(&ledger, new.root)?, ledger.roster());
    ensure!(!past.returns_in(new), BadChange::Replaced);
    let is_closed =
        roster.mailbox_of_newsroom(new.root).and_then(|id| roster.closure(id)).is_some();
    ensure!(!is_closed || !roster.newsrooms.contains(new), BadChange::Closed);
    leaving.map(|one| given_up.check_keys(&listed, one, &new.replicas)).transpose()?;
    // Until it has had a card, nobody can have written to it.
    let has_mail = |_: &_| witnesses.has_card(network, new.root) != Some(false);
    let Some(leaving) = leaving.filter(has_mail) else { return Ok(()) };
    eprintln!("Waiting for fresh word from the newsroom's replicas...");
    std::thread::sleep(network.rounds(lanternwire_mailbox::DOUBT_ROUNDS));
    let deadline = Instant::now() + network.rounds(TELLING_ROUNDS);
    loop {
        let heard = witnesses.heard_from(network, new.root);
        let checked = replicas::check_move(&listed, leaving, given_up, heard);
        if listed_replicas(&newest(network)?, new.root) != listed {
            return check_move(network, new, given_up, is_first);
        }
        if checked.is_ok() || Instant::now() >= deadline {
            return checked;
        }
        std::thread::sleep(network.round());
    }
}

pub(super) fn read(path: &Path) -> Result<Petition> {
    let petition: Petition = read_value(path, "an invitation or a petition")?;
    ensure!(petition.is_intact(), "{} is damaged; ask for a fresh copy", path.display());
    Ok(petition)
}

pub(super) fn round_at(network: &Network, ms: u64) -> Round {
    Round(ms.saturating_sub(network.start_ms()) / network.round_ms())
}

/// What it asks for, and what to do with it next.
pub(super) fn describe(network: &Network, petition: &Petition) -> Result<String> {
    let seats = network.known().thresholds();
    let wanted = match petition {
        Petition::Withdrawal { signed, .. } if withdrawals::is_own(signed) => 0,
        Petition::Succession { .. } | Petition::Withdrawal { .. } => seats.quorum,
        _ => seats.some_honest,
    };
    let next = |signed: usize, then: &str| match wanted.saturating_sub(signed) {
        0 if wanted == 0 => format!("It is signed by its own key. Next: {then}."),
        0 => {
            format!(
                "It has enough signatures, unless the seats or their keys have changed. Next: {then}."
            )
        }
        1 => "Next: 1 more authority runs `lanternwire coalition endorse` on it.".to_owned(),
        more => format!("Next: {more} more authorities run `lanternwire coalition endorse` on it."),
    };
    let admits = |admission: &Admission, signers: Vec<NodeId>, besides: String| {
        let newsroom = &admission.newsroom;
        let at: Vec<_> =
            newsroom.replicas.iter().map(|one| quoted(&one.address.to_string())).collect();
        let (name, root, at) = (quoted(&newsroom.name), newsroom.root, at.join(", "));
        let signed = signers.iter().filter(|signer| **signer != root).count();
        let next = next(signed, "`lanternwire coalition submit`");
        let text = format!(
            "a petition for the newsroom {name}, at {at},\nwith the root key {root}.\n{besides}{next}"
        );
        (admission.network == network.id(), text)
    };
    let (ours, text) = match petition {
        Petition::Relay(ticket) => {
            let invitation = &ticket.invitation;
            let left = (invitation.expires - round_at(network, now_ms()).0).0;
            let days = left.saturating_mul(network.round_ms()).div_ceil(DAY_MS);
            let next = match invitation.expires < round_at(network, now_ms()) {
                true => "It has expired. Next: make a new one.".to_owned(),
                false => next(ticket.sponsors.len(), "send it privately to the volunteer"),
            };
            let operator = hosted(&invitation.operator, invitation.provider.as_deref());
            let text = format!(
                "an invitation for one relay of {operator}, with {days} days left.\nIts ticket is {}.\n{next}",
                invitation.ticket
            );
            (invitation.network == network.id(), text)
        }
        Petition::Newsroom { admission, sponsors } => {
            admits(admission, sponsors.iter().map(|one| one.signer).collect(), String::new())
        }
        Petition::Succession { succession: Succession { admission, replaces }, sponsors } => {
            let besides = format!(
                "It REPLACES the root key {replaces}, and gets that newsroom's sources. \
                 Confirm both keys with the newsroom.\n"
            );
            admits(admission, sponsors.iter().map(|one| one.signer).collect(), besides)
        }
        Petition::Withdrawal { withdrawal, signed, .. } => {
            let next = next(signed.len(), "`lanternwire coalition submit`");
            let text = format!("{}\n{next}", withdrawals::words(network, withdrawal));
            (withdrawal.network == network.id(), text)
        }
        Petition::Gateways(list) => {
            let text = gateways::words(network, list) + "\nNext: `lanternwire coalition submit`.";
            (list.body.network == network.id(), text)
        }
        Petition::Charter(motion) => return charters::describe(network, motion),
        Petition::Seat(seat) => {
            let (name, serial) = (quoted(&seat.body.name), seat.body.serial);
            let (root, at) = (seat.signer, keys::whereabouts(&seat.body));
            // It names no network, and only the newest charter says whose root that is.
            (
                true,
                format!(
                    "keys number {serial} for the authority {name}, at {at},\nwith the root key {root}."
                ),
            )
        }
    };
    ensure!(ours, "it was made for another network than {}", quoted(network.name()));
    Ok(text)
}
