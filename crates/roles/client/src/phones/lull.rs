//! The time between slots, through which a host with a battery sleeps.

use lanternwire_machine::Steady;

use super::Phones;

impl Phones {
    /// If nothing is in flight and nothing is to be fetched: when the host must poll again, however soon the
    /// last poll asked for that. It holds as of that poll, and no message affects it.
    pub fn lull(&self) -> Option<Steady> {
        let is_idle = !self.is_asking && self.in_flight() == 0 && self.view.is_settled();
        let clock = self.view.clock.filter(|_| is_idle)?;
        let next_slot = self.calendar.next_slot(&clock, self.view.params())?;
        Some(self.flights.wake().map_or(next_slot, |at| at.min(next_slot)))
    }
}
