//! The second copy of a file that can't be fetched again. It has the same bytes, and is written
//! after the first, in place.
//!
//! A twin that can't be written is emptied, so that it never holds what has been erased. One that a
//! crash left behind its file is brought up to date at the next unlock.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Disk;
use lanternwire_store::{Error, snapshot};

pub(crate) const SUFFIX: &str = "-twin";

/// Fails only if the twin may still hold an older value. Without room, a later write or unlock tries again.
pub(crate) fn keep(
    disk: &mut dyn Disk,
    twin: &str,
    version: u16,
    value: &impl BorshSerialize,
) -> Result<(), Error> {
    snapshot::overwrite(disk, twin, version, value).or_else(|_| empty(disk, twin))
}

/// As [`keep`], from the bytes of its file.
pub(crate) fn keep_bytes(disk: &mut dyn Disk, twin: &str, bytes: &[u8]) -> Result<(), Error> {
    let written = disk.write(twin, 0, bytes).and_then(|()| disk.truncate(twin, bytes.len() as u64));
    written.and_then(|()| disk.sync(twin)).or_else(|_| empty(disk, twin))
}

fn empty(disk: &mut dyn Disk, twin: &str) -> Result<(), Error> {
    snapshot::remove(disk, twin)?;
    disk.write(twin, 0, &[]).and_then(|()| disk.sync(twin)).ok();
    Ok(())
}

/// A snapshot with a twin that is named after it.
pub(crate) struct Twinned {
    pub(crate) file: &'static str,
    pub(crate) version: u16,
}

impl Twinned {
    pub(crate) fn twin(&self) -> String {
        [self.file, SUFFIX].concat()
    }

    pub(crate) fn save(
        &self,
        disk: &mut dyn Disk,
        value: &impl BorshSerialize,
    ) -> Result<(), Error> {
        snapshot::save(disk, self.file, self.version, value)?;
        keep(disk, &self.twin(), self.version, value)
    }

    /// From the twin, if the file is damaged or missing.
    pub(crate) fn load<T: BorshDeserialize>(
        &self,
        disk: &mut dyn Disk,
    ) -> Result<Option<T>, Error> {
        let file = crate::files::present(disk, self.file)?;
        let first = snapshot::load(disk, &file, self.version);
        if !first.as_ref().map_or_else(Error::is_damage, Option::is_none) {
            return first;
        }
        snapshot::load(disk, &self.twin(), self.version).ok().flatten().map(Some).map_or(first, Ok)
    }

    /// Replaces either copy from the other, as far as the disk allows. Returns whether the first was bad.
    pub(crate) fn mend<T>(&self, disk: &mut dyn Disk) -> bool
    where
        T: BorshSerialize + BorshDeserialize + PartialEq,
    {
        let Ok(Some(value)) = self.load::<T>(disk) else { return false };
        let [first, second] = [self.file, &self.twin()].map(|name| {
            snapshot::load(disk, name, self.version).is_ok_and(|held| held.as_ref() == Some(&value))
        });
        if !first {
            snapshot::save(disk, self.file, self.version, &value).ok();
        } else if !second {
            keep(disk, &self.twin(), self.version, &value).ok();
        }
        !first
    }
}
