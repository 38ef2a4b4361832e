//! Which cascade takes a lane's packets. See "Slots and cascades" in `docs/spec/phones.md`.
//!
//! It follows from the directory and the witnesses' bulletins. So each phone works it out alone, and the
//! phones of one group stay together.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Digest;

use crate::{BatchId, Consensus, Directory, GROUPS, Ride, Roster, Round};

/// A sixth of a lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Group {
    pub lane: u16,
    /// Below [`GROUPS`].
    pub index: u8,
}

/// The order in which each lane takes an epoch's cascades in one round.
///
/// The cascades stand on a ring. Lanes start at consecutive places and all take the same steps,
/// so each step spreads them evenly, and the start moves on by one place with each slot.
/// It also does with each round of a slot, so that no entry has one lane twice running.
#[derive(Clone, Debug)]
pub struct Order {
    round: Round,
    ring: Vec<u16>,
    steps: Vec<u16>,
    turn: usize,
    /// How many places from `turn` on have a lane more than the rest, and are avoided for that.
    heavy: usize,
}

impl Group {
    /// Which of a round's `parts` takes its packets.
    pub fn part(self, parts: u8) -> u8 {
        self.index % GROUPS * parts.clamp(1, GROUPS) / GROUPS
    }

    pub fn all_of(lane: u16) -> impl Iterator<Item = Self> {
        (0..GROUPS).map(move |index| Self { lane, index })
    }
}

impl Order {
    /// `None` if the directory has no cascades.
    pub fn new(directory: &Directory, round: Round) -> Option<Self> {
        let count = u16::try_from(directory.cascades.len()).ok().filter(|count| *count > 0)?;
        let shuffled = |label: &str, salt: u64| {
            let mut numbers: Vec<u16> = (0..count).collect();
            numbers.sort_by_cached_key(|number| {
                Digest::of(label, &[&directory.seed.0, &salt.to_le_bytes(), &number.to_le_bytes()])
            });
            numbers
        };
        let mut steps = shuffled("lanternwire/1/cascade-steps", round.0);
        // The places where the next slot starts and the last one started are the last resort.
        steps.sort_by_key(|step| (*step != 0, *step == 1 || *step == count - 1));
        Some(Self {
            round,
            ring: shuffled("lanternwire/1/cascade-ring", 0),
            steps,
            // If few cascades had room to spare, all who preferred them would overfill them.
            heavy: Some(directory.params.lanes % count)
                .filter(|more| {
                    count < directory.params.lanes && 4 * u32::from(*more) <= 3 * u32::from(count)
                })
                .map_or(0, usize::from),
            turn: turn(directory, round),
        })
    }

    /// The first batch of the cascade that takes a group's packets: the first in its order that
    /// the bulletins don't list, or its lane's own if they list all. One that moves first tries a cascade
    /// with fewer lanes. It tries only one, or the few that a mass failure leaves would get everybody.
    pub fn route(&self, roster: &Roster, group: Group, news: Option<&Consensus>) -> BatchId {
        let batch = |group, step| roster.batch(self.cascade(group, step), self.round);
        let moved = news.and_then(|news| {
            // Each part goes its own way, so that no one cascade gets the whole lane.
            let groups = GROUPS / news.parts(&batch(group, 0))?;
            let first = Group { index: group.index / groups * groups, ..group };
            let is_heavy = |cascade: u16| {
                (0..self.heavy).any(|at| self.ring[(self.turn + at) % self.ring.len()] == cascade)
            };
            let light = (1..self.ring.len().saturating_sub(2))
                .find(|step| !is_heavy(self.cascade(first, *step)));
            let steps = [0].into_iter().chain(light).chain(1..self.ring.len());
            steps.map(|step| batch(first, step)).find(|one| !news.lists(one))
        });
        moved.unwrap_or_else(|| batch(group, 0))
    }

    /// The first batch of the cascade that takes a ride or, with none, the slot's own [route](Self::route).
    pub fn way(
        &self,
        roster: &Roster,
        (group, ride): (Group, Option<Ride>),
        news: Option<&Consensus>,
    ) -> Option<BatchId> {
        let Some(ride) = ride else { return Some(self.route(roster, group, news)) };
        let batch = |cascade| roster.batch(cascade, self.round);
        let health = |cascade| news.map(|news| news.health(&batch(cascade))).unwrap_or_default();
        ride.choose(&self.for_rides(roster, group.lane, ride.rounds), health).map(batch)
    }

    /// The cascades that a lane's phones may ride through, this many `rounds` after their slot. None
    /// goes where no lane does, since hops add no noise there.
    pub fn for_rides(&self, directory: &Directory, lane: u16, rounds: u8) -> Vec<u16> {
        let (count, may) = (self.ring.len(), (1..=Ride::last(directory)).contains(&rounds));
        let own = (usize::from(lane) + turn(directory, self.round - u64::from(rounds))) % count;
        let used = (0..count.min(directory.params.lanes.into())).map(|at| (self.turn + at) % count);
        used.filter(|at| may && *at != own).map(|at| self.ring[at]).collect()
    }

    /// The cascade that a group takes when `step` others are closed. Each group takes the steps
    /// after the first, other than the last resorts, from a place of its own.
    pub fn cascade(&self, group: Group, step: usize) -> u16 {
        let (count, mut step) = (self.ring.len(), step % self.ring.len());
        let turning = if count > 4 { count - 3 } else { count - 1 };
        if (1..=turning).contains(&step) {
            let skipped = usize::from(group.index % GROUPS) * turning / usize::from(GROUPS);
            step = 1 + (step - 1 + skipped) % turning;
        }
        self.ring[(usize::from(group.lane) + self.turn + usize::from(self.steps[step])) % count]
    }
}

/// The place on the ring at which lane 0 starts.
fn turn(directory: &Directory, round: Round) -> usize {
    let slot_rounds = directory.params.slot_rounds;
    ((round.0 / slot_rounds + round.0 % slot_rounds) % directory.cascades.len() as u64) as usize
}
