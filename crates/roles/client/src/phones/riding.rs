//! A slot's tries: beginning each, and ending the slot once none is left.

use lanternwire_caller::{Plan, Rank, Sender};
use lanternwire_machine::Io;
use lanternwire_protocol::{Group, Ride, Roster, Schedule};
use rand::Rng as _;

use super::Phones;
use crate::cargo::Cargo;
use crate::clock::Clock;
use crate::mail::Context;
use crate::post::reload;
use crate::rides::{Attempt, Stage};
use crate::{Event, Slot};

/// An active phone asks for bulletins in one slot of so many.
const SLOTS_A_BULLETIN: u64 = 8;

impl Phones {
    pub(super) fn begin_try(
        &mut self,
        (attempt, cargo): (Attempt, Cargo),
        roster: Roster,
        clock: &Clock,
        io: &mut Io,
    ) {
        if let Some(home) = self.view.take_home(&roster, io.rng) {
            self.calendar.set_home(attempt.slot.phone, home);
        }
        let (Attempt { slot, ride }, round, calendar) = (attempt, attempt.round(), &self.calendar);
        let Some(journey) = self.journeys.get_mut(&slot) else { return };
        let (phone, groups) = (slot.phone, Group::of_slot(&roster, journey.lanes));
        let group = groups[usize::from(slot.place) % groups.len()];
        let rank = match (slot.place, ride) {
            (0, 0) => Rank::First,
            // A short wake may have no other slot.
            (0, _) if journey.has_free_ride => Rank::First,
            (_, 0) => Rank::Extra,
            _ => Rank::Ride,
        };
        journey.has_free_ride &= ride == 0;
        let lot = journey.lot;
        let (path, usual) = (calendar.path(phone), calendar.sender(phone));
        // Its home may be why the last try has brought nothing.
        let sender = Sender { strays: usual.strays || ride > 0 && !journey.clears_home, ..usual };
        journey.reached = Stage::Nothing;
        journey.open_tries += 1;
        if ride < Ride::last(&roster) {
            for (stage, moments) in
                [(Stage::Token, Schedule::EARLY_RIDES), (Stage::PutOff, Schedule::RIDES)]
            {
                let overdue = clock.at(round + 1, io.rng.random_range(moments));
                self.ride_timers.set(overdue + path / 2, (attempt, stage));
            }
        }
        let is_waking = calendar.is_waking(phone);
        let ends = clock.at(round + 1, 0);
        let ride = (ride > 0).then(|| Ride { rounds: ride, draw: io.rng.random() });
        let sure_path = calendar.sure_path(phone);
        // Witnesses' word keeps the clock and the cards honest. Every phone asks for it in the same rounds.
        let gap = calendar.period(&roster.params);
        let is_due = calendar.visit().is_none() || round.0 % (SLOTS_A_BULLETIN * gap) < gap;
        let wants_bulletins = slot.place == 0 && is_due || !self.view.is_current();
        let further_seats = calendar.further_seats(phone);
        let plan = Plan {
            sender,
            roster,
            round,
            ends,
            group,
            sure_path,
            is_waking,
            wants_bulletins,
            ride,
            rank,
            further_seats,
            lot,
        };
        self.flights.begin(attempt, cargo, plan, io);
    }

    pub(super) fn note_stage(&mut self, attempt: Attempt, stage: Stage) {
        let newest = self.journeys.get_mut(&attempt.slot).filter(|one| one.newest == attempt.ride);
        newest.into_iter().for_each(|journey| journey.reached = journey.reached.max(stage));
    }

    /// A try that must come back for its receipt has a round more in which to bring that.
    pub(super) fn note_put_off(&mut self, attempt: Attempt, clock: &Clock, io: &mut Io) {
        self.note_stage(attempt, Stage::PutOff);
        let overdue = clock.at(attempt.round() + 2, io.rng.random_range(Schedule::RIDES));
        self.ride_timers.set(overdue, (attempt, Stage::Receipt));
    }

    /// A try has failed or stopped.
    pub(super) fn plan_ride(&mut self, attempt: Attempt, io: &mut Io) -> Option<()> {
        let (Slot { phone, round, .. }, clock) = (attempt.slot, self.view.clock?);
        let last = Ride::last(self.view.directories.running_for(phone, round + 1)?);
        let lead = self.view.params().schedule().lead(self.calendar.path(phone));
        let journey = self.journeys.get_mut(&attempt.slot)?;
        let calls = journey.plan(attempt, (last, lead), (&clock, io.now.steady), io.rng)?;
        self.ride_timers.set(calls, (attempt, Stage::Nothing));
        Some(())
    }

    pub(super) fn mind_rides(&mut self, clock: &Clock, io: &mut Io) {
        while let Some((attempt @ Attempt { slot, .. }, stage)) =
            self.ride_timers.pop(io.now.steady)
        {
            let Some(journey) = self.journeys.get_mut(&slot) else { continue };
            if let Some((ride, _)) = journey.planned.take_if(|(_, calls)| *calls <= io.now.steady) {
                // A slot that wanted a ride earns none, even if it can't have it.
                journey.newest = ride;
                let is_made = self.ride(Attempt { slot, ride }, clock, io).is_some();
                self.events.push(Event::RideDue { slot, is_made });
                self.end_slot(slot);
            } else if journey.reached < stage {
                self.plan_ride(attempt, io);
            }
        }
    }

    fn ride(&mut self, attempt: Attempt, clock: &Clock, io: &mut Io) -> Option<()> {
        let (phone, round) = (attempt.slot.phone, attempt.round());
        let roster = self.view.directories.running_for(phone, round)?.clone();
        let is_open = attempt.ride <= Ride::last(&roster)
            && self.round <= round
            && self.calendar.visit().is_none_or(|visit| visit.has_time_for(round, clock));
        let is_free = self.journeys.get(&attempt.slot)?.has_free_ride;
        (is_open && (is_free || self.calendar.rides(phone).spend())).then_some(())?;
        let cargo = reload(&self.journeys.get(&attempt.slot)?.spare, context!(self, phone, io.rng));
        self.totals.rides += 1;
        self.begin_try((attempt, cargo), roster, clock, io);
        Some(())
    }

    /// Ends a slot, unless it has a try open or to come.
    pub(super) fn end_slot(&mut self, slot: Slot) {
        let journey = self.journeys.get(&slot);
        if journey.is_some_and(|one| one.open_tries == 0 && one.planned.is_none())
            && self.journeys.remove(&slot).is_some_and(|one| !one.is_confirmed)
        {
            self.events.push(Event::Unconfirmed(slot));
        }
    }
}
