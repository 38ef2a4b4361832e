//! The timers that no other role depends on. The rest are in `Schedule`.

use lanternwire_machine::{Awake, Duration, Now, Steady};
use lanternwire_protocol::Params;

/// The rounds for which answers are held after their return, in case they must be sent again.
pub const RESEND_ROUNDS: u64 = 6;

/// The shortest wait that a relay asks its driver for.
pub const SOON: Duration = Duration::from_millis(1);

/// A notice can be late by this many of its own relay's turns: one before its watch starts, the one
/// in which it falls due, and the one that looks again.
const LATE_TURNS: u32 = 3;

/// The most that a hurried wait leaves out. With any more, a hop's notice could come after that of
/// the hop before it, which would name the wrong link.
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
    /// How long it had waited when the last reminder was due.
    nudged: Duration,
    deferred: Duration,
    /// How much of the time since the start this node was hindered, and how much it has any excuse for.
    lost: Duration,
    excused: Duration,
    /// From when only the grace is left out.
    hurried: Option<Awake>,
    /// [`Now::hindered`] at the last reading.
    hindered: Duration,
    /// All that this node had slept when the watch started.
    slept: Duration,
    /// The last reading, and the longest time between two.
    read_at: Option<Steady>,
    longest_turn: Duration,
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
    /// One that runs from now, though it may be read only later.
    pub fn starting(now: Now) -> Self {
        let slept = now.steady.0.saturating_sub(now.awake.0);
        Self { started: Some(now.awake), hindered: now.hindered, slept, ..Self::default() }
    }

    /// Starts the wait again because bytes are moving, but by no more than `most` in all.
    pub fn defer(&mut self, now: Awake, most: Duration) {
        let Some(started) = &mut self.started else { return };
        let by = (now - *started).min(most.saturating_sub(self.deferred));
        (*started, self.deferred) = (*started + by, self.deferred + by);
        if *started == now {
            (self.nudged, self.lost, self.excused) = Default::default();
        }
    }

    /// Puts all the wait so far down to this node's own line.
    pub fn excuse(&mut self, now: Awake) {
        self.excused = self.started.map_or(Duration::ZERO, |started| now - started);
    }

    /// Has the wait end by `by`, if only this node's hindrance would put it off for longer.
    pub fn hurry(&mut self, by: Awake) {
        self.hurried = Some(self.hurried.map_or(by, |earlier| earlier.min(by)));
    }

    /// Whether it has been hurried to end within `notice`, or will unless this node is hindered.
    pub fn is_ending(&self, now: Awake, patience: Duration, notice: Duration) -> bool {
        let unhindered = |started| (now - started).saturating_sub(self.lost);
        self.hurried.is_some_and(|by| by - now <= notice)
            || self.started.is_some_and(|at| unhindered(at) + notice >= patience)
    }

    /// Time in which this node was hindered doesn't count. Once it is hurried, that holds only for
    /// what its pauses, and the turns that will hold up its notice, leave of `grace`.
    pub fn read(&mut self, now: Now, gap: Duration, patience: Duration, grace: Duration) -> Due {
        let slept = now.steady.0.saturating_sub(now.awake.0);
        self.slept = self.started.map_or(slept, |_| self.slept);
        let turn = now.steady - self.read_at.replace(now.steady).unwrap_or(now.steady);
        self.longest_turn = self.longest_turn.max(turn);
        let spent = slept.saturating_sub(self.slept) + self.longest_turn * LATE_TURNS;
        let allowed = grace.saturating_sub(spent);
        let since = now.awake - *self.started.get_or_insert(now.awake);
        let lost = now.hindered.saturating_sub(std::mem::replace(&mut self.hindered, now.hindered));
        (self.lost, self.excused) = (since.min(self.lost + lost), since.min(self.excused + lost));
        let waited = since - self.excused.min(allowed);
        let unhindered = patience.saturating_sub(since - self.lost);
        let left = self.hurried.map_or(unhindered, |by| unhindered.min(by - now.awake));
        let left = left.max(patience.saturating_sub(waited));
        // A reminder may have the whole batch sent again, so they thin out on a line that is full.
        let gap = if self.nudged + gap < patience { gap } else { gap.max(grace) };
        if left.is_zero() {
            // What came while this node was working is read before the next call.
            let is_sure = std::mem::replace(&mut self.has_looked_again, true);
            if is_sure { Due::Expired } else { Due::Wait(Duration::ZERO) }
        } else if waited >= self.nudged + gap {
            self.nudged += gap * ((waited - self.nudged).as_nanos() / gap.as_nanos()) as u32;
            Due::Nudge
        } else {
            Due::Wait(left.min(self.nudged + gap - waited))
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
    fn hindered_time_puts_off_the_end_of_a_hurried_wait_by_no_more_than_the_grace() {
        for (percent, ends) in [(0, 400), (20, 500), (100, 750)] {
            let watch = &mut Watch::default();
            watch.hurry(Awake::default());
            let end = (0..1000).find(|at| read(watch, *at, at * percent / 100) == Due::Expired);
            assert!((ends..=ends + 1).contains(&end.unwrap()), "{percent}: {end:?}");
        }
    }

    #[test]
    fn no_hindered_time_counts_until_a_wait_is_hurried() {
        let end = |percent: u64, hurried: u64| {
            let watch = &mut Watch::default();
            watch.hurry(Awake(MS(hurried)));
            (0..9000).find(|at| read(watch, *at, at * percent / 100) == Due::Expired)
        };
        assert_eq!([end(75, 8000), end(100, 8000)], [Some(1598), Some(8001)]);
    }

    /// When a hurried wait ends that is hindered throughout, and read only when `is_running`. If the
    /// other times are `pauses`, the awake clock leaves them out.
    fn end_when(pauses: bool, is_running: impl Fn(u64) -> bool) -> Option<u64> {
        let (watch, mut slept) = (&mut Watch::default(), 0);
        watch.hurry(Awake::default());
        (0..1000).find(|at| {
            slept += u64::from(pauses && !is_running(*at));
            let (steady, awake) = (Steady(MS(*at)), MS(at - slept));
            let now = Now { steady, awake: Awake(awake), hindered: awake, ..Now::default() };
            is_running(*at) && watch.read(now, MS(100), MS(400), MS(350)) == Due::Expired
        })
    }

    #[test]
    fn a_pause_uses_up_the_grace_so_that_both_together_end_no_later() {
        assert_eq!(end_when(true, |at| !(100..300).contains(&at)), Some(601));
        assert_eq!(end_when(true, |at| at >= 400 || at % 2 == 0), Some(745));
    }

    #[test]
    fn three_of_its_longest_turns_come_off_the_grace() {
        assert_eq!(end_when(false, |at| !(101..150).contains(&at)), Some(601));
    }
}
