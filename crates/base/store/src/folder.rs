//! Folders that are private to one user, and times that give only the day.

use std::fs::{DirBuilder, File, Metadata};
use std::io::{Error, ErrorKind, Result};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;
use std::time::SystemTime;

use nix::sys::stat::{UtimensatFlags, utimensat};
use nix::sys::time::TimeSpec;
use nix::unistd::{Uid, User, geteuid};

const DAY: i64 = 24 * 60 * 60;

/// Makes a private folder if there is none, and refuses one that is another user's. What this
/// process wrote there would be closed to the owner, unless the owner is root.
pub fn claim(path: &Path) -> Result<()> {
    make(path, |above| File::open(above)?.sync_all())?;
    let owner = Uid::from_raw(path.metadata()?.uid());
    if owner.is_root() || owner == geteuid() {
        return Ok(());
    }
    let name = User::from_uid(owner).ok().flatten().map_or(format!("'#{owner}'"), |user| user.name);
    let advice = format!("it belongs to another user; run this as them, with `sudo -u {name}`");
    Err(Error::new(ErrorKind::PermissionDenied, advice))
}

/// A folder's name lies in the folder above, and a power cut may drop it until that is synced.
fn make(path: &Path, mut sync: impl FnMut(&Path) -> Result<()>) -> Result<()> {
    let path = std::path::absolute(path)?;
    let new = path.ancestors().take_while(|folder| !folder.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    path.ancestors().skip(1).take(new).try_for_each(&mut sync)
}

/// Leaves only the day, in UTC, of the time at which a file or folder was written. A file's time
/// that is a whole second has been drawn already, and stays, so that it doesn't look changed.
pub fn blur(path: &Path) {
    set_times(path, |file| (file.mtime_nsec() != 0).then(|| rand::random_range(..DAY as u32)));
}

/// Moves the time of writing to a `second` of its day, or a folder's to midnight.
///
/// The time of reading becomes the coming midnight, because Linux leaves one in the future alone.
/// A file system that keeps no times has none to hide, so a failure is ignored.
pub(crate) fn set_times(path: &Path, second: impl FnOnce(&Metadata) -> Option<u32>) {
    let Ok(file) = path.symlink_metadata() else { return };
    let at = |day: i64, second: u32| TimeSpec::new((day * DAY + i64::from(second)) as _, 0);
    let second = if file.is_dir() { Some(0) } else { second(&file) };
    let day = file.mtime().div_euclid(DAY);
    let (read, written) = (at(today() + 1, 0), second.map_or(TimeSpec::UTIME_OMIT, |s| at(day, s)));
    utimensat(nix::fcntl::AT_FDCWD, path, &read, &written, UtimensatFlags::NoFollowSymlink).ok();
}

/// Days since 1970.
pub(crate) fn today() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64 / DAY
}

#[cfg(test)]
mod tests {
    #[test]
    fn each_new_folder_has_its_name_synced() {
        let (top, mut synced) = (tempfile::tempdir().unwrap(), Vec::new());
        for _ in 0..2 {
            let note = |above: &std::path::Path| {
                synced.push(above.to_owned());
                Ok(())
            };
            super::make(&top.path().join("servers/relay"), note).unwrap();
        }
        assert_eq!(synced, [top.path().join("servers"), top.path().into()]);
    }
}
