//! Which rounds a phone sends in, and with whom. See `docs/spec/phones.md`.
//!
//! A phone's lane and phase are drawn once. Everything else follows from the directory, so the
//! phones that share both numbers share every batch.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Rng;
use lanternwire_protocol::{GROUPS, Group, Params};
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

    /// Its lane, and the group of that which fixes its batch when a round has several.
    pub fn group(self, params: &Params) -> Group {
        let lanes = u32::from(params.lanes);
        Group {
            lane: (self.lane % lanes) as u16,
            index: (self.lane / lanes % u32::from(GROUPS)) as u8,
        }
    }
}

/// The groups of a slot's packets.
pub fn of_slot(directory: &lanternwire_protocol::Directory, number: u32) -> Vec<Group> {
    let (first, lanes) =
        (Cohort { lane: number, phase: 0 }.group(&directory.params), directory.params.lanes);
    let count = lanes.min(3).min(directory.cascades.len().max(1) as u16);
    (0..count).map(|place| Group { lane: (first.lane + place) % lanes, ..first }).collect()
}
