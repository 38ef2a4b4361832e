//! Bulky data, one file a batch: an entry's packets, every hop's trail, and what is stuck.
//!
//! The files have no checksum, because a signed receipt commits to all that they hold.

use std::collections::BTreeSet;
use std::io::Result;

use lanternwire_machine::Disk;
use lanternwire_protocol::{BatchId, Epoch, Round};

/// Small parts are gathered into writes of about this size.
const WRITE_BYTES: usize = 256 << 10;

pub struct BatchFiles {
    kind: &'static str,
    held: BTreeSet<Key>,
}

impl BatchFiles {
    pub fn open(kind: &'static str, files: &[String]) -> Self {
        let parse = |file: &String| {
            let (round, epoch) = file.strip_prefix(kind)?.strip_prefix('-')?.split_once('-')?;
            let (epoch, part) = epoch.split_once('-').unwrap_or((epoch, "0"));
            Some((Round(round.parse().ok()?), Epoch(epoch.parse().ok()?), part.parse().ok()?))
        };
        Self { kind, held: files.iter().filter_map(parse).collect() }
    }

    /// Writes and syncs a batch's file, in place of any earlier one. It appears whole or not at all.
    pub fn save<'a>(
        &mut self,
        batch: &BatchId,
        parts: impl IntoIterator<Item = &'a [u8]>,
        disk: &mut dyn Disk,
    ) -> Result<()> {
        let name = format!("{}.new", self.kind);
        disk.remove(&name)?;
        let (mut offset, mut buffer) = (0, Vec::new());
        for part in parts.into_iter().flat_map(|part| part.chunks(WRITE_BYTES)) {
            if buffer.len() >= WRITE_BYTES {
                disk.write(&name, offset, &buffer)?;
                offset += buffer.len() as u64;
                buffer.clear();
            }
            buffer.extend_from_slice(part);
        }
        disk.write(&name, offset, &buffer)?;
        disk.sync(&name)?;
        disk.rename(&name, &self.name(key(batch)))?;
        self.held.insert(key(batch));
        Ok(())
    }

    pub fn holds(&self, batch: &BatchId) -> bool {
        self.held.contains(&key(batch))
    }

    pub fn load(&self, batch: &BatchId, disk: &mut dyn Disk) -> Option<Vec<u8>> {
        let name = self.name(*self.held.get(&key(batch))?);
        let len = disk.size(&name).ok()??;
        disk.read(&name, 0, len.try_into().ok()?).ok()
    }

    pub fn load_part(
        &self,
        batch: &BatchId,
        offset: u64,
        len: usize,
        disk: &mut dyn Disk,
    ) -> Option<Vec<u8>> {
        disk.read(&self.name(key(batch)), offset, len).ok()
    }

    /// A file that can't be removed now is left to [`BatchFiles::expire`].
    pub fn remove(&mut self, batch: &BatchId, disk: &mut dyn Disk) {
        if self.held.contains(&key(batch)) && disk.remove(&self.name(key(batch))).is_ok() {
            self.held.remove(&key(batch));
        }
    }

    /// Deletes the files of rounds before `round`.
    pub fn expire(&mut self, round: Round, disk: &mut dyn Disk) -> Result<()> {
        while let Some(&oldest) = self.held.first().filter(|oldest| oldest.0 < round) {
            disk.remove(&self.name(oldest))?;
            self.held.pop_first();
        }
        Ok(())
    }

    pub fn count(&self) -> usize {
        self.held.len()
    }

    fn name(&self, (round, epoch, part): Key) -> String {
        match part {
            0 => format!("{}-{round}-{epoch}", self.kind),
            _ => format!("{}-{round}-{epoch}-{part}", self.kind),
        }
    }
}

/// A relay has one place in an epoch, so a round, an epoch and a part name a batch.
type Key = (Round, Epoch, u8);

fn key(batch: &BatchId) -> Key {
    (batch.round, batch.epoch, batch.part)
}
