//! The coarse clock of everything that is stored: five days a step, by default.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Params, Round};

/// A sixth of `keep_rounds`. All that is made in one era expires together, so a stored record
/// says nothing finer about when it came, and a sequence of parcels never has a gap.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Era(pub u64);

impl Era {
    /// The eras for which a record lives, its own included: at least `keep_rounds` in all.
    pub const LIFE: u64 = 7;

    pub fn of(params: &Params, round: Round) -> Self {
        Self(round.0 / params.keep_rounds.div_ceil(6))
    }

    pub fn start(self, params: &Params) -> Round {
        Round(self.0.saturating_mul(params.keep_rounds.div_ceil(6)))
    }

    pub fn plus(self, eras: u64) -> Self {
        Self(self.0.saturating_add(eras))
    }

    pub fn has_expired(self, now: Self) -> bool {
        self.plus(Self::LIFE) <= now
    }
}
