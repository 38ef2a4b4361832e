//! The way back: later hops' receipts, then their answers.

use lanternwire_evidence::{BadTrail, List};
use lanternwire_protocol::packet::answer_len;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    Answers, Delivery, Evidence, Hop, MailboxId, Progress, Reason, Round, Signed, codec,
};
use lanternwire_signer::{AnswerSet, Sealed};

use crate::held::BatchState;
use crate::node::Cx;
use crate::placement::Placement;
use crate::timers::Watch;

/// What an exit has in place of a successor's return.
pub struct Gathered {
    pub deliveries: Vec<Signed<Delivery>>,
    pub failed: Vec<MailboxId>,
}

impl Placement {
    /// Passes receipts upstream as they come, so that every hop knows where a batch stands.
    pub fn take_progress(&mut self, progress: Progress, cx: &mut Cx) {
        let Some(round) = progress.receipts.first().map(|one| one.0.body.batch.round) else {
            return;
        };
        let Some(held) = self.batches.get_mut(&round) else { return };
        let before = held.chain.receipts().len();
        let taken = held.chain.take_progress(progress).map(drop);
        if let Some(first) = held.chain.receipts().get(before).map(|new| new.body.hop) {
            let sent = held.sent;
            self.entry.throttle.heard(round, &self.place.roster.params, cx.io.now.awake);
            if let Some(wait) = held.wait() {
                (wait.watch, wait.overdue) = (Watch::default(), false);
            }
            // The next hop could lose the packets in a restart, until it has passed them on.
            if held.chain.receipts().len() > self.place.hop.index() + 2 {
                held.onward = None;
            }
            if let Some(previous) = self.place.previous() {
                let news = Message::Progress(held.chain.progress_from(first));
                self.place.carry(previous, codec::encode(&news), cx);
            }
            if held.stall().is_some() {
                held.save_soon(cx);
                self.examine_loops(round, &[], cx);
            }
            // Links carry batches one after another. A hostile hop that releases several at once
            // must not make an honest hop blame the next for the time that they spend in line.
            for behind in self.batches.values_mut() {
                if behind.sent > sent
                    && behind.chain.receipts().len() == before
                    && let Some(wait) = behind.wait()
                {
                    wait.watch = Watch::default();
                }
            }
            self.weigh_stalls(round, cx);
        }
        self.report(taken, cx);
    }

    pub fn take_answers(&mut self, answers: Answers, cx: &mut Cx) {
        let Some(last) = answers.back.returns.last() else { return };
        let round = last.body.batch.round;
        let Some(held) = self.batches.get_mut(&round) else { return };
        if Some(last.body.hop) != self.place.hop.next() {
            return;
        }
        if held.pending.is_none() {
            let mut returns = answers.back.returns.iter().take(lanternwire_protocol::HOPS);
            let compared = returns.try_for_each(|one| held.chain.compare_return(one));
            return self.report(compared, cx);
        }
        let link = self.place.hop.index() + 1;
        let set = AnswerSet::new(answers.answers, answer_len(&self.place.roster.params, link));
        let taken = set.ok_or(BadTrail::List(link)).and_then(|set| {
            held.chain.take_listed_answers(answers.back, set.list().clone()).map(|_| set)
        });
        match taken {
            Ok(set) => self.send_back(round, &set, None, cx),
            Err(bad) => self.report(Err(bad), cx),
        }
    }

    pub fn send_back(
        &mut self,
        round: Round,
        answers: &AnswerSet,
        exit: Option<Gathered>,
        cx: &mut Cx,
    ) {
        if let Err(reason) = self.seal(round, answers, exit, cx) {
            self.refuse(round, reason, cx);
        }
        self.examine_loops(round, answers.bytes(), cx);
    }

    fn seal(
        &mut self,
        round: Round,
        answers: &AnswerSet,
        exit: Option<Gathered>,
        cx: &mut Cx,
    ) -> Result<(), Reason> {
        let (place, hop) = (&self.place, self.place.hop);
        let held = self.batches.get_mut(&round).ok_or(Reason::Restarted)?;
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

        (held.state, held.onward) = (BatchState::Returned(cx.round, None), None);
        held.save_soon(cx);
        if let Some(previous) = place.previous() {
            let message = codec::encode(&Message::Answers(held.chain.answers_from(hop, sealed)));
            held.state = BatchState::Returned(cx.round, Some(message.clone()));
            place.carry(previous, message, cx);
        } else {
            if let Some(audience) = &mut held.audience {
                let outage =
                    held.chain.returned(Hop::EXIT).filter(|one| !one.body.failed.is_empty());
                audience.answer((returned.clone(), outage.cloned()), tree, sealed, cx);
            }
            self.entry_returned(returned.clone(), cx);
        }
        Ok(())
    }

    pub fn examine_loops(&mut self, round: Round, answers: &[u8], cx: &mut Cx) {
        let Some(held) = self.batches.get(&round) else { return };
        for proof in held.loops.examine(&held.chain, answers) {
            self.accuse(Evidence::Proof(proof), cx);
        }
    }
}
