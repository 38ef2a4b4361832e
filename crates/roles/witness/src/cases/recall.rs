//! Directories from the archive, for phones that ask about a batch days later.
//!
//! Reading one costs a whole document, and anybody can ask, so only a few are read in a round.

use std::collections::{BTreeSet, VecDeque};

use lanternwire_follower::Follower;
use lanternwire_machine::{Io, NodeId, Origin};
use lanternwire_protocol::{BatchId, Roster};

use crate::station::Station;

const HELD: usize = 64;
/// The addresses for which one is read in a round. Each other witness may have one more.
const ADDRESSES: usize = 8;

#[derive(Default)]
pub struct Recall {
    /// The one that was read last comes last.
    rosters: VecDeque<Roster>,
    served: BTreeSet<Asker>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Asker {
    Public(Origin),
    Witness(NodeId),
}

impl Recall {
    pub fn roster_of<'a>(&'a self, batch: &BatchId, follower: &'a Follower) -> Option<&'a Roster> {
        let recalled = || self.rosters.iter().find(|one| one.cascade(batch).is_ok());
        follower.roster_of(batch).or_else(recalled)
    }

    /// Reads a batch's directory, unless that is at hand, or relays keep nothing of the batch any more.
    pub fn fetch(&mut self, batch: &BatchId, asker: Asker, station: &Station, io: &mut Io) {
        let Station { follower, liaison, round, .. } = station;
        let is_wanted = follower.roster(batch.epoch).is_none()
            && batch.epoch < follower.newest().epoch
            && *round < batch.round + follower.newest().params.keep_rounds
            && self.rosters.iter().all(|one| one.epoch != batch.epoch);
        let has_room = self.served.len() < ADDRESSES || matches!(asker, Asker::Witness(_));
        if is_wanted
            && has_room
            && self.served.insert(asker)
            && let Some(document) = liaison.document(batch.epoch, io)
            && let Ok(roster) = document.certified.clone().verify(follower.network())
        {
            if self.rosters.len() == HELD {
                self.rosters.pop_front();
            }
            self.rosters.push_back(roster);
        }
    }

    /// Once a round.
    pub fn renew(&mut self) {
        self.served.clear();
    }
}
