//! Who gives way when the public port is full.
//!
//! There is no fixed cap for an address, because thousands of honest phones can sit behind one.
//! Instead, under pressure, the addresses that hold the most lose connections first.

use std::collections::HashMap;
use std::ops::{AddAssign, SubAssign};

use lanternwire_machine::{Awake, Origin};

/// An amount of each thing that the public can use up.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub connections: usize,
    pub requests: usize,
    pub bytes: usize,
}

impl Load {
    /// A whole [`Load::share_of`].
    pub const FULL: u64 = 1 << 24;

    /// The largest part of any limit that this takes.
    pub fn share_of(&self, limit: &Self) -> u64 {
        let part = |used: usize, limit: usize| used as u64 * Self::FULL / limit.max(1) as u64;
        part(self.connections, limit.connections)
            .max(part(self.requests, limit.requests))
            .max(part(self.bytes, limit.bytes))
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Self) {
        self.connections += other.connections;
        self.requests += other.requests;
        self.bytes += other.bytes;
    }
}

impl SubAssign for Load {
    fn sub_assign(&mut self, other: Self) {
        self.connections -= other.connections;
        self.requests -= other.requests;
        self.bytes -= other.bytes;
    }
}

/// One connection's claim to stay.
pub struct Holder {
    pub slot: usize,
    pub origin: Origin,
    pub load: Load,
    pub since: Awake,
}

/// Orders connections from the first to close to the last.
///
/// Each is ranked by what its address holds up to and including it, counting those with an open
/// request first, so an address's first connection outlasts every other address's second. Among
/// equals, the one that has asked for nothing goes first, and then the older.
pub fn shedding_order(mut holders: Vec<Holder>, limit: &Load) -> Vec<usize> {
    holders.sort_by_key(|one| (one.load.requests == 0, std::cmp::Reverse(one.since)));
    let mut held = HashMap::<Origin, Load>::new();
    let mut ranked: Vec<_> = (0..)
        .zip(holders)
        .map(|(place, holder)| {
            let load = held.entry(holder.origin).or_default();
            *load += holder.load;
            (load.share_of(limit), place, holder.slot)
        })
        .collect();
    ranked.sort_unstable();
    ranked.into_iter().rev().map(|(_, _, slot)| slot).collect()
}
