//! One table as its desk signs it: the rows that answer tags, and the desk's own sealed copy of the
//! letters, from which a restored desk builds the next.
//!
//! Replicas keep an edition until a later one includes its letters, as they do a note. If a desk
//! that takes a newsroom over can't open the old desk's, that one's table goes on serving them.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lanternwire_message::{Era, MessageId, Salt, Table};
use lanternwire_protocol::{Digest, MailboxId, Params, Round, Signed, codec};

use crate::download::Paged;
use crate::fencing::writer;
use crate::note::{Heading, Note};
use crate::papers::Newsroom;
use crate::pool::page_digest;

const PAGE_LEN: usize = 256 << 10;

lanternwire_protocol::statements! {
    Edition => "desk-table",
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Edition {
    pub network: Digest,
    pub mailbox: MailboxId,
    /// The take-overs that its desk's card counts.
    pub desk: u32,
    /// Its serial is above that of every edition which its writer has seen.
    pub heading: Heading,
    pub salt: Salt,
    pub rows: Blob,
    pub letters: Blob,
}

pub type EditionRank = (Option<u32>, u32, u64, u64);

/// Bytes that are fetched in pages, under a name that vouches for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Blob {
    pub name: MessageId,
    pub len: u32,
}

/// An edition with all its bytes.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Whole {
    pub signed: Signed<Edition>,
    pub table: Table,
    pub letters: Vec<u8>,
}

impl Edition {
    /// The most of one desk's editions that a replica keeps.
    pub const MOST: usize = 8;

    pub const MAX_LETTERS_LEN: usize = 128 << 20;

    /// Whether it is within bounds, and signed by a desk of this newsroom.
    pub fn is_from(signed: &Signed<Self>, (network, mailbox, root): Newsroom) -> bool {
        let edition = &signed.body;
        (edition.network, edition.mailbox) == (network, mailbox)
            && Table::is_valid_len(edition.rows.len as usize)
            && (1..=Self::MAX_LETTERS_LEN).contains(&(edition.letters.len as usize))
            && edition.heading.replaces.len() <= Note::MOST
            && writer(signed.signer, edition.heading.token.as_ref()).is_certified_by(root)
            && signed.check().is_ok()
    }

    /// Whether it is the other, or takes its place.
    pub fn covers(&self, other: &Self) -> bool {
        self.heading.covers(other.heading.name)
    }

    pub fn generation(&self) -> Option<u32> {
        Some(self.heading.token.as_ref()?.body.generation?.number)
    }

    /// Of one desk's editions, the highest answers tags.
    pub fn rank(&self) -> EditionRank {
        (self.generation(), self.desk, self.heading.name.serial, self.heading.name.writer)
    }

    pub fn has_expired(&self, params: &Params, now: Round) -> bool {
        Era::of(params, self.salt.round).has_expired(Era::of(params, now))
    }
}

impl Blob {
    pub fn of(bytes: &[u8]) -> Self {
        let name = name_of(&Vec::from_iter(bytes.chunks(PAGE_LEN).map(page_digest)));
        Self { name, len: bytes.len().try_into().expect("a table is under 4 GiB") }
    }
}

impl Paged for Blob {
    fn name(&self) -> MessageId {
        self.name
    }

    fn page_len(&self, page: u32) -> usize {
        (self.len as usize).saturating_sub(page as usize * PAGE_LEN).min(PAGE_LEN)
    }

    fn has_pages(&self, digests: &[Digest]) -> bool {
        name_of(digests) == self.name
    }
}

fn name_of(pages: &[Digest]) -> MessageId {
    let digest = Digest::of("lanternwire/1/blob", &[&codec::bare(&pages)]);
    MessageId(*digest.0.first_chunk().expect("16 of 32"))
}

impl Whole {
    pub fn page(&self, name: MessageId, page: u32) -> Option<Bytes> {
        let Edition { rows, letters, .. } = &self.signed.body;
        let blobs = [(rows, &self.table.rows), (letters, &self.letters)];
        let (_, bytes) = blobs.into_iter().find(|(blob, _)| blob.name == name)?;
        bytes.chunks(PAGE_LEN).nth(page as usize).map(Bytes::copy_from_slice)
    }
}
