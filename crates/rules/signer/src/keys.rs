//! Mix keys, each under the first epoch for which it was offered.
//!
//! A key is on disk before any descriptor offers it, and is erased once the epochs that list it
//! have drained.

use std::collections::BTreeMap;

use lanternwire_crypto::{MixKey, MixSecret, Rng, Secret};
use lanternwire_machine::{Disk, Io, Task, Worker};
use lanternwire_protocol::Epoch;
use lanternwire_store::{Error, erasing, snapshot};

const FILE: &str = "mix-keys";
const VERSION: u16 = 1;

pub struct MixKeys {
    keys: BTreeMap<Epoch, MixSecret>,
    /// Those that the file is known to hold.
    synced: Vec<MixKey>,
    /// Whether the file has yet to be written, and may hold a key that has been forgotten.
    is_due: bool,
    is_stale: bool,
    /// Gives the keys that it has saved.
    saving: Option<Task<Result<Vec<MixKey>, Error>>>,
}

impl MixKeys {
    /// Damaged keys count as lost, which costs a lapse. The ledger beside them is still of use.
    pub fn open(disk: &mut dyn Disk) -> Result<Self, Error> {
        let stored: BTreeMap<Epoch, Secret> =
            snapshot::salvage(disk, FILE, VERSION)?.unwrap_or_default();
        let keys = stored.iter().map(|(epoch, key)| (*epoch, MixSecret::from_bytes(key.0)));
        let keys = BTreeMap::from_iter(keys);
        let synced = keys.values().map(MixSecret::public).collect();
        Ok(Self { keys, synced, is_due: false, is_stale: false, saving: None })
    }

    /// The secret of the key that a directory lists, unless it was lost.
    pub fn secret(&self, listed: MixKey) -> Option<MixSecret> {
        self.keys.values().find(|secret| secret.public() == listed).cloned()
    }

    /// The key to offer for `epoch`: its own, or else one that `serves`, or else a new one. `None`
    /// until that has been saved.
    pub fn offer(
        &mut self,
        epoch: Epoch,
        serves: impl Fn(Epoch, MixKey) -> bool,
        rng: &mut Rng,
    ) -> Option<MixKey> {
        let mut held = self.keys.iter().map(|(made, secret)| (*made, secret.public()));
        let key = held.rfind(|(made, key)| *made == epoch || serves(*made, *key));
        if key.is_none() {
            self.keys.insert(epoch, MixSecret::generate(rng));
            self.is_due = true;
        }
        key.map(|(_, key)| key).filter(|key| self.synced.contains(key))
    }

    /// Forgets every key that `needed` turns down. A save that has failed is due again.
    pub fn erase(&mut self, needed: impl Fn(Epoch, MixKey) -> bool) {
        let before = self.keys.len();
        self.keys.retain(|made, secret| needed(*made, secret.public()));
        self.is_stale |= self.keys.len() < before;
        self.is_due |= self.keys.len() < before || self.saving.is_none() && !self.is_saved();
    }

    pub fn count(&self) -> usize {
        self.keys.len()
    }

    /// Has the file brought up to date. Gives a failure, once.
    pub fn save(&mut self, io: &mut Io) -> Result<(), Error> {
        if let Some(saved) = self.saving.as_ref().and_then(Task::take) {
            // A full disk may have cost it the file.
            (self.saving, self.synced) = (None, Vec::new());
            self.synced = saved?;
            self.is_stale &= self.is_due;
        }
        if self.saving.is_none() && std::mem::take(&mut self.is_due) {
            let keys = self.keys.iter().map(|(epoch, key)| (*epoch, Secret(*key.as_bytes())));
            let (keys, is_stale) = (BTreeMap::from_iter(keys), self.is_stale);
            let publics = self.keys.values().map(MixSecret::public).collect();
            self.saving = Some(io.spawn(Worker::Signer, 0, move |disk| {
                let save = |disk: &mut dyn Disk| snapshot::save(disk, FILE, VERSION, &keys);
                if is_stale { erasing(disk, FILE, save) } else { save(disk) }.map(|()| publics)
            }));
        }
        Ok(())
    }

    fn is_saved(&self) -> bool {
        !self.is_stale && self.keys.values().map(MixSecret::public).eq(self.synced.iter().copied())
    }
}
