//! The pieces of one pool, kept until all its openers have been read.
//!
//! A pool is sorted by cell, so an envelope's pieces may come before its opener. To fetch only those
//! again would show the mailbox which cells are a tip's. Of a pool that outgrows the disk it keeps one
//! share, and the whole pool is fetched again for each.

use std::io;
use std::ops::Range;

use lanternwire_machine::Disk;
use lanternwire_message::envelope::{Marker, PIECE_LEN, Piece};
use lanternwire_post::pool::Pool;

/// A pool of more cells than this waits on the disk. It is about a busy network's period.
pub(crate) const MEMORY_CELLS: u32 = 32_768;

pub(crate) fn file(reader: &str) -> String {
    format!("{reader}-spool")
}

pub(crate) struct Spool {
    pub(crate) pool: Pool,
    file: String,
    /// The places of the pieces that it keeps, and of the next to come.
    pub(crate) share: Range<u32>,
    next: u32,
    /// The start of each piece's marker, and its place. Sorted once the pool is whole.
    index: Vec<(u64, u32)>,
    bytes: Vec<u8>,
}

impl Spool {
    pub(crate) fn new(pool: Pool, share: Range<u32>, reader: &str) -> Self {
        Self { pool, file: file(reader), share, next: 0, index: Vec::new(), bytes: Vec::new() }
    }

    pub(crate) fn is_on_disk(&self) -> bool {
        disk_needed(&self.pool) > 0
    }

    pub(crate) fn push(&mut self, disk: &mut dyn Disk, pieces: &[Piece]) -> io::Result<()> {
        let at = (self.index.len() * PIECE_LEN) as u64;
        let first = self.next;
        self.next += pieces.len() as u32;
        for (_, piece) in (first..).zip(pieces).filter(|(place, _)| self.share.contains(place)) {
            self.index.push((start(&piece.marker()), self.index.len() as u32));
            self.bytes.extend_from_slice(&piece.bytes[..]);
        }
        match self.is_on_disk() {
            true => disk.write(&self.file, at, &std::mem::take(&mut self.bytes)),
            false => Ok(()),
        }
    }

    pub(crate) fn finish(&mut self) {
        self.index.sort_unstable();
    }

    pub(crate) fn find(&self, disk: &mut dyn Disk, marker: &Marker) -> io::Result<Option<Piece>> {
        let first = self.index.partition_point(|(one, _)| *one < start(marker));
        for (_, place) in self.index[first..].iter().take_while(|(one, _)| *one == start(marker)) {
            let at = *place as usize * PIECE_LEN;
            let bytes = match self.is_on_disk() {
                true => disk.read(&self.file, at as u64, PIECE_LEN)?,
                false => self.bytes[at..][..PIECE_LEN].to_vec(),
            };
            if bytes.starts_with(marker) {
                let bytes = bytes.try_into().expect("that much was read");
                return Ok(Some(Piece { is_opener: false, bytes }));
            }
        }
        Ok(None)
    }
}

/// The most that a pool's pieces, and the spills of its openers, take while it is being read.
pub(crate) fn disk_needed(pool: &Pool) -> u64 {
    if pool.cells > MEMORY_CELLS { pool.bytes() } else { 0 }
}

fn start(marker: &Marker) -> u64 {
    u64::from_le_bytes(*marker.first_chunk().expect("8 of 16"))
}
