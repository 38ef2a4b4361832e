//! Whether the cards that a phone holds are the ones that the network publishes now.
//!
//! A stored card may have been replaced while the phone was off, asleep or out of reach. So after
//! each of those every phone compares its ring with the servers', and fetches keys if they differ.

use lanternwire_machine::{Duration, Steady};

/// The statuses that are compared: more than a survey brings.
const MOST_HEARD: usize = 32;

/// After a fetch of what is new and one of everything, it is the servers that are behind.
const MOST_FETCHES: u8 = 2;

#[derive(Default)]
pub struct Currency {
    is_current: bool,
    /// The rings that statuses have named since the doubt began, and the fetches answered.
    heard: Vec<[u8; 8]>,
    fetches: u8,
    last_heard: Steady,
}

impl Currency {
    pub fn is_current(&self) -> bool {
        self.is_current
    }

    pub fn doubt(&mut self) {
        *self = Self { last_heard: self.last_heard, ..Self::default() };
    }

    /// How long it is since a status was heard.
    pub fn silence(&self, now: Steady) -> Duration {
        now - self.last_heard
    }

    pub fn doubt_after(&mut self, silence: Duration, now: Steady) {
        if self.silence(now) > silence {
            self.doubt();
        }
    }

    pub fn hear(&mut self, ring: [u8; 8], silence: Duration, now: Steady) {
        self.doubt_after(silence, now);
        self.last_heard = now;
        if !self.is_current && self.heard.len() < MOST_HEARD {
            self.heard.push(ring);
        }
    }

    pub fn note_fetch(&mut self) {
        self.fetches = self.fetches.saturating_add(1);
    }

    /// Ends the doubt if it can, and otherwise says whether a fetch would help.
    pub fn judge(&mut self, own: [u8; 8]) -> bool {
        let same = self.heard.iter().filter(|ring| **ring == own).count();
        self.is_current |= 2 * same > self.heard.len() || self.fetches >= MOST_FETCHES;
        !self.is_current && !self.heard.is_empty()
    }
}
