//! Fetching a pool or a table, page by page, for a desk and a replica alike.

use lanternwire_machine::{Duration, Io, NodeId, Steady};
use lanternwire_message::MessageId;
use lanternwire_protocol::{Digest, Params};

use crate::edition::Blob;
use crate::pool::{Pool, page_digest};
use crate::talk::Talk;

/// The pages that may be on their way.
pub const WINDOW: u32 = 4;

/// A replica that sends no page for this many rounds has stalled.
const PATIENCE_ROUNDS: u64 = 2;

pub trait Paged {
    fn name(&self) -> MessageId;

    /// Zero past the last page.
    fn page_len(&self, page: u32) -> usize;

    /// Whether its name vouches for pages with these digests.
    fn has_pages(&self, digests: &[Digest]) -> bool;
}

pub struct Download<T = Pool> {
    pub wanted: T,
    pub source: NodeId,
    digests: Vec<Digest>,
    asked: u32,
    heard: Steady,
}

/// What a page did for a [`Download`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Took {
    /// It is not the next one.
    Nothing,
    Page,
    /// It is whole, and is the one that was named.
    Last,
    /// The replica lacks it, or its pages are false.
    Failure,
}

/// A download into memory.
pub struct Fetching {
    pub download: Download<Blob>,
    bytes: Vec<u8>,
}

pub enum Fetched {
    NotYet,
    Whole(Vec<u8>),
    Failure,
}

impl<T: Paged> Download<T> {
    pub fn new(wanted: T, source: NodeId, now: Steady) -> Self {
        Self { wanted, source, digests: Vec::new(), asked: 0, heard: now }
    }

    /// The pages that have come.
    pub fn pages(&self) -> u32 {
        self.digests.len() as u32
    }

    pub fn is_whole(&self) -> bool {
        self.wanted.page_len(self.pages()) == 0
    }

    /// Notes that the wait so far was not its source's fault.
    pub fn excuse(&mut self, now: Steady) {
        self.heard = now;
    }

    pub fn ask(&mut self, params: &Params, io: &mut Io) {
        while self.asked < self.pages() + WINDOW && self.wanted.page_len(self.asked) > 0 {
            let want = Talk::WantPage { name: self.wanted.name(), page: self.asked };
            io.send(self.source, want.encode(params, 0));
            self.asked += 1;
        }
    }

    /// A long page is given time for a line a hundredth as fast as a relay's.
    pub fn has_stalled(&self, params: &Params, now: Steady) -> bool {
        self.has_stalled_beyond(Duration::ZERO, params, now)
    }

    /// The same, for one whose own line holds its requests up by `lag`.
    pub fn has_stalled_beyond(&self, lag: Duration, params: &Params, now: Steady) -> bool {
        let transit = params.schedule().transit(100 * self.wanted.page_len(self.pages()));
        now - self.heard > params.rounds(PATIENCE_ROUNDS) + transit + lag
    }

    /// Goes on with another replica, or the same one afresh.
    pub fn turn_to(&mut self, source: NodeId, now: Steady) {
        (self.source, self.asked, self.heard) = (source, self.pages(), now);
    }

    /// Takes a [`Talk::Page`] of it from its source.
    pub fn take(&mut self, page: u32, bytes: &[u8], now: Steady) -> Took {
        if page != self.pages() {
            return Took::Nothing;
        } else if bytes.len() != self.wanted.page_len(page) {
            return Took::Failure;
        }
        self.digests.push(page_digest(bytes));
        (self.heard, self.asked) = (now, self.asked.max(self.pages()));
        match self.is_whole() {
            false => Took::Page,
            true if self.wanted.has_pages(&self.digests) => Took::Last,
            true => Took::Failure,
        }
    }
}

impl Fetching {
    pub fn new(blob: Blob, source: NodeId, now: Steady) -> Self {
        Self {
            download: Download::new(blob, source, now),
            bytes: Vec::with_capacity(blob.len as usize),
        }
    }

    /// Takes any [`Talk::Page`], with its sender.
    pub fn take(
        &mut self,
        (from, name, page): (NodeId, MessageId, u32),
        bytes: &[u8],
        now: Steady,
    ) -> Fetched {
        if (from, name) != (self.download.source, self.download.wanted.name) {
            return Fetched::NotYet;
        }
        let took = self.download.take(page, bytes, now);
        if let Took::Page | Took::Last = took {
            self.bytes.extend_from_slice(bytes);
        }
        match took {
            Took::Nothing | Took::Page => Fetched::NotYet,
            Took::Last => Fetched::Whole(std::mem::take(&mut self.bytes)),
            Took::Failure => Fetched::Failure,
        }
    }
}
