//! A term: the time from one draw of the cascades to the next. Repairs split it into several
//! epochs and never move its end. See "Repairs" in `docs/spec/documents.md`.
//!
//! Evidence, sanctions and cuts are counted in terms, so no number of repairs shortens one.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Epoch, HOPS, NodeId, Round};

use crate::Ledger;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Term {
    /// The cascades as they were drawn. No repair makes more.
    pub drawn: Vec<[NodeId; HOPS]>,
    /// The epochs that were repairs, in rising order, for some terms.
    pub repairs: Vec<Epoch>,
}

impl Term {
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

    pub(crate) fn add_repair(&mut self, ledger: &Ledger) {
        let (epoch, terms) = (ledger.next_epoch(), ledger.rulebook.listed_terms());
        let old = self.repairs.partition_point(|repair| self.draws(*repair, epoch) > terms);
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
        self.rulebook.repair_rounds(self)
    }
}
