//! `lanternwire coalition`: founding a network, and changing it while it runs.
//! `docs/coalition.md` walks through every step.

mod asking;
mod founding;
mod keys;
mod petitions;
mod replicas;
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
pub use witnesses::{Handed, Witnesses, in_parallel};
pub use {petitions::read_ticket, witnesses::submit};

#[derive(Subcommand)]
pub enum Command {
    /// Founding, step 1, by one founder: write the charter into a new ceremony folder
    Begin {
        /// The folder of public files that the founders pass round
        ceremony: PathBuf,
        /// The coalition's name
        #[arg(long, value_parser = name)]
        name: String,
    },
    /// Founding, step 2, by each founder: make its keys, and add its card to the folder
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
    },
    /// Founding, step 3, by each founder once all have joined: deal its part of the seed's key
    Deal(Founder),
    /// Founding, step 4, by each founder once all have dealt: check the deals, sign the genesis
    Sign(Founder),
    /// Founding, step 5, by each founder once all have signed: write its two servers' folders
    Finish {
        #[command(flatten)]
        founder: Founder,
        /// Where to make the folders `authority` and `witness`, and `genesis.bin`
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Invite one relay. More authorities then endorse the file, and it goes to the volunteer
    Invite {
        #[command(flatten)]
        sponsor: Sponsor,
        /// Who runs the relay. No cascade holds two relays of one operator
        #[arg(long, value_parser = name)]
        operator: String,
        /// How long the invitation lasts
        #[arg(long, default_value_t = 14, value_parser = clap::value_parser!(u64).range(1..=365))]
        days: u64,
        /// The file to create. Whoever holds it can use it, so send it privately
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// As a newsroom: make its key and its mailbox's folders, and a petition to be let in
    Newsroom(petitions::Newsroom),
    /// As an authority: sign invitations and petitions
    Endorse {
        #[command(flatten)]
        sponsor: Sponsor,
        /// Each is signed in place. Read it with `show` first
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Replace an authority's and its witness's keys or addresses, with its offline root key
    Rekey(keys::Rekey),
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
    /// Hand a petition to the witnesses
    Submit {
        file: PathBuf,
        #[command(flatten)]
        genesis: Genesis,
        /// Wait for the document that applies it
        #[arg(long)]
        wait: bool,
        /// A replica that stays listed and is gone for good, with any mail that only it held
        #[arg(long, value_name = "HOST:PORT")]
        lost: Vec<Address>,
    },
    /// Describe an invitation or a petition or, without a file, the coalition as it stands
    Show {
        file: Option<PathBuf>,
        #[command(flatten)]
        genesis: Genesis,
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
            Self::Begin { ceremony, name } => founding::begin(&ceremony, name),
            Self::Join { founder, name, authority, witness, public_port } => {
                let witness = lanternwire_protocol::Endpoint { peers: witness, public_port };
                founder.join(name, authority, witness)
            }
            Self::Deal(founder) => founder.deal(),
            Self::Sign(founder) => founder.sign(),
            Self::Finish { founder, out } => founder.finish(&out),
            Self::Invite { sponsor, operator, days, out } => sponsor.invite(operator, days, &out),
            Self::Newsroom(newsroom) => newsroom.run(),
            Self::Endorse { sponsor, files } => sponsor.endorse(&files),
            Self::Rekey(rekey) => rekey.run(),
            Self::StandIn(stand_in) => stand_in.run(),
            Self::Withdraw(withdraw) => withdraw.run(),
            Self::Retire(retire) => retire.run(),
            Self::Close(close) => close.run(),
            Self::RelaysLost(sponsor) => sponsor.give_up_on_relays(),
            Self::Submit { file, genesis, wait, lost } => {
                petitions::submit(&genesis.read()?, &file, wait, &lost)
            }
            Self::Show { file: Some(file), genesis } => petitions::show(&genesis.read()?, &file),
            Self::Show { file: None, genesis } => witnesses::show(&genesis.read()?),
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
