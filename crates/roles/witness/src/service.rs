//! Which entries offer a round and then give loops no receipt.
//!
//! An entry can't tell a loop from a phone's packet, so it treats phones no better. This lists no
//! cascade: witnesses would differ, and a door could then choose where one phone goes. The second
//! hop is told, and disputes the entry if that goes on.

use std::collections::BTreeMap;

use lanternwire_machine::NodeId;
use lanternwire_protocol::Round;

/// An entry is neglectful with this many bad rounds among its last so many. One bad round says
/// little, since the lane that it had may have had hostile doors.
const LIMITS: [(u32, u32); 2] = [(3, 4), (12, 32)];

#[derive(Default)]
pub struct Service {
    /// The loops that were sent, and that were accepted.
    open: BTreeMap<(Round, NodeId), (u32, u32)>,
    /// A bit for each round, the newest lowest. It is set if most loops got no receipt.
    bad: BTreeMap<NodeId, u64>,
}

impl Service {
    pub fn sent(&mut self, round: Round, entry: NodeId) {
        self.open.entry((round, entry)).or_default().0 += 1;
    }

    pub fn accepted(&mut self, round: Round, entry: NodeId) {
        self.open.entry((round, entry)).and_modify(|(_, accepted)| *accepted += 1);
    }

    /// Judges the rounds whose receipts have had a round to come, unless the network was crowded.
    pub fn begin_round(&mut self, now: Round, entries: &[NodeId], is_crowded: bool) {
        self.bad.retain(|entry, _| entries.contains(entry));
        let over = self.open.extract_if(.., |(round, _), _| *round + 2 <= now || *round > now);
        for ((_, entry), (sent, accepted)) in over {
            let bad = self.bad.entry(entry).or_default();
            *bad = *bad << 1 | u64::from(!is_crowded && 2 * accepted < sent);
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
