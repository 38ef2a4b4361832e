//! The one rate limiter, alone or in front of a fair queue.

use std::time::Duration;

use crate::{FairQueue, Steady};

/// So many units a second. A spender may overdraw, and then waits until the debt is repaid.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    per_second: u64,
    /// How much unspent time may be saved up.
    burst: Duration,
    /// When all that has been spent is repaid.
    repaid: Steady,
}

/// A fair queue that is served no faster than its rate. The server spends what each item cost.
pub struct Metered<K, T> {
    pub queue: FairQueue<K, T>,
    pub rate: Rate,
}

impl Rate {
    pub const fn new(per_second: u64, burst: Duration) -> Self {
        Self { per_second, burst, repaid: Steady(Duration::ZERO) }
    }

    /// Changes the pace of later spending. A debt keeps its length in time.
    pub fn set_per_second(&mut self, per_second: u64) {
        self.per_second = per_second;
    }

    /// How long it is until more may be spent. Zero if it may now.
    pub fn wait(&self, now: Steady) -> Duration {
        self.repaid - (now + self.burst)
    }

    pub fn has_room(&self, now: Steady) -> bool {
        self.wait(now).is_zero()
    }

    /// Whether it is as good as new, so that its holder may forget it.
    pub fn is_repaid(&self, now: Steady) -> bool {
        self.repaid <= now
    }

    pub fn spend(&mut self, units: usize, now: Steady) {
        let nanos = (units as u64).saturating_mul(1_000_000_000) / self.per_second;
        self.repaid = self.repaid.max(now) + Duration::from_nanos(nanos);
    }
}

impl<K: Ord + Copy, T> Metered<K, T> {
    /// The next item, if the rate has room.
    pub fn pop(&mut self, now: Steady) -> Option<T> {
        self.rate.has_room(now).then(|| self.queue.pop(|_| true))?.map(|(_, item)| item)
    }

    /// How long it is until [`Self::pop`] gives an item, if no more come.
    pub fn wait(&self, now: Steady) -> Duration {
        if self.queue.is_empty() { Duration::MAX } else { self.rate.wait(now) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_debt_is_waited_out_and_idleness_saves_up_only_the_burst() {
        let at = |ms| Steady(Duration::from_millis(ms));
        let rate = Rate::new(1000, Duration::from_millis(100));
        let mut metered = Metered { queue: FairQueue::new(8, 8), rate };
        assert_eq!(metered.wait(at(5000)), Duration::MAX);
        (0..2).for_each(|item| assert_eq!(metered.queue.push('a', item), None));
        assert_eq!(metered.pop(at(5000)), Some(0));
        metered.rate.spend(600, at(5000));
        assert_eq!(metered.wait(at(5000)), Duration::from_millis(500));
        assert_eq!((metered.pop(at(5499)), metered.pop(at(5500))), (None, Some(1)));
    }
}
