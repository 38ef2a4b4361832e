//! Hides from an observer of the desk's links how long a tip takes to open and to store.
//!
//! The desk sends only on a beat, and writes to its disk only just after one. Whatever it does
//! between two beats then shows in no packet's time.

use lanternwire_machine::{Duration, Steady};
use lanternwire_protocol::Params;

const BEATS_A_ROUND: u32 = 16;

#[derive(Default)]
pub(crate) struct Beat {
    next: Option<Steady>,
    phase: Phase,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Phase {
    Send,
    Write,
    #[default]
    Wait,
}

impl Beat {
    /// What this poll is for, and the time until the next.
    pub(crate) fn advance(&mut self, params: &Params, now: Steady) -> (Phase, Duration) {
        let (next, length) = (self.next.get_or_insert(now), params.round() / BEATS_A_ROUND);
        self.phase = match self.phase {
            Phase::Send => Phase::Write,
            _ if now >= *next => Phase::Send,
            Phase::Write | Phase::Wait => Phase::Wait,
        };
        if self.phase != Phase::Send {
            return (self.phase, (*next).max(now) - now);
        }
        // A late beat moves no later one.
        let late = (now - *next).as_nanos() % length.as_nanos();
        *next = now + (length - Duration::from_nanos(late as u64));
        (Phase::Send, Duration::ZERO)
    }

    pub(crate) fn may_write(&self) -> bool {
        self.phase == Phase::Write
    }
}
