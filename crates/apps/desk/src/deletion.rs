//! Deleting threads, undoing that, and erasing them.
//!
//! Nothing that someone does by hand erases a thread at once, unless they ask for just that. It
//! first has a grace, which is counted by the network's time.

use std::collections::BTreeSet;

use lanternwire_crypto::Digest;
use lanternwire_machine::{Io, Wall};
use lanternwire_message::ThreadId;

use crate::pseudonym::Pseudonym;
use crate::search::{MAX_ROWS, Words, row};
use crate::thread::{Grace, Thread};
use crate::{Day, Desk, Error, Folder, Login, Query, Row};

/// The threads that a deletion would take, as they stood when someone was asked to confirm it.
#[derive(Clone)]
pub struct Deletion {
    /// Each with its last tip's order, and whether anyone had worked on it.
    threads: Vec<(ThreadId, u64, bool)>,
    /// The first thousand at most.
    pub rows: Vec<Row>,
    pub unread: usize,
    /// How many were asked for and will stay.
    pub spared: usize,
}

/// What a deletion took, as each thread's last tip's order. An id won't do, since a deleted thread
/// gives up its own when its source writes again.
#[derive(Clone)]
pub(crate) struct Undo(BTreeSet<u64>);

impl Deletion {
    fn of(asked: Vec<&Thread>, spare: impl Fn(&Thread) -> bool, me: &str) -> Self {
        let (spared, mut doomed): (Vec<_>, Vec<_>) =
            asked.into_iter().partition(|one| one.held || spare(one));
        doomed.sort_unstable_by_key(|one| std::cmp::Reverse((one.is_tended(), one.order)));
        let no_words = Words::default();
        Self {
            threads: doomed.iter().map(|one| (one.id, one.order, one.is_tended())).collect(),
            rows: doomed.iter().take(MAX_ROWS).map(|one| row(one, &no_words, me)).collect(),
            unread: doomed.iter().filter(|one| one.unread() > 0).count(),
            spared: spared.len(),
        }
    }

    pub fn total(&self) -> usize {
        self.threads.len()
    }
}

impl Desk {
    pub fn plan_deletion(&self, login: &Login, threads: &[ThreadId]) -> Result<Deletion, Error> {
        let named = threads.iter().filter_map(|id| self.store.get(*id)).collect();
        Ok(Deletion::of(named, |_| false, &self.member(login)?.name))
    }

    /// All that a query finds, but nothing that anyone has worked on, and nothing that came after
    /// the listing `as_of`.
    pub fn plan_sweep(&self, login: &Login, query: &Query, as_of: u64) -> Result<Deletion, Error> {
        let found = self.matching(login, query.folder, &Words::of(&query.search)?)?;
        let spare = |one: &Thread| {
            one.order > as_of || (one.is_tended() && query.folder != Folder::Deleted)
        };
        Ok(Deletion::of(found, spare, login.name()))
    }

    /// The threads that would be past a shorter limit on their age.
    pub fn plan_retention(&self, login: &Login, days: u32) -> Result<Deletion, Error> {
        self.check_admin(login)?;
        let shorter = days < self.settings.retention_days;
        let past = |one: &&Thread| shorter && !one.deleted && one.lapses(days) <= self.today;
        Ok(Deletion::of(self.store.all().filter(past).collect(), |_| false, login.name()))
    }

    /// Those of its threads in which no source has written, and no work has begun, since.
    pub fn unchanged(&self, deletion: &Deletion) -> Vec<ThreadId> {
        let same = |(id, order, tended): &&(ThreadId, u64, bool)| {
            self.store.get(*id).is_some_and(|now| now.order == *order && now.is_tended() <= *tended)
        };
        deletion.threads.iter().filter(same).map(|(id, ..)| *id).collect()
    }

    /// Moves all but the held to [`Folder::Deleted`]. Returns how many went.
    pub fn delete(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        io: &mut Io,
    ) -> Result<usize, Error> {
        self.member(login)?;
        let doomed = self.those(threads, |one| !one.held && !one.deleted);
        self.edit(&doomed, io, |one| (one.deleted, one.grace) = (true, Grace::Granted))?;
        Ok(doomed.len())
    }

    pub(crate) fn plan_undo(&self, threads: &[ThreadId]) -> Undo {
        Undo(threads.iter().filter_map(|id| self.store.get(*id)).map(|one| one.order).collect())
    }

    /// Returns how many came back.
    pub(crate) fn undo(&mut self, login: &Login, undo: &Undo, io: &mut Io) -> Result<usize, Error> {
        let threads = self.store.ids(|one| one.deleted && undo.0.contains(&one.order));
        self.undelete(login, &threads, io)
    }

    /// The deleted threads that have these ids, or last had them before their sources wrote again.
    pub(crate) fn among_deleted(&self, ids: &[ThreadId]) -> Vec<ThreadId> {
        let meant = |id: &ThreadId| {
            let now = self.store.get(*id)?;
            if now.deleted {
                return Some(*id);
            }
            let name = Pseudonym::of(&self.root, *id);
            let earlier = self.store.all().filter(|one| one.deleted && one.name == name);
            let earlier = earlier.filter(|one| one.key.id() == now.key.id());
            earlier.max_by_key(|one| one.order).map(|one| one.id)
        };
        ids.iter().filter_map(meant).collect()
    }

    /// Returns how many came back. One whose source has written since joins that newer thread.
    pub fn undelete(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        io: &mut Io,
    ) -> Result<usize, Error> {
        self.member(login)?;
        let deleted = self.those(threads, |one| one.deleted);
        self.edit(&deleted, io, |one| (one.deleted, one.grace) = (false, Grace::Granted))?;
        for &id in &deleted {
            let old = self.store.get(id).expect("it was just found");
            let newer = old.key.id();
            if newer != id && self.undeleted(newer).is_ok_and(|one| one.name == old.name) {
                let old = old.clone();
                // In this order, so that a crash between the two loses nothing.
                self.edit(&[newer], io, |newer| newer.absorb(old.clone()))?;
                self.rewrite(&[id], io, |_| false)?;
                self.move_queued(id, newer);
            }
        }
        Ok(deleted.len())
    }

    /// Takes all but the held out of every file, with no way back. Returns how many went.
    pub fn erase(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        io: &mut Io,
    ) -> Result<usize, Error> {
        self.member(login)?;
        let (doomed, mut taken) = (self.those(threads, |one| !one.held), Vec::new());
        let result = self.rewrite(&doomed, io, |thread| {
            taken.push(thread.clone());
            false
        });
        taken.retain(|thread| self.store.get(thread.id).is_none());
        self.forget(&taken);
        self.save(io).ok();
        result.map(|()| doomed.len())
    }

    /// Dates each new grace, and erases what is due. Erasing can't be undone, so the witnesses and
    /// this machine must both say that it is time.
    pub(crate) fn apply_retention(&mut self, wall: Wall) {
        let confirmed = self.day_of(self.inbox.confirmed().round());
        let today = confirmed.min(Day::of(wall.0.as_millis() as u64));
        if self.swept.replace(today) == Some(today) {
            return;
        }
        // A grace starts on the later of the days, so that a slow clock doesn't shorten it.
        let (start, days) = (today.max(self.today), self.settings.retention_days);
        for id in self.store.ids(|one| one.grace == Grace::Granted) {
            let thread = self.store.get_mut(id).expect("it was just found");
            thread.grace = Grace::Until(thread.grace_ends(days, start));
        }
        let due = self.store.ids(|one| one.erased_on(days, today).is_some_and(|day| day <= today));
        let erased: Vec<Thread> = due.into_iter().filter_map(|id| self.store.remove(id)).collect();
        self.forget(&erased);
    }

    /// Gives a deleted thread another id, so that its source's next tip doesn't bring it back.
    pub(crate) fn set_aside(&mut self, id: ThreadId) {
        let order = self.order.to_le_bytes();
        let digest = Digest::of("lanternwire/1/deleted-thread", &[&id.0, &order]);
        let aside = ThreadId(*digest.0.first_chunk().expect("16 of 32"));
        self.store.rename(id, aside);
        self.move_queued(id, aside);
    }

    fn move_queued(&mut self, from: ThreadId, to: ThreadId) {
        self.queued.values_mut().filter(|thread| **thread == from).for_each(|thread| *thread = to);
    }

    /// Keeps erased tips from coming back out of the mailbox.
    fn forget(&mut self, erased: &[Thread]) {
        for tip in erased.iter().flat_map(|thread| &thread.messages).filter(|one| one.is_tip()) {
            self.inbox.mark_deleted(tip.id);
            self.unsaved.owed |= self.owed.deleted.insert(tip.id);
        }
        // A receipt still on its way is the last copy of its thread's key.
        self.owed.read.retain(|(_, tip)| !self.owed.deleted.contains(tip));
    }
}
