//! Room that is set aside on the desk's disk. An erasure needs some before it frees any, for its
//! entry in the log and for the rest of its page, and a code can't be checked unless it is counted.

use lanternwire_machine::{Disk, Rng};
use rand::{RngCore as _, SeedableRng as _};

use crate::desk::SETTINGS;
use crate::files::{self, File};
use crate::store::PAGE_BYTES;

const FILE: &str = "reserve";

/// For one act.
const MAX_TWINS: usize = 5;

/// Takes as much of it as the disk has.
pub(crate) fn fill(disk: &mut dyn Disk) {
    let [held, settings] = [FILE, SETTINGS].map(|name| disk.size(name).ok().flatten().unwrap_or(0));
    // In whole pages, so that it is seldom written.
    let wanted = (settings + PAGE_BYTES as u64).next_multiple_of(PAGE_BYTES as u64);
    if held < wanted {
        // A file system that compresses would keep no room for zeros.
        let mut filler = vec![0; (wanted - held) as usize];
        Rng::seed_from_u64(held).fill_bytes(&mut filler);
        disk.write(FILE, held, &filler).ok();
        disk.sync(FILE).ok();
    }
}

/// For a disk whose reserve is spent or was never made, empties a few twins whose files are sound.
/// Returns whether that has made any.
pub(crate) fn borrow_twins(disk: &mut dyn Disk) -> bool {
    let twinned = twinned(disk.list().unwrap_or_default());
    let empty = |(name, twin): &(String, String)| {
        let bytes = files::read(disk, twin).filter(|bytes| !bytes.is_empty());
        bytes.is_some()
            && bytes == files::read(disk, name)
            && disk.truncate(twin, 0).and_then(|()| disk.sync(twin)).is_ok()
    };
    twinned.filter(empty).take(MAX_TWINS).count() > 0
}

/// Writes the empty twins again. Returns whether there was room for all.
pub(crate) fn return_twins(disk: &mut dyn Disk) -> bool {
    let Ok(names) = disk.list() else { return false };
    twinned(names).all(|(name, twin)| {
        let is_written = |disk: &mut dyn Disk| disk.size(&twin).is_ok_and(|size| size > Some(0));
        if matches!(disk.size(&twin), Ok(None | Some(0)))
            && let Some(bytes) = files::read(disk, &name)
        {
            crate::twin::keep_bytes(disk, &twin, &bytes).ok();
        }
        is_written(disk)
    })
}

/// Those of these files that have twins, each with its twin's name.
fn twinned(names: Vec<String>) -> impl Iterator<Item = (String, String)> {
    names.into_iter().filter_map(|name| File::called(&name)?.twin().map(|twin| (name, twin)))
}

/// Returns whether that has made any room.
pub(crate) fn free(disk: &mut dyn Disk) -> bool {
    disk.size(FILE).is_ok_and(|size| size > Some(0)) && disk.remove(FILE).is_ok()
}
