//! Which entries offer a round and then give loops no receipt, or keep their answers.
//!
//! An entry can't tell a loop from a phone's packet, so it treats phones no better. This lists no
//! cascade: witnesses would differ, and a door could then choose where one phone goes. The second
//! hop is told, and disputes the entry if that goes on.

use std::collections::BTreeMap;

use lanternwire_machine::NodeId;
use lanternwire_protocol::{Round, Schedule};

/// An entry is neglectful with this many bad rounds among its last so many. One bad round says
/// little, since the lane that it had may have had hostile doors.
const LIMITS: [(u32, u32); 2] = [(3, 4), (12, 32)];

/// How entries have met one of their duties.
pub struct Service {
    /// The rounds that they have for it.
    rounds: u64,
    /// The loops to which it was owed, and for which it was met.
    open: BTreeMap<(Round, NodeId), (u32, u32)>,
    /// A bit for each round, the newest lowest. It is set if most loops went without.
    bad: BTreeMap<NodeId, u64>,
}

impl Service {
    /// For receipts, and for answers.
    pub fn both() -> [Self; 2] {
        let rounds = [2, Schedule::OVERDUE_FROM.div_ceil(100).into()];
        rounds.map(|rounds| Self { rounds, open: BTreeMap::new(), bad: BTreeMap::new() })
    }

    pub fn owed(&mut self, round: Round, entry: NodeId) {
        self.open.entry((round, entry)).or_default().0 += 1;
    }

    pub fn met(&mut self, round: Round, entry: NodeId) {
        self.open.entry((round, entry)).and_modify(|(_, met)| *met += 1);
    }

    /// Judges the rounds whose time is up. None is bad while the network is crowded.
    pub fn begin_round(&mut self, now: Round, entries: &[NodeId], is_crowded: bool) {
        self.bad.retain(|entry, _| entries.contains(entry));
        let is_over = |round: Round| round + self.rounds <= now || round > now;
        for ((_, entry), (owed, met)) in self.open.extract_if(.., |(round, _), _| is_over(*round)) {
            let bad = self.bad.entry(entry).or_default();
            *bad = *bad << 1 | u64::from(!is_crowded && 2 * met < owed);
        }
    }

    /// If most entries seem so, the fault is with the doors or with this witness.
    pub fn is_neglectful(&self, entry: NodeId) -> bool {
        let is_over = |bad: &u64| {
            LIMITS.iter().any(|(most, of)| (bad & ((1 << of) - 1)).count_ones() >= *most)
        };
        self.bad.get(&entry).is_some_and(is_over)
            && 2 * self.bad.values().filter(|bad| is_over(bad)).count() <= self.bad.len()
    }
}
