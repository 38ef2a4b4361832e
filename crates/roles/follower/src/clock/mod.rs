//! The round clock: a monotonic clock, steered by the median of the witnesses' times.
//!
//! A step in the wall clock moves no round. A server that starts goes by its wall clock only as
//! [`crate::wall`] allows. No reading is ever evidence.

use std::collections::BTreeMap;

use lanternwire_machine::{Duration, NodeId, Now, Steady};
use lanternwire_protocol::{Network, Round};

/// The clock corrects itself by at most this fraction of the time that passes.
const SLEW: i64 = 8;
/// An [`OwnTime`] follows its wall clock by at most this fraction: 500 parts in a million.
const OWN_SLEW: i64 = 2000;
/// A sample counts for this many rounds.
const FRESH_ROUNDS: i64 = 4;
/// A server waits this many rounds after a start to be told the time.
pub(crate) const SETTLE_ROUNDS: u64 = 2;
/// A change in the time is great if it is over this many microseconds: a day.
pub(crate) const GREAT_LEAP: i64 = 86_400_000_000;
/// Samples agree if they are this many microseconds from their median, or a round if that is more.
const AGREEMENT: i64 = 5_000_000;

/// The network's time as one node knows it. Once locked, it never runs backwards.
#[derive(Clone, Debug)]
pub struct RoundClock {
    /// All in microseconds.
    start: i64,
    round: i64,
    /// Time since 1970, less the steady clock.
    offset: i64,
    /// The offset that its last step gave it, if it is locked.
    stepped: Option<i64>,
    /// All that it has stepped over since it was locked.
    skipped: i64,
    /// The reading at the last correction.
    floor: i64,
    /// When the last correction was made, if any was.
    steered: Option<i64>,
    booted: i64,
    majority: usize,
    /// When it was locked, or last made a great leap.
    leapt: i64,
    /// For each seat, the offset that it implies, when it was heard, and whether its time is unbroken.
    samples: BTreeMap<usize, (i64, i64, bool)>,
    /// While it is unlocked or behind its wall clock, the offset that each placed relay's ping implies, and when.
    reminders: BTreeMap<NodeId, (i64, i64)>,
    /// Whether most of the placed relays have agreed on the time.
    reminded: bool,
    /// Whether the wall clock has been believed, for want of better.
    believed: bool,
    /// When the newest directory with cascades starts. A cascade's worth of relays kept that time.
    vouched: Option<i64>,
    astray: bool,
}

/// The time that a witness tells. While it is within a round of the network's it depends on no
/// other witness, so that liars can't lead the median away a little each round.
#[derive(Clone, Debug, Default)]
pub(crate) struct OwnTime {
    offset: i64,
    read: i64,
}

pub(crate) fn micros(time: Duration) -> i64 {
    i64::try_from(time.as_micros()).unwrap_or(i64::MAX).min(i64::MAX / 4)
}

/// Time since 1970 by the wall clock, less the steady clock.
pub(crate) fn wall_offset(now: Now) -> i64 {
    micros(now.wall.0) - micros(now.steady.0)
}

fn duration(micros: i64) -> Duration {
    Duration::from_micros(micros.max(0).unsigned_abs())
}

/// The median of one or more offsets, and how many are `within` that much of it.
fn median(offsets: impl Iterator<Item = i64>, within: i64) -> (i64, usize) {
    let mut offsets: Vec<i64> = offsets.collect();
    offsets.sort_unstable();
    let median = offsets[offsets.len() / 2];
    (median, offsets.iter().filter(|offset| (*offset - median).abs() <= within).count())
}

impl RoundClock {
    pub(crate) fn new(network: &Network, majority: usize, now: Now) -> Self {
        Self {
            start: micros(Duration::from_millis(network.start_ms())),
            round: micros(network.round()),
            offset: wall_offset(now),
            stepped: None,
            skipped: 0,
            floor: 0,
            steered: None,
            leapt: 0,
            booted: micros(now.steady.0),
            majority,
            samples: BTreeMap::new(),
            reminders: BTreeMap::new(),
            reminded: false,
            believed: false,
            vouched: None,
            astray: false,
        }
    }

    /// Follows a change of seats, which may have moved the others up the list.
    pub(crate) fn change_seats(&mut self, majority: usize) {
        self.samples.clear();
        self.majority = majority;
    }

    /// Time since round 0 began.
    pub fn time(&self, now: Now) -> Duration {
        duration(self.reading(micros(now.steady.0)) - self.start)
    }

    /// The same, once it is locked.
    pub fn agreed(&self, now: Now) -> Option<Duration> {
        self.is_locked().then(|| self.time(now))
    }

    pub fn round(&self, now: Now) -> Round {
        self.round_of(self.time(now))
    }

    /// How long it is until `round` begins. Zero once it has.
    pub fn until(&self, round: Round, now: Now) -> Duration {
        duration(self.start + self.span(round.0) - self.reading(micros(now.steady.0)))
    }

    /// The round in which this process started. Corrections of under a quarter of a round don't move
    /// it, since a relay has told others by then, and signs nothing in a round's first half.
    pub fn round_at_start(&self) -> Round {
        let first = self.stepped.filter(|first| (self.offset - first).abs() < self.round / 4);
        self.round_of(duration(self.booted + first.unwrap_or(self.offset) - self.start))
    }

    /// For how long in all this machine's clocks have stood still, as far as others have shown it.
    pub fn skipped(&self) -> Duration {
        duration(self.skipped)
    }

    /// Whether a majority has ever agreed on the time. The first time they do, the clock steps.
    pub fn is_locked(&self) -> bool {
        self.steered.is_some()
    }

    /// Whether a server may work by it: it is locked, or runs on the word of relays or of a wall
    /// clock that has been believed. Nothing is erased on that word.
    pub fn is_settled(&self, _: Now) -> bool {
        self.is_told() || self.believed
    }

    /// Whether it refuses the witnesses' time, as too great a leap. A relay can't serve meanwhile.
    pub fn is_astray(&self) -> bool {
        self.astray
    }

    /// Whether it has been locked for a day, and made no great leap in that time.
    pub(crate) fn has_run_a_day(&self, now: Now) -> bool {
        self.is_locked() && micros(now.steady.0) - self.leapt > GREAT_LEAP
    }

    /// Notes the round in which a directory with cascades starts.
    pub(crate) fn vouch(&mut self, starts: Round) {
        self.vouched = Some(self.start + self.span(starts.0));
    }

    /// Whether it heeds [`Self::remind`].
    pub(crate) fn wants_reminding(&self, now: Now) -> bool {
        !self.is_locked() || wall_offset(now) - self.offset > self.round
    }

    /// Whether witnesses or relays have set it.
    pub(crate) fn is_told(&self) -> bool {
        self.is_locked() || self.reminded
    }

    /// Sets a clock that isn't settled. It then is, if the offset has been `believed`.
    pub(crate) fn set(&mut self, offset: i64, believed: bool) {
        (self.offset, self.believed) = (offset, believed);
    }

    /// The offset at which `round` would be beginning now.
    pub(crate) fn offset_of(&self, round: Round, now: Now) -> i64 {
        self.start + self.span(round.0) - micros(now.steady.0)
    }

    pub(crate) fn uptime(&self, now: Now) -> i64 {
        micros(now.steady.0) - self.booted
    }

    pub(crate) fn span(&self, rounds: u64) -> i64 {
        i64::try_from(rounds).unwrap_or(i64::MAX).saturating_mul(self.round).min(i64::MAX / 4)
    }

    pub(crate) fn rounds_in(&self, micros: i64) -> u64 {
        (micros / self.round).unsigned_abs()
    }

    /// How far the wall clock is ahead of the network's time, in milliseconds.
    pub fn wall_error_ms(&self, now: Now) -> i64 {
        (micros(now.wall.0) - self.reading(micros(now.steady.0))) / 1000
    }

    /// Takes a seat's `time`, in microseconds since 1970, in answer to a question sent at `sent`.
    pub fn hear(&mut self, seat: usize, sent: Steady, time: u64, is_unbroken: bool, now: Now) {
        let (sent, at) = (micros(sent.0), micros(now.steady.0));
        // A slow answer, or one read after a pause, says little about the present.
        if !(0..=self.longest_trip()).contains(&(at - sent)) {
            return;
        }
        let told = micros(Duration::from_micros(time));
        self.samples.insert(seat, (told - sent.midpoint(at), at, is_unbroken));
        self.samples.retain(|_, (_, heard, _)| at - *heard <= FRESH_ROUNDS * self.round);
        if self.samples.len() >= self.majority {
            let offsets = self.samples.values().map(|sample| sample.0);
            let (median, agreeing) = median(offsets, self.round.max(AGREEMENT));
            self.steer(median, agreeing >= self.majority, now);
        }
    }

    /// A sample is out by half of this at most.
    fn longest_trip(&self) -> i64 {
        self.round.max(500_000) / 2
    }

    /// Microseconds since 1970, once it is locked.
    pub(crate) fn tell(&self, now: Now) -> Option<u64> {
        self.is_locked().then(|| self.reading(micros(now.steady.0)).max(0).unsigned_abs())
    }

    /// Takes the `time` of one of the `placed` relays, which remember it when most witnesses have
    /// restarted. Their word replaces the wall clock's, and only witnesses lock the clock.
    ///
    /// They also remember it when most witnesses have been suspended. A locked clock steps forward
    /// as far as both they and its wall clock bear out.
    pub(crate) fn remind(&mut self, relay: NodeId, placed: usize, time: u64, now: Now) {
        let at = micros(now.steady.0);
        self.reminders.insert(relay, (micros(Duration::from_micros(time)) - at, at));
        if self.is_locked() {
            self.reminders.retain(|_, (_, heard)| at - *heard <= FRESH_ROUNDS * self.round);
        }
        let (median, agreeing) = median(self.reminders.values().map(|one| one.0), self.round);
        if 2 * agreeing <= placed {
            return;
        }
        let borne_out = median.min(wall_offset(now));
        if !self.is_locked() {
            (self.offset, self.reminded) = (median, true);
        } else if borne_out - self.offset > self.round {
            self.step(borne_out, at);
        }
    }

    fn step(&mut self, offset: i64, at: i64) {
        if !self.is_locked() || offset - self.offset > GREAT_LEAP {
            self.leapt = at;
        }
        if self.is_locked() {
            self.skipped = self.skipped.saturating_add(offset - self.offset);
        }
        (self.offset, self.stepped) = (offset, Some(offset));
    }

    /// It steps only when a majority of all seats agree: the median of the first few to answer
    /// may be a wrong clock's, and there is no stepping back.
    fn steer(&mut self, target: i64, agreed: bool, now: Now) {
        let (error, at) = (target - self.offset, micros(now.steady.0));
        let is_great = |change: i64| change.abs() > GREAT_LEAP;
        // After a long pause both of this server's own clocks are behind. A directory bears the
        // witnesses out, and so does their having lived through that time.
        let unbroken = self.samples.values().filter(|one| one.2 && !is_great(one.0 - target));
        let is_vouched = error > 0
            && (unbroken.count() >= self.majority
                || self.vouched.is_some_and(|then| !is_great(target + at - then)));
        self.astray = self.is_locked()
            && is_great(error)
            && is_great(target - wall_offset(now))
            && !is_vouched;
        let mut told = Vec::from_iter(self.samples.values().map(|sample| sample.0));
        told.sort_unstable();
        let borne_out = told[told.len() - self.majority];
        match self.steered {
            None if !agreed => return,
            None => self.step(target, at),
            Some(_) if self.astray => return,
            // The steady clock stood still, as it does in a suspended virtual machine. While it
            // slewed, a relay would be too late for each round.
            Some(_) if agreed && borne_out - self.offset > self.longest_trip() => {
                self.step(borne_out, at);
            }
            Some(last) => {
                self.floor = self.reading(at);
                let most = (at - last).min(self.round) / SLEW;
                self.offset += error.clamp(-most, most);
            }
        }
        self.steered = Some(at);
    }

    fn reading(&self, steady: i64) -> i64 {
        (steady + self.offset).max(self.floor)
    }

    fn round_of(&self, time: Duration) -> Round {
        Round((micros(time) / self.round).unsigned_abs())
    }
}

impl OwnTime {
    /// Microseconds since 1970: the running network's time, or else that of a `believed` wall clock.
    pub(crate) fn tell(
        &mut self,
        clock: &RoundClock,
        believed: Option<i64>,
        now: Now,
    ) -> Option<u64> {
        if clock.is_told() {
            if (clock.offset - self.offset).abs() > clock.round {
                *self = Self { offset: clock.offset, read: micros(now.steady.0) };
            }
        } else {
            *self = Self { offset: believed?, read: micros(now.steady.0) };
        }
        Some(self.read(now))
    }

    fn read(&mut self, now: Now) -> u64 {
        let steady = micros(now.steady.0);
        let most = (steady - self.read) / OWN_SLEW;
        self.read += most * OWN_SLEW;
        self.offset += (wall_offset(now) - self.offset).clamp(-most, most);
        (steady + self.offset).max(0).unsigned_abs()
    }
}

#[cfg(test)]
mod tests;
