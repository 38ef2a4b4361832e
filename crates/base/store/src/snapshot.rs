//! One checksummed value in one file, replaced atomically.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Disk;

use crate::{Error, check_preamble, preamble, replace};

const MAGIC: &[u8; 4] = b"LWSN";
const PREAMBLE: usize = 8;

/// A file's bytes, which may hold keys. `Zeroizing` would wipe them a byte at a time, and twice.
struct Wiped(Vec<u8>);

impl Drop for Wiped {
    fn drop(&mut self) {
        self.0.fill(0);
        zeroize::optimization_barrier(&self.0[..]);
    }
}

/// Durably replaces the file's value. After an error or a crash it holds the old or the new one.
pub fn save<T: BorshSerialize + ?Sized>(
    disk: &mut dyn Disk,
    file: &str,
    version: u16,
    value: &T,
) -> Result<(), Error> {
    replace(disk, file, &encode(file, version, value)?.0)
}

/// Writes the value in place, so that the file keeps its time of birth. After an error or a crash
/// it may be damaged.
pub fn overwrite<T: BorshSerialize + ?Sized>(
    disk: &mut dyn Disk,
    file: &str,
    version: u16,
    value: &T,
) -> Result<(), Error> {
    let Wiped(bytes) = &encode(file, version, value)?;
    let written = disk.write(file, 0, bytes).and_then(|()| disk.truncate(file, bytes.len() as u64));
    written.and_then(|()| disk.sync(file)).map_err(Error::disk(file))
}

/// The value may hold keys, so its bytes are made in one place, and wiped.
fn encode<T: BorshSerialize + ?Sized>(file: &str, version: u16, value: &T) -> Result<Wiped, Error> {
    let mut whole = Wiped(preamble(MAGIC, version));
    let bytes = &mut whole.0;
    bytes.reserve_exact(borsh::object_length(value).map_err(Error::disk(file))? + size_of::<u32>());
    value.serialize(bytes).map_err(Error::disk(file))?;
    let sum = crc32fast::hash(bytes);
    bytes.extend(sum.to_le_bytes());
    Ok(whole)
}

/// Reads the file's value, or `None` if none was ever saved. Refuses a version above `version`.
pub fn load<T: BorshDeserialize>(
    disk: &mut dyn Disk,
    file: &str,
    version: u16,
) -> Result<Option<T>, Error> {
    let Some(len) = disk.size(file).map_err(Error::disk(file))? else { return Ok(None) };
    let Wiped(bytes) = &Wiped(disk.read(file, 0, len as usize).map_err(Error::disk(file))?);
    let value = bytes
        .split_last_chunk()
        .filter(|(body, sum)| crc32fast::hash(body) == u32::from_le_bytes(**sum))
        .and_then(|(body, _)| body.get(PREAMBLE..))
        .ok_or_else(|| Error::damaged(file, 0, "its checksum is wrong"))?;
    check_preamble(file, bytes, MAGIC, version)?;
    borsh::from_slice(value)
        .map(Some)
        .map_err(|_| Error::damaged(file, PREAMBLE as u64, "its value doesn't decode"))
}

/// Like [`load`], for a value that can be had again: a damaged one is warned of, and is `None`.
pub fn salvage<T: BorshDeserialize>(
    disk: &mut dyn Disk,
    file: &str,
    version: u16,
) -> Result<Option<T>, Error> {
    match load(disk, file, version) {
        Err(error) if error.is_damage() => {
            warn_of_damage(&error);
            Ok(None)
        }
        loaded => loaded,
    }
}

pub(crate) fn warn_of_damage(error: &Error) {
    let (file, offset, what) = match error {
        Error::Damaged { file, offset, what } => (file, Some(offset), what.to_string()),
        Error::Disk { file, cause } => (file, None, cause.to_string()),
        Error::Newer { .. } | Error::Foreign { .. } | Error::OtherNetwork { .. } => return,
    };
    tracing::warn!(
        file,
        offset,
        "{what}, so what it held is fetched or drawn again; check the disk"
    );
}

/// Removes the file, if there is one.
pub fn remove(disk: &mut dyn Disk, file: &str) -> Result<(), Error> {
    disk.remove(file).map_err(Error::disk(file))
}
