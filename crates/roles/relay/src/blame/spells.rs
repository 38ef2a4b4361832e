//! This relay's notices that stand, and how often each neighbour has been late. That belongs to the
//! pair of relays, and outlasts epochs.

use std::collections::BTreeMap;

use lanternwire_machine::{Awake, Duration, NodeId};
use lanternwire_protocol::{BatchId, Round, Schedule};

use super::pleas::AFTERMATH_ROUNDS;
use super::tally::Tally;

/// A link that is catching up may be late again. Within this many rounds, that is the same spell.
const GAP_ROUNDS: u64 = 2;
/// A spell in which notices stand for longer than this counts twice.
pub const LONG_ROUNDS: u32 = 3;
/// So many spells in [`Tally::ROUNDS`] bring a dispute.
const MOST: usize = 2;

#[derive(Default)]
pub struct Spells {
    /// Each with the neighbour that it names, and since when it has stood.
    standing: BTreeMap<BatchId, (NodeId, Awake)>,
    /// The round in which each of those was lost, if it has been.
    lost: BTreeMap<BatchId, Round>,
    /// For each neighbour, the last round of each spell and how long notices stood in it.
    spells: BTreeMap<NodeId, Vec<(Round, Duration)>>,
    read: Awake,
}

impl Spells {
    pub fn stand(&mut self, batch: BatchId, with: NodeId, now: Awake) {
        self.standing.entry(batch).or_insert((with, now));
    }

    pub fn lose(&mut self, batch: BatchId, now: Round) {
        self.lost.insert(batch, now);
    }

    pub fn void(&mut self, batch: &BatchId) {
        self.standing.remove(batch);
    }

    /// The batches for which a notice stands, each with the neighbour that it names.
    pub fn standing(&self) -> impl Iterator<Item = (BatchId, NodeId)> {
        self.standing.iter().map(|(batch, (with, _))| (*batch, *with))
    }

    /// The neighbours against which a notice has stood since this time or before, for an epoch that
    /// `starts` in that round. A loss shuts no epoch that a setback for its cause wouldn't reach.
    pub fn named_by(&self, then: Awake, starts: Round) -> impl Iterator<Item = NodeId> {
        let reaches =
            move |batch| self.lost.get(batch).is_none_or(|at| starts < *at + AFTERMATH_ROUNDS);
        let due = self
            .standing
            .iter()
            .filter(move |(batch, (_, since))| *since <= then && reaches(*batch));
        due.map(|(_, (with, _))| *with)
    }

    /// What it held against its neighbours may have been its own doing.
    pub fn start_afresh(&mut self) {
        self.spells.clear();
    }

    /// Adds the time since the last call to the spells of the notices that `count`. Gives a batch
    /// for each neighbour that has now been late too often.
    pub fn poll(
        &mut self,
        (round, length): (Round, Duration),
        now: Awake,
        counts: impl Fn(&BatchId) -> bool,
    ) -> Vec<(BatchId, NodeId)> {
        // The notice of a lost batch stands until its relays let that go.
        self.standing.retain(|batch, _| round <= Schedule::last_held(batch.round));
        self.lost.retain(|batch, _| self.standing.contains_key(batch));
        self.spells.retain(|_, spells| {
            spells.retain(|(last, _)| *last + Tally::ROUNDS > round);
            !spells.is_empty()
        });
        let passed = now - std::mem::replace(&mut self.read, now);
        let late = self.standing().filter(|(batch, _)| counts(batch));
        let late = BTreeMap::from_iter(late.map(|(batch, with)| (with, batch)));
        let mut due = Vec::new();
        for (with, batch) in late {
            let spells = self.spells.entry(with).or_default();
            match spells.last_mut().filter(|(last, _)| *last + GAP_ROUNDS >= round) {
                Some((last, stood)) => (*last, *stood) = (round, *stood + passed),
                None => spells.push((round, Duration::ZERO)),
            }
            let long = spells.iter().filter(|(_, stood)| *stood > length * LONG_ROUNDS).count();
            due.extend((spells.len() + long >= MOST).then_some((batch, with)));
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first round with a dispute, if a notice stands in these quarters of a round.
    fn disputed(late: &[std::ops::Range<u64>]) -> Option<u64> {
        let (mut spells, length) = (Spells::default(), Duration::from_secs(4));
        let is_due = |quarter: &u64| {
            let batch = BatchId { round: Round(quarter / 4), ..BatchId::default() };
            spells.standing.clear();
            if late.iter().any(|spell| spell.contains(quarter)) {
                spells.stand(batch, NodeId([1; 32]), Awake::default());
            }
            let now = Awake(Duration::from_secs(*quarter));
            !spells.poll((batch.round, length), now, |_| true).is_empty()
        };
        (0..1000).find(is_due).map(|quarter| quarter / 4)
    }

    #[test]
    fn one_spell_of_three_rounds_is_free_and_a_longer_or_a_second_one_is_not() {
        assert_eq!(disputed(&[40..46, 50..56]), None);
        assert_eq!(disputed(&[40..52, 400..412]), None);
        assert_eq!(disputed(&[40..46, 50..60]), Some(14));
        assert_eq!(disputed(&[40..41, 200..201]), Some(50));
    }
}
