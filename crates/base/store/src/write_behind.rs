//! Whole files that a worker writes and removes, while their machine goes on.
//!
//! Invariant: a file reads as it was last put, from memory until it is durable. On the disk it
//! appears whole or not at all.

use std::collections::BTreeMap;
use std::io::{ErrorKind, Result};
use std::sync::Arc;

use lanternwire_machine::{Bytes, Disk, Io, Task, Worker};

use crate::{Error, replace_through};

/// The changes that are not durable yet. One that fails is kept, so a machine whose disk has failed
/// must stop adding more.
#[derive(Default)]
pub struct WriteBehind(BTreeMap<String, Change>);

/// A file's bytes, which need not be in memory all at once.
pub trait Contents: Send + Sync + 'static {
    /// Each is written by itself.
    fn parts(&self) -> Box<dyn Iterator<Item = Bytes> + '_>;
}

impl Contents for Vec<Bytes> {
    fn parts(&self) -> Box<dyn Iterator<Item = Bytes> + '_> {
        Box::new(self.iter().cloned())
    }
}

struct Change {
    /// `None` for a removal.
    contents: Option<Arc<dyn Contents>>,
    state: State,
    has_failed: bool,
}

enum State {
    New,
    Started(Task<Result<()>>),
    Failed,
}

/// A disk as it will be once the changes have been made.
pub struct Overlay<'a>(&'a mut WriteBehind, &'a mut dyn Disk);

impl WriteBehind {
    pub fn put(&mut self, name: String, contents: impl Contents) {
        self.change(name, Some(Arc::new(contents)));
    }

    pub fn remove(&mut self, name: String) {
        self.change(name, None);
    }

    fn change(&mut self, name: String, contents: Option<Arc<dyn Contents>>) {
        self.0.insert(name, Change { contents, state: State::New, has_failed: false });
    }

    /// Whether a change to this file has neither been made nor failed.
    pub fn is_busy(&self, name: &str) -> bool {
        self.0.get(name).is_some_and(|change| !matches!(change.state, State::Failed))
    }

    pub fn is_durable(&self, name: &str) -> bool {
        !self.0.contains_key(name)
    }

    /// Has the changes that failed tried again, and says whether there are any.
    pub fn retry(&mut self) -> bool {
        let failed = self.0.values_mut().filter(|change| matches!(change.state, State::Failed));
        let failed = Vec::from_iter(failed);
        let any = !failed.is_empty();
        failed.into_iter().for_each(|change| change.state = State::New);
        any
    }

    /// Starts the new changes, and forgets those that are done. Gives a failure, once.
    pub fn poll(&mut self, io: &mut Io) -> std::result::Result<(), Error> {
        let mut outcome = Ok(());
        self.0.retain(|name, Change { contents, state, has_failed }| {
            match state {
                State::New => {
                    let (name, contents) = (name.clone(), contents.clone());
                    *state =
                        State::Started(io.spawn(Worker::Files, 0, move |disk| match contents {
                            Some(contents) => write(disk, &name, &*contents),
                            None => disk.remove(&name),
                        }));
                }
                State::Started(task) => match task.take() {
                    Some(Ok(())) => return false,
                    Some(failed) => {
                        *has_failed = true;
                        (*state, outcome) = (State::Failed, failed.map_err(Error::disk(name)));
                    }
                    None => {}
                },
                State::Failed => {}
            }
            true
        });
        outcome
    }

    /// For reading, and for saving [snapshots](crate::snapshot) that are safe to lose: its syncs
    /// return at once, and promise nothing.
    pub fn over<'a>(&'a mut self, disk: &'a mut dyn Disk) -> Overlay<'a> {
        Overlay(self, disk)
    }
}

/// A name, up to its first dash or dot.
fn kind(name: &str) -> &str {
    name.split_once(['-', '.']).map_or(name, |(kind, _)| kind)
}

/// Files of one kind share a draft, so that crashes leave few.
fn write(disk: &mut dyn Disk, name: &str, contents: &dyn Contents) -> Result<()> {
    replace_through(disk, &format!("{}.new", kind(name)), name, contents.parts())
}

impl Disk for Overlay<'_> {
    fn list(&mut self) -> Result<Vec<String>> {
        let mut names = BTreeMap::from_iter(self.1.list()?.into_iter().map(|name| (name, true)));
        names.extend(
            self.0.0.iter().map(|(name, change)| (name.clone(), change.contents.is_some())),
        );
        Ok(names.into_iter().filter_map(|(name, exists)| exists.then_some(name)).collect())
    }

    fn size(&mut self, name: &str) -> Result<Option<u64>> {
        let Some(change) = self.0.0.get(name) else { return self.1.size(name) };
        Ok(change.contents.as_ref().map(|all| all.parts().map(|part| part.len() as u64).sum()))
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Vec<u8>> {
        let Some(change) = self.0.0.get(name) else { return self.1.read(name, offset, len) };
        let (mut skip, mut bytes) = (offset as usize, Vec::with_capacity(len));
        for part in change.contents.as_ref().ok_or(ErrorKind::NotFound)?.parts() {
            let rest = &part[skip.min(part.len())..];
            bytes.extend_from_slice(&rest[..rest.len().min(len - bytes.len())]);
            skip = skip.saturating_sub(part.len());
        }
        if bytes.len() == len { Ok(bytes) } else { Err(ErrorKind::UnexpectedEof.into()) }
    }

    /// Only of a new file, whole, and not while the disk refuses another of its kind.
    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        if offset > 0 || self.size(name)?.is_some() {
            return Err(ErrorKind::Unsupported.into());
        }
        if self.0.0.iter().any(|(other, change)| change.has_failed && kind(other) == kind(name)) {
            return Err(ErrorKind::StorageFull.into());
        }
        self.0.put(name.into(), vec![Bytes::copy_from_slice(bytes)]);
        Ok(())
    }

    fn truncate(&mut self, _: &str, _: u64) -> Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn sync(&mut self, _: &str) -> Result<()> {
        Ok(())
    }

    /// Only of a file that has just been written.
    fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        let contents = self.0.0.remove(from).and_then(|change| change.contents);
        self.0.change(to.into(), Some(contents.ok_or(ErrorKind::Unsupported)?));
        Ok(())
    }

    fn remove(&mut self, name: &str) -> Result<()> {
        self.0.remove(name.into());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_machine::{Now, Rng};
    use rand::SeedableRng;

    use super::*;
    use crate::{MemoryDisk, snapshot};

    fn settle(files: &mut WriteBehind, disk: &mut MemoryDisk) -> bool {
        let (rng, actions) = (&mut Rng::seed_from_u64(1), &mut Vec::new());
        let io = &mut Io { now: Now::default(), disk, rng, actions };
        files.poll(io).unwrap();
        io.finish_jobs();
        files.poll(io).is_ok()
    }

    #[test]
    fn a_file_that_the_disk_refuses_is_read_from_memory_and_is_not_durable_until_a_retry() {
        let (mut files, disk) = (WriteBehind::default(), &mut MemoryDisk::new());
        files.put("a-1".into(), vec!["one".into(), "two".into(), "three".into()]);
        for is_full in [true, false] {
            disk.set_full(is_full);
            files.retry();
            assert!(files.is_busy("a-1"));
            assert_eq!((settle(&mut files, disk), files.is_durable("a-1")), (!is_full, !is_full));
            assert_eq!(files.over(disk).read("a-1", 4, 4).unwrap(), b"woth");
        }
        assert_eq!(disk.list().unwrap(), ["a-1"]);
    }

    #[test]
    fn a_file_that_does_not_fit_leaves_its_room_to_others() {
        let (mut files, disk) = (WriteBehind::default(), &mut MemoryDisk::new());
        disk.set_capacity(Some(100));
        files.put("large".into(), vec![Bytes::from(vec![0; 101])]);
        assert!(!settle(&mut files, disk));
        assert_eq!(disk.bytes_used(), 0);
        assert!(snapshot::save(disk, "large", 1, &[0u8; 101]).is_err());
        snapshot::save(disk, "small", 1, &[0u8; 80]).unwrap();
        assert_eq!(disk.list().unwrap(), ["small"]);
    }

    #[test]
    fn a_snapshot_shows_at_once_and_only_its_last_value_is_written() {
        let (mut files, disk) = (WriteBehind::default(), &mut MemoryDisk::new());
        (1..3u8).for_each(|value| snapshot::save(&mut files.over(disk), "a", 1, &value).unwrap());
        assert_eq!(snapshot::load(&mut files.over(disk), "a", 1).unwrap(), Some(2u8));
        assert!(disk.list().unwrap().is_empty() && settle(&mut files, disk));
        assert_eq!(snapshot::load(disk, "a", 1).unwrap(), Some(2u8));
    }
}
