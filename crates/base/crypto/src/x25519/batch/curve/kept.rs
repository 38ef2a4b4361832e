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

/// From this many on, a new table pays for itself within three calls.
const WORTH_MAKING: usize = 2 * LANES;

/// Each takes 158 KiB.
const MOST: usize = 64;

thread_local! {
    /// The one used last comes first.
    static KEPT: RefCell<VecDeque<(MixKey, Rc<Table>)>> = const { RefCell::new(VecDeque::new()) };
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
                None if offers >= WORTH_MAKING => Rc::new(Table::new(&recipient.0)?),
                None => return None,
            };
            kept.truncate(MOST - 1);
            kept.push_front((*recipient, table.clone()));
            Some(table)
        })
    }
);
