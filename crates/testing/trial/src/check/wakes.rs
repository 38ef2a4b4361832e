//! What phones got from their wakes, and the worst minutes of a run. These figures break no promise.
//!
//! A wake counts in the second in which it began, and a slot in that in which its round did.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::Run;
use crate::{Spike, Woken};

const MINUTE: u64 = 60;

/// A share of nothing is `None`, so that no bound on it is met.
#[derive(Clone, Debug, Serialize)]
pub struct Wakes {
    pub wakes: u64,
    pub wake_confirmed_share: Option<f64>,
    pub outage_minute: Option<f64>,
    pub worst_minute: Option<f64>,
    pub tips_in_one_wake: Option<f64>,
    pub tips_in_spike: Option<f64>,
    pub bytes_per_wake: Option<WakeBytes>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct WakeBytes {
    pub p50: u32,
    pub p99: u32,
}

impl Run<'_> {
    pub(super) fn wakes(&self) -> Wakes {
        let (plan, record) = (&self.cast.plan, self.record);
        let end = plan.scenario.duration_s.ceil() as u64;
        let outages = plan.faults.iter().filter(|fault| fault.is_of_provider);
        let outages = Vec::from_iter(outages.map(|fault| {
            fault.start.as_secs()..fault.end.map_or(end, |end| end.as_secs_f64().ceil() as u64)
        }));
        let first_minutes = Vec::from_iter(outages.iter().map(|it| it.start..it.start + MINUTE));
        let is_apart = |minute: &Range<u64>| {
            !first_minutes.iter().any(|first| super::excuse::overlap(first, minute))
        };
        let minutes = (0..=end.saturating_sub(MINUTE)).map(|start| start..start + MINUTE);
        let seconds = self.by_second();
        let confirmed = |span: Range<u64>| ratio(seconds.range(span).map(|(_, counts)| *counts));
        let tips = |is_spiked: bool, left_out: &[Range<u64>]| {
            let counts = |second: u64| {
                let mut spikes = plan.scenario.spikes.iter().map(Spike::span);
                spikes.any(|span| span.contains(&(second as f64))) == is_spiked
                    && !left_out.iter().any(|span| span.contains(&second))
            };
            let woken = record.wakes.iter().filter(|(second, _)| counts(**second));
            ratio(woken.map(|(_, one)| (one.stored, one.tips)))
        };
        let bytes = |share| record.wake_bytes.quantile(share, record.wake_bytes.count());
        Wakes {
            wakes: record.wakes.values().map(|one| one.wakes).sum(),
            wake_confirmed_share: ratio(record.wakes.values().map(Woken::confirmed)),
            outage_minute: first_minutes.iter().cloned().filter_map(confirmed).reduce(f64::min),
            worst_minute: minutes.filter(is_apart).filter_map(confirmed).reduce(f64::min),
            tips_in_one_wake: tips(false, &outages),
            tips_in_spike: tips(true, &first_minutes),
            // A driver that told of no bytes must not pass for a thrifty client.
            bytes_per_wake: (bytes(0.5).zip(bytes(0.99)).filter(|(_, p99)| *p99 > 0))
                .map(|(p50, p99)| WakeBytes { p50, p99 }),
        }
    }

    /// The confirmed and all, of each second's wakes or, in a run without any, of its slots.
    fn by_second(&self) -> BTreeMap<u64, (u64, u64)> {
        if self.cast.plan.scenario.has_wakes() {
            return self
                .record
                .wakes
                .iter()
                .map(|(second, one)| (*second, one.confirmed()))
                .collect();
        }
        let mut seconds = BTreeMap::<u64, (u64, u64)>::new();
        for (round, slots) in self.record.slots.range(..self.last_round()) {
            let (confirmed, all) = seconds.entry(self.seconds(*round) as u64).or_default();
            (*confirmed, *all) = (*confirmed + slots.confirmed, *all + slots.offered);
        }
        seconds
    }
}

impl Woken {
    fn confirmed(&self) -> (u64, u64) {
        (self.confirmed, self.wakes)
    }
}

fn ratio(counts: impl Iterator<Item = (u64, u64)>) -> Option<f64> {
    let (part, whole) = counts.fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1));
    (whole > 0).then(|| part as f64 / whole as f64)
}
