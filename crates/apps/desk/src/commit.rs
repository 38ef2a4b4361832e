//! The two ways in which a change reaches the disk.
//!
//! An *act* can be refused. [`Desk::commit`] writes all that it changes in one step, with its entry
//! in the log and what it owes the mailbox, or else undoes it. The mailbox hears of it afterwards.
//!
//! A *fact* is true already: a tip has come, someone has read or typed something, a backup has been
//! written. It stays in memory until [`Desk::save`] succeeds, which each poll tries.

use std::collections::BTreeSet;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};

use lanternwire_machine::Io;
use lanternwire_store::snapshot;

use crate::files::{Failure, File};
use crate::staff::{KEYHOLES, Keyholes};
use crate::vault::VERSION;
use crate::{Desk, Error, backup, reserve};

/// The store keeps its own account of its pages.
#[derive(Clone, Default)]
pub(crate) struct Unsaved {
    pub(crate) settings: bool,
    pub(crate) owed: bool,
    pub(crate) keyholes: bool,
    /// How many keys the store had besides its newest, when every file was last marked to follow that.
    pub(crate) older_keys: usize,
    /// The files of an act that is in doubt. They go with whatever is written next.
    pub(crate) doubted: BTreeSet<File>,
    /// The file that says that this desk has just come from a backup is still there.
    pub(crate) restored: bool,
    /// Some twins may have been emptied to make room.
    pub(crate) twins: bool,
    pub(crate) failing: bool,
}

impl Desk {
    /// Does an act whole, or not at all. The act has no disk, changes keys only in the settings,
    /// and leaves its words for the mailbox in `untold`.
    pub(crate) fn commit<T>(
        &mut self,
        io: &mut Io,
        act: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.settings.take_keys_of(&self.inbox);
        let before = (self.settings.clone(), self.owed.clone(), self.vault.0.clone());
        let (mut earlier, untold) = (self.unsaved.clone(), self.untold.len());
        self.unsaved.flags().into_iter().for_each(|(_, flag)| *flag = false);
        self.store.begin();
        let outcome = act(self).and_then(|value| {
            if before.0.keys.is_on_trial() && !self.settings.keys.is_on_trial() {
                self.expire_forgotten_replies();
            }
            let pages = self.store.touched().map(File::Page);
            let files = BTreeSet::from_iter(self.unsaved.files().into_iter().chain(pages));
            earlier.files().into_iter().for_each(|file| self.unsaved.set(file, true));
            if files.is_empty() {
                return Ok(Ok(value));
            }
            self.swept = None;
            match self.write(files, io) {
                Err(Failure::Refused(error)) => Err(Error::Unsaved(error)),
                Err(Failure::InDoubt(error)) => Ok(Err(Error::InDoubt(error))),
                Err(Failure::Unfinished(_)) | Ok(()) => Ok(Ok(value)),
            }
        });
        self.store.end(outcome.is_ok());
        if outcome.is_ok() {
            self.settings.give_keys_to(&mut self.inbox);
            self.tell_mailbox();
        } else {
            ((self.settings, self.owed, self.vault.0), self.unsaved) = (before, earlier);
            self.untold.truncate(untold);
        }
        outcome?
    }

    /// For an act that a full disk must not stop, since it makes room or lets someone in to make it.
    pub(crate) fn commit_from_reserve<T>(
        &mut self,
        io: &mut Io,
        act: impl Fn(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (mut result, mut has_freed) = (self.commit(io, &act), false);
        for make_room in [reserve::free, reserve::borrow_twins] {
            if let Err(Error::Unsaved(lanternwire_store::Error::Disk { cause, .. })) = &result
                && matches!(cause.kind(), StorageFull | QuotaExceeded)
                && make_room(io.disk)
            {
                (result, has_freed) = (self.commit(io, &act), true);
            }
        }
        if has_freed {
            // A file that is still to be replaced may hold what has been erased.
            self.unsaved.twins = !self.files.is_tidy() || !reserve::return_twins(io.disk);
            reserve::fill(io.disk);
        }
        result
    }

    /// Writes the facts that are only in memory.
    pub(crate) fn save(&mut self, io: &mut Io) -> Result<(), Error> {
        if self.unsaved.failing {
            // Before tips take whatever room there is again.
            reserve::fill(io.disk);
        }
        let result = self.write_each(io);
        self.unsaved.failing = result.is_err();
        if self.unsaved.twins && result.is_ok() {
            self.unsaved.twins = !reserve::return_twins(io.disk);
        }
        result.map_err(
            |(Failure::Refused(why) | Failure::InDoubt(why) | Failure::Unfinished(why))| {
                Error::Unsaved(why)
            },
        )
    }

    /// One file at a time, which needs the least room.
    fn write_each(&mut self, io: &mut Io) -> Result<(), Failure> {
        self.write(BTreeSet::new(), io)?;
        if std::mem::replace(&mut self.unsaved.older_keys, self.vault.0.len() - 1)
            < self.vault.0.len() - 1
        {
            self.store.touch_all();
            (self.unsaved.settings, self.unsaved.owed) = (true, true);
        }
        let pages = Vec::from_iter(self.store.unsaved().map(File::Page));
        for file in self.unsaved.files().into_iter().chain(pages) {
            self.write([file].into(), io)?;
        }
        if self.unsaved.restored {
            snapshot::remove(io.disk, backup::RESTORED).map_err(Failure::Refused)?;
            self.unsaved.restored = false;
        }
        // No file needs an older key any more.
        let older = self.vault.0.split_off(1);
        if !older.is_empty() {
            self.write([File::Staff].into(), io).inspect_err(|_| self.vault.0.extend(older))?;
            self.unsaved.older_keys = 0;
        }
        Ok(())
    }

    /// Replaces these files from memory, in one step.
    fn write(&mut self, mut files: BTreeSet<File>, io: &mut Io) -> Result<(), Failure> {
        files.extend(
            self.unsaved.doubted.iter().copied().chain(self.store.renamed().map(File::Page)),
        );
        let (vault, settings, owed, store) = (&self.vault, &self.settings, &self.owed, &self.store);
        let draft = |file: File, draft: &str, io: &mut Io| {
            let sealed = match file {
                File::Staff => {
                    let keyholes = Keyholes::seal(&settings.staff, &vault.0, io.rng);
                    return snapshot::overwrite(io.disk, draft, KEYHOLES.version, &keyholes)
                        .map(|()| true);
                }
                File::Settings => vault.seal(&file.name(), settings, io),
                File::Owed => vault.seal(&file.name(), owed, io),
                File::Page(page) => match store.page(page) {
                    Some(threads) => vault.seal(&file.name(), threads, io),
                    None => return Ok(false),
                },
            };
            snapshot::overwrite(io.disk, draft, VERSION, &sealed).map(|()| true)
        };
        let result = self.files.replace(&files, io, draft);
        match result {
            Err(Failure::Refused(_)) => {}
            Err(Failure::InDoubt(_)) => self.unsaved.doubted = files,
            // They stay unsaved, so that the next poll sees to their twins.
            Err(Failure::Unfinished(_)) => self.unsaved.doubted.clear(),
            Ok(()) => {
                self.unsaved.doubted.clear();
                for file in files {
                    match file {
                        File::Page(page) => self.store.note_saved(page),
                        _ => self.unsaved.set(file, false),
                    }
                }
            }
        }
        result
    }
}

impl Unsaved {
    fn flags(&mut self) -> [(File, &mut bool); 3] {
        let Self { keyholes, settings, owed, .. } = self;
        [(File::Staff, keyholes), (File::Settings, settings), (File::Owed, owed)]
    }

    fn files(&mut self) -> Vec<File> {
        self.flags().into_iter().filter_map(|(file, flag)| flag.then_some(file)).collect()
    }

    fn set(&mut self, file: File, is_unsaved: bool) {
        self.flags().into_iter().filter(|(one, _)| *one == file).for_each(|it| *it.1 = is_unsaved);
    }
}
