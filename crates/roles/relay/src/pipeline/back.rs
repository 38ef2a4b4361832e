//! The way back: later hops' lists, then their answers.

use lanternwire_evidence::{BadTrail, List};
use lanternwire_protocol::packet::answer_len;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    Answers, BatchId, Delivery, HOPS, Hop, MailboxId, Owed, Progress, Reason, Schedule, Signed,
    Step, codec,
};
use lanternwire_signer::{AnswerSet, Pending, Sealed, Unsigned};

use super::work::{Work, Working};
use super::{Event, Pipeline};
use crate::node::Cx;

/// What an exit has in place of a successor's return.
pub struct Gathered {
    pub deliveries: Vec<Signed<Delivery>>,
    pub failed: Vec<MailboxId>,
}

/// The checked answers to a batch's output, and until they are sealed the right to do that.
pub struct Returning {
    answers: AnswerSet,
    exit: Option<Gathered>,
    pending: Option<Box<Pending>>,
}

impl Pipeline {
    /// Passes lists upstream as they come. Every hop before a cheat then holds the evidence, even if
    /// the batch never returns.
    pub fn take_progress(&mut self, progress: Progress, cx: &mut Cx) {
        let Some(batch) = progress.receipts.first().map(|one| one.0.body.batch) else { return };
        let Some(held) = self.batches.get_mut(&batch) else { return };
        let before = held.chain.receipts().len();
        let taken = held.chain.take_progress(progress).map(drop);
        if let Some(first) = held.chain.receipts().get(before).map(|new| new.body.hop) {
            // The next hop could lose the packets in a restart, until it has passed them on.
            if held.chain.receipts().len() > self.place.hop.index() + 2 {
                held.forget_onward(cx);
            }
            if let Some(previous) = self.place.previous() {
                let news = Message::Progress(held.chain.progress_from(first));
                self.place.carry(previous, codec::encode(&news), cx);
            }
            self.tracker.adopt(&held.chain, cx);
            if held.is_lost {
                held.is_unsaved = true;
                self.examine_loops(batch, &[]);
            }
        }
        self.report(taken, cx);
        let held = self.batches.get_mut(&batch).filter(|held| held.chain.receipts().len() == HOPS);
        if let Some(answers) = held.and_then(|held| held.unchecked.take()) {
            self.take_answers(*answers, cx);
        }
    }

    pub fn take_answers(&mut self, answers: Answers, cx: &mut Cx) {
        let Some(last) = answers.back.returns.last() else { return };
        let (batch, sender) = (last.body.batch, last.body.hop);
        let Some(held) = self.batches.get_mut(&batch) else { return };
        if Some(sender) != self.place.hop.next() {
            return;
        }
        if held.pending.is_none() {
            let mut returns = answers.back.returns.iter().take(HOPS);
            let compared = returns.try_for_each(|one| held.chain.compare_return(one));
            return self.report(compared, cx);
        }
        if held.chain.receipts().len() < HOPS {
            held.unchecked = Some(Box::new(answers));
            return cx.send(self.place.relay(sender), &Message::Produce(batch, Owed::Receipt));
        }
        let link = self.place.hop.index() + 1;
        let set = AnswerSet::new(answers.answers, answer_len(&self.place.roster.params, link));
        let taken = set.ok_or(BadTrail::List(link)).and_then(|set| {
            held.chain.take_listed_answers(answers.back, set.list().clone()).map(|_| set)
        });
        match taken {
            Ok(set) => self.turn_back(batch, set, None),
            Err(bad) => self.report(Err(bad), cx),
        }
    }

    /// Puts a batch's answers in line for the worker.
    pub(super) fn turn_back(&mut self, batch: BatchId, answers: AnswerSet, exit: Option<Gathered>) {
        let pending = self.batches.get_mut(&batch).and_then(|held| held.pending.take());
        let returning = Returning { answers, exit, pending: pending.map(Box::new) };
        self.queue.insert(batch, Work::Seal(returning));
    }

    /// Hands them to the worker, unless they have waited too long.
    pub(super) fn seal(
        &mut self,
        batch: BatchId,
        mut it: Returning,
        cx: &mut Cx,
    ) -> Option<Working> {
        let (hop, pending) = (self.place.hop, *it.pending.take()?);
        let held = self.batches.get_mut(&batch)?;
        if cx.round >= Schedule::limit(batch.round, Step::return_of(hop)) {
            // The batch is lost, and the timer's notice says so.
            (held.pending, held.is_unsaved) = (Some(pending), true);
            self.tracker.adopt(&held.chain, cx);
            self.examine_loops(batch, it.answers.bytes());
            return None;
        }
        let grounds = match (&it.exit, hop.next().and_then(|next| held.chain.returned(next))) {
            (Some(exit), _) => (Delivery::digest_all(&exit.deliveries), exit.failed.clone()),
            (None, next) => (next?.digest(), next?.body.failed.clone()),
        };
        let task = cx.node.signer.spawn(it.answers.bytes().len(), cx.io, |signer, disk| {
            let sealed = signer.seal(pending, &it.answers, grounds, disk);
            (it, sealed)
        });
        Some(Working::Sealing(task))
    }

    /// Adds a synced return to its chain, and has the trail saved.
    pub(super) fn take_sealed(
        &mut self,
        batch: BatchId,
        (Returning { answers, exit, .. }, sealed): (Returning, Result<Sealed, Unsigned>),
        cx: &mut Cx,
    ) -> Result<(), Reason> {
        let Some(held) = self.batches.get_mut(&batch) else { return Ok(()) };
        let taken = cx.signed(sealed).and_then(|sealed| {
            let (signed, list) = (sealed.returned.clone(), List::of_tree(&sealed.tree));
            let pushed = match exit {
                Some(exit) => {
                    held.chain.start_back(exit.deliveries, signed, answers.list().clone(), list)
                }
                None => held.chain.push_return(signed, list),
            };
            pushed.map_err(|_| Reason::Invalid)?;
            (held.returned, held.sealed) = (Some((cx.round, None)), Some(sealed));
            held.forget_onward(cx);
            held.save(cx);
            Ok(())
        });
        self.examine_loops(batch, answers.bytes());
        taken
    }

    /// Once the previous hop has signed for them, nobody can need them again.
    pub(super) fn forget_answers(&mut self, batch: BatchId) {
        if self.place.hop.previous().is_some_and(|hop| self.has_step(&batch, Step::return_of(hop)))
            && let Some((_, answers)) =
                self.batches.get_mut(&batch).and_then(|it| it.returned.as_mut())
        {
            *answers = None;
        }
    }

    /// Sends a return and its answers, once the trail has been saved or can't be.
    pub(super) fn send_back(&mut self, batch: BatchId, cx: &mut Cx) {
        let (place, Some(held)) = (&self.place, self.batches.get_mut(&batch)) else { return };
        let sealed = held.sealed.take_if(|_| !cx.node.trails.is_saving(&batch));
        let Some(Sealed { returned, answers, tree }) = sealed else { return };
        Self::publish(&mut self.tracker, place, &held.chain, cx);
        if let Some(previous) = place.previous() {
            let answers = held.chain.answers_from(place.hop, answers);
            let message = codec::encode(&Message::Answers(answers));
            held.returned = Some((cx.round, Some(message.clone())));
            held.note_sent(previous, Owed::Return, &message, cx);
            place.carry(previous, message, cx);
        } else {
            let onward = Hop::all().skip(1).filter_map(|hop| held.chain.returned(hop));
            let returns = [Signed::clone(&returned)].into_iter().chain(onward.cloned());
            self.events.push(Event::Answered(returns.collect(), tree, answers));
        }
    }
}
