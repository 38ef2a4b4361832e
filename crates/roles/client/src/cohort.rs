//! Which rounds a phone sends in, and with whom. See `docs/spec/phones.md`.
//!
//! A phone's lane and phase are drawn once. Everything else follows from the directory, so the
//! phones that share both numbers share every batch.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Rng;
use rand::Rng as _;

/// Two random numbers, which the directory's `lanes` and `slot_rounds` reduce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cohort {
    pub lane: u32,
    pub phase: u32,
}

impl Cohort {
    pub fn draw(rng: &mut Rng) -> Self {
        Self { lane: rng.random(), phase: rng.random() }
    }
}
