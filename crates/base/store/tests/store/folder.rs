//! What a real folder shows to somebody who can only list it.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use lanternwire_machine::{Disk, WatchedDisk};
use lanternwire_store::{FileDisk, Folder, Journal, snapshot};

/// The kernel's file clock moves in steps of up to 10 ms, so this keeps two moments apart.
fn a_moment_between() -> SystemTime {
    std::thread::sleep(Duration::from_millis(30));
    let now = SystemTime::now();
    std::thread::sleep(Duration::from_millis(30));
    now
}

fn seen(folder: &Path, names: &[&str]) -> Vec<(String, Metadata)> {
    names.iter().map(|name| (name.to_string(), folder.join(name).metadata().unwrap())).collect()
}

#[track_caller]
fn assert_whole_days(folder: &Path, names: &[&str]) {
    for (name, file) in seen(folder, names) {
        assert_eq!((file.atime() % 86_400, file.atime_nsec(), file.mtime_nsec()), (0, 0, 0));
        assert!(!file.is_dir() || file.mtime() % 86_400 == 0, "{name}");
    }
}

/// Times that were all left within moments are spread evenly over their day.
#[track_caller]
fn assert_any_hour(times: impl Iterator<Item = i64>) {
    let mut hours = [0; 24];
    times.for_each(|time| hours[(time % 86_400 / 3600) as usize] += 1);
    let mean = hours.iter().sum::<u32>() / 24;
    assert!(mean >= 100 && hours.iter().all(|n| (mean / 3..2 * mean).contains(n)), "{hours:?}");
}

#[test]
fn a_files_time_of_writing_says_neither_when_nor_how_often() {
    let folder = tempfile::tempdir().unwrap();
    let (path, disk) = (folder.path(), &mut FileDisk::open(folder.path()).unwrap());
    let time = |name: &str| path.join(name).metadata().unwrap().mtime();
    let tries = || (0..2400).map(|number| number.to_string());
    assert_any_hour(tries().map(|_| disk.write("often", 0, &[1]).map(|()| time("often")).unwrap()));
    assert_any_hour(tries().map(|_| disk.truncate("often", 0).map(|()| time("often")).unwrap()));
    assert_any_hour(tries().map(|name| {
        fs::write(path.join(&name), []).unwrap();
        disk.read(&name, 0, 0).map(|_| time(&name)).unwrap()
    }));
    assert_any_hour(tries().map(|name| {
        disk.truncate(&name, 0)
            .and_then(|()| {
                let time = time(&name);
                disk.remove(&name).map(|()| time)
            })
            .unwrap()
    }));
}

#[test]
fn no_call_leaves_a_time_of_writing_or_reading_finer_than_the_day() {
    let folder = tempfile::tempdir().unwrap();
    let (path, log) = (folder.path(), "log-0000000000.log");
    let disk = &mut FileDisk::open(path).unwrap();
    assert_whole_days(path, &["."]);
    snapshot::save(disk, "value", 1, &7u8).unwrap();
    let mut journal = Journal::<u8>::open_unread(disk, "log", 1).unwrap();
    let at = journal.append(disk, &1).unwrap();
    assert_whole_days(path, &[".", "value", log]);
    journal.sync(disk).unwrap();
    assert_eq!(journal.read(disk, at).unwrap(), 1);
    assert_eq!(snapshot::load(disk, "value", 1).unwrap(), Some(7u8));
    assert_eq!(disk.list().unwrap(), [log, "value"]);
    assert_whole_days(path, &[".", "value", log]);
    disk.truncate(log, 20).unwrap();
    disk.remove("value").unwrap();
    assert_whole_days(path, &[".", log]);
}

#[test]
fn a_file_from_an_earlier_version_keeps_only_its_day_and_a_strangers_is_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let day = SystemTime::UNIX_EPOCH + Duration::from_secs(20_000 * 86_400);
    let moment = day + Duration::from_millis(40_000_123);
    let files = ["ours", "theirs"].map(|name| fs::File::create(folder.path().join(name)).unwrap());
    files.iter().for_each(|file| file.set_modified(moment).unwrap());
    FileDisk::open(folder.path()).unwrap().read("ours", 0, 0).unwrap();
    assert_whole_days(folder.path(), &["ours"]);
    let [ours, theirs] = files.map(|file| file.metadata().unwrap());
    assert_eq!((ours.mtime() / 86_400, theirs.modified().unwrap()), (20_000, moment));
}

#[test]
fn once_a_folder_is_closed_every_time_of_change_is_that_of_closing() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = FileDisk::open(folder.path()).unwrap();
    snapshot::save(&mut disk, "tip", 1, &7u8).unwrap();
    let after_the_tip = a_moment_between();
    drop(disk);
    for (name, file) in seen(folder.path(), &[".", "tip"]) {
        let changed = Duration::new(file.ctime() as u64, file.ctime_nsec() as u32);
        assert!(SystemTime::UNIX_EPOCH + changed > after_the_tip, "{name}");
    }
}

#[test]
fn a_file_made_from_a_blank_was_born_when_the_folder_was_opened() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = FileDisk::open(folder.path()).unwrap().with_blanks(|name| name != "tips.new");
    let before_the_tips = a_moment_between();
    (0..1100).for_each(|_| disk.write("routine", 0, &[]).and(disk.remove("routine")).unwrap());
    for tips in 1..4u8 {
        snapshot::save(&mut disk, "tips", 1, &tips).unwrap();
    }
    assert_eq!(disk.list().unwrap(), ["tips"]);
    assert_eq!(snapshot::load(&mut disk, "tips", 1).unwrap(), Some(3u8));
    let file = folder.path().join("tips").metadata().unwrap();
    assert_eq!(file.mode() & 0o777, 0o600);
    // A file system without birth times has none to give away.
    assert!(file.created().map_or(true, |born| born < before_the_tips));
    drop(disk);
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[test]
fn root_is_refused_a_folder_that_it_would_lock_the_owner_out_of() {
    let folder = tempfile::tempdir().unwrap();
    if std::os::unix::fs::chown(folder.path(), Some(54_321), None).is_err() {
        return eprintln!("skipped: only root can give a folder away");
    }
    let home = Folder::open(folder.path()).unwrap();
    for opened in [FileDisk::open(folder.path()), FileDisk::in_home(&home)] {
        let refusal = opened.unwrap_err().to_string();
        assert!(refusal.contains("sudo -u '#54321'"), "{refusal}");
    }
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

/// Not even root may open a running program for writing, so it stands in for a read-only disk.
#[test]
fn a_file_that_cannot_be_written_can_be_read() {
    let folder = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(std::env::current_exe().unwrap(), folder.path().join("file"))
        .unwrap();
    assert_eq!(FileDisk::open(folder.path()).unwrap().read("file", 1, 3).unwrap(), b"ELF");
}

#[test]
fn a_journal_opens_on_a_read_only_disk() {
    let disk = &mut lanternwire_store::MemoryDisk::new();
    let mut journal = Journal::<u8>::open_unread(disk, "log", 1).unwrap();
    journal.append(disk, &7).and_then(|_| journal.sync(disk)).unwrap();
    let refuse = |_: &str, _| Err(std::io::ErrorKind::ReadOnlyFilesystem.into());
    let mut read = Vec::<u8>::new();
    Journal::open(&mut WatchedDisk::new(disk, refuse), "log", 1, |_, one| read.push(one)).unwrap();
    assert_eq!(read, [7]);
}

/// Size and time are all that rsync compares, unless it is told otherwise.
#[test]
fn a_file_that_has_changed_looks_changed_to_a_backup_program() {
    let folder = tempfile::tempdir().unwrap();
    let disk = &mut FileDisk::open(folder.path()).unwrap();
    // Of three writes, two in a row fall on one day.
    let looks = [1u8, 2, 3].map(|value| {
        snapshot::save(disk, "value", 1, &value).unwrap();
        folder.path().join("value").metadata().map(|file| (file.len(), file.mtime())).unwrap()
    });
    assert!(looks[0] != looks[1] && looks[1] != looks[2], "a quick check would skip the file");
}

#[test]
fn a_file_that_has_not_changed_keeps_its_time() {
    let folder = tempfile::tempdir().unwrap();
    let time = || folder.path().join("value").metadata().unwrap().mtime();
    let mut disk = FileDisk::open(folder.path()).unwrap();
    snapshot::save(&mut disk, "value", 1, &7u8).unwrap();
    let written = time();
    drop(disk);
    FileDisk::open(folder.path()).unwrap().read("value", 0, 1).unwrap();
    assert_eq!(time(), written);
}

/// Every file's name, contents and times.
fn survey(folder: &Path) -> Vec<impl PartialEq + std::fmt::Debug + use<>> {
    let names = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut paths = Vec::from_iter(names.chain([folder.to_owned()]));
    paths.sort();
    let look = |path: std::path::PathBuf| {
        let file = path.metadata().unwrap();
        (fs::read(&path).ok(), file.mtime(), file.ctime(), file.ctime_nsec(), path)
    };
    paths.into_iter().map(look).collect()
}

#[test]
fn a_disk_leaves_alone_a_new_folder_that_has_taken_its_path() {
    for is_moved in [true, false] {
        let top = tempfile::tempdir().unwrap();
        let (path, aside) = (top.path().join("phone"), top.path().join("aside"));
        let mut old = FileDisk::open(&path).unwrap().with_blanks(|_| false);
        snapshot::save(&mut old, "vault", 1, &1u8).unwrap();
        if is_moved { fs::rename(&path, &aside) } else { fs::remove_dir_all(&path) }.unwrap();

        let mut new = FileDisk::open(&path).unwrap().with_blanks(|_| false);
        for name in ["vault", "keys"] {
            snapshot::save(&mut new, name, 1, &2u8).unwrap();
        }
        a_moment_between();
        let before = survey(&path);
        let saved = snapshot::save(&mut old, "vault", 1, &3u8);
        assert_eq!(old.size("keys").unwrap(), None);
        old.remove("keys").unwrap();
        drop(old);
        assert_eq!(survey(&path), before);

        if is_moved {
            let moved = snapshot::load(&mut FileDisk::open(&aside).unwrap(), "vault", 1);
            assert_eq!((saved.is_ok(), moved.unwrap()), (true, Some(3u8)));
        } else {
            assert!(saved.unwrap_err().to_string().contains("its folder has been removed"));
        }
    }
}

#[test]
fn a_record_is_not_called_saved_once_its_file_or_its_folder_has_been_removed() {
    let removals: [fn(&Path) -> std::io::Result<()>; 2] = [
        |folder| fs::remove_dir_all(folder),
        |folder| fs::remove_file(folder.join("log-0000000000.log")),
    ];
    for remove in removals {
        let folder = tempfile::tempdir().unwrap();
        let disk = &mut FileDisk::open(folder.path()).unwrap();
        let mut journal = Journal::<u8>::open_unread(disk, "log", 1).unwrap();
        journal.append(disk, &1).and_then(|_| journal.sync(disk)).unwrap();
        remove(folder.path()).unwrap();
        for _ in 0..2 {
            assert!(journal.append(disk, &2).and_then(|_| journal.sync(disk)).is_err());
        }
    }
}

#[test]
fn a_home_that_has_been_removed_is_not_made_again() {
    let top = tempfile::tempdir().unwrap();
    let home = Folder::claim(&top.path().join("desk")).unwrap();
    fs::remove_dir(home.path()).unwrap();
    assert!(FileDisk::in_home(&home).unwrap_err().to_string().contains("has been removed"));
    assert!(!home.path().exists());
}

/// iOS ends an app that is suspended with a file of a shared container locked.
#[test]
fn the_folder_is_locked_and_none_of_its_files() {
    let folder = tempfile::tempdir().unwrap();
    let disk = &mut FileDisk::open(folder.path()).unwrap();
    disk.write("open", 0, &[1]).unwrap();
    let is_free = |path: &Path| fs::File::open(path).unwrap().try_lock().is_ok();
    assert!(!is_free(folder.path()));
    assert!(fs::read_dir(folder.path()).unwrap().all(|file| is_free(&file.unwrap().path())));
}

#[test]
fn a_real_disk_says_how_much_it_can_take() {
    let folder = tempfile::tempdir().unwrap();
    assert!((1..u64::MAX).contains(&FileDisk::open(folder.path()).unwrap().free()));
}
