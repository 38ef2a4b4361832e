//! Whose requests give way when the public port is full. Each counts as a connection here.
//!
//! There is no fixed cap for an address, because thousands of honest phones can sit behind one.
//! Instead, under pressure, the addresses that hold the most lose connections first.

use std::collections::{HashMap, HashSet};
use std::ops::{AddAssign, SubAssign};

use lanternwire_machine::{Awake, Origin};

/// An amount of each thing that the public can use up.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub connections: usize,
    pub bytes: usize,
}

impl Load {
    /// A whole `share_of`.
    const FULL: u64 = 1 << 24;
    /// What shedding brings a port down to.
    const EASED: u64 = Self::FULL * 15 / 16;

    /// From here on, the machine is asked not to hold the requests of the [`Heaviest`].
    pub fn is_crowded(&self, limit: &Self) -> bool {
        self.share_of(limit) > Self::FULL * 3 / 4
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
        self.bytes += other.bytes;
    }
}

impl SubAssign for Load {
    fn sub_assign(&mut self, other: Self) {
        self.connections -= other.connections;
        self.bytes -= other.bytes;
    }
}

/// The addresses that have crowded a port: those that must hold less for it to have room.
#[derive(Debug, PartialEq, Eq)]
pub enum Heaviest {
    /// One connection from each would nearly fill it. Until then none is refused its first.
    All,
    These(HashSet<Origin>),
}

impl Heaviest {
    pub fn among(connections: impl Iterator<Item = (Origin, Load)>, limit: &Load) -> Self {
        let mut held = HashMap::<Origin, Load>::new();
        for (origin, load) in connections {
            *held.entry(origin).or_default() += load;
        }
        let mut singles = Load::default();
        held.extract_if(|_, load| load.connections == 1).for_each(|(_, load)| singles += load);
        // How many of an address's connections fit in a share of `level`. One always does.
        let fitting = |load: &Load, level: u64| {
            let all = load.connections as u64;
            (all * level / load.share_of(limit).max(1)).clamp(1, all) as usize
        };
        let total_at = |level| {
            let mut total = singles;
            for load in held.values() {
                let connections = fitting(load, level);
                let bytes = load.bytes * connections / load.connections;
                total += Load { connections, bytes };
            }
            total
        };
        if total_at(0).share_of(limit) > Load::EASED {
            return Self::All;
        }
        let is_crowded_at = |level| total_at(level).is_crowded(limit);
        let raise = |level, bit| if is_crowded_at(level | bit) { level } else { level | bit };
        let level = (0..Load::FULL.ilog2()).rev().map(|bit| 1 << bit).fold(0, raise);
        held.retain(|_, load| fitting(load, level) < load.connections);
        Self::These(held.into_keys().collect())
    }

    pub fn has(&self, origin: Origin) -> bool {
        match self {
            Self::All => true,
            Self::These(origins) => origins.contains(&origin),
        }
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
/// Each is ranked by what its address holds up to and including it, counting those with an
/// open request first, so an address's first connection outlasts every other address's second.
/// Among equals, the one that has asked for nothing goes first, and then the older.
pub fn to_shed<K>(mut holders: Vec<Holder<K>>, mut total: Load, limit: &Load) -> Vec<K> {
    holders.sort_by_key(|one| (!one.is_asking, std::cmp::Reverse(one.since)));
    let mut held = HashMap::<Origin, Load>::new();
    let mut ranked: Vec<_> = (0..)
        .zip(holders)
        .map(|(place, holder)| {
            let load = held.entry(holder.origin).or_default();
            *load += holder.load;
            ((load.share_of(limit), place), holder)
        })
        .collect();
    ranked.sort_unstable_by_key(|(rank, _)| *rank);
    let mut shed = Vec::new();
    while total.share_of(limit) > Load::EASED
        && let Some((_, holder)) = ranked.pop()
    {
        total -= holder.load;
        shed.push(holder.connection);
    }
    shed
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Load = Load { connections: 1000, bytes: 1_000_000 };

    /// Each holder is its count of connections, and the bytes in each.
    fn heaviest(holders: &[(usize, usize)]) -> Heaviest {
        let all = (0..).zip(holders).flat_map(|(origin, &(count, bytes))| {
            std::iter::repeat_n((Origin(origin), Load { connections: 1, bytes }), count)
        });
        Heaviest::among(all, &LIMIT)
    }

    #[test]
    fn a_flood_of_bytes_is_heavier_than_a_carrier_with_more_connections() {
        assert_eq!(
            heaviest(&[(90, 10_000), (300, 10), (1, 10)]),
            Heaviest::These([Origin(0)].into())
        );
    }

    #[test]
    fn a_crowd_of_single_phones_is_turned_away_only_by_a_port_that_is_nearly_full() {
        let with_a_pair = |singles| heaviest(&[vec![(2, 10)], vec![(1, 10); singles]].concat());
        assert_eq!(with_a_pair(930), Heaviest::These([Origin(0)].into()));
        assert_eq!(with_a_pair(940), Heaviest::All);
    }
}
