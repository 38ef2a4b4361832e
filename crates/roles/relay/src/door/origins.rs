//! How a door's share of a round is divided among callers' addresses.
//!
//! While there is room for everyone, nobody is limited, since thousands of phones may share one
//! address. After a round in which more was asked, each address gets the same limit, which is the
//! highest that would have fitted. So a flood from a few addresses crowds out only itself.
//! An address that flooded stays limited for a while, or it could fill the door every other round.

use std::collections::HashMap;

use lanternwire_machine::Origin;

/// Addresses counted in one round. Any more are counted together.
const MOST: usize = 1 << 16;
/// How long a flood is remembered.
const FLOOD_ROUNDS: u8 = 32;
/// To flood is to ask for more than the limit, than this part of the share, and than a phone would.
const FLOOD_PART: u32 = 64;
const FLOOD_LEAST: u32 = 16;

#[derive(Default)]
pub struct Origins {
    /// Never iterated where the order could matter.
    counts: HashMap<Origin, Count>,
    limit: Option<u32>,
    /// Each with the rounds for which it is still remembered.
    flooders: HashMap<Origin, u8>,
    /// What the limit would be if they had all flooded again.
    flooders_limit: Option<u32>,
}

#[derive(Clone, Copy, Default)]
struct Count {
    hellos: u32,
    requests: u32,
}

impl Origins {
    /// Counts a hello, and says whether its address may still send a packet. A welcome holds
    /// room, so it counts before its packet has come.
    pub fn greet(&mut self, origin: Origin) -> bool {
        let (limit, count) = (self.limit_of(origin), self.count(origin));
        count.hellos = count.hellos.saturating_add(1);
        limit.is_none_or(|limit| count.hellos <= limit && count.requests < limit)
    }

    /// Counts a request for the entry, and says whether its address may make it.
    pub fn admit(&mut self, origin: Origin) -> bool {
        let (limit, count) = (self.limit_of(origin), self.count(origin));
        count.requests = count.requests.saturating_add(1);
        limit.is_none_or(|limit| count.requests <= limit)
    }

    fn limit_of(&self, origin: Origin) -> Option<u32> {
        if self.flooders.contains_key(&origin) { self.flooders_limit } else { self.limit }
    }

    fn count(&mut self, origin: Origin) -> &mut Count {
        let has_room = self.counts.len() < MOST || self.counts.contains_key(&origin);
        self.counts.entry(if has_room { origin } else { Origin(0) }).or_default()
    }

    /// Sets the next round's limits.
    pub fn renew(&mut self, share: u32) {
        let wants = self.counts.drain().map(|(who, count)| (who, count.hellos.max(count.requests)));
        let mut wants: HashMap<Origin, u32> = wants.collect();
        self.limit = level(&wants, share);

        self.flooders.values_mut().for_each(|rounds| *rounds -= 1);
        self.flooders.retain(|_, rounds| *rounds > 0);
        let flood = self.limit.unwrap_or(u32::MAX).max(share / FLOOD_PART).max(FLOOD_LEAST);
        if self.flooders.len() < MOST {
            let flooding = wants.iter().filter(|(_, want)| **want > flood);
            self.flooders.extend(flooding.map(|(who, _)| (*who, FLOOD_ROUNDS)));
        }
        wants.extend(self.flooders.keys().map(|who| (*who, u32::MAX)));
        self.flooders_limit = level(&wants, share);
    }
}

/// The highest limit under which these wants fit the share, unless they fit as they are.
fn level(wants: &HashMap<Origin, u32>, share: u32) -> Option<u32> {
    let mut wants: Vec<u32> = wants.values().copied().collect();
    wants.sort_unstable();
    let mut left = share;
    wants.iter().enumerate().find_map(|(at, want)| {
        let level = left.div_ceil((wants.len() - at) as u32).max(1);
        left = left.saturating_sub(*want);
        (*want > level).then_some(level)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit_after(share: u32, wants: &[u32]) -> Option<u32> {
        let mut origins = Origins::default();
        for (origin, want) in (1..).zip(wants) {
            (0..*want).for_each(|_| _ = origins.greet(Origin(origin)));
        }
        origins.renew(share);
        origins.limit
    }

    #[test]
    fn one_address_may_fill_a_door_until_others_want_the_room() {
        assert_eq!(limit_after(100, &[100]), None);
        assert_eq!(limit_after(100, &[1, 1, 98]), None);
        assert_eq!(limit_after(100, &[1, 9, 500, 800]), Some(45));
        assert_eq!(limit_after(2, &[1, 1, 1, 1]), None);
    }

    #[test]
    fn an_address_that_flooded_gets_all_that_others_leave_and_is_forgotten_in_time() {
        let mut origins = Origins::default();
        (0..500).for_each(|_| _ = origins.greet(Origin(1)));
        for _ in 0..FLOOD_ROUNDS {
            origins.greet(Origin(2));
            origins.renew(100);
            assert_eq!(origins.limit_of(Origin(1)), Some(99));
        }
        assert_eq!(origins.limit_of(Origin(2)), None);
        origins.renew(100);
        assert_eq!(origins.limit_of(Origin(1)), None);
    }
}
