//! Computing. With limits, a machine has one core: its inputs wait while it works, and what it
//! sends leaves when it has finished. Each of its workers has another.
//!
//! The time is reckoned from the inputs and never measured, so that a run replays exactly.

use lanternwire_machine::{Duration, Input};
use lanternwire_protocol::bulk;

use crate::ahead::Burst;
use crate::{Node, World};

/// Checking a signature, serving a connection, and opening, hashing and storing a byte. For how near
/// they come to real processes, see `journal/lines.md`.
const MESSAGE: Duration = Duration::from_micros(60);
const CONNECTION: Duration = Duration::from_micros(55);
const BYTE_NANOS: u64 = 6;
/// The half of that which is left when a long message has come.
pub const JOB_BYTE_NANOS: u64 = BYTE_NANOS / 2;

/// What a node has used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Used {
    /// Zero in a world without limits.
    pub computing: Duration,
    /// As its driver would count them, less TLS.
    pub bytes_sent: u64,
    /// Packets that its line dropped, either way.
    pub dropped: u64,
}

fn cost(input: &Input, has_workers: bool) -> Duration {
    let (fixed, bytes) = match input {
        // Half the work on a long message is done as its pieces come, and the rest may be a job.
        Input::Peer { bytes, .. } if bulk::is_long(bytes) && has_workers => (MESSAGE, 0),
        Input::Peer { bytes, .. } if bulk::is_long(bytes) => (MESSAGE, bytes.len() / 2),
        Input::Piece { bytes, .. } => (Duration::ZERO, bytes.len() / 2),
        Input::Peer { bytes, .. } | Input::Credential { bytes, .. } => (MESSAGE, bytes.len()),
        Input::Request { bytes, .. } | Input::Reply { bytes, .. } => (CONNECTION, bytes.len()),
        Input::Rate { .. }
        | Input::Gone(_)
        | Input::Underway { .. }
        | Input::Ended { .. }
        | Input::Done(_) => (Duration::ZERO, 0),
    };
    fixed + Duration::from_nanos(BYTE_NANOS * bytes as u64)
}

impl World {
    /// What a node has used since this was last asked.
    pub fn take_used(&mut self, node: impl Into<Node>) -> Used {
        let node = node.into();
        let mut used = std::mem::take(&mut self.servers[node.0].used);
        used.bytes_sent += self.wires.as_mut().map_or(0, |wires| wires.take_sent(node));
        used.dropped = self.wires.as_mut().map_or(0, |wires| wires.take_dropped(node));
        used
    }

    /// Gives a burst to each of these nodes that is free for one.
    pub(crate) fn work(&mut self, mut nodes: Vec<Node>) {
        nodes.retain(|node| self.charge(*node));
        self.work_now(&nodes);
        for node in nodes {
            let server = &mut self.servers[node.0];
            let Some(process) = server.process.as_mut() else { continue };
            let Some(Burst { at, inputs, actions, wait, jobs_at }) = process.done.pop_front()
            else {
                self.step(node);
                continue;
            };
            assert_eq!((at, inputs), (self.now, process.inputs.len()), "{node:?} foresaw wrongly");
            process.inputs.clear();
            server.wakes = Duration::MAX;
            self.perform_traffic(node, actions);
            jobs_at.into_iter().for_each(|at| self.wake(node, at));
            self.poll_within(node, wait);
        }
    }

    /// Charges a node for the inputs that wait, if it can take them now.
    fn charge(&mut self, node: Node) -> bool {
        let server = &mut self.servers[node.0];
        let Some(process) = server.process.as_mut().filter(|up| up.paused_until <= self.now) else {
            return false;
        };
        if process.busy_until > self.now {
            let until = process.busy_until;
            server.wakes = Duration::MAX;
            self.wake(node, until);
            return false;
        }
        if let Some(wires) = self.wires.as_mut().filter(|_| !server.is_crowd) {
            server.clocks.hindered = wires.full_for(node);
            let has_workers = process.workers.are_in_use();
            let takes: Duration = process.inputs.iter().map(|one| cost(one, has_workers)).sum();
            server.used.computing += takes + std::mem::take(&mut process.workers.computed);
            process.busy_until = self.now + takes;
        }
        true
    }
}
