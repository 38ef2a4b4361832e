//! The time between slots, through which a host with a battery sleeps.

use lanternwire_machine::Steady;

use super::Phones;

impl Phones {
    /// Whether its app is on screen, or in a run.
    pub fn is_active(&self) -> bool {
        self.calendar.visit().is_some()
    }

    /// No slot is filled before this.
    pub fn next_slot(&self) -> Option<Steady> {
        self.calendar.next_slot(&self.view.clock?, self.view.params())
    }

    /// If nothing is in flight and nothing is to be fetched: when the host must poll again, however soon the
    /// last poll asked for that. It holds as of that poll, and no message affects it.
    pub fn lull(&self) -> Option<Steady> {
        let is_idle = !self.is_asking && self.in_flight() == 0 && self.view.is_settled();
        let next_slot = self.next_slot().filter(|_| is_idle)?;
        Some(self.flights.wake().map_or(next_slot, |at| at.min(next_slot)))
    }
}
