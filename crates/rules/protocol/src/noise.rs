//! How much noise hops add, and how many mailboxes that can hide. See "Noise" in `docs/spec/messages.md`.

use crate::packet::{answer_len, packet_len};
use crate::{Directory, HOPS, MAX_MAILBOXES, Params};

/// What a hop adds for each mailbox. More would cost desks more than it hid.
const EACH: usize = 5;

/// Five hops' noise may take one part in this many of an exit's line.
const LINE_PARTS: u64 = 3;

impl Params {
    pub fn has_noise(&self) -> bool {
        self.relay_loops > Self::MOST_LOOPS
    }

    /// The noise that a hop adds to a batch.
    pub fn noise_for(&self, mailboxes: usize) -> usize {
        usize::from(self.relay_loops.saturating_sub(Self::MOST_LOOPS)).min(EACH * mailboxes)
    }

    /// The most mailboxes whose noise the least line carries. A charter that asks for less than
    /// full noise sets no such limit.
    pub fn most_mailboxes(&self) -> usize {
        if self.relay_loops < Self::WITH_NOISE {
            return MAX_MAILBOXES;
        }
        let least = usize::from(Self::WITH_NOISE - Self::MOST_LOOPS) / EACH;
        ((self.least_line / self.line_for_noise(1)) as usize).clamp(least, MAX_MAILBOXES)
    }

    /// The `least_line` that carries so many mailboxes' noise.
    pub fn line_for_noise(&self, mailboxes: usize) -> u64 {
        let bytes = HOPS * EACH * (packet_len(self, HOPS) + answer_len(self, HOPS));
        (bytes as u64 * LINE_PARTS * 1000).div_ceil(self.round_ms) * mailboxes as u64
    }

    /// A charter's parameters, as a directory with so many mailboxes has them.
    pub fn hiding(self, mailboxes: usize) -> Self {
        if self.relay_loops < Self::WITH_NOISE {
            return self;
        }
        let needed = Self::MOST_LOOPS + (EACH * mailboxes.min(self.most_mailboxes())) as u16;
        Self { relay_loops: needed.max(Self::WITH_NOISE), ..self }
    }

    /// Undoes [`Self::hiding`].
    pub fn as_chartered(self) -> Self {
        Self { relay_loops: self.relay_loops.min(Self::WITH_NOISE), ..self }
    }
}

impl Directory {
    /// Whether the noise could grow to hide one more mailbox.
    pub fn hides_another(&self) -> bool {
        self.mailbox_ids().count() < self.params.most_mailboxes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_mailbox_gets_its_noise_until_that_would_take_a_third_of_the_line() {
        let params = Params::proposed();
        let most = params.most_mailboxes();
        let noise = |mailboxes| params.hiding(mailboxes).noise_for(mailboxes);
        assert_eq!([10, 49, 159, most + 9].map(noise), [50, 245, 795, 5 * most]);
        assert_eq!(params.hiding(159).as_chartered(), params);
        assert_eq!(
            Params { least_line: params.line_for_noise(300), ..params }.most_mailboxes(),
            300
        );
        assert_eq!(Params::default().hiding(159), Params::default());
    }
}
