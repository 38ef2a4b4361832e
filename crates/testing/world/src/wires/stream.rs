//! One direction of a TCP connection, as far as it decides when bytes arrive.
//!
//! The sender keeps twice its best recent delivery rate on its way, as BBR does. It sends a lost
//! segment again once a later one is acknowledged. If none is, it sends only the first, on a timer
//! that doubles. Frames come out in order.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_machine::Duration;
use lanternwire_transport::freight::STREAM_WINDOW;

/// What one IP packet holds, and its headers.
const PAYLOAD: usize = 1448;
const HEADERS: usize = 52;

const FIRST_WINDOW: usize = 10 * PAYLOAD;

/// The round trips for which the best rate is believed.
const MEMORY_TRIPS: u32 = 10;

/// Linux's first waits for the answer to an opening, and beyond a round trip for any other.
const OPENING_WAIT: Duration = Duration::from_secs(1);
const LEAST_WAIT: Duration = Duration::from_millis(200);

/// How long a sender waits at most before it sends again, and before it gives its connection up.
#[derive(Clone, Copy)]
pub struct Patience {
    pub resending: Duration,
    pub in_all: Duration,
}

pub struct Stream<T> {
    state: State,
    patience: Patience,
    trip: Duration,
    /// Each with the offset at which it ends.
    frames: VecDeque<(usize, T)>,
    /// Offsets: what has been queued, what has been sent, and what has come without a gap.
    queued: usize,
    sent: usize,
    arrived: usize,
    /// Segments that have come after a gap, from start to end.
    early: BTreeMap<usize, usize>,
    acknowledged: usize,
    /// With the time at which it was last measured.
    window: (usize, Duration),
    /// The pace allows the next segment then.
    free_at: Duration,
    /// By their starts.
    lost: BTreeMap<usize, Segment>,
    /// How many segments have been sent, and the number of the newest that is acknowledged.
    count: u64,
    newest: u64,
    /// When the silence began, when the timer was last set, and how often it has run out since.
    heard: Duration,
    timed: Duration,
    timeouts: u32,
}

#[derive(Clone, Copy, PartialEq)]
pub enum State {
    New,
    Opening,
    Open,
}

/// A burst of IP packets, which pass or are lost together. An empty one opens the connection.
#[derive(Clone, Copy)]
pub struct Segment {
    start: usize,
    len: usize,
    number: u64,
    is_resent: bool,
    sent_at: Duration,
    /// What had been acknowledged when it was sent.
    acknowledged: usize,
    /// Whether half the window was in use, so that it measures the path and not the sender.
    is_pressed: bool,
}

pub enum Next {
    Send(Segment),
    Wait(Duration),
    Nothing,
    GiveUp,
}

impl Segment {
    pub fn opens(&self) -> bool {
        self.len == 0
    }

    pub fn wire_bytes(&self) -> usize {
        self.len + self.len.div_ceil(PAYLOAD).max(1) * HEADERS
    }
}

impl<T> Stream<T> {
    pub fn new(state: State, trip: Duration, patience: Patience) -> Self {
        Self {
            state,
            patience,
            trip: trip.max(Duration::from_millis(1)),
            frames: VecDeque::new(),
            queued: 0,
            sent: 0,
            arrived: 0,
            early: BTreeMap::new(),
            acknowledged: 0,
            window: (FIRST_WINDOW, Duration::ZERO),
            free_at: Duration::ZERO,
            lost: BTreeMap::new(),
            count: 0,
            newest: 0,
            heard: Duration::ZERO,
            timed: Duration::ZERO,
            timeouts: 0,
        }
    }

    pub fn is_open(&self) -> bool {
        self.state == State::Open
    }

    /// The bytes that the receiver has yet to read.
    pub fn backlog(&self) -> usize {
        self.queued - self.arrived
    }

    pub fn push(&mut self, len: usize, frame: T) {
        self.queued += len;
        self.frames.push_back((self.queued, frame));
    }

    pub fn next(&mut self, now: Duration) -> Next {
        let timer = self.timer();
        if timer.is_some_and(|at| at <= now) {
            if now >= self.heard + self.patience.in_all {
                return Next::GiveUp;
            }
            (self.timed, self.timeouts) = (now, self.timeouts + 1);
            let (_, first) = self.lost.pop_first().expect("only a loss sets the timer");
            return self.send(Segment { is_resent: true, ..first }, now);
        }
        let (window, flying) = (self.window.0, self.sent - self.acknowledged);
        let missed = self.lost.values().find(|one| one.number < self.newest).copied();
        let has_more = missed.is_some() || self.sent < self.queued && flying < window;
        let len = match (self.state, missed) {
            (State::New, _) => 0,
            _ if !self.is_open() || !has_more || self.timeouts > 1 => {
                return timer.map_or(Next::Nothing, Next::Wait);
            }
            _ if flying >= FIRST_WINDOW && now < self.free_at => {
                return Next::Wait(timer.map_or(self.free_at, |at| at.min(self.free_at)));
            }
            (_, Some(missed)) => {
                self.lost.remove(&missed.start);
                return self.send(Segment { is_resent: true, ..missed }, now);
            }
            _ => (self.queued - self.sent).min((window / 8).clamp(4 * PAYLOAD, 64 << 10)),
        };
        if len == 0 {
            self.state = State::Opening;
        }
        if flying == 0 {
            (self.heard, self.timed) = (now, now);
        }
        let (start, acknowledged, is_pressed) =
            (self.sent, self.acknowledged, 2 * flying >= window);
        self.sent += len;
        let (number, is_resent, sent_at) = Default::default();
        self.send(Segment { start, len, number, is_resent, sent_at, acknowledged, is_pressed }, now)
    }

    fn send(&mut self, segment: Segment, now: Duration) -> Next {
        self.count += 1;
        self.free_at = now + self.trip.mul_f64(segment.len as f64 / self.window.0 as f64);
        Next::Send(Segment { number: self.count, sent_at: now, ..segment })
    }

    pub fn lose(&mut self, segment: Segment) {
        self.lost.insert(segment.start, segment);
    }

    /// When it runs out, if anything is lost. On an open connection the first time is only a probe,
    /// which neither doubles the wait nor holds back new bytes.
    pub fn timer(&self) -> Option<Duration> {
        let wait = match self.state {
            State::Open => (self.trip + LEAST_WAIT) * (1 << (self.timeouts.clamp(1, 16) - 1)),
            _ => OPENING_WAIT * (1 << self.timeouts.min(16)),
        };
        let at = self.timed + wait.min(self.patience.resending);
        (!self.lost.is_empty()).then_some(at.min(self.heard + self.patience.in_all))
    }

    /// Returns the frames that are now whole.
    pub fn receive(&mut self, segment: Segment) -> Vec<T> {
        self.early.insert(segment.start, segment.start + segment.len);
        while let Some(end) = self.early.remove(&self.arrived) {
            self.arrived = end;
        }
        let whole = self.frames.partition_point(|(end, _)| *end <= self.arrived);
        self.frames.drain(..whole).map(|(_, frame)| frame).collect()
    }

    pub fn acknowledge(&mut self, segment: Segment, now: Duration) {
        self.state = State::Open;
        self.acknowledged += segment.len;
        self.newest = self.newest.max(segment.number);
        (self.heard, self.timed, self.timeouts) = (now, now, 0);
        let trips = (now - segment.sent_at).div_duration_f64(self.trip).max(1.0);
        let measured = (2.0 * (self.acknowledged - segment.acknowledged) as f64 / trips) as usize;
        let is_stale = segment.is_pressed && now > self.window.1 + MEMORY_TRIPS * self.trip;
        if !segment.is_resent && (measured >= self.window.0 || is_stale) {
            self.window = (measured.clamp(FIRST_WINDOW, STREAM_WINDOW), now);
        }
    }
}
