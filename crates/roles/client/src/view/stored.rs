//! The directories and keys with which a phone starts.

use std::sync::Arc;

use lanternwire_machine::Disk;
use lanternwire_protocol::{Bundle, KeyRing, Network, Round};
use lanternwire_store::{Error, snapshot};

use super::{KEYS_FILE, VERSION};
use crate::directories::{self, Directories};
use crate::sharing;

/// It follows from the two files alone.
#[derive(Clone)]
pub struct Stored {
    pub directories: Directories,
    pub keys: Arc<KeyRing>,
    /// The disk had no keys.
    pub is_new: bool,
}

impl Stored {
    pub fn open(network: &Network, phones: u32, disk: &mut dyn Disk) -> Result<Self, Error> {
        let check = |disk: &mut dyn Disk| Self::check(network, phones, disk);
        match phones {
            1 => sharing::stored(network, [directories::FILE, KEYS_FILE], disk, check),
            _ => check(disk),
        }
    }

    fn check(network: &Network, phones: u32, disk: &mut dyn Disk) -> Result<Self, Error> {
        let directories = Directories::open(network, phones, disk)?;
        let stored_keys: Option<Bundle> = match snapshot::load(disk, KEYS_FILE, VERSION) {
            Ok(stored) => stored,
            // Its checksum holds, so it is the first release's, whose cards had another form.
            Err(Error::Damaged { offset: 1.., .. }) => None,
            Err(_) => snapshot::salvage(disk, KEYS_FILE, VERSION)?,
        };
        let (is_new, stored_keys) = (stored_keys.is_none(), stored_keys.unwrap_or_default());
        // It keeps the last that it had, until it knows the time.
        let period = stored_keys.keys.iter().map(|key| key.body.period).max().unwrap_or(0);
        let round = Round(period.saturating_mul(directories.newest().params.key_rounds));
        let mut keys = KeyRing::default();
        keys.merge(stored_keys, directories.newest(), round);
        let mut keys = Arc::new(keys);
        sharing::ring(&mut keys);
        Ok(Self { directories, keys, is_new })
    }
}
