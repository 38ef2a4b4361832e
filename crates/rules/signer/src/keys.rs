//! Mix keys, each under the first epoch for which it was offered.
//!
//! A key is on disk before any descriptor offers it, and is erased once the epochs that list it
//! have drained.

use std::collections::BTreeMap;

use lanternwire_crypto::{MixKey, MixSecret, Secret};
use lanternwire_machine::{Disk, Io};
use lanternwire_protocol::Epoch;
use lanternwire_store::{Error, erasing, snapshot};

const FILE: &str = "mix-keys";
const VERSION: u16 = 1;

pub struct MixKeys {
    keys: BTreeMap<Epoch, MixSecret>,
    /// Keys were forgotten, and the file may still hold them, or be gone.
    stale: bool,
}

impl MixKeys {
    /// Damaged keys count as lost, which costs a lapse. The ledger beside them is still of use.
    pub fn open(disk: &mut dyn Disk) -> Result<Self, Error> {
        let stored: BTreeMap<Epoch, Secret> =
            snapshot::salvage(disk, FILE, VERSION)?.unwrap_or_default();
        let keys = stored.iter().map(|(epoch, key)| (*epoch, MixSecret::from_bytes(key.0)));
        Ok(Self { keys: keys.collect(), stale: false })
    }

    /// The secret of the key that a directory lists, unless it was lost.
    pub fn secret(&self, listed: MixKey) -> Option<MixSecret> {
        self.keys.values().find(|secret| secret.public() == listed).cloned()
    }

    /// The key to offer for `epoch`: its own, or else one that `serves`, or else a new one, synced.
    pub fn offer(
        &mut self,
        epoch: Epoch,
        serves: impl Fn(Epoch, MixKey) -> bool,
        io: &mut Io,
    ) -> Result<MixKey, Error> {
        if self.stale {
            self.save(io.disk)?;
        }
        let mut held = self.keys.iter().map(|(made, secret)| (*made, secret.public()));
        if let Some((_, key)) = held.rfind(|(made, key)| *made == epoch || serves(*made, *key)) {
            return Ok(key);
        }
        let secret = MixSecret::generate(io.rng);
        let public = secret.public();
        self.keys.insert(epoch, secret);
        self.save(io.disk).inspect_err(|_| drop(self.keys.remove(&epoch)))?;
        Ok(public)
    }

    /// Erases every key that `needed` turns down. If that fails, the next call tries again.
    pub fn erase(
        &mut self,
        needed: impl Fn(Epoch, MixKey) -> bool,
        disk: &mut dyn Disk,
    ) -> Result<(), Error> {
        let before = self.keys.len();
        self.keys.retain(|made, secret| needed(*made, secret.public()));
        self.stale |= self.keys.len() < before;
        if self.stale { erasing(disk, FILE, |disk| self.save(disk)) } else { Ok(()) }
    }

    pub fn count(&self) -> usize {
        self.keys.len()
    }

    fn save(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        let keys = self.keys.iter().map(|(epoch, key)| (*epoch, Secret(*key.as_bytes())));
        snapshot::save(disk, FILE, VERSION, &keys.collect::<BTreeMap<_, _>>())?;
        self.stale = false;
        Ok(())
    }
}
