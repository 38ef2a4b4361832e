//! Which callers get the credit that an entry has given a gateway for one round.
//!
//! It is let in evenly, up to the last slot. No address is limited while there is room, and a flood
//! from a few can't take all of it.

use lanternwire_machine::Origin;
use lanternwire_protocol::wire::{Decline, TryKind};
use lanternwire_protocol::{burst_of, most_collected};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Credit {
    pub packets: u32,
    /// The most that it has been. Answers go by this, since a gateway that had few callers gets those of one that fails.
    pub highest: u32,
    /// The packets that it has been offered, and those that it has taken.
    pub callers: u32,
    pub taken: u32,
    /// The first tries that it has been offered, of each kind.
    own: u32,
    moved: u32,
    extra: u32,
    /// Whether it has had no room for a slot's first try.
    pub has_refused_slots: bool,
    /// How many packets it has taken from each address, never iterated, and the most from any.
    origins: FxHashMap<Origin, u32>,
    heaviest: u32,
    /// How often each address has collected, never iterated, how often all have, and how many of those
    /// wanted answers.
    collectors: FxHashMap<Origin, u32>,
    collects: u32,
    answers: u32,
}

impl Credit {
    /// Whether a packet may go, when `paced` of the credit has been let in.
    pub fn admit(&mut self, origin: Origin, kind: TryKind, paced: u32) -> bool {
        let own = self.origins.get(&origin).copied().unwrap_or(0);
        let most = match own {
            // A ride would take a first try's place, and its own slot may be answered anyway.
            _ if kind == TryKind::Ride && self.has_refused_slots => 0,
            0 => paced.saturating_add(burst_of(self.packets)),
            // A carrier's phones share an address, and mustn't have to race a flood for each place.
            _ if 2 * own < self.heaviest => paced.saturating_add(burst_of(self.packets) / 2),
            _ => paced,
        };
        let has_room = self.taken
            < match kind {
                TryKind::Own | TryKind::Moved => most,
                // The burst is always left for slots' first packets, so these fill only what those don't use.
                TryKind::Extra => most.saturating_sub(burst_of(self.packets)),
                TryKind::Ride => most - most / 8,
            };
        self.has_refused_slots |= !has_room && matches!(kind, TryKind::Own | TryKind::Moved);
        self.callers = self.callers.saturating_add((has_room || kind != TryKind::Ride).into());
        if has_room {
            self.origins.insert(origin, own + 1);
            (self.taken, self.heaviest) = (self.taken + 1, self.heaviest.max(own + 1));
        }
        match kind {
            TryKind::Own => self.own = self.own.saturating_add(1),
            TryKind::Moved => self.moved = self.moved.saturating_add(1),
            TryKind::Extra => self.extra = self.extra.saturating_add(1),
            TryKind::Ride => {}
        }
        has_room
    }

    /// The first tries that the cascade's own lanes have offered. Refused ones count, or an entry whose
    /// room is too small would never learn that. Extras don't say whether they have moved, so they count
    /// in the same proportion as first packets.
    pub fn own(&self) -> u32 {
        let [own, moved, extra] = [self.own, self.moved, self.extra].map(u64::from);
        u32::try_from(own + extra * own / (own + moved).max(1)).unwrap_or(u32::MAX)
    }

    /// Counts a request for the answer to one of a round's packets, of which there are `room` at most.
    /// Says whether it may have that, or only a verdict.
    ///
    /// An address may have a few times what is still left. So alone it leaves a fifth of the places and a
    /// third of the answers, and each that follows leaves as much of the rest.
    pub fn collect(&mut self, origin: Origin, room: u32) -> Result<bool, Decline> {
        let own = self.collectors.get(&origin).copied().unwrap_or(0);
        if own / 4 >= room.saturating_sub(self.collects) {
            return Err(Decline::Busy);
        }
        let wants_answer =
            own.div_ceil(2) <= most_collected(self.highest).saturating_sub(self.answers);
        self.collectors.insert(origin, own + 1);
        (self.collects, self.answers) = (self.collects + 1, self.answers + u32::from(wants_answer));
        Ok(wants_answer)
    }

    /// Forgets who has sent packets, once no more can come.
    pub fn close(&mut self) {
        self.origins = FxHashMap::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admitted(credit: &mut Credit, origins: impl Iterator<Item = u64>, kind: TryKind) -> usize {
        origins.filter(|origin| credit.admit(Origin(*origin), kind, 400)).count()
    }

    #[test]
    fn a_flood_from_one_address_leaves_room_for_others() {
        let credit = &mut Credit { packets: 800, ..Credit::default() };
        assert_eq!(admitted(credit, std::iter::repeat_n(0, 10_000), TryKind::Own), 400);
        assert_eq!(admitted(credit, 1..1000, TryKind::Own), burst_of(800) as usize);
    }

    #[test]
    fn first_packets_all_get_in_and_the_others_fill_the_rest() {
        let (credit, mut admitted) = (&mut Credit { packets: 1500, ..Credit::default() }, [0, 0]);
        for call in 0..3600 {
            let kind = if call % 3 == 0 { TryKind::Own } else { TryKind::Extra };
            let is_admitted = credit.admit(Origin(call), kind, (call * 1500 / 3600) as u32);
            admitted[usize::from(kind == TryKind::Extra)] += u32::from(is_admitted);
        }
        assert_eq!(admitted[0], 1200);
        assert!(admitted[1] >= 295, "{admitted:?}");
    }

    #[test]
    fn a_lanes_load_has_its_extras_and_refused_packets_but_no_other_lanes() {
        let credit = &mut Credit { packets: 800, ..Credit::default() };
        for kind in [TryKind::Own, TryKind::Moved, TryKind::Ride] {
            admitted(credit, 0..300, kind);
        }
        admitted(credit, 0..1200, TryKind::Extra);
        assert_eq!(credit.own(), 900);
    }

    #[test]
    fn rides_leave_room_for_first_tries_and_stop_once_one_is_refused() {
        let credit = &mut Credit { packets: 800, ..Credit::default() };
        let rides = admitted(credit, 0..1000, TryKind::Ride);
        assert!(admitted(credit, 1000..2000, TryKind::Own) >= rides / 8);
        assert!(!credit.admit(Origin(5000), TryKind::Ride, 800));
    }
}
