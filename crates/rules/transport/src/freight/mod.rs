//! What a link carries: short messages whole, and long ones in pieces.
//!
//! The long messages for a peer follow one another without a gap, as one run of bytes. Its pieces
//! may take any connection and come in any order, but never more than a window beyond what the
//! receiver has acknowledged. A run ends when all of it has arrived.

mod hedge;
mod incoming;
mod outgoing;
mod padding;

use std::time::Duration;

use lanternwire_machine::{Awake, Bytes};

pub use self::incoming::{BadPiece, Incoming};
pub use self::outgoing::Outgoing;
pub(crate) use self::outgoing::Rank;
use crate::path::{Echo, Probe};

/// The extra connections that share a long message. Linux lets one TCP stream have about 4 MiB
/// on its way, which is 50 MB/s over a round trip of 80 ms.
pub const SIDES: usize = 4;
pub const STREAM_WINDOW: usize = 4 << 20;
const WINDOW: usize = SIDES * STREAM_WINDOW;

/// Only a message's last two pieces are shorter.
pub(crate) const LEAST_PIECE: usize = 8 << 10;

/// A message of this size waits for no other peer's.
pub(crate) const SMALL: usize = 4 << 10;

pub enum Frame {
    Short(Bytes),
    /// A short message that may come on a side connection too.
    Numbered(u64, Bytes),
    Piece(Mark, Bytes),
    Got(Mark),
    Padding(Bytes),
    Probe(Probe),
    Echo(Echo),
}

/// A place in a run: where a piece belongs, or how much has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mark {
    /// Rises by one for each run, from a random start.
    pub run: u64,
    pub at: u64,
    /// The length of the message there.
    pub len: u64,
}

/// When a message last moved, and when the machine last heard of that.
#[derive(Default)]
pub struct Pace {
    pub moved: Awake,
    told: Option<Awake>,
}

impl Pace {
    /// Returns whether the machine is due to hear.
    fn step(&mut self, now: Awake, round: Duration) -> bool {
        self.moved = now;
        let due = self.told.is_none_or(|told| now - told >= round / 8);
        self.told = if due { Some(now) } else { self.told };
        due
    }
}

fn head(message: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&message[..message.len().min(1024)])
}

#[cfg(test)]
mod tests;
