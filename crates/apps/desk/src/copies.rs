//! Identical first contacts, which a list shows as one row.
//!
//! Only threads of one tip that nobody has worked on count as copies. So a group never hides a
//! follow-up, and acting on it never takes anyone's work.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher as _, RandomState};
use std::sync::{LazyLock, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::ThreadId;

use crate::thread::Thread;
use crate::{Desk, Error, Folder, Login};

/// Outside Junk, a few sources may well write the same short words.
const LEAST_IN_INBOX: usize = 5;

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Grouping {
    #[default]
    Off,
    /// In the inbox, Unread and Junk. A search is never grouped.
    On,
    /// Only one group: see [`Desk::copies_of`].
    Only(u64),
}

/// Made by the first list that needs it.
pub(crate) type Print = OnceLock<u64>;

impl Thread {
    /// What identical threads share, if it can be a copy. Its key is drawn at each start, so no sender
    /// can aim for another's, and it says nothing of the text in a page's address.
    pub(crate) fn print(&self) -> Option<u64> {
        static KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        let [only] = &self.messages[..] else { return None };
        let print = || KEY.hash_one((only.text.trim(), only.text.picture()));
        (!self.is_tended()).then(|| *self.print.get_or_init(print))
    }
}

impl Grouping {
    pub(crate) fn admits(self, thread: &Thread) -> bool {
        if let Self::Only(print) = self { thread.print() == Some(print) } else { true }
    }

    /// Each thread with how many it stands for. The newest of a group stands for it, or the newest unread.
    pub(crate) fn gather(self, folder: Folder, threads: Vec<&Thread>) -> Vec<(&Thread, usize)> {
        let least = match (self, folder) {
            (Self::On, Folder::Junk) => 2,
            (Self::On, Folder::Inbox | Folder::Unread) => LEAST_IN_INBOX,
            _ => return threads.into_iter().map(|one| (one, 1)).collect(),
        };
        let rank = |thread: &Thread| (thread.unread() > 0, thread.order);
        let prints = Vec::from_iter(threads.iter().map(|one| one.print()));
        let mut groups: HashMap<u64, (usize, (bool, u64))> = HashMap::with_capacity(threads.len());
        for (thread, print) in
            threads.iter().zip(&prints).filter_map(|(one, print)| Some((one, (*print)?)))
        {
            let (count, newest) = groups.entry(print).or_default();
            (*count, *newest) = (*count + 1, rank(thread).max(*newest));
        }
        groups.retain(|_, (count, _)| *count >= least);
        let row =
            |(thread, print): (_, Option<u64>)| match print.and_then(|print| groups.get(&print)) {
                Some((count, newest)) => {
                    Some((thread, *count)).filter(|(one, _): &(&Thread, _)| rank(one) == *newest)
                }
                None => Some((thread, 1)),
            };
        threads.into_iter().zip(prints).filter_map(row).collect()
    }
}

impl Desk {
    /// What lists the threads that are identical to this one.
    pub fn copies_of(&self, login: &Login, id: ThreadId) -> Result<Grouping, Error> {
        self.access(login)?.undeleted(id)?.print().map(Grouping::Only).ok_or(Error::NoCopy)
    }

    /// These threads, and their copies that had come by the listing `as_of`. A deleted thread's are
    /// in [`Folder::Deleted`], and another's outside it.
    pub fn with_copies(
        &self,
        login: &Login,
        threads: &[ThreadId],
        as_of: u64,
    ) -> Result<Vec<ThreadId>, Error> {
        let (mine, kind) = (self.access(login)?, |one: &Thread| Some((one.deleted, one.print()?)));
        let kinds = BTreeSet::from_iter(mine.named(threads).filter_map(kind));
        let is_copy =
            |one: &&Thread| one.order <= as_of && kind(one).is_some_and(|it| kinds.contains(&it));
        let all = mine.all().filter(is_copy).chain(mine.named(threads));
        Ok(BTreeSet::from_iter(all.map(|one| one.id)).into_iter().collect())
    }
}
