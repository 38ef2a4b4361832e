//! What a sender knows of the way to one peer, from the echoes of its probes.
//!
//! A peer is held back only by the delay that it reports itself, so a slow or lying peer holds
//! back no other.

use std::collections::VecDeque;
use std::time::Duration;

use crate::freight::Mark;
use crate::throughput::Throughput;

/// The longest queue that a sender keeps up, when the pace alone doesn't shorten it.
const QUEUE: Duration = Duration::from_millis(50);

/// How long an echo tells of the queue.
const FRESH: Duration = Duration::from_millis(250);

/// Over so short a round trip TCP learns of a queue before it overflows, and nothing is paced.
const NEAR: Duration = Duration::from_millis(4);

/// The round trip that is assumed until one is measured, and the longest that is believed.
const FAR: Duration = Duration::from_millis(400);

/// How much later than a round trip an echo may come before the sender stops.
const OVERDUE: Duration = Duration::from_millis(150);

/// The least delays are forgotten at one part in this many, which is more than clocks drift.
const DRIFT: u32 = 2000;

/// While pieces take side connections, the main one measures the queue this often.
const SOUNDING_GAP: Duration = Duration::from_millis(20);

/// Small messages are followed by a probe this seldom.
const PROBE_GAP: Duration = Duration::from_secs(1);

/// A probe with no echo after this long is taken for lost.
const LOST: Duration = Duration::from_secs(5);

/// A piece that has been lost once is echoed in under this many round trips.
const STALLED_TRIPS: u32 = 3;

/// Pieces that wait behind a loss leave room for others, up to this many round trips' worth.
const REPAIR_TRIPS: u32 = 2;

/// Asks for an [`Echo`] at once. Nobody who has not read it can guess it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Probe(pub u64);

/// A probe, and when it came by the receiver's own clock, in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Echo(pub Probe, pub u64);

#[derive(Default)]
pub struct Path {
    /// Each with the bytes that were in flight once it had gone.
    flying: VecDeque<(Flight, usize)>,
    pub(crate) flying_bytes: usize,
    probed: Option<Duration>,
    sounded: Duration,
    /// When the newest probe that has been echoed was sent. The line is first come, first served,
    /// so whatever went before that is waiting in its own connection, most likely behind a loss.
    passed: Duration,
    least: Option<Least>,
    pub(crate) queue: Queue,
    /// The wait that the last echo on the main connection met on its way back.
    pub(crate) lag: Duration,
    /// Set while that is over [`QUEUE`]: the bytes in flight that would bring it down.
    window: Option<usize>,
    pub(crate) throughput: Throughput,
}

/// The bytes that a probe follows.
#[derive(Clone, Copy)]
pub(crate) struct Flight {
    pub probe: Probe,
    pub sent: Duration,
    pub bytes: usize,
    pub trial: u64,
    /// Whether the node had been sending nothing.
    pub after_pause: bool,
    /// A side connection may be holding its bytes back, so their delay says nothing of a queue.
    pub side: Option<usize>,
    /// Where they belong, if they are a piece.
    pub piece: Option<Mark>,
    /// The number of the last short message that went ahead of them on their connection.
    pub behind: u64,
}

/// The wait that a probe met on its way out.
#[derive(Clone, Copy, Default)]
pub(crate) struct Queue {
    pub len: Duration,
    stale_at: Duration,
}

/// The delays of the empty path.
#[derive(Clone, Copy)]
struct Least {
    round_trip: Duration,
    /// In microseconds, and with the difference between the two clocks.
    one_way: i128,
    at: Duration,
}

impl Probe {
    pub fn echo(self, now: Duration) -> Echo {
        Echo(self, now.as_micros() as u64)
    }
}

impl Queue {
    pub fn new(len: Duration, now: Duration) -> Self {
        Self { len, stale_at: now + FRESH }
    }

    pub fn at(self, now: Duration) -> Option<Duration> {
        (now < self.stale_at).then_some(self.len)
    }
}

impl Path {
    pub(crate) fn is_near(&self) -> bool {
        self.least.is_some_and(|least| least.round_trip < NEAR)
    }

    /// That of the empty path, once it is known.
    pub(crate) fn round_trip(&self) -> Option<Duration> {
        self.least.map(|least| least.round_trip)
    }

    /// The one to reckon with.
    pub(crate) fn trip(&self) -> Duration {
        self.round_trip().map_or(FAR, |trip| trip.min(FAR))
    }

    pub(crate) fn wants_sounding(&self, now: Duration) -> bool {
        self.flying.is_empty() || now >= self.sounded + SOUNDING_GAP
    }

    pub(crate) fn wants_probe(&self, now: Duration) -> bool {
        self.probed.is_none_or(|at| now >= at + PROBE_GAP)
    }

    /// Whether more may go, on a line of `rate` bytes a second. Somebody else's queue takes no more
    /// than three quarters of that.
    pub(crate) fn has_room(&mut self, rate: f64, now: Duration) -> bool {
        self.forget_lost(now);
        if self.flying.is_empty() {
            self.window = None;
        }
        let trip = self.trip();
        let [least, most] = [trip / 4, trip + OVERDUE].map(|time| rate * time.as_secs_f64());
        let overtaken = self.flying.iter().take_while(|(one, _)| one.sent < self.passed);
        let overtaken = overtaken.map(|(one, _)| one.bytes).sum::<usize>() as f64;
        let off_line = overtaken.min(rate * (trip * REPAIR_TRIPS).as_secs_f64());
        self.flying_bytes as f64 - off_line
            <= self.window.map_or(most, |one| (one as f64).clamp(least, most))
    }

    fn on_side(&self, side: impl Into<Option<usize>>) -> impl Iterator<Item = &Flight> {
        let side = side.into();
        self.flying.iter().map(|(one, _)| one).filter(move |one| one.side == side)
    }

    /// The side connection with the least on its way. Equal ones take turns.
    pub(crate) fn emptiest(&self, sides: usize, turn: usize) -> Option<usize> {
        let in_turn = (turn..turn + sides).map(|side| side % sides);
        in_turn.min_by_key(|side| self.on_side(*side).map(|one| one.bytes).sum::<usize>())
    }

    /// The pieces on side connections that have fallen behind while another has nothing to carry.
    pub(crate) fn stalled(&self, sides: usize, now: Duration) -> Vec<(Mark, usize)> {
        let has_idle = (0..sides).any(|side| self.on_side(side).next().is_none());
        let is_overdue = |one: &Flight| now > one.sent + self.trip() * STALLED_TRIPS + OVERDUE;
        let behind = (0..sides).filter(|side| has_idle && self.on_side(*side).any(is_overdue));
        behind.flat_map(|side| self.pieces_on(Some(side))).collect()
    }

    pub(crate) fn pieces_on(&self, side: Option<usize>) -> impl Iterator<Item = (Mark, usize)> {
        self.on_side(side).filter_map(|one| Some((one.piece?, one.bytes)))
    }

    /// When the oldest probe on a connection becomes overdue.
    pub(crate) fn overdue_at(&self, side: Option<usize>) -> Option<Duration> {
        Some(self.on_side(side).next()?.sent + self.trip() + OVERDUE)
    }

    pub(crate) fn is_held_up(&self, side: Option<usize>, now: Duration) -> bool {
        self.overdue_at(side).is_some_and(|at| at <= now)
    }

    /// The side connection with the least on its way, of those that are not held up.
    pub(crate) fn spare(&self, sides: usize, now: Duration) -> Option<usize> {
        let sound = (0..sides).filter(|side| !self.is_held_up(Some(*side), now));
        sound.min_by_key(|side| self.on_side(*side).map(|one| one.bytes).sum::<usize>())
    }

    fn forget_lost(&mut self, now: Duration) {
        while let Some((lost, _)) = self.flying.pop_front_if(|(one, _)| now > one.sent + LOST) {
            self.flying_bytes -= lost.bytes;
        }
    }

    /// No echo will come for the bytes that are in flight.
    pub(crate) fn lose_all(&mut self) {
        self.flying.retain(|(one, _)| one.bytes == 0);
        self.flying_bytes = 0;
    }

    pub(crate) fn launch(&mut self, flight: Flight) {
        self.forget_lost(flight.sent);
        if self.flying_bytes == 0 {
            self.throughput.begin(flight.sent);
        }
        self.flying_bytes += flight.bytes;
        self.probed = Some(flight.sent);
        self.sounded = if flight.side.is_some() { self.sounded } else { flight.sent };
        self.flying.push_back((flight, self.flying_bytes));
    }

    /// Returns what the echo is for, and how much longer than on an empty path that took to arrive.
    /// The first echo only shows the empty path.
    pub(crate) fn land(
        &mut self,
        Echo(probe, came): Echo,
        rate: f64,
        now: Duration,
    ) -> Option<(Flight, Duration)> {
        let (flight, all_bytes) =
            self.flying.remove(self.flying.iter().position(|(one, _)| one.probe == probe)?)?;
        self.flying_bytes -= flight.bytes;
        let round_trip = now.saturating_sub(flight.sent);
        let one_way = i128::from(came) - flight.sent.as_micros() as i128;
        let before = self.least.replace(Least { round_trip, one_way, at: now })?;
        // A peer that is only ever sent to behind others must not forget the empty path.
        let at = if flight.after_pause { now } else { before.at };
        let drift = at.saturating_sub(before.at) / DRIFT;
        let least = Least {
            round_trip: round_trip.min(before.round_trip + drift),
            one_way: one_way.min(before.one_way + drift.as_micros() as i128),
            at,
        };
        self.least = Some(least);
        // The round trip alone would count the queue that the echo met on its way back.
        let out = Duration::from_micros(u64::try_from(one_way - least.one_way).unwrap_or(u64::MAX));
        let delay = out.min(round_trip - least.round_trip);
        self.passed = self.passed.max(flight.sent);
        self.throughput.arrived(flight.bytes, flight.sent + delay, self.flying_bytes == 0);
        if flight.side.is_some() {
            return Some((flight, delay));
        }
        let queue = delay.saturating_sub(Duration::from_secs_f64(flight.bytes as f64 / rate));
        self.lag = round_trip - least.round_trip - delay;
        self.queue = Queue::new(queue, now);
        self.window = (queue > QUEUE).then(|| {
            let part = (round_trip - queue + QUEUE).div_duration_f64(round_trip);
            (all_bytes as f64 * part) as usize
        });
        Some((flight, delay))
    }
}
