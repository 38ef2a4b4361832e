//! How many packets an entry takes in a round.
//!
//! Batches that need more than a round each to cross a link queue there until one is too late. That
//! cuts the link, and its phones then swell the next cascade's batches in turn. So the entry times
//! each hop's receipt, and declines what the slowest link could not carry in time.

use std::collections::BTreeMap;

use lanternwire_machine::{Awake, Duration};
use lanternwire_protocol::{HOPS, Params, Round};

/// The part of a round, in percent, that a batch may take over its slowest link.
const TARGET_PERCENT: u128 = 60;
/// A slow or hostile hop can bring the limit down to this fraction of the largest batch, and no
/// further, so that it can't shrink the crowd that a phone hides in.
const FLOOR: usize = 4;
/// A batch counts until this many have been sent since the last news of it. Counting from its own
/// start would miss a slow link near the exit.
const RECENT: usize = 4;

#[derive(Default)]
pub struct Throttle {
    timed: BTreeMap<Round, Timing>,
    /// When each link last finished with a batch. Time in line behind that says nothing of its speed.
    free: [Awake; HOPS],
}

struct Timing {
    packets: usize,
    last_news: Awake,
    sent_since: usize,
    links: usize,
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
        self.timed.values_mut().for_each(|timing| timing.sent_since += 1);
        self.timed.retain(|_, timing| timing.sent_since < RECENT);
        let timing = Timing {
            packets,
            last_news: now,
            sent_since: 0,
            links: 0,
            slowest: Duration::ZERO,
            fits: None,
        };
        self.timed.insert(round, timing);
    }

    /// Notes a later hop's receipt, or the notice that came in its place. A small batch shows only
    /// a link's delay, and not its capacity, so it sets no limit.
    pub fn heard(&mut self, round: Round, params: &Params, now: Awake) {
        let Some(timing) = self.timed.get_mut(&round) else { return };
        timing.sent_since = 0;
        let free = std::mem::replace(&mut self.free[timing.links.min(HOPS - 1)], now);
        let began = std::mem::replace(&mut timing.last_news, now).max(free);
        (timing.slowest, timing.links) = (timing.slowest.max(now - began), timing.links + 1);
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
    fn a_slow_last_link_counts_although_its_news_is_five_rounds_old() {
        let (params, mut throttle) = (Params::default(), Throttle::default());
        for round in 0..=5 {
            let now = Awake(params.rounds(round));
            throttle.sent(Round(round), 32_000, now);
            if round != 4 {
                throttle.heard(Round(0), &params, now);
            }
        }
        assert_eq!(throttle.limit(&params), 9600);
    }

    #[test]
    fn a_batch_that_waited_behind_a_larger_one_shows_the_same_speed() {
        let (params, mut throttle) = (Params::default(), Throttle::default());
        let at = |seconds| Awake(Duration::from_secs(seconds));
        throttle.sent(Round(1), 32_000, at(0));
        throttle.sent(Round(2), 4000, at(4));
        throttle.heard(Round(1), &params, at(8));
        throttle.heard(Round(2), &params, at(9));
        assert_eq!(throttle.limit(&params), 9600);
    }

    #[test]
    fn a_pause_under_a_light_load_limits_nothing() {
        assert_eq!(after(2700, [100, 2100, 100, 100]), 32_000);
    }
}
