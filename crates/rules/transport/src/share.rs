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
    /// Those of them that are idle until their callers' next slots.
    pub kept: usize,
    pub bytes: usize,
}

impl Load {
    /// A whole `share_of`.
    const FULL: u64 = 1 << 24;

    /// From here on, the machine is asked not to hold requests.
    pub fn is_crowded(&self, limit: &Self) -> bool {
        !Self { connections: self.connections - self.kept, ..*self }.may_keep(limit)
    }

    /// Kept calls take only the room that others leave.
    pub fn may_keep(&self, limit: &Self) -> bool {
        self.share_of(limit) <= Self::FULL * 3 / 4
    }

    pub fn is_over(&self, limit: &Self) -> bool {
        self.share_of(limit) > Self::FULL
    }

    /// The largest part of any limit that this takes.
    fn share_of(&self, limit: &Self) -> u64 {
        let part = |used: usize, limit: usize| used as u64 * Self::FULL / limit.max(1) as u64;
        part(self.connections, limit.connections).max(part(self.bytes, limit.bytes))
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Self) {
        self.connections += other.connections;
        self.kept += other.kept;
        self.bytes += other.bytes;
    }
}

impl SubAssign for Load {
    fn sub_assign(&mut self, other: Self) {
        self.connections -= other.connections;
        self.kept -= other.kept;
        self.bytes -= other.bytes;
    }
}

/// One connection's claim to stay.
pub struct Holder<K> {
    pub connection: K,
    pub origin: Origin,
    pub load: Load,
    /// Whether the machine holds a request of its.
    pub is_asking: bool,
    pub since: Awake,
}

/// The connections to close when a port holds `total`. That frees a sixteenth of the room at
/// once, so that the ranking is seldom needed.
///
/// Kept calls go first if it is short of connections, and otherwise stay, since they hold no bytes.
/// Each other is ranked by what its address holds up to and including it, counting those with an
/// open request first, so an address's first connection outlasts every other address's second.
/// Among equals, the one that has asked for nothing goes first, and then the older.
pub fn to_shed<K>(mut holders: Vec<Holder<K>>, mut total: Load, limit: &Load) -> Vec<K> {
    const EASED: u64 = Load::FULL * 15 / 16;
    let lacks_connections = Load { bytes: 0, ..total }.share_of(limit) > EASED;
    holders.retain(|one| one.load.kept == 0 || lacks_connections);
    holders.sort_by_key(|one| (one.load.kept, !one.is_asking, std::cmp::Reverse(one.since)));
    let mut held = HashMap::<Origin, Load>::new();
    let mut ranked: Vec<_> = (0..)
        .zip(holders)
        .map(|(place, holder)| {
            let load = held.entry(holder.origin).or_default();
            *load += holder.load;
            ((holder.load.kept, load.share_of(limit), place), holder)
        })
        .collect();
    ranked.sort_unstable_by_key(|(rank, _)| *rank);
    let mut shed = Vec::new();
    while total.share_of(limit) > EASED
        && let Some((_, holder)) = ranked.pop()
    {
        total -= holder.load;
        shed.push(holder.connection);
    }
    shed
}
