//! Erasing a folder that this process has not opened.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use lanternwire_machine::Rng;
use lanternwire_store::{Access, FileDisk, Folder};
use rand::SeedableRng;

use super::{REQUEST, erase, names};
use crate::SourceError;

/// A running phone looks for a request twice in a round.
const PATIENCE: Duration = Duration::from_secs(10);

/// Erases the phone in `folder`, even if it can't be opened or another process is running it. The
/// next `Source.open` makes what a new phone has.
#[cfg_attr(feature = "bindings", uniffi::export)]
pub fn wipe_folder(folder: String) -> Result<(), SourceError> {
    let wipe = |folder: Folder| match FileDisk::lock(folder.clone()) {
        Ok(mut disk) => erase(&mut disk, &mut Rng::from_os_rng()),
        Err(error) if error.kind() == ErrorKind::ResourceBusy => request(&folder),
        Err(error) => Err(error),
    };
    Folder::claim(folder.as_ref()).and_then(wipe).map_err(SourceError::NotWiped)
}

fn request(folder: &Folder) -> io::Result<()> {
    let began = Instant::now();
    // Even an empty file needs an inode.
    let ask = || folder.file(REQUEST, Access::Create);
    ask().or_else(|_| unlink(folder).and_then(|()| ask()))?;
    while folder.size(REQUEST)?.is_some() && began.elapsed() < PATIENCE {
        std::thread::sleep(Duration::from_millis(20));
    }
    if folder.size(REQUEST)?.is_none() {
        return Ok(());
    }
    // The process is frozen. It will find the request when it wakes.
    unlink(folder)
}

fn unlink(folder: &Folder) -> io::Result<()> {
    names().try_for_each(|name| folder.remove(&name).map(drop))
}
