//! One packet, from its call until its answer or its verdict.
//!
//! A try makes one packet, for the batch that the directory gives its whole group. Nothing here
//! depends on what the payload is.

use std::collections::VecDeque;
use std::sync::Arc;

use lanternwire_caller::{Accepted, Caller, Plan, TryId};
use lanternwire_evidence::Weight;
use lanternwire_machine::{Io, Steady, Timers};
use lanternwire_protocol::packet::{self, Draft, Route};
use lanternwire_protocol::{BatchId, MailboxId, Network, Roster, Round, Schedule, Verdict};
use rand::Rng as _;
use rustc_hash::FxHashMap;

use crate::Slot;
use crate::cargo::{Cargo, Purpose};
use crate::clock::Clock;
use crate::inquiry::{Inquiries, is_sampled};
use crate::rides::Attempt;
use crate::saved_flight::{LATE_ROUNDS, Signed};
use crate::view::View;

/// Packets built in one call, so that a host of many phones keeps reading its sockets.
const BUILT_AT_ONCE: usize = 256;

/// The most packets in a slot.
const MOST_PLACES: u8 = 3;

pub struct Flights {
    pub caller: Caller<Attempt>,
    /// Never iterated where the order could matter.
    open: FxHashMap<Attempt, Flight>,
    /// Those whose packets are yet to be built, with whether they have left their lane's own cascade.
    invited: VecDeque<(Attempt, BatchId, Roster, bool)>,
    /// Those that wait for a host of many phones to seal them, if it has said that it will.
    pub drafts: Option<Vec<(TryId, Draft)>>,
    timers: Timers<Attempt>,
}

pub struct Flight {
    id: TryId,
    pub cargo: Cargo,
    /// The cascade that its packet is for, once that is known.
    cascade: Option<u16>,
    /// Whether its slot went to the outbox.
    pub has_piece: bool,
    /// Its packet, if that is such a slot's, and its phone is alone.
    pub signed: Option<Signed>,
    /// An overdue packet, until witnesses are asked about it, and whether it is in the sample.
    overdue: Option<(Accepted, bool)>,
    /// Whether a call might still have brought its answer then.
    has_call: bool,
    /// What they have said.
    pub verdict: Option<Arc<Verdict>>,
}

impl Flights {
    pub fn new(network: Network) -> Self {
        let (open, invited, timers) = Default::default();
        Self { caller: Caller::new(network), open, invited, drafts: None, timers }
    }

    pub fn get(&mut self, attempt: Attempt) -> Option<&mut Flight> {
        self.open.get_mut(&attempt)
    }

    pub fn remove(&mut self, attempt: Attempt) -> Option<Flight> {
        self.open.remove(&attempt)
    }

    /// The oldest accepted piece whose answer is late.
    pub fn late(&self, now: Round) -> Option<&Signed> {
        let late = self.open.iter().filter(|(attempt, _)| attempt.round() + LATE_ROUNDS <= now);
        late.filter_map(|(_, flight)| flight.signed.as_ref()).min_by_key(|one| one.0.batch.round)
    }

    pub fn wake(&self) -> Option<Steady> {
        let building = (!self.invited.is_empty()).then(Steady::default);
        [building, self.timers.wake(), self.caller.wake()].into_iter().flatten().min()
    }

    pub fn begin(&mut self, attempt: Attempt, cargo: Cargo, plan: Plan, io: &mut Io) {
        let id = self.caller.begin(attempt, plan, io);
        let has_piece = matches!(cargo.purpose, Purpose::Piece(_));
        let flight = Flight {
            id,
            cargo,
            cascade: None,
            has_piece,
            signed: None,
            overdue: None,
            has_call: true,
            verdict: None,
        };
        self.open.insert(attempt, flight);
    }

    pub fn invited(&mut self, attempt: Attempt, batch: BatchId, roster: Roster, has_moved: bool) {
        self.invited.push_back((attempt, batch, roster, has_moved));
    }

    /// A few of a batch's phones ask the witnesses at once, and so does one that has no call left.
    /// The rest spread their questions over the time that leaves each an answer by the tenth round.
    pub fn overdue(
        &mut self,
        attempt: Attempt,
        (accepted, has_call): (Accepted, bool),
        clock: &Clock,
        io: &mut Io,
    ) {
        let Some(flight) = self.open.get_mut(&attempt) else { return };
        let is_sampled = is_sampled(&accepted.receipt.signed, io.rng);
        let at = match is_sampled || !has_call {
            true => io.now.steady,
            false => clock.at(
                attempt.round(),
                io.rng.random_range(Schedule::OVERDUE_FROM..Schedule::ASKED_BY),
            ),
        };
        (flight.overdue, flight.has_call) = (Some((accepted, is_sampled)), has_call);
        self.timers.set(at, attempt);
    }

    /// Takes what witnesses have said. If the batch has arrived or come back, its answer may still be
    /// on its way, unless it has no call left, or that is long after gateways have given up theirs.
    pub fn decided(
        &mut self,
        attempt: Attempt,
        verdict: Option<Arc<Verdict>>,
        view: &View,
        io: &mut Io,
    ) {
        let Some(flight) = self.open.get_mut(&attempt) else { return };
        let (now, last) = (io.now.steady, Schedule::last_held(attempt.round()));
        let clock = view.clock.filter(|clock| flight.has_call && clock.round(now) <= last);
        let until = match (clock, verdict.as_deref().map(Weight::of)) {
            (Some(_), Some(Weight::Returned)) => {
                now + view.params().round() * Schedule::LAST_CALL / 100
            }
            (Some(clock), Some(open @ Weight::Open(..))) if open >= Weight::ARRIVED => {
                clock.at(attempt.round(), Schedule::SETTLED_BY)
            }
            _ => now,
        };
        flight.verdict = verdict;
        self.timers.set(until, attempt);
    }

    pub fn poll(&mut self, view: &View, inquiries: &mut Inquiries, io: &mut Io) {
        self.build(view, io);
        self.caller.poll(io);
        while let Some(attempt) = self.timers.pop(io.now.steady) {
            let Some(flight) = self.open.get_mut(&attempt) else { continue };
            match flight.overdue.take() {
                Some((packet, is_sampled)) => {
                    inquiries.ask(attempt, (&packet, is_sampled), view, io)
                }
                None => self.caller.end(flight.id, io),
            }
        }
    }

    /// Builds the packets that gateways are waiting for.
    fn build(&mut self, view: &View, io: &mut Io) {
        let mut leaving = Vec::new();
        for (attempt, batch, roster, has_moved) in
            self.invited.drain(..self.invited.len().min(BUILT_AT_ONCE))
        {
            // Two of a phone's pieces in one batch would double a broken mailbox's chance of finding it.
            let sibling = |place| Attempt { slot: Slot { place, ..attempt.slot }, ..attempt };
            let mut siblings = (0..MOST_PLACES).filter_map(|place| self.open.get(&sibling(place)));
            let is_alone = !siblings.any(|one| one.cascade == Some(batch.cascade));
            let Some(Flight { id, cargo, cascade, .. }) = self.open.get_mut(&attempt) else {
                continue;
            };
            *cascade = Some(batch.cascade);
            let key = |mailbox| view.keys.key(mailbox, roster.params.key_period(batch.round));
            let is_keyed = |mailbox: &MailboxId| key(*mailbox).is_some();
            let ready = cargo.ready(
                (batch.round, is_alone, has_moved),
                is_keyed,
                roster.mailbox_ids(),
                io.rng,
            );
            match ready.and_then(|()| key(cargo.mailbox)) {
                Some(key) => leaving.push((*id, attempt, batch, roster, key)),
                None => self.caller.end(*id, io),
            }
        }
        let drafts = leaving.iter().map(|(id, attempt, batch, roster, key)| {
            let cargo = &self.open[attempt].cargo;
            let route = Route::whole(roster, *batch, cargo.mailbox, key);
            (*id, Draft::new(view.params(), &route, &cargo.payload, io.rng))
        });
        if let Some(waiting) = &mut self.drafts {
            return waiting.extend(drafts);
        }
        let (ids, drafts): (Vec<_>, Vec<_>) = drafts.unzip();
        for (id, sent) in ids.into_iter().zip(packet::seal_all(drafts)) {
            self.caller.upload(id, sent, io);
        }
    }
}
