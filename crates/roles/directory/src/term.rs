//! A term: the time from one draw of the cascades to the next. Repairs split it into several
//! epochs and never move its end. See "Repairs" in `docs/spec/documents.md`.
//!
//! Evidence, sanctions and cuts are counted in terms, so no number of repairs shortens one. Only
//! the cut of a link that a repair made is counted in epochs as well.
//!
//! Whoever brings repairs about can stop when it likes what they made. So a term is split into
//! stints, and nothing that repairs made outlasts one: the next begins with a reset to the draw.
//! See `journal/fishing.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Cascade, Epoch, HOPS, NodeId, Round};

use crate::{Candidate, Ledger, Rest};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Term {
    /// The cascades as they were drawn.
    pub drawn: Vec<[NodeId; HOPS]>,
    /// The epochs that were repairs, in rising order, for some terms.
    pub repairs: Vec<Epoch>,
    /// How much of this stint's [ration](Self::RATION) is spent. Rules 1 to 3 have none.
    #[borsh(skip)]
    pub rebuilt: u8,
}

impl Term {
    /// The rounds of a stint, in a term of this many. Shorter ones would leave an enemy less,
    /// but a slow link takes up to 64 rounds in one cascade to dispute.
    pub fn stint(rounds: u64) -> u64 {
        rounds.div_ceil((rounds / 100).max(1))
    }

    /// The end of a short rest that begins `at` so many rounds into a term of that many `rounds`. It
    /// ends at a reset if it can, or its cascade would stay broken for another whole stint.
    pub fn short_rest(at: u64, rounds: u64) -> u64 {
        let latest = at + Rest::SHORT_ROUNDS;
        let reset = latest - latest % Self::stint(rounds);
        if at + Rest::SHORT_ROUNDS / 5 < reset && reset < rounds { reset } else { latest }
    }

    /// Whether any of these cascades is not five relays that were drawn together.
    pub fn is_patched(&self, running: &[Cascade]) -> bool {
        let drawn: BTreeSet<_> = self.drawn.iter().map(|five| BTreeSet::from(*five)).collect();
        running.iter().any(|one| !drawn.contains(&one.iter().map(|relay| relay.id).collect()))
    }

    /// The drawn cascades whose five can all be placed. A reset starts from these and not from a new
    /// draw, or a few repairs would rid an enemy of any draw in which it had no luck.
    pub fn restored(&self, candidates: &[Candidate]) -> Vec<Cascade> {
        let entries: BTreeMap<_, _> =
            candidates.iter().map(|one| (one.entry.id, &one.entry)).collect();
        let whole = self.drawn.iter().filter(|five| five.iter().all(|id| entries.contains_key(id)));
        whole.map(|five| five.map(|id| entries[&id].clone())).collect()
    }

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

    /// Whether the next document would list a cut of a link that a repair made in that epoch.
    pub(crate) fn is_recent(&self, epoch: Epoch) -> bool {
        self.next_epoch().0.saturating_sub(epoch.0) <= self.rulebook.cut_epochs()
    }

    /// Whether a repair that starts in this round would be the first of its stint.
    pub(crate) fn begins_stint(&self, starts: Round) -> bool {
        let (last, rounds) = (self.roster(), self.roster().term_rounds());
        let stint = |round: Round| (round + rounds - last.due().0).0 / Term::stint(rounds);
        stint(starts) > stint(last.starts)
    }

    /// Whether it would start from the draw's cascades.
    pub(crate) fn resets(&self, starts: Round) -> bool {
        self.begins_stint(starts) && self.record().term.is_patched(&self.roster().cascades)
    }
}
