//! A budget that refills with time.

use lanternwire_machine::{Duration, Steady};

/// So many units a second. A spender may overdraw, and then waits until the debt is repaid.
pub struct Rate {
    per_second: u64,
    /// When all that has been spent is repaid.
    repaid: Steady,
}

impl Rate {
    /// How much unspent time may be saved up.
    const BURST: Duration = Duration::from_millis(100);

    pub const fn new(per_second: u64) -> Self {
        Self { per_second, repaid: Steady(Duration::ZERO) }
    }

    /// How long it is until more may be spent. Zero if it may now.
    pub fn wait(&self, now: Steady) -> Duration {
        self.repaid - (now + Self::BURST)
    }

    pub fn spend(&mut self, units: usize, now: Steady) {
        let nanos = (units as u64).saturating_mul(1_000_000_000) / self.per_second;
        self.repaid = self.repaid.max(now) + Duration::from_nanos(nanos);
    }
}
