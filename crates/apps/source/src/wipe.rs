//! Erasing a phone's folder, whatever state it is in.
//!
//! A wipe needs no free space, reads no file and asks for no passphrase.

#[cfg(unix)]
pub mod folder;

use std::io;

use lanternwire_client::{FLIGHT_FILE, OUTBOX_FILE};
use lanternwire_machine::{Disk, Rng};
use rand::Rng as _;

use crate::vault::SPARE;
use crate::{diary, recent};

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

/// The most that any of the phone's files holds.
const MOST_OVERWRITTEN: u64 = diary::LEN as u64;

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
    let caches = ["directory", "keys", "first-roots", "first-listings", "overrun", "clock"];
    with_drafts(OWN.into_iter().chain(caches)).chain([REQUEST.to_owned()])
}

fn names() -> impl Iterator<Item = String> {
    with_drafts(OWN.into_iter())
}

/// A crash may have left a whole copy under the name that a file is first written to.
fn with_drafts(names: impl Iterator<Item = &'static str>) -> impl Iterator<Item = String> {
    names.flat_map(|name| [name.to_owned(), format!("{name}.new")])
}
