//! Where each batch's time went. These figures break no promise.

use serde::Serialize;

use super::Run;
use crate::{BatchKey, Cargo};

/// A batch that held a phone's packet. Times are in rounds from the start of its own.
#[derive(Clone, Debug, Serialize)]
pub struct Trip {
    #[serde(skip)]
    pub batch: BatchKey,
    pub at_s: f64,
    pub cascade: u16,
    pub part: u8,
    pub phones: u64,
    /// When the entry began to mix it, when each later relay had it, and when each had its answers.
    pub reached: Vec<Option<f64>>,
    /// When the last mailbox had its slice, and when the exit had the last one's answers.
    pub delivered: Option<f64>,
    pub gathered: Option<f64>,
}

impl Run<'_> {
    pub fn trips(&self) -> Vec<Trip> {
        let last = self.record.last_arrivals();
        let trip = |batch: BatchKey, phones| {
            let (began, round_ms) =
                (self.cast.start_of(batch.round), self.cast.plan.params.round_ms);
            let since = |ms: Option<u64>| Some(ms?.saturating_sub(began) as f64 / round_ms as f64);
            let [delivered, gathered] =
                [Cargo::Slice, Cargo::Delivery].map(|cargo| since(*last.get(&(batch, cargo))?));
            let reached = self.way(&batch).into_iter().enumerate();
            let reached = reached.filter(|(point, _)| *point == 0 || point % 2 == 1);
            Trip {
                batch,
                at_s: self.seconds(batch.round),
                cascade: batch.cascade,
                part: batch.part,
                phones,
                reached: reached.map(|(_, (_, ms))| since(ms)).collect(),
                delivered,
                gathered,
            }
        };
        self.record.batches.iter().map(|(batch, tries)| trip(*batch, tries.accepted)).collect()
    }

    /// The median of each time in [`Trip::reached`], under load.
    pub(super) fn trip_rounds(&self) -> Vec<f64> {
        let mut trips = self.trips();
        trips.retain(|one| one.at_s < self.cast.plan.scenario.duration_s);
        let median = |point: usize| {
            let mut all = Vec::from_iter(trips.iter().filter_map(|one| *one.reached.get(point)?));
            all.sort_by(f64::total_cmp);
            all.get(all.len() / 2).copied()
        };
        (0..).map_while(median).collect()
    }
}
