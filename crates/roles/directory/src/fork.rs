//! How an authority or a witness leaves a chain of documents that a roll-back of the others has lost.
//!
//! Nothing shows which of two chains is meant to go on, so it doesn't guess. It leaves its own only for one
//! that has gone on later, with a charter that it lacks, which takes a quorum of the offline root keys.
//! It then starts again as from an empty disk.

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
        self.mend(from, old, io);
        self.weigh(from, old);
    }

    /// Takes a certified document for the next epoch that follows another than its own. If the
    /// sender is the one with the lost chain, it is ahead, and would never ask.
    pub fn take_stray(&mut self, from: NodeId, stray: &Document, io: &mut Io) {
        self.is_passed |= self.is_later(stray);
        self.weigh(from, stray);
        if !self.is_abandoned && from != self.me {
            self.serve(from, &Talk::Document(self.ledger.latest().clone()), io);
            // The renewal may have come long after this epoch.
            if let Some(peer) = self.contact(from, io.now).filter(|_| self.is_passed) {
                io.send(from, Talk::WantDocuments(peer.epoch).to_message());
            }
        }
    }

    /// A lost chain ended before the roll-back, so whoever has kept it can't show such a document.
    fn is_later(&self, document: &Document) -> bool {
        document.directory().starts > self.ledger.roster().starts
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
    pub fn weigh(&mut self, from: NodeId, document: &Document) {
        let (network, own) = (self.ledger.network(), self.ledger.roster());
        self.is_abandoned |= self.is_later(document)
            && self.lacks_charter_of(document)
            && self.budget.take(from, Work::Documents, Budget::HEAVY)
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
