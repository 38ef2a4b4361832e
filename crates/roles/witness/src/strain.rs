//! How much of its least pressing work a witness gives up when its host can't keep time.
//!
//! A witness that shares a core sees no queue of its own: its messages wait in the kernel while it
//! waits for the core. What it does see is that it is woken late. Each round in which that happens
//! halves the rate of the work that can wait, and each round without wins a little back.

use lanternwire_machine::{Awake, Duration};

/// Being woken late by this fraction of a round counts. An exit gives a mailbox a quarter.
const LATE_SHARE: u32 = 16;
const MOST: usize = 32;

pub struct Strain {
    /// When the witness asked to be polled next.
    due: Option<Awake>,
    worst: Duration,
    thrift: usize,
    pub rounds_behind: u64,
}

impl Strain {
    pub fn new() -> Self {
        Self { due: None, worst: Duration::ZERO, thrift: 1, rounds_behind: 0 }
    }

    /// Notes a poll, and the time until it wants the next.
    pub fn polled(&mut self, now: Awake, wait: Duration) {
        let due = self.due.replace(now + wait);
        self.worst = self.worst.max(now - due.unwrap_or(now));
    }

    pub fn end_round(&mut self, round: Duration, behind: bool) {
        self.rounds_behind += u64::from(behind);
        let strained = std::mem::take(&mut self.worst) > round / LATE_SHARE || behind;
        let next = if strained { 2 * self.thrift } else { self.thrift - self.thrift.div_ceil(8) };
        self.thrift = next.clamp(1, MOST);
    }

    /// What work that can wait is charged, as a multiple of its usual cost.
    pub fn thrift(&self) -> usize {
        self.thrift
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND: Duration = Duration::from_secs(4);

    /// Runs rounds in which each poll comes `late_ms` after it was due.
    fn run(strain: &mut Strain, rounds: u32, late_ms: u64) -> usize {
        for _ in 0..rounds {
            strain.polled(strain.due.unwrap_or_default() + Duration::from_millis(late_ms), ROUND);
            strain.end_round(ROUND, false);
        }
        strain.thrift()
    }

    #[test]
    fn late_wakings_cut_the_rates_and_timely_ones_restore_them() {
        let strain = &mut Strain::new();
        assert_eq!([run(strain, 10, 200), run(strain, 2, 300), run(strain, 10, 300)], [1, 4, MOST]);
        assert_eq!(run(strain, 20, 0), 1);
    }
}
