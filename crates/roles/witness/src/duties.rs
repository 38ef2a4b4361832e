//! The order in which a witness works, and how much it does in one turn.
//!
//! Pings and signed statements are answered as they come. Everything costly waits in a bounded
//! queue, and each poll does a bounded part of it, the most pressing duty first. So the driver gets
//! back to its sockets within milliseconds, however much is waiting.

use lanternwire_machine::{Duration, Io};

use crate::Witness;
use crate::public::{FOR_ANYONE, FOR_BATCHES};

/// Does one turn's worth, and returns the time until there is more.
type Duty = fn(&mut Witness, &mut Io) -> Duration;

/// The most pressing first. While a duty has work left, each later one gets only one turn in so
/// many. Complaints come in packets, so without that a flood of them would keep any from being read.
const DUTIES: [(Duty, u64); 6] = [
    (Witness::answer_slices, 1),
    (Witness::pursue, 2),
    (|witness, io| witness.serve(FOR_BATCHES, io), 2),
    (Witness::send_loops, 4),
    (|witness, io| witness.serve(FOR_ANYONE, io), 16),
    (Witness::examine, 8),
];

impl Witness {
    pub(crate) fn do_duties(&mut self, io: &mut Io) -> Duration {
        self.turn += 1;
        let mut wait = Duration::MAX;
        for (duty, every) in DUTIES {
            if !wait.is_zero() || self.turn.is_multiple_of(every) {
                wait = wait.min(duty(self, io));
            }
        }
        // A later duty may have opened a case.
        wait.min(self.cases.wait(io.now.awake))
    }

    /// Whether its slices, or most relays' pings, have lately had to wait.
    pub(crate) fn is_behind(&self, io: &Io) -> bool {
        self.backlog.is_behind(io.now.awake) || self.station.hears_late
    }

    fn send_loops(&mut self, io: &mut Io) -> Duration {
        // Each loop costs five relays and a mailbox too, and a strained host may be theirs as well.
        let usual = self.station.follower.network().params.witness_loops;
        let thrifty =
            (usual.saturating_mul(4) / self.strain.thrift() as u16).max(usual.div_ceil(2));
        let most = if self.is_behind(io) { 1 } else { thrifty };
        let (wait, signs) = self.loops.poll(&self.station.follower, &self.closures, most, io);
        signs.into_iter().for_each(|sign| self.read_sign(sign, io));
        wait
    }
}
