//! What a cascade says of a round before it takes packets. See `docs/spec/gateways.md`.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BatchId, ByRelay, Hop};

crate::statements! {
    Grant => "grant",
    Placard => "placard",
}

/// Each lane's phones fall into this many fixed groups, and a batch holds whole groups.
pub const GROUPS: u8 = 6;

/// A hop's "I will carry this many packets in this round." With no room, it takes a grant back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    pub batch: BatchId,
    pub hop: Hop,
    pub room: u32,
}

/// An entry's word on one round. It is signed so that no gateway can change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placard {
    pub batch: BatchId,
    pub says: Says,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Says {
    Open(Offer),
    /// Neither this batch nor a later part of its round will be sent.
    Closed,
    /// Most seats have too little credit for their callers, so another would do no better.
    Full,
}

/// The terms on which a round takes packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// How many batches the round has.
    pub parts: u8,
    /// The packets that they may have in all.
    pub room: u32,
}

/// Shows that the entry has opened a packet's outer layer. Only it and the sender can make one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Token(pub [u8; 16]);

impl ByRelay for Grant {
    fn place(&self) -> (&BatchId, Hop) {
        (&self.batch, self.hop)
    }
}

impl ByRelay for Placard {
    fn place(&self) -> (&BatchId, Hop) {
        (&self.batch, Hop::ENTRY)
    }
}
