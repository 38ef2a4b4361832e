//! What replicas say to each other and to their desk, inside `Message::Private`.
//!
//! The copy of a slice's cells is as long as if every packet held one. Listings and records are
//! padded to a multiple of [`room`].

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lanternwire_message::{Cell, Era, MessageId, unpad};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Digest, Params, Round, Signed, bulk, codec};

use crate::dated::DatedKey;
use crate::edition::Edition;
use crate::note::{Note, NoteName};
use crate::papers::Papers;
use crate::pool::Listed;
use crate::record::{Key, Record};
use crate::writes::Writes;

/// The most stored records that one listing covers.
pub const MAX_ROWS: usize = 16_384;

/// The most keys in a fetch.
pub const MAX_WANTED: usize = 2048;

/// A page of records ends once it holds this many bytes.
pub const PAGE_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Talk {
    Synced(u64),
    /// "What have you stored since this?" A replica gives its keys' digest, and gets `Keys` before
    /// the listing if they differ. A desk gives that of the papers which this replica last listed.
    List {
        id: u64,
        after: Cursor,
        keys: Option<Digest>,
        /// That of the last [`Index`] from this replica.
        index: Digest,
        /// "First make a pool of the cells whose period is not over."
        at_once: bool,
    },
    Listing(Box<Listing>),
    /// A desk that names any fragment of an earlier release's tip gets them all.
    Fetch {
        id: u64,
        wanted: Vec<Key>,
    },
    /// What is held of the first `answered` keys.
    Fetched {
        id: u64,
        answered: u32,
        records: Vec<Record>,
    },
    Keys {
        dated: Vec<DatedKey>,
        papers: Box<Papers>,
    },
    /// One replica to its peers: "I have opened the slices of these batches." Each is a strand and a round.
    Opened(Vec<(u16, Round)>),
    /// One replica to its peers: "Sync these, for the period of this round." Answered by `Synced`.
    Cells {
        id: u64,
        round: Round,
        cells: Vec<Cell>,
    },
    WantPage {
        name: MessageId,
        page: u32,
    },
    /// Of a pool or a table. It is empty if the sender lacks the page.
    Page {
        name: MessageId,
        page: u32,
        bytes: Bytes,
    },
    WantNote(NoteName),
    /// A desk's is answered by `Noted`, once it is synced.
    Note(Box<Signed<Note>>),
    Noted(NoteName),
    /// A desk to a replica: "Fetch this from me."
    Table(Box<Signed<Edition>>),
    /// A replica to its desk and its peers: "I have synced another table, or have made good a loss, so list again."
    Tabled,
    /// A replica to the witnesses and a few relays, each round.
    Writes(Writes),
    /// One of those to a replica: "Before this run you had synced more than you found."
    PutBack {
        run: u64,
    },
    /// A replica to a peer: "I have just called your listed address, and something answered."
    Knocked,
}

/// The pools, notes and tables that a replica holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Index {
    pub pools: Vec<Listed>,
    pub notes: Vec<NoteName>,
    pub tables: Vec<Signed<Edition>>,
}

/// A place in one replica's order of storing. The run changes at each start and each loss, and a
/// cursor from another run lists everything again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    pub run: u64,
    pub next: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    pub id: u64,
    /// For a desk, a tip is listed once, when it is whole.
    pub rows: Vec<(Key, Era)>,
    pub next: Cursor,
    pub more: bool,
    /// Whether the replica has caught up with its peers since it started.
    pub caught_up: bool,
    pub loss: Loss,
    /// The round that it works by, if it has one, and the last that witnesses have confirmed.
    pub now: Option<Round>,
    pub confirmed: Round,
    /// When it last began on an empty or an old disk, or found its mail damaged.
    pub origin: Option<Round>,
    /// Every cell that it stored before this round is in a pool. It is never after `confirmed`, and is
    /// before that if cells could not be pooled at once.
    pub pooled: Round,
    /// Unless the asker gave its digest.
    pub index: Option<Index>,
    /// Whether it takes only a ration of new cells.
    pub is_flooded: bool,
    /// The periods for which it holds a key.
    pub periods: Vec<u64>,
    /// For a desk, unless it gave their digest.
    pub papers: Option<Papers>,
}

/// What a replica may have confirmed and then lost, until it has copied every peer. The least first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum Loss {
    #[default]
    None,
    /// Some that it could no longer read. It goes on confirming, but its pools may not be complete.
    Cells,
    /// Anything, since its disk is empty, old or was found damaged. It is part of no quorum.
    Disk,
}

/// The unit of padding.
pub fn room(params: &Params) -> usize {
    8 * (params.room_out() + 32)
}

/// The replicas that must have synced a record before anyone is told that it is stored.
pub fn copies(replicas: usize) -> usize {
    replicas.min(2)
}

impl Index {
    pub fn digest(&self) -> Digest {
        Digest::of("lanternwire/1/index", &[&codec::bare(self)])
    }
}

impl Talk {
    /// A whole link message. Records and listings are padded to at least `units` of [`room`], and
    /// cells as if there were that many.
    pub fn encode(&self, params: &Params, units: usize) -> Bytes {
        let bytes = codec::bare(self);
        let len = match self {
            Self::Cells { cells, .. } => {
                bytes.len() + units.saturating_sub(cells.len()) * Cell::LEN
            }
            Self::Listing(_) | Self::Fetch { .. } | Self::Fetched { .. } | Self::Keys { .. } => {
                bytes.len().div_ceil(room(params)).max(units) * room(params)
            }
            _ => bytes.len(),
        };
        bulk::encode_padded(&Message::Private(Bytes::new()), &[bytes], len)
    }

    /// Reads the content of a `Message::Private`.
    pub fn decode(private: &[u8]) -> Option<Self> {
        unpad(private)
    }
}
