//! The checked votes for one epoch.
//!
//! It keeps the last two views and every quorum that still matters. A vote for a far view, or a
//! seat's second vote, is kept only in company that must include an honest authority, so liars
//! can neither fill it nor hide a quorum from it.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_protocol::{Network, Signed};

use crate::Ledger;
use crate::talk::{Step, Vote};

/// The most votes taken from one message, for each seat.
const VOTES_A_SEAT: usize = 16;

pub struct Tally {
    votes: BTreeMap<Vote, BTreeMap<u8, Signed<Vote>>>,
    quorum: usize,
    some_honest: usize,
    view: u32,
}

impl Tally {
    pub fn new(network: &Network) -> Self {
        let (quorum, some_honest) = (network.quorum(), network.some_honest());
        Self { votes: BTreeMap::new(), quorum, some_honest, view: 0 }
    }

    pub fn take(&mut self, ledger: &Ledger, mut votes: Vec<Signed<Vote>>) {
        votes.truncate(VOTES_A_SEAT * ledger.network().seats.len());
        let mut new: BTreeMap<Vote, BTreeMap<u8, Signed<Vote>>> = BTreeMap::new();
        for vote in votes.into_iter().filter(|one| one.body.previous == ledger.roster().digest()) {
            if let Some(seat) = ledger.seat_of(vote.signer) {
                new.entry(vote.body).or_default().insert(seat, vote);
            }
        }
        new.retain(|vote, seats| {
            let wanted = vote.view.saturating_add(1) >= self.view
                || vote.basis.is_some() && seats.len() >= self.quorum;
            let held = self.votes.get(vote);
            seats.retain(|seat, one| {
                wanted && held.is_none_or(|held| !held.contains_key(seat)) && one.check().is_ok()
            });
            !seats.is_empty()
        });
        let mut company: BTreeMap<u32, BTreeSet<u8>> = BTreeMap::new();
        for (vote, seats) in &new {
            company.entry(vote.view).or_default().extend(seats.keys());
        }
        for (vote, mut seats) in new {
            let near = vote.view <= self.view.saturating_add(1);
            if !near && company[&vote.view].len() < self.some_honest {
                continue;
            }
            if self.count(&vote) + seats.len() < self.some_honest {
                let voted = self.voters(vote.view, Some(vote.step));
                seats.retain(|seat, _| !voted.contains(seat));
            }
            if !seats.is_empty() {
                self.votes.entry(vote).or_default().extend(seats);
                self.advance(vote.view);
            }
        }
    }

    /// The latest view that the votes show an honest authority to have reached, or to be free to.
    pub fn view(&self) -> u32 {
        self.view
    }

    fn advance(&mut self, view: u32) {
        if self.voters(view, Some(Step::Precommit)).len() >= self.quorum {
            self.view = self.view.max(view.saturating_add(1));
        } else if self.voters(view, None).len() >= self.some_honest {
            self.view = self.view.max(view);
        }
    }

    /// Forgets old views, except for quorums for a basis from `lock` on.
    pub fn prune(&mut self, lock: Option<Vote>) {
        self.votes.retain(|vote, seats| {
            let matters = vote.step == Step::Precommit || Some(*vote) >= lock;
            vote.view.saturating_add(1) >= self.view
                || vote.basis.is_some() && seats.len() >= self.quorum && matters
        });
    }

    pub fn is_empty(&self) -> bool {
        self.votes.is_empty()
    }

    pub fn count(&self, vote: &Vote) -> usize {
        self.votes.get(vote).map_or(0, BTreeMap::len)
    }

    /// Who has voted in a view, in one step or in either.
    pub fn voters(&self, view: u32, step: Option<Step>) -> BTreeSet<u8> {
        let fits = |vote: &Vote| vote.view == view && step.is_none_or(|step| vote.step == step);
        self.all().filter(|(vote, _)| fits(vote)).map(|(_, seat)| seat).collect()
    }

    /// The votes for a basis that a quorum has cast, the latest last.
    pub fn quorums(&self, step: Step) -> impl DoubleEndedIterator<Item = Vote> {
        let whole = self.votes.iter().filter(|(_, seats)| seats.len() >= self.quorum);
        whole.map(|(vote, _)| *vote).filter(move |vote| vote.step == step && vote.basis.is_some())
    }

    pub fn all(&self) -> impl Iterator<Item = (Vote, u8)> {
        self.votes.iter().flat_map(|(vote, seats)| seats.keys().map(|seat| (*vote, *seat)))
    }

    /// For a peer or the disk, quorums first, since a peer takes only so many.
    pub fn signed(&self) -> Vec<Signed<Vote>> {
        let mut groups: Vec<_> = self.votes.values().rev().collect();
        groups.sort_by_key(|seats| seats.len() < self.some_honest);
        groups.into_iter().flat_map(|seats| seats.values().cloned()).collect()
    }
}
