//! One direction of a TCP connection, as far as it decides when bytes arrive.
//!
//! The sender keeps twice its best recent delivery rate on its way, as BBR does. It sends a lost
//! segment again, and frames come out in order.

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

pub struct Stream<T> {
    state: State,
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
    pub losses: u32,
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
    pub fn new(state: State, trip: Duration) -> Self {
        Self {
            state,
            trip: trip.max(Duration::from_millis(1)),
            frames: VecDeque::new(),
            queued: 0,
            sent: 0,
            arrived: 0,
            early: BTreeMap::new(),
            acknowledged: 0,
            window: (FIRST_WINDOW, Duration::ZERO),
            free_at: Duration::ZERO,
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
        let (window, flying) = (self.window.0, self.sent - self.acknowledged);
        let len = match self.state {
            State::New => 0,
            State::Opening => return Next::Nothing,
            State::Open if self.sent == self.queued || flying >= window => return Next::Nothing,
            State::Open if flying >= FIRST_WINDOW && now < self.free_at => {
                return Next::Wait(self.free_at);
            }
            State::Open => (self.queued - self.sent).min((window / 8).clamp(4 * PAYLOAD, 64 << 10)),
        };
        if len == 0 {
            self.state = State::Opening;
        }
        let (start, acknowledged, is_pressed) =
            (self.sent, self.acknowledged, 2 * flying >= window);
        self.sent += len;
        self.free_at = now + self.trip.mul_f64(len as f64 / window as f64);
        Next::Send(Segment { start, len, losses: 0, sent_at: now, acknowledged, is_pressed })
    }

    /// Returns the segment to send in place of a lost one, and when.
    pub fn lose(&self, lost: Segment) -> (Duration, Segment) {
        let wait = match lost.losses.min(6) {
            losses if lost.opens() => OPENING_WAIT * (1 << losses),
            // The segments behind it show the gap.
            0 | 1 if lost.is_pressed => 2 * self.trip,
            losses => (self.trip + LEAST_WAIT) * (1 << losses),
        };
        let (sent_at, losses) = (lost.sent_at + wait, lost.losses + 1);
        (sent_at, Segment { sent_at, losses, ..lost })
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
        let trips = (now - segment.sent_at).div_duration_f64(self.trip).max(1.0);
        let measured = (2.0 * (self.acknowledged - segment.acknowledged) as f64 / trips) as usize;
        let is_stale = segment.is_pressed && now > self.window.1 + MEMORY_TRIPS * self.trip;
        if segment.losses == 0 && (measured >= self.window.0 || is_stale) {
            self.window = (measured.clamp(FIRST_WINDOW, STREAM_WINDOW), now);
        }
    }
}
