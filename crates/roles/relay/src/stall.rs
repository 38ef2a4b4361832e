//! Silence and lies: when a relay files a notice, and what it does with others' evidence.
//!
//! Every batch that a relay has taken ends in its return, or in a notice or a refusal that names
//! that batch and comes from this hop or a later one.

use lanternwire_evidence::{BadTrail, batch_of, check_evidence, check_verdict};
use lanternwire_machine::{Awake, Duration, NodeId};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    Drain, Evidence, Hop, Notice, Owed, Reason, Receipt, Round, Schedule, Signed,
};
use lanternwire_signer::Record;

use crate::forward::is_current;
use crate::gate::Cause;
use crate::held::BatchState;
use crate::node::Cx;
use crate::placement::Placement;
use crate::timers::{Due, GRACE_ROUNDS, Watch};

/// The second hop's wait for a round's batch. No relay stands before the entry to notice that it
/// has stopped.
pub struct Expected {
    round: Round,
    /// Whether the entry has begun to send, so that this very round is owed.
    running: bool,
    /// Whether the entry's receipt for it has been shown. No signal then ends the wait.
    proven: bool,
    watch: Watch,
}

impl Expected {
    /// An entry whose knock goes unanswered sends a probe when its grace is up.
    pub fn after_knock(round: Round) -> Self {
        Self { running: false, ..Self::of(round + GRACE_ROUNDS + 2) }
    }

    fn of(round: Round) -> Self {
        Self { round, running: true, proven: false, watch: Watch::default() }
    }

    pub fn is_proven(&self) -> bool {
        self.proven
    }
}

impl Placement {
    /// Moves the second hop's wait on. A later batch doesn't make up for one that was skipped.
    pub fn expect_after(&mut self, round: Round, last: bool) {
        let waits_for_other = |one: &Expected| one.running && one.round != round;
        if self.place.hop.previous() != Some(Hop::ENTRY)
            || self.expected.as_ref().is_some_and(waits_for_other)
        {
            return;
        }
        let round =
            self.batches.last_key_value().map_or(round, |(newest, _)| round.max(*newest)) + 1;
        self.expected = (!last).then(|| Expected::of(round));
    }

    /// Waits for a batch that the entry has signed for and this, the second hop, has never seen.
    /// The entry's signals alone would let it keep any batch: its first, or one before a `Rest`.
    fn expect_signed(&mut self, receipt: &Signed<Receipt>, cx: &mut Cx) {
        let Receipt { batch, hop, .. } = receipt.body;
        let round = batch.round;
        let comes_first =
            |one: &Expected| one.running && (one.round < round || one.round == round && one.proven);
        let is_news = hop == Hop::ENTRY
            && self.place.hop.previous() == Some(hop)
            && is_current(round, cx)
            && !cx.node.began_before_start(round)
            && self.gate.would_close(Cause::Cut, round)
            && !self.expected.as_ref().is_some_and(comes_first);
        if is_news && cx.page(&batch).receipt.is_none() && self.place.roster.check(receipt).is_ok()
        {
            let held = self.expected.take().filter(|one| one.running && one.round == round);
            self.expected = Some(Expected { proven: true, ..held.unwrap_or(Expected::of(round)) });
        }
    }

    pub fn mind_expected(&mut self, cx: &mut Cx) -> Duration {
        let due = |one: &Expected| one.round < cx.round;
        let Some(round) = self.expected.as_ref().filter(|one| due(one)).map(|one| one.round) else {
            return Duration::MAX;
        };
        let (params, owed) = (cx.params(), self.runs(round) && !self.gate.is_closed(round));
        let Some(expected) = self.expected.as_mut().filter(|_| owed) else {
            self.expected = None;
            return Duration::MAX;
        };
        let patience = params.schedule().patience(1);
        match expected.watch.read(cx.io.now.awake, params.round() / 2, patience) {
            Due::Wait(wait) => return wait,
            Due::Nudge => {
                let entry = self.place.relays()[0].id;
                cx.send(entry, &Message::Produce(self.place.batch(round), Owed::Batch));
            }
            Due::Expired => {
                self.expected = None;
                self.file(round, Owed::Batch, cx);
            }
        }
        Duration::ZERO
    }

    /// A wait for a batch to cross a link doesn't run while that batch, or one ahead of it, moves.
    pub fn take_underway(&mut self, peer: NodeId, leaving: bool, round: Round, now: Awake) {
        let (params, hop) = (&self.place.roster.params, self.place.hop);
        if !leaving {
            let largest = params.max_packets(0) * packet_len(params, 0);
            let expected = self.expected.as_mut().filter(|_| self.place.previous() == Some(peer));
            expected
                .into_iter()
                .for_each(|one| one.watch.defer(now, params.schedule().transit(largest)));
        } else if self.place.next().is_none_or(|next| next == peer)
            && let Some(sent) = self.batches.get(&round).map(|moving| moving.sent)
        {
            for held in self.batches.values_mut() {
                if held.sent >= sent
                    && held.chain.receipts().len() == hop.index() + 1
                    && let Some(wait) = held.wait()
                {
                    wait.watch.defer(now, wait.transit);
                }
            }
        }
    }

    pub fn mind_batch(&mut self, round: Round, cx: &mut Cx) -> Duration {
        let Some(held) = self.batches.get_mut(&round) else { return Duration::MAX };
        held.mind_overdue(cx);
        let wait = held.mind_trail(cx);
        let BatchState::Forwarded(waiting) = &mut held.state else { return wait };
        let Some(next) = self.place.next() else { return self.mind_parcels(round, cx) };
        let params = cx.params();
        let distance = held.chain.receipts().len() - 1 - self.place.hop.index();
        let (owed, gap) = match distance {
            0 => (Owed::Receipt, params.schedule().nudge()),
            _ => (Owed::Return, params.schedule().nudge() * 3 + waiting.transit),
        };
        let patience = params.schedule().patience(distance)
            + params.schedule().unseen(waiting.transit, distance);
        let mut due = waiting.watch.read(cx.io.now.awake, gap, patience);
        if cx.round > Schedule::last_wait(round) {
            let most = params.schedule().patience(Hop::EXIT.index() - self.place.hop.index());
            due = due.min(waiting.overtime.read(cx.io.now.awake, most, most));
        }
        match due {
            Due::Wait(wait) => return wait,
            Due::Nudge => cx.send(next, &Message::Produce(self.place.batch(round), owed)),
            Due::Expired => self.file(round, owed, cx),
        }
        Duration::ZERO
    }

    /// Signs a notice. One for a slice concerns only the witnesses.
    pub fn file(&mut self, round: Round, missing: Owed, cx: &mut Cx) {
        let body = Notice { batch: self.place.batch(round), hop: self.place.hop, missing };
        let notice = cx.node.signer.sign(body);
        cx.note(Record::Notice(notice.clone()));
        let message = Message::Evidence(Evidence::Notice(notice));
        if let Owed::Slice(_) = missing {
            cx.node.totals.failed_slices += 1;
            return cx.node.follower.tell_witnesses(&message, cx.io);
        }
        cx.node.totals.notices += 1;
        self.place.announce(&message, cx);
        self.close(Cause::Cut, round, message, cx);
        self.weigh_stalls(round, cx);
    }

    pub fn refuse(&mut self, round: Round, reason: Reason, cx: &mut Cx) {
        let refusal = Evidence::Refusal(self.place.refusal(round, reason, cx));
        self.close(Cause::Cut, round, Message::Evidence(refusal), cx);
        self.weigh_stalls(round, cx);
    }

    /// Spreads a fork that a check has turned up.
    pub fn report(&mut self, checked: Result<(), BadTrail>, cx: &mut Cx) {
        match checked {
            Ok(()) | Err(BadTrail::Gap) => {}
            Err(BadTrail::Conflict(evidence)) => self.accuse(*evidence, cx),
            Err(_) => cx.node.totals.bad_messages += 1,
        }
    }

    /// Spreads a proof, or a pair of receipts, that this relay has found for itself.
    pub fn accuse(&mut self, evidence: Evidence, cx: &mut Cx) {
        let (cause, round) = (cause_of(&evidence), batch_of(&evidence).round);
        let Some(cause) = cause.filter(|_| self.first_sight(&evidence)) else { return };
        self.mark_seen(&evidence);
        cx.node.totals.proofs += 1;
        let message = Message::Evidence(evidence);
        self.place.announce(&message, cx);
        self.close(cause, round, message, cx);
    }

    /// Takes evidence from the cascade or a witness. The cheap checks come first.
    pub fn take_evidence(&mut self, from: NodeId, evidence: Evidence, cx: &mut Cx) {
        let (batch, witness) = (*batch_of(&evidence), cx.is_witness(from));
        if !witness && !self.place.has(from) {
            return;
        }
        let Some(cause) = cause_of(&evidence) else { return self.compare(&evidence, cx) };
        let ahead = batch.round > self.place.roster.starts.max(cx.round) + 1;
        let recent = !ahead && cx.round <= batch.round + Schedule::RECENT_ROUNDS;
        let closes = (cause == Cause::Lie || !ahead) && self.gate.would_close(cause, batch.round);
        let record = match &evidence {
            Evidence::Notice(one) if recent => {
                let new = cx.page(&batch).notices.iter().all(|held| held.body != one.body);
                new.then(|| Record::Notice(one.clone()))
            }
            Evidence::Refusal(one) if recent => cx
                .page(&batch)
                .refusal(one.body.hop)
                .is_none()
                .then(|| Record::Refusal(one.clone())),
            _ => None,
        };
        if !closes && record.is_none() && !self.first_sight(&evidence) {
            return;
        }
        if check_evidence(&self.place.roster, &evidence).is_err() {
            cx.node.totals.bad_messages += 1;
            return;
        }
        self.mark_seen(&evidence);
        // Whoever sent it may have told nobody else.
        let message = Message::Evidence(evidence);
        if let Some(previous) = self.place.previous().filter(|previous| *previous != from) {
            cx.send(previous, &message);
        }
        if !witness && (self.place.next() == Some(from) || closes) {
            cx.node.follower.tell_witnesses(&message, cx.io);
        }
        if closes {
            self.close(cause, batch.round, message, cx);
        }
        if let Some(record) = record {
            if let Record::Notice(notice) = &record {
                self.show_filer(notice, cx);
            }
            cx.note(record);
            self.weigh_stalls(batch.round, cx);
        }
    }

    pub fn take_drain(&mut self, from: NodeId, drain: Signed<Drain>, cx: &mut Cx) {
        let round = drain.body.batch.round;
        if (self.place.has(from) || cx.is_witness(from))
            && round <= self.place.roster.starts.max(cx.round + Schedule::DRAIN_ROUNDS + 1)
            && self.gate.would_close(Cause::Drain, round)
            && self.place.roster.check(&drain).is_ok()
        {
            self.close(Cause::Drain, round, Message::Drain(Box::new(drain)), cx);
        }
    }

    /// Ends the wait for a batch if a notice or a refusal now accounts for it.
    pub fn weigh_stalls(&mut self, round: Round, cx: &mut Cx) {
        let Some(held) = self.batches.get_mut(&round).filter(|one| one.is_waiting()) else {
            return;
        };
        let page = cx.page(held.chain.batch());
        let (network, roster) = (cx.node.follower.network(), &self.place.roster);
        let onward = page.stalls().filter(|(hop, _)| *hop >= self.place.hop);
        let mut verdicts = onward.map(|(_, stall)| held.chain.stalled(stall));
        let Some(verdict) = verdicts.find(|one| check_verdict(network, roster, one).is_ok()) else {
            return;
        };
        if let Some(audience) = &mut held.audience {
            audience.fail(&verdict, cx);
            self.entry.throttle.heard(round, &roster.params, cx.io.now.awake);
        }
        held.state = BatchState::Stalled(verdict);
        held.save_soon(cx);
        self.examine_loops(round, &[], cx);
    }

    /// Shows a filer this hop's copy of the receipt of the relay that it names. One that gave its
    /// two neighbours different receipts would otherwise only look slow.
    fn show_filer(&self, notice: &Signed<Notice>, cx: &mut Cx) {
        let named = notice.body.against().filter(|named| *named < self.place.hop);
        let held = self.batches.get(&notice.body.batch.round);
        if let Some(receipt) = named.zip(held).and_then(|(hop, one)| one.chain.receipt(hop)) {
            cx.show(notice.signer, Evidence::Receipt(Box::new(receipt.clone())));
        }
    }

    /// Sets a receipt or a return that came alone against the ones that are held.
    fn compare(&mut self, evidence: &Evidence, cx: &mut Cx) {
        let Some(held) = self.batches.get(&batch_of(evidence).round) else {
            if let Evidence::Receipt(receipt) = evidence {
                self.expect_signed(receipt, cx);
            }
            return;
        };
        let compared = match evidence {
            Evidence::Receipt(one) => held.chain.compare_receipt(one),
            Evidence::Return(one) => held.chain.compare_return(one),
            _ => Ok(()),
        };
        self.report(compared, cx);
    }

    fn close(&mut self, cause: Cause, about: Round, ground: Message, cx: &mut Cx) {
        if self.gate.close(cause, about, ground, cx.round.max(self.place.roster.starts)) {
            let (epoch, cascade) = (self.place.roster.epoch.0, self.place.cascade);
            tracing::info!(epoch, cascade, "the cascade is closed: {}", self.why_closed());
            self.turn_away(cx);
        }
    }

    /// Whether this is the first proof, or the first pair of receipts, against its relay.
    fn first_sight(&self, evidence: &Evidence) -> bool {
        accusation(evidence).is_some_and(|key| !self.accused.contains(&key))
    }

    fn mark_seen(&mut self, evidence: &Evidence) {
        self.accused.extend(accusation(evidence));
    }
}

fn accusation(evidence: &Evidence) -> Option<(NodeId, Cause)> {
    match evidence {
        Evidence::Proof(proof) => Some((lanternwire_evidence::accused(proof).0, Cause::Lie)),
        Evidence::Doubled(both) => Some((both[0].signer, Cause::Cut)),
        _ => None,
    }
}

/// How gravely a piece of evidence closes its cascade, if it does.
fn cause_of(evidence: &Evidence) -> Option<Cause> {
    match evidence {
        Evidence::Proof(_) => Some(Cause::Lie),
        Evidence::Notice(one) => one.body.against().map(|_| Cause::Cut),
        Evidence::Doubled(_) | Evidence::Refusal(_) => Some(Cause::Cut),
        Evidence::Silence(_)
        | Evidence::Receipt(_)
        | Evidence::Return(_)
        | Evidence::Delivery(_) => None,
    }
}
