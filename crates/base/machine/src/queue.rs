//! A bounded queue that its senders share fairly.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Senders take turns. When the queue is full a newcomer displaces the newest item of whoever
/// holds the most, so nobody can keep another out by sending more.
pub struct FairQueue<K, T> {
    lanes: BTreeMap<K, VecDeque<T>>,
    turns: VecDeque<K>,
    /// The lanes that have several items, by length. A full queue can't afford to look through them all.
    long: BTreeSet<(usize, K)>,
    len: usize,
    most: usize,
    most_each: usize,
}

impl<K: Ord + Copy, T> FairQueue<K, T> {
    /// A queue of `most` items, and at most `most_each` of one sender's.
    pub fn new(most: usize, most_each: usize) -> Self {
        let (lanes, turns, long) = Default::default();
        Self { lanes, turns, long, len: 0, most, most_each }
    }

    /// Returns the item that had to go, which may be the new one.
    pub fn push(&mut self, sender: K, item: T) -> Option<T> {
        let own = self.lanes.get(&sender).map_or(0, VecDeque::len);
        if own >= self.most_each {
            return Some(item);
        }
        let mut displaced = None;
        if self.len == self.most {
            let longest = self.long.last().filter(|(len, _)| *len > own + 1);
            let Some(&(len, heaviest)) = longest else { return Some(item) };
            displaced = self.lanes.get_mut(&heaviest).and_then(VecDeque::pop_back);
            self.count(heaviest, len, len - 1);
        }
        if own == 0 {
            self.turns.push_back(sender);
        }
        self.lanes.entry(sender).or_default().push_back(item);
        self.count(sender, own, own + 1);
        displaced
    }

    /// Notes that a lane's length has changed.
    fn count(&mut self, sender: K, from: usize, to: usize) {
        self.len = self.len + to - from;
        self.long.remove(&(from, sender));
        self.long.extend((to > 1).then_some((to, sender)));
    }

    pub fn holds(&self, sender: &K, item: &T) -> bool
    where
        T: PartialEq,
    {
        self.lanes.get(sender).is_some_and(|lane| lane.contains(item))
    }

    /// The oldest item of the first sender in line that `may` be served now.
    pub fn pop(&mut self, may: impl Fn(&K) -> bool) -> Option<(K, T)> {
        let sender = self.turns.remove(self.turns.iter().position(may)?)?;
        let lane = self.lanes.get_mut(&sender)?;
        let item = lane.pop_front()?;
        let left = lane.len();
        if left == 0 {
            self.lanes.remove(&sender);
        } else {
            self.turns.push_back(sender);
        }
        self.count(sender, left + 1, left);
        Some((sender, item))
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain(mut queue: FairQueue<char, u32>) -> Vec<(char, u32)> {
        std::iter::from_fn(|| queue.pop(|_| true)).collect()
    }

    #[test]
    fn a_greedy_sender_neither_fills_the_queue_nor_goes_twice_running() {
        let mut queue = FairQueue::new(4, 3);
        assert_eq!((0..10).filter(|item| queue.push('a', *item).is_none()).count(), 3);
        assert_eq!(queue.push('b', 7), None);
        assert_eq!(drain(queue), [('a', 0), ('b', 7), ('a', 1), ('a', 2)]);
    }

    #[test]
    fn a_flood_neither_keeps_a_newcomer_out_nor_makes_it_wait() {
        let mut queue = FairQueue::new(4, 4);
        assert_eq!((0..100).filter(|item| queue.push('a', *item).is_some()).count(), 96);
        assert_eq!(queue.push('b', 1000), Some(3));
        assert_eq!(drain(queue), [('a', 0), ('b', 1000), ('a', 1), ('a', 2)]);
    }
}
