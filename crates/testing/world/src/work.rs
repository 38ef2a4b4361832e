//! Computing. With limits, a server has one core: its inputs wait while it works, and what it
//! sends leaves when it has finished.
//!
//! The time is reckoned from the inputs and never measured, so that a run replays exactly.

use std::any::Any;
use std::collections::VecDeque;

use lanternwire_machine::{Action, Duration, Input, Machine};
use lanternwire_protocol::bulk;
use rayon::prelude::*;

use crate::{Handle, Node, World};

/// Checking a signature, serving a connection, and opening, hashing and storing a byte. For how near
/// they come to real processes, see `journal/lines.md`.
const MESSAGE: Duration = Duration::from_micros(60);
const CONNECTION: Duration = Duration::from_micros(55);
const BYTE_NANOS: u64 = 6;

/// What a node has used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Used {
    /// Zero in a world without limits.
    pub computing: Duration,
    /// As its driver would count them, less TLS.
    pub bytes_sent: u64,
}

/// Lends a machine to another thread.
pub type Portable = fn(&mut dyn Any) -> &mut (dyn Machine + Send);

fn cost(input: &Input) -> Duration {
    let (fixed, bytes) = match input {
        // Half the work on a long message is done as its pieces come.
        Input::Peer { bytes, .. } if bulk::is_long(bytes) => (MESSAGE, bytes.len() / 2),
        Input::Piece { bytes, .. } => (Duration::ZERO, bytes.len() / 2),
        Input::Peer { bytes, .. } => (MESSAGE, bytes.len()),
        Input::Request { bytes, .. } | Input::Reply { bytes, .. } => (CONNECTION, bytes.len()),
        Input::Underway { .. } | Input::Ended { .. } => (Duration::ZERO, 0),
    };
    fixed + Duration::from_nanos(BYTE_NANOS * bytes as u64)
}

impl World {
    /// Lets a node work on another thread, at the same time as others. That changes no result,
    /// provided that its machine shares nothing with theirs that depends on order. Its disk changes
    /// then count as [`World::steps`] only while a crash is pending.
    pub fn run_apart<M: Machine + Send + 'static>(&mut self, Handle(node, _): Handle<M>) {
        self.servers[node.0].portable =
            Some(|machine| machine.downcast_mut::<M>().expect("the handle has the machine's type"));
    }

    /// What a node has used since this was last asked.
    pub fn take_used(&mut self, node: impl Into<Node>) -> Used {
        let node = node.into();
        let mut used = std::mem::take(&mut self.servers[node.0].used);
        used.bytes_sent += self.wires.as_mut().map_or(0, |wires| wires.take_sent(node));
        used
    }

    /// Gives a burst to each of these nodes that is free for one.
    pub(crate) fn work(&mut self, mut nodes: Vec<Node>) {
        nodes.retain(|node| self.charge(*node));
        // The power can fail between two steps only if they are taken one at a time.
        let is_apart = |node: &Node| {
            self.server(*node).portable.is_some() && self.server(*node).fuse.is_none()
        };
        let apart: Vec<Node> = nodes.iter().copied().filter(is_apart).collect();
        let (now, began, mut servers) = (self.now, self.began, self.servers.iter_mut().enumerate());
        let burst =
            |node: &Node| Some((*node, servers.find(|one| one.0 == node.0)?.1.burst(now, began)));
        let bursts: Vec<_> = apart.iter().filter_map(burst).collect();
        let mut done: VecDeque<(Node, (Duration, Vec<Action>))> =
            bursts.into_par_iter().with_max_len(1).map(|(node, burst)| (node, burst())).collect();
        for node in nodes {
            match done.pop_front_if(|one| one.0 == node) {
                Some((_, (wait, actions))) => {
                    self.perform_all(node, actions);
                    self.poll_within(node, wait);
                }
                None => self.step(node),
            }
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
        if self.wires.is_some() && !server.is_crowd {
            let takes: Duration = process.inputs.iter().map(cost).sum();
            server.used.computing += takes;
            process.busy_until = self.now + takes;
        }
        true
    }
}
