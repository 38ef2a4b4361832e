//! The last word against each cascade, which tells an operator why it closed.
//!
//! Whether it is closed is not decided here. Any relay can sign a word against a batch that never was,
//! so the entry weighs each, and [`crate::listings`] follows the entry. Only a proof overrules it.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_machine::Now;
use lanternwire_protocol::{BatchId, Drain, Epoch, Hop, Roster, Round, Signed};
use serde::Serialize;

use crate::station::Station;

/// How many closings are remembered for the operator.
const HISTORY: usize = 256;
/// A drain may name a round this far ahead.
const DRAIN_LEAD_ROUNDS: u64 = 16;

#[derive(Default)]
pub struct Closures {
    cascades: BTreeMap<(Epoch, u16), State>,
    history: VecDeque<Closed>,
}

#[derive(Default)]
struct State {
    closed: Option<Closing>,
    /// The newest round for which the entry signed a return.
    returned: Option<Round>,
    /// The newest round of which a batch has failed.
    failed: Round,
}

/// One cascade, as a witness sees it.
#[derive(Clone, Copy, Debug)]
pub struct Health {
    pub closed: Option<Closing>,
    /// The newest round whose batch is known to have come back.
    pub returned: Option<Round>,
}

impl Health {
    /// The rounds for which a return shows that its cascade carries, and a new one needs none.
    pub const ROUNDS: u64 = 5;

    /// A witness that sends no loops sees no returns.
    pub fn carries(&self, running: &Roster, now: Round) -> bool {
        let has_returned = self.returned.unwrap_or(running.starts) + Self::ROUNDS >= now;
        self.closed.is_none() && (has_returned || running.params.witness_loops == 0)
    }
}

/// Why a cascade closed.
#[derive(Clone, Copy, Debug)]
pub struct Closing {
    pub cause: Cause,
    /// Who signed the notice, refusal, drain or lie.
    pub hop: Hop,
    /// The round of the batch that it is about.
    pub round: Round,
}

/// A closing, as the operator is told of it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Closed {
    pub epoch: Epoch,
    pub cascade: u16,
    pub cause: Cause,
    /// From 1.
    pub hop: usize,
    pub batch_round: Round,
    pub round: Round,
    pub wall_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Cause {
    Notice,
    Refusal,
    /// A refusal for a restart, a key or a disk.
    Lapse,
    Drain,
    Doubled,
    Proof,
}

impl Closures {
    /// Returns whether this is news: the cascade was open, or is now closed for good.
    pub fn close(&mut self, at: (Epoch, u16), closing: Closing, round: Round, now: Now) -> bool {
        let state = self.cascades.entry(at).or_default();
        // A word against a batch that can't have left yet stops nothing.
        if matches!(closing.cause, Cause::Notice | Cause::Refusal) && closing.round > round {
            return false;
        }
        state.failed = state.failed.max(closing.round);
        let news = match (closing.cause, &state.closed) {
            (_, Some(Closing { cause: Cause::Proof, .. })) => false,
            (Cause::Proof, _) => true,
            (_, Some(_)) => false,
            (_, None) => Some(closing.round) >= state.returned,
        };
        if news {
            state.closed = Some(closing);
            if self.history.len() == HISTORY {
                self.history.pop_front();
            }
            self.history.push_back(Closed {
                epoch: at.0,
                cascade: at.1,
                cause: closing.cause,
                hop: closing.hop.index() + 1,
                batch_round: closing.round,
                round,
                wall_ms: u64::try_from(now.wall.0.as_millis()).unwrap_or(u64::MAX),
            });
        }
        news
    }

    /// A relay repeats its drain for as long as it means it.
    pub fn hear_drain(&mut self, drain: &Signed<Drain>, station: &Station, now: Now) {
        let (Drain { batch, hop }, round) = (drain.body.clone(), station.round);
        let roster = station.follower.roster_of(&batch);
        if batch.round > round + DRAIN_LEAD_ROUNDS
            || roster.is_none_or(|one| one.check(drain).is_err())
        {
            return;
        }
        let at = (batch.epoch, batch.cascade);
        if batch.round + 1 >= round {
            self.close(at, Closing { cause: Cause::Drain, hop, round: batch.round }, round, now);
        }
    }

    /// Takes the entry's checked return for `batch`.
    pub fn returned(&mut self, batch: &BatchId) {
        let state = self.cascades.entry((batch.epoch, batch.cascade)).or_default();
        state.returned = state.returned.max(Some(batch.round));
        state.closed.take_if(|held| batch.round > state.failed && held.cause != Cause::Proof);
    }

    /// Whether one of its relays is.
    pub fn is_convicted(&self, epoch: Epoch, cascade: u16) -> bool {
        self.closing(epoch, cascade).is_some_and(|closing| closing.cause == Cause::Proof)
    }

    fn closing(&self, epoch: Epoch, cascade: u16) -> Option<Closing> {
        self.cascades.get(&(epoch, cascade))?.closed
    }

    pub fn forget_before(&mut self, epoch: Epoch) {
        self.cascades = self.cascades.split_off(&(epoch, 0));
    }

    pub fn health(&self, epoch: Epoch, cascade: u16) -> Health {
        let state = self.cascades.get(&(epoch, cascade));
        let returned = state.and_then(|state| state.returned);
        Health { closed: self.closing(epoch, cascade), returned }
    }

    pub fn history(&self) -> Vec<Closed> {
        self.history.iter().copied().collect()
    }
}
