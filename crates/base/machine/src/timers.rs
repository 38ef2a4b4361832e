//! Deadlines in order. They are never cancelled, so whoever sets one checks that it still matters.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use crate::Steady;

pub struct Timers<K>(BinaryHeap<Reverse<(Steady, K)>>);

impl<K: Ord> Default for Timers<K> {
    fn default() -> Self {
        Self(BinaryHeap::new())
    }
}

impl<K: Ord> Timers<K> {
    pub fn set(&mut self, at: Steady, key: K) {
        self.0.push(Reverse((at, key)));
    }

    pub fn pop(&mut self, now: Steady) -> Option<K> {
        let due = self.0.peek_mut().filter(|first| first.0.0 <= now)?;
        Some(PeekMut::pop(due).0.1)
    }

    pub fn wake(&self) -> Option<Steady> {
        self.0.peek().map(|first| first.0.0)
    }
}
