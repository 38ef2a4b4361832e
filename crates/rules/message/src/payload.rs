//! What a packet says to a mailbox, and what the mailbox answers. Both are padded with zeros.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Rng};
use lanternwire_protocol::{Params, Share, codec};
use rand::Rng as _;

use crate::{Cell, Lookup, Piece, Tag};

const SALT_LEN: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Payload {
    /// All zeros. A newsroom answers it as it does a cell, and stores nothing.
    Loop,
    Cell {
        /// Random, unless it reads a slip. It is never stored.
        tag: Tag,
        cell: Cell,
    },
    /// A piece that is not stored: a cell's tag without the cell.
    Read(Tag),
    /// To a witness.
    Complaint(Fragment),
    WantFinding {
        complaint: MessageId,
        piece: u16,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// To anything that this mailbox doesn't take.
    Nothing,
    /// A witness has the fragment, or a newsroom with no table has taken the packet.
    Stored,
    /// Two replicas have synced the packet's cell, if it had one. This is what its tag found.
    Found(Lookup),
    /// The witness has the whole complaint and no finding yet.
    Pending,
    Finding(Piece),
}

/// A piece of a named whole. A complaint's name is a digest of its bytes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fragment {
    pub name: MessageId,
    pub piece: Piece,
}

/// Names a tip, a reply or a complaint.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct MessageId(#[serde(with = "hex")] pub [u8; 16]);

impl Payload {
    pub fn cell(cell: Cell, rng: &mut Rng) -> Self {
        Self::Cell { tag: Tag::random(rng), cell }
    }

    /// What a hop adds for each of these mailboxes, given whether it is a newsroom's. More of it is
    /// cells than of blanks, since tips are cells.
    pub fn noise(is_newsroom: &[bool], stored: Share, rng: &mut Rng) -> Vec<Self> {
        let is_cell = is_newsroom.iter().map(|it| *it && (stored.draw(rng) || stored.draw(rng)));
        let is_cell = Vec::from_iter(is_cell);
        let mut cells = Cell::noise(is_cell.iter().filter(|it| **it).count(), rng);
        let payload = |is_cell| match is_cell {
            true => Self::cell(cells.pop().expect("one was made for it"), rng),
            false => Self::cover(rng),
        };
        is_cell.into_iter().map(payload).collect()
    }

    /// A read of a random tag. Even the mailbox can't tell it from a real one.
    pub fn cover(rng: &mut Rng) -> Self {
        Self::Read(Tag::random(rng))
    }

    pub fn tag(&self) -> Option<Tag> {
        match self {
            Self::Cell { tag, .. } | Self::Read(tag) => Some(*tag),
            Self::Loop | Self::Complaint(_) | Self::WantFinding { .. } => None,
        }
    }

    /// Without its padding, which building a packet adds.
    pub fn encode(&self) -> Vec<u8> {
        codec::bare(self)
    }

    pub fn decode(padded: &[u8]) -> Option<Self> {
        unpad(padded)
    }
}

impl Answer {
    pub fn is_stored(&self) -> bool {
        matches!(self, Self::Stored | Self::Found(_))
    }

    /// Fills `room`, which is `room_out` bytes long.
    ///
    /// It starts with random bytes. Sealing is deterministic, so without them an exit that showed
    /// one slice to two replicas would see which answers differ.
    ///
    /// # Panics
    /// If a piece was cut for more room than that.
    pub fn encode_into(&self, mut room: &mut [u8], rng: &mut Rng) {
        let salt: [u8; SALT_LEN] = rng.random();
        (salt, self).serialize(&mut room).expect("pieces are cut to fit an answer");
        room.fill(0);
    }

    pub fn decode(padded: &[u8]) -> Option<Self> {
        unpad(padded.get(SALT_LEN..)?)
    }
}

impl Fragment {
    /// The bytes of a whole that one packet carries.
    pub fn room_in(params: &Params) -> usize {
        params.room_in() - (1 + 16 + Piece::OVERHEAD)
    }

    /// The bytes of a whole that one answer carries.
    pub fn room_out(params: &Params) -> usize {
        params.room_out() - (SALT_LEN + 2 + 16 + Piece::OVERHEAD)
    }
}

impl MessageId {
    /// The name of these bytes.
    pub fn of(whole: &[u8]) -> Self {
        Self(short("lanternwire/1/name", &[whole]))
    }

    pub fn random(rng: &mut Rng) -> Self {
        Self(rng.random())
    }

    /// What names it in a list.
    pub fn start(self) -> [u8; 4] {
        *self.0.first_chunk().expect("4 of 16")
    }
}

impl fmt::Display for MessageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for MessageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The first half of a labelled digest.
pub(crate) fn short(label: &str, parts: &[&[u8]]) -> [u8; 16] {
    *Digest::of(label, parts).0.first_chunk().expect("16 of 32")
}

/// Decodes a value that only zeros follow.
pub fn unpad<T: BorshDeserialize>(mut padded: &[u8]) -> Option<T> {
    let value = T::deserialize(&mut padded).ok()?;
    (padded.iter().fold(0, |all, byte| all | byte) == 0).then_some(value)
}

/// Encodes a value, then adds zeros until `overhead` more bytes would fill whole pieces.
pub(crate) fn pad(value: &impl BorshSerialize, overhead: usize, room: usize) -> Vec<u8> {
    let mut bytes = codec::bare(value);
    bytes.resize((bytes.len() + overhead).next_multiple_of(room) - overhead, 0);
    bytes
}
