//! A replica's end of the count of writes that witnesses keep for it.
//!
//! A few relays keep it too, since a coalition may put its witnesses back along with the replicas.

use std::collections::BTreeSet;

use lanternwire_follower::Follower;
use lanternwire_machine::{Io, NodeId};
use lanternwire_post::talk::Talk;
use lanternwire_post::writes::Writes;
use lanternwire_protocol::{Digest, Roster, Round};

use crate::loose::Loose;
use crate::origin::Origin;

/// The relays that it tells. It takes most of them to feign a loss.
const RELAYS: usize = 15;

/// No [`Talk::PutBack`] is longer.
const MAX_LEN: usize = 16;

pub(crate) struct Rollback {
    me: NodeId,
    writes: Writes,
    told: Option<Round>,
    /// The relays that it last told.
    relays: Vec<NodeId>,
    /// The witnesses and relays that say that its disk has been put back.
    warned_by: BTreeSet<NodeId>,
    is_warned: bool,
}

impl Rollback {
    /// `found` is the count on a disk that has been used, and shows no loss.
    pub(crate) fn new(me: NodeId, run: u64, found: Option<u64>) -> Self {
        Self {
            me,
            writes: Writes { run, found, synced: 0 },
            told: None,
            relays: Vec::new(),
            warned_by: BTreeSet::new(),
            is_warned: false,
        }
    }

    pub(crate) fn knows_of_a_loss(&self) -> bool {
        self.is_warned || self.writes.found.is_none()
    }

    /// Once a round. They go on warning it until its disk has a record of the loss.
    /// They then forget their number for its own, so that must be as high.
    pub(crate) fn tell(
        &mut self,
        loose: &Loose,
        origin: &Origin,
        follower: &Follower,
        io: &mut Io,
    ) {
        let (synced, is_high) = (loose.writes, loose.is_dated_afresh());
        self.writes.found.take_if(|_| self.is_warned && origin.is_saved && is_high);
        let (round, roster) = (follower.round(io.now), follower.newest());
        if (self.writes.found.is_some() || is_high) && self.told.replace(round) != Some(round) {
            let bytes = Talk::Writes(Writes { synced, ..self.writes }).encode(&roster.params, 0);
            self.relays = relays_of(self.me, roster);
            let told = roster.witnesses().chain(self.relays.iter().copied());
            told.for_each(|server| io.send(server, bytes.clone()));
        }
    }

    /// Takes anyone's message. Returns true, once, when an honest witness must be among those that
    /// warn it, or most of its relays are.
    pub(crate) fn hear(&mut self, from: NodeId, private: &[u8], roster: &Roster) -> bool {
        let is_warning = private.len() <= MAX_LEN
            && matches!(Talk::decode(private), Some(Talk::PutBack { run }) if run == self.writes.run);
        if !is_warning || !roster.is_witness(from) && !self.relays.contains(&from) {
            return false;
        }
        self.warned_by.insert(from);
        let witnesses = roster.witnesses().filter(|id| self.warned_by.contains(id)).count();
        let relays = self.relays.iter().filter(|id| self.warned_by.contains(id)).count();
        (witnesses >= roster.thresholds().some_honest || 2 * relays > self.relays.len())
            && self.writes.found.is_some()
            && !std::mem::replace(&mut self.is_warned, true)
    }
}

/// They change only as relays join and leave.
fn relays_of(replica: NodeId, roster: &Roster) -> Vec<NodeId> {
    let mut relays = Vec::from_iter(BTreeSet::from_iter(roster.relays().map(|(id, _)| id)));
    relays.sort_by_cached_key(|id| Digest::of("lanternwire/1/keeps-count", &[&replica.0, &id.0]));
    relays.truncate(RELAYS);
    relays
}
