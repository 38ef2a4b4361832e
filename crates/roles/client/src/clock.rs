//! The network's time, and what a survey of servers shows of it.
//!
//! Witnesses' bulletins bound the time: none can come from the future, and an honest server brings some
//! that are under two rounds old. The device's date and servers' readings only place it within those bounds.

use std::ops::RangeInclusive;

use lanternwire_machine::{Duration, Now, Steady};
use lanternwire_protocol::{Consensus, Params, Round, Schedule};

/// Microseconds from the steady clock's zero back to the start of round 0.
type Offset = i128;

/// Honest servers' clocks are within a round divided by this of the network's time.
const TOLERANCE: u32 = 16;

const MILLI: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub struct Clock {
    offset: Offset,
    round: Duration,
}

/// From a request to its response.
#[derive(Clone, Copy)]
pub struct Span {
    pub asked: Steady,
    pub came: Steady,
}

impl Clock {
    /// One that has this time since round 0 began.
    pub fn showing(time_ms: i128, round: Duration, now: Steady) -> Self {
        Self { offset: time_ms * 1000 - micros(now.0), round }
    }

    /// Whether bulletins were at most two rounds old at that moment.
    pub fn is_recent(&self, news: &Consensus, at: Steady) -> bool {
        let oldest = self.time(at).saturating_sub(self.round * Schedule::BULLETIN_ROUNDS as u32);
        Duration::from_millis(news.time_ms()) >= oldest
    }

    /// Whether a gateway's time and its bulletins both bear it out. A cache may have held them for a
    /// quarter of a round.
    pub fn fits_present(&self, time_ms: u64, news: &Consensus, Span { asked, came }: Span) -> bool {
        let read = Duration::from_millis(time_ms).saturating_add(self.round / 4 + self.slack());
        self.is_recent(news, asked)
            && !self.is_contradicted(news.time_ms().max(time_ms), None, came)
            && read >= self.time(asked)
    }

    /// Whether a time that witnesses signed after the phone had asked, and before `came`, shows it to be slow.
    /// The round's grace is for a liar's, which an honest gateway passes on if it is only a little ahead.
    pub fn is_behind(&self, time_ms: u64, came: Steady) -> bool {
        Duration::from_millis(time_ms) > self.time(came) + self.round
    }

    /// How far it is ahead of another, unless they are as near as a survey can tell.
    pub fn lead_ms(&self, other: &Self) -> Option<i64> {
        let lead = self.offset - other.offset;
        let lead_ms = (lead / 1000).clamp(i64::MIN.into(), i64::MAX.into()) as i64;
        (lead.abs() > micros(self.round / TOLERANCE)).then_some(lead_ms)
    }

    /// By how much two honest clocks may differ.
    fn slack(&self) -> Duration {
        2 * self.round / TOLERANCE
    }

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

    /// Whether a time that was read somewhere after `asked` shows this clock or that one to be
    /// wrong. No delay on the way can make it so.
    pub fn is_contradicted(&self, time_ms: u64, asked: Option<Steady>, now: Steady) -> bool {
        let (time, slack) = (Duration::from_millis(time_ms), self.slack());
        time > self.time(now) + slack || asked.is_some_and(|at| time + slack < self.time(at))
    }

    /// Moves a little towards a time that was read somewhere after `asked`, if it doesn't fit that.
    /// At a slot in twelve rounds, that keeps up with a drift of 600 parts a million.
    pub fn lean(&mut self, time_ms: u64, asked: Option<Steady>, now: Steady) {
        let (time, most) = (Duration::from_millis(time_ms), self.round / 128);
        let early = asked.map_or(Duration::ZERO, |at| self.time(at).saturating_sub(time + MILLI));
        self.offset +=
            micros(time.saturating_sub(self.time(now)).min(most)) - micros(early.min(most));
    }

    /// One whose round 0 began at the steady clock's zero.
    #[cfg(test)]
    pub fn steady(round: Duration) -> Self {
        Self { offset: 0, round }
    }

    pub fn is_near(&self, other: &Self) -> bool {
        (self.offset - other.offset).abs() <= micros(self.slack())
    }
}

/// Readings asked of several servers at once.
pub struct Survey {
    began: Steady,
    waiting: usize,
    /// For each, the offsets that fit it, however long it took to come.
    readings: Vec<RangeInclusive<Offset>>,
    /// The offsets that fit the newest bulletins.
    signed: Option<RangeInclusive<Offset>>,
    round: Duration,
}

/// The time that most readings agree on.
pub struct Tally {
    pub clock: Clock,
    pub agreeing: usize,
    /// The readings that were counted.
    pub counted: usize,
}

impl Survey {
    pub fn new(asked: usize, params: &Params, now: Steady) -> Self {
        let round = params.round();
        Self { began: now, waiting: asked, readings: Vec::new(), signed: None, round }
    }

    /// Notes one server's time and that of its checked bulletins, or that it gave none.
    pub fn note(&mut self, time_ms: Option<u64>, signed_ms: Option<u64>, now: Steady) {
        self.waiting = self.waiting.saturating_sub(1);
        let offsets = |time_ms: u64, age: Duration| {
            let time = i128::from(time_ms) * 1000;
            time - micros(now.0)..=time + 1000 + micros(age) - micros(self.began.0)
        };
        self.readings.extend(time_ms.map(|time_ms| offsets(time_ms, Duration::ZERO)));
        let signed = signed_ms
            .map(|time_ms| offsets(time_ms, self.round * Schedule::BULLETIN_ROUNDS as u32));
        let both = signed.into_iter().chain(self.signed.take());
        self.signed = both.max_by_key(|offsets| *offsets.end());
    }

    /// How long it has run.
    pub fn age(&self, now: Steady) -> Duration {
        now - self.began
    }

    pub fn is_over(&self) -> bool {
        self.waiting == 0
    }

    pub fn answers(&self) -> usize {
        self.readings.len()
    }

    /// Counts the readings that lie within the witnesses' bounds.
    pub fn tally(&self, held: Option<Clock>) -> Option<Tally> {
        self.tally_within(self.signed.clone()?, held)
    }

    /// Counts all that are not too early. It is for a network whose witnesses have fallen silent.
    pub fn tally_unbounded(&self, held: Option<Clock>) -> Option<Tally> {
        let least = self.signed.as_ref().map_or(Offset::MIN / 2, |signed| *signed.start());
        self.tally_within(least..=Offset::MAX / 2, held)
    }

    fn tally_within(&self, bounds: RangeInclusive<Offset>, held: Option<Clock>) -> Option<Tally> {
        let slack = micros(self.round / TOLERANCE);
        let widen = |one: &RangeInclusive<Offset>| one.start() - slack..=one.end() + slack;
        let bounds = widen(&bounds);
        let fits =
            |one: &&RangeInclusive<_>| one.end() >= bounds.start() && one.start() <= bounds.end();
        let counted: Vec<_> = self.readings.iter().filter(fits).collect();
        let at = |point| Vec::from_iter(counted.iter().filter(|one| widen(one).contains(&point)));
        let agreeing = counted.iter().map(|one| at(one.start() - slack)).max_by_key(Vec::len)?;
        let least = agreeing.iter().map(|one| one.start() - slack).max()?;
        let most = agreeing.iter().map(|one| one.end() + slack).min()?;
        // A slow reply says little, so a clock that agrees with it stays where it is.
        let value = |one: &&&RangeInclusive<Offset>| {
            let agreed = held.map(|clock| clock.offset).filter(|held| one.contains(held));
            agreed.unwrap_or(one.start().midpoint(*one.end()))
        };
        let mut values: Vec<_> = agreeing.iter().map(value).collect();
        values.sort_unstable();
        let offset = values[values.len() / 2].clamp(least, most);
        let clock = Clock { offset, round: self.round };
        Some(Tally { clock, agreeing: agreeing.len(), counted: counted.len() })
    }
}

/// Notices that the device's date was set, or that it was stopped with its steady clock, as a virtual
/// machine can be.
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

    /// Each reply has its delay, its reading and its bulletins' time, all in milliseconds.
    fn tally(replies: &[(u64, u64, Option<u64>)]) -> Option<(Round, usize, usize)> {
        let after = |delay| Steady(Duration::from_millis(5000 + delay));
        let mut survey = Survey::new(replies.len(), &Params::default(), after(0));
        for (delay, time, signed) in replies {
            survey.note(Some(*time), *signed, after(*delay));
        }
        survey.tally(None).map(|one| (one.clock.round(after(0)), one.agreeing, one.counted))
    }

    #[test]
    fn one_honest_server_outweighs_any_number_that_lie_by_days_or_replay_old_bulletins() {
        let honest = (0, 402_000, Some(399_000));
        for lie in [(0, u64::MAX, Some(399_000)), (0, 42_000, Some(41_000))] {
            assert_eq!(tally(&[lie, lie, lie, honest, lie]), Some((Round(100), 1, 1)));
        }
    }

    #[test]
    fn readings_without_bulletins_give_no_time() {
        assert_eq!(tally(&[(0, 402_000, None); 7]), None);
    }

    #[test]
    fn slow_replies_agree_and_a_lie_of_one_round_does_not() {
        let slow = [0, 900, 1900].map(|delay| (delay, 402_000 + delay, Some(399_000)));
        assert_eq!(tally(&slow), Some((Round(100), 3, 3)));
        assert_eq!(tally(&[&slow[..], &[(0, 406_000, None)]].concat()), Some((Round(100), 3, 4)));
    }
}
