//! What the desk remembers on its own disk: names only, with no text and no key.
//!
//! It saves work and nothing more. The mailboxes hold all that it does, so it may be lost, old or
//! unwritable without a tip being lost or shown twice.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_follower::Confirmed;
use lanternwire_machine::{Disk, NodeId};
use lanternwire_mailbox::talk::Cursor;
use lanternwire_message::{Era, MessageId};
use lanternwire_protocol::Params;
use lanternwire_store::{Error, Journal};

const FILE: &str = "ledger";

pub(crate) struct Ledger {
    journal: Journal<Entry>,
    names: BTreeMap<Name, Era>,
    unsaved: Entry,
    cursors: BTreeMap<NodeId, Cursor>,
    /// The newest era in each segment.
    segments: BTreeMap<u64, Era>,
    /// The era in which expiry last ran.
    expired: Option<Era>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Name {
    /// A tip that the desk's owner has taken, or that can't be read.
    Taken(MessageId),
    /// A mark that a replica has listed.
    Mark(MessageId),
    /// A slot, and the place in the directory of a replica that has filled it.
    Slot(MessageId, u8),
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Entry {
    names: Vec<(Name, Era)>,
    cursors: BTreeMap<NodeId, Cursor>,
}

impl Ledger {
    /// A damaged one is thrown away.
    pub(crate) fn open(disk: &mut dyn Disk) -> Result<Self, Error> {
        match Self::read(disk) {
            Err(Error::Damaged { .. }) => Self::remove(disk).and_then(|()| Self::read(disk)),
            ledger => ledger,
        }
    }

    /// The newest segment goes first, so that no cursor outlasts the names that justify it.
    pub(crate) fn remove(disk: &mut dyn Disk) -> Result<(), Error> {
        let mut remove = || {
            let mut files = disk.list()?.into_iter().rev().filter(|file| file.starts_with(FILE));
            files.try_for_each(|file| disk.remove(&file))
        };
        remove().map_err(|cause| Error::Disk { file: FILE.into(), cause })
    }

    fn read(disk: &mut dyn Disk) -> Result<Self, Error> {
        let (mut names, mut cursors, mut segments) =
            (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let journal = Journal::open(disk, FILE, 1, |at, entry: Entry| {
            note(&mut segments, at.segment, &entry);
            names.extend(entry.names);
            cursors = entry.cursors;
        })?;
        Ok(Self { journal, names, unsaved: Entry::default(), cursors, segments, expired: None })
    }

    pub(crate) fn cursor(&self, replica: NodeId) -> Cursor {
        self.cursors.get(&replica).copied().unwrap_or_default()
    }

    pub(crate) fn has(&self, name: Name) -> bool {
        self.names.contains_key(&name)
    }

    pub(crate) fn holders(&self, slot: MessageId) -> usize {
        self.names.range(Name::Slot(slot, 0)..=Name::Slot(slot, u8::MAX)).count()
    }

    pub(crate) fn add(&mut self, name: Name, era: Era) {
        if self.names.get(&name).is_none_or(|held| *held < era) {
            self.names.insert(name, era);
            self.unsaved.names.push((name, era));
        }
    }

    pub(crate) fn taken(&self) -> impl Iterator<Item = (MessageId, Era)> {
        self.names.iter().map_while(|(name, era)| match name {
            Name::Taken(tip) => Some((*tip, *era)),
            Name::Mark(_) | Name::Slot(..) => None,
        })
    }

    /// Stores the new names with the cursors that they justify.
    pub(crate) fn save(
        &mut self,
        disk: &mut dyn Disk,
        cursors: BTreeMap<NodeId, Cursor>,
        params: &Params,
        now: Confirmed,
    ) -> Result<(), Error> {
        let now = Era::of(params, now.round());
        if self.expired < Some(now) {
            self.names.retain(|_, era| !era.has_expired(now));
            self.segments.retain(|_, era| !era.has_expired(now));
            self.journal
                .drop_before(disk, self.segments.keys().next().copied().unwrap_or(u64::MAX))?;
            // Each new era starts a segment, but a start within an era needn't.
            let last = self.segments.get(&self.journal.end().segment);
            if last.is_some_and(|newest| self.expired.is_some() || *newest < now) {
                self.journal.roll(disk)?;
            }
            self.expired = Some(now);
        }
        if !self.unsaved.names.is_empty() || cursors != self.cursors {
            self.unsaved.cursors = cursors;
            let at = self.journal.append(disk, &self.unsaved)?;
            note(&mut self.segments, at.segment, &self.unsaved);
            self.cursors = std::mem::take(&mut self.unsaved).cursors;
        }
        self.journal.sync(disk)
    }
}

fn note(segments: &mut BTreeMap<u64, Era>, segment: u64, entry: &Entry) {
    let newest = segments.entry(segment).or_default();
    *newest = entry.names.iter().map(|(_, era)| *era).fold(*newest, Era::max);
}
