//! The round clock: a monotonic clock, steered by the median of the witnesses' times.
//!
//! The wall clock is read once, at the start, so a step in it moves no round. A witness that starts
//! takes the time from those that kept running before it trusts that reading. No reading is ever
//! evidence.

use std::collections::BTreeMap;

use lanternwire_machine::{Disk, Duration, Io, NodeId, Now, Steady};
use lanternwire_protocol::{Network, Round};
use lanternwire_store::snapshot;

/// The clock corrects itself by at most this fraction of the time that passes.
const SLEW: i64 = 8;
/// An [`OwnTime`] follows its wall clock by at most this fraction: 500 parts in a million.
const OWN_SLEW: i64 = 2000;
/// A sample counts for this many rounds.
const FRESH_ROUNDS: i64 = 4;
/// A server waits this many rounds after a start to be told the time.
const SETTLE_ROUNDS: i64 = 2;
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
    /// The reading at the last correction.
    floor: i64,
    /// When the last correction was made, if any was.
    steered: Option<i64>,
    booted: i64,
    majority: usize,
    /// For each seat, the offset that it implies and when it was heard.
    samples: BTreeMap<usize, (i64, i64)>,
    /// Until it is locked, the offset that each placed relay's ping implies.
    reminders: BTreeMap<NodeId, i64>,
    /// Whether most of the placed relays have agreed on the time.
    reminded: bool,
}

/// The time that a witness tells. While it is within a round of the network's it depends on no
/// other witness, so that liars can't lead the median away a little each round.
#[derive(Clone, Debug)]
pub struct OwnTime {
    offset: i64,
    read: i64,
}

fn micros(time: Duration) -> i64 {
    i64::try_from(time.as_micros()).unwrap_or(i64::MAX).min(i64::MAX / 4)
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
    pub fn new(network: &Network, now: Now) -> Self {
        Self {
            start: micros(Duration::from_millis(network.start_ms)),
            round: micros(network.params.round()),
            offset: micros(now.wall.0) - micros(now.steady.0),
            floor: 0,
            steered: None,
            booted: micros(now.steady.0),
            majority: network.seats.len() / 2 + 1,
            samples: BTreeMap::new(),
            reminders: BTreeMap::new(),
            reminded: false,
        }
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
        let begins = i64::try_from(round.0).unwrap_or(i64::MAX).saturating_mul(self.round);
        duration(begins.saturating_add(self.start) - self.reading(micros(now.steady.0)))
    }

    /// The round in which this process started, by the clock as it is now set.
    pub fn round_at_start(&self) -> Round {
        self.round_of(duration(self.booted + self.offset - self.start))
    }

    /// Whether a majority has ever agreed on the time. The first time they do, the clock steps.
    pub fn is_locked(&self) -> bool {
        self.steered.is_some()
    }

    /// Whether it is locked, or has waited two rounds for that and runs on the wall clock's word.
    pub fn is_settled(&self, now: Now) -> bool {
        self.is_locked() || micros(now.steady.0) - self.booted >= SETTLE_ROUNDS * self.round
    }

    /// How far the wall clock is ahead of the network's time, in milliseconds.
    pub fn wall_error_ms(&self, now: Now) -> i64 {
        (micros(now.wall.0) - self.reading(micros(now.steady.0))) / 1000
    }

    /// Takes a seat's `time`, in microseconds since 1970, in answer to a question sent at `sent`.
    pub fn hear(&mut self, seat: usize, sent: Steady, time: u64, now: Now) {
        let (sent, at) = (micros(sent.0), micros(now.steady.0));
        // A slow answer, or one read after a pause, says little about the present.
        if !(0..=self.round.max(500_000) / 2).contains(&(at - sent)) {
            return;
        }
        let told = micros(Duration::from_micros(time));
        self.samples.insert(seat, (told - sent.midpoint(at), at));
        self.samples.retain(|_, (_, heard)| at - *heard <= FRESH_ROUNDS * self.round);
        if self.samples.len() >= self.majority {
            let offsets = self.samples.values().map(|sample| sample.0);
            let (median, agreeing) = median(offsets, self.round.max(AGREEMENT));
            self.steer(median, agreeing >= self.majority, at);
        }
    }

    /// Microseconds since 1970, once it is locked.
    pub(crate) fn tell(&self, now: Now) -> Option<u64> {
        self.is_locked().then(|| self.reading(micros(now.steady.0)).max(0).unsigned_abs())
    }

    /// Takes the `time` of one of the `placed` relays, which remember it when most witnesses have
    /// restarted. Their word replaces the wall clock's, and only witnesses lock the clock.
    pub(crate) fn remind(&mut self, relay: NodeId, placed: usize, time: u64, now: Now) {
        if self.is_locked() {
            return;
        }
        self.reminders.insert(relay, micros(Duration::from_micros(time)) - micros(now.steady.0));
        let (median, agreeing) = median(self.reminders.values().copied(), self.round);
        if 2 * agreeing > placed {
            (self.offset, self.reminded) = (median, true);
        }
    }

    /// It steps only when a majority of all seats agree: the median of the first few to answer
    /// may be a wrong clock's, and there is no stepping back.
    fn steer(&mut self, target: i64, agreed: bool, at: i64) {
        let error = target - self.offset;
        match self.steered {
            None if !agreed => return,
            None => self.offset = target,
            // The steady clock stood still, as it does in a suspended virtual machine.
            Some(_) if agreed && error > 2 * self.round => self.offset = target,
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
    pub fn new(now: Now) -> Self {
        Self { offset: micros(now.wall.0) - micros(now.steady.0), read: micros(now.steady.0) }
    }

    /// Microseconds since 1970, or `None` while the running network may yet correct the wall clock.
    pub fn tell(&mut self, clock: &RoundClock, is_running: bool, now: Now) -> Option<u64> {
        let waited = (micros(now.steady.0) - clock.booted) / clock.round;
        if clock.is_locked() || clock.reminded {
            if (clock.offset - self.offset).abs() > clock.round {
                self.offset = clock.offset;
            }
        } else if waited >= 2 * SETTLE_ROUNDS {
            // The witnesses disagree and nobody remembers. Setting their wall clocks must end that.
            *self = Self::new(now);
        } else if waited < SETTLE_ROUNDS && is_running {
            return None;
        }
        Some(self.read(now))
    }

    fn read(&mut self, now: Now) -> u64 {
        let steady = micros(now.steady.0);
        let most = (steady - self.read) / OWN_SLEW;
        self.read += most * OWN_SLEW;
        self.offset += (micros(now.wall.0) - steady - self.offset).clamp(-most, most);
        (steady + self.offset).max(0).unsigned_abs()
    }
}

/// How far the wall clock was ahead when last compared with the network's time. It outlives the
/// process, so that a wrong wall clock doesn't move rounds even if every witness restarts at once.
pub struct WallError(i64);

impl WallError {
    const FILE: &str = "wall-error";
    const VERSION: u16 = 1;

    pub fn load(disk: &mut dyn Disk) -> Self {
        Self(snapshot::load(disk, Self::FILE, Self::VERSION).ok().flatten().unwrap_or(0))
    }

    pub fn correct(&self, mut now: Now) -> Now {
        now.wall.0 = duration(micros(now.wall.0).saturating_sub(self.0.saturating_mul(1000)));
        now
    }

    /// Writes only when the error has moved by a quarter of a round.
    pub fn keep(&mut self, clock: &RoundClock, io: &mut Io) {
        let error = clock.wall_error_ms(io.now);
        if clock.is_locked()
            && error.abs_diff(self.0) > (clock.round / 4000).unsigned_abs()
            && snapshot::save(io.disk, Self::FILE, Self::VERSION, &error).is_ok()
        {
            self.0 = error;
        }
    }
}
