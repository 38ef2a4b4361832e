//! All that a replica keeps for its desk: cells, the pools that they become, notes and tables.

use lanternwire_follower::Confirmed;
use lanternwire_machine::Disk;
use lanternwire_post::talk::Index;
use lanternwire_protocol::{Digest, Params, Round};
use lanternwire_store::Error;

use crate::loose::Loose;
use crate::notes::Notes;
use crate::pools::Pools;
use crate::tables::Tables;

pub(crate) struct Shelf {
    pub(crate) loose: Loose,
    pub(crate) pools: Pools,
    pub(crate) notes: Notes,
    pub(crate) tables: Tables,
    /// The digests of its index for a peer and for a desk, each with the version that it is of.
    digests: [Option<(u64, Digest)>; 2],
}

impl Shelf {
    pub(crate) fn open(disk: &mut dyn Disk, params: &Params, now: Round) -> Result<Self, Error> {
        let (loose, pools) = (Loose::open(disk, params)?, Pools::open(disk, params, now)?);
        Ok(Self {
            loose,
            pools,
            notes: Notes::open(disk)?,
            tables: Tables::open(disk)?,
            digests: [None; 2],
        })
    }

    /// Rises with every change to its index.
    pub(crate) fn version(&self) -> u64 {
        self.pools.version + self.notes.version + self.tables.version
    }

    /// `None` if the asker has `seen` it as it is.
    pub(crate) fn index(&mut self, for_desk: bool, seen: Digest) -> Option<Index> {
        let (version, last) = (self.version(), &mut self.digests[usize::from(for_desk)]);
        if *last == Some((version, seen)) {
            return None;
        }
        let index = Index {
            pools: self.pools.list(for_desk),
            notes: self.notes.names(),
            tables: self.tables.list(),
        };
        *last = Some((version, index.digest()));
        (*last != Some((version, seen))).then_some(index)
    }

    /// Makes a pool of each period that is over, or with `all` of every cell.
    pub(crate) fn pool(
        &mut self,
        disk: &mut dyn Disk,
        params: &Params,
        now: Round,
        all: bool,
    ) -> Result<(), Error> {
        self.loose.pool((&mut self.pools, disk), params, now, all)
    }

    /// For a replica that is no longer listed. The notes go with the last pool.
    pub(crate) fn retire(
        disk: &mut dyn Disk,
        params: &Params,
        now: Confirmed,
    ) -> Result<(), Error> {
        let mut shelf = Self::open(disk, params, now.round())?;
        shelf.pool(disk, params, now.round(), true)?;
        let had_pools = !shelf.pools.is_empty();
        shelf.pools.expire(disk, params, now);
        shelf.tables.expire(disk, params, now);
        if had_pools && shelf.pools.is_empty() { shelf.notes.erase(disk) } else { Ok(()) }
    }
}
