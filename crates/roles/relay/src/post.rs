//! A relay's work in one epoch's cascade. Two posts run side by side at a boundary.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_crypto::MixSecret;
use lanternwire_machine::{Duration, NodeId};
use lanternwire_protocol::packet::Layer;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Digest, Drain, HOPS, Hop, Params, Reason, Round, Signed, codec};

use crate::early::Early;
use crate::entry::Entry;
use crate::exit::Mailboxes;
use crate::flight::Flight;
use crate::gate::{Cause, Gate};
use crate::node::{Cx, Place};
use crate::stall::Expected;
use crate::timers::{DRAIN_ROUNDS, GRACE_ROUNDS, HOLD_ROUNDS};

pub struct Post {
    pub place: Place,
    /// `None` if the key that the directory lists was lost.
    pub secret: Option<MixSecret>,
    pub gate: Gate,
    pub flights: BTreeMap<Round, Flight>,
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

impl Post {
    pub fn new(place: Place, secret: Option<MixSecret>, cx: &mut Cx) -> Self {
        let first = place.roster.starts.max(cx.round);
        // A relay that restarted in the epoch doesn't know who has drained, so it blames nobody
        // for a cascade that is standing still.
        let fresh = !cx.node.began_before_start(place.roster.starts);
        let second = place.hop.previous() == Some(Hop::ENTRY);
        let mut post = Self {
            entry: Entry::new(first, fresh.then_some(first + GRACE_ROUNDS)),
            expected: (fresh && second).then(|| Expected::after_knock(first)),
            early: Early::default(),
            gate: Gate::new(),
            flights: BTreeMap::new(),
            ends: None,
            mailboxes: Mailboxes::default(),
            drain: None,
            accused: BTreeSet::new(),
            repeated: cx.round,
            place,
            secret,
        };
        let epoch = post.place.roster.epoch;
        if cx.node.follower.running(first).epoch != epoch {
            return post;
        }
        if post.secret.is_none() {
            tracing::warn!("the mix key of epoch {epoch} is lost; the relay is back in the next");
            post.refuse(first, Reason::NoMixKey, cx);
        } else if post.place.hop != Hop::ENTRY && cx.node.began_before_start(first) {
            // It must refuse the round in which it started. If the entry hears of that before it
            // closes the batch, a quick restart costs no link.
            let drain = Message::Drain(Box::new(post.sign_drain(first, cx)));
            cx.send(post.place.relays()[0].id, &drain);
        }
        post
    }

    fn sign_drain(&self, from: Round, cx: &Cx) -> Signed<Drain> {
        Signed::new(Drain { batch: self.place.batch(from), hop: self.place.hop }, &cx.node.identity)
    }

    pub fn layer(&self, round: Round) -> Layer {
        Layer {
            batch: self.place.batch(round),
            hop: self.place.hop,
            mix_key: self.place.entry().mix_key,
            mailboxes: self.place.roster.mailbox_count(),
        }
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
        self.flights.is_empty() && self.ends.is_some_and(|ends| round >= ends + HOLD_ROUNDS)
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
            && (self.flights.contains_key(&last) || self.place.hop == Hop::ENTRY)
            || round > roster.params.last_round(last, self.place.hop.index())
            || round < last && stops == roster.starts;
        quiet && self.flights.values().all(Flight::is_settled)
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Duration {
        self.mind_drain(cx);
        if std::mem::replace(&mut self.repeated, cx.round) != cx.round {
            self.repeat(cx);
        }
        // Watches come before the entry's work, so that a new one starts at the next call.
        let mut wait = self.mind_expected(cx);
        for round in self.flights.keys().copied().collect::<Vec<_>>() {
            wait = wait.min(self.mind_flight(round, cx));
        }
        let newest = self.flights.last_key_value().map_or(cx.round, |(round, _)| *round);
        self.flights.retain(|_, flight| flight.is_held(cx.round, newest));
        self.mind_cargo(cx);
        self.mind_early(cx);
        if self.place.hop == Hop::ENTRY {
            wait = wait.min(self.mind_entry(cx));
        }
        wait
    }

    fn mind_drain(&mut self, cx: &mut Cx) {
        if !cx.node.draining {
            self.drain = None;
        } else if self.drain.is_none() {
            let drain = self.sign_drain(self.place.roster.starts.max(cx.round + DRAIN_ROUNDS), cx);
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
