//! The way back: later hops' receipts, then their answers.
//!
//! A hop seals one set of answers for a batch, ever. Two sets that differed in one place would
//! show its neighbours which input belongs to that output.

use lanternwire_crypto::merkle::Tree;
use lanternwire_evidence::List;
use lanternwire_machine::Bytes;
use lanternwire_protocol::packet::{answer_digest, answer_len};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    Answers, Delivery, Evidence, MailboxId, Progress, Reason, Return, Round, Signed, codec,
};

use crate::ledger::Record;
use crate::node::Cx;
use crate::post::Post;
use crate::timers::Watch;

/// What an exit has in place of a successor's return.
pub struct Gathered {
    pub deliveries: Vec<Signed<Delivery>>,
    pub failed: Vec<MailboxId>,
    pub answers: List,
}

impl Post {
    /// Passes receipts upstream as they come, so that every hop knows where a batch stands.
    pub fn take_progress(&mut self, progress: Progress, cx: &mut Cx) {
        let Some(round) = progress.receipts.first().map(|one| one.0.body.batch.round) else {
            return;
        };
        let Some(flight) = self.flights.get_mut(&round) else { return };
        let before = flight.chain.receipts().len();
        let taken = flight.chain.take_progress(progress).map(drop);
        if let Some(first) = flight.chain.receipts().get(before).map(|new| new.body.hop) {
            let sent = flight.sent;
            self.entry.throttle.heard(round, &self.place.roster.params, cx.io.now.awake);
            (flight.watch, flight.overdue) = (Watch::default(), false);
            // The next hop could lose the packets in a restart, until it has passed them on.
            if flight.chain.receipts().len() > self.place.hop.index() + 2 {
                flight.onward = None;
            }
            if let Some(previous) = self.place.previous() {
                let news = Message::Progress(flight.chain.progress_from(first));
                self.place.carry(previous, codec::encode(&news), cx);
            }
            if flight.stalled.is_some() {
                flight.save_soon(cx);
                self.examine_loops(round, &[], cx);
            }
            // Links carry batches one after another. A hostile hop that releases several at once
            // must not make an honest hop blame the next for the time that they spend in line.
            for behind in self.flights.values_mut() {
                if behind.sent > sent && behind.chain.receipts().len() == before {
                    behind.watch = Watch::default();
                }
            }
            self.weigh_stalls(round, cx);
        }
        self.report(taken, cx);
    }

    pub fn take_answers(&mut self, answers: Answers, cx: &mut Cx) {
        let Some(last) = answers.back.returns.last() else { return };
        let round = last.body.batch.round;
        let Some(flight) = self.flights.get_mut(&round) else { return };
        if Some(last.body.hop) != self.place.hop.next() {
            return;
        }
        let taken = if flight.wiring.is_some() {
            flight.chain.take_answers(&answers).map(|_| true)
        } else {
            let mut returns = answers.back.returns.iter().take(lanternwire_protocol::HOPS);
            returns.try_for_each(|one| flight.chain.compare_return(one)).map(|()| false)
        };
        match taken {
            Ok(true) => self.send_back(round, &answers.answers, None, cx),
            other => self.report(other.map(drop), cx),
        }
    }

    /// Seals checked answers, makes the return durable, and sends both upstream.
    pub fn send_back(&mut self, round: Round, answers: &[u8], exit: Option<Gathered>, cx: &mut Cx) {
        if let Err(reason) = self.seal(round, answers, exit, cx) {
            self.refuse(round, reason, cx);
        }
        self.examine_loops(round, answers, cx);
    }

    fn seal(
        &mut self,
        round: Round,
        answers: &[u8],
        exit: Option<Gathered>,
        cx: &mut Cx,
    ) -> Result<(), Reason> {
        let (place, hop, batch) = (&self.place, self.place.hop, self.place.batch(round));
        let flight = self.flights.get_mut(&round).ok_or(Reason::Restarted)?;
        let wiring = flight.wiring.take().ok_or(Reason::Restarted)?;
        let sealed = Bytes::from(cx.mixer.unmix(&batch, &wiring, answers));
        let len = answer_len(&place.roster.params, hop.index());
        let tree = Tree::new(sealed.chunks(len).map(answer_digest).collect());

        let successor = hop.next().and_then(|next| flight.chain.returned(next));
        let (onward, failed, answers_in) = match (&exit, successor) {
            (Some(Gathered { deliveries, failed, answers }), _) => {
                (Delivery::digest_all(deliveries), failed.clone(), answers.commitment())
            }
            (None, Some(next)) => (next.digest(), next.body.failed.clone(), next.body.answers_out),
            (None, None) => return Err(Reason::Invalid),
        };
        let receipt = flight.chain.receipt(hop).ok_or(Reason::Invalid)?.digest();
        let (boot, answers_out) = (cx.node.boot, tree.commitment());
        let body = Return { batch, hop, boot, receipt, onward, failed, answers_in, answers_out };
        let returned = Signed::new(body, &cx.node.identity);
        // Queries are answered from the chain, so the return joins it only once it is durable.
        if !cx.commit(Record::Return(returned.clone())) {
            return Err(Reason::DiskFull);
        }
        let (signed, list) = (returned.clone(), List::of_tree(&tree));
        let pushed = match exit {
            Some(exit) => flight.chain.start_back(exit.deliveries, signed, exit.answers, list),
            None => flight.chain.push_return(signed, list),
        };
        pushed.map_err(|_| Reason::Invalid)?;

        (flight.returned_in, flight.onward) = (Some(cx.round), None);
        flight.save_soon(cx);
        if let Some(previous) = place.previous() {
            let message = codec::encode(&Message::Answers(flight.chain.answers_from(hop, sealed)));
            place.carry(previous, flight.answers.insert(message).clone(), cx);
        } else {
            if let Some(audience) = &mut flight.audience {
                audience.answer(&returned, tree, sealed, cx);
            }
            self.entry_returned(returned, cx);
        }
        Ok(())
    }

    pub fn examine_loops(&mut self, round: Round, answers: &[u8], cx: &mut Cx) {
        let Some(flight) = self.flights.get(&round) else { return };
        for proof in flight.loops.examine(&flight.chain, answers) {
            self.accuse(Evidence::Proof(proof), cx);
        }
    }
}
