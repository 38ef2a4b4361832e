//! The envelopes whose openers the desk has read, until their last pieces come.
//!
//! Anyone can send openers and never finish them, and nothing tells those from a slow source's. So
//! none is dropped to make room: what outgrows memory is spilt to the disk, and goes on looking in
//! every pool for as long as the mailbox keeps its opener.
//!
//! A spill's file never changes, and can be made again from the mailbox. So the oldest are shed
//! before they fill the disk, and count as lost until it has room for them all. A [sweep](crate::sweep)
//! finds their tips meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::{Disk, Io};
use lanternwire_message::envelope::{Envelope, Marker};
use lanternwire_message::{Era, Tip};
use lanternwire_protocol::{Params, Round};
use lanternwire_store::Error;
use rand::Rng as _;

use crate::sweep::{self, Sieve};
use crate::{DeskKeys, sealed};

/// About 60,000 openers, or 225 of the longest tips. A spill's file is padded to 16 MiB.
pub(crate) const MAX_WEIGHT: usize = 15 << 20;

const FILE_LEN: u64 = MAX_WEIGHT.next_power_of_two() as u64;

/// What spills leave free, for the desk's next spill, its progress and its owner's threads.
const HEADROOM: u64 = 4 * FILE_LEN;

#[derive(Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = weigh)]
pub(crate) struct Unfinished {
    held: BTreeMap<Marker, Begun>,
    #[borsh(skip)]
    weight: usize,
    /// How its reader's files' names begin.
    #[borsh(skip)]
    pub(crate) files: &'static str,
    pub(crate) spills: Vec<Spill>,
    /// The numbers of those whose files are gone or can't be read.
    #[borsh(skip)]
    lost: BTreeSet<u64>,
    /// Of those that have yet to look in the pool of their own openers, and so are shed last.
    #[borsh(skip)]
    untried: BTreeSet<u64>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Begun {
    pub(crate) envelope: Envelope,
    /// The start of the pool that holds its opener.
    pub(crate) from: Round,
    /// The work that its key's card asked for.
    pub(crate) asked: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Spill {
    number: u64,
    /// The earliest and the latest [`Begun::from`] in it.
    pub(crate) first: Round,
    last: Round,
}

impl Unfinished {
    fn stem(&self) -> String {
        format!("{}-spill-", self.files)
    }

    pub(crate) fn file(&self, spill: &Spill) -> String {
        format!("{}{:016x}", self.stem(), spill.number)
    }

    /// An opener may be read again while its envelope is in a spill, so two copies join their pieces.
    pub(crate) fn put(&mut self, mut begun: Begun) {
        if let Some(copy) = self.held.remove(&begun.envelope.id()) {
            self.weight -= copy.envelope.weight();
            begun.from = begun.from.min(copy.from);
            begun.envelope.join(copy.envelope);
        }
        self.weight += begun.envelope.weight();
        self.held.insert(begun.envelope.id(), begun);
    }

    pub(crate) fn take_held(&mut self) -> Vec<Begun> {
        self.weight = 0;
        std::mem::take(&mut self.held).into_values().collect()
    }

    /// `have_looked` is false while a pool's openers are still coming.
    pub(crate) fn spill_if_full(
        &mut self,
        have_looked: bool,
        keys: &DeskKeys,
        io: &mut Io,
    ) -> Result<(), Error> {
        let begins = || self.held.values().map(|begun| begun.from);
        if self.weight > MAX_WEIGHT
            && let Some((first, last)) = begins().min().zip(begins().max())
        {
            let spill = Spill { number: io.rng.random(), first, last };
            self.shed(io.disk);
            sealed::save(keys, &self.file(&spill), &Vec::from_iter(self.held.values()), 0, io)?;
            self.spills.push(spill);
            self.untried.extend((!have_looked).then_some(spill.number));
            self.take_held();
        }
        Ok(())
    }

    /// A spill's envelopes, for a look in a pool. It has none if it is lost.
    pub(crate) fn load(
        &mut self,
        spill: Spill,
        keys: &DeskKeys,
        disk: &mut dyn Disk,
    ) -> Vec<Begun> {
        self.untried.remove(&spill.number);
        sealed::load(keys, &self.file(&spill), disk).ok().flatten().unwrap_or_else(|| {
            self.lost.insert(spill.number);
            Vec::new()
        })
    }

    pub(crate) fn note_missing_files(&mut self, disk: &mut dyn Disk) {
        let is_missing = |spill: &&Spill| matches!(disk.size(&self.file(spill)), Ok(None));
        let missing =
            Vec::from_iter(self.spills.iter().filter(is_missing).map(|spill| spill.number));
        self.lost.extend(missing);
    }

    pub(crate) fn on_disk(&self) -> impl Iterator<Item = &Spill> {
        self.spills.iter().filter(|spill| !self.lost.contains(&spill.number))
    }

    fn lost(&self) -> impl Iterator<Item = &Spill> {
        self.spills.iter().filter(|spill| self.lost.contains(&spill.number))
    }

    pub(crate) fn has_lost_any(&self) -> bool {
        self.lost().next().is_some()
    }

    /// What the disk would gain if every spill were shed.
    pub(crate) fn spilt_bytes(&self) -> u64 {
        self.on_disk().count() as u64 * FILE_LEN
    }

    /// The first pass of a sweep for the lost spills. It gets half of the room, less what a pool of this size needs of that.
    pub(crate) fn plan_sweep(&self, pool_bytes: u64, io: &mut Io) -> Option<Sieve> {
        let first = self.lost().map(|spill| spill.first).min()?;
        let last = self.lost().map(|spill| spill.last).max()?;
        let spills = self.spills.iter().filter(|spill| spill.first <= last).count() as u64;
        let room = io.disk.free().saturating_add(self.spilt_bytes());
        let most = room.saturating_sub(HEADROOM + pool_bytes.min(room / 2)) / 2 / FILE_LEN;
        Some(Sieve::new((first, last), spills, most, io.rng))
    }

    /// Gives up the spills that have waited longest, until the disk has its [`HEADROOM`]. A sweep's stay.
    pub(crate) fn shed(&mut self, disk: &mut dyn Disk) {
        if self.files == sweep::FILES || self.on_disk().next().is_none() || disk.free() >= HEADROOM
        {
            return;
        }
        self.remove_other_spills(disk).ok();
        let mut all =
            Vec::from_iter(self.on_disk().map(|it| (self.untried.contains(&it.number), *it)));
        all.sort_by_key(|(is_untried, spill)| (*is_untried, spill.last));
        // Some file systems are slow to say that a file's room is free.
        let mut free = disk.free();
        for (is_untried, spill) in all {
            if free < HEADROOM >> u32::from(is_untried) && disk.remove(&self.file(&spill)).is_ok() {
                self.lost.insert(spill.number);
                free += FILE_LEN;
            }
        }
    }

    /// Once the disk has room for the lost spills and for a pool of this size, returns the round
    /// from which pools must be read again. That makes the later spills afresh too.
    pub(crate) fn recall(&mut self, pool_bytes: u64, disk: &mut dyn Disk) -> Option<Round> {
        let first = self.lost().map(|spill| spill.first).min()?;
        let needed = self.lost().count() as u64 * FILE_LEN + 2 * HEADROOM;
        (disk.free() >= needed + pool_bytes).then(|| {
            self.spills.retain(|spill| spill.first < first);
            self.lost.clear();
            first
        })
    }

    /// Spills last only as long as their pools, or one flood would stay for half a year.
    pub(crate) fn expire(&mut self, params: &Params, now: Round) {
        let is_live = |from, life| Era::of(params, from).plus(life) > Era::of(params, now);
        self.spills.retain(|spill| is_live(spill.last, Era::LIFE));
        self.held.retain(|_, begun| is_live(begun.from, Tip::LIFE));
        self.weigh();
    }

    fn weigh(&mut self) {
        self.weight = self.held.values().map(|begun| begun.envelope.weight()).sum();
    }

    /// Until this has been saved, a crash would find those lost.
    pub(crate) fn remove_other_spills(&self, disk: &mut dyn Disk) -> std::io::Result<()> {
        let own = BTreeSet::from_iter(self.spills.iter().map(|spill| self.file(spill)));
        let is_other = |file: &&String| file.starts_with(&self.stem()) && !own.contains(*file);
        disk.list()?.iter().filter(is_other).try_for_each(|file| disk.remove(file))
    }
}
