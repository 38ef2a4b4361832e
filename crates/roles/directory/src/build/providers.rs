//! Keeps a hosting provider, which can read its customers' memory, from holding most of a cascade.
//!
//! Nobody can check where a relay is hosted. So a provider's name never decides whether a relay is
//! placed, or in which position. It only evens out that provider's relays among the cascades, and
//! that gathers nobody. See `journal/providers.md`.

use std::collections::BTreeMap;

use lanternwire_protocol::{Cascade, HOPS};

use super::{Candidate, Parting};

pub const MOST_OF_A_PROVIDER: usize = 3;

pub type Five<'a> = [&'a Candidate; HOPS];

/// Each cascade with too many of one provider's relays swaps one with the next cascade that has room.
pub fn scatter(cascades: &[Cascade], candidates: &[Candidate], parting: &Parting) -> Vec<Cascade> {
    let all = BTreeMap::from_iter(candidates.iter().map(|one| (one.entry.id, one)));
    let mut rows: Vec<Five> =
        cascades.iter().map(|one| one.each_ref().map(|relay| all[&relay.id])).collect();
    for (row, at) in (0..rows.len()).flat_map(|row| (0..HOPS).map(move |at| (row, at))) {
        let (ours, leaving) = (rows[row], rows[row][at]);
        if is_within_bound(ours, at, leaving) {
            continue;
        }
        let has_room = |other: &usize| {
            let (theirs, coming) = (rows[*other], rows[*other][at]);
            coming.provider != leaving.provider
                && is_within_bound(theirs, at, leaving)
                && is_sound_with(theirs, at, leaving, parting)
                && is_sound_with(ours, at, coming, parting)
        };
        if let Some(other) = (row + 1..rows.len()).chain(0..row).find(has_room) {
            rows[row][at] = std::mem::replace(&mut rows[other][at], leaving);
        }
    }
    rows.iter().map(|row| row.map(|one| one.entry.clone())).collect()
}

/// Whether `new` would not be one too many of its provider's, in that position.
pub fn is_within_bound(five: Five, at: usize, new: &Candidate) -> bool {
    let alike = (0..HOPS).filter(|hop| *hop != at && five[*hop].provider == new.provider);
    new.provider.is_none() || alike.count() < MOST_OF_A_PROVIDER
}

/// Whether they would still have five operators with `new` in that position, and no cut that they
/// could have parted before.
pub fn is_sound_with(five: Five, at: usize, new: &Candidate, parting: &Parting) -> bool {
    let before = five.map(|one| one.entry.id);
    let mut after = before;
    after[at] = new.entry.id;
    (0..HOPS).all(|hop| hop == at || five[hop].operator != new.operator)
        && (parting.can_part(after) || !parting.can_part(before))
}
