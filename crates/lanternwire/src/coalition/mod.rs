//! `lanternwire coalition`: founding a network, and changing it while it runs.
//! `docs/guides/coalition.md` walks through every step.

mod asking;
mod charters;
mod founding;
mod gateways;
mod instance;
mod invitations;
mod keys;
mod meeting;
mod overview;
mod petitions;
mod replicas;
mod size;
mod withdrawals;
mod witnesses;

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use lanternwire_crypto::Rng;
use lanternwire_directory::{MAX_NAME, is_name};
use lanternwire_node::files;
use lanternwire_protocol::Address;
use rand::SeedableRng;

pub use asking::Canvass;
pub use charters::{differences, lack_of_noise};
pub use keys::OWN_WITNESS;
pub use meeting::{attend, is_awaited};
pub use witnesses::{Handed, Witnesses, has_switched, in_parallel, shown};
pub use {petitions::read_ticket, witnesses::submit};

#[derive(Subcommand)]
pub enum Command {
    /// Say what parameters suit a readership, with the crowd, the delays and the traffic
    Size(size::Size),
    /// Founding, by one founder: choose the parameters, and write the ceremony's folder
    Begin(founding::Begin),
    /// Founding, by that founder: hold the meeting at which all their servers make the genesis
    Meet {
        /// The folder that `begin --meet` wrote
        ceremony: PathBuf,
    },
    /// Founding, by each founder: make its keys and, for a meeting, its two servers' folders
    Join {
        #[command(flatten)]
        founder: Founder,
        /// This authority's name
        #[arg(long, value_parser = name)]
        name: String,
        /// Where other authorities and witnesses reach the authority
        #[arg(long, value_name = "HOST:PORT")]
        authority: Address,
        /// Where servers reach its witness
        #[arg(long, value_name = "HOST:PORT")]
        witness: Address,
        /// The port at which the public reaches its witness
        #[arg(long, value_name = "PORT")]
        public_port: u16,
        /// For a meeting: where to make the folders `authority` and `witness`
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
    },
    /// Founding by hand, once all have joined: deal its part of the seed's key
    Deal(Founder),
    /// Founding by hand, once all have dealt: check the deals, sign the genesis
    Sign(Founder),
    /// Once all have signed: give a founder's private folder the genesis
    Finish {
        #[command(flatten)]
        founder: Founder,
        /// For a founding by hand: where to make `authority`, `witness` and `genesis.bin`
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
    },
    /// Invite relays. More authorities then endorse each file, and it goes to its volunteer
    Invite {
        #[command(flatten)]
        sponsor: Sponsor,
        /// Who runs the relay. No cascade holds two relays of one operator. Repeat it for more relays
        #[arg(long, value_parser = name, required = true)]
        operator: Vec<String>,
        /// Who hosts it, or all of them. The draw spreads each provider's relays, to three a cascade at most
        #[arg(long, value_parser = name)]
        provider: Option<String>,
        /// How long the invitation lasts
        #[arg(long, default_value_t = 14, value_parser = clap::value_parser!(u64).range(1..=365))]
        days: u64,
        /// The file to create or, for several, their folder. Whoever holds one can use it, so send it privately
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// As a newsroom: make its key and its mailbox's folders, and a petition to be let in
    Newsroom(petitions::Newsroom),
    /// As an authority: sign invitations and petitions
    Endorse {
        /// The authority's folder
        #[arg(
            long,
            env = "LANTERNWIRE_HOME",
            value_name = "DIR",
            required_unless_present = "keys"
        )]
        home: Option<PathBuf>,
        /// For a charter: the seat's private folder, on its offline computer
        #[arg(long, value_name = "DIR")]
        keys: Option<PathBuf>,
        /// Sign a charter though it lists keys of this seat that `rekey` has replaced
        #[arg(long, requires = "keys")]
        old_keys: bool,
        /// Each is signed in place. Read it with `show` first
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Propose the next charter: other seats, parameters or version, or just a later end
    Amend(charters::Amend),
    /// Gather the copies of a charter that seats have endorsed side by side into one file
    Merge {
        #[arg(required = true)]
        copies: Vec<PathBuf>,
        #[command(flatten)]
        genesis: Genesis,
        /// The file to create, or the charter's own, which keeps what it holds
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// As a new authority of a running network: make its keys, its servers' folders and its petition
    NewSeat(keys::NewSeat),
    /// As an authority: make the folder for one instance of its seat's gateway, and certify its key
    NewGateway(instance::NewGateway),
    /// Write the genesis with the newest charter and directory, for apps and new servers to start from
    Export {
        #[command(flatten)]
        genesis: Genesis,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Replace an authority's and its witness's keys or addresses, with its offline root key
    Rekey(keys::Rekey),
    /// As an authority: make a petition that lists the URLs of its seat's gateways
    Gateways(gateways::List),
    /// Make a folder that answers for a lost authority, so that peers which restart can vote on its `rekey`
    StandIn(keys::StandIn),
    /// Make a petition that ends an invitation, before anybody uses it
    Withdraw(withdrawals::Withdraw),
    /// Make a petition that retires a relay for good, as its volunteer or as an authority
    Retire(withdrawals::Retire),
    /// Make a petition that closes a newsroom, with its root key or as an authority
    Close(withdrawals::Close),
    /// Tell an authority that most relays are gone for good, so that it stops waiting for their word
    RelaysLost(Sponsor),
    /// Hand petitions to the witnesses, in turn
    Submit {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        genesis: Genesis,
        /// Wait for the document that applies it
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        consent: petitions::Consent,
    },
    /// Describe an invitation or a petition or, without a file, the coalition as it stands
    Show {
        file: Option<PathBuf>,
        #[command(flatten)]
        genesis: Genesis,
        /// An authority's folder, to list the invitations that it has signed and that are still open
        #[arg(long, value_name = "DIR", conflicts_with = "file")]
        home: Option<PathBuf>,
        /// Print the coalition as JSON, with each relay's version and traffic
        #[arg(long, conflicts_with = "file")]
        json: bool,
    },
}

#[derive(Args)]
pub struct Founder {
    /// The folder of public files that the founders pass round
    ceremony: PathBuf,
    /// This founder's private folder. Keep it offline, and back it up
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
}

#[derive(Args)]
pub struct Sponsor {
    /// The authority's folder
    #[arg(long, env = "LANTERNWIRE_HOME", value_name = "DIR")]
    home: PathBuf,
}

#[derive(Args)]
pub struct Genesis {
    /// The coalition's genesis file
    #[arg(long, env = "LANTERNWIRE_GENESIS", value_name = "FILE")]
    genesis: PathBuf,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Size(size) => {
                size.choose();
                Ok(())
            }
            Self::Begin(begin) => begin.run(),
            Self::Meet { ceremony } => meeting::hold(&ceremony),
            Self::Join { founder, name, authority, witness, public_port, out } => {
                let witness = lanternwire_protocol::Endpoint { peers: witness, public_port };
                founder.join(name, authority, witness, out.as_deref())
            }
            Self::Deal(founder) => founder.deal(),
            Self::Sign(founder) => founder.sign(),
            Self::Finish { founder, out } => founder.finish(out.as_deref()),
            Self::Invite { sponsor, operator, provider, days, out } => {
                sponsor.invite(operator, provider, days, &out)
            }
            Self::Newsroom(newsroom) => newsroom.run(),
            Self::Endorse { keys: Some(keys), files, old_keys, .. } => files
                .iter()
                .try_for_each(|file| charters::endorse(&keys::Keys(&keys), file, old_keys)),
            Self::Endorse { home, files, .. } => {
                Sponsor { home: home.expect("it is required without keys") }.endorse(&files)
            }
            Self::Amend(amend) => amend.run(),
            Self::Merge { copies, genesis, out } => {
                charters::merge(&genesis.read()?, &copies, &out)
            }
            Self::NewSeat(seat) => seat.run(),
            Self::NewGateway(gateway) => gateway.run(),
            Self::Export { genesis, out } => charters::export(&genesis.read()?, &out),
            Self::Rekey(rekey) => rekey.run(),
            Self::Gateways(list) => list.run(),
            Self::StandIn(stand_in) => stand_in.run(),
            Self::Withdraw(withdraw) => withdraw.run(),
            Self::Retire(retire) => retire.run(),
            Self::Close(close) => close.run(),
            Self::RelaysLost(sponsor) => sponsor.give_up_on_relays(),
            Self::Submit { files, genesis, wait, consent } => {
                let network = genesis.read()?;
                files.iter().try_for_each(|file| petitions::submit(&network, file, wait, &consent))
            }
            Self::Show { file: Some(file), genesis, .. } => {
                petitions::show(&genesis.read()?, &file)
            }
            Self::Show { file: None, genesis, home, json } => {
                overview::show(&genesis.read()?, home.map(|home| Sponsor { home }), json)
            }
        }
    }
}

impl Genesis {
    pub fn read(&self) -> Result<lanternwire_protocol::Network> {
        Ok(files::read_genesis(&self.genesis)?)
    }
}

fn name(text: &str) -> Result<String, String> {
    let name = text.trim().to_owned();
    let advice =
        format!("write 1 to {MAX_NAME} bytes, not all blank and with no control characters");
    is_name(&name).then_some(name).ok_or(advice)
}

fn read_value<T: borsh::BorshDeserialize>(path: &Path, what: &str) -> Result<T> {
    Ok(files::read_value(path, what)?)
}

fn make_folder(path: &Path, mode: u32) -> Result<()> {
    use std::os::unix::fs::DirBuilderExt;
    let made = std::fs::DirBuilder::new().recursive(true).mode(mode).create(path);
    made.with_context(|| format!("can't make the folder {}", path.display()))
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn rng() -> Rng {
    Rng::from_os_rng()
}

/// Another's words, made safe for a terminal.
fn quoted(text: &str) -> String {
    format!("\"{}\"", lanternwire_web::inert::line(text, 2 * MAX_NAME))
}
