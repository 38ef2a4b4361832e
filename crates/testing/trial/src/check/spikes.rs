//! What the network carried during a run's spikes, and how soon it was well again.

use serde::Serialize;

use super::{Run, Sample};

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Spiked {
    /// Packets a second whose slots fell in a spike, and those of them that were confirmed.
    pub offered_rate: f64,
    pub confirmed_rate: f64,
    /// From the last spike's end until every round has 99% of its packets confirmed. `None` if the
    /// load ends with the spike.
    pub recovery_rounds: Option<f64>,
}

impl Run<'_> {
    /// `None` if no round began in a spike.
    pub(super) fn spiked(&self, series: &[Sample]) -> Option<Spiked> {
        let (plan, scenario) = (&self.cast.plan, &self.cast.plan.scenario);
        let spans = || scenario.spikes.iter().map(crate::Spike::span);
        let is_in = |at_s: f64| at_s < scenario.duration_s && spans().any(|s| s.contains(&at_s));
        let rounds = self.cast.round_at(self.zero_ms).0..self.last_round().0;
        let rounds = rounds.filter(|round| is_in(self.seconds(super::Round(*round)))).count();
        let seconds = plan.params.rounds(rounds as u64).as_secs_f64();
        let rate = |part: fn(&Sample) -> u64| {
            series.iter().filter(|one| is_in(one.at_s)).map(part).sum::<u64>() as f64 / seconds
        };
        (rounds > 0).then(|| Spiked {
            offered_rate: rate(|one| one.offered),
            confirmed_rate: rate(|one| one.confirmed),
            recovery_rounds: self.recovery_rounds(series, spans().map(|span| span.end)),
        })
    }
}
