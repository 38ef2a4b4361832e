//! The long messages that a witness has asked of each relay, and whether they are moving.
//!
//! A link carries one long message at a time, and a slice can be megabytes. So the witness asks a relay
//! for little at once, and holds no wait against a relay whose messages are still arriving.

use std::collections::BTreeMap;

use lanternwire_machine::{Awake, Duration, NodeId, Now, Rate};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::{HOPS, Params, Roster};

use crate::BURST;

/// The rounds that the largest batch should take at most to reach one witness. A relay must carry a
/// quarter of it in a round, and four witnesses may be asking.
const CROSSING_ROUNDS: u32 = 16;
/// Nothing more is asked of a relay that owes this fraction of the largest batch.
const OWED_SHARE: usize = 8;
/// What has not moved for this many rounds is taken not to be coming.
const STILL_ROUNDS: u64 = 2;
/// The witness carries this fraction of the largest batch a round, in failed slices.
const SLICE_SHARE: u64 = 4;
/// All the witnesses together fetch this fraction of the least line from one exit, in failed slices.
/// More would hold up its other slices, and those would fail too.
const LINE_SHARE: u64 = 4;

pub struct Freight {
    params: Params,
    /// The bytes that each relay owes, and when it was last asked or seen to send.
    owed: BTreeMap<NodeId, (usize, Awake)>,
    /// When a long message last moved from each relay.
    arriving: BTreeMap<NodeId, Awake>,
    slices: Rate,
    /// When the slices that each exit has been asked for are within this witness's share of its line.
    repaid: BTreeMap<NodeId, Awake>,
}

impl Freight {
    pub fn new(params: Params) -> Self {
        let rate = largest(&params) as u64 * 1000 / params.round_ms;
        let (owed, arriving, repaid) = Default::default();
        Self { params, owed, arriving, repaid, slices: Rate::new(rate / SLICE_SHARE, BURST) }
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

    /// Whether a slice may be fetched from this exit now. If so, it is counted as on its way.
    pub fn book(&mut self, from: NodeId, bytes: usize, roster: &Roster, now: Now) -> bool {
        let booked =
            self.repaid.get(&from).is_none_or(|at| *at <= now.awake + self.params.round() / 4)
                && self.has_room(from, now.awake)
                && self.slices.has_room(now.steady);
        if booked {
            self.slices.spend(bytes, now.steady);
            self.expect(from, bytes, now.awake);
            self.charge(from, bytes, roster, now.awake);
        }
        booked
    }

    /// Counts a slice's bytes against this witness's share of the exit's line.
    pub fn charge(&mut self, exit: NodeId, bytes: usize, roster: &Roster, now: Awake) {
        let of_all = bytes as u64 * LINE_SHARE * roster.seats.len() as u64;
        let repaid = self.repaid.entry(exit).or_insert(now);
        *repaid =
            now.max(*repaid) + Duration::from_millis(of_all * 1000 / roster.params.least_line);
    }

    pub fn expect(&mut self, from: NodeId, bytes: usize, now: Awake) {
        self.owed.insert(from, (self.owed(from, now) + bytes, now));
    }

    pub fn arrived(&mut self, from: NodeId, bytes: usize) {
        self.owed.entry(from).and_modify(|(owed, _)| *owed = owed.saturating_sub(bytes));
    }

    /// A long message from this relay has moved.
    pub fn moved(&mut self, peer: NodeId, now: Awake) {
        self.arriving.insert(peer, now);
        // A relay that only trickles must not keep its cascade's trails from being fetched, so its
        // debt shrinks as if the link were as slow as a link may be.
        let Some((bytes, at)) = self.owed.get_mut(&peer) else { return };
        let slowest = self.params.round() * CROSSING_ROUNDS;
        let share = (now - std::mem::replace(at, now)).div_duration_f64(slowest);
        *bytes = bytes.saturating_sub((largest(&self.params) as f64 * share) as usize);
    }

    /// Whether a long message is on its way in from this relay.
    pub fn is_arriving(&self, relay: NodeId, now: Awake) -> bool {
        self.arriving.get(&relay).is_some_and(|at| now - *at <= self.params.rounds(STILL_ROUNDS))
    }

    pub fn forget_still(&mut self, now: Awake) {
        let recent = |at: Awake| now - at <= self.params.rounds(STILL_ROUNDS);
        self.owed.retain(|_, (_, at)| recent(*at));
        self.arriving.retain(|_, at| recent(*at));
        self.repaid.retain(|_, at| *at > now);
    }
}

pub fn largest(params: &Params) -> usize {
    params.max_packets(0) * packet_len(params, 0)
}

/// About how large one mailbox's slice is, of a batch of so many packets.
pub fn slice_bytes(roster: &Roster, packets: u32) -> usize {
    let packets = roster.params.max_packets(HOPS).min(packets as usize);
    packets * packet_len(&roster.params, HOPS) / usize::from(roster.mailbox_count().max(1))
}

/// The rounds that a batch of so many packets may need to cross a link.
pub fn transit_rounds(params: &Params, packets: u32) -> u32 {
    let transit = params
        .schedule()
        .transit(params.max_packets(0).min(packets as usize) * packet_len(params, 0));
    transit.div_duration_f64(params.round()).round() as u32
}
