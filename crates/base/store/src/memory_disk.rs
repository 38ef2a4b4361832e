//! A [`Disk`] in memory that can crash and fill up, for tests and simulations.
//!
//! It promises no more than the trait does: a crash keeps, loses or tears each unsynced change
//! on its own, so a later write can outlive an earlier one.

use std::collections::{BTreeMap, HashSet};
use std::io::{ErrorKind, Result};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use lanternwire_machine::{Disk, Rng, SharedDisk};
use rand::Rng as _;

/// A folder in memory. A clone is an independent copy, such as an old backup.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    files: BTreeMap<String, File>,
    /// How the names begin for which there is no room.
    full: Option<&'static str>,
    /// The most that all files together may hold.
    capacity: Option<u64>,
    unreadable: bool,
}

#[derive(Clone, Debug, Default)]
struct File {
    bytes: Vec<u8>,
    /// In place of `bytes`, from [`MemoryDisk::pack`] until the file is next used.
    packed: Box<[Arc<[u8]>]>,
    unsynced: Vec<Change>,
    ever_synced: bool,
    bad_sectors: Range<u64>,
}

/// An unsynced write or truncation, with what is needed to undo it.
#[derive(Clone, Debug)]
struct Change {
    offset: usize,
    /// `None` for a truncation at `offset`.
    written: Option<Vec<u8>>,
    replaced: Vec<u8>,
    old_len: usize,
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// While full, a write that would grow a file fails. Everything else still works.
    pub fn set_full(&mut self, full: bool) {
        self.full = full.then_some("");
    }

    /// Makes it full only for the files whose names begin so, as when small ones still fit.
    pub fn set_full_for(&mut self, prefix: &'static str) {
        self.full = Some(prefix);
    }

    /// Limits the total length of all files. As on a real disk, a write that passes the limit
    /// leaves the part that fits, and then fails.
    pub fn set_capacity(&mut self, bytes: Option<u64>) {
        self.capacity = bytes;
    }

    /// While it is set, every read fails, as on a bad sector. Writes still work.
    pub fn set_unreadable(&mut self, unreadable: bool) {
        self.unreadable = unreadable;
    }

    /// A read that touches these bytes fails, until the file is replaced.
    pub fn set_bad_sectors(&mut self, name: &str, bytes: Range<u64>) -> Result<()> {
        self.file(name).map(|file| file.bad_sectors = bytes)
    }

    /// The total length of all files.
    pub fn bytes_used(&self) -> u64 {
        self.files.values().map(File::len).sum()
    }

    /// Has the synced files whose names begin so share the memory of the pieces that they have in
    /// common. No disk's contents change.
    pub fn pack(&mut self, prefix: &str, pieces: &mut HashSet<Arc<[u8]>>) {
        let named = self.files.iter_mut().filter(|(name, _)| name.starts_with(prefix));
        for (_, file) in named.filter(|(_, it)| it.unsynced.is_empty() && it.packed.is_empty()) {
            // Cut by content, so that a list gives the same pieces wherever it stands in a file.
            let bytes = std::mem::take(&mut file.bytes);
            let share = |piece: &[u8]| {
                let shared = pieces.get(piece).cloned().unwrap_or_else(|| piece.into());
                pieces.insert(shared.clone());
                shared
            };
            file.packed = bytes.chunk_by(|a, b| *a != 0xa5 || *b < 0x80).map(share).collect();
        }
    }

    /// Cuts the power. What remains afterwards is durable.
    pub fn crash(&mut self, rng: &mut Rng) {
        self.files.retain(|_, file| file.ever_synced || rng.random());
        for file in self.files.values_mut() {
            let changes = std::mem::take(&mut file.unsynced);
            for change in changes.iter().rev() {
                file.put(change.offset, &change.replaced);
                file.bytes.resize(change.old_len, 0);
            }
            for Change { offset, written, .. } in changes {
                match (written, rng.random_range(0..3)) {
                    (_, 0) => {}
                    (None, _) => file.bytes.resize(offset, 0),
                    (Some(bytes), 1) => file.put(offset, &bytes),
                    (Some(bytes), _) => {
                        file.put(offset, &bytes[..rng.random_range(0..=bytes.len())]);
                    }
                }
            }
            file.ever_synced = true;
        }
    }

    fn file(&mut self, name: &str) -> Result<&mut File> {
        self.files.get_mut(name).map(File::unpacked).ok_or_else(|| ErrorKind::NotFound.into())
    }
}

impl File {
    fn len(&self) -> u64 {
        self.packed.iter().fold(self.bytes.len(), |sum, piece| sum + piece.len()) as u64
    }

    fn unpacked(&mut self) -> &mut Self {
        if !self.packed.is_empty() {
            self.bytes = std::mem::take(&mut self.packed).concat();
        }
        self
    }

    fn put(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        self.bytes.resize(end.max(self.bytes.len()), 0);
        self.bytes[offset..end].copy_from_slice(bytes);
    }

    fn note(&mut self, offset: usize, written: Option<&[u8]>) {
        let old_len = self.bytes.len();
        let end = written.map_or(old_len, |bytes| old_len.min(offset + bytes.len()));
        let replaced = self.bytes.get(offset..end).unwrap_or_default().to_vec();
        self.unsynced.push(Change { offset, written: written.map(Vec::from), replaced, old_len });
    }
}

impl SharedDisk for MemoryDisk {
    fn share(self) -> impl Disk + Clone + Send + 'static {
        Arc::new(Mutex::new(self))
    }
}

impl Disk for MemoryDisk {
    fn free(&mut self) -> u64 {
        self.capacity.map_or(u64::MAX, |most| most.saturating_sub(self.bytes_used()))
    }

    fn list(&mut self) -> Result<Vec<String>> {
        Ok(self.files.keys().cloned().collect())
    }

    fn size(&mut self, name: &str) -> Result<Option<u64>> {
        Ok(self.files.get(name).map(File::len))
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Vec<u8>> {
        if self.unreadable {
            return Err(std::io::Error::other("a bad sector"));
        }
        let bad = &self.file(name)?.bad_sectors;
        if offset.max(bad.start) < bad.end.min(offset + len as u64) {
            return Err(nix::errno::Errno::EIO.into());
        }
        let rest = self.file(name)?.bytes.get(offset as usize..);
        rest.and_then(|rest| rest.get(..len)).map(Vec::from).ok_or(ErrorKind::UnexpectedEof.into())
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        let is_full = self.full.is_some_and(|prefix| name.starts_with(prefix));
        if is_full && offset + bytes.len() as u64 > self.size(name)?.unwrap_or(0) {
            return Err(ErrorKind::StorageFull.into());
        }
        let free = self.free();
        let file = self.files.entry(name.to_owned()).or_default().unpacked();
        let room = file.len().saturating_add(free).checked_sub(offset);
        let fits = room.ok_or(ErrorKind::StorageFull)?.min(bytes.len() as u64) as usize;
        file.note(offset as usize, Some(&bytes[..fits]));
        file.put(offset as usize, &bytes[..fits]);
        if fits < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn truncate(&mut self, name: &str, len: u64) -> Result<()> {
        let file = self.file(name)?;
        file.note(len as usize, None);
        file.bytes.resize(len as usize, 0);
        Ok(())
    }

    fn sync(&mut self, name: &str) -> Result<()> {
        let file = self.file(name)?;
        file.unsynced.clear();
        file.ever_synced = true;
        Ok(())
    }

    fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        let file = self.files.remove(from).ok_or(ErrorKind::NotFound)?;
        self.files.insert(to.to_owned(), File { ever_synced: true, ..file });
        Ok(())
    }

    fn remove(&mut self, name: &str) -> Result<()> {
        self.files.remove(name);
        Ok(())
    }
}
