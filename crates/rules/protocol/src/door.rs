//! What a phone is shown at a door before it uploads. See `docs/spec/doors.md`.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BatchId, ByRelay, Epoch, Hop, Round, Schedule};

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

/// A witness's word on the whole network, signed every quarter of a round and at any news.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bulletin {
    /// Milliseconds since round 0 began.
    pub time_ms: u64,
    pub epoch: Epoch,
    /// For the round of `time_ms` and the next, unless nothing is closed in them.
    #[borsh(deserialize_with = "crate::codec::at_most::<2, _, _>")]
    pub listings: Vec<Listing>,
    /// Whether so many doors are full that a refused packet is better not tried again.
    pub crowded: bool,
    /// How many batches most rounds have. A closed cascade's phones retry in as many groups.
    pub parts: u8,
}

/// The cascades that take no packets in one round. It names that round, so it never goes stale.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    pub epoch: Epoch,
    pub round: Round,
    /// Bit `n % 8` of byte `n / 8` is set if cascade `n` is closed.
    #[borsh(deserialize_with = "crate::codec::at_most::<{ BatchId::MAX_CASCADES / 8 }, _, _>")]
    pub closed: Vec<u8>,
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
    /// Whether it lists this batch's cascade as closed in this batch's round.
    pub fn lists(&self, batch: &BatchId) -> bool {
        self.listings.iter().any(|listing| {
            (listing.epoch, listing.round) == (batch.epoch, batch.round)
                && listing.has(batch.cascade)
        })
    }
}

impl Listing {
    pub fn new(epoch: Epoch, round: Round, cascades: impl IntoIterator<Item = u16>) -> Self {
        let mut closed = Vec::new();
        for cascade in cascades.into_iter().map(usize::from) {
            closed.resize(closed.len().max(cascade / 8 + 1), 0);
            closed[cascade / 8] |= 1 << (cascade % 8);
        }
        Self { epoch, round, closed }
    }

    pub fn has(&self, cascade: u16) -> bool {
        self.closed.get(usize::from(cascade / 8)).is_some_and(|byte| byte >> (cascade % 8) & 1 == 1)
    }

    pub fn count(&self) -> usize {
        self.closed.iter().map(|byte| byte.count_ones() as usize).sum()
    }
}

impl ByRelay for Placard {
    fn place(&self) -> (&BatchId, Hop) {
        (&self.batch, Hop::ENTRY)
    }
}
