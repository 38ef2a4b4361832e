//! Getting back the right to vote after a start. See `journal/vote-recovery.md`.
//!
//! No start trusts the disk. A vote that this authority has forgotten took a quorum of reports,
//! and a decision that rests on it took a quorum of precommits, so with nine seats three honest
//! peers know of each, and any six peers include one of them. It therefore asks six:
//!
//! 1. If none has begun on the next epoch, it has cast no vote that matters.
//! 2. If six have cast no vote, it never saw a quorum of prevotes, so it has no lock to forget. It
//!    votes for nothing in the first view, where it may have prevoted, and freely after that.
//! 3. Otherwise it votes for nothing in every view that it could have reached, waits until six
//!    peers have left those views behind, and takes the latest of their locks.
//!
//! Until six answer it sits out, unless it started before this agreement could begin, or its witness
//! remembers that it got no further than step 2. Then it has no lock to forget, and after a wait five
//! will do.
//!
//! Peers that were all put back with it know nothing, so it first listens for a later directory, and
//! waits for most of the placed relays to bear its own out. It needn't if six peers have said
//! that they have done that, or had no need to.
//!
//! With 4, 7 or any 3f + 1 seats the number takes in a liar, whose silence then keeps it out. That
//! is a wait, where any smaller number would allow a fork.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanternwire_machine::Steady;
use lanternwire_protocol::{Digest, Directory, Epoch, NodeId};

use super::Agreement;
use crate::Ledger;
use crate::talk::{Ballot, Hello};

/// How long to wait for the last peer.
const PATIENCE_ROUNDS: u64 = 5;
const LEAST_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Recovery {
    pub stage: Stage,
    answers: BTreeMap<u8, Answer>,
    /// The peers that had cast no vote at some time since this start.
    idle: BTreeSet<u8>,
    /// Those that have said since this start that they listen no more. A peer's next start takes
    /// nothing back, or seats that restart in turn would keep each other listening.
    sure: BTreeSet<u8>,
    /// Since when it has been one peer short.
    short_since: Option<Steady>,
    /// The last epoch that the disk showed it to have begun on.
    pub remembered: Epoch,
    /// Whether five peers won't do.
    pub is_strict: bool,
    /// Whether its witness knows of a prevote that the peers which answer might not.
    pub may_have_prevoted: bool,
    /// Whether it still waits to hear of a later directory, whatever its peers say.
    pub is_listening: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stage {
    #[default]
    Asking,
    /// It may have voted in any view up to this one.
    Abstaining(u32),
    /// It may have prevoted in the first view, and done no more.
    Passing,
    Done,
}

struct Answer {
    /// The peer's newest document.
    epoch: Epoch,
    /// Its view and its lock, if it has begun on the next.
    begun: Option<(u32, Option<Digest>)>,
    /// It will never vote, and so has left every view.
    stands_in: bool,
}

impl Recovery {
    pub fn new(remembered: Epoch) -> Self {
        Self { remembered, ..Self::default() }
    }

    /// Takes a greeting that was sent after this start, by a peer that is not ahead of us.
    pub fn answered(&mut self, seat: u8, peer: NodeId, hello: &Hello) {
        let has_voted =
            |ballot: &Ballot| ballot.view > 0 || ballot.votes.iter().any(|one| one.signer == peer);
        if !hello.ballot.as_ref().is_some_and(has_voted) {
            self.idle.insert(seat);
        }
        let begun = hello.ballot.as_ref().map(|ballot| (ballot.view, ballot.lock));
        let Hello { epoch, stands_in, has_recovered, .. } = *hello;
        self.sure.extend(has_recovered.then_some(seat));
        self.answers.insert(seat, Answer { epoch, begun, stands_in });
    }

    /// Whether enough peers are done listening that an honest one would know of a later directory.
    /// A lone seat has none that could.
    pub fn has_sure_peers(&self, last: &Directory) -> bool {
        self.sure.len() >= Self::peers(last).max(1)
    }

    /// Answers are kept by a seat's place in the list, so each peer must give its own again.
    pub fn seats_changed(&mut self) {
        self.answers.clear();
        self.idle.clear();
        self.sure.clear();
    }

    /// Votes for an epoch that has its document no longer matter.
    pub fn epoch_ended(&mut self) {
        if self.stage != Stage::Asking {
            self.stage = Stage::Done;
        }
    }

    /// `may_have_voted` says that an earlier process may have begun on the next epoch.
    pub fn advance(
        &mut self,
        ledger: &Ledger,
        agreement: &Agreement,
        may_have_voted: bool,
        now: Steady,
    ) {
        let (roster, epoch) = (ledger.roster(), ledger.epoch());
        self.is_strict = may_have_voted;
        if self.stage == Stage::Done || self.is_listening {
            return;
        }
        let current = self.answers.values().filter(|answer| answer.epoch == epoch);
        let begun: Vec<_> = current.filter_map(|answer| answer.begun).collect();
        if self.stage == Stage::Asking && self.is_enough(self.answers.len(), roster, now) {
            self.stage = match begun.is_empty() && !agreement.has_begun() {
                true if self.may_have_prevoted => Stage::Passing,
                true => Stage::Done,
                false => Stage::Abstaining(agreement.tally.view().saturating_add(1)),
            };
        }
        if matches!(self.stage, Stage::Abstaining(_))
            && self.is_enough(self.idle.len(), roster, now)
        {
            self.stage = Stage::Passing;
        }
        if self.stage == Stage::Passing && agreement.tally.view() > 0 {
            self.stage = Stage::Done;
        }
        if let Stage::Abstaining(last) = self.stage {
            let past = begun.iter().filter(|(view, lock)| {
                *view > last && lock.is_none_or(|basis| agreement.basis(&basis).is_some())
            });
            let stand_ins =
                self.answers.values().filter(|one| one.stands_in && one.begun.is_none());
            let past = past.count() + stand_ins.count();
            if agreement.tally.view() > last && self.is_enough(past, roster, now) {
                self.stage = Stage::Done;
            }
        }
    }

    /// How many peers must include an honest one that knows of any vote that matters.
    pub fn peers(last: &Directory) -> usize {
        let seats = last.seats.len();
        (seats - last.thresholds().quorum + last.thresholds().some_honest).min(seats - 1)
    }

    fn is_enough(&mut self, peers: usize, last: &Directory, now: Steady) -> bool {
        let patience = last.params.rounds(PATIENCE_ROUNDS).max(LEAST_PATIENCE);
        peers >= Self::peers(last)
            || !self.is_strict
                && peers + 1 >= last.thresholds().quorum
                && now - *self.short_since.get_or_insert(now) >= patience
    }
}
