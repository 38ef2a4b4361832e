//! Deleting threads, undoing that, and erasing them.
//!
//! Nothing that someone does by hand erases a thread at once, unless they ask for just that. It
//! first has a grace, which is counted by the network's time.

use std::collections::BTreeSet;

use lanternwire_machine::Io;
use lanternwire_message::ThreadId;
use lanternwire_protocol::codec;

use crate::draft::mark_of;
use crate::search::{MAX_ROWS, row};
use crate::thread::{Grace, State, Thread};
use crate::words::Words;
use crate::{Act, Desk, Error, Folder, Login, Query, Row};

const ONLY_READS: &str = "This desk only reads, because it came from a backup or another has taken its \
    place. So until it takes over, any reply at the mailbox stays there, and another restore would \
    bring the tips back.";

/// The threads that a deletion would take, as they stood when someone was asked to confirm it.
#[derive(Clone)]
pub struct Deletion {
    /// Each with its [`state`].
    threads: Vec<(ThreadId, u64)>,
    /// The first thousand at most.
    pub rows: Vec<Row>,
    pub unread: usize,
    /// How many have a reply that their source may have yet to fetch.
    pub undelivered: usize,
    /// How many were asked for and will stay.
    pub spared: usize,
    /// How many of those are on hold.
    pub held: usize,
    /// The desk doesn't write, so an erasure has yet to reach the mailbox.
    only_reads: bool,
    /// The mailbox has said which replies it holds.
    knows_letters: bool,
}

/// What a deletion took, as each thread's last tip's order. An id won't do, since a deleted thread
/// gives up its own when its source writes again.
#[derive(Clone)]
pub(crate) struct Undo(BTreeSet<u64>);

impl Deletion {
    fn of(desk: &Desk, asked: Vec<&Thread>, spare: impl Fn(&Thread) -> bool, me: &str) -> Self {
        let (spared, mut doomed): (Vec<_>, Vec<_>) =
            asked.into_iter().partition(|one| one.held || spare(one));
        doomed.sort_unstable_by_key(|one| std::cmp::Reverse((one.is_tended(), one.order)));
        let ids = BTreeSet::from_iter(doomed.iter().map(|one| one.id));
        let has_own = |one: &Thread| {
            one.messages.iter().any(|it| matches!(it.state, State::Queued | State::Stored))
        };
        let no_words = Words::default();
        Self {
            threads: doomed.iter().map(|one| (one.id, state(one))).collect(),
            rows: doomed.iter().take(MAX_ROWS).map(|one| row(one, &no_words, me)).collect(),
            unread: doomed.iter().filter(|one| one.unread() > 0).count(),
            undelivered: doomed
                .iter()
                .filter(|one| has_own(one) || desk.takes_another_reply(one, &ids))
                .count(),
            spared: spared.len(),
            held: spared.iter().filter(|one| one.held).count(),
            only_reads: desk.holds_back || desk.inbox.read_only().is_some(),
            knows_letters: desk.inbox.knows_its_letters(),
        }
    }

    pub fn total(&self) -> usize {
        self.threads.len()
    }

    /// Whether erasing them may leave a reply at the mailbox for now.
    pub fn leaves_replies(&self) -> bool {
        self.only_reads && self.total() > 0 && (self.undelivered > 0 || !self.knows_letters)
    }

    /// What becomes of those replies, if there are any, or else of any erasure that the mailbox isn't told of.
    pub fn fate_of_replies(&self, for_good: bool) -> Option<&'static str> {
        if for_good && self.only_reads && self.total() > 0 {
            return Some(ONLY_READS);
        }
        (self.undelivered > 0).then_some(match for_good {
            true => "A queued reply is withdrawn and not sent, unless it is already on the wire to a replica. One that waits at the mailbox is withdrawn too, as soon as the desk reaches that.",
            false => "A queued reply is still sent, and any reply waits for its source until its thread is erased.",
        })
    }
}

/// Changes when a source writes, anyone works on the thread, or it is deleted or brought back.
fn state(one: &Thread) -> u64 {
    let work = (one.starred, one.held, &one.assignee, &one.notes, &one.drafts);
    let details = (&one.title, &one.labels, &one.audience);
    mark_of(&codec::bare(&(one.order, one.messages.len() as u64, one.deleted, work, details)))
}

impl Desk {
    pub fn plan_deletion(&self, login: &Login, threads: &[ThreadId]) -> Result<Deletion, Error> {
        self.check_may(login, Act::Deleted)?;
        let named = self.access(login)?.named(threads).collect();
        Ok(Deletion::of(self, named, |_| false, &self.member(login)?.name))
    }

    /// The thread that someone who last saw the desk at `as_of` means to erase. A deleted thread's id
    /// and name pass to a new one when its source writes again. If they may have seen both under
    /// that name, nothing says which they mean.
    pub fn find_to_erase(&self, login: &Login, name: &str, as_of: u64) -> Result<ThreadId, Error> {
        match (self.find_deleted(login, name), self.find(login, name)) {
            (Ok(deleted), Ok(newer)) => match self.access(login)?.undeleted(newer)? {
                unseen if unseen.order > as_of && unseen.messages.len() == 1 => Ok(deleted),
                _ => Err(Error::PassedOn { deleted, newer }),
            },
            (Err(Error::NoThread), open) => open,
            (deleted, _) => deleted,
        }
    }

    /// For someone who named the threads, and last saw them at `as_of`. It spares those in which a
    /// source has written since. With no undo, it also spares a follow-up that nobody has opened.
    pub fn plan_unasked(
        &self,
        login: &Login,
        threads: &[ThreadId],
        as_of: u64,
        for_good: bool,
    ) -> Result<Deletion, Error> {
        let named = self.access(login)?.named(threads);
        let is_followed_up =
            |one: &Thread| one.unread() > 0 && !self.has_written_once(one.key.id());
        let spare =
            |one: &Thread| one.order > as_of || (for_good && !one.deleted && is_followed_up(one));
        Ok(Deletion::of(self, named.collect(), spare, &self.member(login)?.name))
    }

    /// All that a query finds, but nothing that anyone has worked on, and nothing that came after
    /// the listing `as_of`.
    pub fn plan_sweep(&self, login: &Login, query: &Query, as_of: u64) -> Result<Deletion, Error> {
        self.check_may(login, Act::Deleted)?;
        let mine = self.access(login)?;
        let found = self.matching(login, query, &Words::of(&query.search)?)?;
        let spare = |one: &Thread| {
            one.order > as_of
                || (query.folder != Folder::Deleted
                    && mine.parts(one.key.id()).any(Thread::is_tended))
        };
        Ok(Deletion::of(self, found, spare, login.name()))
    }

    /// The threads that would be past a shorter limit on their age.
    pub fn plan_retention(&self, login: &Login, days: u32) -> Result<Deletion, Error> {
        self.check_admin(login)?;
        let mine = self.access(login)?;
        let shorter = days < self.settings.retention_days;
        let has_lapsed = |one: &Thread| Some(one.lapses(days)) <= self.certain;
        let past = |one: &&Thread| {
            shorter && !one.deleted && has_lapsed(one) && mine.parts(one.key.id()).all(has_lapsed)
        };
        Ok(Deletion::of(self, mine.all().filter(past).collect(), |_| false, login.name()))
    }

    /// Those of its threads that nobody has written in, worked on, deleted or brought back since.
    pub fn unchanged(&self, login: &Login, deletion: &Deletion) -> Result<Vec<ThreadId>, Error> {
        let mine = self.access(login)?;
        let same =
            |(id, then): &&(ThreadId, u64)| mine.get(*id).is_ok_and(|one| state(one) == *then);
        Ok(deletion.threads.iter().filter(same).map(|(id, ..)| *id).collect())
    }

    /// Moves all but the held to [`Folder::Deleted`]. Returns how many went.
    pub fn delete(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        io: &mut Io,
    ) -> Result<usize, Error> {
        self.commit(io, |desk| desk.put_in_deleted(login, threads))
    }

    /// [`Desk::delete`], within an act.
    pub(crate) fn put_in_deleted(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
    ) -> Result<usize, Error> {
        let doomed = self.access(login)?.those(threads, |one| !one.held && !one.deleted);
        self.record(login, Act::Deleted, &doomed)?;
        doomed.iter().for_each(|id| self.condemn_other_letters(*id));
        self.edit_each(login, &doomed, |one| (one.deleted, one.grace) = (true, Grace::Granted))?;
        Ok(doomed.len())
    }

    pub(crate) fn plan_undo(&self, login: &Login, threads: &[ThreadId]) -> Result<Undo, Error> {
        Ok(Undo(self.access(login)?.named(threads).map(|one| one.order).collect()))
    }

    /// Returns how many came back.
    pub(crate) fn undo(&mut self, login: &Login, undo: &Undo, io: &mut Io) -> Result<usize, Error> {
        let threads =
            self.access(login)?.all().filter(|one| one.deleted && undo.0.contains(&one.order));
        self.undelete(login, &Vec::from_iter(threads.map(|one| one.id)), io)
    }

    /// The deleted threads that have these ids, or last had them before their sources wrote again.
    pub(crate) fn among_deleted(
        &self,
        login: &Login,
        ids: &[ThreadId],
    ) -> Result<Vec<ThreadId>, Error> {
        let mine = self.access(login)?;
        let meant = |id: &ThreadId| {
            let now = mine.get(*id).ok()?;
            if now.deleted {
                return Some(*id);
            }
            let name = self.pseudonym(*id);
            let earlier = mine.all().filter(|one| one.deleted && one.name == name);
            let earlier = earlier.filter(|one| one.key.id() == now.key.id());
            earlier.max_by_key(|one| one.order).map(|one| one.id)
        };
        Ok(ids.iter().filter_map(meant).collect())
    }

    /// Returns how many came back. One whose source has written since joins that newer thread.
    pub fn undelete(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        io: &mut Io,
    ) -> Result<usize, Error> {
        let deleted = self.access(login)?.those(threads, |one| one.deleted);
        self.commit(io, |desk| {
            desk.edit_each(login, &deleted, |one| {
                (one.deleted, one.grace) = (false, Grace::Granted)
            })?;
            desk.gather();
            Ok(deleted.len())
        })
    }

    /// Takes all but the held out of every file, with no way back. Returns how many went.
    pub fn erase(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        io: &mut Io,
    ) -> Result<usize, Error> {
        self.commit_from_reserve(io, |desk| desk.take_for_good(login, threads))
    }

    /// [`Desk::erase`], within an act.
    pub(crate) fn take_for_good(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
    ) -> Result<usize, Error> {
        let doomed = self.access(login)?.those(threads, |one| !one.held);
        self.record(login, Act::Erased, &doomed)?;
        self.forget(&doomed, Some(self.now));
        Ok(doomed.len())
    }
}
