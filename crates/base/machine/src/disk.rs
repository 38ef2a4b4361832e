//! The disk that a driver lends to a machine.

use std::io::Result;
use std::sync::{Arc, Mutex};

use crate::lock;

/// A flat folder of files. Any call may fail, and after a crash any write that was not followed
/// by [`Disk::sync`] may be missing or torn. A failed sync may lose such writes for good, even if
/// they can still be read and the next sync succeeds.
pub trait Disk {
    /// The names of all files, in order.
    fn list(&mut self) -> Result<Vec<String>>;

    /// A file's length, or `None` if it doesn't exist.
    fn size(&mut self, name: &str) -> Result<Option<u64>>;

    /// Reads exactly `len` bytes.
    fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Vec<u8>>;

    /// Writes at `offset`, creating or extending the file as needed.
    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> Result<()>;

    fn truncate(&mut self, name: &str, len: u64) -> Result<()>;

    /// Makes a file's name and contents survive a power loss.
    fn sync(&mut self, name: &str) -> Result<()>;

    /// Atomically and durably gives a synced file another name, replacing any file of that name.
    fn rename(&mut self, from: &str, to: &str) -> Result<()>;

    /// Removes a file, if it exists.
    fn remove(&mut self, name: &str) -> Result<()>;

    /// About how many more bytes it can take, or `u64::MAX` if it can't say.
    fn free(&mut self) -> u64 {
        u64::MAX
    }
}

impl<D: Disk + ?Sized> Disk for &mut D {
    fn free(&mut self) -> u64 {
        (**self).free()
    }

    fn list(&mut self) -> Result<Vec<String>> {
        (**self).list()
    }

    fn size(&mut self, name: &str) -> Result<Option<u64>> {
        (**self).size(name)
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Vec<u8>> {
        (**self).read(name, offset, len)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        (**self).write(name, offset, bytes)
    }

    fn truncate(&mut self, name: &str, len: u64) -> Result<()> {
        (**self).truncate(name, len)
    }

    fn sync(&mut self, name: &str) -> Result<()> {
        (**self).sync(name)
    }

    fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        (**self).rename(from, to)
    }

    fn remove(&mut self, name: &str) -> Result<()> {
        (**self).remove(name)
    }
}

/// A disk that a driver can lend to a machine and to its workers at once.
pub trait SharedDisk {
    /// Clones of the result are the same disk.
    fn share(self) -> impl Disk + Clone + Send + 'static;
}

/// Each call waits for any other.
impl<D: Disk> Disk for Arc<Mutex<D>> {
    fn free(&mut self) -> u64 {
        lock(self).free()
    }

    fn list(&mut self) -> Result<Vec<String>> {
        lock(self).list()
    }

    fn size(&mut self, name: &str) -> Result<Option<u64>> {
        lock(self).size(name)
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Vec<u8>> {
        lock(self).read(name, offset, len)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        lock(self).write(name, offset, bytes)
    }

    fn truncate(&mut self, name: &str, len: u64) -> Result<()> {
        lock(self).truncate(name, len)
    }

    fn sync(&mut self, name: &str) -> Result<()> {
        lock(self).sync(name)
    }

    fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        lock(self).rename(from, to)
    }

    fn remove(&mut self, name: &str) -> Result<()> {
        lock(self).remove(name)
    }
}

/// A disk that shows each change to a closure first. An error from the closure stops the change.
pub struct WatchedDisk<'a, F> {
    disk: &'a mut dyn Disk,
    before: F,
}

/// What is about to be done to a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskChange {
    Write { offset: u64, len: usize },
    Truncate,
    Sync,
    Rename,
    Remove,
}

impl<'a, F: FnMut(&str, DiskChange) -> Result<()>> WatchedDisk<'a, F> {
    pub fn new(disk: &'a mut dyn Disk, before: F) -> Self {
        Self { disk, before }
    }
}

impl<F: FnMut(&str, DiskChange) -> Result<()>> Disk for WatchedDisk<'_, F> {
    fn free(&mut self) -> u64 {
        self.disk.free()
    }

    fn list(&mut self) -> Result<Vec<String>> {
        self.disk.list()
    }

    fn size(&mut self, name: &str) -> Result<Option<u64>> {
        self.disk.size(name)
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Vec<u8>> {
        self.disk.read(name, offset, len)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        (self.before)(name, DiskChange::Write { offset, len: bytes.len() })?;
        self.disk.write(name, offset, bytes)
    }

    fn truncate(&mut self, name: &str, len: u64) -> Result<()> {
        (self.before)(name, DiskChange::Truncate)?;
        self.disk.truncate(name, len)
    }

    fn sync(&mut self, name: &str) -> Result<()> {
        (self.before)(name, DiskChange::Sync)?;
        self.disk.sync(name)
    }

    fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        (self.before)(from, DiskChange::Rename)?;
        self.disk.rename(from, to)
    }

    fn remove(&mut self, name: &str) -> Result<()> {
        (self.before)(name, DiskChange::Remove)?;
        self.disk.remove(name)
    }
}
