//! When a phone whose connection can't be held should come back for its answer.
//!
//! Every visit costs a connection, so the aim is one: just after the batch is expected back, and
//! not at the same moment as everyone else. The time depends on no packet's content.

use std::collections::VecDeque;

use lanternwire_machine::Duration;
use lanternwire_protocol::{Params, Round, Schedule};

/// The batches whose journeys count.
const RECENT: usize = 2;
/// The time between one phone's visit and the next one's, until they fill a round.
const GAP: Duration = Duration::from_micros(125);

/// All times are since round 0 began.
#[derive(Default)]
pub struct Recall {
    /// From the end of a batch's round to its return.
    journeys: VecDeque<Duration>,
}

impl Recall {
    pub fn returned(&mut self, round: Round, params: &Params, now: Duration) {
        self.journeys.push_front(now.saturating_sub(end(round, params)));
        self.journeys.truncate(RECENT);
    }

    /// The wait for the phone that has `place` in the line for a batch. `oldest` is the earliest
    /// batch still out, whose journey so far is the first sign that the cascade has slowed.
    pub fn wait(
        &self,
        (round, place): (Round, u32),
        oldest: Option<Round>,
        params: &Params,
        now: Duration,
    ) -> Duration {
        let so_far = oldest.map(|oldest| now.saturating_sub(end(oldest, params)));
        let slowest = self.journeys.iter().copied().chain(so_far).max().unwrap_or(params.round());
        let due =
            end(round, params) + (slowest * 5 / 4).min(params.rounds(Schedule::JOURNEY_ROUNDS));
        let turn = (GAP * place).as_micros() % params.round().as_micros();
        // A phone makes few visits, so they thin out as a batch gets later.
        let least = (now.saturating_sub(end(round, params)) / 3).max(params.round() / 4);
        due.saturating_sub(now).max(least) + Duration::from_micros(turn as u64)
    }
}

fn end(round: Round, params: &Params) -> Duration {
    params.rounds(round.0 + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a phone that asks in the middle of round 10, at 42 s, comes back.
    fn visit_ms(journey_ms: u64, oldest: Option<u64>, place: u32) -> u128 {
        let (params, mut recall, now) =
            (Params::default(), Recall::default(), Duration::from_secs(42));
        recall.returned(Round(4), &params, Duration::from_millis(20_000 + journey_ms));
        (now + recall.wait((Round(10), place), oldest.map(Round), &params, now)).as_millis()
    }

    #[test]
    fn a_phone_comes_back_after_the_slowest_recent_journey_and_within_five_rounds() {
        assert_eq!(visit_ms(800, None, 0), 45_000);
        assert_eq!(visit_ms(8000, None, 0), 54_000);
        assert_eq!(visit_ms(800, Some(8), 0), 51_500);
        assert_eq!(visit_ms(20_000, None, 31_999), 59_999);
    }

    #[test]
    fn six_visits_from_a_batchs_third_round_last_past_its_eighth() {
        let (params, batch) = (Params::default(), Round(10));
        let wait = |now| Recall::default().wait((batch, 0), Some(batch), &params, now);
        let recall = |now| now + wait(now);
        let sixth = (0..5).fold(params.rounds(13), |now, _| recall(now));
        assert!(sixth > params.rounds(18), "{sixth:?}");
    }

    #[test]
    fn visits_are_spread_over_at_most_a_round() {
        let visits = [0, 8000, 31_000, 40_000].map(|place| visit_ms(800, None, place));
        assert_eq!(visits, [45_000, 46_000, 48_875, 46_000]);
    }
}
