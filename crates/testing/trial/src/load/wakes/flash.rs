//! A phone's files. Thousands of phones start from the same ones, and save the same ones, so
//! equal files are held once. Every write lasts: a wake's end stops the process, and not the power.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::{ErrorKind, Result};
use std::sync::{Arc, Weak};

use lanternwire_machine::Disk;

/// The most files that are known to be shared, before those that no phone has are forgotten.
const MOST_KNOWN: usize = 1024;

/// Files by their length and their last bytes, which in most are a checksum.
type Known = BTreeMap<(usize, [u8; 8]), Weak<Vec<u8>>>;

thread_local! {
    static KNOWN: RefCell<Known> = RefCell::default();
}

#[derive(Clone, Default, PartialEq)]
pub struct Flash {
    files: BTreeMap<String, Arc<Vec<u8>>>,
    /// Its directory stands for one so old that servers have forgotten it.
    pub is_forgotten: bool,
}

/// Has a file use the bytes of an equal one.
fn share(file: &mut Arc<Vec<u8>>) {
    let Some(end) = file.last_chunk().copied() else { return };
    KNOWN.with_borrow_mut(|known| {
        if known.len() > MOST_KNOWN {
            known.retain(|_, other| other.strong_count() > 1);
        }
        let place = known.entry((file.len(), end)).or_default();
        match place.upgrade().filter(|other| other == file) {
            Some(equal) => *file = equal,
            None => *place = Arc::downgrade(file),
        }
    });
}

impl Flash {
    pub fn keep_only(&mut self, names: &[&str]) {
        self.files.retain(|name, _| names.contains(&name.as_str()));
    }

    fn file(&mut self, name: &str) -> &mut Vec<u8> {
        Arc::make_mut(self.files.entry(name.to_owned()).or_default())
    }
}

impl Disk for Flash {
    fn list(&mut self) -> Result<Vec<String>> {
        Ok(self.files.keys().cloned().collect())
    }

    fn size(&mut self, name: &str) -> Result<Option<u64>> {
        Ok(self.files.get(name).map(|file| file.len() as u64))
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Vec<u8>> {
        let (file, from) = (self.files.get(name).ok_or(ErrorKind::NotFound)?, offset as usize);
        Ok(file.get(from..from + len).ok_or(ErrorKind::UnexpectedEof)?.to_vec())
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        let (file, end) = (self.file(name), offset as usize + bytes.len());
        file.resize(file.len().max(end), 0);
        file[offset as usize..end].copy_from_slice(bytes);
        Ok(())
    }

    fn truncate(&mut self, name: &str, len: u64) -> Result<()> {
        self.file(name).resize(len as usize, 0);
        Ok(())
    }

    fn sync(&mut self, name: &str) -> Result<()> {
        self.files.get_mut(name).into_iter().for_each(share);
        Ok(())
    }

    fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        let file = self.files.remove(from).ok_or(ErrorKind::NotFound)?;
        self.files.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&mut self, name: &str) -> Result<()> {
        self.files.remove(name);
        Ok(())
    }
}
