//! The entry: it gathers phones' packets, closes each round's batch on time, and hands every
//! phone its acceptance and then its answer, or the verdict on the whole batch.
//!
//! Anything that is refused is refused before acceptance. Packets are synced before the receipt,
//! because no earlier hop has a copy.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry as Slot;

use lanternwire_crypto::merkle::Tree;
use lanternwire_evidence::Chain;
use lanternwire_machine::{Bytes, Duration, Origin, RequestId};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::{Answered, Decline, Message, Response};
use lanternwire_protocol::{
    Acceptance, Digest, Evidence, Hop, Reason, Receipt, Return, Round, Schedule, Signed, Verdict,
    codec,
};
use lanternwire_signer::Input;

use crate::forward::Arrival;
use crate::held::BatchState;
use crate::intake::{Declined, Intake, Kept, MAX_WAITERS};
use crate::knock::Knocker;
use crate::node::Cx;
use crate::placement::Placement;
use crate::recall::Recall;
use crate::throttle::Throttle;

/// After a pause, an entry still closes a batch whose round ended up to this many rounds ago.
const CATCH_UP_ROUNDS: u64 = 2;

/// A public request's sender.
#[derive(Clone, Copy)]
pub struct Caller {
    pub request: RequestId,
    pub origin: Origin,
    pub crowded: bool,
}

/// The part of a placement that only an entry uses.
pub struct Entry {
    /// The oldest round whose batch is not closed.
    pub next: Round,
    intakes: BTreeMap<Round, Intake>,
    pub knocker: Knocker,
    pub throttle: Throttle,
    recall: Recall,
    /// The round from which a new cascade that hasn't answered a knock is probed.
    probe_from: Option<Round>,
    /// Witnesses count a cascade as open again when they see a batch return.
    pub tell_witnesses: bool,
}

/// The phones in one closed batch.
pub struct Audience {
    receipt: Signed<Receipt>,
    inputs: Tree,
    /// Open requests, each with its packet's place in the batch.
    waiting: Vec<(usize, RequestId)>,
    /// How many requests are open for each packet.
    held: Vec<u8>,
    /// The packets whose phones have been given the ending, and how many have not.
    served: Vec<bool>,
    unserved: usize,
    ending: Option<Ending>,
}

/// The entry's return, and the exit's if a mailbox failed.
type Returns = (Signed<Return>, Option<Signed<Return>>);

enum Ending {
    Answers(Box<Returns>, Tree, Bytes),
    /// An encoded [`Response::Verdict`].
    Verdict(Bytes),
}

impl Entry {
    pub fn new(next: Round, probe_from: Option<Round>) -> Self {
        let (intakes, knocker, throttle, recall) = Default::default();
        Self { next, intakes, knocker, throttle, recall, probe_from, tell_witnesses: false }
    }

    /// The round after the last one that has packets, or has been closed.
    pub fn begun(&self) -> Round {
        self.intakes.last_key_value().map_or(self.next, |(round, _)| *round + 1)
    }
}

impl Placement {
    pub fn submit(&mut self, caller: Caller, round: Round, packet: Bytes, cx: &mut Cx) {
        let params = self.place.roster.params;
        let checks = [
            (!self.runs(round), Decline::WrongEpoch),
            (self.place.hop != Hop::ENTRY || !self.gate.admits(round), Decline::Closed),
            (round < self.entry.next || round > cx.round + 1, Decline::WrongRound),
            (packet.len() != packet_len(&params, 0), Decline::Invalid),
            (cx.node.disk_failed || self.in_flight() >= params.max_in_flight.into(), Decline::Busy),
        ];
        let why = checks.into_iter().find_map(|(holds, why)| holds.then_some(why));
        if let Some(why) = why {
            return cx.decline(caller.request, why);
        }
        let limit = self.entry.throttle.limit(&params);
        let intake = match self.entry.intakes.entry(round) {
            Slot::Occupied(held) => held.into_mut(),
            Slot::Vacant(slot) => match cx.node.signer.pile(self.place.layer(round)) {
                Some(pile) => slot.insert(Intake::new(pile, limit)),
                None => return cx.decline(caller.request, Decline::Closed),
            },
        };
        let mut declined = Declined::new();
        match intake.take(packet, caller.origin, &mut declined) {
            Some(digest) => self.collect(caller, round, digest, cx),
            None => declined.push((caller.request, Decline::Busy)),
        }
        turn_down(declined, cx);
    }

    pub fn collect(&mut self, caller: Caller, round: Round, packet: Digest, cx: &mut Cx) {
        if let Some(intake) = self.entry.intakes.get_mut(&round) {
            return match intake.waiters(&packet) {
                Some(waiters) if waiters.len() < MAX_WAITERS && !caller.crowded => {
                    waiters.push(caller.request);
                }
                Some(_) => {
                    intake.recalled = intake.recalled.wrapping_add(1);
                    let place = intake.recalled;
                    self.recall(caller.request, round, place, cx);
                }
                None => cx.decline(caller.request, Decline::Unknown),
            };
        }
        let audience = self.batches.get_mut(&round).and_then(|held| held.audience.as_mut());
        let found =
            audience.and_then(|one| Some((one.inputs.leaves().binary_search(&packet).ok()?, one)));
        let Some((at, audience)) = found else {
            return cx.decline(caller.request, Decline::Unknown);
        };
        if !audience.join(at, caller.request, caller.crowded, cx) {
            self.recall(caller.request, round, at as u32, cx);
        }
    }

    /// Ends a request that can't be held, and says when to come back.
    fn recall(&self, request: RequestId, round: Round, place: u32, cx: &mut Cx) {
        let oldest = self.batches.iter().find(|(_, one)| one.is_waiting()).map(|(round, _)| *round);
        let now = cx.node.follower.clock().time(cx.io.now);
        let wait = self.entry.recall.wait((round, place), oldest, &self.place.roster.params, now);
        let wait_ms = u32::try_from(wait.as_millis()).unwrap_or(u32::MAX);
        cx.node.totals.recalled += 1;
        reply(request, codec::encode(&Response::Taken { wait_ms }), true, cx);
    }

    pub fn mind_entry(&mut self, cx: &mut Cx) -> Duration {
        // A clock steps back when witnesses first correct a wall clock that was ahead.
        let latest = self.place.roster.starts.max(cx.round);
        self.entry.next = self.entry.next.clamp(cx.round - CATCH_UP_ROUNDS, latest);
        self.turn_away(cx);
        let mut wait = self.mind_knock(cx);
        if self.entry.next < cx.round {
            let round = self.entry.next;
            self.entry.next = round + 1;
            self.close_round(round, cx);
            wait = Duration::ZERO;
        }
        wait
    }

    /// Sends away at once the phones whose round will have no batch, so that they can try the
    /// next cascade in the same round.
    pub fn turn_away(&mut self, cx: &mut Cx) {
        for round in self.entry.intakes.keys().copied().collect::<Vec<_>>() {
            let why = match () {
                () if !self.runs(round) => Decline::WrongEpoch,
                () if !self.gate.admits(round) => Decline::Closed,
                () if round < self.entry.next => Decline::WrongRound,
                () => continue,
            };
            let mut declined = Declined::new();
            self.entry
                .intakes
                .remove(&round)
                .into_iter()
                .for_each(|one| one.abandon(why, &mut declined));
            turn_down(declined, cx);
        }
    }

    fn close_round(&mut self, round: Round, cx: &mut Cx) {
        let unanswered = self.gate.opened.is_none() && self.gate.closure.is_none();
        let probe = unanswered && self.entry.probe_from.is_some_and(|from| round >= from);
        // Empty batches would pile up behind a slow hop until this relay had to refuse its own.
        let backed_up = self.in_flight() >= self.place.roster.params.max_in_flight.into()
            && !self.entry.intakes.contains_key(&round);
        if !self.runs(round) || !(probe || self.gate.admits(round)) || backed_up {
            return self.rest(round, cx);
        }
        let mut declined = Declined::new();
        let intake = self.entry.intakes.remove(&round);
        let (held, input) = intake.map(|intake| intake.close(&mut declined)).unzip();
        let mut held = held.unwrap_or_default();
        let input = input.or_else(|| Some(cx.node.signer.pile(self.place.layer(round))?.close()));
        turn_down(declined, cx);
        let waiters = |(at, held): (usize, &mut Kept)| {
            std::mem::take(&mut held.waiters).into_iter().map(move |request| (at, request))
        };
        let waiting: Vec<_> = held.iter_mut().enumerate().flat_map(waiters).collect();
        match self.accept(round, (held, input), probe, cx) {
            Ok(()) => {
                self.entry.knocker.sending = !probe;
                let audience = self.batches.get_mut(&round).and_then(|one| one.audience.as_mut());
                let audience = audience.expect("an accepted batch has its audience");
                for (at, request) in waiting {
                    let joined = audience.join(at, request, false, cx);
                    assert!(joined, "an audience holds as many for a packet as an intake");
                }
            }
            Err(reason) => {
                waiting.into_iter().for_each(|(_, request)| cx.decline(request, Decline::Closed));
                self.refuse(round, reason, cx);
            }
        }
    }

    fn accept(
        &mut self,
        round: Round,
        (held, input): (Vec<Kept>, Option<Input>),
        probe: bool,
        cx: &mut Cx,
    ) -> Result<(), Reason> {
        let batch = self.place.batch(round);
        if let Some(reason) = self.objection(round, cx) {
            return Err(reason);
        }
        if !held.is_empty() {
            let saved =
                cx.node.packets.save(&batch, held.iter().map(|one| &one.packet[..]), cx.io.disk);
            cx.node.stored(saved).ok_or(Reason::DiskFull)?;
        }
        drop(held);
        self.start(input.ok_or(Reason::NoMixKey)?, probe, cx)
    }

    fn start(&mut self, input: Input, probe: bool, cx: &mut Cx) -> Result<(), Reason> {
        let batch = input.layer().batch;
        let chain = Chain::new(&self.place.roster, batch).map_err(|_| Reason::Invalid)?;
        let inputs = self.pass_on(Arrival { chain, input, probe, spent: Bytes::new() }, cx)?;
        self.seat(batch.round, inputs, cx);
        Ok(())
    }

    /// After a restart, sends on the packets that were accepted before it.
    pub fn resend_accepted(&mut self, round: Round, cx: &mut Cx) -> Option<()> {
        let (batch, len) = (self.place.batch(round), packet_len(&self.place.roster.params, 0));
        let stored = Bytes::from(cx.node.packets.load(&batch, cx.io.disk)?);
        let mut pile = cx.node.signer.pile(self.place.layer(round))?;
        stored.chunks(len).for_each(|packet| _ = pile.add(stored.slice_ref(packet)));
        self.start(pile.close(), true, cx).ok()
    }

    fn seat(&mut self, round: Round, inputs: Tree, cx: &mut Cx) {
        let held = self.batches.get_mut(&round).expect("the batch was just passed on");
        let receipt = held.chain.receipt(Hop::ENTRY).expect("the entry has signed").clone();
        let open = vec![0; inputs.leaves().len()];
        self.entry.throttle.sent(round, open.len(), cx.io.now.awake);
        let (served, unserved, waiting) = (vec![false; open.len()], open.len(), Vec::new());
        let audience =
            Audience { receipt, inputs, waiting, held: open, served, unserved, ending: None };
        let audience = held.audience.insert(audience);
        if let BatchState::Stalled(verdict) = &held.state {
            audience.fail(verdict, cx);
        }
    }

    pub fn entry_returned(&mut self, returned: Signed<Return>, cx: &mut Cx) {
        let round = returned.body.batch.round;
        let now = cx.node.follower.clock().time(cx.io.now);
        self.entry.recall.returned(round, &self.place.roster.params, now);
        if self.gate.opened.is_none() && self.gate.closure.is_none() {
            self.open_gate(cx.round, cx);
        }
        if self.gate.admits(round) && std::mem::take(&mut self.entry.tell_witnesses) {
            let message = Message::Evidence(Evidence::Return(Box::new(returned)));
            cx.node.follower.tell_witnesses(&message, cx.io);
        }
    }
}

impl Audience {
    /// Gives a phone its acceptance, and its answer now or when that comes. False if there is
    /// no answer yet and no room to wait for it.
    fn join(&mut self, at: usize, request: RequestId, crowded: bool, cx: &mut Cx) -> bool {
        let acceptance =
            Acceptance { receipt: self.receipt.clone(), path: self.inputs.path(at..at + 1) };
        reply(request, codec::encode(&Response::Accepted(Box::new(acceptance))), false, cx);
        match &self.ending {
            Some(_) => self.serve(at, request, cx),
            None if crowded || usize::from(self.held[at]) >= MAX_WAITERS => return false,
            None => {
                self.held[at] += 1;
                self.waiting.push((at, request));
            }
        }
        true
    }

    pub fn answer(&mut self, returns: Returns, tree: Tree, answers: Bytes, cx: &mut Cx) {
        self.end(Ending::Answers(Box::new(returns), tree, answers), cx);
    }

    pub fn fail(&mut self, verdict: &Verdict, cx: &mut Cx) {
        self.end(Ending::Verdict(codec::encode(&Response::Verdict(verdict.clone()))), cx);
    }

    fn end(&mut self, ending: Ending, cx: &mut Cx) {
        self.ending = Some(ending);
        for (at, request) in std::mem::take(&mut self.waiting) {
            self.serve(at, request, cx);
        }
    }

    fn serve(&mut self, at: usize, request: RequestId, cx: &mut Cx) {
        let Some(ending) = &self.ending else { return };
        reply(request, ending.response(at, cx), true, cx);
        self.unserved -= usize::from(!std::mem::replace(&mut self.served[at], true));
    }

    /// The last round in which the answers are held. Phones that have yet to collect may be
    /// finding the port full.
    pub fn held_until(&self, returned: Round) -> Round {
        let awaited = if self.unserved > 0 { Schedule::DELIVERY_ROUNDS } else { 0 };
        (returned + Schedule::COLLECT_ROUNDS).max(self.receipt.body.batch.round + awaited)
    }
}

impl Ending {
    fn response(&self, at: usize, cx: &Cx) -> Bytes {
        match self {
            Self::Verdict(bytes) => bytes.clone(),
            Self::Answers(returns, tree, answers) => {
                let len = answers.len() / tree.leaves().len();
                codec::encode(&Response::Answered(Box::new(Answered {
                    returned: returns.0.clone(),
                    outage: returns.1.clone(),
                    path: tree.path(at..at + 1),
                    answer: answers.slice(at * len..(at + 1) * len),
                    status: cx.node.follower.status(cx.io.now),
                })))
            }
        }
    }
}

fn reply(request: RequestId, bytes: Bytes, last: bool, cx: &mut Cx) {
    *cx.node.totals.at(Hop::ENTRY).bytes += bytes.len() as u64;
    if last { cx.io.finish(request, bytes) } else { cx.io.respond(request, bytes) }
}

fn turn_down(declined: Declined, cx: &mut Cx) {
    declined.into_iter().for_each(|(request, why)| cx.decline(request, why));
}
