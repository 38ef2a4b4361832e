//! Silence and lies: when a relay files a notice, and what it does with others' evidence.
//!
//! Every batch that a relay has taken ends in its return, or in a notice or a refusal that names
//! that batch and comes from this hop or a later one.

use lanternwire_evidence::{BadTrail, batch_of, check_evidence, check_verdict};
use lanternwire_machine::{Awake, Duration, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Drain, Evidence, Hop, Notice, Owed, Reason, Schedule, Signed, Stall, Verdict,
};
use lanternwire_signer::Record;

use crate::entry::Ending;
use crate::held::BatchState;
use crate::node::Cx;
use crate::placement::{Placement, Position};
use crate::signal::Body;
use crate::status::why_closed;
use crate::timers::{Due, grace};

/// What a relay has been shown to have done.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Accusation {
    Doubled,
    Lie,
}

impl Placement {
    /// A wait for a batch to cross a link doesn't run while that batch, or one ahead of it, is part
    /// of the way over. One segment that is lost three times holds up a connection for a round.
    pub fn take_underway(
        &mut self,
        peer: NodeId,
        (leaving, is_whole): (bool, bool),
        batch: BatchId,
        now: Awake,
    ) {
        let hop = self.place.hop;
        let is_way = |to: Hop| [self.place.relay(to), self.way(to, batch).hand()].contains(&peer);
        if !leaving {
            let from_entry = hop != Hop::ENTRY && is_way(Hop::ENTRY);
            if let (Position::Second(expected), true) = (&mut self.position, from_entry) {
                expected.defer(&self.place.roster.params, now);
            }
        } else if hop.next().is_none_or(is_way)
            && let Some(sent) = self.batches.get(&batch).map(|moving| moving.sent)
        {
            for held in self.batches.values_mut() {
                if held.sent >= sent
                    && held.chain.receipts().len() == hop.index() + 1
                    && let Some(wait) = held.wait()
                {
                    wait.watch.defer(now, wait.transit);
                    wait.is_crossing = !is_whole;
                }
            }
        }
    }

    /// Ends a wait that only this relay's own hindrance keeps going, since the hop before it or the
    /// batch's time won't wait. The hop nearest to the stall still files first, and each further one
    /// a `step` later.
    pub fn hurry(&mut self, batch: BatchId, step: Duration, cx: &Cx) {
        let Some(held) = self.batches.get_mut(&batch) else { return };
        let by = cx.io.now.awake + step * held.distance(self.place.hop) as u32;
        held.wait().into_iter().for_each(|wait| wait.watch.hurry(by));
    }

    pub fn mind_batch(&mut self, batch: BatchId, cx: &mut Cx) -> Duration {
        // Hindered hops need most of a round each to pass on a notice, or the answers.
        if cx.round >= Schedule::hurried_from(batch.round) {
            self.hurry(batch, cx.params().round(), cx);
        }
        let Some(held) = self.batches.get_mut(&batch) else { return Duration::MAX };
        held.mind_overdue(cx);
        let wait = held.ask_past(&self.place, cx);
        let distance = held.distance(self.place.hop);
        let BatchState::Forwarded(waiting) = &mut held.state else { return wait };
        let Some(next) = self.place.hop.next() else {
            return self.mind_parcels(batch, cx).min(wait);
        };
        let params = cx.params();
        let (owed, gap) = match distance {
            0 => (Owed::Receipt, params.schedule().nudge()),
            _ => (Owed::Return, params.schedule().nudge() * 3 + waiting.transit),
        };
        if distance == 0 && waiting.is_crossing {
            waiting.watch.defer(cx.io.now.awake, waiting.transit);
        }
        if distance == 0 && self.bridges.is_ahead_of(held.sent, cx) {
            waiting.watch.excuse(cx.io.now.awake);
        }
        let patience = params.schedule().patience(distance)
            + params.schedule().unseen(waiting.transit, distance);
        let mut due = waiting.watch.read(cx.io.now, gap, patience, grace(&params));
        if cx.round > Schedule::last_wait(batch.round) {
            let most = params.schedule().patience(Hop::EXIT.index() - self.place.hop.index());
            waiting.overtime.hurry(cx.io.now.awake);
            due = due.min(waiting.overtime.read(cx.io.now, most, most, Duration::ZERO));
        }
        if distance > 0
            && waiting.watch.is_ending(cx.io.now.awake, patience, params.round())
            && !std::mem::replace(&mut waiting.has_hurried, true)
        {
            cx.signal(self.place.relay(next), batch, Body::Hurry);
        }
        match due {
            Due::Wait(due) => return due.min(wait),
            Due::Nudge => self.tell_neighbour(next, batch, &Message::Produce(batch, owed), cx),
            Due::Expired => self.file(batch, owed, cx),
        }
        Duration::ZERO
    }

    /// Signs a notice. One for a slice concerns only the witnesses.
    pub fn file(&mut self, batch: BatchId, missing: Owed, cx: &mut Cx) {
        let notice = cx.node.signer.sign(Notice { batch, hop: self.place.hop, missing });
        let record = Record::Notice(notice.clone());
        self.note_failure(&record, cx);
        cx.note(record);
        let (body, message) = (notice.body.clone(), Message::Evidence(Evidence::Notice(notice)));
        if let Owed::Slice(_) = missing {
            cx.node.totals.failed_slices += 1;
            return cx.node.follower.tell_witnesses(&message, cx.io);
        }
        cx.node.totals.notices += 1;
        self.bridges.cut(&body);
        self.place.announce(&message, cx);
        self.fail(batch, message, cx);
    }

    pub fn refuse(&mut self, batch: BatchId, reason: Reason, cx: &mut Cx) {
        let refusal = self.place.refusal(batch, reason, cx);
        self.note_failure(&Record::Refusal(refusal.clone()), cx);
        self.fail(batch, Message::Evidence(Evidence::Refusal(refusal)), cx);
    }

    /// Acts on this relay's own notice or refusal, which has been announced.
    fn fail(&mut self, batch: BatchId, ground: Message, cx: &mut Cx) {
        let previous = self.place.hop.previous().map(|previous| self.way(previous, batch));
        if let Some(detour) = previous.filter(|way| way.through.is_some()) {
            cx.send(detour, &ground);
        }
        self.close(batch, ground, cx);
        self.weigh_stalls(batch, cx);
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
        if !self.first_sight(&evidence) {
            return;
        }
        let batch = *batch_of(&evidence);
        self.mark_seen(&evidence);
        cx.node.totals.proofs += 1;
        let message = Message::Evidence(evidence);
        self.place.announce(&message, cx);
        self.close(batch, message, cx);
    }

    /// Takes evidence from the cascade or a witness. The cheap checks come first.
    pub fn take_evidence(&mut self, from: NodeId, evidence: Evidence, cx: &mut Cx) {
        let (batch, witness) = (*batch_of(&evidence), cx.is_witness(from));
        if !witness && !self.place.has(from) {
            return;
        }
        if let Evidence::Receipt(receipt) = &evidence {
            self.take_lone_receipt(from, receipt, cx);
        }
        let fails = match &evidence {
            Evidence::Notice(one) if one.body.against().is_some() => self.is_out(&batch, cx),
            Evidence::Refusal(one) => is_lapse(one.body.reason) || self.is_out(&batch, cx),
            Evidence::Doubled(_) | Evidence::Proof(_) => true,
            _ => return self.compare(&evidence, cx),
        };
        let ahead = batch.round > self.place.roster.starts.max(cx.round) + 1;
        let recent = !ahead && cx.round <= batch.round + Schedule::RECENT_ROUNDS;
        let closes = match evidence {
            Evidence::Proof(_) => self.gate.lie.is_none(),
            _ => fails && !ahead && self.gate.would_fail(&batch),
        };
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
        let (own, message) = (self.place.carries(&batch), Message::Evidence(evidence));
        match self.place.hop.previous().filter(|previous| self.place.relay(*previous) != from) {
            Some(previous) if own => self.tell_neighbour(previous, batch, &message, cx),
            Some(previous) => cx.send(self.place.relay(previous), &message),
            None => {}
        }
        // A later hop would otherwise hold the closed rounds against the hop before it.
        if let Some(next) =
            self.place.next().filter(|next| *next != from && own && record.is_some())
        {
            cx.send(next, &message);
        }
        if !witness && (self.place.next() == Some(from) || closes) {
            cx.node.follower.tell_witnesses(&message, cx.io);
        }
        if closes {
            self.close(batch, message, cx);
        }
        if let Some(record) = record {
            if let Record::Notice(notice) = &record {
                self.bridges.cut(&notice.body);
                self.show_filer(notice, cx);
            }
            self.note_failure(&record, cx);
            cx.note(record);
            self.weigh_stalls(batch, cx);
        }
    }

    /// Whether a batch has been sent and is not back. A word against any other closes nothing, or
    /// it would cost nothing to keep a cascade closed.
    fn is_out(&self, batch: &BatchId, cx: &mut Cx) -> bool {
        match self.batches.get(batch) {
            Some(held) => held.returned_in().is_none(),
            None => {
                batch.round < cx.round
                    && Some(batch.part) < self.board.parts(batch.round)
                    && cx.page(batch).returned.is_none()
            }
        }
    }

    /// Only the entry closes rounds for a drain. A hop that is excused by one tells the witnesses,
    /// since a drain is charged.
    pub fn take_drain(&mut self, from: NodeId, drain: Signed<Drain>, cx: &mut Cx) {
        let latest = self.place.roster.starts.max(cx.round + Schedule::DRAIN_ROUNDS + 1);
        if !(self.place.has(from) || cx.is_witness(from)) || drain.body.batch.round > latest {
            return;
        }
        let mut is_news = self.note_drain(&drain, cx);
        if let Position::Entry(entry) = &mut self.position
            && entry.opening.wants(&drain.body, cx.round)
            && self.place.roster.check(&drain).is_ok()
        {
            entry.opening.drain(drain.clone());
            (entry.tell_witnesses, is_news) = (true, true);
        }
        if is_news {
            cx.node.follower.tell_witnesses(&Message::Drain(Box::new(drain)), cx.io);
        }
    }

    /// Ends the wait for a batch if a notice or a refusal now accounts for it.
    pub fn weigh_stalls(&mut self, batch: BatchId, cx: &mut Cx) {
        let Some(held) = self.batches.get_mut(&batch).filter(|one| one.is_waiting()) else {
            return;
        };
        let page = cx.page(held.chain.batch());
        let (network, roster) = (cx.node.follower.network(), &self.place.roster);
        let onward = page.stalls().filter(|(hop, _)| *hop >= self.place.hop);
        let mut verdicts = onward.map(|(_, stall)| held.chain.stalled(stall));
        let Some(verdict) = verdicts.find(|one| check_verdict(network, roster, one).is_ok()) else {
            return;
        };
        held.state = BatchState::Stalled(verdict.clone());
        held.save_soon(cx);
        self.pace.ended(&batch);
        if let Verdict::Stalled { stall, .. } = &verdict {
            match Stall::clone(stall) {
                Stall::Notice(one) => {
                    self.close(batch, Message::Evidence(Evidence::Notice(one)), cx)
                }
                Stall::Refusal(one) => {
                    self.close(batch, Message::Evidence(Evidence::Refusal(one)), cx)
                }
                _ => {}
            }
        }
        self.tell_phones(batch, Ending::Verdict(verdict), cx);
        self.examine_loops(batch, &[], cx);
    }

    /// Shows a filer this hop's copy of the receipt of the relay that it names. One that gave its
    /// two neighbours different receipts would otherwise only look slow.
    fn show_filer(&self, notice: &Signed<Notice>, cx: &mut Cx) {
        let named = notice.body.against().filter(|named| *named < self.place.hop);
        let held = self.batches.get(&notice.body.batch);
        if let Some(receipt) = named.zip(held).and_then(|(hop, one)| one.chain.receipt(hop)) {
            cx.show(notice.signer, Evidence::Receipt(Box::new(receipt.clone())));
        }
    }

    /// Sets a receipt or a return that came alone against the ones that are held.
    fn compare(&mut self, evidence: &Evidence, cx: &mut Cx) {
        let Some(held) = self.batches.get(batch_of(evidence)) else {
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

    fn close(&mut self, batch: BatchId, ground: Message, cx: &mut Cx) {
        let was_open = self.gate.ground().is_none();
        if let Message::Evidence(Evidence::Proof(_)) = ground {
            self.gate.convict(ground, &self.place, cx);
        } else {
            self.gate.fail(batch, ground);
        }
        if let Some(ground) = self.gate.ground().filter(|_| was_open) {
            let (epoch, cascade) = (self.place.roster.epoch.0, self.place.cascade);
            tracing::info!(epoch, cascade, "the cascade is closed: {}", why_closed(ground));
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

/// Nobody else can provoke such a refusal, and it is charged whether or not its batch exists.
pub fn is_lapse(reason: Reason) -> bool {
    matches!(reason, Reason::Restarted | Reason::NoMixKey | Reason::DiskFull)
}

fn accusation(evidence: &Evidence) -> Option<(NodeId, Accusation)> {
    match evidence {
        Evidence::Proof(proof) => Some((lanternwire_evidence::accused(proof).0, Accusation::Lie)),
        Evidence::Doubled(both) => Some((both[0].signer, Accusation::Doubled)),
        _ => None,
    }
}
