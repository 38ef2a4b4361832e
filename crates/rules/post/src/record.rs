//! What earlier releases left at a mailbox. Replicas keep and copy it until it expires.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::{Era, Fragment, MAX_WHOLE, MessageId};
use lanternwire_protocol::{Params, Round};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub era: Era,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// Part of a tip.
    Fragment(Fragment),
    /// A letter. Nothing reads it, since the desk posts its own copy again.
    Parcel { niche: MessageId, name: MessageId, ratchet: Box<[u8; 72]>, sealed: Vec<u8> },
    /// It stands for a tip that was shown or erased.
    Mark(MessageId),
}

/// Names a record. A record whose key is already held is a duplicate.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Key {
    Fragment { tip: TipKey, index: u16 },
    Parcel { niche: MessageId, version: u32 },
    Mark(MessageId),
}

/// Names all the fragments of one tip.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct TipKey {
    pub name: MessageId,
    pub count: u16,
}

impl Record {
    pub fn key(&self) -> Key {
        match &self.body {
            Body::Fragment(Fragment { name, piece }) => Key::Fragment {
                tip: TipKey { name: *name, count: piece.count },
                index: piece.index,
            },
            Body::Parcel { niche, name, .. } => {
                let [.., a, b, c, d] = name.0;
                Key::Parcel { niche: *niche, version: u32::from_le_bytes([a, b, c, d]) }
            }
            Body::Mark(name) => Key::Mark(*name),
        }
    }

    /// Whether it is within every bound, and has not expired.
    pub fn is_acceptable(&self, params: &Params, now: Round) -> bool {
        !self.era.has_expired(Era::of(params, now))
            && match &self.body {
                Body::Fragment(Fragment { piece, .. }) => {
                    piece.index < piece.count
                        && usize::from(piece.count) * piece.bytes.len() <= MAX_WHOLE
                }
                Body::Parcel { sealed, .. } => sealed.len() <= MAX_WHOLE,
                Body::Mark(_) => true,
            }
    }
}

impl TipKey {
    pub fn fragments(self) -> impl Iterator<Item = Key> {
        (0..self.count).map(move |index| Key::Fragment { tip: self, index })
    }
}
