//! A second way for short messages, while losses hold up the main connection.
//!
//! Invariant: a side connection is given them in order, from the first that may not have arrived.
//! So whichever copy of each comes first, none overtakes another.

use std::collections::VecDeque;

use lanternwire_machine::Bytes;

/// With more than this on its way, nothing is copied. A full line holds the main connection up too,
/// and copies of gateways' packets and answers would keep it full.
const MOST_BYTES: usize = 32 << 10;

#[derive(Default)]
pub struct Hedge {
    /// The numbers of the last short message that has been sent, and that is known to have come.
    sent: u64,
    arrived: u64,
    /// The last few that were sent.
    kept: VecDeque<Bytes>,
    kept_len: usize,
    /// The side connection that carries copies, and the number of the last that it was given.
    copying: Option<(usize, u64)>,
}

impl Hedge {
    /// `random` tells its numbers from those of an earlier process.
    pub fn new(random: u64) -> Self {
        Self { sent: random / 2, arrived: random / 2, ..Self::default() }
    }

    /// Notes a message that goes on the main connection. Gives its number, if it may be copied.
    pub fn send(&mut self, message: &Bytes, has_sides: bool) -> Option<u64> {
        self.sent += 1;
        if !has_sides || self.kept_len + message.len() > MOST_BYTES {
            self.forget();
            return None;
        }
        self.kept_len += message.len();
        self.kept.push_back(message.clone());
        Some(self.sent)
    }

    /// The last message that has gone on this connection, ahead of any probe that goes now.
    pub fn ahead(&self, side: Option<usize>) -> u64 {
        match self.copying {
            _ if side.is_none() => self.sent,
            Some((copying, copied)) if side == Some(copying) => copied,
            _ => 0,
        }
    }

    pub fn confirm(&mut self, number: u64) {
        self.arrived = self.arrived.max(number);
        let extra = (self.kept.len() as u64).saturating_sub(self.sent - self.arrived);
        self.kept_len -= self.kept.drain(..extra as usize).map(|one| one.len()).sum::<usize>();
    }

    /// Begins anew on a side connection, if it holds all that may not have arrived. `None` ends that.
    pub fn copy_on(&mut self, side: Option<usize>) {
        let holds_all = self.kept.len() as u64 == self.sent - self.arrived;
        self.copying = side.filter(|_| holds_all).map(|side| (side, self.arrived));
    }

    pub fn side(&self) -> Option<usize> {
        self.copying.map(|(side, _)| side)
    }

    /// The copy that goes next, with its side connection and its number.
    pub fn next(&self) -> Option<(usize, u64, &Bytes)> {
        let (side, copied) = self.copying?;
        let at = copied.saturating_sub(self.arrived);
        Some((side, self.arrived + at + 1, self.kept.get(at as usize)?))
    }

    pub fn take(&mut self) -> Option<(usize, u64, Bytes)> {
        let (side, number, copy) =
            self.next().map(|(side, number, one)| (side, number, one.clone()))?;
        self.copying = Some((side, number));
        Some((side, number, copy))
    }

    pub fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    pub fn forget(&mut self) {
        (self.kept, self.kept_len, self.copying) = Default::default();
    }
}
