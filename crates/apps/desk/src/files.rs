//! Replaces any number of the desk's files in one step. See `docs/spec/storage.md`.
//!
//! Each first gets a draft. One rename then makes them all count: that of the only draft, or else
//! that of an empty file to [`COMMITTED`]. While that is there, a draft stands for its file, so even
//! a read-only disk gives the new state. Without it, drafts are litter.

use std::collections::BTreeSet;
use std::io;

use lanternwire_machine::{Disk, Io};
use lanternwire_store::Error;
use lanternwire_store::snapshot::remove;

use crate::{desk, staff, store, twin};

const COMMITTED: &str = "committed";

/// End the name of a draft, and of an empty file that stands for a removal.
const NEW: &str = ".new";
const GONE: &str = ".gone";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum File {
    Staff,
    Settings,
    Page(u32),
    Owed,
}

pub(crate) enum Failure {
    /// Every file is as it was.
    Refused(Error),
    /// The rename that decides may or may not outlast a power cut.
    InDoubt(Error),
    /// The change is durable, but some drafts or twins have yet to be put in place.
    Unfinished(Error),
}

#[derive(Default)]
pub(crate) struct Files {
    /// Nothing is left of an earlier replacement.
    is_tidy: bool,
}

impl Files {
    /// `draft` writes and syncs a file's new contents under the given name, or returns false if
    /// the file is to go.
    pub(crate) fn replace(
        &mut self,
        files: &BTreeSet<File>,
        io: &mut Io,
        mut draft: impl FnMut(File, &str, &mut Io) -> Result<bool, Error>,
    ) -> Result<(), Failure> {
        self.tidy(io.disk).map_err(Failure::Refused)?;
        if files.is_empty() {
            return Ok(());
        }
        self.is_tidy = false;
        let mut stage = |file: &File| match draft(*file, &(file.name() + NEW), io)? {
            true => Ok((*file, NEW)),
            false => create(io.disk, &(file.name() + GONE)).map(|()| (*file, GONE)),
        };
        let drafts: Result<Vec<_>, Error> = files.iter().map(&mut stage).collect();
        let result = drafts.map_err(Failure::Refused).and_then(|drafts| commit(&drafts, io.disk));
        self.is_tidy = result.is_ok();
        if let Err(Failure::Refused(_)) = result {
            // What this can't remove counts for nothing, and goes before the next replacement.
            self.tidy(io.disk).ok();
        }
        result
    }

    /// Finishes a replacement that counts, or removes the drafts of one that doesn't.
    pub(crate) fn tidy(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        if self.is_tidy {
            return Ok(());
        }
        let names = disk.list().map_err(on(COMMITTED))?;
        let drafts = Vec::from_iter(names.iter().filter_map(|name| drafted(name)));
        if names.iter().any(|name| name == COMMITTED) {
            disk.sync(COMMITTED).map_err(on(COMMITTED))?;
            finish(&drafts, disk)?;
        } else {
            drafts.iter().try_for_each(|(file, end)| remove(disk, &(file.name() + end)))?;
        }
        self.is_tidy = true;
        Ok(())
    }

    /// Unless it is, nothing else may write to these files.
    pub(crate) fn is_tidy(&self) -> bool {
        self.is_tidy
    }
}

impl File {
    pub(crate) fn called(name: &str) -> Option<Self> {
        let fixed = [Self::Staff, Self::Settings, Self::Owed].into_iter();
        fixed.chain(store::page_of(name).map(Self::Page)).find(|file| file.name() == name)
    }

    pub(crate) fn name(self) -> String {
        match self {
            Self::Staff => staff::FILE.to_owned(),
            Self::Settings => desk::SETTINGS.to_owned(),
            Self::Page(page) => store::file(page),
            Self::Owed => desk::OWED.to_owned(),
        }
    }

    pub(crate) fn twin(self) -> Option<String> {
        match self {
            Self::Staff | Self::Settings => Some(self.name() + twin::SUFFIX),
            Self::Page(page) => Some(store::twin(page)),
            Self::Owed => None,
        }
    }
}

/// The name under which a file's present contents are.
pub(crate) fn present(disk: &mut dyn Disk, file: &str) -> Result<String, Error> {
    let mut has = |name: &str| disk.size(name).map(|size| size.is_some()).map_err(on(name));
    let draft = [file, NEW].concat();
    Ok(if has(COMMITTED)? && has(&draft)? { draft } else { file.to_owned() })
}

/// The names that the folder has once it is tidy.
pub(crate) fn list(disk: &mut dyn Disk) -> io::Result<BTreeSet<String>> {
    let mut names = BTreeSet::from_iter(disk.list()?);
    let is_committed = names.remove(COMMITTED);
    for (file, end) in Vec::from_iter(names.iter().filter_map(|name| drafted(name))) {
        names.remove(&(file.name() + end));
        if is_committed && end == NEW {
            names.insert(file.name());
        } else if is_committed {
            file.twin().into_iter().chain([file.name()]).for_each(|name| _ = names.remove(&name));
        }
    }
    Ok(names)
}

fn commit(drafts: &[(File, &str)], disk: &mut dyn Disk) -> Result<(), Failure> {
    if let [(only, NEW)] = drafts {
        let bytes = read_draft(disk, *only);
        decide(disk, &only.name())?;
        return keep_twin(disk, *only, bytes).map_err(Failure::Unfinished);
    }
    create(disk, &[COMMITTED, NEW].concat()).map_err(Failure::Refused)?;
    decide(disk, COMMITTED)?;
    finish(drafts, disk).map_err(Failure::Unfinished)
}

/// A rename also fails if only the sync after it does.
fn decide(disk: &mut dyn Disk, name: &str) -> Result<(), Failure> {
    let draft = [name, NEW].concat();
    disk.rename(&draft, name).map_err(on(name)).map_err(|error| match disk.size(&draft) {
        Ok(Some(_)) => Failure::Refused(error),
        _ => Failure::InDoubt(error),
    })
}

fn finish(drafts: &[(File, &str)], disk: &mut dyn Disk) -> Result<(), Error> {
    // Removals make room for the twins.
    for (file, _) in drafts.iter().filter(|(_, end)| *end == GONE) {
        let mut names = file.twin().into_iter().chain([file.name(), file.name() + GONE]);
        names.try_for_each(|name| remove(disk, &name))?;
    }
    for (file, _) in drafts.iter().filter(|(_, end)| *end == NEW) {
        let (name, bytes) = (file.name(), read_draft(disk, *file));
        disk.rename(&(file.name() + NEW), &name).map_err(on(&name))?;
        keep_twin(disk, *file, bytes)?;
    }
    remove(disk, COMMITTED)
}

fn read_draft(disk: &mut dyn Disk, file: File) -> Option<Vec<u8>> {
    read(disk, &(file.name() + NEW))
}

pub(crate) fn read(disk: &mut dyn Disk, name: &str) -> Option<Vec<u8>> {
    let len = disk.size(name).ok()??;
    disk.read(name, 0, len as usize).ok()
}

fn keep_twin(disk: &mut dyn Disk, file: File, bytes: Option<Vec<u8>>) -> Result<(), Error> {
    file.twin().map_or(Ok(()), |name| twin::keep_bytes(disk, &name, &bytes.unwrap_or_default()))
}

fn drafted(name: &str) -> Option<(File, &'static str)> {
    [NEW, GONE].into_iter().find_map(|end| Some((File::called(name.strip_suffix(end)?)?, end)))
}

/// An empty file needs no free block.
fn create(disk: &mut dyn Disk, name: &str) -> Result<(), Error> {
    disk.write(name, 0, &[]).and_then(|()| disk.sync(name)).map_err(on(name))
}

fn on(file: &str) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::Disk { file: file.to_owned(), cause }
}
