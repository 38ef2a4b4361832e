//! `new-gateway`: the folder for one instance of a seat's gateway.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use lanternwire_node::{Home, Role, Settings, files};
use lanternwire_protocol::{GatewayCertificate, Identity, Signed, codec};

use super::{Sponsor, rng};

#[derive(clap::Args)]
pub struct NewGateway {
    #[command(flatten)]
    sponsor: Sponsor,
    /// The folder to make, for one instance. An existing one keeps its key and settings, and is certified again
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Where it listens for phones, or for its proxy
    #[arg(long, value_name = "IP:PORT", default_value = "[::]:443")]
    listen: SocketAddr,
    /// Serve plain HTTP, only to a proxy at this address or in this range. Repeat it for more
    #[arg(long, value_name = "IP[/BITS]")]
    behind: Vec<String>,
}

impl NewGateway {
    pub fn run(self) -> Result<()> {
        let Home { network, identity: authority, .. } = self.sponsor.open()?;
        let is_new = !self.out.join(Home::SETTINGS).exists();
        let home = if is_new {
            let proxies = Some(self.behind).filter(|all| !all.is_empty());
            let plain_http = proxies.as_ref().map(|_| true);
            let settings =
                Settings { proxies, plain_http, ..Settings::new(Role::Gateway, self.listen) };
            Home::create(&self.out, settings, &network, &Identity::generate(&mut rng()))?
        } else {
            crate::home::open(&self.out)?
        };
        let (id, folder) = (home.identity.id(), home.path.display());
        ensure!(
            home.settings.role == Role::Gateway && home.network.id() == network.id(),
            "{folder} holds another server; choose another --out"
        );
        let certificate = GatewayCertificate { network: network.id(), gateway: id };
        let certificate = codec::encode(&Signed::new(certificate, &authority));
        files::write(&home.path.join(Home::CERTIFICATE), &certificate)?;
        println!("Gateway  {id}, in {folder}");
        if !is_new {
            println!("It is certified again. Restart it.");
            return Ok(());
        }
        println!("Next: move the folder to its machine, and start it with `lanternwire run`.");
        if home.settings.plain_http.is_none() {
            println!(
                "Its URL is https://HOST#{id}, or has no key once node.toml names a certificate."
            );
        }
        println!("Phones use it when `coalition gateways` has listed a URL that leads to it.");
        Ok(())
    }
}
