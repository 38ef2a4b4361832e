//! Where each seat's gateways are. See "Gateways" in `docs/spec/documents.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, NodeId};

use crate::{Directory, Seat, Signed, Site, codec};

crate::statements!(Gateways => "gateways");

/// The most sites that a seat may list. Each may stand for any number of machines.
pub const MAX_SITES: usize = 4;

/// An authority's "my seat's gateways are at these sites." With none, its witness serves.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Gateways {
    pub network: Digest,
    pub serial: u32,
    #[borsh(deserialize_with = "codec::at_most::<MAX_SITES, _, _>")]
    pub sites: Vec<Site>,
}

/// What a directory keeps of a seat's last [`Gateways`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SiteList {
    /// Serials rise for each key apart, or a thief could keep its list for good by signing the highest.
    pub signer: NodeId,
    pub serial: u32,
    #[borsh(deserialize_with = "codec::at_most::<MAX_SITES, _, _>")]
    pub sites: Vec<Site>,
}

impl SiteList {
    pub fn of(Signed { signer, body, .. }: &Signed<Gateways>) -> Self {
        Self { signer: *signer, serial: body.serial, sites: body.sites.clone() }
    }
}

impl Directory {
    /// Where a seat's gateways are. There is always one.
    pub fn sites_of(&self, seat: &Signed<Seat>) -> Vec<Site> {
        let listed = self.site_list(seat).filter(|list| !list.sites.is_empty());
        listed.map_or_else(|| vec![seat.body.witness_site()], |list| list.sites.clone())
    }

    /// The ways to every seat: its gateways, and its witness, in case those are gone.
    pub fn all_sites(&self) -> Vec<Site> {
        let sites = self.seats.iter().flat_map(|seat| {
            let (listed, own) = (self.sites_of(seat), seat.body.witness_site());
            let own = (!listed.contains(&own)).then_some(own);
            listed.into_iter().chain(own)
        });
        sites.collect()
    }

    pub fn site_list(&self, seat: &Signed<Seat>) -> Option<&SiteList> {
        let at = self.seats.iter().position(|one| one.signer == seat.signer)?;
        self.gateways.get(at)?.as_ref()
    }

    /// The serial of the last list that this authority key signed, or 0.
    pub fn gateways_serial(&self, authority: NodeId) -> u32 {
        let seat = self.seats.iter().find(|seat| seat.body.authority == authority);
        let own = seat.and_then(|seat| self.site_list(seat)).filter(|it| it.signer == authority);
        own.map_or(0, |list| list.serial)
    }

    /// Does nothing unless the signer holds a seat.
    pub fn list_gateways(&mut self, signed: &Signed<Gateways>) {
        self.gateways.resize(self.seats.len(), None);
        if let Some(at) = self.seats.iter().position(|seat| seat.body.authority == signed.signer) {
            self.gateways[at] = Some(SiteList::of(signed));
        }
    }
}
