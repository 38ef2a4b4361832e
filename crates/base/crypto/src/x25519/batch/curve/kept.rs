//! The tables of the recipients that a thread has lately sent many offers to.
//!
//! A table is public and changes no result. A phone makes one offer to each recipient, so it
//! never makes or keeps one.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use super::LANES;
use super::table::Table;
use crate::MixKey;

/// From this many offers in one call on, a table that is at hand is cheaper than ladders.
pub const WORTH_USING: usize = LANES / 2;

/// Ladders for this many offers cost as much more than a table as making one does.
const WORTH_MAKING: usize = 8 * LANES;

/// The recipients without a table whose offers are counted. A witness comes back to one only after
/// hundreds of others, by when its table would be gone.
const COUNTED: usize = MOST / 2;

/// Each takes 158 KiB.
const MOST: usize = 64;

thread_local! {
    /// The one used last comes first.
    static KEPT: RefCell<VecDeque<(MixKey, Rc<Table>)>> = const { RefCell::new(VecDeque::new()) };
    static OFFERS: RefCell<VecDeque<(MixKey, usize)>> = const { RefCell::new(VecDeque::new()) };
}

vectorised!(
    /// The table for this many offers to a recipient, unless ladders are cheaper or it has none.
    pub fn table(recipient: &MixKey, offers: usize) -> Option<Rc<Table>> {
        if offers < WORTH_USING {
            return None;
        }
        KEPT.with_borrow_mut(|kept| {
            let table = match kept.iter().position(|(key, _)| key == recipient) {
                Some(place) => kept.remove(place)?.1,
                None if has_earned_one(recipient, offers) => Rc::new(Table::new(&recipient.0)?),
                None => return None,
            };
            kept.truncate(MOST - 1);
            kept.push_front((*recipient, table.clone()));
            Some(table)
        })
    }
);

fn has_earned_one(recipient: &MixKey, offers: usize) -> bool {
    OFFERS.with_borrow_mut(|counts| {
        let place = counts.iter().position(|(key, _)| key == recipient);
        let all = offers + place.and_then(|place| counts.remove(place)).map_or(0, |(_, old)| old);
        counts.truncate(COUNTED - 1);
        if all < WORTH_MAKING {
            counts.push_front((*recipient, all));
        }
        all >= WORTH_MAKING
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_recipients_in_turn_earn_tables_and_hundreds_do_not() {
        for (keys, earned) in [(0..5, [0, 0, 5, 0]), (5..205, [0; 4])] {
            let round =
                |_| keys.clone().filter(|it| has_earned_one(&MixKey([*it; 32]), 24)).count();
            assert_eq!(earned.map(round), earned);
        }
    }
}
