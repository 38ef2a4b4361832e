//! How an entry divides one round's room among its doors.
//!
//! Doors get equal shares, except that what one doesn't need goes to those that do. So a door that
//! claims more callers than it has can take no more than any other. Doors that bring only rides share
//! what the others leave.

use std::collections::BTreeMap;

use lanternwire_machine::NodeId;
use lanternwire_protocol::{Doors, Params};

use crate::door::{first_timers_room, most_answers};
use crate::room::{most_taken, one_lanes_room};

/// [`Shares::divide`] takes the part of the round that has been let in out of this.
pub const WHOLE: u32 = 1 << 10;

pub struct Shares {
    /// What it gives out, which is all that was offered once a second lane's doors have come.
    room: u32,
    offered: u32,
    doors: BTreeMap<NodeId, Share>,
}

/// What a door's lanes send to this entry.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Brings {
    #[default]
    Slots,
    Rides,
}

#[derive(Default)]
struct Share {
    brings: Brings,
    packets: u32,
    /// The phones that it says have asked it.
    callers: u32,
    /// What it has sent, valid or not.
    submits: u32,
    collects: u32,
    /// The collects that named a packet of the round.
    found: u32,
}

/// What a door may collect for a phone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Allowed {
    All,
    /// Each answer takes some of the entry's line, but one verdict serves a whole door.
    Verdict,
}

/// A new division.
pub struct Division {
    /// The doors whose shares have changed.
    pub changed: Vec<(NodeId, u32)>,
    /// Whether most doors that have callers have too little room for them.
    pub is_full: bool,
}

impl Shares {
    pub fn new(offered: u32, params: &Params) -> Self {
        Self {
            room: one_lanes_room(offered as usize, params) as u32,
            offered,
            doors: BTreeMap::new(),
        }
    }

    pub fn doors(&self) -> impl Iterator<Item = (NodeId, u32)> {
        self.doors.iter().map(|(door, share)| (*door, share.packets))
    }

    /// The packets that each door of the round's slots has sent, within its share.
    pub fn sent(&self) -> impl Iterator<Item = (NodeId, u32)> {
        let own = self.doors.iter().filter(|(_, share)| share.brings == Brings::Slots);
        own.map(|(door, share)| (*door, share.submits.min(share.packets)))
    }

    pub fn of(&self, door: NodeId) -> Option<u32> {
        Some(self.doors.get(&door)?.packets)
    }

    pub fn brings(&self, door: NodeId) -> Option<Brings> {
        Some(self.doors.get(&door)?.brings)
    }

    /// Gives a new door an equal share, which the others make room for at the next division. One
    /// that brings rides has few of them, so it starts with less.
    pub fn add(&mut self, door: NodeId, brings: Brings) -> u32 {
        let slots = self.doors.values().filter(|one| one.brings == Brings::Slots).count();
        if brings == Brings::Slots && slots + 1 >= 2 * Doors::FEWEST {
            self.room = self.offered;
        }
        let equal = self.room.div_ceil((self.doors.len() + 1).max(Doors::FEWEST) as u32);
        let packets = if brings == Brings::Rides { equal.div_ceil(4) } else { equal };
        self.doors.entry(door).or_insert(Share { brings, packets, ..Share::default() }).packets
    }

    pub fn hear(&mut self, door: NodeId, callers: u32) {
        self.doors.entry(door).and_modify(|share| share.callers = callers);
    }

    /// Counts a packet, and says whether its door could have invited it when `so_far` of the round
    /// had been let in. That leaves a margin for clocks, and for a share that has just shrunk.
    pub fn take_packet(&mut self, door: NodeId, so_far: u32) -> bool {
        let Some(share) = self.doors.get_mut(&door) else { return false };
        share.submits = share.submits.saturating_add(1);
        let paced = u64::from(share.packets) * u64::from(so_far + WHOLE / 4) / u64::from(WHOLE);
        u64::from(share.submits) <= paced + u64::from(first_timers_room(share.packets))
    }

    /// Counts a request for a packet's answer. `None` once its door has sent more than a round holds.
    pub fn take_collect(&mut self, door: NodeId, params: &Params) -> Option<Allowed> {
        let share = self.doors.get_mut(&door)?;
        share.collects = share.collects.saturating_add(1);
        if share.collects as usize > most_taken(self.offered as usize, params) {
            return None;
        }
        let has_room = share.found < most_answers(share.packets);
        Some(if has_room { Allowed::All } else { Allowed::Verdict })
    }

    /// Only a collect that finds its packet takes any of the door's answers.
    pub fn note_found(&mut self, door: NodeId) {
        self.doors.entry(door).and_modify(|share| share.found += 1);
    }

    /// Divides the room anew, if a door is running short or too much has been given out.
    pub fn divide(&mut self, so_far: u32) -> Division {
        let need = |share: &Share| {
            let at_this_pace = u64::from(share.callers) * u64::from(WHOLE) / u64::from(so_far);
            at_this_pace.min(u64::from(self.room) + 1) as u32
        };
        let given: u32 = self.doors.values().map(|share| share.packets).sum();
        let is_tight = self.doors.values().any(|share| need(share) > share.packets * 7 / 8);
        let mut changed = Vec::new();
        if is_tight || given > self.room + self.doors.len() as u32 {
            let needs: Vec<u32> = self.doors.values().map(need).collect();
            let of = |brings| self.doors.values().filter(move |one| one.brings == brings).map(need);
            // A door's need is only an estimate, so rides leave it some slack.
            let kept: u32 = of(Brings::Slots).map(|need| need + need / 8).sum();
            let for_rides = self.room.saturating_sub(kept);
            let ride_level = fill(for_rides, of(Brings::Rides).collect());
            let level = fill(self.room, of(Brings::Slots).collect());
            let level = |brings| if brings == Brings::Rides { ride_level } else { level };
            let used: u32 = self.doors.values().map(|one| need(one).min(level(one.brings))).sum();
            let weight = |brings| if brings == Brings::Rides { 1 } else { 4 };
            let weights: u32 = self.doors.values().map(|one| weight(one.brings)).sum();
            for ((door, share), need) in self.doors.iter_mut().zip(needs) {
                let spare = self.room.saturating_sub(used) * weight(share.brings) / weights;
                let new = (need.min(level(share.brings)) + spare).max(1);
                // Hundreds of doors may bring rides, and each new one changes every other's spare room.
                let is_ample = share.brings == Brings::Rides && need <= new.min(share.packets / 2);
                if new.abs_diff(share.packets) > share.packets / if is_ample { 2 } else { 32 } {
                    share.packets = new;
                    changed.push((*door, new));
                }
            }
        }
        let called =
            self.doors.values().filter(|one| one.callers > 0 && one.brings == Brings::Slots);
        let short = called.clone().filter(|share| need(share) > share.packets).count();
        Division { changed, is_full: 2 * short > called.count().max(Doors::FEWEST - 2) }
    }
}

/// The highest level up to which all these needs fit the room.
fn fill(room: u32, mut needs: Vec<u32>) -> u32 {
    needs.sort_unstable();
    let mut left = room;
    for (at, need) in needs.iter().enumerate() {
        let level = left / (needs.len() - at) as u32;
        if *need > level {
            return level;
        }
        left -= need;
    }
    room
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The shares of a room of 1,000 halfway through the round, and whether it is full.
    fn divided(callers: &[u32]) -> (Vec<u32>, bool) {
        let mut shares = Shares::new(1000, &Params::default());
        for (door, callers) in (0..).map(|n| NodeId([n; 32])).zip(callers) {
            shares.add(door, Brings::Slots);
            shares.hear(door, *callers);
        }
        let is_full = shares.divide(WHOLE / 2).is_full;
        (shares.doors().map(|(_, share)| share).collect(), is_full)
    }

    #[test]
    fn one_lane_gets_less_of_the_usual_room_than_two() {
        let given = |doors: u8| {
            let mut shares = Shares::new(25_000, &Params::default());
            (0..doors).for_each(|n| _ = shares.add(NodeId([n; 32]), Brings::Slots));
            shares.divide(WHOLE);
            shares.doors().map(|(_, share)| share).sum::<u32>() / 1000
        };
        assert_eq!([5, 10].map(given), [21, 25]);
    }

    #[test]
    fn what_one_door_does_not_need_goes_to_the_others() {
        assert_eq!(divided(&[10; 5]), (vec![200; 5], false));
        assert_eq!(divided(&[0, 0, 150, 150, 150]), (vec![20, 20, 320, 320, 320], false));
    }

    #[test]
    fn doors_that_claim_a_flood_of_rides_take_nothing_that_slots_need() {
        let mut shares = Shares::new(1000, &Params::default());
        for n in 0..25 {
            let (brings, callers) =
                if n < 5 { (Brings::Slots, 80) } else { (Brings::Rides, u32::MAX) };
            shares.add(NodeId([n; 32]), brings);
            shares.hear(NodeId([n; 32]), callers);
        }
        assert!(!shares.divide(WHOLE / 2).is_full);
        let given = Vec::from_iter(shares.doors().map(|(_, share)| share));
        assert!(given[..5].iter().all(|share| *share >= 160) && given[5] >= 5, "{given:?}");
        assert!(given.iter().sum::<u32>() <= 1000);
    }

    #[test]
    fn a_door_that_claims_a_flood_takes_nothing_that_others_need_and_fills_no_round() {
        assert_eq!(
            divided(&[u32::MAX, u32::MAX, 90, 90, 90]),
            (vec![230, 230, 180, 180, 180], false)
        );
        assert_eq!(divided(&[u32::MAX, 400, 400, 400, 400]), (vec![200; 5], true));
    }
}
