//! A real folder as a [`Disk`]: private to its owner, used by one process at a time, and with no
//! file time that dates a write more finely than the day.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, OpenOptions};
use std::io::{Error, ErrorKind, Result};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use lanternwire_machine::Disk;
use nix::errno::Errno;
use nix::fcntl::{Flock, FlockArg};

use crate::folder;
use crate::times::{BEAT, Times};

/// Past this many open files, those with nothing left to sync are closed.
const MAX_OPEN: usize = 16;

/// A folder (mode 0700) of files (mode 0600), locked until this value is dropped.
#[derive(Debug)]
pub struct FileDisk {
    path: PathBuf,
    /// Declared before the lock, so that it has finished when the lock is released.
    times: Times,
    /// Holds the lock, and syncs names. The standard library's lock doesn't work on Android.
    folder: Flock<File>,
    /// Each with whether it is open for writing, which a read-only disk refuses.
    open: BTreeMap<String, (File, bool)>,
    /// Files stay open until synced, as a write error may be reported only to open handles.
    unsynced: BTreeSet<String>,
    /// A name may have come or gone since the folder was last synced.
    names_unsynced: bool,
    /// Says which files take no blank.
    routine: fn(&str) -> bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    Read,
    Write,
    Create,
}

impl FileDisk {
    /// The folder in a server's or a desk's home that holds its data.
    pub const DATA: &str = "data";

    /// Opens a folder, creating it if need be. Fails if another process has it open, or it
    /// belongs to another user.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let open = || {
            folder::claim(path)?;
            File::open(path.join(".."))?.sync_all()?;
            let locked = Flock::lock(File::open(path)?, FlockArg::LockExclusiveNonblock);
            let folder = locked.map_err(|(_, cause)| match cause {
                Errno::EWOULDBLOCK => Error::new(
                    ErrorKind::ResourceBusy,
                    "another Lanternwire process is using it; stop that one first",
                ),
                cause => cause.into(),
            })?;
            // A process killed just after a rename left a snapshot that is about to be acted on.
            folder.sync_all()?;
            let times = Times::start(BEAT)?;
            times.keep(path);
            let (open, unsynced, names_unsynced) = Default::default();
            let (path, routine) = (path.to_owned(), |_: &str| true);
            Ok(Self { path, times, folder, open, unsynced, names_unsynced, routine })
        };
        open().map_err(cannot_use(path))
    }

    /// Opens the [`Self::DATA`] folder of a home, and guards the home's own owner and times too.
    pub fn in_home(home: &Path) -> Result<Self> {
        folder::claim(home).map_err(cannot_use(home))?;
        let disk = Self::open(home.join(Self::DATA))?;
        disk.times.keep(home);
        Ok(disk)
    }

    /// Makes files from blanks, so that their birth times date nothing. This is for a program that
    /// makes a file because a message came, and not on a schedule of its own. The files for which
    /// `routine` holds are made on a schedule, and would only use the blanks up.
    pub fn with_blanks(mut self, routine: fn(&str) -> bool) -> Self {
        self.routine = routine;
        self.times.stock_blanks(&self.path);
        folder::blur(&self.path);
        self
    }

    fn path_of(&self, name: &str) -> Result<PathBuf> {
        if name.is_empty() || name.starts_with('.') || name.contains('/') {
            return Err(Error::new(ErrorKind::InvalidInput, format!("{name:?} is no file name")));
        }
        Ok(self.path.join(name))
    }

    fn file(&mut self, name: &str, access: Access) -> Result<&File> {
        let (write, create) = (access != Access::Read, access == Access::Create);
        if self.open.get(name).is_none_or(|(_, is_writable)| write && !is_writable) {
            if self.open.len() >= MAX_OPEN {
                self.open.retain(|name, _| self.unsynced.contains(name));
            }
            let (path, mut options) = (self.path_of(name)?, OpenOptions::new());
            if create && !(self.routine)(name) {
                self.times.use_blank(&path);
            }
            let opened = options.read(true).write(write).create(create).mode(0o600).open(path);
            if create {
                self.names_changed();
            }
            self.open.insert(name.to_owned(), (opened?, write));
        }
        Ok(&self.open[name].0)
    }

    fn change(
        &mut self,
        name: &str,
        access: Access,
        change: impl FnOnce(&File) -> Result<()>,
    ) -> Result<()> {
        let changed = change(self.file(name, access)?);
        self.unsynced.insert(name.to_owned());
        self.times.changed(&self.path.join(name));
        changed
    }

    /// Closes a file whose name is about to go.
    fn forget(&mut self, name: &str) -> Result<PathBuf> {
        let path = self.path_of(name)?;
        self.open.remove(name);
        self.unsynced.remove(name);
        Ok(path)
    }

    fn names_changed(&mut self) {
        self.names_unsynced = true;
        folder::blur(&self.path);
    }

    fn sync_names(&mut self) -> Result<()> {
        if self.names_unsynced {
            self.folder.sync_all()?;
            self.names_unsynced = false;
        }
        Ok(())
    }
}

fn cannot_use(path: &Path) -> impl FnOnce(Error) -> Error {
    move |cause| {
        Error::new(cause.kind(), format!("can't use the folder {}: {cause}", path.display()))
    }
}

impl Disk for FileDisk {
    fn list(&mut self) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            names.extend(entry?.file_name().into_string());
        }
        names.retain(|name| !name.starts_with('.'));
        names.sort();
        Ok(names)
    }

    fn size(&mut self, name: &str) -> Result<Option<u64>> {
        match fs::metadata(self.path_of(name)?) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            other => Ok(Some(other?.len())),
        }
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.times.reading(&self.path_of(name)?);
        self.file(name, Access::Read)?.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        self.change(name, Access::Create, |file| file.write_all_at(bytes, offset))
    }

    fn truncate(&mut self, name: &str, len: u64) -> Result<()> {
        self.change(name, Access::Write, |file| file.set_len(len))
    }

    fn sync(&mut self, name: &str) -> Result<()> {
        self.file(name, Access::Write)?.sync_data()?;
        self.unsynced.remove(name);
        self.sync_names()
    }

    fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        let (from, to) = (self.forget(from)?, self.forget(to)?);
        self.times.removed(&from);
        let renamed = fs::rename(from, &to);
        self.times.changed(&to);
        self.names_changed();
        renamed.and_then(|()| self.sync_names())
    }

    fn remove(&mut self, name: &str) -> Result<()> {
        let path = self.forget(name)?;
        self.times.removed(&path);
        match fs::remove_file(path) {
            Ok(()) => self.names_changed(),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        // Synced, so that a crash can't bring back an old segment or an erased key.
        self.sync_names()
    }
}
