//! The envelopes whose openers the desk has read, until their last pieces come.
//!
//! Anyone can send openers and never finish them, and nothing tells those from a slow source's. So
//! none is dropped to make room: what outgrows memory is spilt to the disk, and goes on looking in
//! every pool for as long as the mailbox keeps its opener.
//!
//! A spill's file never changes, and is removed only once the desk's saved progress doesn't list it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::{Disk, Io};
use lanternwire_message::envelope::{Envelope, Marker};
use lanternwire_message::{Era, Tip};
use lanternwire_protocol::{Params, Round};
use lanternwire_store::Error;
use rand::Rng as _;

use crate::{DeskKeys, sealed};

/// About 60,000 openers, or 225 of the longest tips. A spill's file is padded to 16 MiB.
pub(crate) const MAX_WEIGHT: usize = 15 << 20;

/// It starts as the register's files do, so that they go whenever those do.
const SPILL: &str = "ledger-spill-";

#[derive(Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = weigh)]
pub(crate) struct Unfinished {
    held: BTreeMap<Marker, Begun>,
    #[borsh(skip)]
    weight: usize,
    pub(crate) spills: Vec<Spill>,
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

impl Spill {
    pub(crate) fn file(&self) -> String {
        format!("{SPILL}{:016x}", self.number)
    }

    /// `None` if its file can't be read.
    pub(crate) fn load(&self, keys: &DeskKeys, disk: &mut dyn Disk) -> Option<Vec<Begun>> {
        sealed::load(keys, &self.file(), disk).ok()?
    }
}

impl Unfinished {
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

    pub(crate) fn spill_if_full(&mut self, keys: &DeskKeys, io: &mut Io) -> Result<(), Error> {
        let begins = || self.held.values().map(|begun| begun.from);
        if self.weight > MAX_WEIGHT
            && let Some((first, last)) = begins().min().zip(begins().max())
        {
            let spill = Spill { number: io.rng.random(), first, last };
            sealed::save(keys, &spill.file(), &Vec::from_iter(self.held.values()), 0, io)?;
            self.spills.push(spill);
            self.take_held();
        }
        Ok(())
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

    /// Call it once this has been saved.
    pub(crate) fn remove_other_spills(&self, disk: &mut dyn Disk) -> std::io::Result<()> {
        let own = BTreeSet::from_iter(self.spills.iter().map(Spill::file));
        let is_other = |file: &&String| file.starts_with(SPILL) && !own.contains(*file);
        disk.list()?.iter().filter(is_other).try_for_each(|file| disk.remove(file))
    }
}
