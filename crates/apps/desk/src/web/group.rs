//! What a tick on a row of identical tips stands for. It names no thread, since any of them may
//! leave the group before the tick is used.

use std::fmt;

use crate::words::Words;
use crate::{Desk, Error, Folder, Grouping, Login, Query, Row, ThreadId};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Group {
    pub(super) print: u64,
    /// Of the listing that showed it.
    as_of: u64,
    pub(super) size: usize,
}

impl Group {
    pub(super) fn of(row: &Row, as_of: u64) -> Option<Self> {
        Some(Self { print: row.print.filter(|_| row.copies > 1)?, as_of, size: row.copies })
    }

    pub(super) fn parse(tick: &str) -> Option<Self> {
        let mut numbers = tick.strip_prefix("all-")?.split('-');
        let mut next = || numbers.next()?.parse::<u64>().ok();
        Some(Self { print: next()?, as_of: next()?, size: u32::try_from(next()?).ok()? as usize })
    }

    /// Those of its threads that are still copies, and still in the folder.
    pub(super) fn threads(
        self,
        desk: &Desk,
        login: &Login,
        folder: Folder,
    ) -> Result<Vec<ThreadId>, Error> {
        let query = Query { folder, grouping: Grouping::Only(self.print), ..Query::default() };
        let copies = desk.matching(login, &query, &Words::default())?.into_iter();
        let ids = Vec::from_iter(copies.filter(|one| one.order <= self.as_of).map(|one| one.id));
        // An older thread has come back to the group, and nothing tells which.
        if ids.len() > self.size { Err(Error::GroupGrew) } else { Ok(ids) }
    }
}

impl fmt::Display for Group {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "all-{}-{}-{}", self.print, self.as_of, self.size)
    }
}
