//! A real folder as a [`Disk`]: private to its owner, and used by one process at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io::{Error, ErrorKind, Result};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use lanternwire_machine::Disk;

/// Past this many open files, those with nothing left to sync are closed.
const MAX_OPEN: usize = 16;

/// A folder (mode 0700) of files (mode 0600), locked until this value is dropped.
#[derive(Debug)]
pub struct FileDisk {
    path: PathBuf,
    /// Holds the lock, and syncs names.
    folder: File,
    open: BTreeMap<String, File>,
    /// Files stay open until synced, as a write error may be reported only to open handles.
    unsynced: BTreeSet<String>,
    /// A file may have been created since the folder was last synced.
    names_unsynced: bool,
}

impl FileDisk {
    /// Opens a folder, creating it if need be. Fails if another process has it open.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let explain = |cause: Error| {
            Error::new(cause.kind(), format!("can't use the folder {}: {cause}", path.display()))
        };
        DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(explain)?;
        File::open(path.join("..")).and_then(|parent| parent.sync_all()).map_err(explain)?;
        let folder = File::open(path).map_err(explain)?;
        folder.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => explain(Error::new(
                ErrorKind::ResourceBusy,
                "another Lanternwire process is using it; stop that one first",
            )),
            TryLockError::Error(cause) => explain(cause),
        })?;
        // A process killed just after a rename left a snapshot that is about to be acted on.
        folder.sync_all().map_err(explain)?;
        Ok(Self {
            path: path.to_owned(),
            folder,
            open: BTreeMap::new(),
            unsynced: BTreeSet::new(),
            names_unsynced: false,
        })
    }

    fn path_of(&self, name: &str) -> Result<PathBuf> {
        if name.is_empty() || name.starts_with('.') || name.contains('/') {
            return Err(Error::new(ErrorKind::InvalidInput, format!("{name:?} is no file name")));
        }
        Ok(self.path.join(name))
    }

    fn file(&mut self, name: &str, create: bool) -> Result<&File> {
        if !self.open.contains_key(name) {
            if self.open.len() >= MAX_OPEN {
                self.open.retain(|name, _| self.unsynced.contains(name));
            }
            let mut options = OpenOptions::new();
            options.read(true).write(true).create(create).mode(0o600);
            self.open.insert(name.to_owned(), options.open(self.path_of(name)?)?);
            self.names_unsynced |= create;
        }
        Ok(&self.open[name])
    }

    fn close(&mut self, name: &str) {
        self.open.remove(name);
        self.unsynced.remove(name);
    }

    fn sync_names(&mut self) -> Result<()> {
        self.folder.sync_all()?;
        self.names_unsynced = false;
        Ok(())
    }
}

impl Disk for FileDisk {
    fn list(&mut self) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            names.extend(entry?.file_name().into_string());
        }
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
        self.file(name, false)?.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        self.unsynced.insert(name.to_owned());
        self.file(name, true)?.write_all_at(bytes, offset)
    }

    fn truncate(&mut self, name: &str, len: u64) -> Result<()> {
        self.unsynced.insert(name.to_owned());
        self.file(name, false)?.set_len(len)
    }

    fn sync(&mut self, name: &str) -> Result<()> {
        self.file(name, false)?.sync_data()?;
        self.unsynced.remove(name);
        if self.names_unsynced { self.sync_names() } else { Ok(()) }
    }

    fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        self.close(from);
        self.close(to);
        fs::rename(self.path_of(from)?, self.path_of(to)?)?;
        self.sync_names()
    }

    fn remove(&mut self, name: &str) -> Result<()> {
        self.close(name);
        match fs::remove_file(self.path_of(name)?) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            // Synced, so that a crash can't bring back an old segment or an erased key.
            other => other.and_then(|()| self.sync_names()),
        }
    }
}
