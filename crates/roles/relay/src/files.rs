//! Bulky data, one file a batch: an entry's packets, every hop's trail, and what is stuck.
//!
//! Packets have no checksum, because they are checked against a signed receipt wherever they go.
//! A trail is shown as it is read, so it has one.

use std::collections::BTreeMap;

use lanternwire_crypto::Hashing;
use lanternwire_machine::Disk;
use lanternwire_protocol::{BatchId, Epoch, Round, Trail, codec};
use lanternwire_store::{Contents, WriteBehind};

pub struct BatchFiles {
    kind: &'static str,
    /// Whether each file was sound when it was last read.
    held: BTreeMap<Key, bool>,
    pub changes: WriteBehind,
}

impl BatchFiles {
    pub fn open(kind: &'static str, files: &[String]) -> Self {
        let parse = |file: &String| {
            let (round, epoch) = file.strip_prefix(kind)?.strip_prefix('-')?.split_once('-')?;
            let (epoch, part) = epoch.split_once('-').unwrap_or((epoch, "0"));
            Some((Round(round.parse().ok()?), Epoch(epoch.parse().ok()?), part.parse().ok()?))
        };
        let held = files.iter().filter_map(parse).map(|key| (key, true)).collect();
        Self { kind, held, changes: WriteBehind::default() }
    }

    /// Has a batch's file written, in place of any earlier one. It can be loaded at once.
    pub fn save(&mut self, batch: &BatchId, contents: impl Contents) {
        self.changes.put(self.name(key(batch)), contents);
        self.held.insert(key(batch), true);
    }

    pub fn is_saving(&self, batch: &BatchId) -> bool {
        self.changes.is_busy(&self.name(key(batch)))
    }

    pub fn is_durable(&self, batch: &BatchId) -> bool {
        self.changes.is_durable(&self.name(key(batch)))
    }

    pub fn save_trail(&mut self, trail: &Trail) {
        let bytes = codec::encode(trail);
        self.save(
            &trail.batch,
            vec![bytes.clone(), checksum(Hashing::CURRENT, &bytes).to_vec().into()],
        )
    }

    /// A trail that is damaged, or can't be read, counts as lost until it is sound again.
    pub fn load_trail(&mut self, batch: &BatchId, disk: &mut dyn Disk) -> Option<Trail> {
        let was_sound = *self.held.get(&key(batch))?;
        let trail = self.load(batch, disk).and_then(|bytes| {
            let is_sound = |body, sum| Hashing::ALL.into_iter().any(|it| checksum(it, body) == sum);
            let checked = bytes.split_last_chunk().filter(|(body, sum)| is_sound(body, **sum));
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

    pub fn load(&mut self, batch: &BatchId, disk: &mut dyn Disk) -> Option<Vec<u8>> {
        let name = self.name(*self.held.get_key_value(&key(batch))?.0);
        let len = self.changes.over(disk).size(&name).ok()??;
        self.load_part(batch, (0, len.try_into().ok()?), disk)
    }

    pub fn load_part(
        &mut self,
        batch: &BatchId,
        (offset, len): (u64, usize),
        disk: &mut dyn Disk,
    ) -> Option<Vec<u8>> {
        let name = self.name(key(batch));
        self.changes.over(disk).read(&name, offset, len).ok()
    }

    pub fn remove(&mut self, batch: &BatchId) {
        if self.held.remove(&key(batch)).is_some() {
            self.changes.remove(self.name(key(batch)));
        }
    }

    /// Has the files of rounds before `round` deleted. It takes only a few a call, or after a long
    /// stop they would hold up every new trail.
    pub fn expire(&mut self, round: Round) {
        let old = self.held.extract_if(..(round, Epoch(0), 0), |_, _| true);
        for (key, _) in Vec::from_iter(old.take(4 * usize::from(BatchId::MAX_PARTS))) {
            self.changes.remove(self.name(key));
        }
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
fn checksum(hashing: Hashing, bytes: &[u8]) -> [u8; 16] {
    *hashing.one("lanternwire trail file", &[], bytes).0.first_chunk().expect("a digest is longer")
}

/// A relay has one place in an epoch, so a round, an epoch and a part name a batch.
type Key = (Round, Epoch, u8);

fn key(batch: &BatchId) -> Key {
    (batch.round, batch.epoch, batch.part)
}
