//! Traffic between two neighbours that goes through another relay of their cascade. See
//! `docs/spec/rounds.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{BatchId, Hop};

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
