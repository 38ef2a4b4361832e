//! The gateways that have dialled in, besides the witnesses. See "Instances" in `docs/spec/gateways.md`.

use std::collections::BTreeMap;

use lanternwire_machine::{Io, NodeId, Peer};
use lanternwire_protocol::{GatewayCertificate, Roster, Signed, codec};

use crate::Follower;

/// Past this many of one seat's, the one that showed its certificate longest ago loses its link.
pub const MOST_GATEWAYS: usize = 32;

#[derive(Default)]
pub struct Gateways {
    known: BTreeMap<NodeId, Known>,
    shown: u64,
}

struct Known {
    /// The seat's root, and the key that signed the certificate.
    seat: NodeId,
    authority: NodeId,
    order: u64,
}

impl Gateways {
    pub fn peers(&self) -> impl Iterator<Item = Peer> {
        self.known.keys().map(|id| Peer { id: *id, address: None })
    }

    /// Forgets those whose certificates have gone with their seats' keys.
    pub fn follow(&mut self, roster: &Roster) {
        let is_seated = |key| roster.seats.iter().any(|seat| seat.body.authority == key);
        self.known.retain(|_, known| is_seated(known.authority));
    }
}

impl Follower {
    /// Admits a gateway that a seat has certified.
    pub fn take_credential(&mut self, from: NodeId, bytes: &[u8], io: &mut Io) {
        let Ok(certificate) = codec::decode::<Signed<GatewayCertificate>>(bytes) else { return };
        let Some(seat) = self.newest().seat_of_gateway(from, &certificate) else { return };
        let (seat, Gateways { known, shown }) = (seat.signer, &mut self.gateways);
        *shown += 1;
        let is_new = known
            .insert(from, Known { seat, authority: certificate.signer, order: *shown })
            .is_none();
        let own = known.iter().filter(|(_, one)| one.seat == seat);
        let oldest = own.clone().min_by_key(|(_, one)| one.order).map(|(id, _)| *id);
        if let Some(oldest) = oldest.filter(|_| own.count() > MOST_GATEWAYS) {
            known.remove(&oldest);
        }
        if is_new {
            self.admit(io);
        }
    }

    /// The root of the seat for which a server is a gateway. Every witness is one.
    pub fn gateways_seat(&self, id: NodeId) -> Option<NodeId> {
        let as_witness = self.newest().seat_of_witness(id).map(|seat| seat.signer);
        as_witness.or_else(|| Some(self.gateways.known.get(&id)?.seat))
    }
}
