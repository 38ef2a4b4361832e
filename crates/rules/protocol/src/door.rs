//! What a phone is shown at a door before it uploads. See `docs/spec/doors.md`.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BatchId, ByRelay, Epoch, Hop, Schedule};

crate::statements! {
    Placard => "placard",
    Bulletin => "bulletin",
}

/// Each lane's phones fall into this many fixed groups, and a batch holds whole groups.
pub const GROUPS: u8 = 6;

/// An entry's word on one round. It is signed so that no door can change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placard {
    pub batch: BatchId,
    pub says: Says,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Says {
    /// The round's terms. Said again of a batch that was sent, it gives that one a longer journey.
    Open(Offer),
    /// Neither this batch nor a later part of its round will be sent.
    Closed,
    /// This batch was sent and has stopped moving. It may still come back.
    Stalling,
}

/// The terms on which a round takes packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// How many batches the round has. It is 0 if there is no room at all.
    pub parts: u8,
    /// The packets that each door may take.
    pub share: u32,
    /// How long answers have lately taken from the end of their round, in percent of a round.
    pub journey: u16,
}

/// Shows that the entry has opened a packet's outer layer. Only it and the sender can make one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Token(pub [u8; 16]);

/// A witness's word on the whole network, signed once a round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bulletin {
    /// Milliseconds since round 0 began.
    pub time_ms: u64,
    pub epoch: Epoch,
    /// Bit `n % 8` of byte `n / 8` is set if cascade `n` of that epoch is closed.
    #[borsh(deserialize_with = "crate::codec::at_most::<{ BatchId::MAX_CASCADES / 8 }, _, _>")]
    pub closed: Vec<u8>,
    /// Whether so many doors are full that a refused packet is better not tried again.
    pub crowded: bool,
    /// How many batches most rounds have. A closed cascade's phones retry in as many groups.
    pub parts: u8,
}

impl Offer {
    /// When the answer should have come, in percent of a round from the start of the packet's own.
    pub fn answered_by(&self) -> u32 {
        100 + self.journey() * 3 / 2 + 25
    }

    /// The journey that a phone allows for, whatever the entry says.
    pub fn journey(&self) -> u32 {
        u32::from(self.journey).min(100 * Schedule::JOURNEY_ROUNDS as u32)
    }

    /// The batch that takes a group's packets.
    pub fn part(&self, group: u8) -> u8 {
        group % GROUPS * self.parts.clamp(1, GROUPS) / GROUPS
    }
}

impl Bulletin {
    pub fn bitmap(closed: impl IntoIterator<Item = u16>) -> Vec<u8> {
        let mut bits = Vec::new();
        for cascade in closed.into_iter().map(usize::from) {
            bits.resize(bits.len().max(cascade / 8 + 1), 0);
            bits[cascade / 8] |= 1 << (cascade % 8);
        }
        bits
    }

    pub fn lists(&self, epoch: Epoch, cascade: u16) -> bool {
        let byte = self.closed.get(usize::from(cascade / 8));
        self.epoch == epoch && byte.is_some_and(|byte| byte >> (cascade % 8) & 1 == 1)
    }
}

impl ByRelay for Placard {
    fn place(&self) -> (&BatchId, Hop) {
        (&self.batch, Hop::ENTRY)
    }
}
