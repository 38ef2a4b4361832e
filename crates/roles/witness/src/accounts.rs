//! How much of the witness's time each other server may take in a round.

use lanternwire_machine::{Allowance, NodeId};
use lanternwire_protocol::{HOPS, Lists, Params, bulk};

use crate::station::Station;

/// Unasked-for messages that cost a signature check. A witness passes on what every cascade says,
/// and a relay speaks only for its own.
const RELAY_ALLOWANCE: u64 = 32;
const WITNESS_ALLOWANCE: u64 = 1024;
/// A server that sends this many forgeries is not read for the rest of the round. An honest one
/// sends none.
const STRIKES: u64 = 8;

/// No message that needs decoding is longer than this, unless the largest batch's trail is.
const LONGEST: usize = 16 << 20;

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
    timestamps: Allowance<NodeId>,
    /// The bytes that are decoded, of long messages and of the rest. No trail may cost a statement.
    decoded: Allowance<(NodeId, bool)>,
    longest: usize,
    pub forgeries: u64,
}

impl Accounts {
    pub fn new(params: &Params) -> Self {
        // Twice what a relay sends in answer to one server's questions, with the second that it may save up.
        let bytes = 2 * Params::ANSWER_RATE * params.round_ms.max(1000) / 1000;
        Self {
            decoded: Allowance::new(bytes),
            longest: longest(params),
            relays: Allowance::new(RELAY_ALLOWANCE),
            witnesses: Allowance::new(WITNESS_ALLOWANCE),
            strikes: Allowance::new(STRIKES),
            timestamps: Allowance::new(2 * u64::from(lanternwire_gateway::LISTS_A_ROUND)),
            forgeries: 0,
        }
    }

    /// Charges a server for the length of a message, and says whether to decode it.
    pub fn may_decode(&mut self, from: NodeId, bytes: &[u8]) -> bool {
        let (len, is_long) = (bytes.len(), bytes.len() > bulk::PIECE);
        self.strikes.has_room(&from)
            && (bulk::is_opaque(bytes)
                || len <= self.longest && self.decoded.take((from, is_long), len as u64))
    }

    /// Charges a server for one costly message, and says whether to read it.
    pub fn allow(&mut self, from: NodeId, kind: Spending, station: &Station) -> bool {
        let is_witness = station.follower.newest().is_witness(from);
        if is_witness { &mut self.witnesses } else { &mut self.relays }.take((from, kind), 1)
    }

    /// Charges a gateway for a timestamp, and says whether to sign it.
    pub fn allow_timestamp(&mut self, from: NodeId, station: &Station) -> bool {
        station.follower.gateways_seat(from).is_some() && self.timestamps.take(from, 1)
    }

    pub fn strike(&mut self, from: NodeId) {
        self.forgeries += 1;
        self.strikes.charge(from, 1);
    }

    pub fn renew(&mut self, params: &Params) {
        self.longest = self.longest.max(longest(params));
        self.relays.renew();
        self.witnesses.renew();
        self.strikes.renew();
        self.timestamps.renew();
        self.decoded.renew();
    }
}

fn longest(params: &Params) -> usize {
    LONGEST.max(Lists::ALL.bytes(params.max_packets(HOPS) as u32) + bulk::PIECE)
}
