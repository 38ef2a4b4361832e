//! The petition that lists a seat's gateways.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use lanternwire_founding::Petition;
use lanternwire_node::Home;
use lanternwire_protocol::{Change, Gateways, MAX_SITES, Network, Signed, Site};

use super::petitions::newest;
use super::{Sponsor, quoted, withdrawals};

#[derive(clap::Args)]
pub struct List {
    /// Up to four, each https://HOST[:PORT][/PATH]. Add #KEY to one whose certificate is its own
    #[arg(value_name = "URL", required_unless_present = "none")]
    sites: Vec<Site>,
    /// List none, so that the seat's witness serves as its gateway again
    #[arg(long, conflicts_with = "sites")]
    none: bool,
    #[command(flatten)]
    sponsor: Sponsor,
    /// The petition to create
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl List {
    pub fn run(self) -> Result<()> {
        let mut sites = self.sites;
        sites.sort();
        sites.dedup();
        ensure!(
            sites.len() <= MAX_SITES,
            "a seat may list {MAX_SITES} URLs; put more gateways behind one of them"
        );
        let Home { network, identity, .. } = self.sponsor.open()?;
        let ledger = newest(&network)?;
        let serial = ledger.roster().gateways_serial(identity.id()).checked_add(1);
        let serial = serial.context("this key can sign no later list; replace it with `rekey`")?;
        let signed = Signed::new(Gateways { network: network.id(), serial, sites }, &identity);
        ledger.check_change(&Change::Gateways(signed.clone()))?;
        withdrawals::write(&network, &Petition::Gateways(signed), &self.out)
    }
}

pub(super) fn words(network: &Network, Signed { signer, body, .. }: &Signed<Gateways>) -> String {
    let known = network.known();
    let seat = known.seats.iter().find(|seat| seat.body.authority == *signer);
    let whose = seat.map_or(signer.short(), |seat| quoted(&seat.body.name));
    let what = match body.sites.is_empty() {
        true => "It has none, so its witness serves.".to_owned(),
        false => format!("It replaces any earlier list with:{}", lines(&body.sites, "  ")),
    };
    format!("list number {} of the gateways of the authority {whose}.\n{what}", body.serial)
}

/// Each on a line of its own, after the line that they follow.
pub(super) fn lines(sites: &[Site], start: &str) -> String {
    let inert = |site: &Site| lanternwire_web::inert::line(&site.to_string(), 500).to_string();
    sites.iter().map(|site| format!("\n{start}{}", inert(site))).collect()
}
