//! Which side of this hop each bad round is held against.
//!
//! A round with no batch is the fault of the hops after this one if their grants didn't come, and
//! otherwise of the hops before. A lapse, a drain or a proof excuses it, and every hop is shown those.
//! Invariant: nothing that one hop alone can see excuses it, or the next would dispute that hop.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_protocol::{Hop, Round, Schedule};

use crate::pipeline::Sighting;

/// A relay that owns to a lapse may have left the rounds from that batch's on without a grant, for
/// at most this many.
const LAPSE_ROUNDS: u64 = 12;
/// A relay may hear of a new epoch this many rounds late.
const OPENING_ROUNDS: u64 = 5;
/// An entry's room is back within this many rounds of a slow link.
const RECOVERY_ROUNDS: u64 = 8;

/// The hops on one side of this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    Before,
    After,
}

impl Side {
    pub fn of(other: Hop, own: Hop) -> Self {
        if other > own { Self::After } else { Self::Before }
    }
}

#[derive(Default)]
pub struct Rounds {
    /// The next round to be judged.
    next: Round,
    /// The rounds of which a batch came in time.
    timely: BTreeSet<Round>,
    /// The last round in which a link after it turned out slow, or a batch had long been out.
    slowed: Option<Round>,
    /// The rounds that lacked a grant, or had a narrow one.
    ungranted: BTreeMap<Round, Side>,
    /// The rounds of the batches that a lapse has lost.
    lapses: BTreeSet<Round>,
    /// The first round of each recent epoch.
    starts: BTreeSet<Round>,
    /// The rounds before this were another cascade's, or have been excused or answered for.
    first: Round,
}

impl Rounds {
    /// Gives the side that a lost batch is held against. One that came late may fail on any later link.
    pub fn side_of_loss(&self, round: Round, side: Side, is_held: bool) -> Side {
        let was_late = is_held && round < self.next && !self.timely.contains(&round);
        if was_late { Side::Before } else { side }
    }

    pub fn write_off(&mut self, before: Round) {
        self.first = self.first.max(before);
    }

    pub fn note_lapse(&mut self, round: Round) {
        self.lapses.insert(round);
    }

    /// Mates must agree, in whatever order they were shown a round's grants.
    pub fn note_ungranted(&mut self, round: Round, side: Side) {
        let held = self.ungranted.entry(round).or_insert(side);
        *held = side.max(*held);
    }

    /// Notes where this hop's batches stand.
    pub fn follow(&mut self, batches: impl Iterator<Item = Sighting>, now: Round) {
        for Sighting { batch, signed, is_lost, .. } in batches {
            self.timely.extend((batch.round >= self.next).then_some(batch.round));
            if signed.is_some() && !is_lost && now > batch.round + Schedule::JOURNEY_ROUNDS / 2 {
                self.note_slow(now);
            }
        }
    }

    pub fn note_slow(&mut self, now: Round) {
        self.slowed = Some(now);
    }

    /// Whether an honest entry would have offered a round its usual room, for all that the second hop sees.
    pub fn was_clear(&self, round: Round) -> bool {
        !self.ungranted.contains_key(&round)
            && self.slowed.is_none_or(|last| last + RECOVERY_ROUNDS < round)
    }

    /// Judges the round whose batch should have come by now. Each hop waits two rounds longer than the
    /// one before, which the largest round needs at most on a link that is not slow.
    pub fn judge(
        &mut self,
        (starts, hop): (Round, Hop),
        now: Round,
        is_excused: bool,
    ) -> Option<(Round, Side)> {
        let round = now - (1 + 2 * hop.index() as u64).max(2);
        // A repair that leaves the five as they were must not cost a hop the rounds that it has yet to judge.
        if std::mem::replace(&mut self.next, round + 1) != round || self.starts.is_empty() {
            self.first = self.first.max(starts);
        }
        if is_excused {
            self.first = now + 1;
        }
        self.starts.insert(starts);
        let horizon = round - 2 * LAPSE_ROUNDS;
        self.timely.retain(|one| *one > horizon);
        self.starts.retain(|one| *one > horizon);
        self.ungranted.retain(|one, _| *one > horizon);
        self.lapses.retain(|one| *one + LAPSE_ROUNDS >= round);

        // A new epoch is no excuse for a cascade that had already stopped.
        let is_opening = self.starts.range(round + 1 - OPENING_ROUNDS..=round).any(|starts| {
            self.timely.last() < Some(starts)
                && (*starts <= self.first || self.timely.contains(&(*starts - 1)))
        });
        let has_lapsed = self.lapses.first().is_some_and(|first| *first <= round);
        if has_lapsed || is_opening || round < self.first || self.timely.contains(&round) {
            return None;
        }
        let side = self.ungranted.get(&round).copied();
        side.or(hop.previous().map(|_| Side::Before)).map(|side| (round, side))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_exit_counts_no_round_from_before_a_networks_first_epoch() {
        let mut rounds = Rounds::default();
        let first = (9..40).find_map(|now| rounds.judge((Round(9), Hop::EXIT), Round(now), false));
        assert_eq!(first, Some((Round(9 + OPENING_ROUNDS), Side::Before)));
    }

    #[test]
    fn repairs_every_few_rounds_excuse_only_the_start_of_a_long_stop() {
        for hop in Hop::all().skip(1) {
            let mut rounds = Rounds::default();
            let judge = |now| rounds.judge((Round(now / 4 * 4), hop), Round(now), false);
            let lost = (100..140).filter_map(judge).map(|(round, _)| round.0).take(20);
            assert!(lost.eq(105..125), "{hop}");
        }
    }
}
