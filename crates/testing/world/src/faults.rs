//! Starting, stopping, pausing and cutting off nodes, and setting their clocks wrong.

use lanternwire_machine::{Duration, NodeId};

use crate::host::Process;
use crate::work::JOB_BYTE_NANOS;
use crate::workers::Workers;
use crate::{Node, World};

impl World {
    /// Starts a node that is down, on its disk as it stands. Fails with the machine's own words.
    pub fn start(&mut self, node: impl Into<Node>) -> Result<(), String> {
        let node = node.into();
        let server = &mut self.servers[node.0];
        if server.process.is_some() {
            return Ok(());
        }
        let clocks = &mut server.clocks;
        (clocks.started, clocks.paused) = (clocks.tick(self.now), Duration::ZERO);
        (clocks.hindered, clocks.held_up) = Default::default();
        // A poll in which the power failed has left a waking that is now in the past.
        (server.life, server.wakes) = (server.life + 1, Duration::MAX);
        let now = server.clocks.read(self.now, self.began);
        let mut open = std::mem::replace(&mut server.open, Box::new(|_| Err(String::new())));
        let (opened, actions) = server.lend(now, &mut open);
        server.open = open;
        server.process = Some(Process {
            machine: opened?,
            inputs: Vec::new(),
            mates: Vec::new(),
            workers: Workers::new(if self.wires.is_some() { JOB_BYTE_NANOS } else { 0 }),
            done: Default::default(),
            paused_until: Duration::ZERO,
            busy_until: Duration::ZERO,
            held: Vec::new(),
            admitted: Default::default(),
            credential: None,
            dialled: Default::default(),
        });
        self.wake(node, self.now);
        self.perform_all(node, actions);
        Ok(())
    }

    /// Ends a node's process. What it wrote stays, synced or not.
    pub fn kill(&mut self, node: impl Into<Node>) {
        let node = node.into();
        if self.is_up(node) {
            self.servers[node.0].stopped = self.now;
            self.close_links(node);
        }
        let server = &mut self.servers[node.0];
        (server.process, server.fuse, server.wakes) = (None, None, Duration::MAX);
        server.life += 1;
        self.wires.iter_mut().for_each(|wires| wires.unplug(node));
        self.drop_calls(node);
    }

    /// Cuts a node's power: each unsynced write is kept, lost or torn.
    pub fn crash(&mut self, node: impl Into<Node>) {
        let node = node.into();
        self.kill(node);
        self.servers[node.0].disk.crash(&mut self.rng);
    }

    /// Gives a node another identity. Nobody has the old one any more.
    pub fn set_id(&mut self, node: impl Into<Node>, id: NodeId) {
        let node = node.into();
        self.servers[node.0].id = Some(id);
        self.traffic.rename(node, id);
    }

    /// When a node's last process ended, as [`World::elapsed`] counts.
    pub fn stopped(&self, node: impl Into<Node>) -> Duration {
        self.server(node).stopped
    }

    /// The disk changes and actions that a node has made.
    pub fn steps(&self, node: impl Into<Node>) -> u64 {
        self.server(node).steps
    }

    /// Cuts a running node's power once it has made this many more steps, even in the middle of a
    /// call.
    pub fn crash_after(&mut self, node: impl Into<Node>, steps: u64) {
        let server = &mut self.servers[node.into().0];
        server.fuse = server.process.is_some().then_some(server.steps + steps);
    }

    /// Freezes a node. Its inputs wait, and its awake clock stands still.
    pub fn pause(&mut self, node: impl Into<Node>, time: Duration) {
        let (node, until) = (node.into(), self.tick_after(self.now + time));
        let server = &mut self.servers[node.0];
        let Some(process) = server.process.as_mut().filter(|up| up.paused_until < until) else {
            return;
        };
        server.clocks.paused += until - process.paused_until.max(self.now);
        (process.paused_until, server.wakes) = (until, Duration::MAX);
        self.wake(node, until);
    }

    /// Has a node's host confirm no connection for this long, as when it is frozen whole or cut off.
    pub fn hide_host(&mut self, node: impl Into<Node>, time: Duration) {
        let until = &mut self.servers[node.into().0].hidden_until;
        *until = self.now.saturating_add(time).max(*until);
    }

    /// Makes each of a node's syncs, renames and removals take this long. What a call sends leaves
    /// when the call has ended, and a job's result comes when the job has. The node must not run apart.
    pub fn slow_disk(&mut self, node: impl Into<Node>, time: Duration) {
        self.servers[node.into().0].sync_time = time;
    }

    /// Cuts these nodes off from the rest, as one group. What crosses is lost without a word.
    pub fn partition(&mut self, nodes: impl IntoIterator<Item = Node>) {
        let side = self.servers.iter().map(|server| server.side).max().unwrap_or(0) + 1;
        nodes.into_iter().for_each(|node| self.servers[node.0].side = side);
    }

    /// Puts one node back with the rest.
    pub fn rejoin(&mut self, node: impl Into<Node>) {
        self.servers[node.into().0].side = 0;
    }

    /// Ends every partition.
    pub fn heal(&mut self) {
        self.servers.iter_mut().for_each(|server| server.side = 0);
    }

    /// Steps a node's wall clock.
    pub fn skew(&mut self, node: impl Into<Node>, ms: i64) {
        self.servers[node.into().0].clocks.skew_ms += ms;
    }

    /// Tells a node that its line or its host has taken this much more of its time. In a world with
    /// limits, only the wires do that.
    pub fn hinder(&mut self, node: impl Into<Node>, time: Duration) {
        self.servers[node.into().0].clocks.hindered += time;
    }

    /// Makes all of a node's clocks run fast or slow, by less than half.
    pub fn drift(&mut self, node: impl Into<Node>, ppm: i64) {
        let clocks = &mut self.servers[node.into().0].clocks;
        clocks.tick(self.now);
        clocks.ppm = ppm.clamp(-500_000, 500_000);
    }
}
