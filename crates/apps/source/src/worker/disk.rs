//! A phone's files in memory, as blocks that the host keeps in IndexedDB.
//!
//! All that a turn has changed is stored in one transaction, and nothing that the turn did leaves
//! the worker before that is durable. So `sync` has nothing to do.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{ErrorKind, Result};
use std::ops::Range;

use lanternwire_machine::Disk;

use crate::vault::SPARE;

/// What a beat writes of the vault's changes.
const BLOCK: usize = 8 << 10;

#[derive(Default)]
pub struct BlockDisk {
    files: BTreeMap<String, Vec<u8>>,
    /// A block that is written with the bytes that it had counts, so that all phones store alike.
    touched: BTreeSet<(String, usize)>,
}

impl BlockDisk {
    pub fn load(&mut self, name: String, index: usize, block: &[u8]) {
        put(self.files.entry(name).or_default(), index * BLOCK, block);
    }

    /// Gives each block that was touched, or `None` for one that is gone. An empty file has one block.
    pub fn flush(&mut self, mut store: impl FnMut(&str, usize, Option<&[u8]>)) {
        for (name, index) in std::mem::take(&mut self.touched) {
            let empty = (index == 0).then_some(&[][..]);
            let block = self.files.get(&name).and_then(|it| it.chunks(BLOCK).nth(index).or(empty));
            store(&name, index, block);
        }
    }

    fn touch(&mut self, name: &str, bytes: Range<usize>) {
        // It is for a write that fails half way, which no transaction does.
        if name == SPARE {
            return;
        }
        let first = bytes.start / BLOCK;
        let blocks = first..bytes.end.div_ceil(BLOCK).max(first + 1);
        self.touched.extend(blocks.map(|index| (name.to_owned(), index)));
    }

    fn file(&mut self, name: &str) -> Result<&mut Vec<u8>> {
        self.files.get_mut(name).ok_or(ErrorKind::NotFound.into())
    }
}

fn put(file: &mut Vec<u8>, at: usize, bytes: &[u8]) {
    file.resize(file.len().max(at + bytes.len()), 0);
    file[at..][..bytes.len()].copy_from_slice(bytes);
}

impl Disk for BlockDisk {
    fn list(&mut self) -> Result<Vec<String>> {
        Ok(self.files.keys().cloned().collect())
    }

    fn size(&mut self, name: &str) -> Result<Option<u64>> {
        Ok(self.files.get(name).map(|file| file.len() as u64))
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Vec<u8>> {
        let bytes = self.file(name)?.get(offset as usize..).and_then(|rest| rest.get(..len));
        bytes.map(Vec::from).ok_or(ErrorKind::UnexpectedEof.into())
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        let (file, at) = (self.files.entry(name.to_owned()).or_default(), offset as usize);
        let from = file.len().min(at);
        put(file, at, bytes);
        self.touch(name, from..at + bytes.len());
        Ok(())
    }

    fn truncate(&mut self, name: &str, len: u64) -> Result<()> {
        let (file, new) = (self.file(name)?, len as usize);
        let old = file.len();
        file.resize(new, 0);
        self.touch(name, old.min(new)..old.max(new));
        Ok(())
    }

    fn sync(&mut self, name: &str) -> Result<()> {
        self.file(name).map(drop)
    }

    fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        let bytes = self.file(from)?.clone();
        self.remove(from).and(self.remove(to)).and(self.write(to, 0, &bytes))
    }

    fn remove(&mut self, name: &str) -> Result<()> {
        if let Some(file) = self.files.remove(name) {
            self.touch(name, 0..file.len());
        }
        Ok(())
    }
}
