//! What the passing of days does to a desk: threads are erased, and replies and tips expire.
//!
//! It all goes by a day that the witnesses and this machine agree on, and by which every stored tip
//! has been fetched.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Io;
use lanternwire_message::Era;

use crate::thread::{Grace, State, Thread};
use crate::{Day, Desk, Error, ThreadId};

/// For how long the desk says that it was away too long.
const GAP_NOTICE_DAYS: u32 = 30;

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Attendance {
    /// The last day on which it fetched everything.
    pub(crate) fetched: Option<Day>,
    /// The two such days between which a tip could expire.
    pub(crate) gap: Option<(Day, Day)>,
}

impl Desk {
    /// Call it once the inbox's events are taken.
    pub(crate) fn pass_time(&mut self, io: &mut Io) {
        let Some(confirmed) = self.inbox.fetched_until().map(|until| until.round()) else { return };
        let today = self.day_of(confirmed).min(Day::of(io.now.wall.0.as_millis() as u64));
        if self.certain.replace(today).is_some_and(|before| before < today) {
            self.store.scrub(io.disk);
        }
        let era = Era::of(&self.network.genesis().params, confirmed);
        let sweep = Some((today, era, self.inbox.knows_its_letters()));
        if self.swept != sweep {
            self.date_graces(today);
            let erased = self.erase_due(today, io);
            // Threads that the disk won't let go stay listed, and it is asked again.
            self.swept = sweep.filter(|_| erased.is_ok());
            self.date_log(self.day_of(confirmed).max(self.today));
            self.unsaved.settings |= self.settings.team_mut().expire_log(today);
            self.expire_replies(era);
            self.attend(self.day_of(confirmed));
        }
    }

    /// The parts of a long thread go together, with the last of them.
    pub(crate) fn erased_on(&self, thread: &Thread, today: Day) -> Option<Day> {
        let own = |one: &Thread| one.erased_on(self.settings.retention_days, today);
        match thread.deleted {
            true => own(thread),
            false => {
                self.parts(thread.key.id()).try_fold(Day(0), |last, one| Some(last.max(own(one)?)))
            }
        }
    }

    /// Gives every thread that passes the test a week, whatever its age.
    pub(crate) fn grant_grace(&mut self, test: impl Fn(&Thread) -> bool) {
        for id in self.store.ids(test) {
            self.store.get_mut(id).expect("it was just found").grace = Grace::Granted;
        }
        self.swept = None;
    }

    fn date_graces(&mut self, today: Day) {
        // A grace starts on the later of the days, so that a slow clock doesn't shorten it.
        let start = today.max(self.today);
        for id in self.store.ids(|one| one.grace == Grace::Granted) {
            let thread = self.store.get_mut(id).expect("it was just found");
            thread.grace = thread.grace.dated(start);
        }
    }

    fn erase_due(&mut self, today: Day, io: &mut Io) -> Result<(), Error> {
        // An earlier release may have left a hold on only one part of a thread.
        self.commit_from_reserve(io, |desk| {
            desk.gather();
            Ok(())
        })?;
        let days = self.settings.retention_days;
        let is_past = |day: Option<Day>| day.is_some_and(|day| day <= today);
        let due = (self.store)
            .ids(|one| is_past(one.erased_on(days, today)) && is_past(self.erased_on(one, today)));
        let pages = Vec::from_iter(due.chunk_by(|one, next| self.store.share_a_page(*one, *next)));
        let mut erase = |threads: &[ThreadId]| {
            self.commit_from_reserve(io, |desk| {
                // A backup's threads may have gone on at another desk, so their age says nothing of its letters.
                desk.forget(threads, None);
                Ok(())
            })
        };
        // A full disk has room to copy only one page at a time.
        erase(&due).or_else(|_| pages.into_iter().try_for_each(erase))
    }

    /// A reply's day tells when it first went, and the inbox whether it still waits.
    fn expire_replies(&mut self, era: Era) {
        let (oldest, Some(live)) = (self.first_day_kept(era), self.inbox.live_replies()) else {
            return;
        };
        self.restate(State::Expired, |_, one| {
            one.state == State::Stored && one.day <= oldest && !live.contains(&one.id)
        });
    }

    fn attend(&mut self, today: Day) {
        let (params, before) = (&self.network.genesis().params, self.settings.later.0.attendance);
        // A tip that was slow to send waits for only half of `keep_rounds`.
        let safe = Day::of(params.round_ms * params.keep_rounds / 2).0.max(1);
        let away = before.fetched.filter(|last| last.0 + safe < today.0);
        let gap = before.gap.filter(|(_, back)| today.0 < back.0 + GAP_NOTICE_DAYS);
        let gap = away.map(|last| (gap.map_or(last, |(first, _)| first), today)).or(gap);
        self.settings.later.0.attendance =
            Attendance { fetched: before.fetched.max(Some(today)), gap };
        self.unsaved.settings |= self.settings.later.0.attendance != before;
    }
}
