//! The three clocks.
//!
//! A running node reads its clock at least once a tick. So any longer gap between two readings is
//! time in which it wasn't listening, whether it was stopped, swapped out or stuck on its disk,
//! and the awake clock leaves it out.

use std::time::{Duration, Instant, SystemTime};

use lanternwire_machine::{Now, Steady, Wall};

pub struct Clock {
    start: Instant,
    longest_step: Duration,
    now: Now,
    paused: bool,
}

impl Clock {
    pub fn new(tick: Duration) -> Self {
        let longest_step = tick + tick / 2;
        Self { start: Instant::now(), longest_step, now: Now::default(), paused: false }
    }

    pub fn read(&mut self) -> Now {
        let steady = Steady(self.start.elapsed());
        let step = steady - self.now.steady;
        self.paused |= step > self.longest_step;
        let wall = Wall(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        self.now = Now { steady, awake: self.now.awake + step.min(self.longest_step), wall };
        self.now
    }

    /// Whether a reading has followed a pause since this was last asked.
    pub fn take_pause(&mut self) -> bool {
        std::mem::take(&mut self.paused)
    }
}
