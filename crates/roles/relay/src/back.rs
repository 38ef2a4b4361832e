//! The way back: later hops' receipts, then their answers.

use lanternwire_evidence::{BadTrail, List};
use lanternwire_protocol::packet::answer_len;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    Answers, BatchId, Delivery, Evidence, HOPS, MailboxId, Owed, Progress, Reason, Receipt, Return,
    Schedule, Signed, codec,
};
use lanternwire_signer::{AnswerSet, Sealed};

use crate::entry::Ending;
use crate::held::BatchState;
use crate::node::Cx;
use crate::placement::{Placement, Position};

/// What an exit has in place of a successor's return.
pub struct Gathered {
    pub deliveries: Vec<Signed<Delivery>>,
    pub failed: Vec<MailboxId>,
}

impl Placement {
    /// Passes receipts upstream as they come, so that every hop knows where a batch stands.
    pub fn take_progress(&mut self, progress: Progress, cx: &mut Cx) {
        let receipts = Vec::from_iter(progress.receipts.iter().take(HOPS).map(|one| one.0.clone()));
        self.extend_chain(progress, cx);
        receipts.iter().for_each(|receipt| self.note_crossing(receipt, cx));
    }

    /// Links carry batches one after another, so a receipt starts the wait of those behind it again.
    /// A hostile hop that releases several at once must not make an honest hop blame the next for
    /// the time that they spend in line.
    ///
    /// Every hop upstream must do the same, or it would file before the nearest one. So this also
    /// takes, and passes on, a receipt that a restart has left it no chain for.
    pub fn note_crossing(&mut self, receipt: &Signed<Receipt>, cx: &mut Cx) {
        let (&Receipt { batch, hop, .. }, own) = (&receipt.body, self.place.hop);
        if hop <= own
            || cx.round > Schedule::last_held(batch.round)
            || self.crossed.contains(&(batch, hop))
        {
            return;
        }
        let held = self.batches.get(&batch);
        if held.is_none_or(|held| held.signed() <= hop.index()) {
            let page = cx.page(&batch);
            if page.receipt.is_none() || page.returned.is_some() {
                return;
            } else if self.place.roster.check(receipt).is_err() {
                cx.node.totals.bad_messages += 1;
                return;
            }
            let news = Message::Evidence(Evidence::Receipt(Box::new(receipt.clone())));
            own.previous().into_iter().for_each(|to| self.tell_neighbour(to, batch, &news, cx));
        }
        let sent = held.map(|held| held.sent);
        self.crossed.insert((batch, hop));
        for behind in self.batches.values_mut() {
            if Some(behind.sent) > sent
                && behind.signed() == hop.index()
                && let Some(wait) = behind.wait()
            {
                wait.start_again(cx.io.now);
            }
        }
    }

    fn extend_chain(&mut self, progress: Progress, cx: &mut Cx) {
        let Some(batch) = progress.receipts.first().map(|one| one.0.body.batch) else { return };
        let upstream = self.place.hop.previous().map(|to| self.way(to, batch));
        let Some(held) = self.batches.get_mut(&batch) else { return };
        let (before, signed) = (held.chain.receipts().len(), held.signed());
        let taken = held.chain.take_progress(progress).map(drop);
        if let Some(first) = held.chain.receipts().get(before).map(|new| new.body.hop) {
            let (params, known) = (&self.place.roster.params, &mut cx.node.room);
            for _ in before..held.chain.receipts().len() {
                self.pace.crossed(&batch, params, known, cx.io.now.awake);
            }
            let is_news = held.signed() > signed;
            if let Some(wait) = held.wait() {
                match wait.after_list.take() {
                    _ if is_news => wait.start_again(cx.io.now),
                    Some(later) => wait.watch = later,
                    None => {}
                }
                wait.overdue = false;
            }
            // The next hop could lose the packets in a restart, until it has passed them on.
            if held.chain.receipts().len() > self.place.hop.index() + 2 {
                held.onward = None;
            }
            if let Some(previous) = upstream {
                let news = Message::Progress(held.chain.progress_from(first));
                self.place.carry(previous, codec::encode(&news), cx);
            }
            if held.stall().is_some() {
                held.save_soon(cx);
                self.examine_loops(batch, &[], cx);
            }
            self.weigh_stalls(batch, cx);
        }
        self.report(taken, cx);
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
        let link = self.place.hop.index() + 1;
        let set = AnswerSet::new(answers.answers, answer_len(&self.place.roster.params, link));
        let taken = set.ok_or(BadTrail::List(link)).and_then(|set| {
            held.chain.take_listed_answers(answers.back, set.list().clone()).map(|_| set)
        });
        match taken {
            Ok(set) => self.send_back(batch, &set, None, cx),
            // A receipt has been lost, and the next reminder may come after the answers are let go.
            Err(BadTrail::Gap) => {
                self.tell_neighbour(sender, batch, &Message::Produce(batch, Owed::Return), cx)
            }
            Err(bad) => self.report(Err(bad), cx),
        }
    }

    pub fn send_back(
        &mut self,
        batch: BatchId,
        answers: &AnswerSet,
        exit: Option<Gathered>,
        cx: &mut Cx,
    ) {
        if let Err(reason) = self.seal(batch, answers, exit, cx) {
            self.refuse(batch, reason, cx);
        }
        self.examine_loops(batch, answers.bytes(), cx);
    }

    fn seal(
        &mut self,
        batch: BatchId,
        answers: &AnswerSet,
        exit: Option<Gathered>,
        cx: &mut Cx,
    ) -> Result<(), Reason> {
        let (place, hop) = (&self.place, self.place.hop);
        let upstream = hop.previous().map(|previous| self.way(previous, batch));
        let held = self.batches.get_mut(&batch).ok_or(Reason::Restarted)?;
        let pending = held.pending.take().ok_or(Reason::Restarted)?;
        let grounds = match (&exit, hop.next().and_then(|next| held.chain.returned(next))) {
            (Some(exit), _) => (Delivery::digest_all(&exit.deliveries), exit.failed.clone()),
            (None, Some(next)) => (next.digest(), next.body.failed.clone()),
            (None, None) => return Err(Reason::Invalid),
        };
        let sealed = cx.node.signer.seal(pending, answers, grounds, cx.io.disk);
        let Sealed { returned, answers: sealed, tree } = cx.signed(sealed)?;
        let (signed, list) = (returned.clone(), List::of_tree(&tree));
        let pushed = match exit {
            Some(exit) => {
                held.chain.start_back(exit.deliveries, signed, answers.list().clone(), list)
            }
            None => held.chain.push_return(signed, list),
        };
        pushed.map_err(|_| Reason::Invalid)?;

        let was_clean = held.is_waiting();
        (held.state, held.onward) = (BatchState::Returned(cx.round, None), None);
        // Whoever is given the return may ask for the lists behind it.
        held.save(cx);
        if let Some(previous) = upstream {
            let message = codec::encode(&Message::Answers(held.chain.answers_from(hop, sealed)));
            held.state = BatchState::Returned(cx.round, Some(message.clone()));
            place.carry(previous, message, cx);
        } else {
            let ending = Ending::Answers(Box::new(Signed::clone(&returned)), tree, sealed);
            self.tell_phones(batch, ending, cx);
        }
        self.pace.ended(&batch);
        if was_clean {
            self.carried(&returned, cx);
        }
        Ok(())
    }

    /// A batch has come back with no word against it.
    fn carried(&mut self, returned: &Signed<Return>, cx: &mut Cx) {
        let was_closed = self.gate.ground().is_some();
        self.gate.returned(returned.body.batch.round);
        let Position::Entry(entry) = &mut self.position else { return };
        if self.gate.ground().is_none() && entry.opening.drained(cx.round).is_none() {
            entry.opening.carried(cx.round);
            if std::mem::take(&mut entry.tell_witnesses) || was_closed {
                let message = Message::Evidence(Evidence::Return(Box::new(returned.clone())));
                cx.node.follower.tell_witnesses(&message, cx.io);
            }
        }
    }

    pub fn examine_loops(&mut self, batch: BatchId, answers: &[u8], cx: &mut Cx) {
        let Some(held) = self.batches.get(&batch) else { return };
        for proof in held.loops.examine(&held.chain, answers) {
            self.accuse(Evidence::Proof(proof), cx);
        }
    }
}
