//! How many reads a phone may send to one newsroom without its source's word.
//!
//! A mailbox can't tell a read from cover. But each is one more packet for that newsroom, and an
//! enemy who counts for long enough sees the tilt.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Params, Round};

const MOST: u64 = 16;
const A_DAY: u64 = 4;

/// What an app that is left open leaves for later unlocks.
const RESERVE: u64 = 4;

/// The round in which it will be whole again.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Allowance(Round);

fn cost(params: &Params) -> u64 {
    params.key_rounds / A_DAY
}

impl Allowance {
    pub fn left(self, params: &Params, now: Round) -> u64 {
        MOST.saturating_sub(self.0.0.saturating_sub(now.0).div_ceil(cost(params)))
    }

    pub fn is_low(self, params: &Params, now: Round) -> bool {
        self.left(params, now) <= RESERVE
    }

    pub fn spend(&mut self, params: &Params, now: Round) {
        if self.left(params, now) > 0 {
            self.0 = self.0.max(now) + cost(params);
        }
    }
}
