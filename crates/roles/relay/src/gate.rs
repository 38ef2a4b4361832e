//! Whether a cascade takes new packets, and when a closed one may be tried again.

use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Round, Schedule};

use crate::timers::MAX_BACKOFF_ROUNDS;

pub struct Gate {
    pub closure: Option<Closure>,
    /// The round from which a knock last showed all five relays ready. Evidence about earlier
    /// rounds closes nothing, so an old notice can't be replayed.
    pub opened: Option<Round>,
    /// Closures that each came soon after the last.
    relapses: u32,
}

pub struct Closure {
    pub cause: Cause,
    /// The first round that takes no packets.
    pub from: Round,
    /// The first round for which the cascade may open again.
    pub retry: Round,
    /// The signed statement or proof that closed it.
    pub ground: Message,
}

/// In rising order of gravity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// It opens as soon as the relay is back.
    Drain,
    /// It opens only in an outage.
    Cut,
    /// It never opens.
    Lie,
}

impl Gate {
    pub fn new() -> Self {
        Self { closure: None, opened: None, relapses: 0 }
    }

    pub fn admits(&self, round: Round) -> bool {
        self.opened.is_some_and(|opened| round >= opened) && !self.is_closed(round)
    }

    pub fn is_closed(&self, round: Round) -> bool {
        self.closure.as_ref().is_some_and(|one| one.cause > Cause::Drain || round >= one.from)
    }

    /// The cheap check: whether evidence of this kind, about this round, would change anything.
    pub fn would_close(&self, cause: Cause, about: Round) -> bool {
        let current = cause == Cause::Lie || self.opened.is_none_or(|opened| about >= opened);
        current && self.closure.as_ref().is_none_or(|held| cause > held.cause)
    }

    /// Returns whether anything changed.
    pub fn close(&mut self, cause: Cause, about: Round, ground: Message, now: Round) -> bool {
        if !self.would_close(cause, about) {
            return false;
        }
        if self.closure.is_none()
            && self.opened.is_some_and(|opened| now > opened + Schedule::HOLD_ROUNDS)
        {
            self.relapses = 0;
        }
        let (from, backoff) = match cause {
            Cause::Drain => (about, 1),
            Cause::Cut | Cause::Lie => (now, MAX_BACKOFF_ROUNDS.min(2 << self.relapses.min(16))),
        };
        self.closure = Some(Closure { cause, from, retry: from.max(about) + backoff, ground });
        true
    }

    /// Whether the cascade may open for `round`, if all five relays answer.
    pub fn may_open(&self, round: Round, outage: impl FnOnce() -> bool) -> bool {
        self.closure.as_ref().is_none_or(|closure| match closure.cause {
            Cause::Drain => round >= closure.retry,
            Cause::Cut => round >= closure.retry && outage(),
            Cause::Lie => false,
        })
    }

    pub fn open(&mut self, round: Round) {
        if self.closure.take().is_some_and(|closure| closure.cause == Cause::Cut) {
            self.relapses += 1;
        }
        self.opened = Some(round);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn close(gate: &mut Gate, cause: Cause, round: u64) -> bool {
        gate.close(cause, Round(round), Message::WantKeys, Round(round))
    }

    #[test]
    fn a_cascade_that_keeps_failing_waits_longer_each_time() {
        let (mut gate, mut round, mut waits) = (Gate::new(), 0, Vec::new());
        for _ in 0..7 {
            assert!(close(&mut gate, Cause::Cut, round));
            let next = (round..).find(|at| gate.may_open(Round(*at), || true)).unwrap();
            gate.open(Round(next));
            waits.push(next - std::mem::replace(&mut round, next));
        }
        assert_eq!(waits, [2, 4, 8, 16, 32, 64, 64]);
    }

    #[test]
    fn an_old_notice_closes_nothing_and_an_old_lie_closes_for_good() {
        let mut gate = Gate::new();
        gate.open(Round(20));
        assert!(!close(&mut gate, Cause::Cut, 19));
        assert!(gate.admits(Round(21)));
        assert!(close(&mut gate, Cause::Lie, 3));
        assert!(!gate.admits(Round(21)) && !gate.may_open(Round(999), || true));
    }
}
