//! The daily digest: how much is unread, and whether the line works.
//!
//! Whoever sees it being sent must learn nothing by that. So it goes every day, whatever has come and
//! even if the desk is locked. It always has one length, and it is made ahead of its time, so that the
//! work of making it delays nothing. It holds no word or name of any source's.

use std::fmt::Write as _;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use jiff::civil::Time;
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan as _};
use lanternwire_machine::Steady;
use lanternwire_message::period_rounds;

use crate::access::{Access, OVERDUE_DAYS};
use crate::search::is_follow_up;
use crate::thread::Thread;
use crate::{Day, Desk, Error, Login, Service};

/// How long before its time a digest is made.
const LEAD: Duration = Duration::from_secs(2);

/// The calendar is read this often, since a timer stands still while the machine sleeps.
const GLANCE: Duration = Duration::from_secs(1);

const LONGEST_WAIT: Duration = Duration::from_secs(36 * 3600);

/// How long a desk that has slept is given to fetch its tips.
const WAKING: Duration = Duration::from_secs(60);

/// The wait after a failure doubles from the first of these to the second.
const FIRST_RETRY: Duration = Duration::from_secs(60);
const LAST_RETRY: Duration = Duration::from_secs(3600);

/// A count is whole if the desk had every pool this lately. One comes in each period.
const FRESH_PERIODS: u64 = 2;

const LABELS: [&str; 6] = [
    "The desk",
    "The line",
    "Unread threads",
    "Follow-ups among them",
    "Unread junk",
    "Restricted tips",
];

/// What each value is padded or cut to.
const WIDTH: usize = 32;

impl Desk {
    /// The digest as it would be now, were it this member's own. The daily one counts no restricted thread.
    pub fn digest(&self, login: &Login, now: Steady) -> Result<String, Error> {
        Ok(text(&self.digest_values(self.access(login)?, now)))
    }

    fn digest_values(&self, threads: Access, now: Steady) -> [String; 6] {
        let (line, params) = (self.line().0, &self.network.genesis().params);
        let lately = params.rounds(FRESH_PERIODS * period_rounds(params));
        let is_whole = self.fetched.is_some_and(|at| now - at <= lately)
            && !line.is_cut()
            && self.missing_tips().is_none();
        let more = if is_whole { "" } else { " or more" };
        let unread = || threads.all().filter(|one| !one.deleted && !one.muted && one.unread() > 0);
        let count = |test: fn(&Thread) -> bool| {
            format!("{}{more}", unread().filter(|one| test(one)).count())
        };
        let counts = [
            count(|one| !one.junk),
            count(|one| !one.junk && is_follow_up(one)),
            count(|one| one.junk),
        ];
        let restricted = match threads.hides_an_overdue_tip(self.today) {
            true => format!("One or more unread for {OVERDUE_DAYS} days"),
            false => "None known to be overdue".into(),
        };
        let [threads, follow_ups, junk] = counts;
        ["Unlocked".into(), line.headline().into(), threads, follow_ups, junk, restricted]
    }
}

impl Service {
    fn digest(&self) -> String {
        match self.with(|desk, io| Ok(desk.digest_values(desk.common_access(), io.now.steady))) {
            Ok(values) => text(&values),
            Err(_) => text(&["Locked, so tips wait unfetched".into()]),
        }
    }

    /// Hands `send` the digest each day at this time in UTC, for as long as the program runs. While
    /// that returns false, it is handed a fresh one now and then.
    pub fn send_digests(self: Arc<Self>, at: Time, mut send: impl FnMut(String) -> bool) -> ! {
        let mut schedule = Schedule::new(at, Timestamp::now());
        loop {
            if !wait_until(schedule.due - LEAD) {
                schedule = Schedule::new(at, Timestamp::now());
            } else if !schedule.put_off_if_missed(Timestamp::now()) {
                let ((made, is_made), service) = (mpsc::channel(), self.clone());
                std::thread::spawn(move || made.send(service.digest()));
                wait_until(schedule.due.max(Timestamp::now() + LEAD / 2));
                let digest =
                    is_made.try_recv().unwrap_or_else(|_| text(&["Too busy to say".into()]));
                let is_sent = send(digest);
                schedule.advance(is_sent, Timestamp::now());
            }
        }
    }
}

/// When the next digest goes. That never depends on what it says.
struct Schedule {
    at: Time,
    due: Timestamp,
    /// The wait after the next failure.
    retry: Duration,
}

impl Schedule {
    fn new(at: Time, after: Timestamp) -> Self {
        Self { at, due: next(at, after), retry: FIRST_RETRY }
    }

    /// A machine that has slept through the time first has a while to hear from its mailbox.
    fn put_off_if_missed(&mut self, now: Timestamp) -> bool {
        let is_missed = now > self.due + WAKING;
        if is_missed {
            self.due = now + WAKING;
        }
        is_missed
    }

    fn advance(&mut self, is_sent: bool, now: Timestamp) {
        let tomorrow = Self::new(self.at, self.due.max(now));
        if is_sent || now + self.retry >= tomorrow.due {
            *self = tomorrow;
        } else {
            (self.due, self.retry) = (now + self.retry, LAST_RETRY.min(2 * self.retry));
        }
    }
}

fn text(values: &[String]) -> String {
    let today = Day::of(Timestamp::now().as_millisecond() as u64);
    let mut text = format!("Lanternwire digest for {today} {}\n\n", Day::ZONE);
    for (place, label) in LABELS.iter().enumerate() {
        let value = values.get(place).map_or("Unknown", String::as_str);
        let value = String::from_iter(value.chars().filter(char::is_ascii));
        writeln!(text, "{label:<23}{value:<WIDTH$.WIDTH$}").expect("it is in memory");
    }
    text
}

fn next(at: Time, after: Timestamp) -> Timestamp {
    let today = TimeZone::UTC.to_datetime(after).date().to_datetime(at);
    let due = TimeZone::UTC.to_timestamp(today).expect("today is in range");
    if due > after { due } else { due + 24.hours() }
}

/// Gives up, and returns false, if the clock is put back by days.
fn wait_until(time: Timestamp) -> bool {
    while let Ok(left) = Duration::try_from(time.duration_since(Timestamp::now()))
        && !left.is_zero()
    {
        if left > LONGEST_WAIT {
            return false;
        }
        std::thread::sleep(left.min(GLANCE));
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on_day(day: u8, time: &str) -> Timestamp {
        format!("2030-01-0{day}T{time}:00Z").parse().unwrap()
    }

    fn at_seven() -> Schedule {
        Schedule::new(Time::constant(7, 0, 0, 0), on_day(1, "06:00"))
    }

    #[test]
    fn a_digest_that_fails_is_tried_again_until_it_goes_and_then_not_before_the_next_day() {
        let mut schedule = at_seven();
        let times = [false, false, false, true, false].map(|is_sent| {
            schedule.advance(is_sent, schedule.due);
            schedule.due
        });
        let wanted = [(1, "07:01"), (1, "07:03"), (1, "07:07"), (2, "07:00"), (2, "07:01")];
        assert_eq!(times, wanted.map(|(day, time)| on_day(day, time)));
    }

    #[test]
    fn a_command_that_always_fails_is_tried_hourly_and_at_the_next_days_time() {
        let mut schedule = at_seven();
        while schedule.due < on_day(2, "07:00") {
            let last = schedule.due;
            schedule.advance(false, last);
            assert!(last < schedule.due && schedule.due <= last + LAST_RETRY);
        }
        assert_eq!(schedule.due, on_day(2, "07:00"));
    }

    #[test]
    fn a_machine_that_slept_through_the_time_sends_a_minute_after_it_wakes() {
        let mut schedule = at_seven();
        assert!(!schedule.put_off_if_missed(schedule.due - LEAD));
        assert!(schedule.put_off_if_missed(on_day(3, "09:00")));
        assert_eq!(schedule.due, on_day(3, "09:01"));
        schedule.advance(true, schedule.due);
        assert_eq!(schedule.due, on_day(4, "07:00"));
    }
}
