//! What a relay tells the witnesses of its links, with each ping. See "Rests" in
//! `docs/spec/documents.md`.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BatchId, ByRelay, Hop, Round, Signed};

crate::statements! {
    Dispute => "dispute",
    Setback => "setback",
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pleas {
    pub dispute: Option<Signed<Dispute>>,
    pub setback: Option<Signed<Setback>>,
    /// It has lost the witnesses, and has yet to learn whether that was a setback of its own.
    pub is_unsure: bool,
}

/// "I can't work with this neighbour." One of the two is at fault and nobody can tell which, so
/// both rest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dispute {
    pub batch: BatchId,
    /// The signer's position.
    pub hop: Hop,
    pub against: Hop,
}

/// "My own line or machine failed me, up to this round." It costs nothing unless its signer is in
/// a dispute, which it then answers for alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Setback {
    pub batch: BatchId,
    pub hop: Hop,
    pub cause: Mishap,
}

impl Setback {
    /// A mishap may still fail a batch this many rounds later.
    pub const AFTERMATH_ROUNDS: u64 = 4;

    /// Whether its signer can dispute a batch of this round, and not answer for that itself. One that
    /// has stopped [owns to a lapse](crate::Drain) for any dispute.
    pub fn is_over_by(&self, round: Round) -> bool {
        round > self.batch.round + Self::AFTERMATH_ROUNDS
            && !matches!(self.cause, Mishap::Restarted | Mishap::Disk)
    }

    /// Whether it takes the place of another by the same relay.
    pub fn follows(&self, other: &Self) -> bool {
        (self.batch.round, self.batch.epoch) > (other.batch.round, other.batch.epoch)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Mishap {
    /// More came down its line than the line could carry.
    Swamped,
    Paused,
    /// It couldn't reach the witnesses.
    CutOff,
    Restarted,
    /// Its disk takes no writes, or has lost its key.
    Disk,
}

impl Dispute {
    /// Only neighbours may dispute. If others could, any relay could have any other rest.
    pub fn is_between_neighbours(&self) -> bool {
        self.hop.index().abs_diff(self.against.index()) == 1
    }
}

impl ByRelay for Dispute {
    fn place(&self) -> (&BatchId, Hop) {
        (&self.batch, self.hop)
    }
}

impl ByRelay for Setback {
    fn place(&self) -> (&BatchId, Hop) {
        (&self.batch, self.hop)
    }
}
