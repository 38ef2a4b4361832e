//! A bounded queue that its senders share fairly.

use std::collections::{BTreeMap, VecDeque};

/// Senders take turns. When the queue is full a newcomer displaces the newest item of whoever
/// holds the most, so nobody can keep another out by sending more.
pub struct FairQueue<K, T> {
    lanes: BTreeMap<K, VecDeque<T>>,
    turns: VecDeque<K>,
    len: usize,
    capacity: usize,
}

impl<K: Ord + Copy, T> FairQueue<K, T> {
    pub fn new(capacity: usize) -> Self {
        Self { lanes: BTreeMap::new(), turns: VecDeque::new(), len: 0, capacity }
    }

    /// Returns the item that had to go, which may be the new one.
    pub fn push(&mut self, sender: K, item: T) -> Option<T> {
        let mut displaced = None;
        if self.len == self.capacity {
            let own = self.lanes.get(&sender).map_or(0, VecDeque::len);
            let longest = self.lanes.values_mut().max_by_key(|lane| lane.len());
            let Some(lane) = longest.filter(|lane| lane.len() > own + 1) else { return Some(item) };
            displaced = lane.pop_back();
            self.len -= 1;
        }
        let lane = self.lanes.entry(sender).or_default();
        if lane.is_empty() {
            self.turns.push_back(sender);
        }
        lane.push_back(item);
        self.len += 1;
        displaced
    }

    pub fn pop(&mut self) -> Option<T> {
        let sender = self.turns.pop_front()?;
        let lane = self.lanes.get_mut(&sender)?;
        let item = lane.pop_front();
        if lane.is_empty() {
            self.lanes.remove(&sender);
        } else {
            self.turns.push_back(sender);
        }
        self.len -= 1;
        item
    }

    pub fn len(&self) -> usize {
        self.len
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_neither_keeps_a_newcomer_out_nor_makes_it_wait() {
        let mut queue = FairQueue::new(4);
        let refused = (0..100).filter(|item| queue.push('a', *item).is_some()).count();
        assert_eq!(refused, 96);
        assert_eq!(queue.push('b', 1000), Some(3));
        assert_eq!(std::iter::from_fn(|| queue.pop()).collect::<Vec<_>>(), [0, 1000, 1, 2]);
        assert_eq!(queue.len(), 0);
    }
}
