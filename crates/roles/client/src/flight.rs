//! A slot's packet, from when it is due until it is answered: when to try again, and where.
//!
//! Any answer ends the flight, damaged or not, and nothing here depends on the payload. The payload
//! leaves at most once, in its slot's own round, and in a batch that its whole cohort is in.

use std::collections::{BTreeMap, HashMap, VecDeque};

use lanternwire_machine::{Io, Steady};
use lanternwire_protocol::packet::{self, Route};
use lanternwire_protocol::{BatchId, Epoch, GROUPS, MailboxId, Roster, Round, Schedule};
use rand::Rng as _;

use crate::bulletins::{Consensus, LIFE_ROUNDS};
use crate::cargo::{Cargo, Purpose};
use crate::clock::Clock;
use crate::cohort::{Cohort, Order};
use crate::timers::Timers;
use crate::tries::{Effort, Key, Setback, Tries};
use crate::view::View;
use crate::{Slot, TryId};

/// In percent of a round from the start of a try's own: when to try elsewhere if the entry has not
/// signed. It outlasts a pause of half a round, and leaves time to join the round then open.
pub const RETRIED_BY: u32 = 170;

/// The cascades that may turn a packet away before its first rest, and between later ones. A full or
/// silent one counts as half the first. Past that, more would only add to the load.
const FIRST_REFUSALS: u16 = 6;
const LATER_REFUSALS: u16 = 2;
/// Each rest is twice as long as the last, from one round up to this.
const LONGEST_REST: u64 = 4;

/// The times that a packet starts again at its first cascade, for a new epoch or a missed round.
const RESTARTS: u8 = 2;

/// Packets built in one call, so that a host of many phones keeps reading its sockets.
const BUILT_AT_ONCE: usize = 256;

#[derive(Default)]
pub struct Flights {
    /// Never iterated where the order could matter.
    open: HashMap<Slot, Flight>,
    /// Each names the try that is due then, unless it has been made.
    timers: Timers<TryId>,
    /// Tries that a door has welcomed, and whose packets are yet to be built.
    welcomed: VecDeque<(TryId, Key, BatchId, Roster)>,
    orders: BTreeMap<(Round, Epoch), Order>,
}

pub struct Flight {
    pub due: Steady,
    pub cargo: Cargo,
    /// An answer has come, or time has run out.
    pub landed: bool,
    pub confirmed: bool,
    /// Whether an entry signed for a try that carried the payload.
    pub cargo_accepted: bool,
    cohort: Cohort,
    /// The place in the cohort's order of the next try, and the group whose order that is.
    step: usize,
    spread: Option<u8>,
    /// Why the last try was left. Running out of patience is a private reason.
    left_for: Option<Setback>,
    restarts: u8,
    news: Option<Consensus>,
    made: u16,
    /// The tries after which it has picked the next step.
    moved: u16,
    built: bool,
    unfinished: u16,
    /// The refusals since the last rest, and the rests so far.
    refusals: u16,
    rests: u32,
    /// The last try's.
    round: Round,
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
        if self.welcomed.len() >= BUILT_AT_ONCE {
            Some(Steady::default())
        } else {
            self.timers.wake()
        }
    }

    pub fn begin(&mut self, slot: Slot, cohort: Cohort, due: Steady, cargo: Cargo) {
        let flight = Flight {
            due,
            cargo,
            landed: false,
            confirmed: false,
            cargo_accepted: false,
            cohort,
            step: 0,
            spread: None,
            left_for: None,
            restarts: 0,
            news: None,
            made: 0,
            moved: 0,
            built: false,
            unfinished: 0,
            refusals: 0,
            rests: 0,
            round: slot.round,
            not_before: due,
        };
        self.open.insert(slot, flight);
        self.timers.set(due, TryId { slot, number: 0 });
    }

    pub fn welcomed(&mut self, id: TryId, key: Key, batch: BatchId, roster: Roster) {
        self.welcomed.push_back((id, key, batch, roster));
    }

    /// Makes no further try before `until`, unless this one has a setback.
    pub fn postpone(&mut self, id: TryId, until: Steady) {
        let waits = |one: &Flight| one.made == id.number + 1 && one.left_for.is_none();
        if self.open.get(&id.slot).is_some_and(waits) {
            self.retry_at(id.slot, until);
        }
    }

    /// Tries again, unless a later try is already out.
    pub fn setback(
        &mut self,
        id: TryId,
        why: Setback,
        news: Option<Consensus>,
        clock: &Clock,
        io: &mut Io,
    ) {
        let now = io.now.steady;
        let latest = |one: &&mut Flight| one.made == id.number + 1 && one.left_for.is_none();
        let Some(flight) = self.open.get_mut(&id.slot).filter(latest) else { return };
        flight.news = news.or(flight.news.take());
        flight.left_for = Some(why);
        flight.refusals += match why {
            Setback::Missed | Setback::NewEpoch if flight.restarts < RESTARTS => 0,
            Setback::Busy | Setback::Silent | Setback::Missed => FIRST_REFUSALS / 2,
            _ => 1,
        };
        let at = match why {
            // Every phone that a full port left out learns of it at the same moment.
            Setback::Missed | Setback::Silent => now.max(early_in(flight.round + 1, clock, io)),
            _ => now,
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

    /// Begins the tries that are due, and builds the packets that doors are waiting for. Returns
    /// the flights that have been given up with no try still open.
    pub fn poll(
        &mut self,
        view: &mut View,
        clock: &Clock,
        tries: &mut Tries,
        io: &mut Io,
    ) -> Vec<(Slot, Flight)> {
        self.build(view, tries, io);
        let now = io.now.steady;
        let round = open_round(view, clock, now);
        let mut expired = Vec::new();
        while let Some(id) = self.timers.pop(now) {
            let Some(flight) = self.open.get_mut(&id.slot) else { continue };
            if flight.landed || flight.made != id.number || flight.not_before > now {
                continue;
            }
            let is_over =
                round >= id.slot.round + Schedule::DELIVERY_ROUNDS || round + 2 < id.slot.round;
            if is_over || flight.left_for == Some(Setback::Crowded) {
                flight.landed = true;
                if flight.unfinished == 0 {
                    expired.extend(self.open.remove_entry(&id.slot));
                }
                continue;
            }
            let next = self.route(id, view, clock, tries, io).unwrap_or_else(|later| later);
            self.retry_at(id.slot, next);
        }
        self.orders.retain(|(of, _), _| *of + Schedule::DELIVERY_ROUNDS >= round);
        expired
    }

    /// Begins a flight's next try, or doesn't yet. Either way it says when to look again.
    fn route(
        &mut self,
        id: TryId,
        view: &mut View,
        clock: &Clock,
        tries: &mut Tries,
        io: &mut Io,
    ) -> Result<Steady, Steady> {
        let now = io.now.steady;
        // A phone on a slow link begins before its slot's round does.
        let round = open_round(view, clock, now).max(id.slot.round);
        let flight = self.open.get_mut(&id.slot).expect("the caller has just seen it");
        let running = view.directories.running_for(id.slot.phone, round);
        let Some(roster) = running.filter(|_| !view.reachable().is_empty()).cloned() else {
            return Err(early_in(round + 1, clock, io));
        };
        let count = roster.cascades.len();
        let most = if flight.rests == 0 { FIRST_REFUSALS } else { LATER_REFUSALS };
        let has_tried_all =
            count == 1 && flight.refusals > 0 && flight.left_for != Some(Setback::Silent);
        if flight.refusals >= most || has_tried_all {
            return Err(flight.rest(round, clock, io));
        }
        let group = flight.cohort.group(&roster.params);
        if flight.made > flight.moved {
            flight.move_on(group);
        }
        let order = self.orders.entry((id.slot.round, roster.epoch));
        let order = order.or_insert_with(|| Order::new(&roster, id.slot.round));
        let (lane, spread) = (flight.cohort.lane, flight.spread.unwrap_or(0));
        let cascade = |step| order.cascade(lane, spread, step);
        let round_ms = roster.params.round_ms;
        let news =
            flight.news.as_ref().filter(|one| one.time_ms() / round_ms + LIFE_ROUNDS >= round.0);
        let is_open = |step: &usize| {
            *step == 0
                || news.is_none_or(|one| !one.is_closed(&roster.batch(cascade(*step), round)))
        };
        let Some(step) = (flight.step..flight.step + count).find(is_open) else {
            flight.news = None;
            return Err(flight.rest(round, clock, io));
        };
        let batch = roster.batch(cascade(step), round);
        (flight.step, flight.round, flight.left_for) = (step, round, None);
        flight.made += 1;
        flight.unfinished += 1;
        let effort = match (flight.rests, step) {
            (0, 0) => Effort::FIRST,
            (0, _) => Effort::NEXT,
            _ => Effort::LATE,
        };
        tries.begin(id, (batch, group, effort), &roster, clock, io);
        Ok(clock.at(round, RETRIED_BY))
    }

    fn build(&mut self, view: &View, tries: &mut Tries, io: &mut Io) {
        let mut leaving = Vec::new();
        for (id, key, batch, roster) in
            self.welcomed.drain(..self.welcomed.len().min(BUILT_AT_ONCE))
        {
            let Some(flight) = self.open.get_mut(&id.slot) else { continue };
            let period = roster.params.key_period(batch.round);
            let is_keyed = |mailbox: &MailboxId| view.keys.key(*mailbox, period).is_some();
            // Relays can have one phone retry. A mailbox that then saw a payload twice, or in a batch
            // that its cohort is not in, would know whose it was.
            let is_complaint = flight.cargo.purpose == Purpose::Complaint;
            if flight.built || batch.round != id.slot.round || is_complaint && flight.step > 0 {
                flight.cargo.leave_behind(id.number);
            }
            flight.built = true;
            match flight.cargo.ready(id.number, is_keyed, roster.mailbox_ids(), io.rng) {
                Some(()) => leaving.push((id, key, batch, roster)),
                None => tries.finish(key, None, io),
            }
        }
        let describe = |(id, _, batch, roster): &'_ (TryId, Key, BatchId, Roster)| {
            let cargo = &self.open[&id.slot].cargo;
            let key = view.keys.key(cargo.mailbox, roster.params.key_period(batch.round));
            (*batch, cargo, key.expect("the cargo was readied with this key"))
        };
        let mut packets = Vec::new();
        for one in &leaving {
            let ((batch, cargo, key), roster) = (describe(one), &one.3);
            let (relays, mailboxes) =
                (&roster.cascades[usize::from(batch.cascade)], roster.mailbox_count());
            let route = Route { batch, first: 0, relays, mailboxes, mailbox: cargo.mailbox, key };
            packets.push((route, &cargo.payload[..]));
        }
        for ((_, key, ..), sent) in
            leaving.iter().zip(packet::build_all(view.params(), &packets, io.rng))
        {
            tries.submit(*key, sent, io);
        }
    }
}

impl Flight {
    /// When to try again, after too many refusals.
    fn rest(&mut self, round: Round, clock: &Clock, io: &mut Io) -> Steady {
        let rounds = LONGEST_REST.min(1 << self.rests.min(8));
        (self.refusals, self.rests) = (0, self.rests + 1);
        early_in(round + rounds, clock, io)
    }

    /// Picks the next try's place in the order, by why the last one was left.
    fn move_on(&mut self, group: u8) {
        self.moved = self.made;
        let why = *self.left_for.get_or_insert(Setback::Private);
        // The cascade is not at fault, so the phone stays with its cohort.
        if matches!(why, Setback::NewEpoch | Setback::Missed) && self.restarts < RESTARTS {
            self.restarts += 1;
            return;
        }
        let parts = self.news.as_ref().and_then(Consensus::parts).filter(|_| why != Setback::Busy);
        if why != Setback::Public || parts.is_none() {
            self.cargo.leave_behind(self.made);
        }
        // Each part goes its own way, so that no one cascade gets them all.
        if self.spread.is_none() || why == Setback::Busy {
            let groups = GROUPS / parts.unwrap_or(GROUPS);
            self.spread = Some(group / groups * groups);
        }
        self.step += 1;
    }
}

/// A random moment early enough in `round` to try several cascades.
fn early_in(round: Round, clock: &Clock, io: &mut Io) -> Steady {
    clock.at(round, io.rng.random_range(0..50))
}

/// The first round whose batch a packet that leaves now can safely make.
fn open_round(view: &View, clock: &Clock, now: Steady) -> Round {
    clock.round(now + view.params().round() / 8)
}
