//! Hands out each phone's slots as they come due.
//!
//! A slot's moment within its round is drawn afresh each time, so it is no fingerprint. Slots fall on
//! whole percents of a round, so that a host of many phones builds their packets together. A phone
//! that was asleep misses its slots. One on a slow path calls early, and its gateway holds the call.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_caller::{End, Sender};
use lanternwire_machine::{Duration, Rng, Steady, Timers};
use lanternwire_protocol::{Params, Round, Schedule};
use rand::Rng as _;

use crate::clock::Clock;
use crate::cohort::Cohort;
use crate::rides::Allowance;
use crate::visit::{Pace, Visit};
use crate::{PhoneId, Slot};

/// A host that falls further behind than this many rounds has been asleep.
const CATCH_UP: u64 = 2;

/// A phone that has missed this many slots is waking, until it is invited. It gives up on that
/// after so many, since witnesses may be down.
const SLEPT_SLOTS: u64 = 4;
const WAKING_SLOTS: u8 = 3;

/// A phone leaves its home for a slot after this many full rounds in a row.
const LONGEST_STAY: u8 = 8;

/// The calls to further seats that a phone begins with and may save up, and those that each token earns. So they
/// grow with what the network takes, and never with what it refuses.
const SAVED_SEATS: u8 = 6;
const EARNED_SEATS: u8 = 2;

/// The phone whose app may be active. A crowd's phones all run off screen.
const ALONE: PhoneId = PhoneId(0);

/// A slot whose phone is to call.
pub struct Due {
    pub slot: Slot,
    pub at: Steady,
    /// The number that gives its lanes.
    pub lanes: u32,
    /// Whether it has a packet for each of those, and not only for the first.
    pub is_wide: bool,
    /// Whether it is a wake's first, which has a ride that it needn't earn.
    pub is_first: bool,
}

pub struct Calendar {
    cohorts: Vec<Cohort>,
    habits: Vec<Habit>,
    /// Phones that are given a slot in every round.
    pub hurried: BTreeSet<PhoneId>,
    slot_rounds: u64,
    by_phase: BTreeMap<u64, Vec<PhoneId>>,
    next_round: Option<Round>,
    /// Each slot with when it is due, by when its phone calls.
    calls: Timers<(Slot, Steady)>,
    /// The slowest path that a phone has had, by which rounds are laid out ahead.
    slowest: Duration,
    /// While the app of a phone that is alone is active, this gives its slots.
    visit: Option<Visit>,
}

/// One phone's home seat, and what its calls have taught it.
#[derive(Clone, Copy, Default)]
struct Habit {
    /// How long a first response takes, in milliseconds. 0 until one has come.
    path_ms: u16,
    /// What that was before, if anything.
    earlier_ms: Option<u16>,
    /// Picks the seat that it calls first. It is drawn at each waking.
    home: u64,
    /// Whether its next slot begins at another.
    strays: bool,
    /// The first tries in a row that have found their round full.
    full: u8,
    /// The round of its last slot, less its high bits.
    last: Option<u32>,
    /// The slots left in which it is waking.
    waking: u8,
    rides: Allowance,
    /// The calls to further seats that it has yet to earn back.
    owed_seats: u8,
}

impl Calendar {
    pub fn new(cohorts: Vec<Cohort>) -> Self {
        let (hurried, by_phase, calls, slowest) = Default::default();
        let habits = vec![Habit::default(); cohorts.len()];
        Self {
            cohorts,
            habits,
            hurried,
            slot_rounds: 0,
            by_phase,
            next_round: None,
            calls,
            slowest,
            visit: None,
        }
    }

    /// An app that becomes active has woken.
    pub fn set_pace(&mut self, pace: Pace, now: Steady) {
        assert!(self.cohorts.len() == 1 || pace == Pace::Steady, "a crowd has no app");
        match (pace, &mut self.visit) {
            (Pace::Steady, _) => self.visit = None,
            (Pace::Active { until }, Some(visit)) => visit.until = until,
            (Pace::Active { until }, None) => {
                self.visit = Some(Visit::new(now, until));
                (self.calls, self.next_round) = Default::default();
            }
        }
    }

    pub fn visit(&self) -> Option<&Visit> {
        self.visit.as_ref()
    }

    pub fn visit_mut(&mut self) -> Option<&mut Visit> {
        self.visit.as_mut()
    }

    /// The time between its slots.
    pub fn period(&self, params: &Params) -> u64 {
        if self.visit.is_some() { params.active_rounds() } else { params.slot_rounds }
    }

    /// Takes the time that a call's first response took. One slow gateway can only double the last.
    pub fn note_path(&mut self, phone: PhoneId, took: Duration, params: &Params) {
        let Habit { path_ms: path, earlier_ms, .. } = &mut self.habits[phone.0 as usize];
        *earlier_ms = Some(*path).filter(|ms| *ms > 0);
        let most =
            if *path == 0 { u64::MAX } else { 2 * u64::from(*path).max(params.round_ms / 8) };
        *path = (took.as_millis() as u64).clamp(1, most.min(u16::MAX.into())) as u16;
        self.slowest = self.slowest.max(self.path(phone));
    }

    pub fn path(&self, phone: PhoneId) -> Duration {
        Duration::from_millis(self.habits[phone.0 as usize].path_ms.into())
    }

    pub fn sure_path(&self, phone: PhoneId) -> Duration {
        let Habit { path_ms, earlier_ms, .. } = self.habits[phone.0 as usize];
        Duration::from_millis(earlier_ms.map_or(path_ms, |ms| ms.min(path_ms)).into())
    }

    pub fn sender(&self, phone: PhoneId) -> Sender {
        let Habit { home, strays, .. } = self.habits[phone.0 as usize];
        Sender { number: phone.0, home: Some(home), strays }
    }

    /// A home can leave its phone no time for another seat, by feigning a slow path. So a first try that
    /// began there and got no place is followed by one that begins elsewhere. No seat would do better in a full round,
    /// so of those that end in the entry's word on that only a few are: the home may be its accomplice.
    pub fn note_end(&mut self, phone: PhoneId, end: &End) {
        let Habit { strays, full, .. } = &mut self.habits[phone.0 as usize];
        let is_full = matches!(end, End::Full);
        *full = if is_full { (*full + 1) % LONGEST_STAY } else { 0 };
        *strays = !*strays
            && (matches!(end, End::Lost | End::Crowded | End::Unheard) || is_full && *full == 0);
    }

    /// No seat has said anything. The path may be slower than was thought, as when handshakes wait for a
    /// processor, and further calls would make that worse. So the phone grows more patient, up to a third of a round.
    pub fn note_silence(&mut self, phone: PhoneId, params: &Params) {
        let Habit { path_ms, earlier_ms, .. } = &mut self.habits[phone.0 as usize];
        let doubled = (2 * u64::from(*path_ms)).clamp(params.round_ms / 8, params.round_ms / 3);
        *path_ms = (doubled.min(u16::MAX.into()) as u16).max(*path_ms);
        *earlier_ms = None;
        self.slowest = self.slowest.max(self.path(phone));
    }

    fn has_slept(&self, Slot { round, phone, .. }: Slot) -> bool {
        let is_recent =
            |last: u32| u64::from(last.abs_diff(round.0 as u32)) <= SLEPT_SLOTS * self.slot_rounds;
        !self.habits[phone.0 as usize].last.is_some_and(is_recent)
    }

    /// Notes a slot that the phone takes.
    pub fn take(&mut self, slot: Slot, rng: &mut Rng) {
        let (has_slept, habit) = (self.has_slept(slot), &mut self.habits[slot.phone.0 as usize]);
        habit.last = Some(slot.round.0 as u32);
        if has_slept {
            (habit.home, habit.owed_seats) = (rng.random(), 0);
        }
        habit.waking = if has_slept { WAKING_SLOTS } else { habit.waking.saturating_sub(1) };
    }

    pub fn set_home(&mut self, phone: PhoneId, home: u64) {
        let habit = &mut self.habits[phone.0 as usize];
        (habit.home, habit.strays) = (home, false);
    }

    pub fn is_waking(&self, phone: PhoneId) -> bool {
        self.habits[phone.0 as usize].waking > 0
    }

    pub fn rides(&mut self, phone: PhoneId) -> &mut Allowance {
        &mut self.habits[phone.0 as usize].rides
    }

    pub fn further_seats(&self, phone: PhoneId) -> u8 {
        SAVED_SEATS - self.habits[phone.0 as usize].owed_seats
    }

    /// Only a slot's first packet counts, since the others share its connections.
    pub fn spend_seat(&mut self, slot: Slot) {
        let owed = &mut self.habits[slot.phone.0 as usize].owed_seats;
        *owed = SAVED_SEATS.min(*owed + u8::from(slot.place == 0));
    }

    pub fn earn_seats(&mut self, slot: Slot) {
        let owed = &mut self.habits[slot.phone.0 as usize].owed_seats;
        *owed = owed.saturating_sub(EARNED_SEATS * u8::from(slot.place == 0));
    }

    pub fn note_invited(&mut self, phone: PhoneId) {
        self.habits[phone.0 as usize].waking = 0;
    }

    /// Lays out the slots of every round for which a phone may call.
    pub fn advance(&mut self, clock: &Clock, params: &Params, now: Steady, rng: &mut Rng) {
        let (slot_rounds, schedule) = (params.slot_rounds, params.schedule());
        if self.slot_rounds != slot_rounds {
            self.slot_rounds = slot_rounds;
            self.by_phase.clear();
            for (phone, cohort) in (0..).map(PhoneId).zip(&self.cohorts) {
                self.by_phase.entry(u64::from(cohort.phase) % slot_rounds).or_default().push(phone);
            }
        }
        if let Some(visit) = &mut self.visit {
            let (present, habit) = (clock.round(now), &self.habits[ALONE.0 as usize]);
            let last = habit.last.map(|low| Round(present.0 >> 32 << 32 | u64::from(low)));
            let lead = schedule.lead(Duration::from_millis(habit.path_ms.into()));
            return visit.plan((clock, params), (last, lead), now, rng);
        }
        let (current, last) = (clock.round(now), clock.round(now + schedule.lead(self.slowest)));
        let mut round = match self.next_round {
            Some(next) if (current - CATCH_UP..=last + CATCH_UP).contains(&next) => next,
            _ => {
                self.calls = Timers::default();
                current + u64::from(now > clock.at(current, Schedule::SLOTS.start))
            }
        };
        while round <= last {
            let phones = self.by_phase.get(&(round.0 % slot_rounds)).into_iter().flatten();
            let extra =
                self.hurried.iter().filter(|&&phone| self.is_extra(Slot::first(round, phone)));
            for phone in phones.chain(extra).copied().collect::<Vec<_>>() {
                let due = clock.at(round, rng.random_range(Schedule::SLOTS));
                let lead = schedule.lead(self.path(phone));
                let calls = Steady(due.0.saturating_sub(lead));
                self.calls.set(calls, (Slot::first(round, phone), due));
            }
            round = round + 1;
        }
        self.next_round = Some(round);
    }

    pub fn cohort(&self, phone: PhoneId) -> Cohort {
        self.cohorts[phone.0 as usize]
    }

    /// Whether a slot is one that only a hurried phone has.
    pub fn is_extra(&self, slot: Slot) -> bool {
        let phase = u64::from(self.cohort(slot.phone).phase);
        self.visit.is_none() && phase % self.slot_rounds != slot.round.0 % self.slot_rounds
    }

    /// The next slot whose phone is to call.
    pub fn pop(
        &mut self,
        (clock, params): (&Clock, &Params),
        now: Steady,
        rng: &mut Rng,
    ) -> Option<Due> {
        if self.visit.is_none() {
            let (slot, at) = self.calls.pop(now)?;
            let lanes = self.cohort(slot.phone).lane;
            return Some(Due { slot, at, lanes, is_wide: false, is_first: false });
        }
        self.wake(clock, params).filter(|calls| *calls <= now)?;
        let visit = self.visit.as_mut()?;
        let (at, turn) = (visit.due(clock)?, visit.take(params, rng)?);
        let (slot, lanes) = (Slot::first(turn.round, ALONE), self.cohort(ALONE).lane);
        let lanes = turn.lanes.unwrap_or(lanes);
        Some(Due { slot, at, lanes, is_wide: true, is_first: turn.is_first })
    }

    pub fn wake(&self, clock: &Clock, params: &Params) -> Option<Steady> {
        let Some(visit) = &self.visit else { return self.wake_for(self.next_round, clock, params) };
        let lead = params.schedule().lead(self.path(ALONE));
        Some(Steady(visit.due(clock)?.0.saturating_sub(lead)))
    }

    /// Like [`Calendar::wake`], but it passes over the rounds that have no slot.
    pub fn next_slot(&self, clock: &Clock, params: &Params) -> Option<Steady> {
        if let Some(visit) = &self.visit {
            return self.wake(clock, params).or(visit.until);
        }
        let has_slot = |round: &Round| {
            !self.hurried.is_empty() || self.by_phase.contains_key(&(round.0 % self.slot_rounds))
        };
        let first = self.next_round?;
        self.wake_for(
            (0..self.slot_rounds).map(|ahead| first + ahead).find(has_slot),
            clock,
            params,
        )
    }

    fn wake_for(&self, round: Option<Round>, clock: &Clock, params: &Params) -> Option<Steady> {
        let lead = params.schedule().lead(self.slowest);
        let next = round.map(|round| Steady(clock.at(round, 1).0.saturating_sub(lead)));
        self.calls.wake().into_iter().chain(next).min()
    }
}
