//! Deliveries that wait for their cells to be synced on two replicas.
//!
//! Every slice waits alike, with or without cells, so the wait tells an exit nothing.
//!
//! Every cascade's slices come at about the same moment, and one peer's copy is enough to answer them.
//! So the other peer gets its copies together, once that moment has passed.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Bytes, Duration, Io, NodeId, Steady};
use lanternwire_protocol::{Params, Round, Schedule};

use crate::intake::SliceId;

/// Past this many bytes waiting, slices are ignored and exits try another replica.
const MAX_WAITING: usize = 128 << 20;

/// Past this many bytes, the copies that were put off go at once.
const MAX_DEFERRED: usize = 64 << 20;

/// How often both peers get a copy at once, to show which is the quicker.
const RACE_ROUNDS: u64 = 16;

pub(crate) struct Commits {
    peers: Vec<NodeId>,
    copies: usize,
    open: BTreeMap<u64, Commit>,
    /// The peer that was first to sync the last copy that both were sent.
    quickest: Option<NodeId>,
    deferred: Option<Deferred>,
    round: Round,
}

/// Copies of cells that two replicas have already synced.
struct Deferred {
    since: Steady,
    bytes: usize,
    copies: Vec<(NodeId, Bytes)>,
}

/// The slices that were opened together, and share one write.
struct Commit {
    put: Bytes,
    owed: Vec<Withheld>,
    synced: BTreeSet<NodeId>,
    /// The peers that have not been sent it.
    unasked: Vec<NodeId>,
    began: Steady,
    sent: Steady,
}

#[derive(Clone)]
pub(crate) struct Withheld {
    pub(crate) to: NodeId,
    pub(crate) slice: SliceId,
    pub(crate) delivery: Bytes,
}

impl Commits {
    pub(crate) fn new(peers: Vec<NodeId>) -> Self {
        let (open, quickest, deferred, round) = Default::default();
        let copies = lanternwire_post::talk::copies(peers.len() + 1);
        Self { peers, copies, open, quickest, deferred, round }
    }

    pub(crate) fn is_full(&self) -> bool {
        let bytes = |one: &Commit| {
            one.owed.iter().map(|owed| owed.delivery.len()).sum::<usize>() + one.put.len()
        };
        self.open.values().map(bytes).sum::<usize>() > MAX_WAITING
    }

    pub(crate) fn begin(&mut self, id: u64, put: Bytes, owed: Vec<Withheld>, io: &mut Io) {
        let is_asked = |peer: &NodeId| self.quickest.is_none_or(|quickest| quickest == *peer);
        let (asked, unasked): (Vec<_>, _) = self.peers.iter().copied().partition(is_asked);
        asked.into_iter().for_each(|peer| io.send(peer, put.clone()));
        let (began, synced) = (io.now.steady, BTreeSet::new());
        self.open.insert(id, Commit { put, owed, synced, unasked, began, sent: began });
    }

    /// Sends a delivery that was signed earlier, or has it wait with its commit if that is open.
    pub(crate) fn repeat(&mut self, again: Withheld, io: &mut Io) {
        let holds = |commit: &&mut Commit| commit.owed.iter().any(|owed| owed.slice == again.slice);
        match self.open.values_mut().find(holds) {
            None => io.send(again.to, again.delivery),
            Some(commit) => {
                commit.owed.retain(|owed| (owed.to, owed.slice) != (again.to, again.slice));
                commit.owed.push(again);
            }
        }
    }

    /// Any two replicas will do, so a write that fails here costs nothing while both peers work.
    pub(crate) fn synced(&mut self, id: u64, replica: NodeId, io: &mut Io) {
        let Some(commit) = self.open.get_mut(&id) else { return };
        commit.synced.insert(replica);
        if commit.synced.len() < self.copies {
            return;
        }
        let Some(Commit { put, owed, synced, unasked, began, .. }) = self.open.remove(&id) else {
            return;
        };
        owed.into_iter().for_each(|owed| io.send(owed.to, owed.delivery));
        if unasked.is_empty() {
            self.quickest = self.peers.iter().copied().find(|peer| synced.contains(peer));
        }
        for peer in unasked {
            let new = || Deferred { since: began, bytes: 0, copies: Vec::new() };
            let deferred = self.deferred.get_or_insert_with(new);
            deferred.bytes += put.len();
            deferred.copies.push((peer, put.clone()));
        }
    }

    /// Gives up the commits that are too old to be of use, and returns their slices.
    pub(crate) fn lapse(&mut self, params: &Params, now: Steady) -> Vec<SliceId> {
        let limit = params.rounds(Schedule::DELIVERY_ROUNDS);
        let lapsed = self.open.extract_if(.., |_, commit| now - commit.began > limit);
        lapsed.flat_map(|(_, commit)| commit.owed).map(|owed| owed.slice).collect()
    }

    /// Sends the copies that are due, and returns when more will be.
    pub(crate) fn poll(&mut self, params: &Params, round: Round, io: &mut Io) -> Duration {
        let (now, half) = (io.now.steady, params.round() / 2);
        let is_new_round = std::mem::replace(&mut self.round, round) != round;
        self.quickest.take_if(|_| is_new_round && round.0.is_multiple_of(RACE_ROUNDS));
        // A peer makes a period's pool one round after its end.
        let is_due = |one: &mut Deferred| {
            is_new_round || now >= one.since + half || one.bytes > MAX_DEFERRED
        };
        let due = self.deferred.take_if(is_due).into_iter().flat_map(|one| one.copies);
        due.for_each(|(peer, put)| io.send(peer, put));
        let mut wait = self.deferred.as_ref().map_or(Duration::MAX, |one| one.since + half - now);
        for commit in self.open.values_mut() {
            let overdue = commit.began + params.schedule().nudge() / 2;
            if now < overdue {
                wait = wait.min(overdue - now);
            } else if !commit.unasked.is_empty() {
                commit.unasked.drain(..).for_each(|peer| io.send(peer, commit.put.clone()));
                commit.sent = now;
            } else if now - commit.sent >= half.max(commit.sent - commit.began) {
                // The wait doubles, so that a slow peer isn't buried in copies.
                commit.sent = now;
                let silent = self.peers.iter().filter(|peer| !commit.synced.contains(peer));
                silent.for_each(|peer| io.send(*peer, commit.put.clone()));
            }
        }
        wait
    }

    pub(crate) fn len(&self) -> usize {
        self.open.len()
    }
}
