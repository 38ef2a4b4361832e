//! How much of its awake time a server has lost to a full line, or to a host that is overloaded.
//!
//! The awake clock leaves out only long gaps. A host that is short of CPU, or whose disk is slow,
//! takes the same time in many short ones. The kernel counts the waits for a core, and the driver
//! how much longer its turns and its jobs take than their CPU time.
//!
//! A server loses nothing while it has no work, though its host is no better then, and nor is that
//! of a neighbour under the same load. So each moment that is lost makes an idle one count too.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use lanternwire_machine::Now;

use crate::clock::cpu_time;

/// The kernel is asked at most this often, and with long rounds a quarter as often.
const GAP: Duration = Duration::from_millis(50);

pub struct Hindrance {
    /// `None` on a kernel that keeps no such count.
    counts: Option<File>,
    last: Reading,
    /// The lost time that has yet to count a second time, and the most that this may be.
    owed: Duration,
    most_owed: Duration,
    /// What its workers have lost since the last reading.
    workers: Duration,
}

/// Running totals.
#[derive(Clone, Copy, Default)]
struct Reading {
    now: Now,
    /// The thread's time on a core, in line for one, and waiting for input.
    ran: Duration,
    queued: Duration,
    listened: Duration,
    /// The line's time full.
    full: Duration,
}

impl Hindrance {
    pub fn of_this_thread(round: Duration) -> Self {
        let counts = File::open("/proc/thread-self/schedstat").ok();
        let (last, owed, workers) = Default::default();
        Self { counts, last, owed, most_owed: round, workers }
    }

    pub fn add_workers(&mut self, lost: Duration) {
        self.workers += lost;
    }

    /// What has been lost since the last call, given all the time for which the thread has waited for
    /// input, and the line has been full.
    pub fn take(&mut self, now: Now, listened: Duration, full: Duration) -> Duration {
        if now.steady - self.last.now.steady < (self.most_owed / 20).clamp(GAP, 4 * GAP) {
            return Duration::ZERO;
        }
        let (ran, queued) = (cpu_time(), self.queued().unwrap_or(self.last.queued));
        self.advance(Reading { now, ran, queued, listened, full })
    }

    fn advance(&mut self, next: Reading) -> Duration {
        let last = std::mem::replace(&mut self.last, next);
        let (all, awake) = (next.now.steady - last.now.steady, next.now.awake - last.now.awake);
        let since = |count: fn(Reading) -> Duration| count(next).saturating_sub(count(last));
        let held_up = all.saturating_sub(since(|it| it.listened) + since(|it| it.ran));
        let paused = all.saturating_sub(awake);
        let lost = held_up.max(since(|it| it.queued)).max(std::mem::take(&mut self.workers));
        let lost = lost.saturating_sub(paused).min(awake);
        let counted = (self.owed + 2 * lost).min(awake);
        self.owed = (self.owed + 2 * lost - counted).min(self.most_owed);
        counted.max(since(|it| it.full)).min(awake)
    }

    fn queued(&self) -> Option<Duration> {
        let mut line = [0; 64];
        let len = self.counts.as_ref()?.read_at(&mut line, 0).ok()?;
        let nanos = str::from_utf8(&line[..len]).ok()?.split(' ').nth(1)?;
        nanos.parse().ok().map(Duration::from_nanos)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use lanternwire_machine::{Awake, Steady};
    use nix::sched::{CpuSet, sched_getcpu, sched_setaffinity};
    use nix::unistd::Pid;

    use super::*;
    use crate::clock::Clock;

    const MS: fn(u64) -> Duration = Duration::from_millis;

    /// The milliseconds that count in each turn, with rounds of 100. A turn is given as those that it
    /// was idle, in line for a core, on one, and held by the disk. No more than 150 are awake.
    fn counted<const N: usize>(turns: [[u64; 4]; N]) -> [u128; N] {
        let mut hindrance = Hindrance::of_this_thread(MS(100));
        turns.map(|turn| {
            let ([idle, queued, ran, _], all) = (turn.map(MS), MS(turn.iter().sum()));
            let mut next = hindrance.last;
            next.now.steady = Steady(next.now.steady.0 + all);
            next.now.awake = Awake(next.now.awake.0 + all.min(MS(150)));
            next.listened += idle + queued;
            next.queued += queued;
            next.ran += ran;
            hindrance.advance(next).as_millis()
        })
    }

    #[test]
    fn a_server_that_is_idle_or_only_busy_or_paused_while_idle_is_not_hindered() {
        let turns = [[100, 0, 0, 0], [0, 0, 100, 0], [5000, 0, 1, 0], [100, 0, 0, 0]];
        assert_eq!(counted(turns), [0; 4]);
    }

    #[test]
    fn the_time_that_a_slow_disk_takes_of_a_turn_is_hindered() {
        assert_eq!(counted([[0, 0, 10, 90]]), [100]);
    }

    #[test]
    fn lost_time_makes_as_much_idle_time_count_but_no_more_than_a_round() {
        let (idle, starved) = ([60, 0, 0, 0], [0, 80, 0, 0]);
        assert_eq!(counted([starved, idle, idle, idle]), [80, 60, 20, 0]);
        assert_eq!(counted([starved, starved, idle, idle, idle]), [80, 80, 60, 40, 0]);
    }

    #[test]
    fn short_waits_for_a_core_count_as_awake_and_as_hindered() {
        let mut one_core = CpuSet::new();
        one_core.set(sched_getcpu().unwrap()).unwrap();
        sched_setaffinity(Pid::from_raw(0), &one_core).unwrap();
        let spin = || {
            let mut clock = Clock::new(GAP * 1000);
            let mut hindrance = Hindrance::of_this_thread(Duration::ZERO);
            while clock.read().awake.0 < GAP * 8 {
                // As if it were listening throughout, so that only the kernel's count can tell.
                let now = clock.read();
                clock.hinder(hindrance.take(now, now.steady.0, Duration::ZERO));
            }
            clock.read()
        };
        let threads = [(); 4].map(|()| std::thread::spawn(spin));
        let now = threads.map(|thread| thread.join().unwrap())[0];
        assert!((now.awake.0 / 2..=now.awake.0).contains(&now.hindered), "{now:?}");
    }
}
