//! How the packets travelled: in how many calls and uploads, in what company, and through how many
//! cascades. These figures break no promise.

use std::collections::BTreeSet;

use lanternwire_protocol::Round;
use serde::Serialize;

use super::{NEVER, Run};

#[derive(Clone, Debug, Serialize)]
pub struct Carriage {
    pub calls_per_slot: Calls,
    pub uploads_per_packet: f64,
    pub batch_packets: Company,
    /// The median before the first spike.
    pub calm_batch_packets: u64,
    pub carrying_cascades: f64,
    pub cascades_carrying_phones: f64,
    /// The mean, over the rounds of load, of the share of places that hostile relays held.
    pub hostile_placed_share: f64,
    /// `None` if no real phone wrote a tip.
    pub tip_slots: Option<TipSlots>,
}

/// The connections that honest phones opened to any server, over the packets offered.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Calls {
    pub mean: f64,
    /// In the worst round of the load.
    pub worst: f64,
}

/// How many phones' packets a packet's batch held.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Company {
    pub p5: u64,
    pub p50: u64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct TipSlots {
    pub p50: f64,
    pub p99: f64,
}

impl Run<'_> {
    pub(super) fn carriage(&self) -> Carriage {
        let (record, loaded) = (self.record, self.cast.round_at(self.zero_ms)..self.last_round());
        let [offered, later] = [true, false].map(|under_load| {
            let slots = record.slots.iter().filter(|one| (*one.0 < loaded.end) == under_load);
            slots.map(|(_, slots)| slots.offered).sum::<u64>()
        });
        let batches = record.batches.iter().filter(|(batch, _)| loaded.contains(&batch.round));
        let [sizes, calm] = [loaded.clone(), self.calm_rounds()].map(|rounds| {
            let batches = batches.clone().filter(|(batch, _)| rounds.contains(&batch.round));
            let mut sizes = Vec::from_iter(batches.map(|(_, tries)| tries.accepted));
            sizes.sort_unstable();
            sizes
        });
        let answered =
            batches.filter(|(_, tries)| tries.delivered > tries.untimed).map(|one| one.0);
        let returned = record.returned.iter().filter(|batch| loaded.contains(&batch.round));
        let answered = BTreeSet::from_iter(answered.map(|one| (one.round, one.cascade)));
        let carried = &answered | &returned.map(|one| (one.round, one.cascade)).collect();
        let rounds = (loaded.end.0 - loaded.start.0).max(1) as f64;
        let [p50, p99] = [0.5, 0.99].map(|at| {
            let slots = record.tip_slots.quantile(at, record.real_tips);
            slots.map_or(NEVER, |hundredths| f64::from(hundredths) / 100.0)
        });
        let calls = || record.calls.iter().filter(|(round, _)| loaded.contains(round));
        let in_round = |(round, calls): (_, &u64)| {
            *calls as f64 / record.slots.get(round).map_or(1, |slots| slots.offered.max(1)) as f64
        };
        Carriage {
            calls_per_slot: Calls {
                mean: calls().map(|(_, calls)| calls).sum::<u64>() as f64 / offered.max(1) as f64,
                worst: calls().map(in_round).fold(0.0, f64::max),
            },
            // Each packet of the settling is let off one upload.
            uploads_per_packet: record.uploads.saturating_sub(later) as f64 / offered.max(1) as f64,
            batch_packets: Company { p5: by_packet(&sizes, 5), p50: by_packet(&sizes, 50) },
            calm_batch_packets: by_packet(&calm, 50),
            carrying_cascades: carried.len() as f64 / rounds,
            cascades_carrying_phones: answered.len() as f64 / rounds,
            hostile_placed_share: (loaded.start.0..loaded.end.0)
                .map(|round| self.hostile_share(Round(round)))
                .sum::<f64>()
                / rounds,
            tip_slots: (record.real_tips > 0).then_some(TipSlots { p50, p99 }),
        }
    }

    fn hostile_share(&self, round: Round) -> f64 {
        let directories = self.epochs.values().map(|one| &one.certified.directory);
        let running = directories.rev().find(|one| one.starts <= round);
        let placed = running.map_or(&[][..], |one| one.cascades.as_flattened());
        let nodes = placed.iter().filter_map(|relay| self.cast.node(relay.id));
        nodes.filter(|node| !self.cast.plan.is_honest(*node)).count() as f64
            / placed.len().max(1) as f64
    }
}

/// A percentile of sorted sizes, in which each counts as often as it is large.
fn by_packet(sizes: &[u64], percent: u64) -> u64 {
    let (rank, mut seen) = ((sizes.iter().sum::<u64>() * percent).div_ceil(100), 0);
    let reaches = |size: &u64| {
        seen += size;
        seen >= rank
    };
    sizes.iter().copied().find(reaches).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    #[test]
    fn many_small_batches_do_not_outweigh_the_one_that_holds_most_packets() {
        let sizes = [2, 2, 2, 2, 2, 90];
        assert_eq!([5, 10, 11, 50].map(|at| super::by_packet(&sizes, at)), [2, 2, 90, 90]);
    }
}
