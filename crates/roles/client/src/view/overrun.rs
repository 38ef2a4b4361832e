//! How long the newest directory's epoch has outlived its term, by the witnesses' word.
//!
//! A phone dates everything by that directory, and without a quorum no later one comes. It counts
//! only whole terms, so that its disk dates its last visit no better than a new directory would.

use lanternwire_follower::Confirmed;
use lanternwire_machine::Disk;
use lanternwire_protocol::{Consensus, Digest, Roster, Round};
use lanternwire_store::snapshot;

const FILE: &str = "overrun";
const VERSION: u16 = 1;

pub struct Overrun {
    /// The digest of a directory, and the rounds by which it has overrun.
    counted: Option<(Digest, u64)>,
    /// The latest round in which witnesses have said that no later epoch had started.
    heard: Round,
}

impl Overrun {
    pub fn open(disk: &mut dyn Disk) -> Result<Self, lanternwire_store::Error> {
        Ok(Self { counted: snapshot::salvage(disk, FILE, VERSION)?, heard: Round(0) })
    }

    /// The directory's date, moved on by its overrun or by the `awake` rounds since it was taken.
    pub fn date(&self, newest: &Roster, awake: u64) -> Confirmed {
        Confirmed::by_directory(newest).later(self.rounds(newest).max(awake))
    }

    fn rounds(&self, newest: &Roster) -> u64 {
        self.counted.filter(|(digest, _)| *digest == newest.digest()).map_or(0, |it| it.1)
    }

    pub fn hear(&mut self, news: &Consensus, newest: &Roster) {
        if news.epoch() == newest.epoch {
            self.heard = self.heard.max(Round(news.time_ms() / newest.params.round_ms));
        }
    }

    /// Counts what has been heard, as far as a trusted clock's `round` bears it out.
    pub fn count(&mut self, newest: &Roster, round: Round, disk: &mut dyn Disk) {
        let late = self.heard.min(round).0.saturating_sub(newest.due().0);
        let rounds = late - late % newest.term_rounds();
        if rounds > self.rounds(newest) {
            let counted = self.counted.insert((newest.digest(), rounds));
            // On a full disk it is counted again after the next start.
            let _ = snapshot::save(disk, FILE, VERSION, counted);
        }
    }

    /// For a new directory.
    pub fn end(&mut self, disk: &mut dyn Disk) {
        self.heard = Round(0);
        if self.counted.take().is_some() {
            // One that stays names another directory.
            let _ = snapshot::remove(disk, FILE);
        }
    }
}
