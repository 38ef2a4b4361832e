//! Traces that wait while the network is overloaded.
//!
//! The lab traces every try that had no answer, where a real phone does so only when its source asks. Each
//! trace downloads its batch's lists, and that must not keep an overload going. None is dropped, and a
//! verdict that comes late for having waited is still late.

use std::collections::BTreeMap;

use lanternwire_machine::{Duration, Steady};

/// A share of phones that gives up this many packets within a round is in an overload, for two more.
const GIVEN_UP: u32 = 200;

pub struct Deferred<B, T> {
    round: Duration,
    /// By batch, since one download serves all of a batch's tries.
    waiting: BTreeMap<B, Vec<T>>,
    /// The packets given up in the round that ends then.
    given_up: (u32, Steady),
    overloaded_until: Steady,
    next: Steady,
}

impl<B: Ord, T> Deferred<B, T> {
    pub fn new(round: Duration) -> Self {
        let (waiting, given_up, overloaded_until, next) = Default::default();
        Self { round, waiting, given_up, overloaded_until, next }
    }

    pub fn note_given_up(&mut self, now: Steady) {
        let (count, until) = self.given_up;
        self.given_up = if now < until { (count + 1, until) } else { (1, now + self.round) };
        if self.given_up.0 >= GIVEN_UP {
            self.overloaded_until = now + 2 * self.round;
        }
    }

    /// Gives it back if it need not wait.
    pub fn offer(&mut self, batch: B, trace: T, now: Steady) -> Option<T> {
        if now >= self.overloaded_until {
            return Some(trace);
        }
        self.hold(batch, trace);
        None
    }

    /// For a try whose wake has ended. It always waits its turn, since a surge leaves thousands a second.
    pub fn hold(&mut self, batch: B, trace: T) {
        self.waiting.entry(batch).or_default().push(trace);
    }

    /// Two batches go in a round, and four once the overload is over.
    pub fn due(&mut self, now: Steady) -> Vec<T> {
        let first = if now >= self.next { self.waiting.pop_first() } else { None };
        let Some((_, traces)) = first else { return Vec::new() };
        self.next = now + self.round / if now < self.overloaded_until { 2 } else { 4 };
        traces
    }

    pub fn count(&self) -> usize {
        self.waiting.values().map(Vec::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn traces_wait_only_in_an_overload_and_then_all_go_a_batch_at_a_time() {
        let at = |seconds| Steady(Duration::from_secs(seconds));
        let mut deferred = Deferred::new(Duration::from_secs(4));
        (1..GIVEN_UP).for_each(|_| deferred.note_given_up(at(0)));
        assert_eq!(deferred.offer(0, 0, at(0)), Some(0));
        deferred.note_given_up(at(0));
        assert!((0..12).all(|trace| deferred.offer(trace % 6, trace, at(0)).is_none()));
        let gone = Vec::from_iter((0..11).map(|second| deferred.due(at(second)).len()));
        assert_eq!((gone, deferred.count()), (vec![2, 0, 2, 0, 2, 0, 2, 0, 2, 2, 0], 0));
        assert_eq!(deferred.offer(0, 0, at(8)), Some(0));
    }
}
