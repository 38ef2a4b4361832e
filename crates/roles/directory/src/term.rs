//! A term: the time from one draw of the cascades to the next. Repairs split it into several
//! epochs and never move its end. See "Repairs" in `docs/spec/documents.md`.
//!
//! Evidence, sanctions and cuts are counted in terms, so no number of repairs shortens one.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Epoch, HOPS, NodeId, Params, Round};

use crate::Ledger;

const LEAST_ROUNDS: u64 = Params::LEAST_EPOCH_ROUNDS;

/// Terms for which repairs are listed. It is far more than a cut or any evidence lasts.
const REMEMBERED: u64 = 6 * 24;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Term {
    /// The cascades as they were drawn. No repair makes more.
    pub drawn: Vec<[NodeId; HOPS]>,
    /// The epochs that were repairs, in rising order, for some days.
    pub repairs: Vec<Epoch>,
}

impl Term {
    /// Every phone fetches every directory, and servers hold each for as long as its batches can
    /// be traced.
    pub const MOST_REPAIRS: u64 = 12;
    /// This many may come at any time. The rest are allowed one by one as the term goes on.
    pub const FIRST_REPAIRS: u64 = 4;

    pub fn is_repair(&self, epoch: Epoch) -> bool {
        self.repairs.binary_search(&epoch).is_ok()
    }

    /// The epoch that began `epoch`'s term.
    pub fn first(&self, epoch: Epoch) -> Epoch {
        let earlier = self.repairs.iter().rev().skip_while(|repair| **repair > epoch);
        earlier.fold(epoch, |first, repair| if *repair == first { first - 1 } else { first })
    }

    /// The draws after one epoch, up to and including another.
    pub fn draws(&self, after: Epoch, upto: Epoch) -> u64 {
        let repairs = |by: Epoch| self.repairs.partition_point(|repair| *repair <= by) as u64;
        (upto.0 - repairs(upto)).saturating_sub(after.0 - repairs(after))
    }

    pub(crate) fn add_repair(&mut self, epoch: Epoch) {
        let old = self.repairs.partition_point(|repair| self.draws(*repair, epoch) > REMEMBERED);
        self.repairs.drain(..old);
        self.repairs.push(epoch);
    }
}

impl Ledger {
    /// The rounds in which a repair of the newest epoch may start. There may be none.
    pub fn repair_rounds(&self) -> RangeInclusive<Round> {
        let last = self.roster();
        if last.cascades.is_empty() {
            return Round(1)..=Round(0);
        }
        self.repair_allowed(0).max(last.starts + LEAST_ROUNDS)..=last.last_repair()
    }

    /// Whether another repair could follow as soon as one that starts in `round` may end.
    pub(crate) fn has_repair_in_hand(&self, round: Round) -> bool {
        self.repair_allowed(1) <= round + LEAST_ROUNDS
    }

    /// The round from which the term allows the repair that comes `later` after the next.
    fn repair_allowed(&self, later: u64) -> Round {
        let (last, rounds) = (self.roster(), self.network().params.epoch_rounds);
        let made = last.epoch.0 - self.record().term.first(last.epoch).0;
        last.due() - rounds + self.rulebook.repair_delay(made + later, rounds)
    }
}
