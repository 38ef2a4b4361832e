//! The entry's look past a hop that may be holding back the receipts of those after it.
//!
//! Each new receipt starts a longer wait, so a hop that let them out one by one could put off the
//! verdict for fifteen rounds. Invariant: a receipt starts a hop's wait again only when it is news,
//! and then that hop tells both its neighbours. So the nearest hop still files first.

use lanternwire_machine::{Duration, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Evidence, HOPS, Hop, Owed, Receipt, Schedule, Signed};

use crate::held::HeldBatch;
use crate::node::{Cx, Place};
use crate::placement::Placement;
use crate::timers::Watch;

/// The hops whose receipts the entry has only at second hand start here.
const THIRD: usize = 2;

impl HeldBatch {
    /// Has an entry ask for the receipts that are overdue. Returns the time until it next will.
    pub fn ask_past(&mut self, place: &Place, cx: &mut Cx) -> Duration {
        let (batch, signed, schedule) =
            (*self.chain.batch(), self.signed(), cx.params().schedule());
        let Some(wait) = self.wait().filter(|_| place.hop == Hop::ENTRY && signed < HOPS) else {
            return Duration::MAX;
        };
        // The wait that an answer starts must end in time, or the question would do harm.
        let left = cx.node.follower.clock().until(Schedule::last_wait(batch.round), cx.io.now);
        let longest = schedule.patience(HOPS - 1) + schedule.unseen(wait.transit, HOPS - 1);
        if left + schedule.nudge() < longest {
            return Duration::MAX;
        }
        let now = cx.io.now.awake.0.saturating_sub(cx.io.now.hindered);
        let due = wait.ask_at.get_or_insert(now + schedule.patience(0) + wait.transit);
        if *due <= now {
            *due = now + schedule.nudge();
            let question = Message::Produce(batch, Owed::Receipt);
            let later = place.relays()[signed..].iter().filter(|_| signed >= THIRD);
            later.for_each(|relay| cx.send(relay.id, &question));
        }
        *due - now
    }

    pub fn show_later_receipts(&self, entry: NodeId, cx: &mut Cx) {
        for receipt in self.chain.receipts().iter().skip(THIRD) {
            cx.show(entry, Evidence::Receipt(Box::new(receipt.clone())));
        }
    }
}

impl Placement {
    /// Takes a later hop's receipt that came without its list.
    pub fn take_lone_receipt(&mut self, from: NodeId, receipt: &Signed<Receipt>, cx: &mut Cx) {
        let (&Receipt { batch, hop, .. }, own) = (&receipt.body, self.place.hop);
        let is_next = |held: &&mut HeldBatch| held.is_waiting() && held.signed() == hop.index();
        if let Some(held) = self.batches.get_mut(&batch).filter(is_next) {
            if self.place.roster.check(receipt).is_err() {
                cx.node.totals.bad_messages += 1;
                return;
            }
            held.heard = hop.index() + 1;
            let lacks_list = held.is_crossing(own);
            if let Some(wait) = held.wait() {
                wait.after_list = lacks_list.then(Watch::default);
                wait.start_again(cx.io.now);
            }
            let news = Message::Evidence(Evidence::Receipt(Box::new(receipt.clone())));
            let neighbours = own.previous().into_iter().chain(own.next().filter(|to| *to < hop));
            neighbours.for_each(|to| self.tell_neighbour(to, batch, &news, cx));
        } else if self.place.next() != Some(from) {
            return;
        }
        self.note_crossing(receipt, cx);
    }
}
