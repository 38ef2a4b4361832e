//! A replica's end of the count of writes that witnesses keep for it.

use std::collections::BTreeSet;

use lanternwire_follower::Follower;
use lanternwire_machine::{Io, NodeId};
use lanternwire_post::talk::Talk;
use lanternwire_post::writes::Writes;
use lanternwire_protocol::Round;

use crate::origin::Origin;

pub(crate) struct Rollback {
    writes: Writes,
    told: Option<Round>,
    /// The witnesses that say that its disk has been put back.
    warned_by: BTreeSet<NodeId>,
    is_warned: bool,
}

impl Rollback {
    /// `found` is the count on a disk that has been used, and shows no loss.
    pub(crate) fn new(run: u64, found: Option<u64>) -> Self {
        Self {
            writes: Writes { run, found, synced: 0 },
            told: None,
            warned_by: BTreeSet::new(),
            is_warned: false,
        }
    }

    /// Once a round. The witnesses go on warning it until its disk has a record of the loss.
    pub(crate) fn tell(&mut self, synced: u64, origin: &Origin, follower: &Follower, io: &mut Io) {
        self.writes.found.take_if(|_| self.is_warned && origin.is_saved);
        let (round, roster) = (follower.round(io.now), follower.newest());
        if self.told.replace(round) != Some(round) {
            let bytes = Talk::Writes(Writes { synced, ..self.writes }).encode(&roster.params, 0);
            roster.witnesses().for_each(|witness| io.send(witness, bytes.clone()));
        }
    }

    /// Takes a witness's word. Returns true, once, when an honest one must be among them.
    pub(crate) fn hear(&mut self, from: NodeId, private: &[u8], follower: &Follower) -> bool {
        if matches!(Talk::decode(private), Some(Talk::PutBack { run }) if run == self.writes.run) {
            self.warned_by.insert(from);
        }
        self.warned_by.len() >= follower.newest().thresholds().some_honest
            && self.writes.found.is_some()
            && !std::mem::replace(&mut self.is_warned, true)
    }
}
