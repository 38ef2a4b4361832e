//! The two things about a run that its plan can't know in advance.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lanternwire_machine::Wall;

/// Set by whoever runs the machines, and read by them. Clones share one state.
#[derive(Clone, Debug, Default)]
pub struct Cue(Arc<(OnceLock<Wall>, AtomicBool)>);

impl Cue {
    /// Fixes time 0, by the true wall clock. Only the first call counts.
    pub fn start_at(&self, zero: Wall) {
        self.0.0.get_or_init(|| zero);
    }

    /// From now on phones take no more slots, and only finish what is in flight.
    pub fn close(&self) {
        self.0.1.store(true, Ordering::Relaxed);
    }

    pub fn zero(&self) -> Option<Wall> {
        self.0.0.get().copied()
    }

    /// The time since time 0, once that has come.
    pub fn time(&self, now: Wall) -> Option<Duration> {
        now.0.checked_sub(self.zero()?.0)
    }

    pub fn is_closed(&self) -> bool {
        self.0.1.load(Ordering::Relaxed)
    }
}
