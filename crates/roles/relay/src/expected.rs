//! The second hop's wait for the entry's batches. No relay stands before the entry to notice that
//! it has stopped.

use std::collections::BTreeMap;

use lanternwire_machine::{Awake, Duration};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Hop, Owed, Params, Placard, Receipt, Says, Schedule, Signed};

use crate::forward::is_current;
use crate::held::is_overdue;
use crate::node::Cx;
use crate::placement::{Placement, Position};
use crate::timers::{Due, Watch, grace};

#[derive(Default)]
pub struct Expected(BTreeMap<BatchId, Awaited>);

#[derive(Default)]
struct Awaited {
    /// Whether the entry's receipt for it has been shown. No placard then ends the wait.
    proven: bool,
    watch: Watch,
}

impl Expected {
    pub fn follow(&mut self, Placard { batch, says }: &Placard) {
        match says {
            Says::Open(offer) => (0..offer.parts.min(BatchId::MAX_PARTS))
                .for_each(|part| _ = self.0.entry(BatchId { part, ..*batch }).or_default()),
            Says::Closed => {
                self.0.retain(|one, held| held.proven || one.round != batch.round || one < batch)
            }
            Says::Full => {}
        }
    }

    /// No wait runs while a batch is arriving.
    pub fn defer(&mut self, params: &Params, now: Awake) {
        let most = params.schedule().transit(params.max_packets(0) * packet_len(params, 0));
        self.0.values_mut().for_each(|one| one.watch.defer(now, most));
    }
}

impl Placement {
    /// Waits for a batch that the entry has signed for and this hop has never seen. The entry's
    /// placards alone would let it keep any batch.
    pub fn expect_signed(&mut self, receipt: &Signed<Receipt>, cx: &mut Cx) {
        let (Position::Second(expected), &Receipt { batch, hop, .. }) =
            (&mut self.position, &receipt.body)
        else {
            return;
        };
        if hop == Hop::ENTRY
            && is_current(batch.round, cx)
            && !expected.0.get(&batch).is_some_and(|one| one.proven)
            && is_unanswered(&batch, self.place.hop, cx)
            && self.place.roster.check(receipt).is_ok()
        {
            expected.0.entry(batch).or_default().proven = true;
        }
    }

    pub fn mind_expected(&mut self, cx: &mut Cx) -> Duration {
        let Position::Second(expected) = &mut self.position else { return Duration::MAX };
        let (params, now, hop) = (cx.params(), cx.round, self.place.hop);
        // Only a hop that has slept still waits so late, and by then no placard can call the batch off.
        let is_promised = |batch: &BatchId| {
            self.ends.is_none_or(|ends| batch.round < ends)
                && now < batch.round + Schedule::DELIVERY_ROUNDS
        };
        expected.0.retain(|batch, one| {
            batch.round >= now
                || (one.proven || is_promised(batch)) && is_unanswered(batch, hop, cx)
        });
        let (gap, patience) = (params.round() / 2, params.schedule().patience(1));
        for (_, one) in expected.0.iter_mut().filter(|(batch, _)| is_overdue(batch.round, cx)) {
            one.watch.hurry(cx.io.now.awake);
        }
        let due = expected.0.iter_mut().filter(|(batch, _)| batch.round < now);
        let due: Vec<_> = due
            .map(|(batch, one)| (*batch, one.watch.read(cx.io.now, gap, patience, grace(&params))))
            .collect();
        let mut soonest = Duration::MAX;
        for (batch, due) in due {
            soonest = soonest.min(if let Due::Wait(wait) = due { wait } else { Duration::ZERO });
            match due {
                Due::Wait(_) => {}
                Due::Nudge => self.tell_neighbour(
                    Hop::ENTRY,
                    batch,
                    &Message::Produce(batch, Owed::Batch),
                    cx,
                ),
                Due::Expired => self.file(batch, Owed::Batch, cx),
            }
        }
        soonest
    }
}

/// Whether this hop may still be owed a batch, and neither end of its link has accounted for it.
fn is_unanswered(batch: &BatchId, hop: Hop, cx: &mut Cx) -> bool {
    let page = cx.page(batch);
    !cx.node.began_before_start(batch.round)
        && page.receipt.is_none()
        && page.stalls().all(|(by, _)| by > hop)
}
