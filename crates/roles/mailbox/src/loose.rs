//! The cells that are not yet in a pool, in a journal that is synced before they are confirmed.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::Disk;
use lanternwire_message::Cell;
use lanternwire_post::pool::{PAGE_CELLS, Span};
use lanternwire_protocol::{Params, Round, Schedule};
use lanternwire_store::{Error, Journal};

use crate::pool_file::Draft;
use crate::pools::{self, Pools, disk_error};

const NAME: &str = "cells";

/// This many leave the memory at once, as [runs](Pools::add_run).
const MAX_CELLS: usize = 100_000;

/// How long after its end a period waits for its last slices, and for the copies that peers have sent.
pub(crate) const GRACE_ROUNDS: u64 = 2;

/// After this, no more slices can come for it, and any cell that does is pooled at once.
const LATE_ROUNDS: u64 = Schedule::SLICE_ROUNDS + 1;

/// When a period's cells are pooled, in rounds after its end. The waits double, so that a late cell
/// waits no longer than it was late, and yet slow exits make few further pools.
const POOLINGS: [u64; 5] =
    [GRACE_ROUNDS, 2 * GRACE_ROUNDS, 4 * GRACE_ROUNDS, 8 * GRACE_ROUNDS, LATE_ROUNDS];

const _: () = assert!(8 * GRACE_ROUNDS < LATE_ROUNDS && LATE_ROUNDS <= 16 * GRACE_ROUNDS);

/// The numbers that each round has for its writes.
const ROUND_NUMBERS: u64 = 1 << 32;

/// Cells, with a round of their packets' period.
pub(crate) type Lot = (Round, Vec<Cell>);

pub(crate) struct Loose {
    /// Each lot is stored with the number of its write.
    journal: Journal<(u64, Lot)>,
    /// The number of its last synced write. Those are counted from the present round's first, so that
    /// a later write has a higher one on whatever disk it was made.
    pub(crate) writes: u64,
    /// That first number, and what it was when the time was first told after the start.
    floor: u64,
    first_floor: Option<u64>,
    periods: BTreeMap<Span, BTreeSet<Cell>>,
    /// The period in which the journal was last begun afresh, unless it holds cells that are in pools.
    begun: Option<Span>,
    /// The last round in which it made all the pools that were due.
    pooled_in: Round,
    /// Whether it opened without something that it had held.
    pub(crate) opened_short: bool,
}

impl Loose {
    pub(crate) fn open(disk: &mut dyn Disk, params: &Params) -> Result<Self, Error> {
        let files = disk.list().map_err(disk_error)?;
        let is_gone = files.iter().any(|file| file == pools::MANIFEST)
            && !files.iter().any(|file| file.starts_with(NAME));
        let (mut periods, mut writes) = (BTreeMap::new(), 0);
        let journal = Journal::salvage(disk, NAME, 1, |_, (count, lot)| {
            writes = count;
            add(&mut periods, params, lot)
        })?;
        Ok(Self {
            opened_short: is_gone || journal.is_damaged(),
            journal,
            writes,
            floor: 0,
            first_floor: None,
            periods,
            begun: None,
            pooled_in: Round(0),
        })
    }

    /// Takes a round that witnesses have told.
    pub(crate) fn keep_time(&mut self, now: Round) {
        self.floor = (now.0 + 1).saturating_mul(ROUND_NUMBERS);
        self.first_floor.get_or_insert(self.floor);
    }

    /// Whether its last write outnumbers those of the rounds before its start, on whatever disk.
    pub(crate) fn is_dated_afresh(&self) -> bool {
        self.first_floor.is_some_and(|first| self.writes >= first.min(self.floor))
    }

    /// Whether its last write was numbered by the round, as earlier releases' were not.
    pub(crate) fn is_dated(&self) -> bool {
        self.writes >= ROUND_NUMBERS
    }

    /// It syncs even if there are no cells, so that a slice without any waits alike.
    pub(crate) fn write(
        &mut self,
        disk: &mut dyn Disk,
        params: &Params,
        lots: Vec<Lot>,
    ) -> Result<(), Error> {
        let writes = if lots.is_empty() {
            self.writes
        } else {
            self.floor.max(self.writes.saturating_add(1))
        };
        for entry in lots.into_iter().map(|lot| (writes, lot)) {
            self.journal.append(disk, &entry)?;
            add(&mut self.periods, params, entry.1);
        }
        self.journal.sync(disk).map(|()| self.writes = writes)
    }

    /// Every cell that it was given for an earlier round is in a pool.
    pub(crate) fn oldest(&self) -> Option<Round> {
        self.periods.keys().next().map(|span| span.from)
    }

    /// Whether one of a period's [`POOLINGS`] that it has yet to make comes by this round.
    fn is_due(&self, span: Span, by: Round) -> bool {
        POOLINGS.iter().any(|wait| self.pooled_in < span.to + *wait && span.to + *wait <= by)
    }

    /// Whether it makes a pool of this period within a round.
    pub(crate) fn is_about_to_pool(&self, span: Span, now: Round) -> bool {
        self.periods.contains_key(&span) && self.is_due(span, now + 1)
    }

    /// Makes a pool of each period that is over, or with `all` of every one.
    pub(crate) fn pool(
        &mut self,
        (pools, disk): (&mut Pools, &mut dyn Disk),
        params: &Params,
        now: Round,
        all: bool,
    ) -> Result<(), Error> {
        if all {
            pools.list_runs(disk);
        }
        let is_full = self.periods.values().map(BTreeSet::len).sum::<usize>() >= MAX_CELLS;
        let is_due = |span: Span| all || self.is_due(span, now) || span.to + LATE_ROUNDS <= now;
        let spans = self.periods.keys().map(|span| (*span, is_due(*span)));
        for (span, is_due) in Vec::from_iter(spans.filter(|(_, is_due)| *is_due || is_full)) {
            // A late copy has mostly come in a peer's pool already. A further pool of it would have
            // the desk read all later ones again.
            let cells = self.periods.entry(span).or_default();
            cells.retain(|cell| !pools.has(disk, span, cell));
            let (mut draft, cells) = (Draft::new("period"), Vec::from_iter(&*cells));
            let mut pages = cells
                .chunks(PAGE_CELLS)
                .map(|page| Vec::from_iter(page.iter().map(|cell| &cell.0[..])).concat());
            let written = pages.try_for_each(|page| draft.push(disk, &page));
            let made = written.and_then(|()| draft.finish(disk, span));
            let made = made.inspect_err(|_| draft.abandon(disk)).map_err(disk_error)?;
            match made {
                Some(pool) if is_due && !pools.has_runs(span) => pools.add(disk, pool),
                Some(run) => pools.add_run(disk, run),
                None => {}
            }
            self.periods.remove(&span);
            self.begun = None;
        }
        let period = Span::period(params, now - GRACE_ROUNDS);
        self.pooled_in = now;
        if self.begun != Some(period) {
            let segment = self.journal.roll(disk)?;
            let lots = self.periods.iter().map(|(at, it)| (at.from, it.iter().cloned().collect()));
            for lot in lots.chain([(now, Vec::new())]) {
                self.journal.append(disk, &(self.writes, lot))?;
            }
            self.journal.sync(disk)?;
            self.journal.drop_before(disk, segment)?;
            self.begun = Some(period);
        }
        Ok(())
    }
}

fn add(periods: &mut BTreeMap<Span, BTreeSet<Cell>>, params: &Params, (round, cells): Lot) {
    if !cells.is_empty() {
        periods.entry(Span::period(params, round)).or_default().extend(cells);
    }
}
