//! How much of its awake time a server has lost to a full line, or to waiting for a core.
//!
//! The awake clock leaves out only long gaps. A host that is short of CPU takes the same time in
//! many short ones, which the kernel counts.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use lanternwire_machine::Now;

/// The kernel is asked at most this often.
const GAP: Duration = Duration::from_millis(10);

pub struct Hindrance {
    /// `None` on a kernel that keeps no such count.
    counts: Option<File>,
    /// The last reading of the clocks, of the wait for a core, and of the line's time full.
    last: (Now, Duration, Duration),
}

impl Hindrance {
    pub fn of_this_thread() -> Self {
        Self { counts: File::open("/proc/thread-self/schedstat").ok(), last: Default::default() }
    }

    /// What has been lost since the last call, given all the time for which the line has been full.
    pub fn take(&mut self, now: Now, full: Duration) -> Duration {
        let (then, waited_then, full_then) = self.last;
        if now.steady - then.steady < GAP {
            return Duration::ZERO;
        }
        let waited = self.waited().unwrap_or(waited_then);
        self.last = (now, waited, full);
        let awake = now.awake - then.awake;
        let left_out = (now.steady - then.steady).saturating_sub(awake);
        let starved = waited.saturating_sub(waited_then + left_out);
        starved.max(full.saturating_sub(full_then)).min(awake)
    }

    fn waited(&self) -> Option<Duration> {
        let mut line = [0; 64];
        let len = self.counts.as_ref()?.read_at(&mut line, 0).ok()?;
        let nanos = str::from_utf8(&line[..len]).ok()?.split(' ').nth(1)?;
        nanos.parse().ok().map(Duration::from_nanos)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use nix::sched::{CpuSet, sched_getcpu, sched_setaffinity};
    use nix::unistd::Pid;

    use super::*;
    use crate::clock::Clock;

    #[test]
    fn short_waits_for_a_core_count_as_awake_and_as_hindered() {
        let mut one_core = CpuSet::new();
        one_core.set(sched_getcpu().unwrap()).unwrap();
        sched_setaffinity(Pid::from_raw(0), &one_core).unwrap();
        let spin = || {
            let (mut clock, mut hindrance) = (Clock::new(GAP * 1000), Hindrance::of_this_thread());
            while clock.read().awake.0 < GAP * 20 {
                let lost = hindrance.take(clock.read(), Duration::ZERO);
                clock.hinder(lost);
            }
            clock.read()
        };
        let threads = [(); 4].map(|()| std::thread::spawn(spin));
        let now = threads.map(|thread| thread.join().unwrap())[0];
        assert!((now.awake.0 / 2..=now.awake.0).contains(&now.hindered), "{now:?}");
    }
}
