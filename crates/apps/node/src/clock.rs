//! The three clocks.
//!
//! A running node reads its clock at least once a tick. So any longer gap between two readings is
//! time in which it wasn't listening, whether it was stopped, swapped out or stuck on its disk,
//! and the awake clock leaves it out. A phone sleeps for longer, and says for how long it meant to.

use std::time::{Duration, SystemTime};

use lanternwire_machine::{Now, Steady, Wall};
use nix::time::{ClockId, clock_gettime};

use crate::Options;

/// The clock that runs on while the device is suspended, as the one behind `Instant` doesn't.
#[cfg(any(target_os = "linux", target_os = "android"))]
const COUNTS_SLEEP: ClockId = ClockId::CLOCK_BOOTTIME;
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const COUNTS_SLEEP: ClockId = ClockId::CLOCK_MONOTONIC;

pub struct Clock {
    source: ClockId,
    start: Duration,
    longest_step: Duration,
    now: Now,
    paused: bool,
}

impl Clock {
    /// Only a phone's steady clock counts a suspension. The system measures that by the hardware's
    /// date, which may be wrong, and a server or desk could never take back the rounds that it had
    /// skipped. They wake behind instead, and step forward when they are told the time.
    pub fn of(options: &Options) -> Self {
        match options.identity {
            None => Self {
                source: COUNTS_SLEEP,
                start: reading(COUNTS_SLEEP),
                ..Self::new(options.tick())
            },
            Some(_) => Self::new(options.tick()),
        }
    }

    pub fn new(tick: Duration) -> Self {
        let (source, longest_step) = (ClockId::CLOCK_MONOTONIC, tick + tick / 2);
        Self { source, start: reading(source), longest_step, now: Now::default(), paused: false }
    }

    pub fn read(&mut self) -> Now {
        let steady = Steady(reading(self.source) - self.start);
        let step = steady - self.now.steady;
        self.paused |= step > self.longest_step;
        let wall = Wall(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        self.now =
            Now { steady, awake: self.now.awake + step.min(self.longest_step), wall, ..self.now };
        self.now
    }

    /// Counts as awake a time since the last reading for which the node chose to wait.
    pub fn allow(&mut self, waited: Duration) {
        let waited = waited.min(Steady(reading(self.source) - self.start) - self.now.steady);
        (self.now.steady, self.now.awake) = (self.now.steady + waited, self.now.awake + waited);
    }

    /// Adds to [`Now::hindered`].
    pub fn hinder(&mut self, time: Duration) {
        self.now.hindered += time;
    }

    /// Whether a reading has followed a pause since this was last asked.
    pub fn take_pause(&mut self) -> bool {
        std::mem::take(&mut self.paused)
    }
}

/// All the time for which this thread has been on a core.
pub fn cpu_time() -> Duration {
    reading(ClockId::CLOCK_THREAD_CPUTIME_ID)
}

fn reading(source: ClockId) -> Duration {
    clock_gettime(source).expect("the system has this clock").into()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use lanternwire_crypto::Identity;

    use super::*;

    /// The test runs itself again in a time namespace, as on a device that has slept for a year.
    #[test]
    fn only_a_phones_steady_clock_counts_the_time_that_the_device_was_suspended() {
        const SLEPT: Duration = Duration::from_secs(365 * 86_400);
        if std::env::var_os("HAS_SLEPT").is_some() {
            let start = reading(ClockId::CLOCK_MONOTONIC);
            let [phone, server] = [None, Some(Identity::from_seed([1; 32]))].map(|identity| {
                Clock { start, ..Clock::of(&Options { identity, ..Options::default() }) }.read()
            });
            assert!(phone.steady.0 >= SLEPT && phone.awake.0.as_secs() < 2, "{phone:?}");
            return assert!(server.steady.0 < SLEPT, "{server:?}");
        }
        let mut again = std::process::Command::new("unshare");
        again.args(["--map-root-user", "--time", "--fork", "--boottime"]);
        again.arg(SLEPT.as_secs().to_string()).arg(std::env::current_exe().unwrap());
        again.arg(std::thread::current().name().unwrap()).env("HAS_SLEPT", "1");
        assert!(again.status().unwrap().success());
    }
}
