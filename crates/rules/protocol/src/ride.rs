//! Which cascade takes a ride. See "Rides" in `docs/spec/phones.md`.
//!
//! The phone draws it, so whoever forces a ride can't know where that will go. Invariant: however
//! many cascades are troubled or closed, none gets over about one and a half times its even share of rides.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Digest;

use crate::{Directory, Schedule};

/// A slot's second or third try.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ride {
    /// Since the slot's own.
    pub rounds: u8,
    /// Fresh for each ride.
    pub draw: u32,
}

/// What bulletins say of a cascade, from the best for a ride to the worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    #[default]
    Sound,
    /// Witnesses' loops have lately met what makes a phone ride.
    Troubled,
    Closed,
}

impl Ride {
    /// Rides avoid at most one cascade in this many, or an enemy could trouble or close all but its own.
    const AVOIDED: usize = 3;

    /// In how many rounds after its own a slot may ride. All are before the phone's next slot.
    pub fn last(directory: &Directory) -> u8 {
        let most = match directory.cascades.len() {
            0 | 1 => 0,
            // An enemy knows which cascades will be in use, so earning rides would hardly ration it.
            cascades if usize::from(directory.params.lanes) < cascades => 1,
            _ => Schedule::RIDE_ROUNDS,
        };
        u64::from(most).min(directory.params.slot_rounds - 1) as u8
    }

    /// The first of sixteen picks from these cascades that is as healthy as any of them.
    pub fn choose(&self, from: &[u16], health: impl Fn(u16) -> Health) -> Option<u16> {
        let mut healths = Vec::from_iter(from.iter().copied().map(health));
        let mut worst_first = Vec::from_iter(&mut healths);
        worst_first.sort_by_key(|one| Reverse(**one));
        let rest = worst_first.into_iter().skip((from.len() + 1) / Self::AVOIDED);
        rest.for_each(|one| *one = Health::Sound);
        let Digest(random) = Digest::of("lanternwire/1/ride", &[&self.draw.to_le_bytes()]);
        let pick = |two: &[u8; 2]| usize::from(u16::from_le_bytes(*two)).checked_rem(from.len());
        let picks = random.as_chunks().0.iter().filter_map(pick);
        picks.min_by_key(|at| healths[*at]).map(|at| from[at])
    }
}
