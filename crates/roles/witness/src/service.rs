//! How this witness's loops have fared at each entry, round by round.
//!
//! An entry can't tell a loop from a phone's packet, so it treats phones no better. A witness only
//! counts. It tells each second hop, which alone knows whether the entry had the room and the answers.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use lanternwire_machine::NodeId;
use lanternwire_protocol::wire::{Fared, Served};
use lanternwire_protocol::{BatchId, Round, Schedule};

#[derive(Default)]
pub struct Service {
    sheets: BTreeMap<Round, Sheet>,
    /// The entries, from the one that has answered the largest share of its loops.
    ranking: Vec<NodeId>,
}

#[derive(Default)]
struct Sheet {
    entries: BTreeMap<NodeId, Fared>,
    /// The loops that count as answered because their entry said that the batch was lost.
    excused: Vec<(BatchId, NodeId)>,
}

/// How far a loop has come.
#[derive(Clone, Copy)]
pub enum Stage {
    Due,
    Accepted,
    Answered,
}

impl Service {
    pub fn begin_round(&mut self, now: Round, is_crowded: bool) {
        self.sheets.retain(|round, _| *round < now && *round + Schedule::SERVED_ROUNDS >= now);
        self.sheets.insert(now, Sheet::default());
        // Full lines hold up an honest entry's answers for rounds, and some entries' more than others'.
        self.sheets.retain(|round, _| !is_crowded || *round + Schedule::JOURNEY_ROUNDS < now);
        self.rank();
    }

    /// It goes by all the rounds. The best of one round would only be the luckiest.
    fn rank(&mut self) {
        let mut totals: BTreeMap<NodeId, Fared> = BTreeMap::new();
        for (entry, fared) in self.sheets.values().flat_map(|sheet| &sheet.entries) {
            totals.entry(*entry).and_modify(|total| *total = add(*total, fared)).or_insert(*fared);
        }
        let share = |fared: Fared| (u32::from(fared.answered) << 16) / u32::from(fared.due.max(1));
        self.ranking = Vec::from_iter(totals.keys().copied());
        self.ranking.sort_by_key(|entry| Reverse(share(totals[entry])));
    }

    pub fn count(&mut self, round: Round, entry: NodeId, stage: Stage) {
        let Some(sheet) = self.sheets.get_mut(&round) else { return };
        let fared = sheet.entries.entry(entry).or_default();
        let count = match stage {
            Stage::Due => &mut fared.due,
            Stage::Accepted => &mut fared.accepted,
            Stage::Answered => &mut fared.answered,
        };
        *count = count.saturating_add(1);
    }

    /// Counts a loop for which the entry gave a verdict in place of the answer.
    pub fn excuse(&mut self, batch: BatchId, entry: NodeId) {
        self.count(batch.round, entry, Stage::Answered);
        self.sheets.entry(batch.round).and_modify(|sheet| sheet.excused.push((batch, entry)));
    }

    /// Takes that back for a batch that has returned. A notice that is void costs its signer
    /// nothing else, so an entry could otherwise keep every answer for free.
    pub fn doubt_excuses(&mut self, returned: &BatchId) {
        let Some(Sheet { entries, excused }) = self.sheets.get_mut(&returned.round) else { return };
        for (_, entry) in excused.extract_if(.., |(batch, _)| batch == returned) {
            let fared = entries.entry(entry).or_default();
            fared.answered = fared.answered.saturating_sub(1);
        }
    }

    /// An entry is set beside the better half of the others, so that bad ones can't shield each other.
    pub fn of(&self, entry: NodeId) -> Vec<Served> {
        let served = |(round, sheet): (&Round, &Sheet)| {
            let own = *sheet.entries.get(&entry)?;
            let others = self.ranking.iter().filter(|other| **other != entry);
            let others = others.filter_map(|other| sheet.entries.get(other));
            let all = others.take(sheet.entries.len() / 2).fold(own, add);
            Some(Served { round: *round, own, all })
        };
        self.sheets.iter().filter_map(served).collect()
    }
}

fn add(sum: Fared, more: &Fared) -> Fared {
    Fared {
        due: sum.due.saturating_add(more.due),
        accepted: sum.accepted.saturating_add(more.accepted),
        answered: sum.answered.saturating_add(more.answered),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_verdict_counts_as_an_answer_unless_its_batch_came_back() {
        let (mut service, entry) = (Service::default(), NodeId([1; 32]));
        let batches = [0, 1].map(|part| BatchId { part, ..BatchId::default() });
        service.begin_round(Round(0), false);
        batches.into_iter().for_each(|batch| service.excuse(batch, entry));
        assert_eq!(service.of(entry)[0].own.answered, 2);
        (0..2).for_each(|_| service.doubt_excuses(&batches[0]));
        assert_eq!(service.of(entry)[0].own.answered, 1);
    }
}
