//! The time between slots, through which a host with a battery sleeps.

use lanternwire_machine::Steady;

use super::Phones;

/// A time in which nothing is in flight, and nothing is to be fetched.
#[derive(Clone, Copy)]
pub struct Lull {
    /// When the host must poll again, however soon the last poll asked for that.
    pub ends: Steady,
    /// No slot begins before this.
    pub next_slot: Steady,
}

impl Phones {
    /// Holds as of the last poll. No message affects it.
    pub fn lull(&self) -> Option<Lull> {
        let is_idle = !self.is_asking && self.in_flight() == 0 && self.view.is_settled();
        let clock = self.view.clock.filter(|_| is_idle)?;
        let next_slot = self.calendar.next_slot(&clock, self.view.params())?;
        Some(Lull {
            ends: self.flights.wake().map_or(next_slot, |at| at.min(next_slot)),
            next_slot,
        })
    }
}
