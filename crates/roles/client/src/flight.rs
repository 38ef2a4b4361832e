//! A slot's packet, from when it is due until it is answered: when to try again, and where.
//!
//! Only things that befall a whole batch or an entry cause a retry. Any answer ends the flight,
//! damaged or not, and nothing here depends on the payload.

use std::collections::{BTreeMap, HashMap};

use lanternwire_machine::{Duration, Io, Steady};
use lanternwire_protocol::packet::{self, Route};
use lanternwire_protocol::{BatchId, Epoch, MailboxId, Params, Roster, Round};
use rand::Rng as _;

use crate::cargo::{Cargo, Purpose};
use crate::clock::Clock;
use crate::cohort::Order;
use crate::timers::Timers;
use crate::tries::{Setback, Tries};
use crate::view::View;
use crate::{Slot, TryId};

/// In percent of a round from the start of a try's own: when to try elsewhere if the entry has not
/// signed, and if it has but no answer has come. Both leave time to join the round then open, and
/// both outlast a pause of half a round.
const ACCEPTED_BY: u32 = 175;
const ANSWERED_BY: u32 = 275;

/// What each thousand packets of its batch add to the wait for an answer. A large batch takes
/// that long over five hops, and trying again meanwhile would make the next one larger still.
pub const PER_THOUSAND: Duration = Duration::from_millis(150);

/// The tries that a packet may make in its first round of trying, and in each later one. Past
/// that the network is mostly closed, and more would only add to its load.
const FIRST_TRIES: u16 = 16;
const LATER_TRIES: u16 = 6;

/// The full entries that a packet may meet before its first rest, and between later ones. A refusal
/// costs an entry a third of what a packet does, so a full network must not be asked ever harder.
const FIRST_BUSY: u16 = 4;
const LATER_BUSY: u16 = 2;
/// Each rest is a round longer than the last, up to this.
const LONGEST_REST: u64 = 3;

/// Packets built in one call, so that a host of many phones keeps reading its sockets.
const BUILT_AT_ONCE: usize = 256;

#[derive(Default)]
pub struct Flights {
    /// Never iterated where the order could matter.
    open: HashMap<Slot, Flight>,
    /// Each names the try that is due then, unless it has been made.
    timers: Timers<TryId>,
    orders: BTreeMap<(Round, Epoch), Order>,
}

pub struct Flight {
    pub due: Steady,
    pub cargo: Cargo,
    /// An answer has come, or time has run out.
    pub landed: bool,
    pub confirmed: bool,
    /// Whether an entry signed for the first try.
    pub first_accepted: bool,
    lane: u32,
    /// The place in the lane's order of the next try.
    step: usize,
    made: u16,
    unfinished: u16,
    /// Full entries met since the last rest, and the rests so far.
    busy: u16,
    rests: u64,
    /// The last try's round, and how many more may be made in it.
    budget: (Round, u16),
    /// The next try is not made before this, whatever earlier timers say.
    not_before: Steady,
}

impl Flights {
    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn get(&mut self, slot: Slot) -> Option<&mut Flight> {
        self.open.get_mut(&slot)
    }

    /// Keeps the answers to a phone's open fragments and polls from reaching its mail.
    pub fn disown(&mut self, phone: crate::PhoneId) {
        for (slot, Flight { cargo, .. }) in &mut self.open {
            if slot.phone == phone && cargo.purpose != Purpose::Complaint {
                cargo.purpose = Purpose::Cover;
            }
        }
    }

    pub fn wake(&self) -> Option<Steady> {
        self.timers.wake()
    }

    pub fn begin(&mut self, slot: Slot, lane: u32, due: Steady, cargo: Cargo) {
        let flight = Flight {
            due,
            cargo,
            landed: false,
            confirmed: false,
            first_accepted: false,
            lane,
            step: 0,
            made: 0,
            unfinished: 0,
            busy: 0,
            rests: 0,
            budget: (slot.round, 0),
            not_before: due,
        };
        self.open.insert(slot, flight);
        self.timers.set(due, TryId { slot, number: 0 });
    }

    /// Gives a try that was accepted longer to be answered.
    pub fn accepted(&mut self, id: TryId, (round, packets): (Round, u32), clock: &Clock) {
        let Some(flight) = self.open.get_mut(&id.slot) else { return };
        flight.first_accepted |= id.number == 0;
        self.postpone(id, clock.at(round, ANSWERED_BY) + PER_THOUSAND * (packets / 1000));
    }

    /// Makes no further try before `until`, unless this one has a setback.
    pub fn postpone(&mut self, id: TryId, until: Steady) {
        let waits = |flight: &Flight| flight.made == id.number + 1 && flight.not_before < until;
        if self.open.get(&id.slot).is_some_and(waits) {
            self.retry_at(id.slot, until);
        }
    }

    /// Tries again, unless a later try is already out.
    pub fn setback(&mut self, id: TryId, setback: Setback, clock: &Clock, io: &mut Io) {
        let now = io.now.steady;
        let latest = |flight: &&mut Flight| flight.made == id.number + 1;
        let Some(flight) = self.open.get_mut(&id.slot).filter(latest) else { return };
        let at = match setback {
            Setback::Elsewhere => now,
            // Every phone that a full port left out learns of it at the same moment.
            Setback::Unreached => {
                flight.busy += 1;
                now.max(some_time_in(flight.budget.0 + 1, clock, io))
            }
            Setback::Busy => {
                flight.busy += 1;
                now
            }
            // The cascade is not at fault, so the phone stays with its cohort. An entry that
            // says so again is passed by.
            Setback::Missed | Setback::NewEpoch if id.number > 0 => now,
            Setback::NewEpoch => {
                flight.step = 0;
                now
            }
            Setback::Missed => {
                flight.step = 0;
                now.max(clock.at(flight.budget.0 + 1, 0))
            }
        };
        self.retry_at(id.slot, at);
    }

    /// Notes that one of a slot's tries is over, and gives up the flight if that was the last.
    pub fn try_over(&mut self, slot: Slot) -> Option<Flight> {
        let flight = self.open.get_mut(&slot)?;
        flight.unfinished -= 1;
        (flight.landed && flight.unfinished == 0).then(|| self.open.remove(&slot))?
    }

    fn retry_at(&mut self, slot: Slot, at: Steady) {
        if let Some(flight) = self.open.get_mut(&slot) {
            flight.not_before = at;
            self.timers.set(at, TryId { slot, number: flight.made });
        }
    }

    /// Builds and sends the tries that are due. Returns the flights that ran out of time with no
    /// try still open.
    pub fn poll(
        &mut self,
        view: &mut View,
        clock: &Clock,
        tries: &mut Tries,
        io: &mut Io,
    ) -> Vec<(Slot, Flight)> {
        let now = io.now.steady;
        let round = open_round(view, clock, now);
        let (mut leaving, mut expired) = (Vec::new(), Vec::new());
        while leaving.len() < BUILT_AT_ONCE
            && let Some(id) = self.timers.pop(now)
        {
            let Some(flight) = self.open.get_mut(&id.slot) else { continue };
            if flight.landed || flight.made != id.number || flight.not_before > now {
                continue;
            }
            if round >= id.slot.round + Params::DELIVERY_ROUNDS || round + 2 < id.slot.round {
                flight.landed = true;
                if flight.unfinished == 0 {
                    expired.extend(self.open.remove_entry(&id.slot));
                }
                continue;
            }
            match self.route(id.slot, view, clock, io) {
                Ok(batch) => leaving.push((id, batch)),
                Err(later) => self.retry_at(id.slot, later),
            }
        }
        if let Some(roster) = view.running(round) {
            self.send(&leaving, roster, view, clock, tries, io);
        }
        self.orders.retain(|(of, _), _| *of + Params::DELIVERY_ROUNDS >= round);
        expired
    }

    /// Picks the batch for a flight's next try, or says when to ask again.
    fn route(
        &mut self,
        slot: Slot,
        view: &mut View,
        clock: &Clock,
        io: &mut Io,
    ) -> Result<BatchId, Steady> {
        let now = io.now.steady;
        let round = open_round(view, clock, now);
        let flight = self.open.get_mut(&slot).expect("the caller has just seen it");
        if flight.made > 0 && view.expects_directory(now) {
            return Err(now + view.params().round() / 40);
        }
        let period = view.params().key_period(round);
        let is_keyed = |mailbox: &MailboxId| view.keys.key(*mailbox, period).is_some();
        let ready = |roster: &&Roster| {
            flight.cargo.ready(flight.made, is_keyed, roster.mailbox_ids(), io.rng).is_some()
        };
        let Some(roster) = view.running(round).filter(ready) else {
            return Err(early_in(round + 1, clock, io));
        };
        let most = if flight.rests == 0 { FIRST_BUSY } else { LATER_BUSY };
        if usize::from(flight.busy) >= roster.cascades.len().clamp(1, most.into()) {
            (flight.busy, flight.rests) = (0, flight.rests + 1);
            return Err(some_time_in(round + flight.rests.min(LONGEST_REST), clock, io));
        }
        if flight.made == 0 || flight.budget.0 != round {
            let most = if flight.made <= 2 { FIRST_TRIES } else { LATER_TRIES };
            // One more than there are cascades allows for the try that learns of a new epoch.
            let cascades = u16::try_from(roster.cascades.len() + 1).unwrap_or(u16::MAX);
            flight.budget = (round, most.min(cascades));
        }
        let Some(left) = flight.budget.1.checked_sub(1) else {
            view.doubt();
            return Err(early_in(round + 1, clock, io));
        };
        let order = self.orders.entry((slot.round, roster.epoch));
        let order = order.or_insert_with(|| Order::new(roster, slot.round));
        let batch = roster.batch(order.cascade(flight.lane, flight.step), round);
        flight.budget.1 = left;
        flight.step += 1;
        flight.made += 1;
        flight.unfinished += 1;
        self.retry_at(slot, clock.at(round, ACCEPTED_BY));
        Ok(batch)
    }

    fn send(
        &self,
        leaving: &[(TryId, BatchId)],
        roster: &Roster,
        view: &View,
        clock: &Clock,
        tries: &mut Tries,
        io: &mut Io,
    ) {
        let describe = |(id, batch): &(TryId, BatchId)| {
            let cargo = &self.open[&id.slot].cargo;
            let key = view.keys.key(cargo.mailbox, view.params().key_period(batch.round));
            let route = Route {
                batch: *batch,
                first: 0,
                relays: &roster.cascades[usize::from(batch.cascade)],
                mailboxes: roster.mailbox_count(),
                mailbox: cargo.mailbox,
                key: key.expect("the packet was routed with this key"),
            };
            (route, &cargo.payload[..])
        };
        let packets: Vec<_> = leaving.iter().map(describe).collect();
        for ((id, _), sent) in
            leaving.iter().zip(packet::build_all(&roster.params, &packets, io.rng))
        {
            tries.submit(*id, sent, roster, clock, io);
        }
    }
}

/// A random moment early enough in `round` to try several cascades.
fn early_in(round: Round, clock: &Clock, io: &mut Io) -> Steady {
    clock.at(round, io.rng.random_range(0..50))
}

/// A random moment in `round`, spread as widely as leaves time to make its batch.
fn some_time_in(round: Round, clock: &Clock, io: &mut Io) -> Steady {
    let start = clock.at(round, 0);
    start + (clock.at(round, 85) - start).mul_f32(io.rng.random())
}

/// The first round whose batch a packet that leaves now can safely make. Entries take packets
/// for the next round too.
fn open_round(view: &View, clock: &Clock, now: Steady) -> Round {
    clock.round(now + view.params().round() / 16)
}
