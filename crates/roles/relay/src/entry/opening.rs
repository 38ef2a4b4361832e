//! When an entry opens its cascade, and when it tests a closed one.
//!
//! A new cascade opens once the other four have said that they are ready, which blames nobody.
//! If one doesn't, or a batch has failed, the entry sends empty probes. Each ends in a return,
//! which opens the cascade, or in a notice, which moves the link that it names to a mate.

use lanternwire_protocol::{Drain, HOPS, Hop, Round, Signed};

/// A relay that hears late of an epoch has this many rounds before a probe can name it.
const GRACE_ROUNDS: u64 = 4;
/// The rounds from one probe to the next while they keep failing. The last goes on.
const PROBE_GAPS: [u64; 6] = [1, 1, 1, 2, 4, 8];
/// A hop that is ready again after this many rounds gets a probe at once.
const ABSENT_ROUNDS: u64 = 3;

pub struct Opening {
    /// The newest round that each hop has said it is ready for.
    ready: [Option<Round>; HOPS],
    /// Each hop's last drain, and the round from which it has since been ready.
    drains: [Option<(Signed<Drain>, Option<Round>)>; HOPS],
    /// The same for the drain before it, whose last round may have yet to close.
    earlier: [Option<(Signed<Drain>, Option<Round>)>; HOPS],
    next_probe: Round,
    probes: usize,
    /// It may have forgotten why a hop is not ready, such as a drain or a proof.
    restarted: bool,
}

impl Opening {
    pub fn new(first: Round, restarted: bool) -> Self {
        let (ready, drains, earlier) = Default::default();
        let next_probe = first + (GRACE_ROUNDS - 1);
        Self { ready, drains, earlier, next_probe, probes: 0, restarted }
    }

    pub fn ready(&mut self, hop: Hop, round: Round) {
        let last = &mut self.ready[hop.index()];
        if last.is_some_and(|last| last + ABSENT_ROUNDS <= round) {
            self.next_probe = self.next_probe.min(round);
        }
        *last = Some(round).max(*last);
        if let Some((drain, resumed)) = &mut self.drains[hop.index()]
            && round > drain.body.batch.round
        {
            resumed.get_or_insert(round);
        }
    }

    pub fn are_all_ready(&self) -> bool {
        self.ready.iter().all(Option::is_some)
    }

    /// The cheap check: a drain that has been seen, or outlived, closes nothing.
    pub fn wants(&self, Drain { batch, hop }: &Drain, now: Round) -> bool {
        let held = self.drains[hop.index()].as_ref().map(|(drain, _)| drain.body.batch.round);
        Some(batch.round) > held
            && (batch.round >= now || self.ready[hop.index()] <= Some(batch.round))
    }

    pub fn drain(&mut self, drain: Signed<Drain>) {
        let (at, round) = (drain.body.hop.index(), drain.body.batch.round);
        // A drain that follows another with no word between leaves no round open.
        let is_running = self.drains[at].as_ref().is_some_and(|(_, resumed)| resumed.is_none());
        if !is_running {
            let resumed = self.ready[at].filter(|ready| *ready > round);
            self.earlier[at] = self.drains[at].replace((drain, resumed));
        }
    }

    /// The drain that covers a round, if any does.
    pub fn drained(&self, round: Round) -> Option<&Signed<Drain>> {
        let covers = |(drain, resumed): &&(Signed<Drain>, Option<Round>)| {
            drain.body.batch.round <= round && resumed.is_none_or(|resumed| round < resumed)
        };
        self.drains.iter().chain(&self.earlier).flatten().find(covers).map(|(drain, _)| drain)
    }

    /// Whether this round has a probe. The grace is over once a batch has `failed`.
    pub fn probe(&mut self, round: Round, failed: bool) -> bool {
        let is_due =
            round >= self.next_probe && (failed || !self.restarted) || failed && self.probes == 0;
        if is_due {
            self.next_probe = round + PROBE_GAPS[self.probes.min(PROBE_GAPS.len() - 1)];
            self.probes += 1;
        }
        is_due
    }

    /// A batch has come back.
    pub fn carried(&mut self, round: Round) {
        (self.probes, self.next_probe) = (0, round);
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_protocol::{BatchId, Identity};

    use super::*;

    #[test]
    fn probes_thin_out_until_a_missing_hop_is_heard_again() {
        let mut opening = Opening::new(Round(0), false);
        opening.ready(Hop::EXIT, Round(0));
        let probed: Vec<_> = (0..28).filter(|round| opening.probe(Round(*round), true)).collect();
        assert_eq!(probed, [0, 1, 2, 3, 5, 9, 17, 25]);
        opening.ready(Hop::EXIT, Round(28));
        assert!(opening.probe(Round(28), true));
    }

    /// The hop restarts in round 34, and begins to drain again before that round is closed.
    #[test]
    fn a_new_drain_does_not_open_the_last_round_of_the_one_before() {
        let drain = |round| {
            let batch = BatchId { round: Round(round), ..BatchId::default() };
            Signed::new(Drain { batch, hop: Hop::EXIT }, &Identity::from_seed([1; 32]))
        };
        let mut opening = Opening::new(Round(30), false);
        opening.drain(drain(34));
        opening.ready(Hop::EXIT, Round(35));
        opening.drain(drain(36));
        let is_drained = [33, 34, 35, 36].map(|round| opening.drained(Round(round)).is_some());
        assert_eq!(is_drained, [false, true, false, true]);
    }

    #[test]
    fn a_restarted_entry_leaves_a_hop_that_is_not_ready_to_the_witnesses() {
        let probes = |restarted| Opening::new(Round(0), restarted).probe(Round(9), false);
        assert_eq!([probes(false), probes(true)], [true, false]);
    }
}
