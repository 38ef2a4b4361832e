//! What a desk leaves at its mailbox for its future self: which tips it has shown and erased.
//!
//! Each note holds all that its writer knows, so it replaces the notes that the writer had read.
//! Two copies of a desk can each leave one, and replicas keep both until a later note names them.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lanternwire_protocol::{Digest, MailboxId, Signed};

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

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heading {
    pub name: NoteName,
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

    /// Whether it is within bounds, and signed by this newsroom.
    pub fn is_from(note: &Signed<Self>, (network, mailbox, root): Newsroom) -> bool {
        let Self { heading, sealed, .. } = &note.body;
        (note.body.network, note.body.mailbox) == (network, mailbox)
            && sealed.len() <= Self::MAX_LEN
            && heading.replaces.len() <= Self::MOST
            && note.check_from(root).is_ok()
    }
}

impl Heading {
    /// Whether its note holds all that the other does.
    pub fn covers(&self, other: NoteName) -> bool {
        let mut known = self.replaces.iter().chain([&self.name]);
        known.any(|one| one.writer == other.writer && one.serial >= other.serial)
    }
}
