//! What a desk leaves for a source, read receipts and replies, and the slips that it is cut into.
//!
//! A thread's letters form a chain, from the newest back. A letter's name stands for its bytes and
//! for every older letter, so a phone that has read back to a name that it knows has missed none.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::aead;
use lanternwire_protocol::{Round, codec};
use zeroize::Zeroizing;

use crate::packing::{deflate, inflate};
use crate::payload::{short, unpad};
use crate::{Answered, Earlier, Lookup, MessageId};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Letter {
    pub reply: Option<Reply>,
    /// The [`MessageId::start`] of each tip that has been opened since the letter before, and at
    /// most [`Letter::MAX_READ`].
    pub read: Vec<[u8; 4]>,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reply<Text = String> {
    /// Chosen at random by the desk. It outlasts the name of the reply's letter.
    pub id: MessageId,
    pub text: Text,
    pub earlier: Earlier,
    /// When it was first posted, or 0 if that is not known.
    pub posted: Round,
    pub answers: Option<Answered>,
}

/// A letter's reply as it travels.
#[derive(BorshSerialize, BorshDeserialize)]
enum Packed {
    None,
    Plain(Reply),
    Deflated(Reply<Vec<u8>>),
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct LetterName(pub [u8; 4]);

/// As much of a letter as one answer carries.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slip {
    pub name: LetterName,
    /// The next older letter. It becomes `None`, under the same `name`, when that one expires.
    pub previous: Option<LetterName>,
    /// How many slips the letter has.
    pub count: u8,
    /// The last slip's may end in padding.
    pub bytes: Vec<u8>,
}

/// Where a slip is filed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Filed {
    /// [`LetterName::NEWEST`] for a thread's newest letter, which is not filed under its own name.
    pub under: LetterName,
    pub index: u8,
}

impl Letter {
    pub const MAX_READ: usize = 4096;

    /// Cuts a thread's letters, given oldest first with their [`LetterName::chain`], into slips.
    pub fn file(letters: &[Self], names: &[LetterName]) -> Vec<(Filed, Slip)> {
        let mut slips = Vec::new();
        for (place, (letter, &name)) in letters.iter().zip(names).enumerate() {
            let under = if place + 1 == letters.len() { LetterName::NEWEST } else { name };
            let previous = place.checked_sub(1).map(|older| names[older]);
            let whole = letter.pack();
            let count = whole.len().div_ceil(Slip::ROOM);
            let count = u8::try_from(count).expect("a checked text and its receipts fit");
            slips.extend((0..count).zip(whole.chunks(Slip::ROOM)).map(|(index, bytes)| {
                (Filed { under, index }, Slip { name, previous, count, bytes: bytes.to_vec() })
            }));
        }
        slips
    }

    /// From all its slips, in order.
    pub fn join<'a>(slips: impl IntoIterator<Item = &'a Slip>) -> Option<Self> {
        let bytes = slips.into_iter().flat_map(|slip| &slip.bytes).copied();
        let (reply, read) = unpad(&Zeroizing::new(Vec::from_iter(bytes)))?;
        let reply = match reply {
            Packed::None => None,
            Packed::Plain(reply) => Some(reply),
            Packed::Deflated(reply) => {
                Some(reply.with_text(String::from_utf8(inflate(&reply.text)?).ok()?))
            }
        };
        Some(Self { reply, read })
    }

    /// The rows of a table that a copy of it takes if its text doesn't compress.
    pub fn most_rows(&self) -> usize {
        let len = borsh::object_length(self).expect("counting doesn't fail");
        (0..len).step_by(Slip::ROOM).map(|at| Slip::rows_for(Slip::ROOM.min(len - at))).sum()
    }

    /// One that fits a slip gains nothing from being compressed.
    fn pack(&self) -> Zeroizing<Vec<u8>> {
        let plain = Zeroizing::new(codec::bare(self));
        let long = self.reply.as_ref().filter(|_| plain.len() > Slip::ROOM);
        match long.and_then(|reply| Some(reply.with_text(deflate(reply.text.as_bytes())?))) {
            Some(reply) => Zeroizing::new(codec::bare(&(Packed::Deflated(reply), &self.read))),
            None => plain,
        }
    }
}

impl<Text> Reply<Text> {
    fn with_text<Other>(&self, text: Other) -> Reply<Other> {
        let Self { id, posted, answers, .. } = *self;
        Reply { id, text, earlier: self.earlier.clone(), posted, answers }
    }
}

impl Reply {
    /// One that names no earlier reply, no time and no tip.
    pub fn new(id: MessageId, text: &str) -> Self {
        let (earlier, posted, answers) = Default::default();
        Self { id, text: text.to_owned(), earlier, posted, answers }
    }
}

impl LetterName {
    /// No letter's own name.
    pub const NEWEST: Self = Self([0; 4]);

    /// The names of the letters that follow this one, oldest first. A thread's first follows the default.
    pub fn chain(mut self, letters: &[Letter]) -> Vec<Self> {
        let mut taken = BTreeSet::from([Self::NEWEST]);
        let name = |letter: &Letter| {
            let bytes = letter.pack();
            let draw = |tries: u32| {
                let parts: [&[u8]; 3] = [&self.0, &tries.to_le_bytes(), &bytes];
                Self(MessageId(short("lanternwire/1/letter-name", &parts)).start())
            };
            self = (0..).map(draw).find(|name| taken.insert(*name)).expect("names don't run out");
            self
        };
        letters.iter().map(name).collect()
    }
}

impl Slip {
    const HEADING_LEN: usize = 4 + 4 + 1;

    /// Filed in place of a thread's newest letter, for a phone that the table has no room for.
    pub const LEFT_OUT: Self =
        Self { name: LetterName::NEWEST, previous: None, count: 0, bytes: Vec::new() };

    /// The bytes of a letter that one holds.
    pub const ROOM: usize = Lookup::LEN - aead::TAG_LEN - Self::HEADING_LEN;

    /// Of a letter's first slip: the id of its reply. A phone that has shown that needs no more of it.
    pub fn reply_id(&self) -> Option<MessageId> {
        let (kind, id) = <(u8, MessageId)>::deserialize(&mut &self.bytes[..]).ok()?;
        (kind > 0).then_some(id)
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let previous = self.previous.unwrap_or(LetterName::NEWEST);
        [&codec::bare(&(self.name, previous, self.count))[..], &self.bytes].concat()
    }

    pub(crate) fn decode(mut plain: &[u8]) -> Option<Self> {
        let (name, previous, count) = BorshDeserialize::deserialize(&mut plain).ok()?;
        let previous = Some(previous).filter(|name| *name != LetterName::NEWEST);
        Some(Self { name, previous, count, bytes: plain.to_vec() })
    }

    /// The rows of a table that one sealed copy takes.
    pub fn rows(&self) -> usize {
        Self::rows_for(self.bytes.len())
    }

    fn rows_for(len: usize) -> usize {
        (Self::HEADING_LEN + len + aead::TAG_LEN).div_ceil(crate::table::ROW_LEN)
    }
}

impl std::fmt::Debug for Reply {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Reply({})", self.id)
    }
}

impl std::fmt::Debug for Slip {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Slip")
    }
}
