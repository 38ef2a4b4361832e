//! Mix keys, one for each epoch.
//!
//! A key is on disk before any descriptor offers it, and is erased once its epoch has drained.

use std::collections::BTreeMap;

use lanternwire_crypto::{MixKey, MixSecret, Secret};
use lanternwire_machine::{Disk, Io};
use lanternwire_protocol::Epoch;
use lanternwire_store::{Error, snapshot};

const FILE: &str = "mix-keys";
const VERSION: u16 = 1;

pub struct MixKeys {
    keys: BTreeMap<Epoch, MixSecret>,
    /// Keys were forgotten, and the file may still hold them.
    stale: bool,
}

impl MixKeys {
    pub fn open(disk: &mut dyn Disk) -> Result<Self, Error> {
        let stored: BTreeMap<Epoch, Secret> =
            snapshot::load(disk, FILE, VERSION)?.unwrap_or_default();
        let keys = stored.iter().map(|(epoch, key)| (*epoch, MixSecret::from_bytes(key.0)));
        Ok(Self { keys: keys.collect(), stale: false })
    }

    /// The secret of the key that an epoch's directory lists, unless it was lost.
    pub fn secret(&self, epoch: Epoch, listed: MixKey) -> Option<MixSecret> {
        self.keys.get(&epoch).filter(|secret| secret.public() == listed).cloned()
    }

    /// The key to offer for `epoch`, made and synced if there is none yet.
    pub fn offer(&mut self, epoch: Epoch, io: &mut Io) -> Result<MixKey, Error> {
        if let Some(secret) = self.keys.get(&epoch) {
            return Ok(secret.public());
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
        needed: impl Fn(Epoch) -> bool,
        disk: &mut dyn Disk,
    ) -> Result<(), Error> {
        let before = self.keys.len();
        self.keys.retain(|epoch, _| needed(*epoch));
        self.stale |= self.keys.len() < before;
        if self.stale { self.save(disk) } else { Ok(()) }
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
