//! What each address has lately downloaded from a server whose bytes are rationed.
//!
//! An address may take a little whatever happens. Past that, the heavy ones share a pool, and each
//! may hold no more of it than is still free. So one gets half of it, and none shuts out the next.

use lanternwire_machine::{Duration, Origin, Steady};

/// Addresses are counted in this many groups, by their keyed hashes, so that memory is bounded.
const GROUPS: usize = 4096;

/// Every tab is halved this often. The pool is a day's bytes over this many, so heavy addresses
/// together take at most a quarter of them in a day.
const HALF_LIFE: Duration = Duration::from_hours(1);
const POOLS_A_DAY: u64 = 48;

/// What any address may take: a 64th of the pool, or this much, which holds a directory and its keys.
const LEAST_FREE: u64 = 1 << 20;

pub struct Tabs {
    pool: u64,
    free: u64,
    tabs: Vec<u64>,
    /// How much of the pool is taken.
    taken: u64,
    halves_at: Steady,
}

impl Tabs {
    pub fn new(daily_bytes: u64, now: Steady) -> Self {
        let pool = daily_bytes / POOLS_A_DAY;
        let (free, tabs) = (LEAST_FREE.max(pool / 64), vec![0; GROUPS]);
        Self { pool, free, tabs, taken: 0, halves_at: now + HALF_LIFE }
    }

    pub fn may_serve(&mut self, origin: Origin, now: Steady) -> bool {
        if now >= self.halves_at {
            self.halves_at = now + HALF_LIFE;
            self.tabs.iter_mut().for_each(|tab| *tab /= 2);
            self.taken = self.tabs.iter().map(|tab| tab.saturating_sub(self.free)).sum();
        }
        let over = self.tabs[group(origin)].saturating_sub(self.free);
        over <= self.pool.saturating_sub(self.taken)
    }

    pub fn charge(&mut self, origin: Origin, bytes: u64) {
        let tab = &mut self.tabs[group(origin)];
        self.taken += (*tab + bytes).saturating_sub(self.free.max(*tab));
        *tab += bytes;
    }
}

fn group(origin: Origin) -> usize {
    origin.0 as usize % GROUPS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_of_floods_takes_about_a_quarter_of_the_ration_and_a_newcomer_is_always_served() {
        let (daily, mut sent) = (32_000_000_000, 0);
        let mut tabs = Tabs::new(daily, Steady::default());
        for minute in 0..24 * 60 {
            let now = Steady::default() + Duration::from_mins(minute);
            for flooder in (0..4).map(Origin) {
                while tabs.may_serve(flooder, now) {
                    tabs.charge(flooder, 100_000);
                    sent += 100_000;
                }
            }
            assert!(tabs.may_serve(Origin(9), now));
        }
        assert!((daily / 8..daily * 3 / 10).contains(&sent), "{sent}");
    }
}
