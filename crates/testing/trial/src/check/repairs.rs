//! No cascade of honest relays stays closed while the seats could repair it.

use std::ops::Range;

use lanternwire_protocol::{Directory, Round};

use super::{Findings, Run};
use crate::{BatchKey, Node, Role};

/// Seats find a relay absent or take its lapse, agree on a repair, and give notice of it.
const REPAIRING_ROUNDS: u64 = 16;

impl Run<'_> {
    /// Only witnesses' loops show that a cascade carries.
    pub(super) fn repairs(&self, findings: &mut Findings) {
        if self.cast.plan.params.witness_loops > 0 {
            let directories = self.epochs.values().map(|one| &one.certified.directory);
            let closed = directories.flat_map(|one| self.left_closed(one));
            findings.broke("cascades that stayed closed", closed);
        }
    }

    fn left_closed(&self, directory: &Directory) -> Vec<String> {
        let next =
            self.epochs.get(&(directory.epoch + 1)).map(|one| one.certified.directory.starts);
        let ends = next.into_iter().fold(self.last_round(), Ord::min);
        let first_closed = |cascade| {
            let firsts = (directory.starts.0..(ends - REPAIRING_ROUNDS).0).map(Round);
            let mut batches =
                firsts.map(|round| BatchKey { epoch: directory.epoch, cascade, round, part: 0 });
            let first = batches.find(|first| self.stayed_closed(*first))?;
            Some(format!("from {first}, at {:.1} s", self.seconds(first.round)))
        };
        (0..directory.cascades.len() as u16).filter_map(first_closed).collect()
    }

    /// A relay that comes and goes closes its cascade afresh each time. Loops and repairs may
    /// not get through if a relay, or too many seats for a quorum, are swamped for half of the time.
    fn stayed_closed(&self, first: BatchKey) -> bool {
        let rounds = first.round..first.round + REPAIRING_ROUNDS;
        let (batches, span) =
            (first..BatchKey { round: rounds.end, ..first }, self.span(rounds.clone()));
        let is_steady = |relay: Node| {
            let covers = |out: &Range<u64>| out.start <= span.start && span.end <= out.end;
            let mut outages = self.faults().filter(|(node, kind, _)| {
                *node == relay && (kind.stops() || kind.pauses() || kind.parts())
            });
            self.is_ready(relay, rounds.clone()) || outages.any(|(.., out)| covers(&out))
        };
        let is_swamped = |round: &u64| {
            let was = |node| self.was_swamped(node, &self.span(Round(*round)..Round(round + 1)));
            let seats = self.cast.plan.nodes_of(Role::Authority);
            let calm = seats.filter(|seat| !was(*seat) && !was(Role::Witness.node(seat.index)));
            calm.count() < self.cast.network().genesis().thresholds().quorum
                || self.relays_of(&first).any(was)
        };
        let swamped = (rounds.start.0..rounds.end.0).filter(is_swamped);
        self.record.returned.range(batches.clone()).next().is_none()
            && self.record.batches.range(batches).all(|(_, tries)| tries.delivered == 0)
            && self.relays_of(&first).all(is_steady)
            && self.can_agree(rounds)
            && 2 * (swamped.count() as u64) < REPAIRING_ROUNDS
    }
}
