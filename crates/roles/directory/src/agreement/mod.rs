//! Agreement on one epoch's basis.
//!
//! Invariants: a vote counts, even for its own authority, only once it is on the disk with the
//! lock behind it; an authority casts one vote in each step of a view; and a basis is held only
//! if it is valid and some proposal or quorum names it.

mod choice;
mod context;
mod engine;
mod recovery;
mod seal;
mod tally;
mod voting;

use std::collections::{BTreeMap, BTreeSet, HashSet};

use lanternwire_machine::{Awake, Disk};
use lanternwire_protocol::{Digest, Epoch, Signed};
use lanternwire_store::{self as store, snapshot};

use engine::Engine;
pub use engine::proposer;
pub(crate) use recovery::{Recovery, Stage};
use seal::Seal;
use tally::Tally;
pub(crate) use voting::Scene;

use crate::talk::{Ballot, Proposal, Step, Vote};
use crate::{Basis, Checked, Ledger};

const VOTES_FILE: &str = "votes";
const VERSION: u16 = 1;

/// The most items whose checks are remembered. Hostile relays can sign any number.
const MAX_AUTHENTIC: usize = 100_000;

pub(crate) struct Agreement {
    pub tally: Tally,
    pub seal: Seal,
    /// Each seat's newest report.
    pub reports: BTreeMap<u8, Checked>,
    /// Each seat's newest proposal.
    proposals: BTreeMap<u8, Proposal>,
    bases: BTreeMap<Digest, Checked>,
    authentic: HashSet<Digest>,
    /// How many items have passed the costly check here.
    pub checks: usize,
    engine: Option<Engine>,
    /// Own votes that wait for the disk.
    unsynced: Vec<Signed<Vote>>,
    /// Whether the disk shows that this authority has begun on this epoch.
    on_disk: bool,
    /// A view that the disk shows it to have reached, while it may not vote.
    kept_view: u32,
    /// Since when it has held a quorum of fresh reports.
    quorum_since: Option<Awake>,
    /// Whether it has ever seen a quorum of reports, one by one or as a basis.
    pub had_quorum: bool,
}

type Stored = (Ballot, Option<Basis>);

impl Agreement {
    pub fn new(ledger: &Ledger) -> Self {
        Self {
            tally: Tally::new(ledger.roster().thresholds()),
            seal: Seal::default(),
            reports: BTreeMap::new(),
            proposals: BTreeMap::new(),
            bases: BTreeMap::new(),
            authentic: HashSet::new(),
            checks: 0,
            engine: None,
            unsynced: Vec::new(),
            on_disk: false,
            kept_view: 0,
            quorum_since: None,
            had_quorum: false,
        }
    }

    /// With whatever the disk holds for the ledger's next epoch, and the recovery that must
    /// come before any vote.
    pub fn open(ledger: &Ledger, disk: &mut dyn Disk) -> Result<(Self, Recovery), store::Error> {
        let mut agreement = Self { seal: Seal::open(ledger, disk)?, ..Self::new(ledger) };
        // Damage is no worse than an empty disk, which recovery allows for.
        let stored = snapshot::salvage::<Stored>(disk, VOTES_FILE, VERSION)?;
        let recovery = Recovery::new(stored.as_ref().map_or(Epoch(0), |(ballot, _)| ballot.epoch));
        if let Some((ballot, lock)) = stored.filter(|(one, _)| one.epoch == ledger.next_epoch()) {
            agreement.on_disk = true;
            agreement.tally.take(ledger, ballot.votes);
            lock.into_iter().for_each(|basis| _ = agreement.take_basis(ledger, basis));
        }
        Ok((agreement, recovery))
    }

    /// Only for votes that follow a lost document. A draft names the one that it follows.
    pub fn forget(disk: &mut dyn Disk) -> Result<(), store::Error> {
        snapshot::remove(disk, VOTES_FILE)
    }

    /// Makes durable that it has begun, its votes, its lock and its draft, in place of the last
    /// epoch's. Returns the votes now fit to send.
    pub fn sync(
        &mut self,
        ledger: &Ledger,
        me: u8,
        disk: &mut dyn Disk,
    ) -> Result<Vec<Signed<Vote>>, store::Error> {
        self.seal.sync(disk)?;
        if self.on_disk && self.unsynced.is_empty() {
            return Ok(Vec::new());
        }
        let mut ballot = self.ballot(ledger, me);
        ballot.votes.splice(..0, self.unsynced.iter().cloned());
        self.save(ballot, disk)?;
        self.tally.take(ledger, self.unsynced.clone());
        Ok(std::mem::take(&mut self.unsynced))
    }

    /// The latest view that it is in, and that the same votes would put it in after a restart.
    fn sure_view(&self) -> u32 {
        self.view().min(self.tally.view())
    }

    pub fn has_unkept_view(&self) -> bool {
        self.sure_view() > self.kept_view
    }

    /// Makes durable the others' votes that have led to its view, and none that it still holds back.
    pub fn keep_view(
        &mut self,
        ledger: &Ledger,
        me: u8,
        disk: &mut dyn Disk,
    ) -> Result<(), store::Error> {
        self.save(self.ballot(ledger, me), disk)?;
        self.kept_view = self.sure_view();
        Ok(())
    }

    fn save(&mut self, ballot: Ballot, disk: &mut dyn Disk) -> Result<(), store::Error> {
        let lock = ballot.lock.and_then(|lock| self.basis(&lock));
        snapshot::save(disk, VOTES_FILE, VERSION, &(ballot, lock))?;
        self.on_disk = true;
        Ok(())
    }

    pub fn is_on_disk(&self) -> bool {
        self.on_disk
    }

    pub fn has_voted(&self, me: u8) -> bool {
        self.tally.all().any(|(_, seat)| seat == me)
    }

    /// Whether it has more to say than a report, which others may never join.
    pub fn is_voting(&self, me: u8) -> bool {
        self.had_quorum
            || self.view() > 0
            || self.has_voted(me)
            || self.has_unsynced()
            || self.seal.has_draft()
    }

    pub fn has_begun(&self) -> bool {
        self.on_disk || !self.tally.is_empty() || self.seal.has_draft()
    }

    pub fn has_unsynced(&self) -> bool {
        !self.unsynced.is_empty() || self.seal.has_unsynced()
    }

    pub fn view(&self) -> u32 {
        self.engine.as_ref().map_or(self.tally.view(), Engine::view)
    }

    pub fn ballot(&self, ledger: &Ledger, me: u8) -> Ballot {
        Ballot {
            epoch: ledger.next_epoch(),
            view: self.view(),
            lock: self.lock().and_then(|lock| lock.basis),
            proposal: self.proposals.get(&me).copied(),
            votes: self.tally.signed(),
            seed_part: self.seal.own_part,
            signature: self.seal.own_signature,
        }
    }

    /// All that it may say while it may not vote. Peers that restart wait to hear which views it has left.
    pub fn onlookers_ballot(&self, ledger: &Ledger) -> Ballot {
        let blank = Ballot { epoch: ledger.next_epoch(), ..Ballot::default() };
        if self.kept_view == 0 {
            return blank;
        }
        let lock = self.lock().and_then(|lock| lock.basis);
        Ballot { view: self.kept_view, lock, votes: self.tally.signed(), ..blank }
    }

    pub fn take_ballot(&mut self, ledger: &Ledger, seat: u8, ballot: Ballot) {
        if ballot.epoch != ledger.next_epoch() {
            return;
        }
        self.seal.take(seat, &ballot);
        self.tally.take(ledger, ballot.votes);
        if let Some(proposal) = ballot.proposal
            && proposer(ledger.roster(), proposal.view) == seat
            && proposal.view <= self.tally.view().saturating_add(1)
            && self.proposals.get(&seat).is_none_or(|held| held.view < proposal.view)
        {
            self.proposals.insert(seat, proposal);
        }
        self.tally.prune(self.lock());
        let named = self.named();
        self.bases.retain(|digest, _| named.contains(digest));
    }

    /// Returns whether the report was valid.
    pub fn take_report(&mut self, ledger: &Ledger, seat: u8, report: Basis) -> bool {
        let checked = self.check(ledger, 1, report).filter(|one| one.seats() == [seat]);
        checked.map(|checked| self.reports.insert(seat, checked)).is_some()
    }

    /// Gives it back, if it was wanted and is valid.
    pub fn take_basis(&mut self, ledger: &Ledger, basis: Basis) -> Option<&Basis> {
        let digest = Some(basis.digest()).filter(|digest| self.missing().contains(digest))?;
        let checked = self.check(ledger, ledger.roster().thresholds().quorum, basis)?;
        Some(self.bases.entry(digest).or_insert(checked).basis())
    }

    /// Items that the pool has checked need no second check.
    pub fn trust(&mut self, items: impl Iterator<Item = Digest>) {
        self.authentic.extend(items);
    }

    pub fn basis(&self, digest: &Digest) -> Option<&Basis> {
        self.bases.get(digest).map(Checked::basis)
    }

    /// The bases that it needs and doesn't hold.
    pub fn missing(&self) -> BTreeSet<Digest> {
        self.named().into_iter().filter(|digest| !self.bases.contains_key(digest)).collect()
    }

    /// The basis that a quorum has precommitted to, once it is in hand.
    pub fn decision(&self) -> Option<Digest> {
        self.held(Step::Precommit)?.basis
    }

    pub fn advance_seal(&mut self, scene: &Scene) {
        let decided = self.decision().map(|decided| &self.bases[&decided]);
        self.seal.advance(scene.ledger, scene.keys, decided);
    }

    /// The latest quorum of prevotes whose basis is in hand.
    fn lock(&self) -> Option<Vote> {
        self.held(Step::Prevote)
    }

    fn held(&self, step: Step) -> Option<Vote> {
        let in_hand = |vote: &Vote| vote.basis.is_some_and(|one| self.bases.contains_key(&one));
        self.tally.quorums(step).rfind(in_hand)
    }

    fn named(&self) -> BTreeSet<Digest> {
        let quorums = self.tally.quorums(Step::Prevote).chain(self.tally.quorums(Step::Precommit));
        let proposed = self.proposals.values().filter(|one| one.view >= self.view());
        quorums.filter_map(|vote| vote.basis).chain(proposed.map(|one| one.basis)).collect()
    }

    fn check(&mut self, ledger: &Ledger, want: usize, basis: Basis) -> Option<Checked> {
        if self.authentic.len() > MAX_AUTHENTIC {
            self.authentic.clear();
        }
        let known = self.authentic.len();
        let checked = basis.check(ledger, want, &mut self.authentic).ok();
        self.checks += self.authentic.len() - known;
        checked
    }
}
