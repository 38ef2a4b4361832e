//! A disk whose calls fail while its process lives on, over any other disk.
//!
//! It stands for the operating system's page cache. Writes wait in a [`Cache`] until a sync, so
//! they are lost with it. A failed sync may pass on any part of them, and then does what real
//! systems do: it keeps them for the next sync, or drops them, or goes on showing them to readers
//! although the next sync will report success without them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Error, ErrorKind, Result};
use std::sync::{Arc, Mutex, MutexGuard};

use lanternwire_machine::{Disk, Rng, SharedDisk, lock};
use rand::Rng as _;

#[derive(Clone)]
pub struct Flaky<D> {
    pub disk: D,
    /// A machine and its workers have one between them.
    pub cache: Arc<Mutex<Cache>>,
}

#[derive(Debug)]
pub struct Cache {
    pub odds: Odds,
    /// Whether writes wait even while nothing can fail, so that a kill loses them.
    always_holds: bool,
    rng: Rng,
    files: BTreeMap<String, Vec<Held>>,
}

/// The chances of failure, from 0 to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Odds {
    pub sync: f64,
    pub other_calls: f64,
}

#[derive(Debug)]
struct Held {
    change: Change,
    /// False once a failed sync has given it up.
    dirty: bool,
}

#[derive(Debug)]
enum Change {
    Write(u64, Vec<u8>),
    Truncate(u64),
}

impl Cache {
    /// One that passes writes straight on until it is given odds.
    pub fn new(rng: Rng) -> Self {
        Self { odds: Odds::default(), always_holds: false, rng, files: BTreeMap::new() }
    }

    pub fn holding_every_write(rng: Rng) -> Self {
        Self { always_holds: true, ..Self::new(rng) }
    }

    /// Passes on, unsynced, what a power cut would find under way, and forgets the rest.
    pub fn spill(&mut self, disk: &mut dyn Disk) {
        for (name, held) in std::mem::take(&mut self.files) {
            held.iter().filter(|one| one.dirty).for_each(|one| _ = one.change.apply(&name, disk));
        }
    }

    fn fail(&mut self) -> Result<()> {
        if self.draw(self.odds.other_calls) { Err(failure()) } else { Ok(()) }
    }

    /// A call that may fail before it has had its effect, or after.
    fn attempt(&mut self, call: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let outcome = self.fail();
        if outcome.is_ok() || self.rng.random() {
            call(self)?;
        }
        outcome
    }

    fn draw(&mut self, chance: f64) -> bool {
        chance > 0.0 && self.rng.random_bool(chance)
    }

    fn take(&mut self, name: &str, change: Change, disk: &mut dyn Disk) -> Result<()> {
        if !self.always_holds && self.odds == Odds::default() && !self.files.contains_key(name) {
            return change.apply(name, disk);
        }
        self.files.entry(name.to_owned()).or_default().push(Held { change, dirty: true });
        Ok(())
    }

    fn changes(&self, name: &str) -> impl Iterator<Item = &Change> {
        self.files.get(name).into_iter().flatten().map(|held| &held.change)
    }

    fn size(&self, name: &str, disk: &mut dyn Disk) -> Result<Option<u64>> {
        Ok(self.changes(name).fold(disk.size(name)?, |size, change| match change {
            Change::Write(at, bytes) => size.max(Some(at + bytes.len() as u64)),
            Change::Truncate(len) => Some(*len),
        }))
    }

    fn fail_sync(&mut self, name: &str, disk: &mut dyn Disk) {
        let mut held = self.files.remove(name).unwrap_or_default();
        for Held { change, .. } in held.iter().filter(|one| one.dirty) {
            match (change, self.rng.random_range(0..4)) {
                // A journal writes all that is unsynced again after each failure, and a disk in
                // memory keeps every unsynced write.
                (Change::Write(at, bytes), _)
                    if disk.read(name, *at, bytes.len()).is_ok_and(|there| there == *bytes) =>
                {
                    Ok(())
                }
                (_, 0) => change.apply(name, disk),
                (Change::Write(at, bytes), 1) => disk.write(name, *at, self.part_of(bytes)),
                _ => Ok(()),
            }
            .ok();
        }
        match self.rng.random_range(0..3) {
            0 => return,
            1 => held.iter_mut().for_each(|one| one.dirty = false),
            _ => {}
        }
        self.files.extend((!held.is_empty()).then(|| (name.to_owned(), held)));
    }

    /// Never all of them.
    fn part_of<'a>(&mut self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[..self.rng.random_range(0..bytes.len().max(1))]
    }
}

impl Change {
    fn apply(&self, name: &str, disk: &mut dyn Disk) -> Result<()> {
        match self {
            Self::Write(at, bytes) => disk.write(name, *at, bytes),
            Self::Truncate(len) => disk.truncate(name, *len),
        }
    }
}

fn failure() -> Error {
    Error::other("Input/output error")
}

impl<D> Flaky<D> {
    pub fn new(disk: D, cache: Cache) -> Self {
        Self { disk, cache: Arc::new(cache.into()) }
    }

    pub fn cache(&self) -> MutexGuard<'_, Cache> {
        lock(&self.cache)
    }
}

impl<D: SharedDisk> SharedDisk for Flaky<D> {
    fn share(self) -> impl Disk + Clone + Send + 'static {
        Flaky { disk: self.disk.share(), cache: self.cache }
    }
}

impl<D: Disk> Disk for Flaky<D> {
    fn free(&mut self) -> u64 {
        self.disk.free()
    }

    fn list(&mut self) -> Result<Vec<String>> {
        let (cache, disk) = (&mut *lock(&self.cache), &mut self.disk);
        cache.fail()?;
        let names = disk.list()?.into_iter().chain(cache.files.keys().cloned());
        Ok(BTreeSet::from_iter(names).into_iter().collect())
    }

    fn size(&mut self, name: &str) -> Result<Option<u64>> {
        let (cache, disk) = (&mut *lock(&self.cache), &mut self.disk);
        cache.fail()?;
        cache.size(name, disk)
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Vec<u8>> {
        let ((cache, disk), end) = ((&mut *lock(&self.cache), &mut self.disk), offset + len as u64);
        cache.fail()?;
        if cache.size(name, disk)?.ok_or(ErrorKind::NotFound)? < end {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let within = |at: u64| (at.clamp(offset, end) - offset) as usize;
        let mut bytes = match within(disk.size(name)?.unwrap_or(0)) {
            0 => Vec::new(),
            stored => disk.read(name, offset, stored)?,
        };
        bytes.resize(len, 0);
        for change in cache.changes(name) {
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
        let (cache, disk) = (&mut *lock(&self.cache), &mut self.disk);
        let outcome = cache.fail();
        let written = if outcome.is_ok() { bytes } else { cache.part_of(bytes) };
        cache.take(name, Change::Write(offset, written.into()), disk).and(outcome)
    }

    fn truncate(&mut self, name: &str, len: u64) -> Result<()> {
        let (cache, disk) = (&mut *lock(&self.cache), &mut self.disk);
        cache.size(name, disk)?.ok_or(ErrorKind::NotFound)?;
        cache.attempt(|cache| cache.take(name, Change::Truncate(len), disk))
    }

    fn sync(&mut self, name: &str) -> Result<()> {
        let (cache, disk) = (&mut *lock(&self.cache), &mut self.disk);
        if cache.draw(cache.odds.sync) {
            cache.fail_sync(name, disk);
            return Err(failure());
        }
        let held = cache.files.remove(name).unwrap_or_default();
        held.iter().filter(|one| one.dirty).try_for_each(|one| one.change.apply(name, disk))?;
        disk.sync(name)
    }

    fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        let (cache, disk) = (&mut *lock(&self.cache), &mut self.disk);
        cache.attempt(|cache| {
            disk.rename(from, to)?;
            cache.files.remove(to);
            let moved = cache.files.remove(from);
            cache.files.extend(moved.map(|held| (to.to_owned(), held)));
            Ok(())
        })
    }

    fn remove(&mut self, name: &str) -> Result<()> {
        let (cache, disk) = (&mut *lock(&self.cache), &mut self.disk);
        cache.attempt(|cache| {
            cache.files.remove(name);
            disk.remove(name)
        })
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_store::MemoryDisk;
    use rand::SeedableRng as _;

    use super::*;

    fn whole(disk: &mut dyn Disk) -> Option<Vec<u8>> {
        disk.size("a").unwrap().map(|len| disk.read("a", 0, len as usize).unwrap())
    }

    #[test]
    fn it_reads_like_any_disk_and_keeps_only_what_was_synced() {
        let mut rng = Rng::seed_from_u64(1);
        let cache = Cache::holding_every_write(rng.clone());
        let (mut model, mut disk) = (MemoryDisk::new(), Flaky::new(MemoryDisk::new(), cache));
        let mut synced = None;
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

    #[test]
    fn a_failed_sync_may_keep_a_write_or_drop_it_or_only_seem_to_keep_it() {
        let fate = |seed| {
            let cache = Cache::new(Rng::seed_from_u64(seed));
            let mut disk = Flaky::new(MemoryDisk::new(), cache);
            disk.write("a", 0, &[1]).unwrap();
            disk.cache().odds.sync = 1.0;
            disk.write("a", 0, &[2]).unwrap();
            disk.sync("a").unwrap_err();
            let shown = whole(&mut disk).unwrap()[0];
            disk.cache().odds.sync = 0.0;
            disk.sync("a").unwrap();
            (shown, whole(&mut disk).unwrap()[0])
        };
        assert_eq!(BTreeSet::from_iter((0..50).map(fate)), [(1, 1), (2, 1), (2, 2)].into());
    }
}
