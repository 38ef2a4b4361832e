//! Which side of this hop each bad round is held against.
//!
//! A round with no batch is the fault of the hops before, unless something that they could not help
//! explains it: a failure further on, a batch that is slow to return, or a relay that is leaving.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::Awake;
use lanternwire_protocol::{Hop, Params, Round, Schedule};

use super::Side;
use super::crossings::{Crossings, Sighting};
use crate::held::HeldBatch;
use crate::placement::Placement;
use crate::room::{least_room, most_room};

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
    /// The rounds of which a batch came in time, and those in which one was out for over a round.
    timely: BTreeSet<Round>,
    backed_up: BTreeSet<Round>,
    /// The last round in which a link after it turned out slow.
    slowed: Option<Round>,
    /// The newest round that has come, and the packets in each of its batches.
    newest: (Round, BTreeMap<u8, usize>),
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

    /// Notes where this hop's batches stand, and gives the rounds that were slow after it.
    pub fn follow<'a>(
        &mut self,
        running: &Placement,
        batches: impl Iterator<Item = &'a HeldBatch> + Clone,
        (round, now): (Round, Awake),
    ) -> Vec<Round> {
        let (params, hop) = (&running.place.roster.params, running.place.hop);
        let fresh = batches.clone().map(|held| held.chain.batch().round);
        self.timely.extend(fresh.filter(|round| *round >= self.next));
        let is_timed = |held: &&HeldBatch| {
            held.stall().is_none() && held.chain.batch().epoch == running.place.roster.epoch
        };
        let sightings = batches.filter(is_timed).map(|held| Sighting {
            batch: *held.chain.batch(),
            packets: held.chain.packets(hop.index()).map_or(0, <[_]>::len),
            signed: held.is_waiting().then(|| held.chain.receipts().len()),
        });
        for Sighting { batch, packets, .. } in sightings.clone() {
            if batch.round > self.newest.0 {
                self.newest = (batch.round, BTreeMap::new());
            }
            self.newest.1.extend((batch.round == self.newest.0).then_some((batch.part, packets)));
        }
        let slow = self.crossings.follow(sightings, (params, hop), now);
        if self.crossings.oldest(now) > params.round() {
            self.backed_up.insert(round);
        }
        self.slowed = self.slowed.max((!slow.is_empty()).then_some(round));
        slow
    }

    /// Whether the entry offers less `room` than an honest one would, for all that the second hop sees.
    pub fn is_starved(&self, room: usize, params: &Params, now: Round) -> bool {
        room < least_room(params) && self.has_kept_up(now)
    }

    /// Whether batches still come, and leave most of an honest entry's room unused, so that it need
    /// turn nobody away. What the entry offers is its own word, and counts for nothing here.
    /// `missed` is the last round of this hop's own mishaps, which may have hidden a slow link.
    pub fn is_left_empty(&self, params: &Params, missed: Option<Round>, now: Round) -> bool {
        // Witnesses remember for long the answers that this hop or a later one has kept.
        let memory = u64::from(Schedule::OVERDUE_FROM.div_ceil(100)) + Schedule::RECENT_ROUNDS;
        let is_forgotten = |last: Round| last + memory < now;
        self.newest.0 + 2 >= now
            && 2 * self.newest.1.values().sum::<usize>() < most_room(params)
            && self.has_kept_up(now)
            && self.slowed.max(missed).is_none_or(is_forgotten)
    }

    fn has_kept_up(&self, now: Round) -> bool {
        let explained = self.slowed.max(self.backed_up.last().copied());
        explained.is_none_or(|last| last + RECOVERY_ROUNDS < now)
    }

    /// Judges the round whose batch should have come by now. Each hop waits a round longer than the
    /// one before, so what came in time for an honest hop comes in time for the next.
    pub fn judge(
        &mut self,
        running: &Placement,
        now: Round,
        is_closed: bool,
    ) -> Option<(Round, Side)> {
        let (starts, hop) = (running.place.roster.starts, running.place.hop);
        let round = now - (2 + hop.index() as u64);
        self.next = round + 1;
        let horizon = round - 2 * CLOSED_ROUNDS;
        self.timely.retain(|one| *one > horizon);
        self.backed_up.retain(|one| *one > horizon);
        self.failed.retain(|one, _| *one > horizon);

        let failure = self.failed.range(round - CLOSED_ROUNDS..=round).next_back();
        let is_opening = round < starts + OPENING_ROUNDS && self.timely.last() < Some(&starts);
        let side = match failure {
            _ if is_closed || self.timely.contains(&round) => None,
            Some((_, side)) => *side,
            None if hop == Hop::ENTRY || round < starts || is_opening => None,
            None if self.backed_up.range(round - 1..=round + 1).next().is_some() => None,
            None => Some(Side::Before),
        };
        Some((round, side?))
    }
}
