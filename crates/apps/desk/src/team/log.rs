//! Who has exported, deleted or erased threads.
//!
//! It has one entry for each day, member and kind of act, in a fixed order. So nothing in it dates
//! an act, or the tip behind that, more finely than a day.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::Day;
use crate::pseudonym::Pseudonym;

/// For how long an entry is kept.
pub const LOG_DAYS: u32 = 400;

/// The most threads that one entry of deletions or erasures names, since floods go that way.
const MAX_NAMED: usize = 1000;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Log(BTreeMap<(Day, String, Act), (u64, BTreeSet<Pseudonym>)>);

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Act {
    Exported,
    Deleted,
    Erased,
    LiftedHold,
    BackedUp,
    /// The backup left the desk, and its command was stopped before it could say what became of it.
    BeganBackup,
}

#[derive(Serialize)]
pub struct Entry {
    pub day: Day,
    pub by: String,
    pub act: Act,
    /// A thread counts each time.
    pub count: u64,
    /// Their pseudonyms. Those of a day's deletions or erasures stop at a thousand.
    pub threads: Vec<String>,
}

impl Log {
    pub(crate) fn add(
        &mut self,
        key: (Day, String, Act),
        count: u64,
        threads: impl IntoIterator<Item = Pseudonym>,
    ) {
        let most = match key.2 {
            Act::Exported | Act::LiftedHold => usize::MAX,
            Act::Deleted | Act::Erased => MAX_NAMED,
            Act::BackedUp | Act::BeganBackup => 0,
        };
        let (total, named) = self.0.entry(key).or_default();
        *total += count;
        for name in threads {
            if named.len() < most {
                named.insert(name);
            }
        }
    }

    /// Takes in another's entries, each under the day that `date` gives for its own.
    pub(crate) fn absorb(&mut self, other: Self, date: impl Fn(Day) -> Day) {
        for ((day, by, act), (count, named)) in other.0 {
            self.add((date(day), by, act), count, named);
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether any entry was too old.
    pub(crate) fn expire(&mut self, today: Day) -> bool {
        self.0.extract_if(.., |(day, ..), _| day.0 + LOG_DAYS < today.0).count() > 0
    }

    /// The latest day first.
    pub(crate) fn entries(&self) -> Vec<Entry> {
        let entry = |((day, by, act), (count, named)): (
            &(Day, String, Act),
            &(u64, BTreeSet<Pseudonym>),
        )| {
            let threads = named.iter().map(Pseudonym::to_string).collect();
            Entry { day: *day, by: by.clone(), act: *act, count: *count, threads }
        };
        self.0.iter().rev().map(entry).collect()
    }
}

impl Entry {
    /// Such as "exported 2 threads".
    pub fn in_words(&self) -> String {
        let act = match self.act {
            Act::Exported => "exported",
            Act::Deleted => "deleted",
            Act::Erased => "erased",
            Act::LiftedHold => "lifted the hold on",
            Act::BackedUp => "backed up",
            Act::BeganBackup => "began to back up",
        };
        format!("{act} {} thread{}", self.count, if self.count == 1 { "" } else { "s" })
    }
}
