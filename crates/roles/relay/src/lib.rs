//! The relay: it peels, shuffles, signs, forwards, and carries answers back. Its rules are in
//! `docs/spec/rounds.md` and its timers in `docs/spec/timers.md`.
//!
//! It has three parts, each with its own state. None imports one that is listed after it:
//!
//! | Part | Job |
//! | --- | --- |
//! | `admission` | Decides which rounds a cascade takes, and at the entry gathers their packets |
//! | `pipeline` | Mixes batches, carries their answers back, and times their ten steps |
//! | `blame` | Reads the events of those two, and disputes a neighbour or pleads a setback |
//!
//! A `Placement` joins an admission and a pipeline for each epoch in which the relay is placed.
//! Nothing here can get the relay expelled: [`lanternwire_signer`] has the keys, and that argument.
//! This crate keeps it from being blamed, and from blaming:
//!
//! - It signs only for rounds that began after this process started.
//! - It blames a neighbour only by its own awake clock, and never because someone asked it to.

mod admission;
mod blame;
mod files;
mod node;
mod pipeline;
mod placement;
mod proofs;
mod queries;
mod room;
pub mod signal;
mod status;
mod strain;
mod totals;

use std::collections::BTreeMap;

use lanternwire_evidence::{accused, batch_of};
use lanternwire_machine::{
    Allowance, Bytes, Duration, Input, Io, Machine, NodeId, Now, Steady, Worker,
};
use lanternwire_mailbox::counts::Counts;
use lanternwire_protocol::wire::{Message, Request};
use lanternwire_protocol::{
    BatchId, Epoch, Evidence, FromGateway, Hop, Lists, Params, Round, Schedule, ToGateway, bulk,
    codec,
};

pub use blame::{Ground, Plea, Tally, Trouble};
pub use lanternwire_signer::{Honest, Load, Mixed, Mixer, Wiring};
pub use node::{Config, Error};
pub use room::{allowance, least_room, usual_room};
pub use status::{CascadeState, CascadeStatus, Status, resting};
pub use totals::Totals;

use crate::admission::Sender;
use crate::blame::{Blame, Spent};
use crate::node::{Cx, Node, Place};
use crate::pipeline::Backlog;
use crate::placement::Placement;
use crate::queries::{Forwarded, Queries};
use crate::signal::Signal;

/// The shortest wait that a relay asks its driver for.
const SOON: Duration = Duration::from_millis(1);
/// A server may send one message for each millisecond of a round, and at least this many.
const LEAST_MESSAGES: u64 = 512;
/// This many bad messages use up a server's whole share of a round.
const BAD_MESSAGES: u64 = 16;
/// Authorities hear within a second that an offer is taken back, and agree in about as long.
const WITHDRAWAL: Duration = Duration::from_secs(2);

/// A relay's state machine.
pub struct Relay {
    node: Node,
    placements: BTreeMap<Epoch, Placement>,
    blame: Blame,
    queries: Queries,
    counts: Counts,
    /// How much of its share of this round each server has used.
    /// By sender, and whether it is for what callers ask.
    allowance: Allowance<(NodeId, bool)>,
    /// The epoch for which a descriptor is on offer, and whether a repair could then still come.
    offered: Option<(Epoch, bool)>,
    /// When it last took an offer back, or since heard too few witnesses to know what came of it.
    withdrew: Option<Steady>,
    /// The round of the last chores. `None` until the clock has settled.
    tidied: Option<Round>,
    /// The beat for which the allowance is.
    renewed: u64,
    /// When it next has work. Most wakings only take a gateway's packets.
    rest_at: Steady,
    now: Now,
}

impl Relay {
    pub fn open(config: Config, io: &mut Io) -> Result<Self, Error> {
        Self::with_mixer(config, Honest, io)
    }

    pub fn with_mixer(
        config: Config,
        mixer: impl Mixer + 'static,
        io: &mut Io,
    ) -> Result<Self, Error> {
        let node = Node::open(config, Box::new(mixer), io)?;
        let params = node.follower.newest().settings();
        Ok(Self {
            allowance: Allowance::new(share(&params)),
            queries: Queries::new(&params),
            node,
            blame: Blame::default(),
            counts: Counts::default(),
            placements: BTreeMap::new(),
            offered: None,
            withdrew: None,
            tidied: None,
            renewed: 0,
            rest_at: Steady::default(),
            now: io.now,
        })
    }

    /// Sets the fewest packets that this relay, as an entry, puts in a batch when it divides a round.
    /// It is for tests, whose crowds are small.
    pub fn set_part_packets(&mut self, packets: usize) {
        self.node.part_packets = packets.max(1);
    }

    /// The clock, directories and keys as this relay knows them.
    pub fn follower(&self) -> &lanternwire_follower::Follower {
        &self.node.follower
    }

    /// The setback that it pleads, if any.
    pub fn plea(&self) -> Option<Plea> {
        self.blame.plea()
    }

    /// Begins to leave without costing anyone a link: it asks not to be placed again, closes its
    /// cascades, and finishes the batches in flight.
    pub fn drain(&mut self) {
        self.node.draining = true;
    }

    /// A drain that also takes back the room that it has granted for the next round. Its last batch
    /// then closes within one round, and is usually home within two. See `journal/containers.md`.
    pub fn drain_in_haste(&mut self) {
        (self.node.draining, self.node.drain_rounds) = (true, 1);
    }

    /// Serves out this term, and stays away from the next draw. Unlike a drain, that is no lapse.
    pub fn retire(&mut self) {
        self.node.retiring = true;
    }

    /// Ends a drain or a retirement. Its cascades open again.
    pub fn resume(&mut self) {
        (self.node.draining, self.node.retiring) = (false, false);
    }

    /// Whether a drain is complete, so that the process may stop.
    pub fn is_drained(&self) -> bool {
        let round = self.node.follower.round(self.now);
        let newest = self.node.follower.newest();
        // Authorities may have reported its last offer already, and then it has a place to decline.
        let reporting = newest.due() - (newest.params.lead_rounds + 2)..newest.due() + 2;
        // So may they for a repair, in any round.
        let notice = newest.params.rounds(Schedule::DRAIN_ROUNDS) + WITHDRAWAL;
        self.node.draining
            && self.offered.is_none()
            && self.withdrew.is_none_or(|then| self.now.steady >= then + notice)
            && !reporting.contains(&round)
            && self.placements.values().all(|placement| placement.is_drained(round))
    }

    /// Gives each server a share of this relay's time in each round. Otherwise a hostile one could
    /// keep it checking signatures until an honest neighbour blamed it for being late.
    fn take_bytes(&mut self, from: NodeId, bytes: Bytes, io: &mut Io) {
        self.node.heard.entry(from).and_modify(|last| *last = io.now.awake);
        // A seat's gateways share one allowance, beside its witness's. Anyone can make them ask questions,
        // so those have another.
        let seat = self.node.follower.gateways_seat(from);
        let account = seat.filter(|_| {
            bulk::is_from_gateway(&bytes) || !self.node.follower.newest().is_witness(from)
        });
        let account = (account.unwrap_or(from), seat.is_some() && bulk::is_forward(&bytes));
        if !self.allowance.has_room(&account) {
            self.node.totals.ignored_messages += 1;
            return;
        }
        let rest_at = std::mem::take(&mut self.rest_at);
        let (message, bad) = (bulk::decode(&bytes), self.node.totals.bad_messages);
        match message {
            Ok(Message::Private(signal)) => match codec::decode(&signal) {
                Ok(signal) => self.take_signal(from, signal, io),
                Err(_) if self.counts.hear(from, &signal, self.node.follower.newest(), io) => {
                    self.rest_at = rest_at;
                }
                Err(_) => self.node.totals.bad_messages += 1,
            },
            Ok(Message::FromGateway(said)) if let Some(seat) = seat => {
                self.rest_at = rest_at;
                self.hear_gateway(Sender { gateway: from, seat }, said, io);
            }
            Ok(message) => {
                // So that a batch's memory is freed as soon as it has been peeled.
                drop(bytes);
                self.take_message(from, message, io)
            }
            Err(_) => self.node.totals.bad_messages += 1,
        }
        let share = share(&self.node.follower.newest().settings());
        let cost = if self.node.totals.bad_messages > bad { share / BAD_MESSAGES } else { 1 };
        self.allowance.charge(account, cost);
    }

    fn take_message(&mut self, from: NodeId, message: Message, io: &mut Io) {
        let follower = &self.node.follower;
        if let Message::Pong(pong) = &message
            && follower.clock().is_settled(io.now)
            && follower.newest().is_witness(from)
        {
            self.blame.hear_pong(from, pong);
        }
        let Some(message) = self.node.follow(io, |it, io| it.handle(from, message, io)) else {
            return self.follow(io);
        };
        let cx = &mut Cx::new(&mut self.node, io);
        let placements = &mut self.placements;
        match message {
            Message::Produce(batch, owed) => {
                self.blame.note_question(from, cx.round);
                queries::produce(placements, from, &batch, owed, cx)
            }
            Message::WantTrail(batch) => self.queries.ask(placements, from, batch, Lists::ALL, cx),
            Message::WantLists(batch, lists) => {
                self.queries.ask(placements, from, batch, lists, cx)
            }
            Message::WantStatements(batch) => {
                self.queries.ask(placements, from, batch, Lists::NONE, cx)
            }
            Message::Trail(trail) => drop(self.queries.lookup.take_copy(from, *trail, cx)),
            Message::Evidence(Evidence::Receipt(own))
                if own.signer == cx.node.signer.id() && cx.is_witness(from) =>
            {
                queries::recall(&own, cx);
                let placement = placements.get_mut(&own.body.batch.epoch);
                if let Some(placement) = placement.filter(|one| one.place.carries(&own.body.batch))
                {
                    placement.take_evidence(from, own.body.batch, Evidence::Receipt(own), cx);
                }
            }
            Message::Evidence(Evidence::Return(own))
                if own.signer == cx.node.signer.id() && cx.is_witness(from) =>
            {
                queries::recall_return(*own, cx);
            }
            Message::Dispute(shown) if cx.is_witness(from) => blame::answer_for_stop(&shown, cx),
            // A liar closes every cascade that it sits in, whichever epoch it lied in.
            Message::Evidence(Evidence::Proof(proof)) => {
                let (liar, &batch, _) = accused(&proof);
                let shared = placements.values_mut().filter(|placement| placement.place.has(liar));
                shared.for_each(|placement| {
                    placement.take_evidence(from, batch, Evidence::Proof(proof.clone()), cx)
                });
            }
            message => {
                let Some(batch) = subject(&message) else { return };
                let Some(placement) = placements.get_mut(&batch.epoch) else {
                    return cx.node.follower.ask(from, batch.epoch, cx.io);
                };
                let place = &placement.place;
                match message {
                    _ if !place.carries(&batch) => {}
                    Message::Dispute(shown) => self.blame.take_dispute(from, *shown, place, cx),
                    Message::Drain(drain) if place.has(from) || cx.is_witness(from) => {
                        self.blame.take_drain(*drain, place, cx);
                    }
                    message => placement.take(from, batch, message, cx),
                }
            }
        }
    }

    fn hear_gateway(&mut self, from: Sender, said: FromGateway, io: &mut Io) {
        let cx = &mut Cx::new(&mut self.node, io);
        let batch = match said {
            FromGateway::WantCredit(batch)
            | FromGateway::Requests(batch, _)
            | FromGateway::OutOfCredit(batch, _) => batch.first(),
            FromGateway::Demand(..) => return,
            FromGateway::Forward { number, request, .. } => {
                let Ok(Request::Ask { batch, question, .. }) = codec::decode(&request) else {
                    cx.node.totals.bad_messages += 1;
                    return;
                };
                self.rest_at = Steady::default();
                let asked = Forwarded { from, number, batch, question };
                return self.queries.request(&self.placements, asked, cx);
            }
        };
        let Some(Placement { place, admission, .. }) = self.placements.get_mut(&batch.epoch) else {
            return cx.node.follower.ask(from.gateway, batch.epoch, cx.io);
        };
        match said {
            _ if !place.carries(&batch) => {}
            FromGateway::WantCredit(_) => admission.give_credit(from, batch.round, cx),
            FromGateway::Requests(_, all) => admission.take_requests(from, batch, all, cx),
            FromGateway::OutOfCredit(_, packets) if place.hop.previous() == Some(Hop::ENTRY) => {
                self.blame.note_spent_credit(from, (batch.round, packets), cx.round)
            }
            _ => {}
        }
        // These come at every step, and concern only the entry's next.
        self.rest_at = admission.next_step().into_iter().fold(self.rest_at, Ord::min);
    }

    fn take_signal(&mut self, from: NodeId, Signal { batch, body }: Signal, io: &mut Io) {
        let cx = &mut Cx::new(&mut self.node, io);
        match self.placements.get_mut(&batch.epoch) {
            Some(placement) if placement.place.carries(&batch) => {
                placement.take_signal(from, body, cx)
            }
            Some(_) => {}
            None => cx.node.follower.ask(from, batch.epoch, cx.io),
        }
    }

    /// Returns how soon it is due again.
    fn work(&mut self, io: &mut Io) -> Duration {
        // With or without the time, or it would stop hearing those who could tell it.
        let beat = self.node.follower.beat(io.now);
        if std::mem::replace(&mut self.renewed, beat) != beat {
            self.allowance.renew();
        }
        if self.node.follower.clock().is_settled(io.now) {
            self.follow(io);
            self.tidy(io);
            self.offer(io);
            let cx = &mut Cx::new(&mut self.node, io);
            cx.node.strain.note((cx.round, cx.params().round()), cx.io.now);
            let running = self.placements.values().rfind(|one| one.admission.runs(cx.round));
            let all = self.placements.values().map(|one| (one.scene(), one.pipeline.sightings()));
            self.blame.poll(running.map(Placement::scene), all, cx);
        }
        let mut wait = self.node.follow(io, |it, io| it.poll(io));
        let cx = &mut Cx::new(&mut self.node, io);
        // An early epoch leaves most cascades as they were, with their queues.
        let mut backlogs = BTreeMap::<_, Backlog>::new();
        for placement in self.placements.values_mut() {
            let backlog = backlogs.entry(placement.place.ids()).or_default();
            wait = wait.min(placement.poll(*backlog, &mut self.blame, cx));
            *backlog = backlog.and(placement.pipeline.backlog(cx));
        }
        wait.min(self.queries.serve(&self.placements, cx)).min(next_look(cx))
    }

    /// Takes up a placement in each new directory that has one for this relay.
    fn follow(&mut self, io: &mut Io) {
        if !self.node.follower.clock().is_settled(io.now) || !self.node.follower.take_moved() {
            return;
        }
        let cx = &mut Cx::new(&mut self.node, io);
        self.queries.follow(&cx.params());
        let rosters: Vec<_> = cx.node.follower.rosters().cloned().collect();
        for (index, roster) in rosters.iter().enumerate() {
            let ends = rosters.get(index + 1).map(|next| next.starts);
            let Some(place) = Place::of(roster, cx.node.signer.id()) else { continue };
            if !self.placements.contains_key(&roster.epoch)
                && ends.is_none_or(|ends| cx.round < ends + Schedule::HOLD_ROUNDS)
            {
                cx.node.heard.extend(place.mates().map(|id| (id, cx.io.now.awake)));
                place.expect(self.placements.is_empty(), cx);
                if self.placements.values().last().is_some_and(|it| it.place.ids() != place.ids()) {
                    cx.node.room.forget_slow_links(&roster.params);
                }
                self.placements.insert(roster.epoch, Placement::new(place, cx));
            }
            if let (Some(placement), Some(ends)) = (self.placements.get_mut(&roster.epoch), ends) {
                placement.end_at(ends, cx);
            }
        }
    }

    /// Offers a key for the next epoch, unless the relay is leaving, can't write or lacks the time. A repair gets
    /// the key of this term, so that phones need not be sent another.
    fn offer(&mut self, io: &mut Io) {
        let node = &mut self.node;
        let newest = node.follower.newest();
        // By then no repair can come, and the authorities have yet to report for the draw.
        let is_free = || {
            newest.place_of(node.signer.id()).is_none()
                || node.follower.round(io.now) + (newest.params.lead_rounds + 1) >= newest.due()
        };
        let is_unfit = node.disk_failed || node.follower.clock().is_astray();
        let leaves = node.draining || is_unfit || node.retiring && is_free();
        let epoch = newest.epoch + 1;
        let may_repair = node.follower.round(io.now) + 1 < newest.last_repair();
        let wanted = (!leaves).then_some((epoch, may_repair));
        // Agreement that has lost its quorum may yet finish, on reports that hold the offer.
        if node.follower.pongs(io.now).count() > 0 && !node.follower.hears_most_witnesses(io.now) {
            self.withdrew = self.withdrew.map(|_| io.now.steady);
        }
        if self.offered == wanted {
            return;
        }
        let (network, round) = (node.follower.network().id(), node.follower.round(io.now));
        let descriptor = wanted.and_then(|_| {
            let (follower, newest) = (&node.follower, node.follower.newest());
            let listed = Place::of(newest, node.signer.id()).map(|place| place.entry().mix_key);
            // A repair that is agreed too late becomes a draw, with keys of the term before.
            let is_of_term =
                |made| follower.roster(made).is_some_and(|of| of.due() == newest.due());
            let serves = |made, key| may_repair && listed == Some(key) && is_of_term(made);
            let endpoint = node.endpoint.clone();
            node.signer.offer((network, epoch, round), endpoint, serves, io.rng)
        });
        if wanted.is_some() && descriptor.is_none() {
            return;
        }
        if self.offered.is_some() && descriptor.is_none() {
            self.withdrew = Some(io.now.steady);
        }
        self.offered = descriptor.as_ref().and(wanted);
        node.follower.offer(descriptor, io);
    }

    /// Once a round: retires drained placements, erases their keys, and deletes what has expired.
    fn tidy(&mut self, io: &mut Io) {
        let cx = &mut Cx::new(&mut self.node, io);
        match self.tidied.replace(cx.round) {
            None => {
                for batch in cx.node.signer.ledger().unreturned() {
                    let placement = self.placements.get_mut(&batch.epoch);
                    if let Some(placement) = placement.filter(|one| one.place.carries(&batch))
                        && !placement.pipeline.recover(batch, cx)
                    {
                        self.queries.lookup.follow_loops(batch, &placement.place, cx);
                    }
                }
            }
            Some(last) if last == cx.round => return,
            Some(_) => {}
        }
        let running = self.placements.values().find(|placement| placement.admission.runs(cx.round));
        cx.node.hop = running.map(|placement| placement.place.hop);
        self.queries.lane.renew();
        self.placements.retain(|_, placement| !placement.is_forgotten(cx.round));
        cx.node.room.rates.retain(|id, _| self.placements.values().any(|one| one.place.has(*id)));
        let unheard_by = std::mem::take(&mut cx.node.unheard_by).into_iter();
        cx.node.unheard_by = unheard_by.filter(|(_, said)| !cx.is_stale(*said)).collect();
        let newest = cx.node.follower.newest().epoch;
        // A relay that slept through a directory gets the newest first, and then the one before.
        let awaited = |epoch| epoch + 1 == newest && cx.node.follower.roster(epoch).is_none();
        let awaited = awaited(newest - 1).then_some(newest - 1);
        let live = self.placements.values().filter(|one| !one.is_over(cx.round));
        let is_listed = |key| live.clone().any(|one| one.place.entry().mix_key == key);
        let needed = |made, key| made > newest || awaited == Some(made) || is_listed(key);
        cx.node.signer.erase_keys(needed);
        cx.node.tidy(cx.round, cx.io);
    }
}

/// The longest wait between two polls.
fn next_look(cx: &Cx) -> Duration {
    cx.step_within(cx.params().schedule().knock_gap()) - cx.io.now.steady
}

/// The messages that a relay reads from one server in a round.
pub fn share(params: &Params) -> u64 {
    params.round_ms.max(LEAST_MESSAGES)
}

/// The batch that a message claims to be about.
pub fn subject(message: &Message) -> Option<BatchId> {
    Some(match message {
        Message::Batch(batch) => batch.receipts.first()?.body.batch,
        Message::Progress(progress) => progress.receipts.first()?.0.body.batch,
        Message::Answers(answers) => answers.back.returns.first()?.body.batch,
        Message::Slice(slice) => slice.receipt.body.batch,
        Message::Delivery(delivery, _) => delivery.body.batch,
        Message::Evidence(evidence) => *batch_of(evidence),
        Message::Drain(drain) => drain.body.batch,
        Message::Dispute(dispute) => dispute.body.batch,
        Message::Produce(batch, _)
        | Message::WantTrail(batch)
        | Message::WantLists(batch, _)
        | Message::WantStatements(batch) => *batch,
        Message::Trail(trail) | Message::Steps(trail) | Message::NewestStep(trail) => trail.batch,
        Message::Private(bytes) => Signal::batch_of(bytes)?,
        Message::FromGateway(FromGateway::WantCredit(batch) | FromGateway::Requests(batch, _))
        | Message::ToGateway(ToGateway::Responses(batch, _) | ToGateway::Moved(batch)) => *batch,
        Message::ToGateway(ToGateway::Credit(placard, _)) => placard.body.batch,
        _ => return None,
    })
}

impl Machine for Relay {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if !matches!(input, Input::Peer { .. } | Input::Done(Worker::Pool)) {
            self.rest_at = Steady::default();
        }
        match input {
            Input::Peer { from, bytes } => self.take_bytes(from, bytes, io),
            Input::Credential { from, bytes } => {
                self.node.follower.take_credential(from, &bytes, io)
            }
            Input::Underway { peer, leaving, is_whole, .. } => {
                if leaving {
                    self.blame.note_progress(
                        Spent::Sending(peer),
                        !is_whole,
                        &Cx::new(&mut self.node, io),
                    );
                }
                for placement in self.placements.values_mut() {
                    placement.pipeline.note_moving(peer, leaving, io.now.awake);
                }
            }
            Input::Rate { peer, bytes_a_second } => {
                self.node.room.rates.insert(peer, bytes_a_second);
            }
            Input::Gone(peer) => {
                let cx = &mut Cx::new(&mut self.node, io);
                self.placements.values_mut().for_each(|one| one.admission.note_gone(peer, cx));
            }
            Input::Piece { from, at, len, bytes } => {
                let cx = &mut Cx::new(&mut self.node, io);
                self.blame.note_progress(Spent::Receiving(from), at + bytes.len() < len, cx);
                for placement in
                    self.placements.values_mut().filter(|one| one.place.previous() == Some(from))
                {
                    placement.pipeline.take_piece((at, len), &bytes, cx);
                }
            }
            Input::Reply { call, bytes } => {
                self.node.follow(io, |it, io| it.hear_reply(call, &bytes, io))
            }
            Input::Done(_) => self.node.mind_disk(io),
            Input::Request { .. } | Input::Ended { .. } => {}
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.now = io.now;
        if io.now.steady >= self.rest_at {
            self.rest_at = io.now.steady + self.work(io);
        }
        self.node.mind_disk(io);
        (self.rest_at - io.now.steady).max(SOON)
    }

    fn status(&self) -> serde_json::Value {
        serde_json::to_value(self.describe()).expect("a status is plain data")
    }
}
