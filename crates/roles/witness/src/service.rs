//! How this witness's loops have fared at each entry, round by round.
//!
//! An entry can't tell a loop from a phone's packet, so it treats phones no better. A witness only
//! counts. It tells each second hop, which alone knows whether the entry had the room and the answers.

use std::collections::BTreeMap;

use lanternwire_machine::NodeId;
use lanternwire_protocol::wire::{Fared, Served};
use lanternwire_protocol::{Round, Schedule};

#[derive(Default)]
pub struct Service(BTreeMap<Round, Sheet>);

#[derive(Default)]
struct Sheet {
    all: Fared,
    entries: BTreeMap<NodeId, Fared>,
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
        self.0.retain(|round, _| *round < now && *round + Schedule::SERVED_ROUNDS >= now);
        self.0.insert(now, Sheet::default());
        // Full lines hold up an honest entry's answers for rounds, and some entries' more than others'.
        self.0.retain(|round, _| !is_crowded || *round + Schedule::JOURNEY_ROUNDS < now);
    }

    pub fn count(&mut self, round: Round, entry: NodeId, stage: Stage) {
        let Some(Sheet { all, entries }) = self.0.get_mut(&round) else { return };
        for fared in [all, entries.entry(entry).or_default()] {
            let count = match stage {
                Stage::Due => &mut fared.due,
                Stage::Accepted => &mut fared.accepted,
                Stage::Answered => &mut fared.answered,
            };
            *count = count.saturating_add(1);
        }
    }

    pub fn of(&self, entry: NodeId) -> Vec<Served> {
        let served = |(round, sheet): (&Round, &Sheet)| {
            Some(Served { round: *round, own: *sheet.entries.get(&entry)?, all: sheet.all })
        };
        self.0.iter().filter_map(served).collect()
    }
}
