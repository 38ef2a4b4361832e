//! A relay's work in one epoch's cascade. Two placements run side by side at a boundary.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Duration, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    Digest, Drain, HOPS, Hop, Params, Reason, Round, Schedule, Signed, codec,
};

use crate::early::Early;
use crate::entry::Entry;
use crate::exit::Mailboxes;
use crate::gate::{Cause, Gate};
use crate::held::HeldBatch;
use crate::node::{Cx, Place};
use crate::stall::Expected;
use crate::timers::GRACE_ROUNDS;

pub struct Placement {
    pub place: Place,
    /// False if the key that the directory lists was lost.
    pub has_key: bool,
    pub gate: Gate,
    pub batches: BTreeMap<Round, HeldBatch>,
    /// The first round that belongs to the next epoch, once that is known.
    pub ends: Option<Round>,
    pub entry: Entry,
    pub early: Early,
    pub mailboxes: Mailboxes,
    /// The batch that the second hop is waiting for.
    pub expected: Option<Expected>,
    pub drain: Option<Signed<Drain>>,
    /// The relays against which evidence has been passed on, so that each is passed on once.
    pub accused: BTreeSet<(NodeId, Cause)>,
    /// The round in which the closure and the drain were last repeated.
    repeated: Round,
}

impl Placement {
    pub fn new(place: Place, cx: &mut Cx) -> Self {
        let first = place.roster.starts.max(cx.round);
        // A relay that restarted in the epoch doesn't know who has drained, so it blames nobody
        // for a cascade that is standing still.
        let fresh = !cx.node.began_before_start(place.roster.starts);
        let second = place.hop.previous() == Some(Hop::ENTRY);
        let mut placement = Self {
            entry: Entry::new(first, fresh.then_some(first + GRACE_ROUNDS)),
            expected: (fresh && second).then(|| Expected::after_knock(first)),
            early: Early::default(),
            gate: Gate::new(),
            batches: BTreeMap::new(),
            ends: None,
            mailboxes: Mailboxes::default(),
            drain: None,
            accused: BTreeSet::new(),
            repeated: cx.round,
            has_key: cx.node.signer.pile(place.layer(first)).is_some(),
            place,
        };
        let epoch = placement.place.roster.epoch;
        if cx.node.follower.running(first).epoch != epoch {
            return placement;
        }
        if !placement.has_key {
            tracing::warn!("the mix key of epoch {epoch} is lost; the relay is back in the next");
            placement.refuse(first, Reason::NoMixKey, cx);
        } else if placement.place.hop != Hop::ENTRY && cx.node.began_before_start(first) {
            // It must refuse the round in which it started. If the entry hears of that before it
            // closes the batch, a quick restart costs no link.
            let drain = Message::Drain(Box::new(placement.sign_drain(first, cx)));
            cx.send(placement.place.relays()[0].id, &drain);
        }
        placement
    }

    fn sign_drain(&self, from: Round, cx: &Cx) -> Signed<Drain> {
        cx.node.signer.sign(Drain { batch: self.place.batch(from), hop: self.place.hop })
    }

    /// Takes a message about one of this cascade's batches. Witnesses may stand in for either
    /// neighbour.
    pub fn take(&mut self, from: NodeId, message: Message, cx: &mut Cx) {
        let courier = cx.is_witness(from);
        let upstream = courier || self.place.previous() == Some(from);
        let downstream = courier || self.place.next() == Some(from);
        match message {
            _ if !lists_fit(&message, &self.place.roster.params) => {
                cx.node.totals.bad_messages += 1
            }
            Message::Batch(batch) if upstream => self.take_batch(from, batch, cx),
            Message::Progress(progress) if downstream => self.take_progress(progress, cx),
            Message::Answers(answers) if downstream => self.take_answers(answers, cx),
            Message::Delivery(one, answers) => self.take_delivery(from, *one, answers, cx),
            Message::Evidence(evidence) => self.take_evidence(from, evidence, cx),
            Message::Drain(drain) => self.take_drain(from, *drain, cx),
            Message::Private(bytes) => {
                if let Ok(signal) = codec::decode(&bytes) {
                    self.take_signal(from, signal, cx);
                }
            }
            _ => cx.node.totals.bad_messages += 1,
        }
    }

    /// Learns when the next epoch starts. An entry that hears late still closes the batch that it
    /// has begun.
    pub fn end_at(&mut self, starts: Round, cx: &mut Cx) {
        let ends = starts.max(self.entry.begun().min(cx.round + 1));
        self.ends = Some(self.ends.map_or(ends, |known| known.min(ends)));
    }

    pub fn runs(&self, round: Round) -> bool {
        round >= self.place.roster.starts && self.ends.is_none_or(|ends| round < ends)
    }

    /// Whether nothing more can arrive, so that the mix key may be erased.
    pub fn is_over(&self, round: Round) -> bool {
        self.batches.is_empty()
            && self.ends.is_some_and(|ends| round >= ends + Schedule::HOLD_ROUNDS)
    }

    /// Whether the relay could stop now and owe nobody anything.
    pub fn is_drained(&self, round: Round) -> bool {
        let Some(drain) = &self.drain else { return false };
        let closed = self.gate.closure.as_ref().filter(|one| one.cause > Cause::Drain);
        let stops = self.ends.into_iter().chain(closed.map(|closure| closure.from + 1));
        let stops = stops.fold(drain.body.batch.round, Round::min);
        // The last batch has passed, or it is too late for it, or there never was one.
        let (last, roster) = (stops - 1, &self.place.roster);
        let quiet = round > stops
            && (self.batches.contains_key(&last) || self.place.hop == Hop::ENTRY)
            || round > Schedule::last_round(last, self.place.hop.index())
            || round < last && stops == roster.starts;
        // Witnesses may ask for a failed slice for as long as it is held.
        quiet && self.batches.values().all(|held| held.is_settled() && held.parcels.is_empty())
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Duration {
        self.mind_drain(cx);
        if std::mem::replace(&mut self.repeated, cx.round) != cx.round {
            self.repeat(cx);
        }
        // Watches come before the entry's work, so that a new one starts at the next call.
        let mut wait = self.mind_expected(cx);
        for round in self.batches.keys().copied().collect::<Vec<_>>() {
            wait = wait.min(self.mind_batch(round, cx));
        }
        let newest = self.batches.last_key_value().map_or(cx.round, |(round, _)| *round);
        self.batches.retain(|_, held| held.is_held(cx.round, newest));
        self.mind_cargo(cx);
        self.early.tidy(&self.place, cx.round);
        if self.place.hop == Hop::ENTRY {
            wait = wait.min(self.mind_entry(cx));
        }
        wait
    }

    fn mind_drain(&mut self, cx: &mut Cx) {
        if !cx.node.draining {
            self.drain = None;
        } else if self.drain.is_none() {
            let drain = self
                .sign_drain(self.place.roster.starts.max(cx.round + Schedule::DRAIN_ROUNDS), cx);
            self.drain = Some(drain.clone());
            self.repeat(cx);
            self.take_drain(drain.signer, drain, cx);
        }
    }

    /// Says again what others may have missed: messages to a peer out of reach are dropped.
    fn repeat(&mut self, cx: &mut Cx) {
        if !self.runs(cx.round.max(self.place.roster.starts)) {
            return;
        }
        if let Some(drain) = &self.drain {
            self.place.announce(&Message::Drain(Box::new(drain.clone())), cx);
        }
        let Some(closure) = self.gate.closure.as_ref().filter(|one| one.from < cx.round) else {
            return;
        };
        let listed = |closed: &(_, Vec<u16>)| {
            closed.0 != self.place.roster.epoch || closed.1.contains(&self.place.cascade)
        };
        let pongs = cx.node.follower.pongs(cx.io.now);
        let unaware: Vec<NodeId> =
            pongs.filter(|(_, pong)| !listed(&pong.closed)).map(|(id, _)| id).collect();
        unaware.into_iter().for_each(|witness| cx.send(witness, &closure.ground));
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
