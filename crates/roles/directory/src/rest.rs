//! Who rests, and which disputes could add to them. See "Rests" in `docs/spec/documents.md`.
//!
//! When two neighbours can't work together, one of them is at fault and nobody can tell which. So
//! neither is placed for a while. A hostile relay then takes one honest relay with it at most, and
//! a minority can only lose by that.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Dispute, Epoch, NodeId, Round, Schedule, Setback};

use crate::{Cut, Ledger, Record};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rests {
    /// The oldest first. A relay is in one at most.
    pub resting: Vec<Rest>,
    /// In order of id.
    pub settled: Vec<Settled>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rest {
    pub relay: NodeId,
    /// The other end, which has the higher id, unless `relay` rests alone.
    pub with: Option<NodeId>,
    /// The dispute's round, or the one in which a lapse was charged.
    pub round: Round,
    /// It is over for a directory that starts in this round or later.
    pub until: Round,
}

/// The last trouble that a relay has answered for: by a rest, a setback or a lapse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settled {
    pub relay: NodeId,
    /// No dispute of its in this epoch or an earlier one counts any more.
    pub epoch: Epoch,
    /// Its setbacks of this epoch or an earlier one are spent, and answer for no further dispute.
    pub answered: Epoch,
    /// If it lapses again before this round, it takes a short rest.
    pub watched: Round,
    /// The round from which its rests are forgotten. Under rules 3 and 4, its allowance of setbacks
    /// is whole again then.
    pub restored: Round,
}

/// A dispute, as far as a document depends on it. The earliest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Quarrel {
    pub round: Round,
    pub ends: [NodeId; 2],
    pub epoch: Epoch,
}

impl Rests {
    pub fn of(&self, relay: NodeId) -> Option<&Rest> {
        self.resting.iter().find(|rest| rest.ends().any(|end| end == relay))
    }

    pub fn pairs(&self) -> impl Iterator<Item = [NodeId; 2]> {
        self.resting.iter().filter_map(|rest| Some([rest.relay, rest.with?]))
    }

    /// Every relay that rests, in a pair or alone.
    pub fn relays(&self) -> impl Iterator<Item = NodeId> {
        self.resting.iter().flat_map(Rest::ends)
    }

    pub fn settled(&self, relay: NodeId) -> Option<&Settled> {
        self.settled.get(self.settled.binary_search_by_key(&relay, |one| one.relay).ok()?)
    }
}

impl Rest {
    /// The whole terms of a long rest, after that of its dispute. None is longer, or whoever can
    /// break honest relays' links could keep ever more of them out.
    pub const TERMS: u64 = 2;

    /// A dispute counts for this many rounds, so that nobody can save one up for a relay that has
    /// since moved. A setback accounts for disputes until this long after it.
    pub const ROUNDS: u64 = Schedule::RECENT_ROUNDS;

    /// A first rest. A relay that lapses twice within this many rounds of one term also sits out as
    /// many, or until the draw, so that its free lapses can't be strung together.
    pub const SHORT_ROUNDS: u64 = 128;
    /// A later one lasts at least this long, however short terms are. Obstructors are found one after
    /// another, and the first must not be back before the last is out.
    pub const LONG_ROUNDS: u64 = 4 * Self::SHORT_ROUNDS;

    /// Each rest is remembered for this long, two at most at a time. Until then the next is a long one.
    pub const MEMORY_MS: u64 = 86_400_000;

    pub fn ends(&self) -> impl Iterator<Item = NodeId> + use<> {
        [self.relay].into_iter().chain(self.with)
    }

    pub(crate) fn is_recent(round: Round, now: Round) -> bool {
        (round..=round + Self::ROUNDS).contains(&now)
    }
}

impl Record {
    /// Whether neither end has answered for the dispute's epoch. One that lapsed, or worse, answers
    /// for its links alone.
    pub(crate) fn is_open(&self, Quarrel { ends, epoch, .. }: &Quarrel) -> bool {
        ends.iter().all(|end| {
            self.member(*end).is_some_and(|one| !one.has_left() && one.judged < *epoch)
                && self.rests.settled(*end).is_none_or(|one| one.epoch < *epoch)
                && self.rests.of(*end).is_none()
        })
    }
}

impl Ledger {
    /// What a dispute claims, unless it couldn't count even if it were authentic.
    pub(crate) fn quarrel(&self, dispute: &Dispute) -> Option<Quarrel> {
        let (epoch, round) = (dispute.batch.epoch, dispute.batch.round);
        let cascade = self.roster_of(epoch)?.cascade(&dispute.batch).ok()?;
        let ends = Cut::ends(cascade[dispute.hop.index()].id, cascade[dispute.against.index()].id);
        let quarrel = Quarrel { round, ends, epoch };
        let is_in_time = self.roster_of(epoch + 1).is_none_or(|next| round < next.starts)
            && round + Rest::ROUNDS >= self.roster().starts;
        (dispute.is_between_neighbours() && is_in_time && self.record().is_open(&quarrel))
            .then_some(quarrel)
    }

    /// The relay that a setback claims to be from, if it could account for a dispute that counts.
    pub(crate) fn pleader(&self, Setback { batch, hop, .. }: &Setback) -> Option<NodeId> {
        let relay = self.roster_of(batch.epoch)?.relay(batch, *hop).ok()?;
        (batch.round + 2 * Rest::ROUNDS >= self.roster().starts).then_some(relay.id)
    }
}
