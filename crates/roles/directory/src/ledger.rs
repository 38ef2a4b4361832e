//! The head of the chain of documents: all that the next document depends on.
//!
//! Two ledgers with the same newest document are the same, so whatever is decided from a ledger
//! is decided alike by every authority and auditor.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use lanternwire_founding::{BadBeacon, Beacon};
use lanternwire_protocol::{
    Cascade, Dealing, Epoch, HOPS, Network, NodeId, Roster, Signed, Statement,
};

use crate::rulebook::{Current, Rulebook};
use crate::{BadDocument, Document, Record};

#[derive(Clone, Debug)]
pub struct Ledger {
    network: Network,
    latest: Arc<Document>,
    /// The newest last.
    rosters: VecDeque<Roster>,
    /// For the next document.
    pub(crate) rulebook: &'static dyn Rulebook,
}

impl Ledger {
    /// Notices and reports of silence count for this many terms, so that repairs can't hurry them
    /// out. Proofs never lapse.
    pub(crate) const WINDOW: u64 = 4;

    /// The oldest epoch whose evidence counts after `document`.
    pub(crate) fn window_start(document: &Document) -> Epoch {
        let term = &document.record.term;
        (1..Self::WINDOW).fold(term.first(document.epoch()), |first, _| term.first(first - 1))
    }

    pub fn founding(network: &Network) -> Self {
        Self {
            network: network.clone(),
            latest: Arc::new(Document::founding(network)),
            rosters: [Roster::founding(network)].into(),
            rulebook: &Current,
        }
    }

    /// A ledger that starts in the middle of the chain. It is whole once it has been given
    /// the documents of four terms.
    pub fn resume(network: &Network, from: Arc<Document>) -> Result<Self, BadDocument> {
        let rosters = [from.verify(network)?].into();
        Ok(Self { network: network.clone(), latest: from, rosters, rulebook: &Current })
    }

    /// Takes the next document on the strength of its certificate.
    pub fn append(&mut self, document: Arc<Document>) -> Result<(), BadDocument> {
        if document.epoch() != self.next_epoch() {
            return Err(BadDocument::Epoch { got: document.epoch(), want: self.next_epoch() });
        }
        let roster = document.verify(&self.network)?;
        if roster.previous != self.roster().digest() {
            return Err(BadDocument::Chain);
        }
        if !roster.supersedes(self.roster()) {
            return Err(BadDocument::Superseded);
        }
        let oldest = Self::window_start(&document);
        self.rosters.retain(|held| held.epoch >= oldest);
        self.rosters.push_back(roster);
        self.latest = document;
        Ok(())
    }

    /// This ledger as authorities that followed other rules saw it.
    pub fn under(&self, rulebook: &'static dyn Rulebook) -> Self {
        Self { rulebook, ..self.clone() }
    }

    /// Whether its rules let anybody sign in this id's name.
    pub fn is_anybodys(&self, id: NodeId) -> bool {
        self.rulebook.admits_weak_keys() && !id.is_sound()
    }

    pub(crate) fn believes<T: Statement>(&self, signed: &Signed<T>) -> bool {
        self.is_anybodys(signed.signer) || signed.check().is_ok()
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    pub fn latest(&self) -> &Arc<Document> {
        &self.latest
    }

    pub fn record(&self) -> &Record {
        &self.latest.record
    }

    pub fn roster(&self) -> &Roster {
        self.rosters.back().expect("a ledger is never empty")
    }

    /// The key that draws the next document's seed.
    pub fn beacon(&self) -> Result<Beacon, BadBeacon> {
        let founding = Dealing::founding(self.network.genesis());
        let dealing = self.record().dealing.as_ref().unwrap_or(&founding);
        Beacon::new(&self.network, self.roster().charter(), dealing)
    }

    pub fn roster_of(&self, epoch: Epoch) -> Option<&Roster> {
        self.rosters.get(self.rosters.binary_search_by_key(&epoch, |one| one.epoch).ok()?)
    }

    /// No repair makes more cascades than the last four terms have had. The draw's own number is no
    /// bound, since relays may have been away just then.
    pub(crate) fn most_cascades(&self) -> usize {
        self.rosters.iter().map(|one| one.cascades.len()).max().unwrap_or(0)
    }

    /// Those of the newest epoch in the last four terms that had any.
    pub(crate) fn last_cascades(&self) -> &[Cascade] {
        let placed = self.rosters.iter().rfind(|one| !one.cascades.is_empty());
        placed.map_or(&[], |one| &one.cascades)
    }

    /// Whether those of the members have operators enough for one.
    pub fn fill_a_cascade(&self, is_among: impl Fn(NodeId) -> bool) -> bool {
        let relays = self.record().serving().filter(|member| is_among(member.id));
        BTreeSet::from_iter(relays.map(|one| self.rulebook.name(&one.operator))).len() >= HOPS
    }

    pub fn epoch(&self) -> Epoch {
        self.roster().epoch
    }

    pub fn next_epoch(&self) -> Epoch {
        self.epoch() + 1
    }

    /// The authorities' online keys, by seat.
    pub fn authorities(&self) -> impl Iterator<Item = NodeId> {
        self.roster().seats.iter().map(|seat| seat.body.authority)
    }

    pub fn seat_of(&self, authority: NodeId) -> Option<u8> {
        self.authorities().position(|one| one == authority).map(|seat| seat as u8)
    }
}
