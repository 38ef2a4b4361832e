//! The timers that no other role depends on. The rest are in `Schedule`.

use lanternwire_machine::{Awake, Duration};

/// The most rounds for which answers are held after their return, in case they must be sent again.
pub const RESEND_ROUNDS: u64 = 6;

/// The shortest wait that a relay asks its driver for.
pub const SOON: Duration = Duration::from_millis(1);

/// Times a wait that may end in blame, on the clock that leaves out this node's own pauses.
#[derive(Clone, Copy, Debug, Default)]
pub struct Watch {
    /// `None` until the first reading. A call's clock is read before its work, and its messages
    /// leave after, so a watch starts at the next call and charges nobody for that work.
    started: Option<Awake>,
    nudges: u32,
    deferred: Duration,
}

/// What a [`Watch`] asks for, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Due {
    Expired,
    /// Remind the other end, then read the watch again.
    Nudge,
    Wait(Duration),
}

impl Watch {
    /// Starts the wait again because bytes are moving, but by no more than `most` in all.
    pub fn defer(&mut self, now: Awake, most: Duration) {
        let Some(started) = &mut self.started else { return };
        let by = (now - *started).min(most.saturating_sub(self.deferred));
        (*started, self.deferred) = (*started + by, self.deferred + by);
        if *started == now {
            self.nudges = 0;
        }
    }

    pub fn read(&mut self, now: Awake, gap: Duration, patience: Duration) -> Due {
        let waited = now - *self.started.get_or_insert(now);
        let next = gap * (self.nudges + 1);
        if waited >= patience {
            Due::Expired
        } else if waited >= next {
            self.nudges = (waited.as_nanos() / gap.as_nanos()) as u32;
            Due::Nudge
        } else {
            Due::Wait(next.min(patience) - waited)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_watch_starts_at_its_first_reading_and_skips_missed_reminders() {
        let ms = Duration::from_millis;
        let mut watch = Watch::default();
        let mut read = |at| watch.read(Awake(ms(at)), ms(100), ms(400));
        assert_eq!(read(5000), Due::Wait(ms(100)));
        assert_eq!(read(5330), Due::Nudge);
        assert_eq!(read(5330), Due::Wait(ms(70)));
        assert_eq!(read(5400), Due::Expired);
    }
}
