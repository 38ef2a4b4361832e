//! How an authority or a witness leaves a chain of documents that a roll-back of the others has lost.
//!
//! Nothing shows which of two chains is meant to go on, so it doesn't guess. It leaves its own only for one
//! with a charter that it lacks, which takes a quorum of the offline root keys. It then starts again as
//! from an empty disk.

use lanternwire_machine::Io;
use lanternwire_protocol::NodeId;
use lanternwire_store as store;

use crate::budget::{Budget, Work};
use crate::clerk::Clerk;
use crate::talk::Talk;
use crate::{Archive, Document};

impl Clerk {
    /// Takes a document of an epoch that it has reached.
    pub fn take_old(&mut self, from: NodeId, old: &Document, io: &mut Io) {
        if !self.lacks_charter_of(old) {
            self.mend(from, old, io);
        } else if self.budget.take(from, Work::Documents, Budget::HEAVY) {
            self.weigh(old);
        }
    }

    /// Takes a certified document for the next epoch that follows another than its own. If the
    /// sender is the one with the lost chain, it is ahead, and would never ask.
    pub fn take_stray(&mut self, from: NodeId, stray: &Document, io: &mut Io) {
        self.weigh(stray);
        if !self.is_abandoned && from != self.me {
            self.serve(from, &Talk::Document(self.ledger.latest().clone()), io);
        }
    }

    fn lacks_charter_of(&self, document: &Document) -> bool {
        let own = &self.ledger.roster().charters;
        document
            .directory()
            .charters
            .last()
            .is_some_and(|last| own.iter().all(|one| one.charter != last.charter))
    }

    /// The document is known not to follow its own newest.
    fn weigh(&mut self, document: &Document) {
        let (network, own) = (self.ledger.network(), self.ledger.roster());
        self.is_abandoned |= self.lacks_charter_of(document)
            && document.verify(network).is_ok_and(|live| {
                (live.discredits(own) || live.supersedes(own))
                    && network.check_against_checkpoint(&live).is_ok()
            });
    }

    /// Sets every document aside, since it can't tell where the chains parted, and gives a new clerk.
    pub fn start_again(&mut self, io: &mut Io) -> Result<Self, store::Error> {
        let epoch = self.ledger.epoch();
        tracing::warn!(%epoch, "the seats have renewed their charter on another chain; setting these documents aside");
        Archive::set_aside(io.disk)?;
        let mut clerk = Self::open(self.ledger.network(), self.me, io)?;
        // Its calls may still be open.
        std::mem::swap(&mut clerk.search, &mut self.search);
        Ok(clerk)
    }
}
