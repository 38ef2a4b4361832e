//! Hands out each phone's slots as they come due.
//!
//! A slot's moment within its round is drawn afresh each time, so it is no fingerprint. Slots fall on
//! whole percents of a round, so that a host of many phones builds their packets together. A phone
//! that was asleep misses its slots. One on a slow link takes them early, since a packet that misses
//! its round can carry only cover.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanternwire_machine::{Duration, Rng, Steady};
use lanternwire_protocol::{Params, Round, Schedule};
use rand::Rng as _;

use crate::clock::Clock;
use crate::cohort::Cohort;
use crate::{PhoneId, Slot};

/// A host that falls further behind than this many rounds has been asleep.
const CATCH_UP: u64 = 2;

/// The greetings by whose quickest a phone judges its link. Slow doors alone can't then move its slots.
const GREETINGS: usize = 4;

pub struct Calendar {
    cohorts: Vec<Cohort>,
    /// Phones that are given a slot in every round.
    pub hurried: BTreeSet<PhoneId>,
    slot_rounds: u64,
    by_phase: BTreeMap<u64, Vec<PhoneId>>,
    next_round: Option<Round>,
    due: VecDeque<(Steady, Slot)>,
    greetings: VecDeque<Duration>,
    /// How early slots are.
    lead: Duration,
}

impl Calendar {
    pub fn new(cohorts: Vec<Cohort>) -> Self {
        let (hurried, by_phase, due, greetings, lead) = Default::default();
        Self { cohorts, hurried, slot_rounds: 0, by_phase, next_round: None, due, greetings, lead }
    }

    /// Takes the time from a hello to its welcome. An upload arrives within as long again.
    pub fn greeted(&mut self, took: Duration, params: &Params) {
        self.greetings.truncate(GREETINGS - 1);
        self.greetings.push_front(took);
        let quickest = self.greetings.iter().copied().fold(took, Duration::min);
        self.lead = (2 * quickest).saturating_sub(params.round() / 5).min(params.round() * 3 / 4);
    }

    /// Lays out the slots of every round that has begun.
    pub fn advance(&mut self, clock: &Clock, slot_rounds: u64, now: Steady, rng: &mut Rng) {
        if self.slot_rounds != slot_rounds {
            self.slot_rounds = slot_rounds;
            self.by_phase.clear();
            for (phone, cohort) in (0..).map(PhoneId).zip(&self.cohorts) {
                self.by_phase.entry(u64::from(cohort.phase) % slot_rounds).or_default().push(phone);
            }
        }
        let clock = clock.ahead_by(self.lead);
        let current = clock.round(now);
        let mut round = match self.next_round {
            Some(next) if next.0.abs_diff(current.0) <= CATCH_UP => next,
            _ => {
                self.due.clear();
                current + u64::from(now > clock.at(current, Schedule::SLOTS.start))
            }
        };
        while round <= current {
            let phones = self.by_phase.get(&(round.0 % slot_rounds)).into_iter().flatten();
            let extra = self.hurried.iter().filter(|&&phone| self.is_extra(Slot { round, phone }));
            let mut slots: Vec<_> = phones
                .chain(extra)
                .map(|&phone| {
                    (clock.at(round, rng.random_range(Schedule::SLOTS)), Slot { round, phone })
                })
                .collect();
            slots.sort_unstable();
            self.due.extend(slots);
            round = round + 1;
        }
        self.next_round = Some(round);
    }

    pub fn cohort(&self, phone: PhoneId) -> Cohort {
        self.cohorts[phone.0 as usize]
    }

    /// Whether a slot is out of its phone's phase.
    pub fn is_extra(&self, slot: Slot) -> bool {
        let phase = u64::from(self.cohort(slot.phone).phase);
        phase % self.slot_rounds != slot.round.0 % self.slot_rounds
    }

    /// The next slot that is due, and when it was.
    pub fn pop(&mut self, now: Steady) -> Option<(Steady, Slot)> {
        self.due.pop_front_if(|(due, _)| *due <= now)
    }

    pub fn wake(&self, clock: &Clock) -> Option<Steady> {
        let next_round = self.next_round.map(|round| clock.ahead_by(self.lead).at(round, 1));
        self.due.front().map(|(due, _)| *due).or(next_round)
    }
}
