//! How much of the witness's time each other server may take in a round.

use lanternwire_machine::{Allowance, NodeId};

use crate::station::Station;

/// Unasked-for messages that cost a signature check. A witness passes on what every cascade says,
/// and a relay speaks only for its own.
const RELAY_ALLOWANCE: u64 = 32;
const WITNESS_ALLOWANCE: u64 = 1024;
/// A server that sends this many forgeries is not read for the rest of the round. An honest one
/// sends none.
const STRIKES: u64 = 8;

/// Each kind has its own allowance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spending {
    Pings,
    Placards,
    Proofs,
    Slices,
    Statements,
}

pub struct Accounts {
    relays: Allowance<(NodeId, Spending)>,
    witnesses: Allowance<(NodeId, Spending)>,
    strikes: Allowance<NodeId>,
    pub forgeries: u64,
}

impl Accounts {
    pub fn new() -> Self {
        Self {
            relays: Allowance::new(RELAY_ALLOWANCE),
            witnesses: Allowance::new(WITNESS_ALLOWANCE),
            strikes: Allowance::new(STRIKES),
            forgeries: 0,
        }
    }

    pub fn is_read(&self, from: NodeId) -> bool {
        self.strikes.has_room(&from)
    }

    /// Charges a server for one costly message, and says whether to read it.
    pub fn allow(&mut self, from: NodeId, kind: Spending, station: &Station) -> bool {
        let is_witness = station.follower.newest().is_witness(from);
        if is_witness { &mut self.witnesses } else { &mut self.relays }.take((from, kind), 1)
    }

    pub fn strike(&mut self, from: NodeId) {
        self.forgeries += 1;
        self.strikes.charge(from, 1);
    }

    pub fn renew(&mut self) {
        self.relays.renew();
        self.witnesses.renew();
        self.strikes.renew();
    }
}
