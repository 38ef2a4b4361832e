//! A replica's pools. Those of an hour become one, and then those of a day, so that a seized disk
//! says little about when a cell came.
//!
//! A pool is deleted only when it expires, or when this replica has itself merged it into another.
//! So no peer's word can make it drop a cell.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_follower::Confirmed;
use lanternwire_machine::Disk;
use lanternwire_message::{Cell, MessageId};
use lanternwire_post::pool::{Listed, Pool, Span};
use lanternwire_protocol::{Params, Round};
use lanternwire_store::{Error, snapshot};

use crate::merge::{Fault, Merge};
use crate::pool_file;

/// Lists the pools that should be there, with their lineages. No cell is lost with it.
pub(crate) const MANIFEST: &str = "pools";

/// The most pools in one merge, which holds a page of each.
const MAX_INPUTS: usize = 128;

/// The rounds after a failed merge until the next try.
const RETRY_ROUNDS: u64 = 4;

#[derive(Default)]
pub(crate) struct Pools {
    held: BTreeMap<Pool, Lineage>,
    /// These are fetched again, but not given up: the fault may pass, and no peer may have them.
    unreadable: BTreeSet<Pool>,
    /// These are written afresh without their bad pages, which peers then supply.
    damaged: BTreeSet<Pool>,
    /// An index of each pool whose span has since been given more cells.
    heads: BTreeMap<Pool, Vec<pool_file::Head>>,
    merge: Option<Merge>,
    /// The held pools that are not listed, and a merge of one period's. That waits for no other merge.
    runs: BTreeSet<Pool>,
    joining: Option<Merge>,
    /// When a merge last failed, until one works.
    failed: Option<Round>,
    /// The version and the round in which no merge was due.
    rested: Option<(u64, Round)>,
    lost: bool,
    /// Whether it has lost any cell since it opened.
    pub(crate) is_damaged: bool,
    is_unsaved: bool,
    /// Rises with every change.
    pub(crate) version: u64,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Lineage {
    parts: Vec<MessageId>,
    /// The parts, their parts, and so on.
    absorbed: BTreeSet<MessageId>,
}

impl Pools {
    pub(crate) fn open(disk: &mut dyn Disk, params: &Params, now: Round) -> Result<Self, Error> {
        let files = disk.list().map_err(disk_error)?;
        let mut listed: BTreeMap<Pool, Lineage> =
            snapshot::salvage(disk, MANIFEST, 1)?.unwrap_or_default();
        let mut pools = Self { is_unsaved: true, ..Self::default() };
        for file in &files {
            if let Some(pool) = pool_file::pool_in(file) {
                pools.held.insert(pool, listed.remove(&pool).unwrap_or_default());
            } else if file.starts_with(pool_file::DRAFT) {
                disk.remove(file).ok();
            }
        }
        pools.is_damaged = listed.keys().any(|pool| !pool.span.has_expired(params, now));
        pools.lost = pools.is_damaged;
        Ok(pools)
    }

    /// Takes a pool whose file has just been written.
    pub(crate) fn add(&mut self, disk: &mut dyn Disk, pool: Pool) {
        self.held.entry(pool).or_default();
        self.unreadable.remove(&pool);
        self.damaged.remove(&pool);
        self.changed(disk);
    }

    /// Takes a **run**: cells that left the memory before their period was over. Each replica cuts its runs
    /// elsewhere, so they are listed only once they are joined into the pool that all three make alike.
    pub(crate) fn add_run(&mut self, disk: &mut dyn Disk, run: Pool) {
        self.runs.insert(run);
        self.add(disk, run);
    }

    pub(crate) fn has_runs(&self, span: Span) -> bool {
        self.runs.iter().any(|run| run.span == span)
    }

    pub(crate) fn oldest_run(&self) -> Option<Round> {
        self.runs.first().map(|run| run.span.from)
    }

    /// Lists the runs as they are, which is what a restart does too.
    pub(crate) fn list_runs(&mut self, disk: &mut dyn Disk) {
        self.joining.take().inspect(|merge| merge.draft.abandon(disk));
        self.version += u64::from(!std::mem::take(&mut self.runs).is_empty());
    }

    /// Does a step of joining the runs of a period that has `ended` by this round, and returns whether there was one.
    pub(crate) fn join_runs(&mut self, disk: &mut dyn Disk, ended: Round) -> bool {
        let Some(span) = self.runs.first().map(|run| run.span).filter(|span| span.to <= ended)
        else {
            return false;
        };
        let runs = self.runs.iter().copied().filter(|run| run.span == span).take(MAX_INPUTS);
        let mut merge =
            self.joining.take().unwrap_or_else(|| Merge::new("runs", span, runs.collect()));
        match merge.advance(disk) {
            Ok(None) => self.joining = Some(merge),
            Ok(Some(made)) => self.replace(disk, &merge, made),
            Err(fault) => {
                merge.draft.abandon(disk);
                self.list_runs(disk);
                if let Fault::Read(run) = fault {
                    self.note_unreadable(run);
                }
            }
        }
        true
    }

    /// Whether a sound pool of this very span has the cell.
    pub(crate) fn has(&mut self, disk: &mut dyn Disk, span: Span, cell: &Cell) -> bool {
        let later = self.held.range(Pool { span, name: MessageId([0; 16]), cells: 0 }..);
        let pools = later.map(|(pool, _)| pool).take_while(|pool| pool.span == span);
        pools.filter(|it| !self.unreadable.contains(it) && !self.damaged.contains(it)).any(|pool| {
            let heads = self.heads.entry(*pool).or_insert_with(|| pool_file::heads(disk, pool));
            let place = heads.binary_search(&pool_file::head(&cell.0[..]));
            place.is_ok_and(|place| pool_file::has_at(disk, pool, place, cell))
        })
    }

    fn changed(&mut self, disk: &mut dyn Disk) {
        (self.version, self.is_unsaved) = (self.version + 1, true);
        self.save(disk);
    }

    /// Call it now and then, in case the disk has refused it.
    pub(crate) fn save(&mut self, disk: &mut dyn Disk) {
        self.is_unsaved = self.is_unsaved && snapshot::save(disk, MANIFEST, 1, &self.held).is_err();
    }

    /// The pools whose every cell it holds.
    pub(crate) fn known(&self) -> BTreeSet<MessageId> {
        let sound = self.held.iter().filter(|(pool, _)| !self.unreadable.contains(pool));
        sound.flat_map(|(pool, it)| it.absorbed.iter().chain([&pool.name])).copied().collect()
    }

    /// A desk is not shown a late pool that is about to join a larger one. It would read all later
    /// pools again, and mostly such a pool holds nothing new.
    pub(crate) fn list(&self, for_desk: bool) -> Vec<Listed> {
        let is_hidden = |pool: &Pool| {
            let covers = |other: &Pool| other.span != pool.span && other.span.contains(pool.span);
            self.runs.contains(pool)
                || for_desk && self.failed.is_none() && self.held.keys().any(covers)
        };
        let shown = self.held.iter().filter(|(pool, _)| !is_hidden(pool));
        shown.map(|(pool, it)| Listed { pool: *pool, parts: it.parts.clone() }).collect()
    }

    /// Empty if it isn't held, or can't be read.
    pub(crate) fn page(&mut self, disk: &mut dyn Disk, name: MessageId, page: u32) -> Vec<u8> {
        let held = self.held.keys().find(|pool| pool.name == name && page < pool.pages());
        let Some(&pool) = held.filter(|pool| !self.runs.contains(pool)) else { return Vec::new() };
        match pool_file::read(disk, &pool, page) {
            Ok(Some(cells)) => return cells,
            Ok(None) => _ = self.damaged.insert(pool),
            Err(_) => self.note_unreadable(pool),
        }
        Vec::new()
    }

    fn note_unreadable(&mut self, pool: Pool) {
        if self.unreadable.insert(pool) {
            tracing::error!("the mailbox fetches again what it can't read");
            (self.lost, self.version) = (true, self.version + 1);
        }
    }

    pub(crate) fn has_bad_sector(&self) -> bool {
        !self.unreadable.is_empty()
    }

    pub(crate) fn is_failing(&self) -> bool {
        self.failed.is_some()
    }

    /// Whether a cell has been lost or found unreadable since this was last asked.
    pub(crate) fn take_lost(&mut self) -> bool {
        std::mem::take(&mut self.lost)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub(crate) fn expire(&mut self, disk: &mut dyn Disk, params: &Params, now: Confirmed) {
        let is_due = |pool: &&Pool| pool.span.has_expired(params, now.round());
        if self.runs.first().as_ref().is_some_and(is_due) {
            self.list_runs(disk);
        }
        for pool in Vec::from_iter(self.held.keys().take_while(is_due).copied()) {
            if disk.remove(&pool_file::name_of(&pool)).is_ok() {
                self.forget(&pool);
                self.changed(disk);
            }
        }
        if let Some(merge) = self.merge.take_if(|it| it.span.has_expired(params, now.round())) {
            merge.draft.abandon(disk);
        }
    }

    fn forget(&mut self, pool: &Pool) -> Lineage {
        self.unreadable.remove(pool);
        self.damaged.remove(pool);
        self.heads.remove(pool);
        self.runs.remove(pool);
        self.held.remove(pool).unwrap_or_default()
    }

    /// Does a step of whatever merge is due, and returns whether there was one.
    pub(crate) fn merge(&mut self, disk: &mut dyn Disk, params: &Params, now: Round) -> bool {
        if self.failed.is_some_and(|at| (at..at + RETRY_ROUNDS).contains(&now)) {
            return false;
        }
        if self.rested == Some((self.version, now))
            && self.damaged.is_empty()
            && self.merge.is_none()
        {
            return false;
        }
        let Some(mut merge) = self.merge.take().or_else(|| self.due(params, now)) else {
            (self.failed, self.rested) = (None, Some((self.version, now)));
            return false;
        };
        match merge.advance(disk) {
            Ok(None) => self.merge = Some(merge),
            Ok(Some(made)) => {
                self.failed = None;
                self.replace(disk, &merge, made);
            }
            Err(fault) => {
                merge.draft.abandon(disk);
                match fault {
                    Fault::Read(pool) => self.note_unreadable(pool),
                    Fault::Write(error) if self.failed.is_none() => {
                        tracing::error!(%error, "the mailbox can't merge its pools");
                    }
                    Fault::Write(_) => {}
                }
                (self.failed, self.version) = (Some(now), self.version + 1);
            }
        }
        true
    }

    /// A span's pools are merged once as long again has passed. Until then a desk that has read
    /// some of them can fetch only the rest.
    fn due(&self, params: &Params, now: Round) -> Option<Merge> {
        if let Some(pool) = self.damaged.first() {
            return Some(Merge::new("merge", pool.span, vec![*pool]));
        }
        let target = |pool: &Pool| {
            let spans = [Span::day, Span::hour].map(|of| of(params, pool.span.from));
            spans.into_iter().find(|span| span.to + span.rounds() <= now)
        };
        let mut groups: BTreeMap<Span, Vec<Pool>> = BTreeMap::new();
        for pool in self.held.keys().filter(|pool| !self.runs.contains(pool)) {
            target(pool).into_iter().for_each(|span| groups.entry(span).or_default().push(*pool));
        }
        let is_due = |(span, pools): &(Span, Vec<Pool>)| {
            (pools.len() > 1 || !pools[0].span.contains(*span))
                && (self.failed.is_none() || !pools.iter().any(|it| self.unreadable.contains(it)))
        };
        let (span, mut pools) = groups.into_iter().find(is_due)?;
        pools.truncate(MAX_INPUTS);
        let to = pools.iter().map(|pool| pool.span.to).fold(span.to, Round::max);
        Some(Merge::new("merge", Span { to, ..span }, pools))
    }

    fn replace(&mut self, disk: &mut dyn Disk, merge: &Merge, made: Option<Pool>) {
        let (mut lineage, mut unchanged) = (Lineage::default(), None);
        for (pool, is_damaged) in merge.inputs() {
            let old = self.forget(&pool);
            if is_damaged {
                tracing::warn!("stored mail is damaged, so it is fetched again; check the disk");
                (self.lost, self.is_damaged) = (true, true);
                continue;
            }
            lineage.absorbed.extend(old.absorbed.into_iter().chain([pool.name]));
            lineage.parts.push(pool.name);
            if Some(pool) == made {
                unchanged = Some(old.parts);
            }
        }
        // If the others added nothing to one of them, that is still made of what it was.
        lineage.parts = unchanged.unwrap_or(lineage.parts);
        self.held.extend(made.map(|made| (made, lineage)));
        self.changed(disk);
        // A file that stays is taken up at the next start, and merged again.
        for (pool, _) in merge.inputs().filter(|(pool, _)| Some(*pool) != made) {
            disk.remove(&pool_file::name_of(&pool)).ok();
        }
    }
}

pub(crate) fn disk_error(cause: std::io::Error) -> Error {
    Error::Disk { file: MANIFEST.into(), cause }
}
