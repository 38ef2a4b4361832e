//! When a witness last kept its messages waiting, so that no relay takes that for its own line's loss.
//!
//! The awake clock misses pauses as short as these. So the witness asks to be called often, and
//! takes any longer gap between two polls for a stall. A ping waits for the driver's whole turn,
//! however many short calls that is made of.

use lanternwire_machine::{Duration, Now, Steady};

/// The longest that it asks to be left alone.
pub const LONGEST_WAIT: Duration = Duration::from_millis(50);
/// Half of the delay that a relay takes for a lost segment.
const STALL: Duration = Duration::from_millis(100);

pub struct Stalls {
    last_call: Now,
    last_poll: Steady,
    /// The time for which it has lately been hindered, less half of all the time that has passed.
    hindered: Duration,
    ended: Steady,
}

impl Stalls {
    pub fn new(now: Now) -> Self {
        Self { last_call: now, last_poll: now.steady, hindered: Duration::ZERO, ended: now.steady }
    }

    /// Notes a call of any kind, and gives the time since the last.
    pub fn note(&mut self, now: Now) -> Duration {
        let last = std::mem::replace(&mut self.last_call, now);
        let (gap, lost) = (now.steady - last.steady, now.hindered.saturating_sub(last.hindered));
        self.hindered = (self.hindered + lost).saturating_sub(gap / 2).min(STALL);
        if now.steady - self.last_poll > STALL || self.hindered > STALL / 2 {
            self.ended = now.steady;
        }
        gap
    }

    /// The last call was a poll, which ends a turn.
    pub fn note_poll(&mut self) {
        self.last_poll = self.last_call.steady;
    }

    /// The time since the last stall, as of the last call.
    pub fn since(&self) -> Duration {
        self.last_call.steady - self.ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_short_calls_in_one_turn_are_a_stall() {
        let since = |calls_a_turn: u64| {
            let mut stalls = Stalls::new(Now::default());
            for call in 1..=10 {
                stalls.note(Now {
                    steady: Steady(Duration::from_millis(30 * call)),
                    ..Now::default()
                });
                (call % calls_a_turn == 0).then(|| stalls.note_poll());
            }
            stalls.since().as_millis()
        };
        assert_eq!([2, 5].map(since), [300, 0]);
    }
}
