//! A new TCP connection takes six round trips to reach a volunteer's rate. So before long messages
//! begin, new connections make those trips with padding.
//!
//! Nobody is waiting for it, so it stops short of anything that could delay a message.

use std::time::Duration;

use lanternwire_machine::Bytes;
use lanternwire_protocol::bulk::PIECE;

use super::LEAST_PIECE;
use crate::gauge::FULL;
use crate::path::Path;

/// Two round trips of a line of 300 Mbit/s.
const MOST: usize = 6 << 20;

/// What has not gone in this time, or in so many round trips if that is longer, is dropped.
const LIFE: Duration = Duration::from_secs(3);
const LIFE_TRIPS: u32 = 30;

static ZEROS: [u8; PIECE] = [0; PIECE];

#[derive(Default)]
pub(crate) struct Padding {
    pub left: usize,
    pub takes_sides: bool,
    pub asks_for_sides: bool,
    /// Since the line last had a queue.
    sent: usize,
    ends: Option<Duration>,
}

impl Padding {
    pub fn new(len: usize, takes_sides: bool) -> Self {
        Self { left: len.min(MOST), takes_sides, asks_for_sides: takes_sides, ..Self::default() }
    }

    pub fn may_go(&mut self, path: &Path, now: Duration) -> bool {
        let life = LIFE.max(path.trip() * LIFE_TRIPS);
        if now > *self.ends.get_or_insert(now + life) {
            self.left = 0;
        }
        if path.queue.at(now).is_some_and(|queue| queue > FULL) {
            self.sent = 0;
            return false;
        }
        // So it grows by half in each round trip. Doubling would overflow the line before an echo came.
        self.left > 0 && path.flying_bytes <= self.sent / 3
    }

    pub fn take(&mut self, most: usize) -> Bytes {
        let size = most.min(LEAST_PIECE + self.sent / 8);
        (self.left, self.sent) = (self.left.saturating_sub(size), self.sent + size);
        Bytes::from_static(&ZEROS[..size])
    }
}
