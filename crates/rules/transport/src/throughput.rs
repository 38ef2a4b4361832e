//! What one link has been seen to carry, from the sender's line to the receiver's socket.
//!
//! Each burst shows a rate that the link has at least. Only the link's own peer can raise that by lying.

use std::time::Duration;

/// A shorter burst may have fitted in a buffer on the way.
const LEAST_BYTES: usize = 1 << 20;

/// A burst that shared the line shows too little, so each lowers the rate by one part in this many at most.
const FALL: u64 = 16;

#[derive(Default)]
pub(crate) struct Throughput {
    /// When the burst began, what has arrived of it, and by when that had left the line.
    start: Duration,
    bytes: usize,
    end: Duration,
    rate: u64,
    is_news: bool,
}

impl Throughput {
    pub fn begin(&mut self, now: Duration) {
        (self.start, self.bytes, self.end) = (now, 0, now);
    }

    /// Takes bytes that had `left` the line by then, with whether they were the last in flight.
    pub fn arrived(&mut self, bytes: usize, left: Duration, is_last: bool) {
        (self.bytes, self.end) = (self.bytes + bytes, self.end.max(left));
        if is_last && self.bytes >= LEAST_BYTES {
            let takes = self.end - self.start + crate::gauge::SLACK;
            let shown = std::mem::take(&mut self.bytes) as f64 / takes.as_secs_f64();
            (self.rate, self.is_news) = ((shown as u64).max(self.rate - self.rate / FALL), true);
        }
    }

    pub fn take_news(&mut self) -> Option<u64> {
        std::mem::take(&mut self.is_news).then_some(self.rate)
    }
}
