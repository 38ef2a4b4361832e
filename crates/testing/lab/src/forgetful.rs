//! A disk that holds unsynced writes in the process's memory, so that killing the process loses
//! them as a power cut would.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{ErrorKind, Result};

use lanternwire_machine::Disk;

pub struct Forgetful<D> {
    disk: D,
    unsynced: BTreeMap<String, Vec<Change>>,
}

enum Change {
    Write(u64, Vec<u8>),
    Truncate(u64),
}

impl<D> Forgetful<D> {
    pub fn new(disk: D) -> Self {
        Self { disk, unsynced: BTreeMap::new() }
    }
}

impl<D: Disk> Disk for Forgetful<D> {
    fn list(&mut self) -> Result<Vec<String>> {
        let names = self.disk.list()?.into_iter().chain(self.unsynced.keys().cloned());
        Ok(BTreeSet::from_iter(names).into_iter().collect())
    }

    fn size(&mut self, name: &str) -> Result<Option<u64>> {
        let grow = |size: Option<u64>, change: &Change| match change {
            Change::Write(at, bytes) => size.max(Some(at + bytes.len() as u64)),
            Change::Truncate(len) => Some(*len),
        };
        let synced = self.disk.size(name)?;
        Ok(self.unsynced.get(name).into_iter().flatten().fold(synced, grow))
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Vec<u8>> {
        let end = offset + len as u64;
        if self.size(name)?.ok_or(ErrorKind::NotFound)? < end {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let within = |at: u64| (at.clamp(offset, end) - offset) as usize;
        let mut bytes = match within(self.disk.size(name)?.unwrap_or(0)) {
            0 => Vec::new(),
            synced => self.disk.read(name, offset, synced)?,
        };
        bytes.resize(len, 0);
        for change in self.unsynced.get(name).into_iter().flatten() {
            match change {
                Change::Truncate(at) => bytes[within(*at)..].fill(0),
                Change::Write(at, written) => {
                    let part = &mut bytes[within(*at)..within(at + written.len() as u64)];
                    let skipped = (offset.saturating_sub(*at) as usize).min(written.len());
                    part.copy_from_slice(&written[skipped..skipped + part.len()]);
                }
            }
        }
        Ok(bytes)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        self.unsynced.entry(name.to_owned()).or_default().push(Change::Write(offset, bytes.into()));
        Ok(())
    }

    fn truncate(&mut self, name: &str, len: u64) -> Result<()> {
        self.size(name)?.ok_or(ErrorKind::NotFound)?;
        self.unsynced.entry(name.to_owned()).or_default().push(Change::Truncate(len));
        Ok(())
    }

    fn sync(&mut self, name: &str) -> Result<()> {
        for change in self.unsynced.remove(name).into_iter().flatten() {
            match change {
                Change::Write(at, bytes) => self.disk.write(name, at, &bytes)?,
                Change::Truncate(len) => self.disk.truncate(name, len)?,
            }
        }
        self.disk.sync(name)
    }

    fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        self.disk.rename(from, to)?;
        self.unsynced.remove(to);
        let moved = self.unsynced.remove(from);
        self.unsynced.extend(moved.map(|changes| (to.to_owned(), changes)));
        Ok(())
    }

    fn remove(&mut self, name: &str) -> Result<()> {
        self.unsynced.remove(name);
        self.disk.remove(name)
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_store::MemoryDisk;
    use rand::{Rng as _, SeedableRng as _};

    use super::*;

    #[test]
    fn it_reads_like_any_disk_and_keeps_only_what_was_synced() {
        let mut rng = lanternwire_machine::Rng::seed_from_u64(1);
        let (mut model, mut disk) = (MemoryDisk::new(), Forgetful::new(MemoryDisk::new()));
        let mut synced = None;
        let whole = |disk: &mut MemoryDisk| {
            disk.size("a").unwrap().map(|len| disk.read("a", 0, len as usize).unwrap())
        };
        for step in 0..5000_u32 {
            let (at, len) = (rng.random_range(0..40), rng.random_range(0..20));
            let bytes = vec![step as u8; len];
            let kind = rng.random_range(0..10);
            let [want, got] = [&mut model as &mut dyn Disk, &mut disk].map(|disk| match kind {
                0 => disk.sync("a").ok().map(|()| Vec::new()),
                1 => disk.truncate("a", at).ok().map(|()| Vec::new()),
                2..5 => disk.write("a", at, &bytes).ok().map(|()| Vec::new()),
                _ => disk.read("a", at, len).ok(),
            });
            assert_eq!(got, want, "step {step}");
            if kind == 0 {
                synced = whole(&mut model);
            }
            assert_eq!(whole(&mut disk.disk), synced, "step {step}");
        }
    }
}
