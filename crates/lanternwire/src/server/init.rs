//! `init`: a relay's home, made from its invitation.
//!
//! The key is on disk before the invitation is spent on it, and running `init` again keeps that
//! key. So an interruption never costs the invitation.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use lanternwire_crypto::{Identity, Rng};
use lanternwire_node::{Home, Role, Settings, files, listen_address};
use lanternwire_protocol::{Address, Network, codec};
use lanternwire_web::inert;
use rand::SeedableRng;

use super::At;
use crate::coalition::{self, Handed};

/// The file in a relay's home that names its invitation. It holds nothing secret.
pub const TICKET: &str = "invitation.id";

#[derive(clap::Args)]
pub struct Init {
    /// The invitation from the coalition. With --restore, the genesis will do
    invitation: PathBuf,
    /// Where other servers will reach this relay, such as relay.example.org:7400
    #[arg(long, value_name = "HOST:PORT")]
    address: Address,
    /// Ignored: phones no longer call relays
    #[arg(long, hide = true, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    public_port: Option<u16>,
    /// Once a 31st of this is sent, leave at the next draw until the next day
    #[arg(long, value_name = "GB")]
    max_gb_per_month: Option<NonZeroU32>,
    /// Serve Prometheus metrics at this loopback address
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// Take the identity from a file that `backup` made
    #[arg(long, value_name = "FILE")]
    restore: Option<PathBuf>,
    /// Then run it, where no service will
    #[arg(long)]
    start: bool,
    #[command(flatten)]
    at: At,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let genesis =
            self.restore.as_ref().and_then(|_| files::read_genesis(&self.invitation).ok());
        let (network, ticket) = match genesis {
            Some(network) => (network, None),
            None => {
                let ticket = coalition::read_ticket(&self.invitation)?;
                (ticket.network().context("the invitation is damaged")?, Some(ticket))
            }
        };
        if self.public_port.is_some() {
            println!("Relays no longer have a public port, so --public-port is ignored.");
        }
        super::families::check(&self.address, &network.known())?;
        let home = self.home(&network)?;
        println!("Network  {}, with the id {}", inert::terminal(network.name()), network.id());
        println!("Relay    {}, in {}", home.identity.id(), home.path.display());
        if let Some(ticket) = ticket {
            files::write(&home.path.join(TICKET), &codec::encode(&ticket.invitation.ticket))?;
            let handed = coalition::submit(&network, &ticket.redeem(home.identity.id()))
                .context("the relay's key is kept, but the invitation was not redeemed")?;
            let told = match handed {
                Handed::Applied => "It is a member already.",
                Handed::Waiting | Handed::HeldUp(_) => {
                    "The invitation is redeemed. It becomes a member in the next epoch."
                }
                Handed::Contested => {
                    "Another relay handed in this invitation at the same time. The next epoch \
                     admits one of the two, and `lanternwire status` then says if it is this one."
                }
            };
            println!("{told}");
        }
        if self.start {
            return super::run::run(|| self.at.open());
        }
        println!(
            "Next: start it (`lanternwire run`, or its service), then run `doctor` and `backup`."
        );
        Ok(())
    }

    fn home(&self, network: &Network) -> Result<Home> {
        let path = &self.at.home;
        let key_path = path.join(Home::IDENTITY);
        let key_path = self.restore.clone().or(key_path.exists().then_some(key_path));
        let identity = match key_path {
            Some(path) => files::read_identity(&path)?,
            None => Identity::generate(&mut Rng::from_os_rng()),
        };
        let settings = self.settings()?;
        if !path.join(Home::SETTINGS).exists() {
            return Ok(Home::create(path, settings, network, &identity)?);
        }
        let home = Home::open(path)?;
        let same = home.settings.role == Role::Relay
            && home.network.id() == network.id()
            && home.identity.id() == identity.id();
        ensure!(same, "{} holds another server; choose another --home", path.display());
        let held = &home.settings;
        ensure!(
            held.address == settings.address
                && self.max_gb_per_month.is_none_or(|gb| held.max_gb_per_month == Some(gb))
                && self.metrics.is_none_or(|at| held.metrics == Some(at)),
            "this relay exists with other settings; change them in {}",
            path.join(Home::SETTINGS).display()
        );
        Ok(home)
    }

    fn settings(&self) -> Result<Settings> {
        let (Address { host, port }, ip) = (&self.address, listen_address(&self.address).ip());
        ensure!(
            !host.parse::<IpAddr>().is_ok_and(|ip| ip.is_unspecified()),
            "others can't reach {host}; give --address this server's public name"
        );
        ensure!(*port != 0, "give --address a port from 1 to 65535");
        Ok(Settings {
            address: Some(self.address.clone()),
            metrics: self.metrics,
            max_gb_per_month: self.max_gb_per_month,
            ..Settings::new(Role::Relay, (ip, *port).into())
        })
    }
}
