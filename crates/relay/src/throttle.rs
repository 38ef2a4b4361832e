//! How many packets an entry takes in a round.
//!
//! A batch that needs more than a round to cross a link cuts that link, and its phones then swell
//! the next cascade's batches in turn. So the entry times each hop's receipt, and declines what
//! the slowest link could not carry in time.

use std::collections::BTreeMap;

use lanternwire_machine::{Awake, Duration};
use lanternwire_protocol::{Params, Round};

/// The part of a round, in percent, that a batch may take over its slowest link.
const TARGET_PERCENT: u128 = 60;
/// A slow or hostile hop can bring the limit down to this fraction of the largest batch, and no
/// further, so that it can't shrink the crowd that a phone hides in.
const FLOOR: usize = 4;
/// The batches that count. The newest may not have reached its slowest link yet.
const RECENT: usize = 4;

#[derive(Default)]
pub struct Throttle {
    timed: BTreeMap<Round, Timing>,
}

struct Timing {
    packets: usize,
    last_news: Awake,
    slowest: Duration,
    /// The packets that its slowest link so far could carry in time.
    fits: Option<usize>,
}

impl Throttle {
    pub fn limit(&self, params: &Params) -> usize {
        let most = params.max_packets(0);
        let recent = self.timed.values().filter_map(|timing| timing.fits);
        recent.min().unwrap_or(most).clamp(most / FLOOR, most)
    }

    pub fn sent(&mut self, round: Round, packets: usize, now: Awake) {
        let timing = Timing { packets, last_news: now, slowest: Duration::ZERO, fits: None };
        self.timed.insert(round, timing);
        if self.timed.len() > RECENT {
            self.timed.pop_first();
        }
    }

    /// Notes a later hop's receipt, or the notice that came in its place. A small batch shows only
    /// a link's delay, and not its capacity, so it sets no limit.
    pub fn heard(&mut self, round: Round, params: &Params, now: Awake) {
        let Some(timing) = self.timed.get_mut(&round) else { return };
        timing.slowest = timing.slowest.max(now - std::mem::replace(&mut timing.last_news, now));
        let allowed = params.round().as_micros() * TARGET_PERCENT / 100;
        let fits = timing.packets as u128 * allowed / timing.slowest.as_micros().max(1);
        let telling = 2 * timing.packets >= params.max_packets(0) / FLOOR;
        timing.fits = usize::try_from(fits).ok().filter(|_| telling);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after a batch whose hops took these times.
    fn after(packets: usize, hops_ms: [u64; 4]) -> usize {
        let (params, mut throttle, mut now) =
            (Params::default(), Throttle::default(), Awake::default());
        throttle.sent(Round(1), packets, now);
        for ms in hops_ms {
            now = now + Duration::from_millis(ms);
            throttle.heard(Round(1), &params, now);
        }
        throttle.limit(&params)
    }

    #[test]
    fn the_slowest_link_sets_the_limit_between_a_quarter_and_the_whole() {
        assert_eq!(after(8000, [200, 1200, 300, 100]), 16_000);
        assert_eq!(after(8000, [200, 200, 200, 200]), 32_000);
        assert_eq!(after(8000, [200, 3900, 200, 200]), 8000);
    }

    #[test]
    fn a_pause_under_a_light_load_limits_nothing() {
        assert_eq!(after(2700, [100, 2100, 100, 100]), 32_000);
    }
}
