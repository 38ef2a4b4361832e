//! How long a hop puts up with bad rounds on one side before it disputes its neighbour there.
//!
//! A hop can't see past its neighbour, so the neighbour answers for that whole side. An honest one
//! sees the same bad rounds and has less patience, so it has disputed its own neighbour by then.

use std::collections::BTreeMap;

use lanternwire_protocol::Round;

/// Points for the bad rounds of the last few minutes.
#[derive(Default)]
pub struct Tally {
    points: BTreeMap<Round, u32>,
    full_since: Option<Round>,
}

/// What was wrong with a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// It carried less than the least line would.
    Slow = 1,
    /// It carried nothing.
    Lost = 4,
}

impl Tally {
    /// The rounds that are remembered.
    pub const ROUNDS: u64 = 64;
    /// The points at which a hop disputes the last relay on a side.
    const LEAST: u32 = 24;
    /// What it adds for each relay beyond its neighbour. That many of the neighbour's own slow
    /// moments can't bring this hop to its limit first.
    const MARGIN: u32 = 8;
    /// The rounds that it then waits for each, in case the neighbour's tally has filled at the same time.
    const WAIT_ROUNDS: u64 = 2;

    pub fn add(&mut self, round: Round, trouble: Trouble) {
        let points = self.points.entry(round).or_default();
        *points = (trouble as u32).max(*points);
    }

    pub fn forget_old(&mut self, now: Round) {
        self.points.retain(|round, _| *round + Self::ROUNDS > now);
    }

    pub fn newest(&self) -> Option<Round> {
        self.points.keys().next_back().copied()
    }

    pub fn points(&self) -> u32 {
        self.points.values().sum()
    }

    /// The points at which a hop with this many relays beyond its neighbour has had enough.
    pub const fn limit(beyond: usize) -> u32 {
        Self::LEAST + Self::MARGIN * beyond as u32
    }

    /// Whether such a hop is now to dispute its neighbour.
    pub fn is_due(&mut self, beyond: usize, now: Round) -> bool {
        let is_full = self.points() >= Self::limit(beyond);
        self.full_since = is_full.then(|| self.full_since.unwrap_or(now));
        self.full_since.is_some_and(|since| since + Self::WAIT_ROUNDS * beyond as u64 <= now)
    }

    /// Whether a neighbour's tally could fill before this hop's own, which has these `points`. The
    /// neighbour also counts the rounds in which this hop faltered, and any that it has `missed`.
    pub fn is_exposed(points: u32, falters: u32, missed: bool) -> bool {
        let near = Self::LEAST - Self::MARGIN;
        let unseen = falters + if missed { near - 1 } else { 0 };
        unseen >= Self::MARGIN && unseen + points >= near
    }
}
