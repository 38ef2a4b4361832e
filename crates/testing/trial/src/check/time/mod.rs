//! Where a run's time went: in its spikes, or under its whole load if it has none. These figures break
//! no promise.

mod limit;
mod roles;
mod tail;

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_protocol::{HOPS, Round};
use serde::Serialize;

use self::limit::{Hardware, Least};
pub use self::roles::RoleTime;
pub use self::tail::Cause;
use super::{Cost, Run, Trip, Waits};
use crate::Histogram;

/// The points on a batch's way.
const PHASES: [&str; 5] =
    ["hop 2", "the exit", "the last mailbox", "the exit again", "the entry again"];

#[derive(Clone, Debug, Serialize)]
pub struct Time {
    /// How many rounds it covers, and whether those are the spikes'.
    pub rounds: usize,
    pub is_of_spikes: bool,
    pub wait_rounds: Waits,
    pub limit_rounds: Limit,
    pub phases: Vec<PhaseTime>,
    /// Of the batches with phones, those that never came back. They are in no phase that they missed.
    pub unfinished_share: f64,
    pub roles: Vec<RoleTime>,
    pub why_last: Vec<Cause>,
}

/// The least that a slot could wait.
#[derive(Clone, Debug, Serialize)]
pub struct Limit {
    pub p50: f64,
    pub p99: f64,
    pub counted: String,
}

/// Rounds from the close until so many of a round's cascades had reached a point, as the median over
/// the rounds.
#[derive(Clone, Debug, Serialize)]
pub struct PhaseTime {
    pub reached: &'static str,
    pub half: f64,
    pub ninety: f64,
    pub last: f64,
    /// The least that the median batch could take.
    pub limit: f64,
}

/// A batch with phones in it.
struct Timed {
    trip: Trip,
    /// Rounds from the close, for each of [`PHASES`].
    reached: [Option<f64>; PHASES.len()],
    least: Least,
}

impl Run<'_> {
    /// `None` if no batch of those rounds had a phone's packet.
    pub(super) fn time(&self, cost: &Cost) -> Option<Time> {
        let loaded = (self.cast.round_at(self.zero_ms).0..self.last_round().0).map(Round);
        let is_spiked = |round: &Round| {
            let mut spikes = self.cast.plan.scenario.spikes.iter();
            spikes.any(|spike| spike.span().contains(&self.seconds(*round)))
        };
        let is_of_spikes = loaded.clone().any(|round| is_spiked(&round));
        let rounds = BTreeSet::from_iter(loaded.filter(|round| is_spiked(round) == is_of_spikes));
        let hardware = Hardware::new(&self.cast.plan, cost.cpu_us_per_packet.middle);
        let timed = |trip: Trip| {
            let at = |point: usize| trip.reached.get(point).copied().flatten();
            let points = [at(1), at(HOPS - 1), trip.delivered, trip.gathered, at(2 * HOPS - 2)];
            let least =
                hardware.least(&Vec::from_iter(self.relays_of(&trip.batch)), trip.phones)?;
            Some(Timed { reached: points.map(|rounds| Some(rounds? - 1.0)), least, trip })
        };
        let trips = self.trips().into_iter().filter(|trip| rounds.contains(&trip.batch.round));
        let batches = Vec::from_iter(trips.filter_map(timed));
        let (mut waits, mut offered) = (Histogram::default(), 0);
        for slots in rounds.iter().filter_map(|round| self.record.slots.get(round)) {
            waits.merge(&slots.waits);
            offered += slots.offered;
        }
        let unfinished = batches.iter().filter(|one| one.back().is_none()).count();
        Some(Time {
            limit_rounds: hardware.limit(batches.iter().map(|one| &one.least))?,
            rounds: rounds.len(),
            is_of_spikes,
            wait_rounds: self.waits(&waits, offered),
            phases: (0..PHASES.len()).filter_map(|phase| phase_time(&batches, phase)).collect(),
            unfinished_share: unfinished as f64 / batches.len() as f64,
            roles: self.role_times(&rounds),
            why_last: self.why_last(&batches),
        })
    }
}

impl Timed {
    fn back(&self) -> Option<f64> {
        self.reached[PHASES.len() - 1]
    }
}

/// A cascade has reached a point when the last of its parts that ever did has.
fn phase_time(batches: &[Timed], phase: usize) -> Option<PhaseTime> {
    let mut rounds = BTreeMap::<Round, BTreeMap<u16, f64>>::new();
    for Timed { trip, reached, .. } in batches {
        let Some(time) = reached[phase] else { continue };
        let held = rounds.entry(trip.batch.round).or_default().entry(trip.cascade).or_insert(time);
        *held = held.max(time);
    }
    let [half, ninety, last] = [0.5, 0.9, 1.0].map(|share| {
        let each = rounds.values().filter_map(|times| quantile(times.values().copied(), share));
        quantile(each, 0.5)
    });
    let limit = quantile(batches.iter().map(|one| one.least.phases[phase]), 0.5)?;
    Some(PhaseTime { reached: PHASES[phase], half: half?, ninety: ninety?, last: last?, limit })
}

/// The least value that this share of them don't exceed.
fn quantile(values: impl Iterator<Item = f64>, share: f64) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(((share * values.len() as f64).ceil() as usize).checked_sub(1)?).copied()
}
