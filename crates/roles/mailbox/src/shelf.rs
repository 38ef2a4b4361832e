//! All that a replica keeps for its desk: cells, the pools that they become, notes and tables.

use lanternwire_follower::Confirmed;
use lanternwire_machine::Disk;
use lanternwire_post::pool::Span;
use lanternwire_post::talk::Index;
use lanternwire_protocol::{Digest, Params, Round};
use lanternwire_store::Error;

use crate::loose::{GRACE_ROUNDS, Loose};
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

    /// Does a step of making a busy period's pool, and returns whether there was one.
    pub(crate) fn join_runs(&mut self, disk: &mut dyn Disk, now: Round) -> bool {
        self.pools.join_runs(disk, now - GRACE_ROUNDS)
    }

    /// Every cell that it was given for an earlier round is in a listed pool.
    pub(crate) fn oldest_unlisted(&self) -> Option<Round> {
        self.loose.oldest().into_iter().chain(self.pools.oldest_run()).min()
    }

    /// Whether it makes a pool of this period within a round, or is at it.
    pub(crate) fn is_about_to_pool(&self, span: Span, now: Round) -> bool {
        self.loose.is_about_to_pool(span, now)
            || self.pools.has_runs(span) && span.to + GRACE_ROUNDS <= now + 1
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

#[cfg(test)]
mod tests {
    use lanternwire_message::Cell;
    use lanternwire_store::MemoryDisk;

    use super::*;

    /// The cells in each pool that a replica lists, with its name, once it has had 101,000 in lots of this size.
    fn listed(lot: usize, is_asked: bool) -> Vec<(u32, lanternwire_message::MessageId)> {
        let (params, disk) = (&Params::default(), &mut MemoryDisk::new());
        let mut shelf = Shelf::open(disk, params, Round(0)).unwrap();
        let cell = |number: &u32| {
            let mut cell = Cell(Box::new([0; Cell::LEN]));
            cell.0[..4].copy_from_slice(&number.to_le_bytes());
            cell
        };
        for numbers in Vec::from_iter(0..101_000).chunks(lot) {
            let lots = vec![(Round(1), numbers.iter().map(cell).collect())];
            shelf.loose.write(disk, params, lots).unwrap();
            shelf.pool(disk, params, Round(1), false).unwrap();
        }
        assert_eq!((shelf.pools.list(true), shelf.oldest_unlisted()), (Vec::new(), Some(Round(0))));
        let now =
            if is_asked { Round(1) } else { Span::period(params, Round(1)).to + GRACE_ROUNDS };
        shelf.pool(disk, params, now, is_asked).unwrap();
        while shelf.join_runs(disk, now) {}
        assert_eq!(shelf.oldest_unlisted(), None);
        shelf.pools.list(true).iter().map(|one| (one.pool.cells, one.pool.name)).collect()
    }

    #[test]
    fn a_period_that_outgrows_the_memory_is_one_pool_wherever_it_was_cut() {
        let (first, second) = (listed(10_000, false), listed(10_050, false));
        assert!(matches!(first[..], [(101_000, _)]) && first == second, "{first:?} {second:?}");
    }

    #[test]
    fn a_desk_that_asks_for_everything_is_shown_the_runs_too() {
        assert_eq!(listed(10_000, true).iter().map(|(cells, _)| cells).sum::<u32>(), 101_000);
    }
}
