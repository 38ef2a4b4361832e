//! When an honest node was in no state to do its job, so that naming it is no mistake.

use std::collections::BTreeMap;
use std::ops::Range;

use lanternwire_protocol::{Cascade, Params, Round};

use super::Run;
use crate::{BatchKey, Fault, FaultKind, Node, Role};

/// A process that has just started counts as down until it can have read its disk, learnt the time
/// and dialled its neighbours.
const STARTING_ROUNDS: u64 = 2;

/// For each node, in milliseconds since 1970.
pub(super) type Outages = BTreeMap<Node, Vec<Range<u64>>>;

impl Run<'_> {
    /// The plan's faults, and the times at which the driver really brought them about.
    pub(super) fn list_outages(&self) -> Outages {
        let at = |time: std::time::Duration| self.zero_ms + time.as_millis() as u64;
        let planned = self.cast.plan.faults.iter().flat_map(|fault| {
            let span = at(fault.start)..fault.end.map_or(u64::MAX, at);
            fault.nodes.iter().map(move |node| (*node, fault.kind, span.clone()))
        });
        let real =
            (self.record.outages.iter()).map(|((node, kind, from), to)| (*node, *kind, *from..*to));
        let mut outages = Outages::new();
        for (node, kind, span) in planned.chain(real) {
            outages.entry(node).or_default().extend(self.excuse(kind, span));
        }
        outages
    }

    fn excuse(&self, kind: FaultKind, Range { start, end }: Range<u64>) -> Option<Range<u64>> {
        let round_ms = self.cast.plan.params.round_ms;
        let started = end.saturating_add(STARTING_ROUNDS * round_ms);
        let until = match kind {
            FaultKind::ClockSkew | FaultKind::ClockDrift => return None,
            FaultKind::Pause if end.saturating_sub(start) <= round_ms / 2 => return None,
            FaultKind::Pause | FaultKind::Partition | FaultKind::FullDisk => end,
            FaultKind::SyncFails | FaultKind::FlakyDisk | FaultKind::BlockPublicPort => end,
            FaultKind::Kill | FaultKind::Restart | FaultKind::Drain => started,
            // The disk held the mix keys of the running epoch and of the next.
            FaultKind::WipeDisk | FaultKind::OldDisk => {
                let starts = self.epochs.values().map(|one| one.certified.directory.starts);
                let mut later =
                    starts.map(|round| self.cast.start_of(round)).filter(|at| *at > end);
                later.nth(1).unwrap_or(u64::MAX)
            }
        };
        Some(start..until)
    }

    /// Whether a node was hostile, or had an outage at some time in a span.
    pub(super) fn is_fair_game(&self, node: Node, span: &Range<u64>) -> bool {
        let overlaps = |outage: &Range<u64>| outage.start < span.end && span.start < outage.end;
        !self.cast.plan.is_honest(node)
            || self.outages.get(&node).is_some_and(|all| all.iter().any(overlaps))
    }

    /// Whether every cascade under load had a relay that lost its disk, and in every round one that
    /// couldn't take the batch: it was stopped in that round, or wiped since its key was reported.
    /// A hostile relay is no excuse, nor is a directory without cascades.
    pub(super) fn lost_disks_left_no_cascade(&self) -> bool {
        let (cast, plan) = (self.cast, &self.cast.plan);
        let at = |time: std::time::Duration| self.zero_ms + time.as_millis() as u64;
        let is_shut = |round: Round| {
            let Some(directory) = self.running(round).map(|one| &one.certified.directory) else {
                return false;
            };
            let stops = |fault: &Fault| {
                let since = match fault.kind {
                    FaultKind::WipeDisk => directory.starts - plan.params.lead_rounds,
                    FaultKind::OldDisk | FaultKind::Kill | FaultKind::Restart => round,
                    _ => return false,
                };
                at(fault.start) < cast.start_of(round + 1)
                    && fault.end.is_none_or(|end| at(end) > cast.start_of(since))
            };
            let has_loss = |cascade: &Cascade| {
                let nodes = cascade.iter().filter_map(|relay| cast.node(relay.id));
                let mut faults = nodes.flat_map(|node| plan.faults_of(node));
                faults.clone().any(|fault| fault.kind.loses_disk()) && faults.any(stops)
            };
            !directory.cascades.is_empty() && directory.cascades.iter().all(has_loss)
        };
        (cast.round_at(self.zero_ms).0..self.last_round().0).map(Round).all(is_shut)
    }

    /// The time in which a batch may be on its way.
    pub(super) fn life_of(&self, batch: &BatchKey) -> Range<u64> {
        self.cast.start_of(batch.round)..self.cast.start_of(batch.round + Params::DELIVERY_ROUNDS)
    }

    /// Whether enough authorities outlive the run to agree on another document.
    pub fn quorum_survives(&self) -> bool {
        let plan = &self.cast.plan;
        let alive = plan.nodes_of(Role::Authority).filter(|node| !plan.stays_dead(*node));
        alive.count() >= self.cast.network().quorum()
    }
}
