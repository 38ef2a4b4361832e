//! What a card says besides the fields that every release reads.
//!
//! It travels as an entry in the card's list of desks, so earlier releases pass it on unchanged. It
//! starts with 24 bytes of a digest, so it is no key that anyone could sign with.

use lanternwire_crypto::Digest;
use lanternwire_protocol::{NewsroomCard, NodeId};

use crate::Era;

/// Only a desk that takes [late tips](crate::Tip::waited) signs one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Annex {
    /// From this era on, no replica holds a former desk's table.
    pub sole_from: Era,
}

impl Annex {
    pub fn after_take_over(era: Era) -> Self {
        Self { sole_from: era.plus(Era::LIFE + 1) }
    }

    pub fn of(card: &NewsroomCard) -> Option<Self> {
        card.desks.iter().find_map(|entry| {
            let annex = Self { sole_from: Era(u64::from_le_bytes(*entry.0.last_chunk()?)) };
            (annex.entry() == *entry).then_some(annex)
        })
    }

    pub fn entry(self) -> NodeId {
        let mut bytes = Digest::of("lanternwire/1/card-annex", &[]).0;
        bytes[24..].copy_from_slice(&self.sole_from.0.to_le_bytes());
        NodeId(bytes)
    }
}
