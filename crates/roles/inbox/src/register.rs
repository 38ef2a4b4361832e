//! What the desk remembers on its own disk: names only, with no text and no key.
//!
//! It may be lost, old or unwritable without a tip being lost or shown twice, since the mailboxes
//! hold all that it does.
//!
//! The order in which names came would date each tip among the hourly test tips. So the journal is
//! written afresh, sorted, at every save. Even in a flood that is seldom, since tips come by the pool.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_follower::Confirmed;
use lanternwire_machine::{Disk, NodeId};
use lanternwire_message::{Era, MessageId, Tip};
use lanternwire_post::talk::Cursor;
use lanternwire_protocol::{Params, Round};
use lanternwire_store::{Error, Journal};

use crate::Intake;
use crate::lasting::{self, WHOLE_FROM, lasting};

pub(crate) const FILE: &str = "ledger";

pub(crate) struct Register {
    journal: Journal<Entry>,
    names: BTreeMap<Name, Era>,
    /// How many of the names are [`Name::Shut`].
    shut: usize,
    is_saved: bool,
    /// The [`Name::Reopening`] since it was last saved, if there was one.
    reopening: Option<(Name, Era)>,
    /// The segment from which the journal is whole.
    whole_from: u64,
    /// A segment has been begun, and has yet to be given all the names.
    rolled: bool,
    /// The era in which expiry last ran.
    expired: Option<Era>,
}

/// Those with no comment were written by earlier releases, and only keep their place in the encoding.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Name {
    /// A tip that the desk's owner has taken, or that has expired.
    Taken(MessageId),
    /// A tip's mark. It is kept for as long as the tip would be accepted, unless it is [`lasting`](mod@lasting).
    Mark(MessageId),
    Niche(MessageId, u8),
    Filled(MessageId, Content),
    /// A tip that it can't read, that came too late, or that it had no room for.
    Shut(MessageId),
    Relisting(u8),
    /// Only in the journal: it cancels every earlier [`Name::Shut`] and [`Name::Left`].
    Reopening,
    Parcel(MessageId, u32),
    Reposted(MessageId, u32),
    Blind(Era),
    /// The latest era by which it has dropped names.
    Horizon,
    /// This intake has left a tip at the mailbox.
    Left(Intake),
    Retold(MessageId),
    /// The card of this serial was begun in this round, because replicas had lost their disks.
    Recall(u32, Round),
    Opened(MessageId, Content),
    /// A reply, under the era of its letter.
    Posted(MessageId),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Content {
    NoReply,
    Reply(MessageId),
    Unknown,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Entry {
    names: Vec<(Name, Era)>,
    /// Only earlier releases wrote any.
    cursors: BTreeMap<NodeId, Cursor>,
}

impl Register {
    /// A damaged one is thrown away.
    pub(crate) fn open(disk: &mut dyn Disk) -> Result<Self, Error> {
        match Self::read(disk) {
            Err(error) if error.is_damage() => Self::remove(disk).and_then(|()| Self::read(disk)),
            register => register,
        }
    }

    pub(crate) fn remove(disk: &mut dyn Disk) -> Result<(), Error> {
        let mut remove = || {
            let mut files = disk.list()?.into_iter().rev().filter(|file| file.starts_with(FILE));
            files.try_for_each(|file| disk.remove(&file))
        };
        remove().map_err(|cause| Error::Disk { file: FILE.into(), cause })
    }

    fn read(disk: &mut dyn Disk) -> Result<Self, Error> {
        let mut names = BTreeMap::new();
        let journal = Journal::open(disk, FILE, 1, |_, entry: Entry| {
            for (name, era) in entry.names {
                match name {
                    Name::Reopening => reopen(&mut names),
                    Name::Filled(_, Content::Reply(id)) | Name::Opened(_, Content::Reply(id)) => {
                        let latest = names.entry(Name::Posted(id)).or_insert(era);
                        *latest = era.max(*latest);
                    }
                    Name::Niche(..)
                    | Name::Filled(..)
                    | Name::Relisting(_)
                    | Name::Parcel(..)
                    | Name::Reposted(..)
                    | Name::Blind(_)
                    | Name::Retold(_)
                    | Name::Opened(..) => {}
                    name => _ = names.insert(name, era),
                }
            }
        })?;
        let (shut, (reopening, whole_from, rolled, expired)) =
            (count_shut(&names), Default::default());
        Ok(Self { journal, names, shut, is_saved: true, reopening, whole_from, rolled, expired })
    }

    /// Each [`Name::Recall`] up to the card of this serial.
    pub(crate) fn recalls(&self, serial: u32) -> impl Iterator<Item = (u32, Round)> {
        let all =
            self.names.range(Name::Recall(0, Round(0))..=Name::Recall(serial, Round(u64::MAX)));
        all.filter_map(|(name, _)| match *name {
            Name::Recall(serial, round) => Some((serial, round)),
            _ => None,
        })
    }

    /// It no longer knows which of the tips that had expired by this era were shown.
    pub(crate) fn horizon(&self) -> Era {
        self.names.get(&Name::Horizon).copied().unwrap_or_default()
    }

    pub(crate) fn era_of(&self, name: Name) -> Option<Era> {
        self.names.get(&name).copied()
    }

    pub(crate) fn has(&self, name: Name) -> bool {
        self.names.contains_key(&name)
    }

    /// Whether a tip needs no fetching.
    pub(crate) fn has_fetched(&self, tip: MessageId) -> bool {
        self.has(Name::Taken(tip)) || self.has(Name::Shut(tip))
    }

    pub(crate) fn shut(&self) -> usize {
        self.shut
    }

    pub(crate) fn narrowest(&self) -> Intake {
        match self.names.range(Name::Left(Intake::All)..=Name::Left(Intake::Nothing)).next_back() {
            Some((Name::Left(intake), _)) => *intake,
            _ => Intake::All,
        }
    }

    /// For a desk that has gained keys or room. Returns whether any tip is worth fetching again.
    pub(crate) fn reopen(&mut self, now: Era) -> bool {
        reopen(&mut self.names);
        (self.is_saved, self.reopening) = (false, Some((Name::Reopening, now)));
        std::mem::take(&mut self.shut) > 0
    }

    pub(crate) fn add(&mut self, name: Name, era: Era) {
        if self.names.get(&name).is_none_or(|held| *held < era) {
            let new = self.names.insert(name, era).is_none();
            self.shut += usize::from(new && matches!(name, Name::Shut(_)));
            self.is_saved = false;
        }
    }

    /// `era` is that of its tip, or a later one.
    pub(crate) fn add_mark(&mut self, mark: MessageId, era: Era) {
        self.add(Name::Mark(mark), Self::mark_era(era));
    }

    pub(crate) fn add_lasting(&mut self, mark: MessageId, era: Era) {
        self.add_mark(mark, lasting(era));
    }

    /// Notes when lasting marks began, unless a note has said that.
    pub(crate) fn begin_lasting(&mut self, now: Era) {
        if !self.has(Name::Mark(WHOLE_FROM)) {
            self.add(Name::Mark(WHOLE_FROM), lasting(now));
        }
    }

    /// Whether it has the mark of every tip that has been shown since this era began.
    pub(crate) fn is_whole_since(&self, era: Era) -> bool {
        self.era_of(Name::Mark(WHOLE_FROM)).is_some_and(|first| first <= lasting(era))
    }

    /// The era that expires when a tip of this one does.
    pub(crate) fn mark_era(era: Era) -> Era {
        era.plus(Tip::LIFE - Era::LIFE)
    }

    pub(crate) fn marks(&self) -> impl Iterator<Item = (MessageId, Era)> {
        self.marks_in(MessageId::default()..=MessageId([u8::MAX; 16]))
    }

    pub(crate) fn marks_in(
        &self,
        range: RangeInclusive<MessageId>,
    ) -> impl DoubleEndedIterator<Item = (MessageId, Era)> {
        let marks = self.names.range(Name::Mark(*range.start())..=Name::Mark(*range.end()));
        marks.filter_map(|(name, era)| match name {
            Name::Mark(mark) => Some((*mark, *era)),
            _ => None,
        })
    }

    pub(crate) fn posted(&self) -> impl Iterator<Item = (MessageId, Era)> {
        let all = self.names.range(Name::Posted(MessageId::default())..);
        all.filter_map(
            |(name, era)| if let Name::Posted(id) = name { Some((*id, *era)) } else { None },
        )
    }

    pub(crate) fn taken(&self) -> impl Iterator<Item = (MessageId, Era)> {
        self.names.iter().map_while(|(name, era)| match name {
            Name::Taken(tip) => Some((*tip, *era)),
            _ => None,
        })
    }

    /// Stores the new names.
    pub(crate) fn save(
        &mut self,
        disk: &mut dyn Disk,
        params: &Params,
        now: Confirmed,
    ) -> Result<(), Error> {
        let now = Era::of(params, now.round());
        if self.expired < Some(now) {
            self.add(Name::Horizon, now);
            lasting::age(&mut self.names, now);
            self.is_saved &= self.names.extract_if(.., |_, era| era.has_expired(now)).count() == 0;
            (self.shut, self.expired) = (count_shut(&self.names), Some(now));
        }
        if !self.is_saved {
            self.write_afresh(disk)?;
        }
        self.journal.sync(disk)?;
        self.journal.drop_before(disk, self.whole_from)
    }

    fn write_afresh(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        if !self.rolled {
            self.journal.roll(disk)?;
            self.rolled = true;
        }
        // A crash may leave the earlier segments, and what this cancels is still in those.
        let cancels = self.reopening.into_iter();
        let names = cancels.chain(self.names.iter().map(|(name, era)| (*name, *era))).collect();
        let at = self.journal.append(disk, &Entry { names, ..Entry::default() })?;
        (self.whole_from, self.rolled) = (at.segment, false);
        (self.is_saved, self.reopening) = (true, None);
        Ok(())
    }
}

fn reopen(names: &mut BTreeMap<Name, Era>) {
    names.retain(|name, _| !matches!(name, Name::Shut(_) | Name::Left(_)));
}

fn count_shut(names: &BTreeMap<Name, Era>) -> usize {
    names.keys().filter(|name| matches!(name, Name::Shut(_))).count()
}

#[cfg(test)]
mod tests {
    use lanternwire_store::MemoryDisk;

    use super::*;

    #[test]
    fn the_ledger_keeps_its_names_and_not_the_order_in_which_they_came() {
        hides_the_order_after(0);
    }

    #[test]
    fn so_does_the_long_ledger_of_a_flood() {
        hides_the_order_after(100_000);
    }

    fn hides_the_order_after(earlier: usize) {
        let written = [[1, 2, 3], [3, 1, 2]].map(|order| {
            let disk = &mut MemoryDisk::new();
            let mut register = Register::open(disk).unwrap();
            for tip in 0..earlier as u128 {
                register.add(Name::Taken(MessageId(tip.to_le_bytes())), Era(0));
            }
            for tip in [9].into_iter().chain(order) {
                register.add(Name::Taken(MessageId([tip; 16])), Era(0));
                register.save(disk, &Params::default(), Confirmed::default()).unwrap();
            }
            assert_eq!(Register::open(disk).unwrap().taken().count(), earlier + 4);
            let read = |name: &String| {
                let len = disk.clone().size(name).unwrap().unwrap();
                disk.clone().read(name, 0, len as usize).unwrap()
            };
            Vec::from_iter(disk.clone().list().unwrap().iter().map(read))
        });
        assert!(written[0] == written[1], "the files show the order");
    }
}
