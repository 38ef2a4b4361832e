//! Which rounds a phone sends in, and through which cascades. See `docs/spec/phones.md`.
//!
//! A phone's lane and phase are drawn once. Everything else follows from the directory, so the
//! phones that share both numbers share every batch, retries included.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Digest;
use lanternwire_machine::Rng;
use lanternwire_protocol::{Directory, GROUPS, Params, Round};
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

    /// Which of its lane's groups it is in. That fixes its batch when a round has several.
    pub fn group(self, params: &Params) -> u8 {
        (self.lane / u32::from(params.lanes) % u32::from(GROUPS)) as u8
    }

    /// Equal for the phones that share their batches.
    pub(crate) fn reduced(self, params: &Params) -> (u32, u64) {
        (self.lane % u32::from(params.lanes), u64::from(self.phase) % params.slot_rounds)
    }
}

/// The order in which each lane tries an epoch's cascades, for the slots of one round.
///
/// The cascades stand on a ring. Lanes start at consecutive places and all take the same steps,
/// so each step spreads them evenly, and the start moves on by one place with each slot.
#[derive(Clone, Debug)]
pub struct Order {
    ring: Vec<u16>,
    steps: Vec<u16>,
    lanes: u32,
    turn: u64,
}

impl Order {
    /// # Panics
    /// If the directory has no cascades.
    pub fn new(directory: &Directory, round: Round) -> Self {
        let count = u16::try_from(directory.cascades.len()).unwrap_or(u16::MAX);
        assert!(count > 0, "only a running epoch has an order");
        let shuffled = |label: &str, salt: u64| {
            let mut numbers: Vec<u16> = (0..count).collect();
            numbers.sort_by_cached_key(|number| {
                Digest::of(label, &[&directory.seed.0, &salt.to_le_bytes(), &number.to_le_bytes()])
            });
            numbers
        };
        let mut steps = shuffled("lanternwire/1/cascade-steps", round.0);
        // The places where the next slot starts and the last one started are the last resort.
        steps.sort_by_key(|step| (*step != 0, *step == 1 || *step == count - 1));
        Self {
            ring: shuffled("lanternwire/1/cascade-ring", 0),
            steps,
            lanes: directory.params.lanes.into(),
            turn: round.0 / directory.params.slot_rounds,
        }
    }

    /// The cascade that a lane tries after `step` others have failed it. Each group takes the
    /// steps after the first, other than the last resorts, from a place of its own.
    pub fn cascade(&self, lane: u32, group: u8, step: usize) -> u16 {
        let (count, mut step) = (self.ring.len(), step % self.ring.len());
        let turning = if count > 4 { count - 3 } else { count - 1 };
        if (1..=turning).contains(&step) {
            step = 1 + (step - 1 + usize::from(group) * turning / usize::from(GROUPS)) % turning;
        }
        let start = (lane % self.lanes) as usize + (self.turn % count as u64) as usize;
        self.ring[(start + usize::from(self.steps[step])) % count]
    }
}
