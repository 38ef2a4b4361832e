//! One direction of a volunteer's line. The simulator and the lab both put their packets through it.

use std::time::Duration;

use lanternwire_machine::Rng;
use rand::{Rng as _, SeedableRng as _};

/// A line holds as much as it carries in this time, and drops what comes while it is full.
const BUFFER: Duration = Duration::from_millis(100);

/// First come, first served.
#[derive(Clone, Copy, Debug, Default)]
pub struct Line {
    /// Zero for a line that takes no time.
    nanos_a_byte: f64,
    free_at: Duration,
    dropped: u64,
    /// The share of packets that it loses however empty it is, and what the next lot is drawn from.
    loss: f64,
    lot: u64,
}

impl Line {
    /// With no rate, it carries anything at once.
    pub fn new(mbit_s: Option<f64>) -> Self {
        Self { nanos_a_byte: mbit_s.map_or(0.0, |rate| 8000.0 / rate), ..Self::default() }
    }

    /// One that also loses this share of its packets at random, as a radio does.
    pub fn losing(self, loss: f64, seed: u64) -> Self {
        Self { loss, lot: seed, ..self }
    }

    /// Its other direction, which loses other packets.
    pub fn reversed(self) -> Self {
        Self { lot: !self.lot, ..self }
    }

    /// When a packet that comes at `at` has passed, or `None` if it is dropped or lost.
    pub fn carry(&mut self, at: Duration, bytes: usize) -> Option<Duration> {
        if self.loss > 0.0 {
            self.lot = self.lot.wrapping_add(1);
            if Rng::seed_from_u64(self.lot).random_bool(self.loss) {
                return None;
            }
        }
        if self.nanos_a_byte == 0.0 {
            return Some(at);
        }
        if self.free_at > at + BUFFER {
            self.dropped += 1;
            return None;
        }
        let takes = Duration::from_nanos((bytes as f64 * self.nanos_a_byte) as u64);
        self.free_at = self.free_at.max(at) + takes;
        Some(self.free_at)
    }

    /// The packets that it has dropped for want of room since this was last asked.
    pub fn take_dropped(&mut self) -> u64 {
        std::mem::take(&mut self.dropped)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_queue_at_the_rate_until_the_buffer_is_full_and_idle_time_is_not_saved_up() {
        let (mut line, ms) = (Line::new(Some(8.0)), Duration::from_millis);
        let passed = [0, 0, 0, 0, 20, 5000].map(|at| line.carry(ms(at), 40_000));
        assert_eq!(
            passed,
            [Some(40), Some(80), Some(120), None, Some(160), Some(5040)].map(|at| at.map(ms))
        );
        assert_eq!([line.take_dropped(), line.take_dropped()], [1, 0]);
    }

    #[test]
    fn random_losses_have_their_share_and_do_not_pass_for_a_full_line() {
        let mut line = Line::new(None).losing(0.01, 7);
        let lost = (0..100_000).filter(|_| line.carry(Duration::ZERO, 1500).is_none()).count();
        assert!((900..1100).contains(&lost), "{lost}");
        assert_eq!(line.take_dropped(), 0);
    }
}
