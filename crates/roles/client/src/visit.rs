//! The slots of a phone whose app is on screen, or in a background run. See "When a phone sends" in
//! `docs/spec/phones.md`.
//!
//! They follow from when the app woke, and from nothing that a message or a server can change. A gateway
//! can only make the phone miss a round, and it then takes lanes that nobody could foresee, until it next wakes.

use lanternwire_machine::{Duration, Rng, Steady};
use lanternwire_protocol::{Directory, Params, Round, Schedule};
use rand::Rng as _;

use crate::clock::Clock;

/// What a cold phone is allowed for getting ready, in percent of a round.
const READYING: u32 = 25;

/// A phone that is to stop takes a slot only if its answer has until this percent of a round after that began.
const ANSWERED_BY: u32 = 175;

/// The same, until it has had an answer, if load has widened the network onto every cascade. Full batches
/// take that long on the least line.
const ANSWERED_BY_UNDER_LOAD: u32 = 300;

/// What a phone's app is doing, which is the same for readers and sources.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Pace {
    /// It runs all the time, off screen.
    #[default]
    Steady,
    /// It is on screen or in a run. It stops at `until`, if that is known.
    Active { until: Option<Steady> },
}

pub struct Visit {
    woke: Steady,
    pub until: Option<Steady>,
    /// Its next slot, once the phone has the time.
    next: Option<Turn>,
    /// The last slot that has had an answer, and when that came, in percent of a round from the start of its
    /// own. The time is 0 while some cascade is idle.
    answered: (Round, u32),
    has_hung_up: bool,
}

/// A slot of a visit.
#[derive(Clone, Copy)]
pub struct Turn {
    pub round: Round,
    /// When in that round it is due, in percent.
    moment: u32,
    /// Whether it is the visit's first.
    pub is_first: bool,
    /// The number that gives its lanes in place of its cohort's, once a slot has missed its own round.
    pub lanes: Option<u32>,
}

impl Visit {
    pub fn new(woke: Steady, until: Option<Steady>) -> Self {
        Self { woke, until, next: None, answered: (Round(0), 0), has_hung_up: false }
    }

    pub fn age(&self, now: Steady) -> Duration {
        now - self.woke
    }

    pub fn has_sent(&self) -> bool {
        self.next.is_some_and(|turn| !turn.is_first)
    }

    /// Plans the next slot, for a phone that had its `last` in that round and must call `lead` ahead.
    pub fn plan(
        &mut self,
        (clock, params): (&Clock, &Params),
        (last, lead): (Option<Round>, Duration),
        now: Steady,
        rng: &mut Rng,
    ) {
        // A clock that has been set back must not silence the phone.
        let latest = clock.round(now + lead) + params.active_rounds() + Schedule::EARLY_ROUNDS;
        let own = self.next.filter(|turn| turn.round <= latest).unwrap_or_else(|| {
            let ready = self.woke + params.round() * READYING / 100;
            let first = Turn::first_from(ready, clock, rng);
            let rested = last.map(|last| last + params.active_rounds());
            match rested.filter(|round| (first.round + 1..=latest).contains(round)) {
                Some(round) => Turn { is_first: true, ..Turn::of(round, rng) },
                None => first,
            }
        });
        let is_missed = now + lead > clock.at(own.round, Schedule::LAST_RIDE);
        self.next = Some(match is_missed {
            true => Turn {
                is_first: own.is_first,
                lanes: Some(rng.random()),
                ..Turn::first_from(now + lead, clock, rng)
            },
            false => own,
        });
    }

    /// When the next slot is due, unless the phone will stop too soon for its answer.
    pub fn due(&self, clock: &Clock) -> Option<Steady> {
        let Turn { round, moment, .. } = self.next?;
        self.has_time_for(round, clock).then(|| clock.at(round, moment))
    }

    /// Whether a packet of this round can be answered before the phone stops.
    pub fn has_time_for(&self, round: Round, clock: &Clock) -> bool {
        self.until.is_none_or(|until| clock.at(round, ANSWERED_BY.max(self.answered.1)) <= until)
    }

    /// Notes that a slot is leaving by this directory.
    pub fn note_slot(&mut self, directory: &Directory) {
        if self.answered.0 == Round(0) {
            let is_loaded = is_busy(directory) && directory.params.lanes > Params::LEAST_LANES;
            self.answered.1 = if is_loaded { ANSWERED_BY_UNDER_LOAD } else { 0 };
        }
    }

    /// Notes that a packet of `slot` that left in `round` is back. Once every cascade is in use, a packet whose
    /// answer would come too late only makes others' later still. Until then it is cover, and may bring a piece.
    pub fn note_answer(
        &mut self,
        (slot, round): (Round, Round),
        directory: &Directory,
        (clock, now): (&Clock, Steady),
    ) {
        if slot > self.answered.0 {
            let took = (now - clock.at(round, 0)).div_duration_f32(directory.params.round());
            self.answered = (slot, if is_busy(directory) { (100.0 * took) as u32 } else { 0 });
        }
    }

    /// Whether it has just become clear that no further slot will come.
    pub fn is_finishing(&mut self, clock: &Clock) -> bool {
        let is_over = self.has_sent() && self.due(clock).is_none();
        !std::mem::replace(&mut self.has_hung_up, is_over) && is_over
    }

    /// Gives the next slot, and plans the one after it.
    pub fn take(&mut self, params: &Params, rng: &mut Rng) -> Option<Turn> {
        let turn = self.next?;
        self.next =
            Some(Turn { lanes: turn.lanes, ..Turn::of(turn.round + params.active_rounds(), rng) });
        Some(turn)
    }
}

fn is_busy(directory: &Directory) -> bool {
    usize::from(directory.params.lanes) >= directory.cascades.len()
}

impl Turn {
    fn of(round: Round, rng: &mut Rng) -> Self {
        Self { round, moment: rng.random_range(Schedule::SLOTS), is_first: false, lanes: None }
    }

    /// In the first round whose slots are not over at `ready`. If they have begun, it is due at once.
    /// Wakes come at any time, so that spreads their slots as evenly as the others.
    fn first_from(ready: Steady, clock: &Clock, rng: &mut Rng) -> Self {
        let present = clock.round(ready);
        let round = present + u64::from(ready >= clock.at(present, Schedule::SLOTS.end));
        let drawn = Self { is_first: true, ..Self::of(round, rng) };
        let passed = Schedule::SLOTS.take_while(|moment| clock.at(round, *moment) <= ready).last();
        Self { moment: passed.unwrap_or(drawn.moment), ..drawn }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    /// The first slot of a phone that wakes and is ready so many milliseconds after round 0 began.
    fn first(woke: u64, ready: u64, rng: &mut Rng) -> Turn {
        let (params, at) = (Params::default(), |ms| Steady(Duration::from_millis(ms)));
        let (mut visit, clock) = (Visit::new(at(woke), None), Clock::steady(params.round()));
        visit.plan((&clock, &params), (None, Duration::ZERO), at(ready), rng);
        visit.take(&params, rng).unwrap()
    }

    #[test]
    fn a_gateway_that_stalls_gets_the_round_that_was_fixed_or_lanes_that_it_cannot_foresee() {
        let rng = &mut Rng::seed_from_u64(1);
        for ready in (1000..20_000).step_by(100) {
            let turn = first(1000, ready, rng);
            assert_eq!(turn.round == Round(0), turn.lanes.is_none());
            assert_eq!(turn.round == Round(0), ready <= 3600);
        }
    }

    #[test]
    fn nor_can_it_foresee_the_lanes_of_the_slots_that_follow() {
        let (params, rng) = (Params::default(), &mut Rng::seed_from_u64(1));
        let (mut visit, clock) =
            (Visit::new(Steady::default(), None), Clock::steady(params.round()));
        visit.plan((&clock, &params), (None, Duration::ZERO), Steady(params.rounds(3)), rng);
        let [first, second] = [(); 2].map(|()| visit.take(&params, rng).unwrap().lanes);
        assert!(first.is_some() && first == second);
    }

    #[test]
    fn first_slots_are_spread_as_evenly_as_any() {
        let (rng, mut sixths) = (&mut Rng::seed_from_u64(1), [0; 6]);
        for woke in 0..12_000 {
            sixths[(first(woke, woke, rng).moment - Schedule::SLOTS.start) as usize / 10] += 1;
        }
        assert!(sixths.iter().all(|count| (1850..2150).contains(count)), "{sixths:?}");
    }
}
