//! Which cascade takes a lane's packets. See "Slots and cascades" in `docs/spec/phones.md`.
//!
//! It follows from the directory and the round, so each phone works it out alone, and the phones of one
//! group stay together. Invariant: whichever cascades are closed, a first try has only two to choose from.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Digest;

use crate::{BatchId, Consensus, Directory, GROUPS, Health, Ride, Roster, Round};

/// A sixth of a lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Group {
    /// Each directory reduces it by its own width, so a packet that meets a new one needs no new group.
    pub lane: u16,
    /// Below [`GROUPS`].
    pub index: u8,
}

/// Where an epoch's lanes go in one round.
///
/// The cascades stand on a ring, and the lanes are spaced evenly round it. They all move on by one place
/// with each slot, and with each round of a slot, so that no entry has one group twice running.
#[derive(Clone, Debug)]
pub struct Order {
    round: Round,
    layout: Layout,
    ring: Vec<u16>,
    turn: usize,
    /// Fixes the understudies.
    draw: usize,
}

/// The numbers of lanes and of cascades. Neither is 0.
#[derive(Clone, Copy, Debug)]
struct Layout {
    lanes: usize,
    cascades: usize,
}

impl Group {
    /// The values that `lane` is drawn from. Every usual width divides it.
    pub const LANES: u16 = 15 << 12;

    /// The one group of a phone with this random number, or its first.
    pub fn of(number: u32) -> Self {
        let lanes = u32::from(Self::LANES);
        Self { lane: (number % lanes) as u16, index: (number / lanes % u32::from(GROUPS)) as u8 }
    }

    /// The groups of a slot's packets, the first one first. They go through different cascades, so there
    /// are fewer than three with fewer cascades or lanes.
    ///
    /// They are a third of the ring apart. So each is one of the same three for all its phones, and knowing
    /// a phone's three batches tells no more than knowing one.
    pub fn of_slot(directory: &Directory, number: u32) -> Vec<Self> {
        let (first, lanes) = (Self::of(number), directory.params.lanes);
        let Some(layout) = Layout::of(directory) else { return vec![first] };
        // The first way suits every usual width at once.
        let (all, third) = match lanes.is_multiple_of(3) && Self::LANES.is_multiple_of(lanes) {
            true => (u32::from(Self::LANES), u32::from(Self::LANES) / 3),
            false => (u32::from(lanes), (u32::from(lanes) + 1) / 3),
        };
        let mut groups = vec![first];
        for nth in 1..3 {
            let next = Self { lane: ((u32::from(first.lane) + nth * third) % all) as u16, ..first };
            if groups.iter().all(|one| layout.place(*one) != layout.place(next)) {
                groups.push(next);
            }
        }
        groups
    }

    /// Which of a round's `parts` takes its packets.
    pub fn part(self, parts: u8) -> u8 {
        self.index % GROUPS * parts.clamp(1, GROUPS) / GROUPS
    }

    pub fn all_of(lane: u16) -> impl Iterator<Item = Self> {
        (0..GROUPS).map(move |index| Self { lane, index })
    }
}

impl Layout {
    fn of(directory: &Directory) -> Option<Self> {
        let (lanes, cascades) = (directory.params.lanes.into(), directory.cascades.len());
        (lanes > 0 && cascades > 0).then_some(Self { lanes, cascades })
    }

    /// How many places a group is from lane 0's. Lanes stay whole unless there are more than cascades.
    fn place(self, group: Group) -> usize {
        let (lane, groups) = (usize::from(group.lane) % self.lanes, usize::from(GROUPS));
        let index = if self.lanes > self.cascades { usize::from(group.index) % groups } else { 0 };
        (lane * groups + index) * self.cascades / (self.lanes * groups)
    }
}

impl Order {
    /// `None` if the directory has no cascades.
    pub fn new(directory: &Directory, round: Round) -> Option<Self> {
        let (layout, seed) = (Layout::of(directory)?, &directory.seed.0);
        let mut ring = Vec::from_iter(0..u16::try_from(layout.cascades).ok()?);
        ring.sort_by_cached_key(|number| {
            Digest::of("lanternwire/1/cascade-ring", &[seed, &[0; 8], &number.to_le_bytes()])
        });
        let Digest([low, high, ..]) =
            Digest::of("lanternwire/1/understudy", &[seed, &round.0.to_le_bytes()]);
        let draw = u16::from_le_bytes([low, high]).into();
        Some(Self { round, layout, ring, turn: turn(directory, round), draw })
    }

    /// The cascade that takes a group's packets, unless it is closed.
    pub fn own(&self, group: Group) -> u16 {
        self.at(self.layout.place(group))
    }

    /// The cascade that takes them if that is. It is under a third of the ring further on, so a slot's
    /// packets stay apart, given six cascades. Lanes that share a cascade go different ways.
    pub fn understudy(&self, group: Group) -> u16 {
        let Layout { lanes, cascades } = self.layout;
        let own = usize::from(group.lane) % lanes % lanes.div_ceil(3) % lanes.div_ceil(cascades);
        let step = 1 + (self.draw + own) % ((cascades / 3).max(2) - 1);
        self.at(self.layout.place(group) + step)
    }

    /// Every group, each once.
    pub fn groups(&self) -> impl Iterator<Item = Group> + use<> {
        (0..self.layout.lanes as u16).flat_map(Group::all_of)
    }

    /// The groups whose own cascade this is.
    pub fn groups_of(&self, cascade: u16) -> impl Iterator<Item = Group> {
        self.groups().filter(move |group| self.own(*group) == cascade)
    }

    /// The first batch of the cascade that takes a group's packets: its own, unless the bulletins list that
    /// and not its understudy.
    pub fn route(&self, roster: &Roster, group: Group, news: Option<&Consensus>) -> BatchId {
        let both = [self.own(group), self.understudy(group)].map(|it| roster.batch(it, self.round));
        both[usize::from(news.is_some_and(|news| news.lists(&both[0]) && !news.lists(&both[1])))]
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
        self.ride(roster, (group, ride), health).map(batch)
    }

    /// The cascade that takes a ride. None goes where no lane does, since it would have no crowd there.
    pub fn ride(
        &self,
        directory: &Directory,
        (group, ride): (Group, Ride),
        health: impl Fn(u16) -> Health,
    ) -> Option<u16> {
        let Layout { lanes, cascades } = self.layout;
        let slot = turn(directory, self.round - u64::from(ride.rounds));
        let own = self.ring[(slot + self.layout.place(group)) % cascades];
        let used =
            (0..lanes.min(cascades)).map(|nth| self.at(nth * cascades / lanes.min(cascades)));
        let may = (1..=Ride::last(directory)).contains(&ride.rounds);
        let from = Vec::from_iter(used.filter(|cascade| may && *cascade != own));
        // Knowing which few will be in use, an enemy forces only the rides that it may see.
        ride.choose(&from, |one| if lanes < cascades { Health::Sound } else { health(one) })
    }

    fn at(&self, place: usize) -> u16 {
        self.ring[(self.turn + place) % self.ring.len()]
    }
}

/// The place on the ring at which lane 0 starts.
fn turn(directory: &Directory, round: Round) -> usize {
    let slot_rounds = directory.params.slot_rounds;
    ((round.0 / slot_rounds + round.0 % slot_rounds) % directory.cascades.len() as u64) as usize
}
