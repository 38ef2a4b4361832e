//! A real folder as a [`Disk`]: private to its owner, used by one process at a time, and with no
//! file time that dates a write more finely than the day.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Error, ErrorKind, Result};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex};

use lanternwire_machine::{Disk, SharedDisk, lock};
use nix::fcntl::Flock;

use crate::folder::{Access, Folder};
use crate::times::{BEAT, Times};

/// Past this many open files, those with nothing left to sync are closed.
const MAX_OPEN: usize = 16;

/// A folder (mode 0700) of files (mode 0600), locked until this value and its clones are dropped.
/// None of them waits for another's write or sync. Only one at a time may change any one file.
#[derive(Clone, Debug)]
pub struct FileDisk {
    folder: Folder,
    /// Declared before the lock, so that it has finished when the lock is released.
    times: Arc<Times>,
    _lock: Arc<Flock<File>>,
    table: Arc<Mutex<Table>>,
    /// Says which files take no blank.
    routine: fn(&str) -> bool,
}

#[derive(Debug, Default)]
struct Table {
    open: BTreeMap<String, Open>,
    /// How often a name may have come or gone, and how many of those a sync of the folder has covered.
    names_changed: u64,
    names_synced: u64,
}

#[derive(Clone, Debug)]
struct Open {
    file: Arc<File>,
    /// A read-only disk refuses to open a file for writing.
    is_writable: bool,
    /// Files stay open until synced, as a write error may be reported only to open handles.
    is_unsynced: bool,
    /// Its name is durable once this many changes of names are.
    named_at: u64,
}

impl FileDisk {
    /// The folder in a server's or a desk's home that holds its data.
    pub const DATA: &str = "data";

    /// Opens a folder, creating it if need be. Fails if another process has it open, or it
    /// belongs to another user.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        Self::lock(Folder::claim(path).map_err(cannot_use(path))?)
    }

    /// The same, for a folder that is open already.
    pub fn lock(folder: Folder) -> Result<Self> {
        let lock = || {
            folder.within("..")?.sync()?;
            let lock = folder.lock()?;
            // A process killed just after a rename left a snapshot that is about to be acted on.
            folder.sync()?;
            Ok((Arc::new(lock), Arc::new(Times::start(folder.clone(), BEAT)?)))
        };
        let (_lock, times) = lock().map_err(cannot_use(folder.path()))?;
        Ok(Self { folder, times, _lock, table: Arc::default(), routine: |_| true })
    }

    /// Opens the [`Self::DATA`] folder of a home, and guards the home's own times too.
    pub fn in_home(home: &Folder) -> Result<Self> {
        let disk = Self::lock(home.claim_within(Self::DATA).map_err(cannot_use(home.path()))?)?;
        disk.times.keep(home);
        Ok(disk)
    }

    /// Makes files from blanks, so that their birth times date nothing. This is for a program that
    /// makes a file because a message came, and not on a schedule of its own. The files for which
    /// `routine` holds are made on a schedule, and would only use the blanks up.
    pub fn with_blanks(mut self, routine: fn(&str) -> bool) -> Self {
        self.routine = routine;
        self.times.stock_blanks();
        self.folder.blur(Folder::ITSELF);
        self
    }

    /// For a program that is suspended: no thread wakes for this disk until it is next used.
    pub fn rest(&self) {
        self.times.rest();
    }

    /// A file that is opened to be changed counts as unsynced from then on.
    fn file(&self, name: &str, access: Access) -> Result<Open> {
        let (write, create) = (access != Access::Read, access == Access::Create);
        check(name)?;
        let table = &mut *lock(&self.table);
        if let Some(open) = table.open.get_mut(name).filter(|open| open.is_writable || !write) {
            open.is_unsynced |= write;
            return Ok(open.clone());
        }
        if table.open.len() >= MAX_OPEN {
            table.open.retain(|_, open| open.is_unsynced);
        }
        if create && !(self.routine)(name) {
            self.times.use_blank(name);
        }
        let opened = self.folder.file(name, access);
        if create {
            table.names_changed += 1;
            self.folder.blur(Folder::ITSELF);
        }
        let (file, named_at) = (Arc::new(opened?), table.names_changed);
        let open = Open { file, is_writable: write, is_unsynced: write, named_at };
        table.open.insert(name.to_owned(), open.clone());
        Ok(open)
    }

    fn change(
        &self,
        name: &str,
        access: Access,
        change: impl FnOnce(&File) -> Result<()>,
    ) -> Result<()> {
        let changed = change(&self.file(name, access)?.file);
        self.times.changed(name);
        changed
    }

    /// Closes a file whose name has gone. That frees its blocks, so it is done outside the lock.
    fn forget(&self, name: &str) {
        let _closed = lock(&self.table).open.remove(name);
    }

    fn names_changed(&self) {
        lock(&self.table).names_changed += 1;
        self.folder.blur(Folder::ITSELF);
    }

    /// Makes at least this many changes of names durable, or all that there have been.
    fn sync_names(&self, wanted: u64) -> Result<()> {
        let Table { names_changed, names_synced, .. } = *lock(&self.table);
        if names_synced < wanted.min(names_changed) {
            self.folder.sync()?;
            let synced = &mut lock(&self.table).names_synced;
            *synced = names_changed.max(*synced);
        }
        Ok(())
    }
}

impl SharedDisk for FileDisk {
    fn share(self) -> impl Disk + Clone + Send + 'static {
        self
    }
}

fn cannot_use(path: &Path) -> impl FnOnce(Error) -> Error {
    move |cause| {
        Error::new(cause.kind(), format!("can't use the folder {}: {cause}", path.display()))
    }
}

fn check(name: &str) -> Result<()> {
    if name.is_empty() || name.starts_with('.') || name.contains('/') {
        return Err(Error::new(ErrorKind::InvalidInput, format!("{name:?} is no file name")));
    }
    Ok(())
}

impl Disk for FileDisk {
    fn free(&mut self) -> u64 {
        // Some file systems give zeros for every figure.
        let space = nix::sys::statvfs::fstatvfs(&self.folder).ok().filter(|it| it.blocks() > 0);
        space.map_or(u64::MAX, |it| {
            (it.blocks_available() as f64 * it.fragment_size() as f64) as u64
        })
    }

    fn list(&mut self) -> Result<Vec<String>> {
        self.folder.list()
    }

    fn size(&mut self, name: &str) -> Result<Option<u64>> {
        check(name).and_then(|()| self.folder.size(name))
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        check(name)?;
        self.times.reading(name);
        self.file(name, Access::Read)?.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        self.change(name, Access::Create, |file| file.write_all_at(bytes, offset))
    }

    fn truncate(&mut self, name: &str, len: u64) -> Result<()> {
        self.change(name, Access::Write, |file| file.set_len(len))
    }

    fn sync(&mut self, name: &str) -> Result<()> {
        let Open { file, named_at, .. } = self.file(name, Access::Write)?;
        file.sync_data()?;
        if let Some(open) = lock(&self.table).open.get_mut(name) {
            open.is_unsynced = false;
        }
        // A file that has been deleted still takes writes, which nobody will ever read.
        if !self.folder.holds(name, &file)? {
            self.forget(name);
            return Err(Error::new(ErrorKind::NotFound, "it was removed while it was in use"));
        }
        self.sync_names(named_at)
    }

    fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        check(from).and(check(to))?;
        self.times.removed(from);
        let renamed = self.folder.rename(from, &self.folder, to);
        [from, to].into_iter().for_each(|name| self.forget(name));
        self.times.changed(to);
        self.names_changed();
        renamed.and_then(|()| self.sync_names(u64::MAX))
    }

    fn remove(&mut self, name: &str) -> Result<()> {
        check(name)?;
        self.times.removed(name);
        let removed = self.folder.remove(name);
        self.forget(name);
        if removed? {
            self.names_changed();
        }
        // Synced, so that a crash can't bring back an old segment or an erased key.
        self.sync_names(u64::MAX)
    }
}
