//! The tables from which a replica answers tags: each writer's last edition, one to a file.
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
    /// The highest first. None covers another.
    held: Vec<Arc<Whole>>,
    /// What each writer's file holds.
    saved: BTreeMap<u64, Arc<Whole>>,
    saving: Option<Task<Result<Arc<Whole>, Error>>>,
    /// When a save last failed, until one works.
    failed: Option<Steady>,
    /// Rises with every change to the list.
    pub(crate) version: u64,
    /// A table that had been saved was found damaged.
    pub(crate) opened_short: bool,
}

impl Tables {
    /// A damaged table is dropped, and comes again from a peer or the desk.
    pub(crate) fn open(disk: &mut dyn Disk) -> Result<Self, Error> {
        let mut tables = Self::default();
        for file in disk.list().map_err(disk_error)?.iter().filter(|it| it.starts_with(PREFIX)) {
            let whole = snapshot::salvage::<Whole>(disk, file, 1)?.map(Arc::new);
            match whole.filter(|whole| *file == file_of(writer(whole))) {
                Some(whole) => {
                    tables.saved.insert(writer(&whole), whole.clone());
                    tables.keep(whole);
                }
                None => {
                    // A save that was cut short leaves a file with a longer name.
                    tables.opened_short |= file.len() == file_of(0).len();
                    disk.remove(file).ok();
                }
            }
        }
        Ok(tables)
    }

    pub(crate) fn answer(&self, tag: Tag) -> Answer {
        let mut desks = self.held.chunk_by(is_one_desks);
        // Between several former desks the tag chooses blindly, and its phone tries again.
        let back = match (tag.side(), desks.clone().count()) {
            (Side::Former, desks @ 2..) => 1 + usize::from(tag.0[0]) % (desks - 1),
            _ => 0,
        };
        let whole = desks.nth(back).map(|editions| &editions[0]);
        whole.map_or(Answer::Stored, |whole| Answer::Found(whole.table.look_up(tag)))
    }

    pub(crate) fn list(&self) -> Vec<Signed<Edition>> {
        self.saved.values().map(|whole| whole.signed.clone()).collect()
    }

    pub(crate) fn page(&self, name: MessageId, page: u32) -> Option<Bytes> {
        self.saved.values().find_map(|whole| whole.page(name, page))
    }

    pub(crate) fn lacks(&self, edition: &Edition) -> bool {
        let mut others = self.held.iter().map(|held| &held.signed.body);
        let is_later = |held: &&Edition| held.desk == edition.desk && held.rank() > edition.rank();
        others.clone().filter(is_later).count() < Edition::MOST
            && !others.any(|held| held.covers(edition))
    }

    /// Whether it would answer its desk's tags, in place of any that is held.
    pub(crate) fn would_serve(&self, edition: &Edition) -> bool {
        let mut held = self.held.iter().map(|held| &held.signed.body);
        held.all(|held| held.desk != edition.desk || held.rank() < edition.rank())
    }

    /// Takes a checked edition.
    pub(crate) fn keep(&mut self, whole: Arc<Whole>) {
        if self.lacks(&whole.signed.body) {
            self.held.retain(|held| !whole.signed.body.covers(&held.signed.body));
            self.held.push(whole);
            self.held.sort_by_key(|held| std::cmp::Reverse(held.signed.body.rank()));
            let desks = self.held.chunk_by(is_one_desks);
            self.held =
                desks.flat_map(|editions| editions.iter().take(Edition::MOST)).cloned().collect();
        }
    }

    pub(crate) fn are_saved(&self) -> bool {
        self.unsaved().is_none()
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
                self.saved.insert(writer(&whole), whole);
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
                snapshot::save(disk, &file_of(writer(&whole)), 1, &*whole).map(|()| whole)
            }));
        }
        self.version > before
    }

    fn unsaved(&self) -> Option<&Arc<Whole>> {
        self.held.iter().find(|held| !self.saved.values().any(|it| Arc::ptr_eq(it, held)))
    }

    /// Erases what has expired, and what a saved edition has replaced.
    pub(crate) fn expire(&mut self, disk: &mut dyn Disk, params: &Params, now: Confirmed) {
        self.held.retain(|held| !held.signed.body.has_expired(params, now.round()));
        if self.saving.is_none() && self.unsaved().is_none() {
            let is_gone = |by: &u64, _: &mut _| {
                self.held.iter().all(|held| writer(held) != *by)
                    && disk.remove(&file_of(*by)).is_ok()
            };
            self.version += self.saved.extract_if(.., is_gone).count() as u64;
            self.failed = None;
        }
    }
}

fn is_one_desks(one: &Arc<Whole>, other: &Arc<Whole>) -> bool {
    one.signed.body.desk == other.signed.body.desk
}

fn writer(whole: &Whole) -> u64 {
    whole.signed.body.heading.name.writer
}

fn file_of(writer: u64) -> String {
    format!("{PREFIX}{writer:016x}")
}
