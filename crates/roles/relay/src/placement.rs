//! A relay's work in one epoch's cascade. Two placements run side by side at a boundary.
//!
//! A placement only joins its parts. It hands each message to the one that it is for, and what each
//! reports to those that must know.

use lanternwire_machine::{Duration, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Digest, Evidence, HOPS, Hop, Params, Reason, Round, Schedule, Step, Trail, Word,
};

use crate::admission::{self, Admission, Closing, Ending, Leave};
use crate::blame::{Blame, Scene};
use crate::node::{Cx, Place};
use crate::pipeline::{self, Backlog, Pipeline};
use crate::proofs::Proofs;
use crate::signal::Body;

pub struct Placement {
    pub place: Place,
    pub admission: Admission,
    pub pipeline: Pipeline,
    pub proofs: Proofs,
    /// The round of the last chores.
    renewed: Round,
}

impl Placement {
    pub fn new(place: Place, cx: &mut Cx) -> Self {
        let first = place.roster.starts.max(cx.round);
        let mut placement = Self {
            admission: Admission::new(place.clone(), cx),
            pipeline: Pipeline::new(place.clone(), cx),
            proofs: Proofs::default(),
            renewed: cx.round,
            place,
        };
        let Self { place, admission, pipeline, .. } = &mut placement;
        let (epoch, has_key) = (place.roster.epoch, place.has_key(cx));
        // After a start, the witnesses' time comes before the directories that it has missed.
        let (follower, newest) = (&cx.node.follower, cx.node.follower.newest());
        let ahead = follower.pongs(cx.io.now).filter(|(_, pong)| pong.epoch > newest.epoch).count();
        let may_be_over = ahead > newest.thresholds().liars && !has_key;
        if follower.running(first).epoch != epoch || may_be_over {
            return placement;
        }
        if !has_key {
            tracing::warn!("the mix key of epoch {epoch} is lost; the relay is back in the next");
            // Any other refusal would cut the link to a hop that has sent it nothing, or condemn a
            // round to come, for which it may have its own disk back.
            if place.hop == Hop::ENTRY && first == cx.round {
                pipeline.refuse(place.batch(first), Reason::NoMixKey, cx);
            }
            // Only a drain is repeated, and keeps the empty rounds out of its mates' tallies.
            admission.begin_drain(first, cx);
        } else if cx.node.began_before_start(first) {
            // It takes back its grant for the round in which it started. This owns to that round.
            let drain = Message::Drain(Box::new(admission.sign_drain(first, cx)));
            place.mates().take(1).for_each(|first| cx.send(first, &drain));
        }
        placement
    }

    /// Learns when the next epoch starts.
    pub fn end_at(&mut self, starts: Round, cx: &mut Cx) {
        self.admission.end_at(starts, cx);
        // It held its drain back, if it started without its key while its epoch might have been over.
        let first = self.place.roster.starts.max(cx.round);
        if !self.place.has_key(cx) && self.admission.runs(first) {
            self.admission.begin_drain(first, cx);
        }
    }

    /// Takes a message about one of this cascade's batches.
    pub fn take(&mut self, from: NodeId, batch: BatchId, message: Message, cx: &mut Cx) {
        let Self { place, admission, pipeline, .. } = self;
        let routed = match place.hop_of(from) {
            _ if !lists_fit(&message, &place.roster.params) => {
                return cx.node.totals.bad_messages += 1;
            }
            Some(mate) => pipeline.route(mate, message, cx),
            None => Some(message),
        };
        let (Some(message), is_mate) = (routed, place.has(from)) else { return };
        match message {
            Message::Batch(whole) if is_mate => {
                let grants = admission.vouchers(batch.round, &whole.grants, cx);
                if grants.is_some() || place.previous() == Some(from) {
                    pipeline.take_batch(whole, grants, cx);
                }
            }
            Message::Progress(progress) if is_mate => pipeline.take_progress(progress, cx),
            Message::Answers(answers) if is_mate => pipeline.take_answers(answers, cx),
            Message::Steps(steps) if is_mate => pipeline.take_steps(from, (*steps, false), cx),
            Message::NewestStep(one) if is_mate => pipeline.take_steps(from, (*one, true), cx),
            Message::Slice(slice) => pipeline.pass_slice(from, slice, cx),
            Message::Delivery(one, answers) => pipeline.take_delivery(from, *one, answers, cx),
            Message::Evidence(evidence) => self.take_evidence(from, batch, evidence, cx),
            _ => cx.node.totals.bad_messages += 1,
        }
    }

    /// Takes evidence from the cascade or a witness. A proof may be about another cascade's batch.
    pub fn take_evidence(&mut self, from: NodeId, batch: BatchId, evidence: Evidence, cx: &mut Cx) {
        let mut step = Trail { batch, ..Trail::default() };
        match evidence {
            _ if !cx.is_witness(from) && !self.place.has(from) => return,
            Evidence::Receipt(one) => step.receipts.push(*one),
            Evidence::Return(one) => step.back.returns.push(*one),
            Evidence::Notice(one) if one.body.against().is_some() => {
                return self.pipeline.take_word(batch, Word::Notice(one), cx);
            }
            Evidence::Refusal(one) => {
                return self.pipeline.take_word(batch, Word::Refusal(one), cx);
            }
            Evidence::Delivery(late) => return self.pipeline.take_late_delivery(*late, cx),
            other => return self.proofs.take(Some(from), other, &self.place, cx),
        }
        self.pipeline.take_steps(from, (step, false), cx);
    }

    pub fn take_signal(&mut self, from: NodeId, body: Body, cx: &mut Cx) {
        let admission = &mut self.admission;
        match (body, self.place.hop_of(from)) {
            (Body::Grant(grant), Some(_)) => admission.take_grant(from, *grant, cx),
            (Body::Placard(placard), Some(Hop::ENTRY)) => admission.take_placard(*placard, cx),
            (Body::Unheard(hops), Some(_)) => self.place.note_unheard(from, hops, cx),
            _ => cx.node.totals.bad_messages += 1,
        }
    }

    /// What blame needs to know of this cascade, besides its events.
    pub fn scene(&self) -> Scene<'_> {
        Scene { place: &self.place, is_convicted: self.proofs.liar().is_some() }
    }

    /// Whether nothing more can arrive, so that the mix key may be erased.
    pub fn is_over(&self, round: Round) -> bool {
        self.pipeline.is_empty()
            && self.admission.ends().is_some_and(|ends| round >= ends + Schedule::HOLD_ROUNDS)
    }

    /// Whether nobody can still ask for its steps.
    pub fn is_forgotten(&self, round: Round) -> bool {
        self.is_over(round)
            && self.admission.ends().is_some_and(|ends| round > ends + Schedule::RECENT_ROUNDS)
    }

    /// Whether the relay could stop now and owe nobody anything.
    pub fn is_drained(&self, round: Round) -> bool {
        let is_seen = |batch: &BatchId| self.pipeline.has_step(batch, Step::FIRST);
        self.admission.is_drained(round, is_seen) && self.pipeline.is_idle()
    }

    /// `earlier` is what the same five relays still have out from earlier epochs.
    pub fn poll(&mut self, earlier: Backlog, blame: &mut Blame, cx: &mut Cx) -> Duration {
        if cx.round + 1 < self.renewed {
            self.admission.step_back(cx);
            self.pipeline.step_back();
        }
        if std::mem::replace(&mut self.renewed, cx.round) != cx.round {
            self.admission.renew(cx);
            self.pipeline.renew(cx);
            self.repeat(cx);
        }
        // Timers come before the entry's work, so that a new one starts at the next call.
        self.pass_events(blame, cx);
        let mut wait = self.pipeline.poll(cx);
        self.pass_events(blame, cx);
        self.admission.tell_gateways(|batch, step| self.pipeline.has_step(batch, step), cx);
        let late_with = [cx.round, cx.round + 1].map(|round| {
            blame.late_with(&self.place, round, self.pipeline.are_late_links_moving(cx), cx)
        });
        let leave = Leave { is_convicted: self.proofs.liar().is_some(), late_with };
        wait = wait.min(self.admission.poll(leave, cx));
        let room =
            (self.place.hop == Hop::ENTRY).then(|| self.pipeline.room(earlier, cx)).flatten();
        let (closing, until) = self.admission.mind_entry(room, cx);
        if let Some(Closing { input, grants }) = closing {
            self.pipeline.start(input, grants, cx);
        }
        self.pass_events(blame, cx);
        let long = self.pipeline.long_waits(cx.io.now.awake);
        blame.note_waits(&self.place, self.pipeline.is_working(), long, cx);
        wait.min(until)
    }

    fn pass_events(&mut self, blame: &mut Blame, cx: &mut Cx) {
        for event in self.admission.take_events() {
            match event {
                admission::Event::Posted(placard) => self.pipeline.expect(&placard, cx),
                other => blame.read_admission(other, self.scene(), cx),
            }
        }
        for event in self.pipeline.take_events() {
            match event {
                pipeline::Event::Caught(found) => self.proofs.take(None, found, &self.place, cx),
                pipeline::Event::Entered(batch, receipt) => {
                    self.admission.accept(batch, receipt.map(|one| *one), cx)
                }
                pipeline::Event::Verdict(batch, verdict) => {
                    self.admission.tell_phones(batch, Ending::Verdict(verdict), cx);
                }
                pipeline::Event::Answered(returns, tree, answers) => {
                    let batch = returns[0].body.batch;
                    self.admission.tell_phones(batch, Ending::Answers(returns, tree, answers), cx);
                }
                other => blame.read_pipeline(other, self.scene(), cx),
            }
        }
    }

    /// Says again what others may have missed: messages to a peer out of reach are dropped.
    fn repeat(&mut self, cx: &mut Cx) {
        let is_running = self.admission.runs(cx.round.max(self.place.roster.starts));
        if let Some(drain) = self.admission.drain().filter(|_| is_running) {
            self.place.announce(&Message::Drain(Box::new(drain.clone())), cx);
        }
        self.proofs.repeat(&self.place, is_running, cx);
    }
}

/// The cheap check before any tree is built: no list is longer than the largest batch.
fn lists_fit(message: &Message, params: &Params) -> bool {
    let fits = |list: &Vec<Digest>| list.len() <= params.max_packets(HOPS);
    match message {
        Message::Batch(batch) => batch.lists.iter().all(fits),
        Message::Progress(progress) => progress.receipts.iter().all(|(_, list)| fits(list)),
        Message::Answers(answers) => answers.back.lists.iter().all(fits),
        _ => true,
    }
}
