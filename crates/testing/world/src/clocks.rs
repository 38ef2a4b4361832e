//! One server's clocks, which may be wrong.

use lanternwire_machine::{Awake, Duration, Now, Steady, Wall};

const MILLION: i64 = 1_000_000;
/// A machine that asks to be left for longer is polled after this.
const LONGEST_WAIT: Duration = Duration::from_secs(86_400);

#[derive(Default)]
pub struct Clocks {
    pub ppm: i64,
    pub skew_ms: i64,
    /// The monotonic clock, and the true time at which that was read.
    ticked: (Duration, Duration),
    /// The monotonic clock when the process started, and the time since spent paused.
    pub started: Duration,
    pub paused: Duration,
    /// The time for which its line has been full, as its own shaper judges.
    pub hindered: Duration,
    /// The time for which its disk has held a worker up.
    pub held_up: Duration,
}

impl Clocks {
    /// Brings the monotonic clock up to the true time `now`.
    pub fn tick(&mut self, now: Duration) -> Duration {
        let (clock, read) = self.ticked;
        self.ticked = (clock + scale(now - read, MILLION + self.ppm, MILLION), now);
        self.ticked.0
    }

    pub fn read(&mut self, now: Duration, began: Duration) -> Now {
        let clock = self.tick(now);
        let (steady, skew) =
            (clock - self.started, Duration::from_millis(self.skew_ms.unsigned_abs()));
        let wall = began + clock;
        Now {
            steady: Steady(steady),
            awake: Awake(steady.saturating_sub(self.paused)),
            hindered: self.hindered + self.held_up,
            wall: Wall(if self.skew_ms < 0 { wall.saturating_sub(skew) } else { wall + skew }),
        }
    }

    /// The true length of a wait that a machine has asked for.
    pub fn in_true_time(&self, wait: Duration) -> Duration {
        scale(wait.min(LONGEST_WAIT), MILLION, MILLION + self.ppm)
    }
}

fn scale(time: Duration, by: i64, over: i64) -> Duration {
    let nanos = time.as_nanos() * u128::from(by.unsigned_abs()) / u128::from(over.unsigned_abs());
    Duration::from_nanos(u64::try_from(nanos).expect("a world lasts under 49 days"))
}
