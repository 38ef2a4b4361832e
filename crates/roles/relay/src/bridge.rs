//! Ways between two neighbours: direct, or through a mate once their link is cut.
//!
//! Reminders also go direct, and are answered the way that they came. So a third server that drops
//! what it should pass on delays a batch, and can't get a working link blamed.

use std::collections::VecDeque;

use lanternwire_machine::{Allowance, Awake, Bytes, Duration, NodeId};
use lanternwire_protocol::packet::{answer_len, packet_len};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Forwarded, HOPS, Hop, Notice, Round, bulk};

use crate::node::{Cx, Place};
use crate::placement::Placement;

/// What a mate forwards for one sender in a round, besides its allowance for packets.
const SPARE_BYTES: usize = 4 << 20;
/// The digest lists that travel with one packet and its answer.
const LIST_BYTES: usize = 3 * HOPS * 32;

/// The most bridged batches whose receipts a mate looks out for.
const CROSSING: usize = 32;

/// A server, and how it is reached. For a message that came through another, `peer` is only
/// that server's claim.
#[derive(Clone, Copy)]
pub struct Way {
    pub peer: NodeId,
    pub through: Option<Through>,
}

#[derive(Clone, Copy)]
pub struct Through {
    pub server: NodeId,
    pub batch: BatchId,
    /// This relay's hop, and the peer's.
    pub hops: (Hop, Hop),
}

#[derive(Clone, Default)]
pub struct Bridges {
    /// For the link after each hop, the rounds that it has been named for, and the last of them.
    cuts: [(usize, Option<Round>); HOPS],
    /// The newest first.
    crossing: VecDeque<Crossing>,
}

/// A batch that this relay has passed on for a mate, and seen no receipt for.
#[derive(Clone)]
struct Crossing {
    batch: BatchId,
    from: Hop,
    since: Awake,
    /// The place in line of this relay's own next batch.
    ahead_of: u64,
}

/// What this relay has forwarded for its mates in this round.
pub struct Tolls(Allowance<Hop>);

impl Way {
    /// The server whose link proves who it is.
    pub fn hand(&self) -> NodeId {
        self.through.map_or(self.peer, |through| through.server)
    }

    pub fn wrap(&self, bytes: Bytes) -> Bytes {
        let Some(Through { batch, hops: (from, to), .. }) = self.through else { return bytes };
        let head = Forwarded { batch, from, to, message: Bytes::new() };
        bulk::encode(&Message::Forwarded(Box::new(head)), &[bytes])
    }
}

impl From<NodeId> for Way {
    fn from(peer: NodeId) -> Self {
        Self { peer, through: None }
    }
}

impl Bridges {
    /// Moves a link's traffic to the next mate.
    pub fn cut(&mut self, notice: &Notice) {
        let Some(upper) = notice.against().map(|other| other.min(notice.hop)) else { return };
        let (count, last) = &mut self.cuts[upper.index()];
        if Some(notice.batch.round) > *last {
            (*count, *last) = (*count + 1, Some(notice.batch.round));
        }
    }

    pub fn is_any_cut(&self) -> bool {
        self.cuts.iter().any(|(count, _)| *count > 0)
    }

    /// Whether this relay's own batch, which it `sent` in that place, may be in line behind one that
    /// it bridged in the last two rounds.
    pub fn is_ahead_of(&self, sent: u64, cx: &Cx) -> bool {
        self.is_any_cut() && self.lately(cx.params().rounds(2), cx).any(|one| one.ahead_of <= sent)
    }

    /// Whether a batch would queue behind the same mate's copy of it, or of another round's.
    fn is_taken(&self, from: Hop, batch: BatchId, cx: &Cx) -> bool {
        let mut theirs =
            self.lately(cx.params().round() * 3 / 4, cx).filter(|one| one.from == from);
        theirs.any(|one| one.batch == batch || one.batch.round != batch.round)
    }

    fn lately(&self, time: Duration, cx: &Cx) -> impl Iterator<Item = &Crossing> {
        let now = cx.io.now.awake;
        self.crossing.iter().take_while(move |one| now - one.since < time)
    }

    /// The hop that bridges the link between two neighbours, if that is cut.
    pub fn mate(&self, ends: (Hop, Hop)) -> Option<Hop> {
        let turn = self.cuts[ends.0.min(ends.1).index()].0.checked_sub(1)?;
        Hop::all().filter(|hop| *hop != ends.0 && *hop != ends.1).cycle().nth(turn % (HOPS - 2))
    }

    /// How a batch's traffic reaches a neighbour.
    pub fn way(&self, place: &Place, batch: BatchId, to: Hop) -> Way {
        let hops = (place.hop, to);
        let server = self.mate(hops).map(|mate| place.relay(mate));
        Way { peer: place.relay(to), through: server.map(|server| Through { server, batch, hops }) }
    }
}

impl Tolls {
    /// Allows each mate twice what a round has lately held, so that none can fill this relay's line.
    pub fn new(place: &Place, load: usize) -> Self {
        let params = &place.roster.params;
        let packets = load.min(params.max_packets(HOPS));
        let each = packet_len(params, 0) + answer_len(params, 0) + LIST_BYTES;
        Self(Allowance::new((SPARE_BYTES + 2 * packets * each) as u64))
    }

    pub fn take(&mut self, from: Hop, bytes: usize) -> bool {
        self.0.take(from, bytes as u64)
    }
}

impl Placement {
    /// Passes on a mate's message for its neighbour, unread. It bridges a batch only while no other
    /// round's is on its line, its own or a mate's: a queue there would hold up its receipts too.
    pub fn bridge(&mut self, (from, to): (Hop, Hop), bytes: Bytes, cx: &mut Cx) {
        let batch = bulk::batch_of(&bytes);
        let is_behind = |batch: BatchId| {
            let mut others = self.batches.iter().filter(|(own, _)| own.round != batch.round);
            others.any(|(_, held)| held.is_crossing(self.place.hop))
        };
        if batch.is_some_and(|batch| is_behind(batch) || self.bridges.is_taken(from, batch, cx))
            || !self.tolls.take(from, bytes.len())
        {
            return;
        }
        if let Some(batch) = batch {
            let (since, ahead_of) = (cx.io.now.awake, *cx.node.totals.at(self.place.hop).batches);
            self.bridges.crossing.truncate(CROSSING - 1);
            self.bridges.crossing.push_front(Crossing { batch, from, since, ahead_of });
        } else if let Some(arrived) = bulk::progress_of(&bytes) {
            self.bridges.crossing.retain(|one| one.batch != arrived);
        }
        cx.node.totals.forwarded += 1;
        self.place.carry(self.place.relay(to), bytes, cx);
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_protocol::Owed;

    use super::*;

    #[test]
    fn each_round_that_a_link_is_named_for_moves_it_to_the_next_mate() {
        let (mut bridges, hop) = (Bridges::default(), |index| Hop::new(index).unwrap());
        let mut mates = vec![bridges.mate((hop(1), hop(2)))];
        for (round, filer, missing) in
            [(1, 1, Owed::Receipt), (1, 2, Owed::Batch), (2, 2, Owed::Batch), (3, 1, Owed::Return)]
        {
            let batch = BatchId { round: Round(round), ..BatchId::default() };
            bridges.cut(&Notice { batch, hop: hop(filer), missing });
            mates.push(bridges.mate((hop(2), hop(1))));
        }
        assert_eq!(mates, [None, Some(hop(0)), Some(hop(0)), Some(hop(3)), Some(hop(4))]);
        assert_eq!(bridges.mate((hop(2), hop(3))), None);
    }
}
