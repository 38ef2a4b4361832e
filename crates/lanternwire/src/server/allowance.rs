//! A relay's monthly bandwidth, spent a day at a time.
//!
//! Slowing a relay down would cost it links. So it runs at full speed until the day's part is
//! spent, and then drains until the next day. Each relay's day begins at an hour drawn from its
//! id, so that capped relays don't all leave together.

use std::num::NonZeroU32;
use std::time::Duration;

use lanternwire_machine::{Disk, NodeId, Wall};
use lanternwire_store::snapshot;

const FILE: &str = "allowance";
const DAY: u64 = 24 * 60 * 60;

/// A crash forgets less than this fraction of a day's part.
const SAVES_A_DAY: u64 = 200;

pub struct Allowance {
    daily: u64,
    offset: Duration,
    day: u64,
    spent: u64,
    saved: u64,
    /// The driver's counter when last seen.
    counted: u64,
}

impl Allowance {
    pub fn open(gb_per_month: NonZeroU32, relay: NodeId, disk: &mut dyn Disk) -> Self {
        let stored = snapshot::load(disk, FILE, 1).inspect_err(|error| tracing::warn!("{error}"));
        let (day, spent) = stored.ok().flatten().unwrap_or_default();
        let offset = Duration::from_secs(u64::from(relay.0[0]) * DAY / 256);
        let daily = u64::from(gb_per_month.get()) * 1_000_000_000 / 31;
        Self { daily, offset, day, spent, saved: spent, counted: 0 }
    }

    /// Takes the bytes sent since the process started, and says whether today's are spent.
    pub fn is_spent(&mut self, sent: u64, wall: Wall, disk: &mut dyn Disk) -> bool {
        let today = (wall + self.offset).0.as_secs() / DAY;
        self.spent += sent - std::mem::replace(&mut self.counted, sent);
        if std::mem::replace(&mut self.day, today) != today {
            // What a drain overspent comes out of the new day.
            self.spent = self.spent.saturating_sub(self.daily);
        }
        if self.spent.abs_diff(self.saved) > self.daily / SAVES_A_DAY {
            match snapshot::save(disk, FILE, 1, &(self.day, self.spent)) {
                Ok(()) => self.saved = self.spent,
                Err(error) => tracing::warn!("{error}"),
            }
        }
        self.spent >= self.daily
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_days_part_is_spent_once_across_restarts_and_comes_back_the_next_day() {
        const GB: u64 = 1_000_000_000;
        let disk = &mut lanternwire_store::MemoryDisk::default();
        let open =
            |disk: &mut dyn Disk| Allowance::open(62.try_into().unwrap(), NodeId([0; 32]), disk);
        let hour = |n: u64| Wall(Duration::from_secs(n * 3600));
        assert!(!open(disk).is_spent(GB, hour(1), disk));
        let mut restarted = open(disk);
        assert!(!restarted.is_spent(GB - 1, hour(2), disk));
        assert!(restarted.is_spent(GB + GB / 2, hour(23), disk));
        assert!(!restarted.is_spent(GB + GB / 2, hour(24), disk));
        assert!(restarted.is_spent(3 * GB, hour(25), disk));
    }
}
