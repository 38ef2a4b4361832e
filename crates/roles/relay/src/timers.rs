//! The timers that no other role depends on. The rest are in `Schedule`.

use lanternwire_machine::{Awake, Duration, Now};
use lanternwire_protocol::Params;

/// The rounds for which answers are held after their return, in case they must be sent again.
pub const RESEND_ROUNDS: u64 = 6;

/// The shortest wait that a relay asks its driver for.
pub const SOON: Duration = Duration::from_millis(1);

/// The most hindered time that a wait leaves out. With any more, a hop's notice could come after
/// that of the hop before it, which would name the wrong link.
pub fn grace(params: &Params) -> Duration {
    let schedule = params.schedule();
    schedule.patience(1) - schedule.patience(0) - schedule.nudge() / 2
}

/// Times a wait that may end in blame, on the clock that leaves out this node's own pauses.
#[derive(Clone, Copy, Debug, Default)]
pub struct Watch {
    /// `None` until the first reading. A call's clock is read before its work, and its messages
    /// leave after, so a watch starts at the next call and charges nobody for that work.
    started: Option<Awake>,
    nudges: u32,
    deferred: Duration,
    /// How much of the time since the start this node's own line or host may have taken.
    excused: Duration,
    /// [`Now::hindered`] at the last reading.
    hindered: Duration,
    /// All that this node had slept when the watch started.
    slept: Duration,
    has_looked_again: bool,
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
            (self.nudges, self.excused) = (0, Duration::ZERO);
        }
    }

    /// Puts all the wait so far down to this node's own line.
    pub fn excuse(&mut self, now: Awake) {
        self.excused = self.started.map_or(Duration::ZERO, |started| now - started);
    }

    /// Time in which this node was hindered doesn't count, up to what its pauses leave of `grace`.
    pub fn read(&mut self, now: Now, gap: Duration, patience: Duration, grace: Duration) -> Due {
        let slept = now.steady.0.saturating_sub(now.awake.0);
        self.slept = self.started.map_or(slept, |_| self.slept);
        let grace = grace.saturating_sub(slept.saturating_sub(self.slept));
        let since = now.awake - *self.started.get_or_insert(now.awake);
        let lost = now.hindered.saturating_sub(std::mem::replace(&mut self.hindered, now.hindered));
        self.excused = since.min(self.excused + lost);
        let waited = since - self.excused.min(grace);
        let next = gap * (self.nudges + 1);
        if waited >= patience {
            // What came while this node was working is read before the next call.
            let is_sure = std::mem::replace(&mut self.has_looked_again, true);
            if is_sure { Due::Expired } else { Due::Wait(Duration::ZERO) }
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

    const MS: fn(u64) -> Duration = Duration::from_millis;

    fn read(watch: &mut Watch, awake: u64, hindered: u64) -> Due {
        let now = Now { awake: Awake(MS(awake)), hindered: MS(hindered), ..Now::default() };
        watch.read(now, MS(100), MS(400), MS(350))
    }

    #[test]
    fn a_watch_starts_at_its_first_reading_skips_missed_reminders_and_looks_again_at_its_end() {
        let watch = &mut Watch::default();
        let due = [5000, 5330, 5330, 5400, 5401].map(|at| read(watch, at, 900));
        let waits = [100, 70, 0].map(|ms| Due::Wait(MS(ms)));
        assert_eq!(due, [waits[0], Due::Nudge, waits[1], waits[2], Due::Expired]);
    }

    #[test]
    fn hindered_time_puts_off_the_end_by_no_more_than_the_grace() {
        for (percent, ends) in [(0, 400), (20, 500), (100, 750)] {
            let watch = &mut Watch::default();
            let end = (0..1000).find(|at| read(watch, *at, at * percent / 100) == Due::Expired);
            assert!((ends..=ends + 1).contains(&end.unwrap()), "{percent}: {end:?}");
        }
    }

    #[test]
    fn a_pause_uses_up_the_grace_so_that_both_together_end_no_later() {
        let watch = &mut Watch::default();
        let end = (0..1000_u64).filter(|at| !(100..300).contains(at)).find(|at| {
            let awake = MS(if *at < 100 { *at } else { at - 200 });
            let (steady, hindered) = (lanternwire_machine::Steady(MS(*at)), awake);
            let now = Now { steady, awake: Awake(awake), hindered, ..Now::default() };
            watch.read(now, MS(100), MS(400), MS(350)) == Due::Expired
        });
        assert_eq!(end, Some(751));
    }
}
