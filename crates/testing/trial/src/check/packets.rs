//! What became of the packets: none may be lost in silence, and no sound link may be named.

use std::collections::BTreeMap;

use lanternwire_protocol::Schedule;
use lanternwire_protocol::{NodeId, Round};
use serde::Serialize;

use super::timely::Pace;
use super::{Findings, Run, list, share};
use crate::fate::{Fate, gist};
use crate::{BatchKey, Histogram, Named, Role};

/// The wait of a packet that was never answered.
pub const NEVER: f64 = 1e9;

/// The share of a round's packets that must be confirmed for the network to count as recovered.
const RECOVERED: f64 = 0.99;

#[derive(Clone, Debug, Serialize)]
pub struct Packets {
    /// This, the confirmed share and the waits leave out the settling, whose packets have an easy
    /// time. Tries are counted to the end.
    pub offered: u64,
    pub accepted: u64,
    pub delivered: u64,
    /// Of the delivered, those that only a trace shows, and not whether they were in time.
    pub delivered_untimed: u64,
    pub named: u64,
    /// Tries that were not yet late when their phones' wakes ended.
    pub abandoned: u64,
    pub silent_losses: u64,
    /// Tries that name a link whose honest ends had no outage, and which was timely or was not.
    pub wrongly_named: u64,
    pub untimely_named: u64,
    /// Of the named, those that reached a sound mailbox in time, but after its exit had gone on.
    pub delivered_late: u64,
    /// Tries that failed at a newsroom with only one replica out, which the other two should hide.
    pub unmasked_replica_faults: u64,
    /// Of the offered, those whose own payload was answered.
    pub confirmed_share: f64,
    /// The same, less those that needed a second accepted try.
    pub first_try_share: f64,
    pub wait_rounds: Waits,
    /// Packets a second that phones had slots for, and that were answered.
    pub offered_rate: f64,
    pub confirmed_rate: f64,
    pub offered_while_settling: u64,
    /// From the last end of a fault until every round has 99% of its packets confirmed.
    pub recovery_rounds: Option<f64>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Waits {
    pub p50: f64,
    pub p95: f64,
    pub p99: f64,
    pub max: f64,
}

/// The packets whose slots fell in one round.
#[derive(Clone, Debug, Serialize)]
pub struct Sample {
    pub at_s: f64,
    pub offered: u64,
    pub confirmed: u64,
    pub first_try: u64,
    /// The slow ones, by what became of their first rides.
    pub slow: BTreeMap<crate::Rode, u64>,
    /// The connections that honest phones opened in this round.
    pub calls: u64,
    /// The wakes that began in it, and those of them that had a slot, a packet accepted, and one confirmed.
    pub wakes: u64,
    pub wakes_offered: u64,
    pub wakes_accepted: u64,
    pub wakes_confirmed: u64,
    pub wait_rounds: Waits,
    /// The epoch's cascades, and those whose entry signed for a phone's packet in this round.
    pub cascades: usize,
    pub open_cascades: usize,
}

impl Run<'_> {
    pub(super) fn packets(&self, series: &[Sample], findings: &mut Findings) -> Packets {
        let record = self.record;
        let under_load = || record.slots.range(..self.last_round()).map(|(_, slots)| slots);
        let offered = under_load().map(|slots| slots.offered).sum();
        let mut waits = Histogram::default();
        under_load().for_each(|slots| waits.merge(&slots.waits));
        let confirmed: u64 = under_load().map(|slots| slots.confirmed).sum();
        let answered_later = record.slots.values().any(|slots| slots.confirmed > 0);
        let mut in_time = record.slots.range(..self.last_round() + Schedule::DELIVERY_ROUNDS);
        let is_dead = waits.count() == 0 || in_time.all(|(_, slots)| slots.confirmed == 0);
        if is_dead && answered_later && self.lost_disks_left_no_cascade() {
            findings.notes.push("lost disks left no cascade until the load was over".to_owned());
        } else if is_dead {
            findings.broken.push("nothing arrived: no packet was answered".to_owned());
        }
        let named = self.named(findings);
        let [wrongly_named, untimely_named, delivered_late] = self.named_without_fault(findings);
        let first_try = under_load().map(|slots| slots.first_try).sum();
        let duration = self.cast.plan.scenario.duration_s;
        let ends = self.cast.plan.faults.iter().filter_map(|fault| fault.end);
        Packets {
            offered,
            accepted: record.batches.values().map(|tries| tries.accepted).sum(),
            delivered: record.batches.values().map(|tries| tries.delivered).sum(),
            delivered_untimed: record.batches.values().map(|tries| tries.untimed).sum(),
            abandoned: record.batches.values().map(|tries| tries.abandoned).sum(),
            unmasked_replica_faults: self.unmasked_replica_faults(findings),
            named: named.values().sum(),
            silent_losses: self.silent_losses(&named, findings),
            wrongly_named,
            untimely_named,
            delivered_late,
            confirmed_share: share(confirmed, offered.max(1)),
            first_try_share: share(first_try, offered.max(1)),
            wait_rounds: self.waits(&waits, offered),
            offered_rate: offered as f64 / duration,
            confirmed_rate: confirmed as f64 / duration,
            offered_while_settling: series.iter().map(|one| one.offered).sum::<u64>() - offered,
            recovery_rounds: self.recovery_rounds(series, ends.map(|end| end.as_secs_f64())),
        }
    }

    /// The tries of each batch whose kept verdict checks against the genesis alone.
    fn named(&self, findings: &mut Findings) -> BTreeMap<BatchKey, u64> {
        let network = self.cast.network();
        let verify = |one: &crate::Document| one.certified.clone().verify(network).ok();
        let rosters: BTreeMap<_, _> =
            self.epochs.iter().filter_map(|(epoch, one)| Some((*epoch, verify(one)?))).collect();
        let (mut named, mut unsound) = (BTreeMap::new(), Vec::new());
        for ((batch, ends), Named { tries, verdict, .. }) in &self.record.verdicts {
            let roster = rosters.get(&batch.epoch);
            let found = roster.and_then(|roster| Fate::of(network, roster, verdict));
            if found == Some((*batch, Fate::Named(ends.clone()))) {
                *named.entry(*batch).or_default() += tries;
            } else {
                unsound.push(batch.to_string());
            }
        }
        findings.broke("verdicts that don't check", unsound);
        named
    }

    fn silent_losses(&self, named: &BTreeMap<BatchKey, u64>, findings: &mut Findings) -> u64 {
        let lost = self.record.batches.iter().filter_map(|(batch, tries)| {
            let known = tries.delivered + tries.abandoned + named.get(batch).unwrap_or(&0);
            (tries.accepted > known).then(|| (batch, tries.accepted - known))
        });
        let cases = lost.clone().map(|(batch, count)| {
            let relays = names(self.relays_of(batch));
            format!("{count} in {batch}, at {:.1} s ({relays})", self.seconds(batch.round))
        });
        findings.broke("accepted packets lost without a verdict", cases);
        lost.map(|(_, count)| count).sum()
    }

    /// The report's `wrongly_named`, without the cost of a whole check.
    pub fn wrongly_named_so_far(&self) -> u64 {
        self.named_without_fault(&mut Findings::default())[0]
    }

    /// The tries that name a link with no hostile end and no outage: first those of timely links,
    /// then those of untimely ones, and last those that were only delivered late.
    fn named_without_fault(&self, findings: &mut Findings) -> [u64; 3] {
        let (mut tries, mut cases) = ([0; 2], [Vec::new(), Vec::new(), Vec::new()]);
        let mut late = 0;
        for ((batch, ends), named) in &self.record.verdicts {
            let (ends, before) = (self.nodes(ends), self.life_until(batch, named.first));
            if ends.iter().any(|node| self.is_fair_game(*node, &before)) {
                continue;
            } else if self.was_delivered_late(batch, &ends, named) {
                late += named.tries;
            } else {
                let pace = self.pace(&ends, batch, &before);
                let (at, gist) = (self.seconds(batch.round), gist(&named.verdict));
                tries[usize::from(pace != Pace::Timely)] += named.tries;
                cases[pace as usize]
                    .push(format!("{} in {batch}, at {at:.1} s ({gist})", names(ends)));
            }
        }
        let note = || {
            format!("{late} of the named tries reached a sound mailbox after its exit had gone on")
        };
        findings.notes.extend((late > 0).then(note));
        let [wrong, untimely, overloaded] = cases;
        findings.broke("verdicts that name sound links", wrong);
        findings.broke("verdicts that name untimely links", untimely);
        findings.untimely.extend(list("verdicts that name overloaded links", overloaded));
        [tries[0], tries[1], late]
    }

    fn unmasked_replica_faults(&self, findings: &mut Findings) -> u64 {
        let is_unmasked = |((batch, ends), named): &(&(BatchKey, Vec<NodeId>), &Named)| {
            let before = self.life_until(batch, named.first);
            let nodes = ends.iter().filter_map(|id| self.cast.node(*id));
            let (out, rest): (Vec<_>, Vec<_>) =
                nodes.partition(|it| self.is_fair_game(*it, &before));
            matches!(out[..], [only] if only.role == Role::Mailbox
                && !rest.iter().any(|replica| self.awaits_peer(*replica, only, &before)))
        };
        let unmasked = self.record.verdicts.iter().filter(is_unmasked);
        let tries = unmasked.clone().map(|(_, named)| named.tries).sum();
        let cases = unmasked
            .map(|((batch, _), _)| format!("{batch}, at {:.1} s", self.seconds(batch.round)));
        findings.broke("slices that failed with only one replica out", cases);
        tries
    }

    pub(super) fn waits(&self, waits: &Histogram, offered: u64) -> Waits {
        let round_ms = self.cast.plan.params.round_ms as f64;
        let [p50, p95, p99, max] = [0.5, 0.95, 0.99, 1.0]
            .map(|at| waits.quantile(at, offered).map_or(NEVER, |ms| f64::from(ms) / round_ms));
        Waits { p50, p95, p99, max }
    }

    pub(super) fn series(&self) -> Vec<Sample> {
        let mut open = BTreeMap::<Round, std::collections::BTreeSet<u16>>::new();
        for batch in self.record.batches.keys() {
            open.entry(batch.round).or_default().insert(batch.cascade);
        }
        let wakes = |round: Round| {
            let [from, to] = [round, round + 1].map(|one| self.seconds(one).round() as u64);
            self.record.wakes.range(from..to).map(|(_, woken)| woken)
        };
        let sample = |(round, slots): (&Round, &crate::Slots)| Sample {
            at_s: self.seconds(*round),
            offered: slots.offered,
            confirmed: slots.confirmed,
            first_try: slots.first_try,
            slow: slots.slow.clone(),
            calls: self.record.calls.get(round).copied().unwrap_or(0),
            wakes: wakes(*round).map(|one| one.wakes).sum(),
            wakes_offered: wakes(*round).map(|one| one.offered).sum(),
            wakes_accepted: wakes(*round).map(|one| one.accepted).sum(),
            wakes_confirmed: wakes(*round).map(|one| one.confirmed).sum(),
            wait_rounds: self.waits(&slots.waits, slots.offered),
            cascades: self.running(*round).map_or(0, |one| one.certified.directory.cascades.len()),
            open_cascades: open.get(round).map_or(0, |cascades| cascades.len()),
        };
        self.record.slots.iter().map(sample).collect()
    }

    /// The rounds from the last of some times until the network is well, if the load outlasts them.
    pub(super) fn recovery_rounds(
        &self,
        series: &[Sample],
        ends_s: impl Iterator<Item = f64>,
    ) -> Option<f64> {
        let plan = &self.cast.plan;
        let healed = ends_s.reduce(f64::max).filter(|end| *end < plan.scenario.duration_s)?;
        let round_s = plan.params.round().as_secs_f64();
        let mut loaded = series.iter().filter(|sample| sample.at_s < plan.scenario.duration_s);
        let last_poor = loaded.rfind(|sample| share(sample.confirmed, sample.offered) < RECOVERED);
        Some(last_poor.map_or(0.0, |sample| ((sample.at_s - healed) / round_s + 1.0).max(0.0)))
    }
}

pub(super) fn names(nodes: impl IntoIterator<Item = crate::Node>) -> String {
    nodes.into_iter().map(|node| node.to_string()).collect::<Vec<_>>().join(", ")
}
