//! How an authority or a witness leaves a chain of documents that a roll-back of the others has lost.
//!
//! It goes back only for a document that starts later, and that a quorum of its own newest one's keys
//! have signed. Those could have made it take any document. Most authorities must be elsewhere too.
//! It then starts again as if its disk had been put back too,
//! and votes on nothing until it has that document.

use lanternwire_machine::{Io, Now};
use lanternwire_protocol::{NodeId, Roster};
use lanternwire_store as store;

use crate::budget::{Budget, Work};
use crate::clerk::Clerk;
use crate::talk::Talk;
use crate::{Archive, Document};

impl Clerk {
    /// Takes a document of an epoch that it has passed.
    pub fn take_old(&mut self, from: NodeId, old: &Document, io: &mut Io) {
        if old.directory().starts <= self.ledger.roster().starts {
            self.mend(from, old, io);
        } else if self.budget.take(from, Work::Documents, Budget::HEAVY) {
            self.weigh(old, io.now);
        }
    }

    /// Takes a certified document for the next epoch that follows another than its own. If the
    /// sender is the one with the lost chain, it is ahead, and would never ask.
    pub fn take_stray(&mut self, from: NodeId, stray: &Document, io: &mut Io) {
        self.weigh(stray, io.now);
        if self.live.is_none() && from != self.me {
            self.serve(from, &Talk::Document(self.ledger.latest().clone()), io);
        }
    }

    fn weigh(&mut self, document: &Document, now: Now) {
        let network = self.ledger.network();
        let Ok(live) = document.verify(network) else { return };
        let exported = network.known();
        let is_retired = exported.has_newer_keys(&live) && !live.outlives(&exported);
        if abandons(&live, self.ledger.roster()) && !is_retired && self.have_most_left(&live, now) {
            self.live = Some(live);
        }
    }

    /// Whether most authorities are in epochs on `live`'s side of its own. If they are with it, they
    /// have been put back to its chain on purpose, and `live` is the lost one.
    fn have_most_left(&self, live: &Roster, now: Now) -> bool {
        let own = self.ledger.epoch();
        let has_left = |epoch| if live.epoch < own { epoch < own } else { epoch > own };
        let peers = self.ledger.authorities().filter_map(|id| self.contact(id, now));
        peers.filter(|peer| has_left(peer.epoch)).count()
            >= self.ledger.roster().thresholds().majority
    }

    /// Sets aside the documents that `live` shows to be lost, and gives the clerk that the rest make.
    /// If the chains parted earlier still, the next document that it fetches shows that.
    pub fn step_back(&mut self, live: Roster, io: &mut Io) -> Result<Self, store::Error> {
        let (mut network, mut abandoned) = (self.ledger.network().clone(), None);
        if live.outlives(&network.known()) {
            network = network.without_checkpoint();
        }
        for epoch in Archive::filed(io.disk).into_iter().rev() {
            let stored = Archive::intact(io.disk, epoch)?;
            if let Some(held) = stored.and_then(|one| one.verify(&network).ok()) {
                if !abandons(&live, &held) {
                    break;
                }
                if network.is_checkpoint(&held) {
                    network = network.without_checkpoint();
                }
                abandoned = Some(held.digest());
            }
            Archive::set_aside(io.disk, epoch, live.starts)?;
        }
        let mut clerk = Self::open(&network, self.me, io)?;
        let (from, to) = (self.ledger.epoch(), clerk.ledger.epoch());
        tracing::warn!(%from, %to, "the other seats were put back; setting the lost documents aside");
        // Its calls may still be open.
        std::mem::swap(&mut clerk.search, &mut self.search);
        clerk.search.turn_to(live);
        clerk.abandoned = abandoned;
        Ok(clerk)
    }
}

fn abandons(live: &Roster, held: &Roster) -> bool {
    let follows_another = live.epoch == held.epoch + 1 && live.previous != held.digest();
    live.outlives(held) || follows_another && live.starts > held.starts && held.has_certified(live)
}
