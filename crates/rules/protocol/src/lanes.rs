//! Which relays are a lane's doors, and which cascade takes its packets. See `docs/spec/doors.md`.
//!
//! Both follow from the directory, and the second also from the witnesses' bulletins. So phones,
//! doors and entries each work them out alone, and the phones of one group stay together.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, NodeId};

use crate::{Address, BatchId, Consensus, Directory, GROUPS, Roster, Round, Schedule};

/// A sixth of a lane. It is all that a door is told of a phone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Group {
    pub lane: u16,
    /// Below [`GROUPS`].
    pub index: u8,
}

/// Every relay of a directory, dealt out to the lanes by the term's seed.
#[derive(Debug)]
pub struct Doors {
    ring: Vec<(NodeId, Address)>,
    lanes: usize,
}

/// The order in which each lane takes an epoch's cascades in one round.
///
/// The cascades stand on a ring. Lanes start at consecutive places and all take the same steps,
/// so each step spreads them evenly, and the start moves on by one place with each slot.
/// It also does with each round of a slot, so that no entry is long at the mercy of one lane's doors.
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

impl Doors {
    /// A lane has this many doors at least, and shares them with its neighbours if need be.
    pub const FEWEST: usize = 5;

    pub fn deal(directory: &Directory) -> Self {
        let relays = directory.relays().map(|(id, endpoint)| (id, endpoint.public()));
        let mut ring: Vec<_> = relays.collect();
        let seed = &directory.term_seed.0;
        ring.sort_by_cached_key(|(id, _)| Digest::of("lanternwire/1/door", &[seed, &id.0]));
        Self { ring, lanes: directory.params.lanes.into() }
    }

    /// A lane's doors. One that the directory doesn't have has none.
    pub fn of(&self, lane: u16) -> impl Iterator<Item = &(NodeId, Address)> + Clone {
        let (count, lane) = (self.ring.len(), usize::from(lane));
        let [first, next] = [lane, lane + 1].map(|lane| lane * count / self.lanes);
        let doors = if lane < self.lanes { (next - first).max(Self::FEWEST.min(count)) } else { 0 };
        (first..first + doors).map(move |at| &self.ring[at % count])
    }

    pub fn lanes_of(&self, door: NodeId) -> impl Iterator<Item = u16> {
        (0..self.lanes as u16).filter(move |lane| self.of(*lane).any(|(id, _)| *id == door))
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
    /// the bulletins don't list, or its lane's own if they list all. One that moves prefers a cascade
    /// with fewer lanes.
    pub fn route(&self, roster: &Roster, group: Group, news: Option<&Consensus>) -> BatchId {
        let batch = |group, step| roster.batch(self.cascade(group, step), self.round);
        let moved = news.and_then(|news| {
            // Each part goes its own way, so that no one cascade gets the whole lane.
            let groups = GROUPS / news.parts(&batch(group, 0))?;
            let first = Group { index: group.index / groups * groups, ..group };
            let is_heavy = |cascade: u16| {
                (0..self.heavy).any(|at| self.ring[(self.turn + at) % self.ring.len()] == cascade)
            };
            let light = (0..self.ring.len().saturating_sub(2))
                .filter(|step| *step == 0 || !is_heavy(self.cascade(first, *step)));
            light
                .chain(0..self.ring.len())
                .map(|step| batch(first, step))
                .find(|one| !news.lists(one))
        });
        moved.unwrap_or_else(|| batch(group, 0))
    }

    /// The first batch of the cascade that takes a group's rides, `ride` rounds after their slot.
    /// With a `ride` of 0, it is the slot's own [route](Self::route).
    pub fn ride(
        &self,
        roster: &Roster,
        (group, ride): (Group, u8),
        news: Option<&Consensus>,
    ) -> Option<BatchId> {
        if ride == 0 {
            return Some(self.route(roster, group, news));
        }
        let mut all = self.rides(roster, group, ride).map(|one| roster.batch(one, self.round));
        all.clone().find(|one| !news.is_some_and(|news| news.lists(one))).or_else(|| all.next())
    }

    /// The cascades that a group's rides may take, those with the fewest lanes first. A lane's groups
    /// go different ways. None goes where no lane does, since hops add no noise there.
    ///
    /// The order is the slot's, and the same for each of its rides. So whoever forces them gets one
    /// more chance of a cascade that suits it, and not two.
    pub fn rides(
        &self,
        directory: &Directory,
        group: Group,
        ride: u8,
    ) -> impl Iterator<Item = u16> + Clone {
        let (count, lanes) = (self.ring.len(), usize::from(directory.params.lanes));
        let (slot, lane) = (self.round - u64::from(ride), usize::from(group.lane));
        let (own, first) = ((lane + turn(directory, slot)) % count, turn(directory, slot + 1));
        let used =
            if (1..=Self::ride_rounds(directory)).contains(&ride) { count.min(lanes) } else { 0 };
        let way = lane * usize::from(GROUPS) + usize::from(group.index % GROUPS);
        let around = move |from: usize, to: usize| {
            (from..to).map(move |at| from + (way + at - from) % (to - from))
        };
        let heavy = self.heavy.min(used);
        let places =
            around(heavy, used).chain(around(0, heavy)).map(move |at| (first + at) % count);
        places.filter(move |at| *at != own).map(|at| self.ring[at])
    }

    /// In how many rounds after its own a slot may ride. All are before the phone's next slot.
    pub fn ride_rounds(directory: &Directory) -> u8 {
        let most = match directory.cascades.len() {
            0 | 1 => 0,
            // The first ride's cascade may have no lane a round later.
            count if count > directory.params.lanes.into() => 1,
            _ => Schedule::RIDE_ROUNDS,
        };
        u64::from(most).min(directory.params.slot_rounds - 1) as u8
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
