//! The tags under which a desk's parcels wait, and the ratchet that makes them.
//!
//! A parcel's tag changes with each slot, so no two of a phone's polls share one. The tags of one
//! [`PERIOD`] come from one step of a ratchet. The desk gives the mailbox the ratchet as it stands
//! when the parcel is made, from which later tags follow and earlier ones don't. So even a mailbox
//! that records every poll can't tell those that came too early from cover, which polls a random
//! tag.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Digest;
use lanternwire_protocol::{Params, Round};

use crate::payload::short;

/// The rounds between two steps of a ratchet.
pub const PERIOD: u64 = 64;

/// The periods in one run of the inner chain. Two chains keep a month's ratcheting to about
/// 300 hashes, where one would take 10,000.
const RUN: u64 = 128;

/// What a poll asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Tag(pub [u8; 16]);

/// Yields one parcel's tags from some period on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TagRatchet {
    period: u64,
    inner: Digest,
    /// The seed of the next run.
    outer: Digest,
}

/// The period that `round` is in.
pub fn period(round: Round) -> u64 {
    round.0 / PERIOD
}

/// The first of the rounds that share their tags with `round`. A phone has one slot in them at most.
pub fn tag_round(params: &Params, round: Round) -> Round {
    round - round.0 % PERIOD % params.slot_rounds
}

impl TagRatchet {
    /// The ratchet at the start of the run that `period` is in.
    pub(crate) fn new(seed: Digest, period: u64) -> Self {
        Self {
            period: period - period % RUN,
            inner: Digest::of("lanternwire/1/tag-inner", &[&seed.0]),
            outer: Digest::of("lanternwire/1/tag-outer", &[&seed.0]),
        }
    }

    pub fn period(&self) -> u64 {
        self.period
    }

    /// Moves forward to `period`. It can't move back.
    pub fn advance(&mut self, period: u64) {
        while self.period / RUN < period / RUN {
            *self = Self::new(self.outer, (self.period / RUN + 1) * RUN);
        }
        while self.period < period {
            self.inner = Digest::of("lanternwire/1/tag-step", &[&self.inner.0]);
            self.period += 1;
        }
    }

    /// The tag for a [`tag_round`] of its period.
    pub fn tag(&self, round: Round) -> Tag {
        Tag(short("lanternwire/1/tag", &[&self.inner.0, &round.0.to_le_bytes()]))
    }
}
