//! Deliveries that may be asked for again.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Bytes, NodeId};
use lanternwire_protocol::{BatchId, Digest, Round, Schedule};

use crate::intake::SliceId;

/// Past this many bytes, the exit that has the most loses its oldest.
const MAX_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(crate) struct Deliveries {
    all: BTreeMap<SliceId, (NodeId, Bytes)>,
    by_age: BTreeSet<(Round, SliceId)>,
    /// Each exit's bytes, and its slices in order of age.
    exits: BTreeMap<NodeId, (usize, BTreeSet<(Round, SliceId)>)>,
    bytes: usize,
}

impl Deliveries {
    pub(crate) fn get(&self, id: &SliceId) -> Option<&Bytes> {
        self.all.get(id).map(|(_, message)| message)
    }

    pub(crate) fn of(&self, batch: BatchId) -> impl Iterator<Item = (&SliceId, &Bytes)> {
        let all = self.all.range((batch, Digest([0; 32]))..=(batch, Digest([0xff; 32])));
        all.map(|(id, (_, message))| (id, message))
    }

    pub(crate) fn forget(&mut self, id: &SliceId) {
        let Some((exit, message)) = self.all.remove(id) else { return };
        let (bytes, slices) = self.exits.get_mut(&exit).expect("each is under its exit");
        (self.bytes, *bytes) = (self.bytes - message.len(), *bytes - message.len());
        self.by_age.remove(&(id.0.round, *id));
        slices.remove(&(id.0.round, *id));
        if slices.is_empty() {
            self.exits.remove(&exit);
        }
    }

    /// Takes one that it doesn't hold.
    pub(crate) fn remember(&mut self, exit: NodeId, id: SliceId, message: Bytes, now: Round) {
        while let Some(spare) = self.next_to_forget(now) {
            self.forget(&spare);
        }
        let (bytes, slices) = self.exits.entry(exit).or_default();
        (self.bytes, *bytes) = (self.bytes + message.len(), *bytes + message.len());
        slices.insert((id.0.round, id));
        self.by_age.insert((id.0.round, id));
        self.all.insert(id, (exit, message));
    }

    fn next_to_forget(&self, now: Round) -> Option<SliceId> {
        let (round, oldest) = self.by_age.first()?;
        if *round + Schedule::SLICE_ROUNDS < now {
            return Some(*oldest);
        } else if self.bytes <= MAX_BYTES {
            return None;
        }
        let (_, slices) = self.exits.values().max_by_key(|(bytes, _)| *bytes)?;
        slices.first().map(|(_, id)| *id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(round: u64, number: u8) -> SliceId {
        (BatchId { round: Round(round), ..BatchId::default() }, Digest([number; 32]))
    }

    #[test]
    fn an_exit_that_fills_the_memory_pushes_out_only_its_own_deliveries() {
        let (mut held, large) = (Deliveries::default(), Bytes::from(vec![0; MAX_BYTES / 8]));
        let (honest, hostile) = (NodeId([1; 32]), NodeId([2; 32]));
        held.remember(honest, id(0, 0), "answers".into(), Round(0));
        (1..=20).for_each(|number| held.remember(hostile, id(1, number), large.clone(), Round(1)));
        assert!(held.get(&id(0, 0)).is_some(), "it was pushed out");
        assert_eq!(held.of(id(1, 0).0).count(), 8);
        held.remember(honest, id(2, 0), "answers".into(), Round(2) + Schedule::SLICE_ROUNDS);
        assert_eq!((held.bytes, held.all.len(), held.exits.len()), (7, 1, 1));
    }
}
