//! Bulky data, one file a batch: an entry's packets, every hop's trail, and what is stuck.
//!
//! Packets have no checksum, because they are checked against a signed receipt wherever they go.
//! A trail is shown as it is read, so it has one.

use std::collections::BTreeMap;
use std::io::Result;

use lanternwire_machine::Disk;
use lanternwire_protocol::{BatchId, Digest, Epoch, Round, Trail, codec};

/// Small parts are gathered into writes of about this size.
const WRITE_BYTES: usize = 256 << 10;

pub struct BatchFiles {
    kind: &'static str,
    /// Whether each file was sound when it was last read.
    held: BTreeMap<Key, bool>,
}

impl BatchFiles {
    pub fn open(kind: &'static str, files: &[String]) -> Self {
        let parse = |file: &String| {
            let (round, epoch) = file.strip_prefix(kind)?.strip_prefix('-')?.split_once('-')?;
            let (epoch, part) = epoch.split_once('-').unwrap_or((epoch, "0"));
            Some((Round(round.parse().ok()?), Epoch(epoch.parse().ok()?), part.parse().ok()?))
        };
        Self { kind, held: files.iter().filter_map(parse).map(|key| (key, true)).collect() }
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
        self.held.insert(key(batch), true);
        Ok(())
    }

    pub fn save_trail(&mut self, trail: &Trail, disk: &mut dyn Disk) -> Result<()> {
        let bytes = codec::encode(trail);
        self.save(&trail.batch, [&bytes[..], &checksum(&bytes)], disk)
    }

    /// A trail that is damaged, or can't be read, counts as lost until it is sound again.
    pub fn load_trail(&mut self, batch: &BatchId, disk: &mut dyn Disk) -> Option<Trail> {
        let was_sound = *self.held.get(&key(batch))?;
        let trail = self.load(batch, disk).and_then(|bytes| {
            let checked = bytes.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum);
            // Earlier releases wrote no checksum. With a wrong one, the file is too long to decode.
            codec::decode::<Trail>(checked.map_or(&bytes, |(body, _)| body)).ok()
        });
        let trail = trail.filter(|trail| trail.batch == *batch);
        if was_sound && trail.is_none() {
            let file = self.name(key(batch));
            tracing::warn!(file, "a trail is damaged, so it is fetched again; check the disk");
        }
        self.held.insert(key(batch), trail.is_some());
        trail
    }

    pub fn holds(&self, batch: &BatchId) -> bool {
        self.held.get(&key(batch)) == Some(&true)
    }

    pub fn load(&self, batch: &BatchId, disk: &mut dyn Disk) -> Option<Vec<u8>> {
        let name = self.name(*self.held.get_key_value(&key(batch))?.0);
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
        if self.held.contains_key(&key(batch)) && disk.remove(&self.name(key(batch))).is_ok() {
            self.held.remove(&key(batch));
        }
    }

    /// Deletes the files of rounds before `round`.
    pub fn expire(&mut self, round: Round, disk: &mut dyn Disk) -> Result<()> {
        while let Some(&oldest) = self.held.keys().next().filter(|oldest| oldest.0 < round) {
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

/// Shorter than a digest, so that it can't be read as one more in a trail's last list.
fn checksum(bytes: &[u8]) -> [u8; 16] {
    *Digest::of("lanternwire trail file", &[bytes]).0.first_chunk().expect("a digest is longer")
}

/// A relay has one place in an epoch, so a round, an epoch and a part name a batch.
type Key = (Round, Epoch, u8);

fn key(batch: &BatchId) -> Key {
    (batch.round, batch.epoch, batch.part)
}
