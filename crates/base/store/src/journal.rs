//! An append-only sequence of records, in numbered segment files.
//!
//! Invariants: when `sync` returns `Ok`, every record whose `append` returned `Ok` is durable,
//! whatever failed in between. After a crash the journal holds a prefix of those records that
//! includes all synced ones. Segments are consecutive, and only the last is ever written.

use std::marker::PhantomData;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Disk;

use crate::segment::{self, FIRST_RECORD, MARK_AT, RECORD_HEADER, Segment};
use crate::snapshot::warn_of_damage;
use crate::{Error, replace};

/// Unsynced records are also kept in memory. Past this many bytes, `append` syncs first.
const MAX_UNSYNCED: u64 = 64 << 20;

/// A journal of `R`s. It holds no disk: each call borrows the machine's.
#[derive(Debug)]
pub struct Journal<R> {
    name: String,
    version: u16,
    first: u64,
    /// The first segment that may still have a file, after a deletion that failed.
    undeleted: u64,
    /// Where the next record goes.
    end: Position,
    /// How much of the last segment is durable.
    durable: u64,
    /// The records past `durable`. An operating system may drop the pages of a failed sync and
    /// report the next sync as good, so they are read from here, and written again.
    unsynced: Vec<(Position, Vec<u8>)>,
    /// A call failed, so the file past `durable` may hold anything.
    in_doubt: bool,
    /// This segment must not grow: it is damaged, or a roll failed and the next may exist.
    rolling: bool,
    /// Whether [`Journal::salvage`] passed over anything.
    damaged: bool,
    record: PhantomData<fn(R) -> R>,
}

/// Where a record is. Positions grow in the order of appending.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Position {
    pub segment: u64,
    pub offset: u64,
}

impl<R: BorshSerialize + BorshDeserialize> Journal<R> {
    /// Opens or creates the journal `name`, drops a torn tail, and replays every record in order.
    ///
    /// `version` is that of `R`'s encoding. Files of a higher version are refused; those of a
    /// lower one are decoded as `R`, so new versions may only add enum variants.
    pub fn open(
        disk: &mut dyn Disk,
        name: &str,
        version: u16,
        visit: impl FnMut(Position, R),
    ) -> Result<Self, Error> {
        let journal = Self::open_unread(disk, name, version)?;
        journal.replay(disk, journal.first, visit)?;
        Ok(journal)
    }

    /// Like [`Journal::open`], for records that can be fetched again: it warns of damage, and
    /// passes over it. The damaged bytes stay where they are until their segment is dropped.
    pub fn salvage(
        disk: &mut dyn Disk,
        name: &str,
        version: u16,
        mut visit: impl FnMut(Position, R),
    ) -> Result<Self, Error> {
        let (mut journal, is_old) = Self::find(disk, name, version)?;
        if !is_old {
            return Ok(journal);
        }
        let mut damage = None;
        match journal.recover(disk) {
            Err(error) if error.is_damage() => {
                // What follows the damage may never have been synced, and is about to be acted on.
                let last = journal.lenient(disk, journal.end.segment)?;
                let mark = last.header(disk, version).map_or(FIRST_RECORD, |(_, mark)| mark);
                last.settle(disk, mark.min(last.len)..last.len)?;
                let end = last.len.max(FIRST_RECORD);
                (journal.end.offset, journal.durable, journal.rolling) = (end, end, true);
                damage = Some(error);
            }
            recovered => recovered?,
        }
        for number in journal.segments() {
            let mut note = |error: Error| match error.is_damage() {
                true => Ok(_ = damage.get_or_insert(error)),
                false => Err(error),
            };
            journal.glean(disk, number, &mut visit, &mut note).or_else(note)?;
        }
        journal.damaged = damage.inspect(warn_of_damage).is_some();
        Ok(journal)
    }

    /// Visits a segment's good records, and has `note` decide whether to go on after each error.
    fn glean(
        &self,
        disk: &mut dyn Disk,
        number: u64,
        visit: &mut impl FnMut(Position, R),
        note: &mut impl FnMut(Error) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let segment = self.lenient(disk, number)?;
        let header = segment.header(disk, self.version);
        let durable =
            header.map(|(_, durable)| durable).or_else(|error| note(error).map(|()| 0))?;
        if segment.len < durable {
            note(Error::damaged(&segment.file, segment.len, "it is cut short"))?;
        }
        let end = if number == self.end.segment { self.durable } else { segment.len };
        let mut offset = FIRST_RECORD;
        while offset < end {
            match (segment.record(disk, offset)?, Position { segment: number, offset }) {
                (Some(body), at) => {
                    let record = decode_body(&segment.file, offset, &body);
                    record.map(|record| visit(at, record)).or_else(&mut *note)?;
                    offset += (RECORD_HEADER + body.len()) as u64;
                }
                (None, _) => {
                    note(Error::damaged(&segment.file, offset, "a stored record is wrong"))?;
                    offset = segment.after_damage(disk, offset)?;
                }
            }
        }
        Ok(())
    }

    pub fn is_damaged(&self) -> bool {
        self.damaged
    }

    /// Like [`Journal::open`], but reads only the last segment and replays nothing. This suits
    /// bulky records whose positions are kept elsewhere.
    pub fn open_unread(disk: &mut dyn Disk, name: &str, version: u16) -> Result<Self, Error> {
        let (mut journal, is_old) = Self::find(disk, name, version)?;
        if is_old {
            journal.recover(disk)?;
        }
        Ok(journal)
    }

    /// Finds the segments, or makes the first. Says whether there were any.
    fn find(disk: &mut dyn Disk, name: &str, version: u16) -> Result<(Self, bool), Error> {
        let files = disk.list().map_err(Error::disk(name))?;
        let numbers = files.iter().filter_map(|file| {
            file.strip_prefix(name)?.strip_prefix('-')?.strip_suffix(".log")?.parse::<u64>().ok()
        });
        let (first, last) = (numbers.clone().min(), numbers.max());
        let journal = Self {
            name: name.to_owned(),
            version,
            first: first.unwrap_or(0),
            undeleted: first.unwrap_or(0),
            end: Position { segment: last.unwrap_or(0), offset: FIRST_RECORD },
            durable: FIRST_RECORD,
            unsynced: Vec::new(),
            in_doubt: false,
            rolling: false,
            damaged: false,
            record: PhantomData,
        };
        if last.is_none() {
            replace(disk, &journal.file(0), &segment::empty(0, version))?;
        }
        Ok((journal, last.is_some()))
    }

    fn recover(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        let last = self.segment(disk, self.end.segment)?;
        let (outdated, durable) = last.header(disk, self.version)?;
        while let Some(body) = last.record(disk, self.end.offset)? {
            self.end.offset += (RECORD_HEADER + body.len()) as u64;
        }
        if self.end.offset < durable {
            return Err(Error::damaged(&last.file, self.end.offset, "a stored record is wrong"));
        }
        if self.end.offset < last.len {
            let bytes = last.len - self.end.offset;
            tracing::warn!(file = last.file, bytes, "dropped a write that a crash left unfinished");
        }
        last.settle(disk, durable..self.end.offset)?;
        self.durable = self.end.offset;
        if outdated {
            // A full or read-only disk must not stop a start. The first record tries again.
            self.roll(disk).ok();
        }
        Ok(())
    }

    /// Visits every record in segment `from` and later ones.
    pub fn replay(
        &self,
        disk: &mut dyn Disk,
        from: u64,
        mut visit: impl FnMut(Position, R),
    ) -> Result<(), Error> {
        for number in from.max(self.first)..=self.end.segment {
            let segment = self.segment(disk, number)?;
            let (_, durable) = segment.header(disk, self.version)?;
            let end = if number == self.end.segment { self.durable } else { segment.len };
            let mut offset = FIRST_RECORD;
            while offset < end.max(durable) {
                let (record, len) = decode(&segment, disk, offset)?;
                visit(Position { segment: number, offset }, record);
                offset += len;
            }
        }
        for (at, frame) in self.unsynced.iter().filter(|(at, _)| at.segment >= from) {
            visit(*at, decode_body(&self.file(at.segment), at.offset, &frame[RECORD_HEADER..])?);
        }
        Ok(())
    }

    /// Adds a record, which is durable after the next good [`Journal::sync`]. After an error the
    /// record is not in the journal, earlier ones still are, and any call may be tried again. Only a
    /// crash before the next good call can bring it back, if the failed write had stored all of it.
    pub fn append(&mut self, disk: &mut dyn Disk, record: &R) -> Result<Position, Error> {
        if self.rolling {
            self.roll(disk)?;
        }
        if self.end.offset - self.durable > MAX_UNSYNCED {
            self.sync(disk)?;
        }
        let (at, file) = (self.end, self.file(self.end.segment));
        let frame = segment::frame(at, record).map_err(Error::disk(&file))?;
        self.attempt(disk, |disk| disk.write(&file, at.offset, &frame))?;
        self.end.offset += frame.len() as u64;
        self.unsynced.push((at, frame));
        Ok(at)
    }

    /// Makes every appended record durable. Free if there are none.
    pub fn sync(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        if self.unsynced.is_empty() { Ok(()) } else { self.commit(disk) }
    }

    /// Like [`Journal::sync`], but it takes as long with nothing to sync.
    pub fn commit(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        let file = self.file(self.end.segment);
        let mark = segment::mark(self.end.segment, self.version, self.durable);
        self.attempt(disk, |disk| {
            disk.write(&file, MARK_AT, &mark)?;
            disk.sync(&file)
        })?;
        self.durable = self.end.offset;
        self.unsynced.clear();
        Ok(())
    }

    /// Runs a step on the last segment, first repairing whatever an earlier failure left.
    fn attempt(
        &mut self,
        disk: &mut dyn Disk,
        step: impl FnOnce(&mut dyn Disk) -> std::io::Result<()>,
    ) -> Result<(), Error> {
        let file = self.file(self.end.segment);
        if std::mem::replace(&mut self.in_doubt, true) {
            disk.truncate(&file, self.end.offset).map_err(Error::disk(&file))?;
            for (at, frame) in &self.unsynced {
                disk.write(&file, at.offset, frame).map_err(Error::disk(&file))?;
            }
        }
        step(disk).map_err(Error::disk(&file))?;
        self.in_doubt = false;
        Ok(())
    }

    /// Reads the record that `append` or a replay placed at `at`.
    pub fn read(&self, disk: &mut dyn Disk, at: Position) -> Result<R, Error> {
        if let Ok(index) = self.unsynced.binary_search_by_key(&at, |(at, _)| *at) {
            let body = &self.unsynced[index].1[RECORD_HEADER..];
            return decode_body(&self.file(at.segment), at.offset, body);
        }
        Ok(decode(&self.segment(disk, at.segment)?, disk, at.offset)?.0)
    }

    /// Syncs, then starts a new segment and returns its number. Nothing else starts one.
    pub fn roll(&mut self, disk: &mut dyn Disk) -> Result<u64, Error> {
        if self.in_doubt || !self.unsynced.is_empty() {
            self.commit(disk)?;
        }
        let segment = self.end.segment + 1;
        self.rolling = true;
        replace(disk, &self.file(segment), &segment::empty(segment, self.version))?;
        self.rolling = false;
        self.end = Position { segment, offset: FIRST_RECORD };
        self.durable = FIRST_RECORD;
        Ok(segment)
    }

    /// Deletes the segments numbered below `segment`, but never the last. Sync any record that
    /// replaces theirs first. This needs no free space.
    pub fn drop_before(&mut self, disk: &mut dyn Disk, segment: u64) -> Result<(), Error> {
        self.first = segment.clamp(self.first, self.end.segment);
        while self.undeleted < self.first {
            let file = self.file(self.undeleted);
            disk.remove(&file).map_err(Error::disk(&file))?;
            self.undeleted += 1;
        }
        Ok(())
    }

    /// Deletes every segment. After an error it may be called again; after success, drop the journal.
    pub fn remove(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        self.drop_before(disk, u64::MAX)?;
        let file = self.file(self.end.segment);
        disk.remove(&file).map_err(Error::disk(&file))
    }

    /// The numbers of the segments that exist.
    pub fn segments(&self) -> RangeInclusive<u64> {
        self.first..=self.end.segment
    }

    /// Where the next record will go. Its offset is the last segment's size.
    pub fn end(&self) -> Position {
        self.end
    }

    fn file(&self, segment: u64) -> String {
        format!("{}-{segment:010}.log", self.name)
    }

    fn segment(&self, disk: &mut dyn Disk, number: u64) -> Result<Segment, Error> {
        let file = self.file(number);
        match disk.size(&file).map_err(Error::disk(&file))? {
            Some(len) => Ok(Segment { file, number, len, is_lenient: false }),
            None => Err(Error::damaged(&file, 0, "the file is missing")),
        }
    }

    fn lenient(&self, disk: &mut dyn Disk, number: u64) -> Result<Segment, Error> {
        Ok(Segment { is_lenient: true, ..self.segment(disk, number)? })
    }
}

/// The record that must be at `offset`, and the bytes it takes.
fn decode<R: BorshDeserialize>(
    segment: &Segment,
    disk: &mut dyn Disk,
    offset: u64,
) -> Result<(R, u64), Error> {
    let wrong = || Error::damaged(&segment.file, offset, "a stored record is wrong");
    let body = segment.record(disk, offset)?.ok_or_else(wrong)?;
    Ok((decode_body(&segment.file, offset, &body)?, (RECORD_HEADER + body.len()) as u64))
}

fn decode_body<R: BorshDeserialize>(file: &str, offset: u64, body: &[u8]) -> Result<R, Error> {
    borsh::from_slice(body).map_err(|_| Error::damaged(file, offset, "a record doesn't decode"))
}
