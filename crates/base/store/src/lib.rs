//! Durable state for machines: a [`Journal`] for history and a [`snapshot`] for small values.
//!
//! Both work on any [`Disk`]: [`FileDisk`] in production and
//! [`MemoryDisk`] in tests and simulations. The formats are in `docs/spec/storage.md`.

#[cfg(unix)]
mod file_disk;
#[cfg(unix)]
mod folder;
mod journal;
#[cfg(unix)]
mod memory_disk;
mod segment;
pub mod snapshot;
#[cfg(unix)]
mod times;
mod write_behind;

use std::io::ErrorKind::{QuotaExceeded, StorageFull};

use lanternwire_machine::Disk;

#[cfg(unix)]
pub use file_disk::FileDisk;
#[cfg(unix)]
pub use folder::{Access, Folder};
pub use journal::{Journal, Position};
#[cfg(unix)]
pub use memory_disk::MemoryDisk;
pub use write_behind::{Contents, Overlay, WriteBehind};

/// Every file names its format, by the release that brought that in. So an earlier one asks for an
/// upgrade, even if what has changed lies under encryption, or its caller's version was not raised.
pub const FORMAT: u16 = 7;

/// Why stored state could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the disk failed on {file}: {cause}; check its free space and permissions")]
    Disk { file: String, cause: std::io::Error },
    #[error(
        "{file} is damaged at byte {offset}: {what}; check the disk, then move the data folder \
         aside and start again"
    )]
    Damaged { file: String, offset: u64, what: &'static str },
    #[error("{file} was written under another root key; erase the data folder and start again")]
    Foreign { file: String },
    #[error(
        "{file} belongs to another network than this server's genesis; move the data folder aside \
         and start again"
    )]
    OtherNetwork { file: String },
    #[error(
        "{file} was written by a newer Lanternwire (version {found}; this one reads up to \
         {known}); upgrade the program"
    )]
    Newer { file: String, found: u16, known: u16 },
}

impl Error {
    /// Whether the file's contents are at fault: they fail a check, or lie on a bad sector.
    pub fn is_damage(&self) -> bool {
        match self {
            #[cfg(unix)]
            Self::Disk { cause, .. } => {
                use nix::errno::Errno::{self, EBADMSG, EIO};
                matches!(cause.raw_os_error().map(Errno::from_raw), Some(EIO | EBADMSG))
            }
            other => matches!(other, Self::Damaged { .. }),
        }
    }

    fn disk(file: &str) -> impl FnOnce(std::io::Error) -> Self {
        move |cause| Self::Disk { file: file.to_owned(), cause }
    }

    fn damaged(file: &str, offset: u64, what: &'static str) -> Self {
        Self::Damaged { file: file.to_owned(), offset, what }
    }
}

/// Opens something whose every file can be fetched or drawn again, and so throws away each one
/// that is damaged or too new.
pub fn open_cache<T>(
    io: &mut lanternwire_machine::Io,
    mut open: impl FnMut(&mut lanternwire_machine::Io) -> Result<T, Error>,
) -> Result<T, Error> {
    loop {
        let error = match open(io) {
            Ok(opened) => return Ok(opened),
            Err(error) => error,
        };
        let (Error::Disk { file, .. } | Error::Damaged { file, .. } | Error::Newer { file, .. }) =
            &error
        else {
            return Err(error);
        };
        let is_useless = error.is_damage() || matches!(error, Error::Newer { .. });
        if !is_useless || matches!(io.disk.size(file), Ok(None)) || io.disk.remove(file).is_err() {
            return Err(error);
        }
    }
}

/// Reads page `number` of a file whose pages are `len` long. `None` if the file doesn't have it, or
/// has it on a bad sector.
pub fn read_page(
    disk: &mut dyn Disk,
    file: &str,
    number: usize,
    len: usize,
) -> Result<Option<Vec<u8>>, Error> {
    if disk.size(file).map_err(Error::disk(file))? < Some(((number + 1) * len) as u64) {
        return Ok(None);
    }
    // The caller will write over what it can't read, so one failure is not enough.
    let mut read = || disk.read(file, (number * len) as u64, len);
    match read().or_else(|_| read()).map_err(Error::disk(file)) {
        Err(error) if error.is_damage() => Ok(None),
        read => read.map(Some),
    }
}

/// The eight bytes that open every file: its kind, its release and the caller's version.
fn preamble(magic: &[u8; 4], version: u16) -> Vec<u8> {
    preamble_of(magic, FORMAT, version)
}

fn preamble_of(magic: &[u8; 4], release: u16, version: u16) -> Vec<u8> {
    [&magic[..], &release.to_le_bytes(), &version.to_le_bytes()].concat()
}

/// Checks a [`preamble`] and returns whether either of its numbers is behind.
fn check_preamble(file: &str, bytes: &[u8], magic: &[u8; 4], known: u16) -> Result<bool, Error> {
    let Some(&[a, b, c, d]) = bytes.strip_prefix(magic).and_then(<[u8]>::first_chunk) else {
        return Err(Error::damaged(file, 0, "it doesn't start as this kind of file does"));
    };
    let numbers = [(u16::from_le_bytes([a, b]), FORMAT), (u16::from_le_bytes([c, d]), known)];
    for (found, known) in numbers {
        if found > known {
            return Err(Error::Newer { file: file.to_owned(), found, known });
        }
    }
    Ok(numbers.iter().any(|(found, known)| found < known))
}

/// Runs a `save` that takes a secret out of `file`. If there is no room for that, the file goes
/// first, so what is left in it may be only in memory until a later call succeeds.
pub fn erasing(
    disk: &mut dyn Disk,
    file: &str,
    mut save: impl FnMut(&mut dyn Disk) -> Result<(), Error>,
) -> Result<(), Error> {
    match save(disk) {
        Err(Error::Disk { cause, .. }) if matches!(cause.kind(), StorageFull | QuotaExceeded) => {
            disk.remove(file).map_err(Error::disk(file))?;
            save(disk)
        }
        saved => saved,
    }
}

/// Writes a whole file so that a crash leaves either its old contents or its new ones.
fn replace(disk: &mut dyn Disk, file: &str, bytes: &[u8]) -> Result<(), Error> {
    replace_through(disk, &format!("{file}.new"), file, [bytes].into_iter())
        .map_err(Error::disk(file))
}

/// The same, by way of the file `draft`. A failure removes that, or it would keep a full disk full.
fn replace_through(
    disk: &mut dyn Disk,
    draft: &str,
    file: &str,
    mut parts: impl Iterator<Item: AsRef<[u8]> + Default>,
) -> std::io::Result<()> {
    disk.remove(draft)?;
    // An empty file too is made by a write.
    let written =
        [parts.next().unwrap_or_default()].into_iter().chain(parts).try_fold(0, |at, part| {
            disk.write(draft, at, part.as_ref()).map(|()| at + part.as_ref().len() as u64)
        });
    let replaced = written.and_then(|_| disk.sync(draft)).and_then(|()| disk.rename(draft, file));
    replaced.inspect_err(|_| drop(disk.remove(draft)))
}
