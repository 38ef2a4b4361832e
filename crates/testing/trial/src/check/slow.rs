//! Why each slow slot was slow, and how long each obstructor stalled its cascades. These figures
//! break no promise.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::excuse::overlap;
use super::timely::Pace;
use super::{Run, Sanction};
use crate::{BatchKey, Cargo, Fared, Leg, Node, Rode, SLOW_ROUNDS};

#[derive(Clone, Debug, Serialize)]
pub struct Slowness {
    /// The share of the offered slots that waited too long or for ever, by cause.
    pub slow_slots: BTreeMap<String, f64>,
    /// Those whose waits ended, by what became of their first rides.
    pub slow_slots_by_ride: BTreeMap<Rode, f64>,
    /// For each hostile relay that acted and was not expelled, the rounds of a cascade in which it
    /// made most slots slow. The mean follows.
    pub stalled_rounds: BTreeMap<String, usize>,
    pub stalled_rounds_per_obstructor: f64,
    /// For the median batch, the rounds from the start of its own until it left the entry, and until
    /// each later relay had it or its answers: nine times in all.
    pub trip_rounds: Vec<f64>,
}

/// What made a batch's slots slow.
enum Cause {
    Hostile(Node),
    Other(String),
}

/// A point on a batch's way: the relay that had it, and when.
type Sighting = (Node, Option<u64>);

impl Run<'_> {
    pub(super) fn slowness(&self, expelled: &[Sanction]) -> Slowness {
        let (plan, mut batches) = (&self.cast.plan, BTreeMap::<_, Fared>::new());
        let (mut offered, mut unaccepted) = (0, 0);
        let mut by_ride = BTreeMap::<_, u64>::new();
        for (_, slots) in self.record.slots.range(..self.last_round()) {
            offered += slots.offered;
            slots.slow.iter().for_each(|(rode, n)| *by_ride.entry(*rode).or_default() += n);
            let slow: u64 = slots.batches.values().map(Fared::slow).sum();
            unaccepted += slots.offered.saturating_sub(slots.prompt + slow);
            for (batch, fared) in &slots.batches {
                batches.entry(*batch).or_default().merge(*fared);
            }
        }
        let mut slow = BTreeMap::from([("never accepted".to_owned(), unaccepted)]);
        let obstructors = (self.record.cheats.keys())
            .filter(|node| !expelled.iter().any(|one| one.nodes.contains(node)));
        let mut stalled = BTreeMap::from_iter(obstructors.map(|node| (*node, BTreeSet::new())));
        for (batch, fared) in batches.iter().filter(|(_, fared)| fared.slow() > 0) {
            let cause = match self.cause(batch) {
                Cause::Other(words) => words,
                Cause::Hostile(node) => {
                    if let Some(rounds) = stalled.get_mut(&node)
                        && 2 * fared.slow() > fared.accepted
                    {
                        rounds.insert(batch.round);
                    }
                    plan.hostile[&node].behaviour.to_string()
                }
            };
            *slow.entry(cause).or_default() += fared.slow();
        }
        slow.retain(|_, count| *count > 0);
        let all: usize = stalled.values().map(BTreeSet::len).sum();
        let share = |slots| slots as f64 / offered as f64;
        Slowness {
            slow_slots_by_ride: by_ride.into_iter().map(|(rode, n)| (rode, share(n))).collect(),
            slow_slots: slow.into_iter().map(|(why, n)| (why, share(n))).collect(),
            stalled_rounds_per_obstructor: all as f64 / stalled.len().max(1) as f64,
            stalled_rounds: stalled
                .iter()
                .map(|(node, all)| (node.to_string(), all.len()))
                .collect(),
            trip_rounds: self.trip_rounds(),
        }
    }

    /// The ends of the link that most of its tries name or, with no verdict, the place where it
    /// stayed longest. A hostile end takes the blame, and failing that an end with a fault.
    fn cause(&self, batch: &BatchKey) -> Cause {
        let verdicts = self.record.verdicts.range((*batch, Vec::new())..);
        let verdicts = verdicts.take_while(|((of, _), _)| of == batch);
        let named = verdicts.max_by_key(|(_, named)| named.tries);
        let (ends, span, otherwise) = match named {
            Some(((_, ends), named)) => {
                let (ends, life) = (self.nodes(ends), self.life_until(batch, named.first));
                let is_untimely = self.pace(&ends, batch, &life) != Pace::Timely;
                (ends, life, if is_untimely { "untimely link" } else { "sound link" })
            }
            None => match self.longest_stay(batch) {
                Some((ends, span)) => (ends, span, "slow trip"),
                None => return Cause::Other("lost or late at the gateways".to_owned()),
            },
        };
        let has_begun = |node: &&Node| {
            let first = self.record.cheats.get(node).and_then(|cheat| cheat.first);
            !self.cast.plan.is_honest(**node)
                && first.is_some_and(|first| self.cast.start_of(first) < span.end)
        };
        if let Some(node) = ends.iter().find(has_begun) {
            return Cause::Hostile(*node);
        }
        let is_out = |node| self.cast.plan.is_honest(node) && self.is_fair_game(node, &span);
        let faults = self.faults().filter(|(node, kind, during)| {
            ends.contains(node)
                && !kind.is_of_clock()
                && (overlap(during, &span) || during.start < span.end && is_out(*node))
        });
        let latest = faults.max_by_key(|(.., during)| during.start);
        Cause::Other(latest.map_or(otherwise.to_owned(), |(_, kind, _)| kind.to_string()))
    }

    /// Where and when a batch spent its longest time: at one relay, or between two. `None` if it was
    /// back at its entry with half a round to spare, and that is honest.
    fn longest_stay(&self, batch: &BatchKey) -> Option<(Vec<Node>, std::ops::Range<u64>)> {
        let (way, round_ms) = (self.way(batch), self.cast.plan.params.round_ms as f64);
        let (entry, back_ms) = *way.last()?;
        let began = self.cast.start_of(batch.round);
        let whole = self.life_until(batch, batch.round + 3);
        if back_ms.is_some_and(|ms| ms < began + ((SLOW_ROUNDS - 0.5) * round_ms) as u64) {
            return (!self.cast.plan.is_honest(entry)).then(|| (vec![entry], whole));
        }
        let mut last = (entry, self.cast.start_of(batch.round + 1));
        let mut stays = Vec::new();
        for (node, at_ms) in way {
            let ends = Vec::from_iter(BTreeSet::from([last.0, node]));
            let Some(at_ms) = at_ms else { return Some((ends, whole)) };
            stays.push((ends, last.1..at_ms));
            last = (node, at_ms);
        }
        stays.into_iter().max_by_key(|(_, span)| span.end.saturating_sub(span.start))
    }

    /// Each leaving and each arrival, from the entry to the exit and back.
    pub(super) fn way(&self, batch: &BatchKey) -> Vec<Sighting> {
        let relays = Vec::from_iter(self.relays_of(batch));
        let out = relays.windows(2).map(|two| (Cargo::Batch, two[0], two[1]));
        let back = relays.windows(2).rev().map(|two| (Cargo::Answers, two[1], two[0]));
        let sightings = |(cargo, from, to)| {
            let crossing = self.record.crossings.get(&Leg { batch: *batch, cargo, from, to });
            let crossing = crossing.copied().unwrap_or_default();
            [(from, crossing.handed_ms), (to, crossing.taken_ms)]
        };
        out.chain(back).flat_map(sightings).collect()
    }
}
