//! Which side of this hop each bad round is held against.
//!
//! A round with no batch is the fault of the hops before, unless something that they could not help
//! explains it: a failure further on, or a relay that is leaving. Every hop is shown those.
//! Invariant: nothing that one hop alone can see excuses it, or the next would dispute that hop.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::Awake;
use lanternwire_protocol::{Hop, Round, Says, Schedule};

use super::Side;
use super::crossings::{Crossings, Sighting};
use crate::placement::Placement;

/// A failure keeps its cascade closed for at most this many rounds: the longest gap between probes,
/// and a probe's journey.
const CLOSED_ROUNDS: u64 = 12;
/// A new cascade's entry sends its first batch within this many rounds, whoever is not ready.
const OPENING_ROUNDS: u64 = 5;
/// An entry's room is back within this many rounds of a slow link.
const RECOVERY_ROUNDS: u64 = 8;

#[derive(Default)]
pub struct Rounds {
    crossings: Crossings,
    /// The next round to be judged.
    next: Round,
    /// The rounds of which a batch came in time.
    timely: BTreeSet<Round>,
    /// The last round in which a link after it turned out slow, or a batch had long been out.
    slowed: Option<Round>,
    /// The last round in which the cascade had yet to open, or to get over a failure or a drain.
    closed: Round,
    /// The rounds that failed. `None` for one that a lapse or a proof answers for.
    failed: BTreeMap<Round, Option<Side>>,
}

impl Rounds {
    /// Notes a notice or a refusal, and gives the side that it is held against.
    pub fn fail(&mut self, round: Round, side: Option<Side>, is_held: bool) -> Option<Side> {
        // A batch that came late may fail on any later link.
        let was_late = is_held && round < self.next && !self.timely.contains(&round);
        let side = side.map(|side| if was_late { Side::Before } else { side });
        // Mates must agree, in whatever order they were shown a round's statements.
        let held = self.failed.entry(round).or_default();
        *held = side.max(*held);
        side
    }

    /// Notes the rounds of the batches that have come.
    pub fn note(&mut self, rounds: impl Iterator<Item = Round>) {
        self.timely.extend(rounds.filter(|round| *round >= self.next));
    }

    /// Notes where this hop's batches stand, and gives the rounds that were slow after it.
    pub fn follow(
        &mut self,
        running: &Placement,
        batches: impl Iterator<Item = Sighting>,
        (round, now): (Round, Awake),
    ) -> Vec<Round> {
        let (params, hop) = (&running.place.roster.params, running.place.hop);
        let slow = self.crossings.follow(batches, (params, hop), now);
        let is_backed_up = self.crossings.oldest(now) > params.rounds(Schedule::JOURNEY_ROUNDS / 2);
        self.slowed = self.slowed.max((is_backed_up || !slow.is_empty()).then_some(round));
        if !running.gate.has_returned() || running.gate.ground().is_some() {
            self.closed = round;
        }
        slow
    }

    /// Notes that a drain still keeps the cascade closed, for all that this hop knows.
    pub fn note_drain(&mut self, now: Round) {
        self.closed = now;
    }

    /// Whether an honest entry would have offered a round its usual room, for all that the second hop sees.
    pub fn was_clear(&self, running: &Placement, round: Round) -> bool {
        let is_open = running.board.placard(round).is_some_and(|one| one.body.says != Says::Closed);
        (is_open || self.closed + 1 < round)
            && self.slowed.is_none_or(|last| last + RECOVERY_ROUNDS < round)
    }

    /// Judges the round whose batch should have come by now. Each hop waits two rounds longer than the
    /// one before, which the largest round needs at most on a link that is not slow.
    pub fn judge(
        &mut self,
        running: &Placement,
        now: Round,
        is_closed: bool,
    ) -> Option<(Round, Side)> {
        let (starts, hop) = (running.place.roster.starts, running.place.hop);
        let round = now - (1 + 2 * hop.index() as u64).max(2);
        self.next = round + 1;
        let horizon = round - 2 * CLOSED_ROUNDS;
        self.timely.retain(|one| *one > horizon);
        self.failed.retain(|one, _| *one > horizon);

        let failure = self.failed.range(round - CLOSED_ROUNDS..=round).next_back();
        let is_opening = round < starts + OPENING_ROUNDS && self.timely.last() < Some(&starts);
        let side = match failure {
            _ if is_closed || self.timely.contains(&round) => None,
            Some((_, side)) => *side,
            None if hop == Hop::ENTRY || round < starts || is_opening => None,
            None => Some(Side::Before),
        };
        Some((round, side?))
    }
}
