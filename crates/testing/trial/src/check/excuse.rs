//! When an honest node was in no state to do its job, so that naming it is no mistake.

use std::collections::BTreeMap;
use std::ops::Range;

use lanternwire_protocol::{Cascade, HOPS, Round, Schedule};

use super::Run;
use crate::{BatchKey, Charge, Fault, FaultKind, Node, Role};

/// A process that has just started counts as down until it can have read its disk, learnt the time
/// and dialled its neighbours.
const STARTING_ROUNDS: u64 = 2;

/// The longest that `drain` may take.
const DRAIN_ROUNDS: u64 = 20;

/// For each node, in milliseconds since 1970.
pub(super) type Outages = BTreeMap<Node, Vec<Range<u64>>>;

pub(super) fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
}

impl Run<'_> {
    /// The plan's faults, and the times at which the driver really brought them about.
    pub(super) fn faults(&self) -> impl Iterator<Item = (Node, FaultKind, Range<u64>)> {
        let at = |time: std::time::Duration| self.zero_ms + time.as_millis() as u64;
        let planned = self.cast.plan.faults.iter().flat_map(move |fault| {
            let span = at(fault.start)..fault.end.map_or(u64::MAX, at);
            fault.nodes.iter().map(move |node| (*node, fault.kind, span.clone()))
        });
        let real =
            (self.record.outages.iter()).map(|((node, kind, from), to)| (*node, *kind, *from..*to));
        planned.chain(real)
    }

    pub(super) fn list_outages(&self) -> Outages {
        let mut outages = Outages::new();
        for (node, kind, span) in self.faults() {
            let span = if kind == FaultKind::Rekey { self.handover(node) } else { Some(span) };
            let Some(span) = span else { continue };
            // The fault keeps every slice from a replica for as long as it lasts.
            let is_kept_from = kind == FaultKind::OldDiskAfterEmpty && node.role == Role::Mailbox;
            let kind = if is_kept_from { FaultKind::Partition } else { kind };
            let end = match (kind, node.role) {
                (FaultKind::Kill | FaultKind::Restart, _) => self.told_the_time(node, span.end),
                // With only the genesis it admits no relay, so a witness must give it a directory.
                (FaultKind::WipeDisk, Role::Relay) => {
                    let away = [
                        FaultKind::Pause,
                        FaultKind::Freeze,
                        FaultKind::Kill,
                        FaultKind::Partition,
                        FaultKind::Blackout,
                    ];
                    self.witnesses_back(&away, span.end)[0]
                }
                _ => span.end,
            };
            outages.entry(node).or_default().extend(self.excuse(kind, span.start..end));
        }
        outages
    }

    /// From the making of the first directory with a seat's new keys until its start. Its old
    /// servers are stopped, and batches still name them.
    fn handover(&self, node: Node) -> Option<Range<u64>> {
        let mut directories = self.epochs.values().map(|one| &one.certified.directory);
        let first = directories.find(|one| one.seats[node.index as usize].body.serial > 0)?;
        Some(self.span(first.starts - self.cast.plan.params.lead_rounds..first.starts))
    }

    /// When a server that starts at `ms` can know the time. With a wrong date it needs most witnesses.
    fn told_the_time(&self, node: Node, ms: u64) -> u64 {
        let back = self.witnesses_back(&[FaultKind::Pause, FaultKind::Freeze, FaultKind::Kill], ms);
        back[back.len() / 2].min(self.free_of(node, &[FaultKind::ClockSkew], ms))
    }

    /// When each witness is free of these faults, the earliest first.
    fn witnesses_back(&self, kinds: &[FaultKind], ms: u64) -> Vec<u64> {
        let witnesses = self.cast.plan.nodes_of(Role::Witness);
        let mut back = Vec::from_iter(witnesses.map(|one| self.free_of(one, kinds, ms)));
        back.sort_unstable();
        back
    }

    /// When those of these faults that a node has at `ms` end.
    fn free_of(&self, node: Node, kinds: &[FaultKind], ms: u64) -> u64 {
        let at = |time: std::time::Duration| self.zero_ms + time.as_millis() as u64;
        let faults = self.cast.plan.faults_of(node).filter(|fault| kinds.contains(&fault.kind));
        let spans = faults.map(|fault| at(fault.start)..fault.end.map_or(u64::MAX, at));
        spans.filter(|span| span.contains(&ms)).fold(ms, |end, span| end.max(span.end))
    }

    fn excuse(&self, kind: FaultKind, Range { start, end }: Range<u64>) -> Option<Range<u64>> {
        let round_ms = self.cast.plan.params.round_ms;
        let started = end.saturating_add(STARTING_ROUNDS * round_ms);
        let until = match kind {
            FaultKind::ClockSkew | FaultKind::ClockDrift | FaultKind::Drain => return None,
            _ if kind.pauses() && end.saturating_sub(start) <= round_ms / 2 => return None,
            FaultKind::Pause | FaultKind::Partition | FaultKind::Blackout | FaultKind::FullDisk => {
                end
            }
            // It learns the time from its next ping.
            FaultKind::Freeze => end.saturating_add(round_ms),
            FaultKind::SyncFails | FaultKind::FlakyDisk | FaultKind::BlockPublicPort => end,
            FaultKind::Kill | FaultKind::Restart | FaultKind::Restore => started,
            FaultKind::Rekey | FaultKind::WipeDisk | FaultKind::OldDisk => started,
            // Its two changes of disk are faults of their own.
            FaultKind::OldDiskAfterEmpty => return None,
        };
        Some(start..until)
    }

    /// Whether a node was hostile, or had an outage at some time in a span.
    pub(super) fn is_fair_game(&self, node: Node, span: &Range<u64>) -> bool {
        let overlaps = |outage| overlap(outage, span);
        !self.cast.plan.is_honest(node)
            || self.outages.get(&node).is_some_and(|all| all.iter().any(overlaps))
    }

    /// Whether a replica had lost its disk, and could not copy a peer from then until a span.
    pub(super) fn awaits_peer(&self, replica: Node, peer: Node, span: &Range<u64>) -> bool {
        use FaultKind::{OldDisk, WipeDisk};
        let starting = STARTING_ROUNDS * self.cast.plan.params.round_ms;
        let mut absences = self.absences(peer);
        absences.retain(|absence| overlap(absence, span));
        self.faults().any(|(node, kind, lost)| {
            let copying = lost.end..lost.end.saturating_add(starting);
            node == replica
                && node.role == Role::Mailbox
                && matches!(kind, WipeDisk | OldDisk)
                && lost.start < span.end
                && absences.iter().any(|absence| overlap(absence, &copying))
        })
    }

    /// Whether a node was honest, and had no outage in these rounds.
    pub fn is_sound(&self, node: Node, rounds: Range<Round>) -> bool {
        !self.is_fair_game(node, &self.span(rounds))
    }

    /// Whether a relay was sound in these rounds, and was not draining.
    pub(super) fn is_ready(&self, relay: Node, rounds: Range<Round>) -> bool {
        self.is_sound(relay, rounds.clone()) && !self.was_draining(relay, &self.span(rounds))
    }

    /// A drain lasts until the relay has stopped and started again. One that finds it down never
    /// begins, and one that overruns excuses only the rounds that it may take.
    fn was_draining(&self, relay: Node, span: &Range<u64>) -> bool {
        let mut drains = self.cast.plan.faults_of(relay).filter(|one| one.kind == FaultKind::Drain);
        drains.any(|drain| {
            let began = self.zero_ms + drain.start.as_millis() as u64;
            let due = began + DRAIN_ROUNDS * self.cast.plan.params.round_ms;
            let stops = self.record.outages.iter().filter(|((node, kind, from), back)| {
                *node == relay && kind.stops() && **back > began && *from <= due
            });
            let (stopped, back) =
                stops.map(|((.., from), back)| (*from, *back)).min().unwrap_or((due, due));
            stopped >= began && overlap(&(began..back), span)
        })
    }

    /// Whether a quorum of seats were sound in these rounds, and enough relays ready for a cascade.
    pub(super) fn can_agree(&self, rounds: Range<Round>) -> bool {
        let (plan, is_sound) = (&self.cast.plan, |node| self.is_sound(node, rounds.clone()));
        let seats = plan.nodes_of(Role::Authority);
        let seats = seats.filter(|one| is_sound(*one) && is_sound(Role::Witness.node(one.index)));
        let relays = plan.nodes_of(Role::Relay).filter(|one| self.is_ready(*one, rounds.clone()));
        seats.count() >= self.cast.network().genesis().thresholds().quorum && relays.count() >= HOPS
    }

    /// How many nodes of a role were sound in these rounds.
    pub(super) fn sound(&self, role: Role, rounds: Range<Round>) -> usize {
        self.cast.plan.nodes_of(role).filter(|node| self.is_sound(*node, rounds.clone())).count()
    }

    /// A node's outages, with those that it had no time between to answer a question joined up.
    pub(super) fn absences(&self, node: Node) -> Vec<Range<u64>> {
        let mut all = self.outages.get(&node).cloned().unwrap_or_default();
        all.sort_by_key(|one| one.start);
        all.dedup_by(|next, last| {
            let joins = next.start <= last.end.saturating_add(self.cast.plan.params.round_ms);
            last.end = if joins { last.end.max(next.end) } else { last.end };
            joins
        });
        all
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

    pub(super) fn span(&self, rounds: Range<Round>) -> Range<u64> {
        self.cast.start_of(rounds.start)..self.cast.start_of(rounds.end)
    }

    /// The time in which relays may hold a batch, and so fail it, up to the end of round `last`.
    pub(super) fn life_until(&self, batch: &BatchKey, last: Round) -> Range<u64> {
        self.span(batch.round..last.min(Schedule::last_held(batch.round)) + 1)
    }

    /// Whether a relay may have signed a refusal for a batch that it had no record of, when a
    /// witness asked for it before round `last`. It does so after losing its disk.
    pub(super) fn forgot(&self, node: Node, batch: &BatchKey, last: Round) -> bool {
        let asked = self.span(batch.round..last.min(batch.round + Schedule::RECENT_ROUNDS) + 1);
        let losses = self.cast.plan.faults_of(node).filter(|fault| fault.kind.loses_disk());
        losses
            .map(|fault| self.zero_ms + fault.start.as_millis() as u64)
            .any(|at| asked.contains(&at))
    }

    /// Whether a relay refused a hostile entry's batch for want of a key, and had lost its disk since
    /// it offered that key. Such a relay drains, and only an honest entry heeds a drain.
    pub(super) fn was_sent_without_a_key(&self, node: Node, charge: &Charge) -> bool {
        let batch = &charge.batch;
        let Some(listing) = self.epochs.get(&batch.epoch) else { return false };
        let listed = self.span(listing.reported - 1..batch.round);
        let losses = self.cast.plan.faults_of(node).filter(|fault| fault.kind.loses_disk());
        charge.is_keyless
            && self.relays_of(batch).nth(charge.hop.index()) == Some(node)
            && self.relays_of(batch).next().is_some_and(|entry| !self.cast.plan.is_honest(entry))
            && losses
                .map(|fault| self.zero_ms + fault.start.as_millis() as u64)
                .any(|at| listed.contains(&at))
    }

    /// Whether enough authorities outlive the run to agree on another document.
    pub fn quorum_survives(&self) -> bool {
        let plan = &self.cast.plan;
        let alive = plan.nodes_of(Role::Authority).filter(|node| !plan.stays_dead(*node));
        alive.count() >= self.cast.network().genesis().thresholds().quorum
    }
}
