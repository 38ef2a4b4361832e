//! An authority's keys, and what they are good for under the charter in force.

use lanternwire_founding::{BadBeacon, Beacon, BeaconShare};
use lanternwire_protocol::{Identity, Network};

use super::OpenError;
use crate::Ledger;

#[derive(Clone, Debug)]
pub struct Config {
    pub network: Network,
    /// The online key. One that no seat holds yet waits for the document that brings it in.
    pub identity: Identity,
    /// A founder's share of the genesis's key. Later shares come in the documents.
    pub beacon: Option<BeaconShare>,
    /// The seat's earlier online keys, to one of which its share may have been sealed.
    pub earlier: Vec<Identity>,
}

pub(crate) struct Keys {
    pub identity: Identity,
    pub beacon: Beacon,
    /// Without one it still votes and signs, and takes the seed from the others' parts.
    pub share: Option<BeaconShare>,
    pub seat: Option<u8>,
}

impl Config {
    pub(super) fn check(&self) -> Result<(), OpenError> {
        let Some(share) = &self.beacon else { return Ok(()) };
        Beacon::founding(&self.network)?.check_share(share)?;
        let founder = Ledger::founding(&self.network).seat_of(self.identity.id());
        founder.is_none_or(|seat| seat == share.seat).then_some(()).ok_or(OpenError::Mixed)
    }

    /// Its share of the key that draws the next document's seed.
    pub fn share(&self, ledger: &Ledger) -> Option<BeaconShare> {
        let seat = ledger.seat_of(self.identity.id())?;
        let Some(dealing) = &ledger.record().dealing else {
            return self.beacon.clone().filter(|share| share.seat == seat);
        };
        let (beacon, mut keys) =
            (ledger.beacon().ok()?, [&self.identity].into_iter().chain(&self.earlier));
        keys.find_map(|key| beacon.open(dealing, seat, key))
    }

    pub(super) fn keys(&self, ledger: &Ledger) -> Result<Keys, BadBeacon> {
        Ok(Keys {
            identity: self.identity.clone(),
            beacon: ledger.beacon()?,
            share: self.share(ledger),
            seat: ledger.seat_of(self.identity.id()),
        })
    }
}

impl Keys {
    pub fn seat(&self) -> u8 {
        self.seat.expect("only an authority that holds a seat takes a turn")
    }
}
