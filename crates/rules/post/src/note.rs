//! What a desk leaves at its mailbox for its future self: which tips it has shown and erased.
//!
//! Each note holds all that its writer knows, so it replaces the notes that the writer had read.
//! A crash or an old disk can leave one that the next writer has missed, and replicas keep it until a
//! later note names it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lanternwire_protocol::codec::Prefixed;
use lanternwire_protocol::{Digest, MailboxId, Signed};

use crate::fencing::{FencingToken, writer};
use crate::papers::Newsroom;

lanternwire_protocol::statements! {
    Note => "desk-note",
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Note {
    pub network: Digest,
    pub mailbox: MailboxId,
    pub heading: Heading,
    /// Only a desk can open it.
    pub sealed: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heading {
    pub name: NoteName,
    /// Earlier releases wrote under none.
    pub token: Option<Signed<FencingToken>>,
    /// The latest note of other writers whose content it includes, up to [`Note::MOST`].
    pub replaces: Vec<NoteName>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct NoteName {
    /// Drawn each time that a desk is unlocked.
    pub writer: u64,
    pub serial: u64,
}

impl Note {
    /// The most bytes that are sealed in one.
    pub const MAX_LEN: usize = 16 << 20;

    /// The most notes that a replica keeps, and that a note names.
    pub const MOST: usize = 64;

    /// Whether it is within bounds, and signed by a desk of this newsroom.
    pub fn is_from(note: &Signed<Self>, (network, mailbox, root): Newsroom) -> bool {
        let Self { heading, sealed, .. } = &note.body;
        (note.body.network, note.body.mailbox) == (network, mailbox)
            && sealed.len() <= Self::MAX_LEN
            && heading.replaces.len() <= Self::MOST
            && writer(note.signer, heading.token.as_ref()).is_certified_by(root)
            && note.check().is_ok()
    }
}

impl Heading {
    /// Whether its note holds all that the other does.
    pub fn covers(&self, other: NoteName) -> bool {
        let mut known = self.replaces.iter().chain([&self.name]);
        known.any(|one| one.writer == other.writer && one.serial >= other.serial)
    }
}

impl BorshSerialize for Heading {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        (self.name, Prefixed(self.token.as_ref(), &self.replaces)).serialize(to)
    }
}

impl BorshDeserialize for Heading {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let (name, Prefixed(token, replaces)) = BorshDeserialize::deserialize_reader(from)?;
        Ok(Self { name, token, replaces })
    }
}
