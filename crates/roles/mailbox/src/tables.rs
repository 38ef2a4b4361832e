//! The tables from which a replica answers tags: the newest edition of each desk, one to a file.
//!
//! They are served from memory, so a failing disk hides no reply. Only those on the disk are listed.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternwire_follower::Confirmed;
use lanternwire_machine::{Bytes, Disk, Io, Steady, Task, Worker};
use lanternwire_message::{Answer, MessageId, Side, Tag};
use lanternwire_post::edition::{Edition, Whole};
use lanternwire_protocol::{Params, Signed};
use lanternwire_store::{Error, snapshot};

use crate::pools::disk_error;

const PREFIX: &str = "table-";

#[derive(Default)]
pub(crate) struct Tables {
    /// By [`Edition::desk`].
    held: BTreeMap<u32, Arc<Whole>>,
    /// What each file holds.
    saved: BTreeMap<u32, Arc<Whole>>,
    saving: Option<Task<Result<Arc<Whole>, Error>>>,
    /// When a save last failed, until one works.
    failed: Option<Steady>,
    /// Rises with every change to the list.
    pub(crate) version: u64,
}

impl Tables {
    /// A damaged table is dropped, and comes again from a peer or the desk.
    pub(crate) fn open(disk: &mut dyn Disk) -> Result<Self, Error> {
        let mut tables = Self::default();
        for file in disk.list().map_err(disk_error)?.iter().filter(|it| it.starts_with(PREFIX)) {
            let whole = snapshot::salvage::<Whole>(disk, file, 1)?.map(Arc::new);
            match whole.filter(|whole| *file == file_of(whole.signed.body.desk)) {
                Some(whole) => {
                    tables.saved.insert(whole.signed.body.desk, whole.clone());
                    tables.keep(whole);
                }
                None => _ = disk.remove(file),
            }
        }
        Ok(tables)
    }

    pub(crate) fn answer(&self, tag: Tag) -> Answer {
        // Between several former desks the tag chooses blindly, and its phone tries again.
        let back = match (tag.side(), self.held.len()) {
            (Side::Former, held @ 2..) => 1 + usize::from(tag.0[0]) % (held - 1),
            _ => 0,
        };
        let whole = self.held.values().nth_back(back);
        whole.map_or(Answer::Stored, |whole| Answer::Found(whole.table.look_up(tag)))
    }

    pub(crate) fn list(&self) -> Vec<Signed<Edition>> {
        self.saved.values().map(|whole| whole.signed.clone()).collect()
    }

    pub(crate) fn page(&self, name: MessageId, page: u32) -> Option<Bytes> {
        self.saved.values().find_map(|whole| whole.page(name, page))
    }

    pub(crate) fn lacks(&self, edition: &Edition) -> bool {
        !self.held.values().any(|held| held.signed.body.covers(edition))
            && self.held.keys().filter(|desk| **desk > edition.desk).count() < Edition::MOST
    }

    /// Takes a checked edition.
    pub(crate) fn keep(&mut self, whole: Arc<Whole>) {
        let edition = &whole.signed.body;
        if self.lacks(edition) {
            self.held.retain(|_, held| !edition.covers(&held.signed.body));
            self.held.insert(edition.desk, whole);
            if self.held.len() > Edition::MOST {
                self.held.pop_first();
            }
        }
    }

    pub(crate) fn is_failing(&self) -> bool {
        self.failed.is_some()
    }

    /// Brings the disk up to date, and returns whether another edition is now on it. After a failure
    /// it tries once a round.
    pub(crate) fn save(&mut self, params: &Params, io: &mut Io) -> bool {
        let before = self.version;
        if let Some(result) = self.saving.as_mut().and_then(|task| task.take()) {
            let saved = result.map(|whole| {
                self.saved.insert(whole.signed.body.desk, whole);
                self.version += 1;
            });
            let has_worked = crate::note(&mut self.failed.is_some(), saved);
            (self.saving, self.failed) = (None, (!has_worked).then_some(io.now.steady));
        }
        if self.saving.is_none()
            && self.failed.is_none_or(|at| io.now.steady - at >= params.round())
            && let Some(whole) = self.unsaved().cloned()
        {
            let len = whole.table.rows.len() + whole.letters.len();
            self.saving = Some(io.spawn(Worker::Files, len, move |disk| {
                snapshot::save(disk, &file_of(whole.signed.body.desk), 1, &*whole).map(|()| whole)
            }));
        }
        self.version > before
    }

    fn unsaved(&self) -> Option<&Arc<Whole>> {
        self.held.values().rfind(|held| !self.saved.values().any(|it| Arc::ptr_eq(it, held)))
    }

    /// Erases what has expired, and what a saved edition has replaced.
    pub(crate) fn expire(&mut self, disk: &mut dyn Disk, params: &Params, now: Confirmed) {
        self.held.retain(|_, held| !held.signed.body.has_expired(params, now.round()));
        if self.saving.is_none() && self.unsaved().is_none() {
            let is_gone = |desk: &u32, _: &mut _| {
                !self.held.contains_key(desk) && disk.remove(&file_of(*desk)).is_ok()
            };
            self.version += self.saved.extract_if(.., is_gone).count() as u64;
            self.failed = None;
        }
    }
}

fn file_of(desk: u32) -> String {
    format!("{PREFIX}{desk}")
}
