//! A bounded queue that serves its askers in turn.

use std::collections::{BTreeMap, VecDeque};

pub struct FairQueue<K, T> {
    waiting: BTreeMap<K, VecDeque<T>>,
    turns: VecDeque<K>,
    len: usize,
    most: usize,
    most_each: usize,
}

impl<K: Ord + Copy, T> FairQueue<K, T> {
    pub fn new(most: usize, most_each: usize) -> Self {
        Self { waiting: BTreeMap::new(), turns: VecDeque::new(), len: 0, most, most_each }
    }

    /// Returns false, and drops the item, if the queue or the asker's share of it is full.
    pub fn push(&mut self, asker: K, item: T) -> bool {
        let held = self.waiting.get(&asker).map_or(0, VecDeque::len);
        if self.len >= self.most || held >= self.most_each {
            return false;
        }
        if held == 0 {
            self.turns.push_back(asker);
        }
        self.waiting.entry(asker).or_default().push_back(item);
        self.len += 1;
        true
    }

    pub fn holds(&self, asker: &K, item: &T) -> bool
    where
        T: PartialEq,
    {
        self.waiting.get(asker).is_some_and(|items| items.contains(item))
    }

    /// The oldest item of the first asker in line that `may` be served now.
    pub fn pop(&mut self, may: impl Fn(&K) -> bool) -> Option<(K, T)> {
        let asker = self.turns.remove(self.turns.iter().position(may)?)?;
        let items = self.waiting.get_mut(&asker)?;
        let item = items.pop_front()?;
        if items.is_empty() {
            self.waiting.remove(&asker);
        } else {
            self.turns.push_back(asker);
        }
        self.len -= 1;
        Some((asker, item))
    }

    pub fn len(&self) -> usize {
        self.len
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greedy_asker_neither_fills_the_queue_nor_goes_twice_running() {
        let mut queue = FairQueue::new(4, 3);
        let taken = (0..10).filter(|item| queue.push('a', *item)).count();
        assert_eq!(taken, 3);
        assert!(queue.push('b', 7));
        assert!(!queue.push('c', 8));
        let order: Vec<_> = std::iter::from_fn(|| queue.pop(|_| true)).collect();
        assert_eq!(order, [('a', 0), ('b', 7), ('a', 1), ('a', 2)]);
    }
}
