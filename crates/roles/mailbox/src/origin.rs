//! When a replica last began on an empty or an old disk, or found its mail damaged. What it had
//! confirmed before then may be gone from it.
//!
//! Its peers fill it again, so what it holds doesn't show the loss, and its desk has to be told.

use lanternwire_machine::Disk;
use lanternwire_protocol::Round;
use lanternwire_store::snapshot;

const FILE: &str = "origin";

pub(crate) struct Origin {
    /// `None` until the replica has been told the time.
    pub(crate) round: Option<Round>,
    pub(crate) is_saved: bool,
}

impl Origin {
    /// A file that is damaged or missing may have told of a loss, and so counts as one. But a disk
    /// that `is_inherited` from an earlier release need never have had the file.
    pub(crate) fn open(disk: &mut dyn Disk, is_inherited: bool) -> Self {
        let mut origin = match snapshot::load(disk, FILE, 1) {
            Ok(Some(round)) => Self { round, is_saved: true },
            Ok(None) => Self { round: is_inherited.then_some(Round(0)), is_saved: false },
            Err(_) => Self { round: None, is_saved: false },
        };
        origin.save(disk);
        origin
    }

    /// Call it when a record may have been lost.
    pub(crate) fn note_loss(&mut self, disk: &mut dyn Disk) {
        *self = Self { round: None, is_saved: false };
        self.save(disk);
    }

    pub(crate) fn note_time(&mut self, now: Round, disk: &mut dyn Disk) {
        if self.round.is_none() {
            *self = Self { round: Some(now), is_saved: false };
            self.save(disk);
        }
    }

    /// Call it now and then, in case the disk has refused it.
    pub(crate) fn save(&mut self, disk: &mut dyn Disk) {
        self.is_saved = self.is_saved || snapshot::save(disk, FILE, 1, &self.round).is_ok();
    }
}
