//! Running a server of any role, and looking after it.

mod doctor;
mod families;
mod gateway;
mod health;
mod init;
mod kernel;
mod ports;
mod process;
mod ration;
mod run;
mod status;
mod twins;

use std::path::PathBuf;

use clap::{Args, Subcommand};
use lanternwire_node::{Home, files};

pub use self::process::Process;
use crate::coalition;

#[derive(Subcommand)]
pub enum Command {
    /// Make a relay, and redeem its invitation
    Init(init::Init),
    /// Run a relay, mailbox, authority, witness or gateway until it is told to stop
    ///
    /// On SIGTERM or Ctrl-C a relay drains first, so that it costs nobody a link, and a gateway or a
    /// witness answers the requests that it holds. Ctrl-C (SIGINT) during the drain stops it at once.
    Run(At),
    /// Check a server's files, ports, line, clock, disk, limits and kernel settings
    ///
    /// It works whether or not the server is running, and exits 1 if any check fails.
    Doctor(Report),
    /// Show what a server is doing: for a relay, its cascade, links and any sanction
    ///
    /// It exits 1 if the server is not running.
    Status(Report),
    /// Exit 0 if the server runs and answers, for a container's or a monitor's health check
    Health {
        #[command(flatten)]
        at: At,
        /// Also require that it can do its job now. Don't restart it for failing this
        #[arg(long)]
        ready: bool,
    },
    /// Stop a running server without costing anyone a link or a request, and wait until it has stopped
    Drain(At),
    /// Copy a relay's identity key to a new file
    ///
    /// The key is all that a relay needs to come back: `init --restore` takes it. Whoever reads
    /// the copy can get the relay expelled, so keep it private.
    Backup {
        #[command(flatten)]
        at: At,
        /// The file to create
        to: PathBuf,
    },
}

#[derive(Args)]
pub struct At {
    /// The server's folder
    #[arg(long, env = "LANTERNWIRE_HOME", default_value = "/var/lib/lanternwire")]
    #[arg(value_name = "DIR")]
    home: PathBuf,
}

#[derive(Args)]
pub struct Report {
    #[command(flatten)]
    at: At,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Init(init) => init.run(),
            Self::Run(at) => run::run(|| {
                if coalition::is_awaited(&at.home) {
                    run::found(&at.home)?;
                }
                at.open()
            }),
            Self::Health { at, ready } => health::check(&at.home, ready),
            Self::Doctor(report) => doctor::run(&report.at.open()?, report.json),
            Self::Status(report) => status::run(&report.at.open()?, report.json),
            Self::Drain(at) if coalition::is_awaited(&at.home) => anyhow::bail!(
                "the coalition is not founded yet, so there is nothing to drain. If this server \
                 runs, stop its service or press Ctrl-C"
            ),
            Self::Drain(at) => process::drain(&at.home),
            Self::Backup { at, to } => backup(&at.open()?, &to),
        }
    }
}

impl At {
    fn open(&self) -> anyhow::Result<Home> {
        anyhow::ensure!(
            !coalition::is_awaited(&self.home),
            "the coalition is not founded yet; run this server, and its log says what it waits for"
        );
        crate::home::open(&self.home)
    }
}

fn backup(home: &Home, to: &std::path::Path) -> anyhow::Result<()> {
    files::write_identity(to, &home.identity)?;
    println!("Saved the key of {} to {}.", home.identity.id().short(), to.display());
    if home.settings.role != lanternwire_node::Role::Relay {
        println!("This is a {}, so keep the rest of its folder too.", home.settings.role);
    }
    Ok(())
}
