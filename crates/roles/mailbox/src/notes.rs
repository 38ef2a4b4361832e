//! The desk's notes on a replica's disk, one to a file.

use lanternwire_machine::Disk;
use lanternwire_post::note::{Heading, Note, NoteName};
use lanternwire_protocol::Signed;
use lanternwire_store::{Error, snapshot};

use crate::pools::disk_error;

const PREFIX: &str = "note-";

#[derive(Default)]
pub(crate) struct Notes {
    /// None covers another.
    held: Vec<Heading>,
    /// Whether the last save failed.
    pub(crate) has_failed: bool,
    /// Rises with every change.
    pub(crate) version: u64,
}

impl Notes {
    /// A damaged note is dropped, and comes again from a peer or the desk.
    pub(crate) fn open(disk: &mut dyn Disk) -> Result<Self, Error> {
        let mut notes = Self::default();
        for file in disk.list().map_err(disk_error)?.iter().filter(|it| it.starts_with(PREFIX)) {
            let note = snapshot::salvage::<Signed<Note>>(disk, file, 1)?;
            match note.map(|note| note.body.heading).filter(|it| *file == file_of(it.name)) {
                Some(heading) if !notes.covers(heading.name) => notes.enter(disk, heading),
                _ => _ = disk.remove(file),
            }
        }
        Ok(notes)
    }

    pub(crate) fn names(&self) -> Vec<NoteName> {
        self.held.iter().map(|heading| heading.name).collect()
    }

    pub(crate) fn covers(&self, name: NoteName) -> bool {
        self.held.iter().any(|heading| heading.covers(name))
    }

    /// Takes a checked note, and returns whether it or a later one is now on the disk.
    pub(crate) fn keep(&mut self, disk: &mut dyn Disk, note: &Signed<Note>) -> bool {
        let heading = &note.body.heading;
        let others = self.held.iter().filter(|held| !heading.covers(held.name)).count();
        if !self.covers(heading.name) && others < Note::MOST {
            self.has_failed = snapshot::save(disk, &file_of(heading.name), 1, note).is_err();
            if !self.has_failed {
                self.enter(disk, heading.clone());
            }
        }
        self.covers(heading.name)
    }

    fn enter(&mut self, disk: &mut dyn Disk, heading: Heading) {
        for replaced in self.held.extract_if(.., |held| heading.covers(held.name)) {
            disk.remove(&file_of(replaced.name)).ok();
        }
        self.held.push(heading);
        self.version += 1;
    }

    /// One that turns out to be damaged is no longer listed.
    pub(crate) fn read(&mut self, disk: &mut dyn Disk, name: NoteName) -> Option<Signed<Note>> {
        let place = self.held.iter().position(|heading| heading.name == name)?;
        let note = snapshot::salvage(disk, &file_of(name), 1).ok()?;
        if note.is_none() {
            self.held.remove(place);
            self.version += 1;
        }
        note
    }

    pub(crate) fn erase(self, disk: &mut dyn Disk) -> Result<(), Error> {
        self.held.iter().try_for_each(|heading| snapshot::remove(disk, &file_of(heading.name)))
    }
}

fn file_of(NoteName { writer, serial }: NoteName) -> String {
    format!("{PREFIX}{writer:016x}-{serial}")
}
