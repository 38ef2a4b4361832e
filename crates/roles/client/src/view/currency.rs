//! Whether the cards that a phone holds are the ones that the network publishes now.
//!
//! A stored card may have been replaced while the phone was off, asleep or out of reach. So after each
//! of those every phone doubts its cards, until it knows that an honest seat holds no others.

use lanternwire_machine::{Duration, Steady};

#[derive(Default)]
pub struct Currency {
    pub is_current: bool,
    /// Whether a gateway has given its status since the doubt began.
    is_in_touch: bool,
    last_heard: Steady,
}

impl Currency {
    pub fn doubt(&mut self) {
        (self.is_current, self.is_in_touch) = (false, false);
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

    pub fn hear(&mut self, silence: Duration, now: Steady) {
        self.doubt_after(silence, now);
        (self.last_heard, self.is_in_touch) = (now, true);
    }

    /// Whether a refresh could end the doubt.
    pub fn wants_refresh(&self) -> bool {
        !self.is_current && self.is_in_touch
    }
}
