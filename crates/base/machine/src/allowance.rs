//! What each peer may cost between two renewals.

use std::collections::BTreeMap;

/// Keeps one peer from using up a node's time, or the share of any other peer. The holder renews
/// it, usually once a round, and must bound who may appear as a key.
#[derive(Clone, Debug)]
pub struct Allowance<K> {
    each: u64,
    spent: BTreeMap<K, u64>,
}

impl<K: Ord> Allowance<K> {
    pub const fn new(each: u64) -> Self {
        Self { each, spent: BTreeMap::new() }
    }

    pub fn has_room(&self, who: &K) -> bool {
        self.spent.get(who).copied().unwrap_or(0) < self.each
    }

    /// The last cost may overdraw.
    pub fn charge(&mut self, who: K, cost: u64) {
        let spent = self.spent.entry(who).or_default();
        *spent = spent.saturating_add(cost);
    }

    /// Charges `cost`, and says whether there was room before it.
    pub fn take(&mut self, who: K, cost: u64) -> bool {
        let had_room = self.has_room(&who);
        self.charge(who, cost);
        had_room
    }

    /// Renews one peer's.
    pub fn forgive(&mut self, who: &K) {
        self.spent.remove(who);
    }

    pub fn renew(&mut self) {
        self.spent.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_peer_spends_only_its_own_until_the_renewal() {
        let mut allowance = Allowance::new(3);
        assert_eq!((0..10).filter(|_| allowance.take('a', 1)).count(), 3);
        assert!(allowance.take('b', 100) && !allowance.has_room(&'b'));
        allowance.renew();
        assert!(allowance.has_room(&'a'));
    }
}
