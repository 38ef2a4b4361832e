//! Erasing a phone's folder, whatever state it is in.
//!
//! A wipe needs no free space, reads no file and asks for no passphrase.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use lanternwire_client::{FLIGHT_FILE, OUTBOX_FILE};
use lanternwire_machine::{Disk, Rng};
use lanternwire_store::{Access, FileDisk, Folder};
use rand::{Rng as _, SeedableRng};

use crate::vault::SPARE;
use crate::{SourceError, diary, recent};

/// All that is this phone's own: its vault and recent changes, its outbox, diary and late packet, its lane and
/// phase, and its complaints.
pub const OWN: [&str; 8] =
    ["vault", SPARE, recent::FILE, OUTBOX_FILE, diary::FILE, FLIGHT_FILE, "cohorts", "complaints"];

/// Those of them that a phone makes only once. They are filled with noise and kept, since a new
/// file's birth would date the wipe.
const LASTING: [&str; 6] = [SPARE, recent::FILE, OUTBOX_FILE, diary::FILE, FLIGHT_FILE, "cohorts"];

/// An empty file of this name asks the process that has the folder to wipe it. Anything else would
/// be undone when that process next wrote its vault.
const REQUEST: &str = "wipe";

/// A running phone looks for a request twice in a round.
const PATIENCE: Duration = Duration::from_secs(10);

/// The most that any of the phone's files holds.
const MOST_OVERWRITTEN: u64 = diary::LEN as u64;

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

pub(crate) fn is_requested(disk: &mut dyn Disk) -> bool {
    matches!(disk.size(REQUEST), Ok(Some(_)))
}

/// Goes on past a failure, so that as little as possible is left.
pub(crate) fn erase(disk: &mut dyn Disk, rng: &mut Rng) -> io::Result<()> {
    let mut erase = |name: String| {
        // Where the file system writes in place, this spoils the blocks that removing only frees.
        if let Ok(Some(len)) = disk.size(&name) {
            let mut noise = vec![0; len.min(MOST_OVERWRITTEN) as usize];
            rng.fill(&mut noise[..]);
            let is_spoilt = disk.write(&name, 0, &noise).and_then(|()| disk.sync(&name)).is_ok();
            if is_spoilt && len <= MOST_OVERWRITTEN && LASTING.contains(&&*name) {
                return Ok(());
            }
        }
        disk.remove(&name)
    };
    let results: Vec<_> = names().map(&mut erase).collect();
    results.into_iter().collect::<io::Result<()>>()?;
    disk.remove(REQUEST)
}

/// The name of each file that a phone may write over or remove, but for its proxy's.
pub fn file_names() -> impl Iterator<Item = String> {
    let caches = ["directory", "keys", "first-roots", "first-listings", "overrun"];
    with_drafts(OWN.into_iter().chain(caches)).chain([REQUEST.to_owned()])
}

fn names() -> impl Iterator<Item = String> {
    with_drafts(OWN.into_iter())
}

/// A crash may have left a whole copy under the name that a file is first written to.
fn with_drafts(names: impl Iterator<Item = &'static str>) -> impl Iterator<Item = String> {
    names.flat_map(|name| [name.to_owned(), format!("{name}.new")])
}
