//! The network's time, as servers tell it.
//!
//! The phone's own date is never believed. The time is set only by a survey of several servers,
//! and only to their median, so a lone liar moves it no further than some honest server's reading.

use lanternwire_machine::{Duration, Now, Steady};
use lanternwire_protocol::{Params, Round};

/// Microseconds from the steady clock's zero back to the start of round 0.
type Offset = i128;

/// The fewest readings whose median one liar can't choose.
const FEWEST: usize = 3;

#[derive(Clone, Copy)]
pub struct Clock {
    offset: Offset,
    round: Duration,
}

impl Clock {
    /// Time since round 0 began.
    fn time(&self, now: Steady) -> Duration {
        let micros = (micros(now.0) + self.offset).clamp(0, u64::MAX.into());
        Duration::from_micros(micros as u64)
    }

    pub fn round(&self, now: Steady) -> Round {
        Round((self.time(now).as_micros() / self.round.as_micros()) as u64)
    }

    /// The moment `percent` of a round after `round` begins.
    pub fn at(&self, round: Round, percent: u32) -> Steady {
        let time = micros(self.round) * (100 * i128::from(round.0) + i128::from(percent)) / 100;
        Steady(Duration::from_micros((time - self.offset).clamp(0, u64::MAX.into()) as u64))
    }

    /// Whether a server's reading, which may have been slow to come, is from our future.
    pub fn is_behind(&self, time_ms: u64, now: Steady) -> bool {
        Duration::from_millis(time_ms) > self.time(now) + self.round / 10
    }
}

/// Readings asked of several servers at once.
pub struct Survey {
    began: Steady,
    asked: usize,
    waiting: usize,
    readings: Vec<Offset>,
    round: Duration,
}

impl Survey {
    pub fn new(asked: usize, params: &Params, now: Steady) -> Self {
        Self { began: now, asked, waiting: asked, readings: Vec::new(), round: params.round() }
    }

    /// Notes one server's time, or that it gave none.
    pub fn note(&mut self, time_ms: Option<u64>, held: Option<Clock>, now: Steady) {
        self.waiting = self.waiting.saturating_sub(1);
        let Some(time_ms) = time_ms else { return };
        let time = i128::from(time_ms) * 1000;
        let (least, most) = (time - micros(now.0), time + 1000 - micros(self.began.0));
        // A slow reply says little, so a clock that agrees with it stays where it is.
        let agreed = held.map(|clock| clock.offset).filter(|held| (least..=most).contains(held));
        self.readings.push(agreed.unwrap_or(least.midpoint(most)));
        self.readings.sort_unstable();
    }

    pub fn is_over(&self) -> bool {
        self.waiting == 0
    }

    /// The time, as soon as most of those asked agree, or once enough have answered and no more
    /// will.
    pub fn result(&self) -> Option<Clock> {
        let majority = self.asked / 2 + 1;
        let close = |run: &&[Offset]| run[majority - 1] - run[0] <= micros(self.round / 10);
        let enough = self.is_over() && self.readings.len() >= FEWEST;
        let agreed = self.readings.windows(majority).find(close);
        let readings = agreed.or(enough.then_some(&self.readings))?;
        Some(Clock { offset: readings[readings.len() / 2], round: self.round })
    }
}

/// Notices that the device slept, which stops the steady clock on most systems.
#[derive(Default)]
pub struct SleepWatch(Option<Offset>);

impl SleepWatch {
    /// Whether the wall clock has jumped against the steady one since the last call.
    pub fn jumped(&mut self, now: Now, params: &Params) -> bool {
        let gap = micros(now.wall.0) - micros(now.steady.0);
        self.0.replace(gap).is_some_and(|last| (gap - last).abs() > micros(params.round() / 4))
    }
}

fn micros(time: Duration) -> Offset {
    time.as_micros() as Offset
}

#[cfg(test)]
mod tests {
    use super::*;

    fn survey(asked: usize, times_ms: &[Option<u64>]) -> Option<Round> {
        let now = Steady(Duration::from_secs(5));
        let mut survey = Survey::new(asked, &Params::default(), now);
        times_ms.iter().for_each(|time| survey.note(*time, None, now));
        survey.result().map(|clock| clock.round(now))
    }

    #[test]
    fn a_liar_who_answers_first_does_not_set_the_time() {
        assert_eq!(survey(5, &[Some(u64::MAX)]), None);
        let times = [u64::MAX, 402_000, 402_010, 402_020].map(Some);
        assert_eq!(survey(5, &times), Some(Round(100)));
    }

    #[test]
    fn three_scattered_readings_give_their_median_and_two_give_nothing() {
        let three = [Some(0), None, Some(401_000), None, Some(403_000)];
        assert_eq!(survey(5, &three), Some(Round(100)));
        assert_eq!(survey(5, &[Some(0), None, None, None, Some(403_000)]), None);
    }
}
