//! The order in which a witness works, and how much it does in one turn.
//!
//! Pings and signed statements are answered as they come. Everything costly waits in a bounded
//! queue, and each poll does a bounded part of it, the most pressing duty first. So the driver gets
//! back to its sockets within milliseconds, however much is waiting.

use lanternwire_machine::{Duration, Io};
use lanternwire_protocol::codec;

use crate::Witness;
use crate::examiner::Purpose;
use crate::port::Kind;

/// Cases that get their tick in one poll.
const TICKS_A_POLL: usize = 64;
/// Requests of each kind served in one poll.
const SERVED_A_POLL: usize = 32;

/// Does one turn's worth, and returns the time until there is more.
type Duty = fn(&mut Witness, &mut Io) -> Duration;

/// The most pressing first. While a duty has work left, each later one gets only one turn in so
/// many. Complaints come in packets, so without that a flood of them would keep any from being read.
const DUTIES: [(Duty, u64); 6] = [
    (Witness::answer_slices, 1),
    (Witness::pursue, 2),
    (|witness, io| witness.serve(&Kind::FOR_BATCHES, 1, io), 2),
    (Witness::send_loops, 4),
    (|witness, io| witness.serve(&Kind::FOR_ANYONE, witness.strain.thrift(), io), 16),
    (Witness::examine, 8),
];

impl Witness {
    pub(crate) fn do_duties(&mut self, io: &mut Io) -> Duration {
        self.turn += 1;
        let mut wait = Duration::MAX;
        for (duty, every) in DUTIES {
            if !wait.is_zero() || self.turn.is_multiple_of(every) {
                wait = wait.min(duty(self, io));
                self.route(io);
            }
        }
        // A later duty may have opened a case, or made room for a reader.
        wait.min(self.cases.wait(io.now.awake)).min(self.port.wait(&[Kind::Trail], io.now.steady))
    }

    /// Whether its slices, or most relays' pings, have lately had to wait.
    pub(crate) fn is_behind(&self, io: &Io) -> bool {
        self.mailbox.backlog.is_behind(io.now.awake) || self.station.hears_late
    }

    fn answer_slices(&mut self, io: &mut Io) -> Duration {
        self.mailbox.answer_slices(&self.station, &self.charges, &mut self.events, io)
    }

    fn pursue(&mut self, io: &mut Io) -> Duration {
        let load = (self.is_behind(io), self.loops.is_crowded);
        for _ in 0..TICKS_A_POLL {
            let Self { station, cases, freight, events, .. } = self;
            let Some(batch) = cases.next_due(io.now.awake) else { break };
            cases.tick(&batch, load, freight, station, events, io);
            self.route(io);
        }
        self.cases.wait(io.now.awake)
    }

    /// Serves what the rates allow, charging each request `cost`.
    fn serve(&mut self, kinds: &[Kind], cost: usize, io: &mut Io) -> Duration {
        for &kind in kinds {
            for _ in 0..SERVED_A_POLL {
                let Some(waiting) = self.port.next(kind, cost, io.now.steady) else { break };
                let id = waiting.id;
                let response = self.respond(waiting, io);
                self.route(io);
                match response {
                    Ok(Some(response)) => io.finish(id, codec::encode(&response)),
                    Ok(None) => {}
                    Err(why) => io.finish(id, self.station.follower.decline(why, io.now)),
                }
            }
        }
        self.port.wait(kinds, io.now.steady)
    }

    fn examine(&mut self, io: &mut Io) -> Duration {
        for purpose in Purpose::ALL {
            self.examiner.work(purpose, &mut self.events, io.now);
            self.route(io);
            let Self { station, examiner, cases, freight, strain, .. } = self;
            if purpose != Purpose::Doubts || !self.loops.is_crowded {
                examiner.fetch(purpose, strain.thrift(), (cases, freight), station, io);
            }
        }
        self.examiner.wait(io.now.awake)
    }

    fn send_loops(&mut self, io: &mut Io) -> Duration {
        // Each loop costs five relays and a mailbox too, and a strained host may be theirs as well.
        let usual = self.station.follower.newest().params.witness_loops;
        let thrifty =
            (usual.saturating_mul(4) / self.strain.thrift() as u16).max(usual.div_ceil(2));
        let most = if self.is_behind(io) { 1 } else { thrifty };
        let (wait, signs) = self.loops.poll(&self.station, &self.listings, most, io);
        for sign in signs {
            self.read_sign(sign, io);
        }
        wait
    }
}
