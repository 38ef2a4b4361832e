//! The records that earlier releases left on a replica's disk.
//!
//! Every write goes to `recent`. A checkpoint moves its records to [`Kept`], so `recent` is a ring.
//! Only synced records are listed or served.

use std::collections::{BTreeMap, HashMap, HashSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_follower::Confirmed;
use lanternwire_machine::Disk;
use lanternwire_message::Era;
use lanternwire_post::record::{Key, Record, TipKey};
use lanternwire_post::talk::{Cursor, MAX_ROWS};
use lanternwire_protocol::Params;
use lanternwire_store::{Error, Journal};

use crate::kept::{Kept, Spot};

/// Past this size, `recent` is due a checkpoint.
const RING_BYTES: u64 = 16 << 20;

pub(crate) struct Depot {
    recent: Journal<Block>,
    kept: Kept,
    set: Set,
    /// Names this order of storing: see [`Cursor`].
    run: u64,
    /// The next record's number. Each start gives them out afresh.
    next: u64,
    lost: bool,
    /// Whether it opened without something that it had held.
    pub(crate) opened_short: bool,
    /// A tally leaves out the era that expires next, which may go before another is written.
    tallied_since: u32,
    /// Where a read last failed, until one works there.
    bad_sector: Option<Spot>,
    /// The records in `recent`, with their numbers. Those from `synced` on are not yet durable.
    fresh: Vec<(u64, Record)>,
    synced: usize,
}

/// The disk didn't give back a record that it was given.
pub(crate) struct Unread;

#[derive(BorshSerialize, BorshDeserialize)]
struct Block {
    tally: Tally,
    records: Vec<(u64, Record)>,
    /// Only earlier releases wrote any.
    padding: Vec<u8>,
}

/// The records of era `since` and later that were held when a block was written. Fewer at a start
/// show a loss that the files themselves may not, and show it once.
#[derive(BorshSerialize, BorshDeserialize)]
struct Tally {
    /// Earlier releases had other bytes here.
    tag: [u8; 8],
    since: u32,
    held: u32,
}

const TALLY: [u8; 8] = *b"lw-tally";

/// The index of all synced records.
#[derive(Default)]
struct Set {
    rows: Vec<Row>,
    places: HashMap<Key, Place>,
    /// These are fetched again, but not forgotten: the fault may pass, and no peer may have them.
    unreadable: HashSet<Key>,
    fragments: HashMap<TipKey, u16>,
    eras: BTreeMap<Era, u32>,
}

struct Row {
    number: u64,
    key: Key,
    era: Era,
    /// False for a fragment, unless it made its tip whole.
    for_desk: bool,
}

#[derive(Clone, Copy)]
enum Place {
    Fresh(usize),
    Kept(Spot),
}

impl Set {
    fn add(&mut self, number: u64, record: &Record, place: Place) {
        let key = record.key();
        if self.holds(&key) {
            return;
        }
        self.places.insert(key, place);
        if self.unreadable.remove(&key) {
            return;
        }
        let mut for_desk = true;
        if let Key::Fragment { tip, .. } = key {
            let held = self.fragments.entry(tip).or_default();
            *held += 1;
            for_desk = *held == tip.count;
        }
        *self.eras.entry(record.era).or_default() += 1;
        self.rows.push(Row { number, key, era: record.era, for_desk });
    }

    fn held_since(&self, era: u32) -> u32 {
        self.eras.range(Era(era.into())..).map(|(_, held)| held).sum()
    }

    fn holds(&self, key: &Key) -> bool {
        self.places.contains_key(key) && !self.unreadable.contains(key)
    }

    fn forget(&mut self, gone: impl Fn(&Row) -> bool) {
        for Row { key, era, .. } in self.rows.extract_if(.., |row| gone(row)) {
            self.eras.entry(era).and_modify(|held| *held -= 1);
            self.places.remove(&key);
            self.unreadable.remove(&key);
            if let Key::Fragment { tip, .. } = key
                && let Some(held @ 2..) = self.fragments.remove(&tip)
            {
                self.fragments.insert(tip, held - 1);
            }
        }
        self.eras.retain(|_, held| *held > 0);
    }
}

impl Depot {
    pub(crate) fn open(disk: &mut dyn Disk, run: u64) -> Result<Self, Error> {
        let (mut set, mut fresh, mut next) = (Set::default(), Vec::new(), 0);
        let kept = Kept::open(disk, |spot, record| {
            set.add(next, &record, Place::Kept(spot));
            next += 1;
        })?;
        let (mut is_short, mut tallied_since) = (kept.is_damaged(), 0);
        let recent = Journal::salvage(disk, "recent", 1, |_, block: Block| {
            if let Tally { tag: TALLY, since, held } = block.tally {
                (is_short, tallied_since) = (set.held_since(since) < held, since);
            }
            for (_, record) in block.records {
                // A checkpoint that failed half way may have kept any of them.
                if !set.holds(&record.key()) {
                    set.add(next, &record, Place::Fresh(fresh.len()));
                    fresh.push((next, record));
                    next += 1;
                }
            }
        })?;
        let (lost, bad_sector, synced) = (false, None, fresh.len());
        let opened_short = is_short || recent.is_damaged();
        Ok(Self {
            recent,
            kept,
            set,
            run,
            next,
            lost,
            opened_short,
            tallied_since,
            bad_sector,
            synced,
            fresh,
        })
    }

    /// Writes the records that are new, and syncs.
    pub(crate) fn write(&mut self, disk: &mut dyn Disk, records: Vec<Record>) -> Result<(), Error> {
        let new = records.into_iter().filter(|record| !self.holds(&record.key()));
        let records: Vec<(u64, Record)> = (self.next..).zip(new).collect();
        let since = self.tallied_since;
        let tally = Tally { tag: TALLY, since, held: self.set.held_since(since) };
        let block = Block { tally, records, padding: Vec::new() };
        self.recent.append(disk, &block)?;
        // Should the sync fail, the journal makes these durable with the next that succeeds.
        self.next += block.records.len() as u64;
        self.fresh.extend(block.records);
        self.sync(disk)
    }

    fn sync(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        self.recent.sync(disk)?;
        for (index, (number, record)) in self.fresh.iter().enumerate().skip(self.synced) {
            self.set.add(*number, record, Place::Fresh(index));
        }
        self.synced = self.fresh.len();
        Ok(())
    }

    pub(crate) fn ring_is_full(&self) -> bool {
        self.recent.end().offset > RING_BYTES
    }

    pub(crate) fn checkpoint(&mut self, disk: &mut dyn Disk, now: Era) -> Result<(), Error> {
        self.bad_sector.take_if(|spot| self.kept.read(disk, *spot).is_ok());
        self.sync(disk)?;
        let fresh = self.fresh.iter().map(|(_, record)| record);
        let live = Vec::from_iter(fresh.filter(|record| self.set.holds(&record.key())));
        for (spot, record) in self.kept.store(disk, live.clone(), now)?.into_iter().zip(live) {
            if let Some(place @ Place::Fresh(_)) = self.set.places.get_mut(&record.key()) {
                *place = Place::Kept(spot);
            }
        }
        self.fresh.clear();
        self.synced = 0;
        let ring = self.recent.roll(disk)?;
        self.recent.drop_before(disk, ring)
    }

    /// Forgets what has expired, and deletes the segments that hold nothing else.
    pub(crate) fn expire(
        &mut self,
        disk: &mut dyn Disk,
        params: &Params,
        now: Confirmed,
    ) -> Result<(), Error> {
        let now = Era::of(params, now.round());
        self.tallied_since = (now.0 + 2).saturating_sub(Era::LIFE).try_into().unwrap_or(u32::MAX);
        self.set.forget(|row| row.era.has_expired(now));
        self.kept.expire(disk, now)
    }

    pub(crate) fn lists(&self, key: &Key) -> bool {
        self.set.places.contains_key(key)
    }

    /// Whether a record needs no fetching.
    pub(crate) fn holds(&self, key: &Key) -> bool {
        self.set.holds(key)
    }

    /// `None` means that it isn't held. One that is held and can't be read is an error, and is
    /// fetched again.
    pub(crate) fn read(
        &mut self,
        disk: &mut dyn Disk,
        key: &Key,
    ) -> Result<Option<Record>, Unread> {
        let at = match self.set.places.get(key) {
            None => return Ok(None),
            Some(Place::Fresh(index)) => return Ok(Some(self.fresh[*index].1.clone())),
            Some(Place::Kept(at)) => *at,
        };
        match self.kept.read(disk, at) {
            Ok(Some(record)) => return Ok(Some(record)),
            Ok(None) => {
                self.set.forget(|row| row.key == *key);
                (self.run, self.lost) = (self.run.wrapping_add(1), true);
            }
            Err(error) => {
                if self.bad_sector.replace(at).is_none() {
                    tracing::error!(%error, "the mailbox fetches again what it can't read");
                }
                self.lost |= self.set.unreadable.insert(*key);
            }
        }
        Err(Unread)
    }

    /// Whether it passed over any damage as it opened.
    pub(crate) fn is_damaged(&self) -> bool {
        self.recent.is_damaged() || self.kept.is_damaged()
    }

    pub(crate) fn has_bad_sector(&self) -> bool {
        self.bad_sector.is_some()
    }

    /// Whether a record has been forgotten or found unreadable since this was last asked.
    pub(crate) fn take_lost(&mut self) -> bool {
        std::mem::take(&mut self.lost)
    }

    /// The rows from `after` on, where they end, and whether more follow.
    pub(crate) fn list(&self, after: Cursor, for_desk: bool) -> (Vec<(Key, Era)>, Cursor, bool) {
        let from = if after.run == self.run { after.next } else { 0 };
        let rest = &self.set.rows[self.set.rows.partition_point(|row| row.number < from)..];
        let page = &rest[..rest.len().min(MAX_ROWS)];
        let rows =
            page.iter().filter(|row| row.for_desk || !for_desk).map(|row| (row.key, row.era));
        let next = Cursor { run: self.run, next: page.last().map_or(from, |row| row.number + 1) };
        (rows.collect(), next, page.len() < rest.len())
    }
}
