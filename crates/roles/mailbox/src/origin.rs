//! When a replica last began on an empty or an old disk, or found its mail damaged. What it had
//! confirmed before then may be gone from it.
//!
//! Its peers fill it again, so what it holds doesn't show the loss, and its desk has to be told.

use lanternwire_machine::Disk;
use lanternwire_post::talk::Loss;
use lanternwire_protocol::Round;
use lanternwire_store::snapshot;

const FILE: &str = "origin";

/// It is there from a loss until both peers have been copied.
const REFILLING: &str = "refilling";

pub(crate) struct Origin {
    /// `None` until the replica has been told the time.
    pub(crate) round: Option<Round>,
    pub(crate) is_saved: bool,
    pub(crate) loss: Loss,
}

impl Origin {
    /// A file that is damaged or missing may have told of a loss, and so counts as one. But a disk
    /// that `is_inherited` from an earlier release need never have had the file.
    pub(crate) fn open(disk: &mut dyn Disk, is_inherited: bool) -> Self {
        let (round, is_saved) = match snapshot::load(disk, FILE, 1) {
            Ok(Some(round)) => (round, true),
            Ok(None) => (is_inherited.then_some(Round(0)), false),
            Err(_) => (None, false),
        };
        let is_refilled = round.is_some() && matches!(disk.size(REFILLING), Ok(None));
        let loss = if is_refilled { Loss::None } else { Loss::Disk };
        let mut origin = Self { round, is_saved, loss };
        origin.save(disk);
        origin
    }

    /// Call it when a record may have been lost.
    pub(crate) fn note_loss(&mut self, loss: Loss, disk: &mut dyn Disk) {
        *self = Self { round: None, is_saved: false, loss: self.loss.max(loss) };
        self.save(disk);
    }

    /// Returns whether that is news.
    pub(crate) fn note_refilled(&mut self, disk: &mut dyn Disk) -> bool {
        let is_news = self.loss != Loss::None && disk.remove(REFILLING).is_ok();
        if is_news {
            self.loss = Loss::None;
        }
        is_news
    }

    pub(crate) fn note_time(&mut self, now: Round, disk: &mut dyn Disk) {
        if self.round.is_none() {
            (self.round, self.is_saved) = (Some(now), false);
            self.save(disk);
        }
    }

    /// Call it now and then, in case the disk has refused it.
    pub(crate) fn save(&mut self, disk: &mut dyn Disk) {
        self.is_saved = self.is_saved
            || (self.loss == Loss::None || snapshot::save(disk, REFILLING, 1, &()).is_ok())
                && snapshot::save(disk, FILE, 1, &self.round).is_ok();
    }
}
