//! A phone's files. Thousands of phones start from the same ones, so clones share each until they
//! change it. Every write lasts: a wake's end stops the process, and not the power.

use std::collections::BTreeMap;
use std::io::{ErrorKind, Result};
use std::sync::Arc;

use lanternwire_machine::Disk;

#[derive(Clone, Default, PartialEq)]
pub struct Flash(BTreeMap<String, Arc<Vec<u8>>>);

impl Flash {
    pub fn keep_only(&mut self, names: &[&str]) {
        self.0.retain(|name, _| names.contains(&name.as_str()));
    }

    fn file(&mut self, name: &str) -> &mut Vec<u8> {
        Arc::make_mut(self.0.entry(name.to_owned()).or_default())
    }
}

impl Disk for Flash {
    fn list(&mut self) -> Result<Vec<String>> {
        Ok(self.0.keys().cloned().collect())
    }

    fn size(&mut self, name: &str) -> Result<Option<u64>> {
        Ok(self.0.get(name).map(|file| file.len() as u64))
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Vec<u8>> {
        let (file, from) = (self.0.get(name).ok_or(ErrorKind::NotFound)?, offset as usize);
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

    fn sync(&mut self, _: &str) -> Result<()> {
        Ok(())
    }

    fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        let file = self.0.remove(from).ok_or(ErrorKind::NotFound)?;
        self.0.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&mut self, name: &str) -> Result<()> {
        self.0.remove(name);
        Ok(())
    }
}
