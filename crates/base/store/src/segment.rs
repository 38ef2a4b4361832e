//! The bytes of one journal file: a header, a mark, then records.
//!
//! The mark is a length that was already durable when the mark was written. It is what tells a
//! torn tail (bad bytes at or past the mark) from damage (bad bytes before it). Every checksum
//! covers its own position, so bytes that were right somewhere else are wrong here. The mark's also
//! covers the header, which tells a newer release's file from one whose numbers are damaged.

use std::io::ErrorKind;
use std::ops::Range;

use borsh::BorshSerialize;
use lanternwire_machine::Disk;

use crate::{Error, FORMAT, Position, check_preamble, preamble, preamble_of};

const MAGIC: &[u8; 4] = b"LWJN";
pub const MARK_AT: u64 = 8;
pub const FIRST_RECORD: u64 = 20;
/// A record's length and checksum.
pub const RECORD_HEADER: usize = 8;
/// How much is copied at a time.
const PIECE: u64 = 1 << 20;
/// What a disk loses at a time.
const SECTOR: u64 = 4096;
/// The first release whose marks cover the header.
const COVERED_SINCE: u16 = 4;

/// The contents of a segment without records.
pub fn empty(segment: u64, version: u16) -> Vec<u8> {
    [preamble(MAGIC, version), mark(segment, version, FIRST_RECORD)].concat()
}

pub fn mark(segment: u64, version: u16, durable: u64) -> Vec<u8> {
    mark_under(&preamble(MAGIC, version), segment, durable)
}

fn mark_under(preamble: &[u8], segment: u64, durable: u64) -> Vec<u8> {
    let (durable, at) = (durable.to_le_bytes(), Position { segment, offset: MARK_AT });
    [&durable[..], &checksum(at, &[preamble, &durable].concat())].concat()
}

pub fn frame(at: Position, record: &impl BorshSerialize) -> std::io::Result<Vec<u8>> {
    let mut bytes = vec![0; RECORD_HEADER];
    record.serialize(&mut bytes)?;
    let (header, body) = bytes.split_at_mut(RECORD_HEADER);
    let len = u32::try_from(body.len()).map_err(std::io::Error::other)?;
    header[..4].copy_from_slice(&len.to_le_bytes());
    header[4..].copy_from_slice(&checksum(at, body));
    Ok(bytes)
}

fn checksum(at: Position, body: &[u8]) -> [u8; 4] {
    let mut sum = crc32fast::Hasher::new();
    sum.update(&at.segment.to_le_bytes());
    sum.update(&at.offset.to_le_bytes());
    sum.update(body);
    sum.finalize().to_le_bytes()
}

/// A segment file whose header has been checked.
pub struct Segment {
    pub file: String,
    pub number: u64,
    pub len: u64,
    /// Whether a sector that the disk refuses reads as zeros, like any other damage.
    pub is_lenient: bool,
}

impl Segment {
    /// Whether it is of an earlier release or version, and the length known to be durable.
    pub fn header(&self, disk: &mut dyn Disk, known: u16) -> Result<(bool, u64), Error> {
        if self.len < FIRST_RECORD {
            return Err(Error::damaged(&self.file, self.len, "its header is cut short"));
        }
        let bytes = self.read(disk, 0, FIRST_RECORD as usize)?;
        let stored = &bytes[MARK_AT as usize..];
        let durable = stored.first_chunk().map_or(0, |len| u64::from_le_bytes(*len));
        let is_marked = (COVERED_SINCE..=FORMAT)
            .flat_map(|release| (0..=known).map(move |one| preamble_of(MAGIC, release, one)))
            .chain([Vec::new()])
            .any(|preamble| mark_under(&preamble, self.number, durable) == stored);
        let outdated = match check_preamble(&self.file, &bytes, MAGIC, known) {
            Err(Error::Newer { .. }) if is_marked => {
                let file = &self.file;
                tracing::warn!(file, offset = 4, "a version number is damaged; check the disk");
                true
            }
            checked => checked?,
        };
        // The mark is overwritten in place, so a crash may tear it. It then promises nothing.
        Ok((outdated, if is_marked { durable } else { FIRST_RECORD }))
    }

    /// The body of the record at `offset`, or `None` if no whole, correct record is there.
    pub fn record(&self, disk: &mut dyn Disk, offset: u64) -> Result<Option<Vec<u8>>, Error> {
        let Some(room) = self.len.saturating_sub(offset).checked_sub(RECORD_HEADER as u64) else {
            return Ok(None);
        };
        let header = self.read(disk, offset, RECORD_HEADER)?;
        let len = u32::from_le_bytes([header[0], header[1], header[2], header[3]]);
        if u64::from(len) > room {
            return Ok(None);
        }
        let body = self.read(disk, offset + RECORD_HEADER as u64, len as usize)?;
        let sum = checksum(Position { segment: self.number, offset }, &body);
        Ok((sum == header[4..]).then_some(body))
    }

    /// The next place after the bad record at `offset` where a good one begins, or the file's end.
    /// If the bad one's length is wrong too, only records of up to [`PIECE`] bytes are looked for.
    pub fn after_damage(&self, disk: &mut dyn Disk, offset: u64) -> Result<u64, Error> {
        let len_in = |bytes: &[u8]| bytes.first_chunk().map(|len| u32::from_le_bytes(*len));
        for start in (offset..self.len).step_by(PIECE as usize) {
            let window = (self.len - start).min(2 * PIECE + RECORD_HEADER as u64);
            let bytes = self.read(disk, start, window as usize)?;
            if let Some(len) = len_in(&bytes).filter(|_| start == offset) {
                let next = offset + RECORD_HEADER as u64 + u64::from(len);
                if self.record(disk, next)?.is_some() {
                    return Ok(next);
                }
            }
            let is_record = |skipped: &u64| {
                let at = Position { segment: self.number, offset: start + skipped };
                let rest = &bytes[*skipped as usize..];
                let len = len_in(rest).filter(|len| (1..=PIECE).contains(&u64::from(*len)));
                let body = len.and_then(|len| rest.get(RECORD_HEADER..)?.get(..len as usize));
                body.is_some_and(|body| checksum(at, body) == rest[4..RECORD_HEADER])
            };
            if let Some(skipped) = (0..window.min(PIECE)).find(is_record) {
                return Ok(start + skipped);
            }
        }
        Ok(self.len)
    }

    /// Makes the bytes in `tail` durable, and the file's last.
    ///
    /// A killed process may have left them unsynced, and they are about to be acted on. If its last
    /// sync failed they may be readable and yet never reach the disk, so they are written again.
    pub fn settle(&self, disk: &mut dyn Disk, tail: Range<u64>) -> Result<(), Error> {
        match disk.truncate(&self.file, tail.end) {
            // What is there can still be rescued, and nothing can be added to it.
            Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => return Ok(()),
            cut => cut.map_err(Error::disk(&self.file))?,
        }
        for at in tail.clone().step_by(PIECE as usize) {
            let bytes = match self.read_whole(disk, at, PIECE.min(tail.end - at) as usize) {
                // Zeros must not take the place of what a later read may yet bring.
                Err(error) if self.is_lenient && error.is_damage() => continue,
                read => read?,
            };
            match disk.write(&self.file, at, &bytes) {
                // Where even an overwrite needs room, a server must still start: it owes answers.
                Err(error) if error.kind() == ErrorKind::StorageFull => break,
                written => written.map_err(Error::disk(&self.file))?,
            }
        }
        disk.sync(&self.file).map_err(Error::disk(&self.file))
    }

    fn read(&self, disk: &mut dyn Disk, offset: u64, len: usize) -> Result<Vec<u8>, Error> {
        match self.read_whole(disk, offset, len) {
            Err(error) if self.is_lenient && error.is_damage() => {}
            read => return read,
        }
        let mut bytes = Vec::with_capacity(len);
        while bytes.len() < len {
            let at = offset + bytes.len() as u64;
            let piece = ((SECTOR - at % SECTOR) as usize).min(len - bytes.len());
            bytes.extend(match self.read_whole(disk, at, piece) {
                Err(error) if error.is_damage() => vec![0; piece],
                read => read?,
            });
        }
        Ok(bytes)
    }

    fn read_whole(&self, disk: &mut dyn Disk, offset: u64, len: usize) -> Result<Vec<u8>, Error> {
        disk.read(&self.file, offset, len).map_err(Error::disk(&self.file))
    }
}
