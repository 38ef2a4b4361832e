//! The three clocks, from a worker's two.

use std::time::Duration;

use lanternwire_machine::{Now, Wall};
use web_time::{Instant, SystemTime};

/// A reading that is later than was planned by more than this follows a pause.
const SLACK: Duration = Duration::from_secs(1);

pub struct Clock {
    read_at: Instant,
    now: Now,
    /// How much longer the phone has chosen to wait.
    pub allowed: Duration,
}

impl Clock {
    pub fn new() -> Self {
        let now = Now { wall: wall(), ..Now::default() };
        Self { read_at: Instant::now(), now, allowed: Duration::ZERO }
    }

    pub fn read(&mut self) -> Now {
        let (at, wall) = (Instant::now(), wall());
        let (measured, by_date) = (at - self.read_at, wall - self.now.wall);
        // On most systems `performance.now` stands still while the device sleeps.
        let step = if by_date > measured + SLACK { by_date } else { measured };
        let awake = self.now.awake + measured.min(self.allowed.saturating_add(SLACK));
        (self.read_at, self.allowed) = (at, self.allowed.saturating_sub(measured));
        self.now = Now { steady: self.now.steady + step, awake, wall, ..self.now };
        self.now
    }
}

fn wall() -> Wall {
    Wall(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
}
