//! Who may see a thread. [`Audience::admits`] is the one rule, and [`Access`] the one way to a thread
//! for anything that is done on a member's behalf: `clippy.toml` refuses the store's own methods
//! outside the desk's upkeep. So to anyone else, a restricted thread is one that doesn't exist.
//!
//! All the threads of one source have one audience, deleted ones too.

#![expect(clippy::disallowed_methods, reason = "this is the gate")]

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::ThreadId;

use crate::store::Store;
use crate::thread::Thread;
use crate::{Day, Desk, Error, Login, Member};

/// Once a restricted tip has been unread for so long, everyone is told that there is one.
pub(crate) const OVERDUE_DAYS: u32 = 3;

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Audience {
    #[default]
    Everyone,
    /// By name. If none of them is left, the administrators stand in.
    Only(BTreeSet<String>),
}

/// The threads that one member may see, or those that all of them may.
#[derive(Clone, Copy)]
pub(crate) struct Access<'a> {
    store: &'a Store,
    member: Option<&'a Member>,
}

impl Audience {
    pub(crate) fn admits(&self, member: &Member) -> bool {
        match self {
            Self::Everyone => true,
            Self::Only(names) if names.is_empty() => member.admin,
            Self::Only(names) => names.contains(&member.name),
        }
    }

    pub(crate) fn is_restricted(&self) -> bool {
        *self != Self::Everyone
    }

    /// `None` for everyone.
    pub(crate) fn among(&self, staff: &[Member]) -> Option<Vec<String>> {
        let names = staff.iter().filter(|one| self.admits(one)).map(|one| one.name.clone());
        self.is_restricted().then(|| BTreeSet::from_iter(names).into_iter().collect())
    }

    pub(crate) fn names(&self, name: &str) -> bool {
        matches!(self, Self::Only(names) if names.contains(name))
    }

    pub(crate) fn forget(&mut self, name: &str) {
        if let Self::Only(names) = self {
            names.remove(name);
        }
    }
}

impl<'a> Access<'a> {
    fn admits(self, thread: &Thread) -> bool {
        self.member.map_or(!thread.audience.is_restricted(), |me| thread.audience.admits(me))
    }

    pub(crate) fn get(self, id: ThreadId) -> Result<&'a Thread, Error> {
        self.store.get(id).filter(|one| self.admits(one)).ok_or(Error::NoThread)
    }

    pub(crate) fn undeleted(self, id: ThreadId) -> Result<&'a Thread, Error> {
        let thread = self.get(id)?;
        if thread.deleted { Err(Error::Deleted) } else { Ok(thread) }
    }

    pub(crate) fn all(self) -> impl Iterator<Item = &'a Thread> {
        self.store.all().filter(move |one| self.admits(one))
    }

    /// All that is told of the other threads, so that no tip waits for ever for a reader who is away.
    pub(crate) fn hides_an_overdue_tip(self, today: Day) -> bool {
        let hidden = self.store.all().filter(|one| !self.admits(one));
        let heeded = hidden.filter(|one| !one.deleted && !one.muted && !one.junk);
        heeded
            .flat_map(|one| &one.messages)
            .any(|tip| tip.is_unread() && tip.day.0 + OVERDUE_DAYS <= today.0)
    }

    /// The threads that pass a costly test.
    pub(crate) fn filter(self, keep: impl Fn(&Thread) -> bool + Sync) -> Vec<&'a Thread> {
        self.store.filter(|one| self.admits(one) && keep(one))
    }

    pub(crate) fn of_source(self, source: ThreadId) -> impl Iterator<Item = &'a Thread> {
        self.store.of_source(source).filter(move |one| self.admits(one))
    }

    /// A source's threads that are not deleted.
    pub(crate) fn parts(self, source: ThreadId) -> impl Iterator<Item = &'a Thread> {
        self.of_source(source).filter(|one| !one.deleted)
    }

    /// Those of the threads that exist, once each.
    pub(crate) fn named(self, ids: &[ThreadId]) -> impl Iterator<Item = &'a Thread> + use<'a> {
        BTreeSet::from_iter(ids.iter().copied()).into_iter().filter_map(move |id| self.get(id).ok())
    }

    /// Those of them that also pass the test.
    pub(crate) fn those(self, ids: &[ThreadId], test: impl Fn(&Thread) -> bool) -> Vec<ThreadId> {
        self.named(ids).filter(|one| test(one)).map(|one| one.id).collect()
    }
}

impl Desk {
    pub(crate) fn access(&self, login: &Login) -> Result<Access<'_>, Error> {
        Ok(Access { store: &self.store, member: Some(self.member(login)?) })
    }

    /// For keeping the draft of a member who has yet to set up a second factor. It shows them nothing.
    pub(crate) fn access_to_keep(&self, login: &Login) -> Result<Access<'_>, Error> {
        self.signed_in(login)?;
        Ok(Access { store: &self.store, member: Some(self.listed(login)?) })
    }

    /// For what no one member has asked for.
    pub(crate) fn common_access(&self) -> Access<'_> {
        Access { store: &self.store, member: None }
    }

    pub(crate) fn thread_mut(&mut self, login: &Login, id: ThreadId) -> Result<&mut Thread, Error> {
        self.access_to_keep(login)?.get(id)?;
        self.store.get_mut(id).ok_or(Error::NoThread)
    }

    /// Passes over any that the member may not see.
    pub(crate) fn edit_each(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        edit: impl FnMut(&mut Thread),
    ) -> Result<(), Error> {
        let threads = self.access(login)?.those(threads, |_| true);
        self.store.edit(&threads, edit);
        Ok(())
    }

    /// Within an act. Whoever restricts a thread is among those who see it, and no names lift that.
    pub(crate) fn restrict(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        names: &[String],
    ) -> Result<(), Error> {
        let named = names.iter().map(|name| self.colleague(name));
        let named = named.chain([Ok(login.name().to_owned())]).collect::<Result<_, _>>()?;
        let audience = if names.is_empty() { Audience::Everyone } else { Audience::Only(named) };
        let sources = Vec::from_iter(self.access(login)?.named(threads).map(|one| one.key.id()));
        sources.into_iter().for_each(|source| self.set_audience(source, &audience));
        Ok(())
    }

    pub(crate) fn set_audience(&mut self, source: ThreadId, audience: &Audience) {
        let (staff, all) = (&self.settings.staff, self.store.of_source(source));
        let is_left_out =
            |name: &mut String| !staff.iter().any(|one| one.name == *name && audience.admits(one));
        self.store.edit(&Vec::from_iter(all.map(|one| one.id)), |thread| {
            thread.assignee.take_if(is_left_out);
            thread.audience = audience.clone();
        });
    }
}
