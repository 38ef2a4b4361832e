//! Where a newsroom's replies stand: among each other, which a lost letter can upset, and among
//! the source's own messages, which they may have crossed on the way.
//!
//! Each reply names the earlier ones that may still be on their way. A count would be shorter, but
//! a restored desk counts again, and its new replies would be sorted among the old. Nor can it name
//! what the lost desk wrote last. So among replies that don't name each other, the time of posting decides.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::Round;

use crate::MessageId;

/// The replies whose times a phone keeps.
const TIMES_KEPT: u32 = 64;

/// The start of a reply's id.
type Name = [u8; 4];

/// Replies that were written before another.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Earlier {
    names: Vec<Name>,
    /// At a phone, those that it already has.
    #[borsh(skip)]
    held: Vec<Name>,
}

/// The last tip that a reply's writer had seen. Its number alone won't do, since a phone that is put
/// back to a copy gives numbers out again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Answered {
    pub(crate) number: u32,
    pub(crate) name: Name,
}

/// Where the replies of one conversation belong. They are numbered from 1 as they arrive.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Order {
    /// For a reply, the earlier ones that have yet to come.
    awaited: BTreeMap<u32, Vec<Name>>,
    /// For one that came late, the reply that it goes ahead of.
    late: BTreeMap<u32, u32>,
    /// When the latest were posted.
    times: BTreeMap<u32, (Name, Round)>,
}

impl Answered {
    pub fn tip(number: u32, id: MessageId) -> Self {
        Self { number, name: id.start() }
    }

    pub fn names(self, tip: MessageId) -> bool {
        self.name == tip.start()
    }
}

impl Earlier {
    /// The most that a reply names.
    pub const MOST: usize = 256;

    pub fn of(newest_first: impl IntoIterator<Item = MessageId>) -> Self {
        let names = newest_first.into_iter().take(Self::MOST).map(MessageId::start).collect();
        Self { names, held: Vec::new() }
    }

    pub(crate) fn set_aside(&mut self, is_held: impl Fn(&Name) -> bool) {
        self.held.extend(self.names.extract_if(.., |name| is_held(name)));
    }
}

impl Order {
    /// Notes the reply that has arrived as this `number`.
    pub fn take(&mut self, number: u32, id: MessageId, earlier: Earlier, posted: Round) {
        let held = self.arrange((1..number).map(|held| (Some(held), ())), &BTreeMap::new());
        let held = Vec::from_iter(held.into_iter().filter_map(|(held, ())| held));
        let awaits = |held| self.awaited.get(held).is_some_and(|it| it.contains(&id.start()));
        let named = held.iter().position(awaits).unwrap_or(held.len());
        let is_later = |held: &&u32| {
            let is_after =
                |(name, at): &(Name, Round)| *at > posted && !earlier.held.contains(name);
            posted > Round(0) && self.times.get(held).is_some_and(is_after)
        };
        let next = held.get(named - held[..named].iter().rev().take_while(is_later).count());
        self.late.extend(next.map(|next| (number, *next)));
        // A reply that went again may bear the time of that.
        let latest = next.and_then(|next| self.times.get(next)).map_or(posted, |(_, at)| *at);
        self.times.insert(number, (id.start(), posted.min(latest)));
        self.forget_times(number.saturating_sub(TIMES_KEPT));
        self.awaited.insert(number, earlier.names);
        self.awaited.retain(|_, names| {
            names.retain(|name| *name != id.start());
            !names.is_empty()
        });
    }

    /// Forgets when the first so many replies to arrive were posted.
    pub fn forget_times(&mut self, replies: u32) {
        self.times.retain(|number, _| *number > replies);
    }

    /// Whether a reply is known to have none of these numbers.
    pub fn is_none_of(&self, id: MessageId, mut numbers: impl Iterator<Item = u32>) -> bool {
        numbers.all(|number| self.times.get(&number).is_some_and(|(name, _)| *name != id.start()))
    }

    pub fn is_late(&self, number: u32) -> bool {
        self.late.contains_key(&number)
    }

    /// Takes messages as they arrived, the replies with their numbers, and gives them as written.
    /// `crossed` has, for a reply, how many of the source's messages its writer had seen, if not all.
    pub fn arrange<T>(
        &self,
        arrived: impl IntoIterator<Item = (Option<u32>, T)>,
        crossed: &BTreeMap<u32, u32>,
    ) -> Vec<(Option<u32>, T)> {
        let mut all: Vec<(Option<u32>, T)> = Vec::new();
        for (number, message) in arrived {
            let next = number.and_then(|number| self.late.get(&number));
            let place = next.and_then(|next| all.iter().rposition(|one| one.0 == Some(*next)));
            let mut place = place.unwrap_or(all.len());
            if let Some(seen) = number.and_then(|number| crossed.get(&number)) {
                let is_own = |one: &&(Option<u32>, T)| one.0.is_none();
                let unseen = all[..place].iter().filter(is_own).skip(*seen as usize).count();
                place -= all[..place].iter().rev().take(unseen).take_while(is_own).count();
            }
            all.insert(place, (number, message));
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of four replies has the earlier ones that it names, and its time.
    fn assert_in_order(replies: [(std::ops::Range<u8>, u64); 4]) {
        let id = |written: u8| MessageId([written; 16]);
        let all = (0..=255u8).map(|digits| [0, 2, 4, 6].map(|shift| digits >> shift & 3));
        for arrivals in all.filter(|one| (0..4).all(|written| one.contains(&written))) {
            let mut order = Order::default();
            for (before, written) in arrivals.into_iter().enumerate() {
                let (names, time) = replies[usize::from(written)].clone();
                let mut earlier = Earlier::of(names.map(id));
                earlier.set_aside(|name| arrivals[..before].contains(&name[0]));
                order.take(before as u32 + 1, id(written), earlier, Round(time));
            }
            let shown = order.arrange((1..).map(Some).zip(arrivals), &BTreeMap::new());
            assert_eq!(Vec::from_iter(shown.into_iter().map(|one| one.1)), [0, 1, 2, 3]);
        }
    }

    #[test]
    fn four_replies_stand_as_written_in_whatever_order_they_arrive_and_whatever_their_times() {
        for [a, b, c, d] in [[0; 4], [1, 2, 3, 4], [4, 3, 2, 1], [9, 0, 2, 2]] {
            assert_in_order([(0..0, a), (0..1, b), (0..2, c), (0..3, d)]);
        }
    }

    #[test]
    fn so_do_two_of_a_lost_desk_and_two_of_its_successor() {
        assert_in_order([(0..0, 1), (0..1, 2), (2..2, 3), (2..3, 4)]);
    }
}
