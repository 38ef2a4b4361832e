//! Traffic between two neighbours that goes through a third server: another relay of their cascade,
//! or a witness that escorts it. See `docs/spec/rounds.md`.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{BatchId, Digest, Hop, Network, NodeId, Roster, Signed};

crate::statements! {
    Escalation => "escalation",
}

/// A message from one hop to its neighbour. The server between them passes on the same bytes.
/// Nothing proves who wrote it, so only what is signed inside it counts against anyone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Forwarded {
    pub batch: BatchId,
    pub from: Hop,
    pub to: Hop,
    /// An encoded [`Message`](crate::wire::Message) about that batch.
    pub message: Bytes,
}

/// A witness's "this cascade keeps failing: let the escort of this level carry it."
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Escalation {
    /// The epoch's directory.
    pub directory: Digest,
    pub cascade: u16,
    pub level: u16,
}

/// From an escort to each of the five: "send your traffic through me up to this batch's round."
/// To a witness, it only shows the votes that its sender has for a level.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summons {
    pub batch: BatchId,
    pub level: u16,
    #[borsh(deserialize_with = "crate::codec::at_most::<{ u8::MAX as usize }, _, _>")]
    pub votes: Vec<Signed<Escalation>>,
}

impl Summons {
    /// Whether enough seats have voted for its level to include an honest one.
    pub fn is_warranted(&self, network: &Network, roster: &Roster) -> bool {
        let (directory, cascade) = (roster.digest(), self.batch.cascade);
        let wanted = Escalation { directory, cascade, level: self.level };
        let seat = |vote: &Signed<Escalation>| {
            let seat = roster.witnesses().position(|witness| witness == vote.signer)?;
            (vote.body == wanted && vote.check().is_ok()).then_some(seat)
        };
        let seats: BTreeSet<_> =
            self.votes.iter().take(roster.seats.len()).flat_map(seat).collect();
        roster.cascade(&self.batch).is_ok() && seats.len() >= network.some_honest()
    }
}

impl Roster {
    /// The witness that escorts a cascade at a level. Each level has the next seat.
    pub fn escort(&self, cascade: u16, level: u16) -> NodeId {
        let seat = (usize::from(cascade) + usize::from(level)) % self.seats.len();
        self.seats[seat].body.witness
    }
}
