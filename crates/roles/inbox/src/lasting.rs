//! The marks that outlive their tips, because a phone may send a tip after a sleep of any length.
//!
//! Such a phone can't tell whether it is a copy that has been put back. So the desk does: it keeps
//! the marks of shown and erased tips, and knows from which era on it has them all. An old mark loses
//! its date but for the year, and a flood's are dropped, or every later note would carry them.

use std::collections::BTreeMap;

use lanternwire_message::{Era, MessageId};

use crate::register::Name;

/// Added to the era of a mark that lasts.
const LASTING: u64 = 1 << 31;

/// In eras, by default.
pub(crate) const YEAR: u64 = 73;

/// The most that are kept past their tips' lives. With a quiet desk's others, they fit the shortest note.
const MOST_OLD: usize = 1 << 15;

/// It stands for no tip. Its era is the first from which no lasting mark is missing. Earlier releases,
/// whose marks only the root key makes, had zeros for it.
pub(crate) const WHOLE_FROM: MessageId = MessageId(1u128.to_be_bytes());

pub(crate) fn lasting(era: Era) -> Era {
    era.plus(LASTING)
}

/// A mark's era, whether or not it lasts.
pub(crate) fn plain(era: Era) -> Era {
    Era(era.0 % LASTING)
}

/// Keeps each year's old marks if all of them fit, the latest years first.
pub(crate) fn age(names: &mut BTreeMap<Name, Era>, now: Era) {
    let is_old = |name: &Name, era: Era| {
        era.0 >= LASTING && plain(era).has_expired(now) && *name != Name::Mark(WHOLE_FROM)
    };
    let mut years = BTreeMap::<Era, usize>::new();
    for (_, era) in names.iter_mut().filter(|(name, era)| is_old(name, **era)) {
        era.0 -= plain(*era).0 % YEAR;
        *years.entry(*era).or_default() += 1;
    }
    let mut room = MOST_OLD;
    for (year, count) in years.into_iter().rev() {
        if count <= room {
            room -= count;
        } else {
            names.retain(|name, era| *era != year || !is_old(name, *era));
            let whole_from = names.entry(Name::Mark(WHOLE_FROM)).or_default();
            *whole_from = year.plus(YEAR).min(lasting(now)).max(*whole_from);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn marks(numbers: std::ops::Range<usize>, era: u64) -> impl Iterator<Item = (Name, Era)> {
        let mark = |number| Name::Mark(MessageId((number as u128).to_le_bytes()));
        numbers.map(move |number| (mark(number), lasting(Era(era))))
    }

    #[test]
    fn an_old_mark_keeps_only_its_year() {
        let mut names = marks(1..2, 80).chain(marks(2..3, 99)).collect();
        age(&mut names, Era(100));
        assert!(names.into_iter().eq(marks(1..2, YEAR).chain(marks(2..3, 99))));
    }

    #[test]
    fn a_floods_year_is_forgotten_and_the_desk_knows_that_it_is() {
        let flood = marks(9..10 + MOST_OLD, 80);
        let mut names = marks(0..9, 3).chain(flood).collect();
        age(&mut names, Era(100));
        assert_eq!(names.remove(&Name::Mark(WHOLE_FROM)), Some(lasting(Era(100))));
        assert!(names.into_iter().eq(marks(0..9, 0)));
    }
}
