//! The long messages that a witness has asked of each relay, and whether they are moving.
//!
//! A link carries one long message at a time, and a batch can be 70 MB. So the witness asks a relay
//! for little at once, and holds no wait against a relay whose messages are still arriving.

use std::collections::BTreeMap;

use lanternwire_machine::{Awake, Duration, NodeId, Now, Rate};
use lanternwire_protocol::packet::{answer_len, packet_len};
use lanternwire_protocol::{Digest, HOPS, Owed, Params};

use crate::BURST;

/// The rounds that the largest batch should take at most to reach one witness. A relay must carry a
/// quarter of it in a round, and four witnesses may be asking.
const CROSSING_ROUNDS: u32 = 16;
/// Nothing more is asked of a relay that owes this fraction of the largest batch.
const OWED_SHARE: usize = 8;
/// What has not moved for this many rounds is taken not to be coming.
const STILL_ROUNDS: u64 = 2;
/// The witness carries one largest batch a round, and this fraction of that in failed slices.
const SLICE_SHARE: u64 = 4;

pub struct Freight {
    params: Params,
    /// The bytes that each relay owes, and when it was last asked or seen to send.
    owed: BTreeMap<NodeId, (usize, Awake)>,
    /// When a long message last moved, from each relay and to it.
    arriving: BTreeMap<NodeId, Awake>,
    leaving: BTreeMap<NodeId, Awake>,
    batches: Rate,
    slices: Rate,
}

impl Freight {
    pub fn new(params: Params) -> Self {
        let rate = largest(&params) as u64 * 1000 / params.round_ms;
        let (batches, slices) = (Rate::new(rate, BURST), Rate::new(rate / SLICE_SHARE, BURST));
        let (owed, arriving, leaving) = Default::default();
        Self { params, owed, arriving, leaving, batches, slices }
    }

    /// The longest that so many bytes take to cross a link.
    pub fn crossing(&self, bytes: usize) -> Duration {
        let share = bytes as f64 / largest(&self.params) as f64;
        (self.params.round() * CROSSING_ROUNDS).mul_f64(share.min(1.0))
    }

    fn owed(&self, relay: NodeId, now: Awake) -> usize {
        let coming = |(_, at): &&(usize, Awake)| now - *at <= self.params.rounds(STILL_ROUNDS);
        self.owed.get(&relay).filter(coming).map_or(0, |(bytes, _)| *bytes)
    }

    pub fn has_room(&self, relay: NodeId, now: Awake) -> bool {
        self.owed(relay, now) <= largest(&self.params) / OWED_SHARE
    }

    /// Whether something large may be fetched now `from` one relay, for another or for a mailbox.
    /// If so, it is counted as on its way.
    pub fn book(&mut self, from: NodeId, to: Option<NodeId>, bytes: usize, now: Now) -> bool {
        let takes =
            |to| self.leaving.get(&to).is_none_or(|at| now.awake - *at > self.params.round() / 2);
        let room = self.has_room(from, now.awake) && to.is_none_or(takes);
        let rate = if to.is_some() { &mut self.batches } else { &mut self.slices };
        let booked = room && rate.has_room(now.steady);
        if booked {
            rate.spend(bytes, now.steady);
            self.expect(from, bytes, now.awake);
        }
        booked
    }

    pub fn expect(&mut self, from: NodeId, bytes: usize, now: Awake) {
        self.owed.insert(from, (self.owed(from, now) + bytes, now));
    }

    pub fn arrived(&mut self, from: NodeId, bytes: usize) {
        self.owed.entry(from).and_modify(|(owed, _)| *owed = owed.saturating_sub(bytes));
    }

    pub fn moved(&mut self, peer: NodeId, leaving: bool, now: Awake) {
        if leaving {
            self.leaving.insert(peer, now);
        } else {
            self.arriving.insert(peer, now);
            // A relay that only trickles must not keep its cascade's trails from being fetched, so
            // its debt shrinks as if the link were as slow as a link may be.
            let Some((bytes, at)) = self.owed.get_mut(&peer) else { return };
            let slowest = self.params.round() * CROSSING_ROUNDS;
            let share = (now - std::mem::replace(at, now)).div_duration_f64(slowest);
            *bytes = bytes.saturating_sub((largest(&self.params) as f64 * share) as usize);
        }
    }

    /// Whether a long message is on its way in from this relay.
    pub fn is_arriving(&self, relay: NodeId, now: Awake) -> bool {
        self.arriving.get(&relay).is_some_and(|at| now - *at <= self.params.rounds(STILL_ROUNDS))
    }

    pub fn forget_still(&mut self, now: Awake) {
        let recent = |at: Awake| now - at <= self.params.rounds(STILL_ROUNDS);
        self.owed.retain(|_, (_, at)| recent(*at));
        self.arriving.retain(|_, at| recent(*at));
        self.leaving.retain(|_, at| recent(*at));
    }
}

pub fn largest(params: &Params) -> usize {
    params.max_packets(0) * packet_len(params, 0)
}

/// About how many bytes a relay sends to settle a debt, for a batch of so many packets.
pub fn goods_bytes(params: &Params, owed: Owed, packets: u32, mailboxes: u16) -> usize {
    let each = match owed {
        Owed::Batch => packet_len(params, 0),
        Owed::Return => answer_len(params, 0),
        Owed::Slice(_) => packet_len(params, HOPS) / usize::from(mailboxes.max(1)),
        Owed::Receipt => 0,
    };
    each * params.max_packets(HOPS).min(packets as usize)
}

/// The rounds that relays add to their patience for a batch of so many packets.
pub fn transit_rounds(params: &Params, packets: u32) -> u32 {
    let transit = params.schedule().transit(goods_bytes(params, Owed::Batch, packets, 0));
    transit.div_duration_f64(params.round()).round() as u32
}

/// The size of such a batch's lists, out and back.
pub fn trail_bytes(packets: u32) -> usize {
    packets as usize * 2 * (HOPS + 1) * size_of::<Digest>()
}
