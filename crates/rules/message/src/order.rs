//! The order in which a newsroom wrote its replies, which a lost letter can upset.
//!
//! Each reply names the earlier ones that may still be on their way. A count would be shorter, but
//! a restored desk counts again, and its new replies would be sorted among the old.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::MessageId;

/// Replies that were written before another, each named by the start of its id.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Earlier(pub(crate) Vec<[u8; 4]>);

/// Where the replies of one conversation belong. They are numbered from 1 as they arrive.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Order {
    /// For a reply, the earlier ones that have yet to come.
    awaited: BTreeMap<u32, Earlier>,
    /// For one that came late, the reply that it goes ahead of.
    late: BTreeMap<u32, u32>,
}

impl Earlier {
    /// The most that a reply names.
    pub const MOST: usize = 256;

    pub fn of(newest_first: impl IntoIterator<Item = MessageId>) -> Self {
        Self(newest_first.into_iter().take(Self::MOST).map(MessageId::start).collect())
    }
}

impl Order {
    /// Notes the reply that has arrived as this `number`.
    pub fn take(&mut self, number: u32, id: MessageId, earlier: Earlier) {
        let awaits =
            |held: &u32| self.awaited.get(held).is_some_and(|it| it.0.contains(&id.start()));
        let held = self.arrange((1..number).map(|held| (Some(held), ())));
        let next = held.into_iter().filter_map(|(held, ())| held).find(awaits);
        self.late.extend(next.map(|next| (number, next)));
        self.awaited.insert(number, earlier);
        self.awaited.retain(|_, Earlier(names)| {
            names.retain(|name| *name != id.start());
            !names.is_empty()
        });
    }

    pub fn is_late(&self, number: u32) -> bool {
        self.late.contains_key(&number)
    }

    /// Takes messages as they arrived, the replies with their numbers, and gives them as written.
    pub fn arrange<T>(
        &self,
        arrived: impl IntoIterator<Item = (Option<u32>, T)>,
    ) -> Vec<(Option<u32>, T)> {
        let mut all: Vec<(Option<u32>, T)> = Vec::new();
        for (number, message) in arrived {
            let next = number.and_then(|number| self.late.get(&number));
            let place = next.and_then(|next| all.iter().rposition(|one| one.0 == Some(*next)));
            all.insert(place.unwrap_or(all.len()), (number, message));
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn four_replies_stand_as_written_in_whatever_order_they_arrive() {
        let id = |written: u8| MessageId([written; 16]);
        let all = (0..=255u8).map(|digits| [0, 2, 4, 6].map(|shift| digits >> shift & 3));
        for arrivals in all.filter(|one| (0..4).all(|written| one.contains(&written))) {
            let mut order = Order::default();
            for (number, written) in (1..).zip(arrivals) {
                order.take(number, id(written), Earlier::of((0..written).map(id)));
            }
            let shown = order.arrange((1..).map(Some).zip(arrivals));
            assert_eq!(Vec::from_iter(shown.into_iter().map(|one| one.1)), [0, 1, 2, 3]);
        }
    }
}
