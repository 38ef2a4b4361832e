//! Seeded clocks, links and disks that run any machines.
//!
//! The world keeps the promises of [`lanternwire_machine`] and no more. Given one seed and one
//! sequence of calls, every run is the same.

mod ahead;
mod clocks;
mod faults;
mod flaky;
mod host;
mod line;
mod site;
mod traffic;
mod wires;
mod work;
mod workers;

use std::any::Any;
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::mem::take;

use lanternwire_machine::{Address, Duration, Io, Machine, NodeId, Origin, Rng};
use lanternwire_store::MemoryDisk;
use rand::SeedableRng;

pub use flaky::{Cache, Flaky, Odds};
use host::{Hosted, Server};
pub use line::Line;
pub use site::Site;
use traffic::{Arrival, Traffic};
pub use traffic::{Fate, Passing, Via};
pub use wires::Limits;
use wires::Wires;
pub use work::Used;

const TICK: Duration = Duration::from_millis(1);

/// What the driver's awake clock counts of a call that waits for the disk, with the default round.
const UNNOTICED: Duration = Duration::from_millis(375);

/// With limits, a tick is as long as this allows, so that many nodes have work in each.
const TICKS_A_ROUND: u32 = 400;
const TICKS_A_TRIP: u32 = 8;

pub struct World {
    /// What a right wall clock read when the world began.
    began: Duration,
    now: Duration,
    /// Time moves in steps of this size. Inputs that arrive in one step make one burst.
    tick: Duration,
    rng: Rng,
    servers: Vec<Server>,
    traffic: Traffic,
    /// Without limits, messages take only their delay, and computing takes no time.
    wires: Option<Wires>,
    /// By the time at which each is due. An arrival of `None` only wakes the node.
    due: BTreeMap<Duration, Vec<(Node, Option<Arrival>)>>,
}

/// Any node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node(pub usize);

/// A node whose machine has a known type.
#[derive(Debug)]
pub struct Handle<M>(pub Node, PhantomData<fn() -> M>);

/// How a node is reached. The default, for a phone, is not at all.
#[derive(Clone, Debug, Default)]
pub struct Place {
    /// Its identity on server links.
    pub id: Option<NodeId>,
    /// Where it takes calls or, if it is a relay, probes.
    pub public: Option<Address>,
}

impl World {
    /// A world whose wall clocks begin at `wall_ms`, with 1 to 5 ms of delay on each message.
    pub fn new(seed: u64, wall_ms: u64) -> Self {
        Self {
            began: Duration::from_millis(wall_ms),
            now: Duration::ZERO,
            tick: TICK,
            wires: None,
            rng: Rng::seed_from_u64(seed),
            servers: Vec::new(),
            traffic: Traffic::new(),
            due: BTreeMap::new(),
        }
    }

    /// A world in which bytes, connections and computing take time.
    pub fn with_limits(seed: u64, wall_ms: u64, limits: Limits) -> Self {
        let tick = (limits.params.round() / TICKS_A_ROUND).min(limits.round_trip / TICKS_A_TRIP);
        let mut world = Self { wires: Some(Wires::new(limits)), ..Self::new(seed, wall_ms) };
        world.set_tick(tick);
        world.set_delay(limits.round_trip / 2..=limits.round_trip / 2);
        world
    }

    /// Moves time in steps of this size, to which every arrival, job and timer is rounded up. Call it first.
    pub fn set_tick(&mut self, tick: Duration) {
        self.tick = tick.max(TICK);
    }

    /// Puts a node behind a line, in a world with limits.
    pub fn set_line(&mut self, node: impl Into<Node>, line: Line) {
        self.wires.as_mut().expect("the world has limits").set_line(node.into(), line);
    }

    /// Says how far a node is from the others, in a world with limits.
    pub fn set_site(&mut self, node: impl Into<Node>, site: Site) {
        self.wires.as_mut().expect("the world has limits").set_site(node.into(), site);
    }

    /// Sets every server's limit on open files, which bounds its public port.
    ///
    /// # Panics
    /// If the world has no limits.
    pub fn set_descriptors(&mut self, descriptors: usize) {
        self.wires.as_mut().expect("the world has limits").descriptors = descriptors;
    }

    /// Lets a node stand for many, each with its own address and processor.
    pub fn set_crowd(&mut self, node: impl Into<Node>) {
        self.servers[node.into().0].is_crowd = true;
    }

    /// Adds a node and starts it. `open` runs again at each later start.
    ///
    /// # Panics
    /// If `open` fails on the empty disk.
    pub fn add<M: Machine + 'static, E: std::fmt::Display>(
        &mut self,
        place: Place,
        mut open: impl FnMut(&mut Io) -> Result<M, E> + 'static,
    ) -> Handle<M> {
        let node = Node(self.servers.len());
        self.traffic.register(node, &place);
        let open = move |io: &mut Io| match open(io) {
            Ok(machine) => Ok(Box::new(machine) as Box<dyn Hosted>),
            Err(error) => Err(error.to_string()),
        };
        self.servers.push(Server::new(place.id, Box::new(open), Rng::from_rng(&mut self.rng)));
        self.start(node).expect("a machine opens an empty disk");
        Handle(node, PhantomData)
    }

    /// Time since the world began.
    pub fn elapsed(&self) -> Duration {
        self.now
    }

    /// The world's own randomness, for a test's choices.
    pub fn rng(&mut self) -> &mut Rng {
        &mut self.rng
    }

    pub fn node_of(&self, id: NodeId) -> Option<Node> {
        self.traffic.node_of(id)
    }

    pub fn is_up(&self, node: impl Into<Node>) -> bool {
        self.server(node).process.is_some()
    }

    pub fn is_paused(&self, node: impl Into<Node>) -> bool {
        self.server(node).process.as_ref().is_some_and(|up| self.now < up.paused_until)
    }

    /// A node's machine, unless it is down.
    pub fn get<M: 'static>(&self, handle: Handle<M>) -> Option<&M> {
        let machine: &dyn Any = &*self.server(handle).process.as_ref()?.machine;
        machine.downcast_ref()
    }

    /// Calls into a node's machine, and then polls it, as its driver would. `None` if it is down.
    pub fn with<M: 'static, T>(
        &mut self,
        handle: Handle<M>,
        work: impl FnOnce(&mut M, &mut Io) -> T,
    ) -> Option<T> {
        let done = self.lend(handle.0, |machine, io| {
            let machine: &mut dyn Any = machine;
            work(machine.downcast_mut().expect("the handle has the machine's type"), io)
        });
        self.wake(handle.0, self.now);
        done
    }

    /// A node's status, or null if it is down.
    pub fn status(&self, node: impl Into<Node>) -> serde_json::Value {
        self.server(node).process.as_ref().map(|up| up.machine.status()).unwrap_or_default()
    }

    /// A node's disk: fill it, copy it, or replace it while the node is down.
    pub fn disk(&mut self, node: impl Into<Node>) -> &mut MemoryDisk {
        &mut self.servers[node.into().0].disk
    }

    pub fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        let mut foreseen = self.now;
        while let Some(at) = self.next_tick().filter(|at| *at <= end) {
            self.now = at;
            if at > foreseen {
                foreseen = self.work_ahead(end);
            }
            let mut events = self.due.remove(&at).unwrap_or_default();
            events.extend(self.take_deliveries());
            let mut woken = Vec::new();
            for (node, arrival) in events {
                let arrived = arrival.is_some_and(|arrival| self.arrive(node, arrival));
                if arrived || self.servers[node.0].wakes <= at {
                    woken.push(node);
                }
            }
            woken.sort_unstable();
            woken.dedup();
            self.work(woken);
        }
        self.now = end;
    }

    /// Runs until `done` holds, looking every 10 ms. Returns whether it did within `limit`.
    #[must_use]
    pub fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&mut Self) -> bool) -> bool {
        let end = self.now + limit;
        while !done(self) {
            if self.now >= end {
                return false;
            }
            self.run_for(10 * TICK);
        }
        true
    }

    fn next_tick(&self) -> Option<Duration> {
        let on_wires = self.wires.as_ref().and_then(Wires::next_event);
        self.due
            .keys()
            .next()
            .copied()
            .into_iter()
            .chain(on_wires.map(|at| self.tick_after(at)))
            .min()
    }

    fn server(&self, node: impl Into<Node>) -> &Server {
        &self.servers[node.into().0]
    }

    /// One burst of inputs, then a poll.
    fn step(&mut self, node: Node) {
        let server = &mut self.servers[node.0];
        let Some(process) = server.process.as_mut() else { return };
        if process.paused_until > self.now {
            return;
        }
        let held = take(&mut process.held);
        server.wakes = Duration::MAX;
        server.run_jobs(self.now);
        self.perform_all(node, held);
        let Some(process) = self.servers[node.0].process.as_mut() else { return };
        let mut inputs = take(&mut process.inputs).into_iter();
        while let Some(input) = inputs.next() {
            self.lend(node, |machine, io| machine.handle(input, io));
            let process = self.servers[node.0].process.as_mut();
            if let Some(stalled) = process.filter(|up| up.paused_until > self.now) {
                return stalled.inputs.extend(inputs);
            }
        }
        if let Some(wait) = self.lend(node, |machine, io| machine.poll(io)) {
            self.poll_within(node, wait);
        }
    }

    fn poll_within(&mut self, node: Node, wait: Duration) {
        let wait = self.server(node).clocks.in_true_time(wait);
        if self.server(node).stalled.is_zero() {
            self.wake(node, self.now + wait);
        }
    }

    fn lend<T>(
        &mut self,
        node: Node,
        work: impl FnOnce(&mut dyn Hosted, &mut Io) -> T,
    ) -> Option<T> {
        let server = &mut self.servers[node.0];
        let now = server.clocks.read(self.now, self.began);
        let mut process = server.process.take()?;
        let (done, actions) = server.lend(now, |io| work(&mut *process.machine, io));
        let stalled = server.stalled;
        if stalled.is_zero() {
            server.process = Some(process);
            self.perform_all(node, actions);
        } else {
            process.held.extend(actions);
            server.clocks.paused += stalled.saturating_sub(UNNOTICED);
            let until = tick_after(self.now + stalled, self.now, self.tick);
            (process.paused_until, server.wakes) = (until, Duration::MAX);
            server.process = Some(process);
            self.wake(node, until);
        }
        Some(done)
    }

    fn wake(&mut self, node: Node, at: Duration) {
        let at = self.tick_after(at);
        if at < self.servers[node.0].wakes {
            self.servers[node.0].wakes = at;
            self.due.entry(at).or_default().push((node, None));
        }
    }

    fn tick_after(&self, at: Duration) -> Duration {
        tick_after(at, self.now, self.tick)
    }
}

/// The first tick that is not before `at`, and is after `now`.
fn tick_after(at: Duration, now: Duration, tick: Duration) -> Duration {
    let ticks = at.max(now + TICK).as_nanos().div_ceil(tick.as_nanos());
    tick * u32::try_from(ticks).expect("a world lasts under 49 days")
}

impl Node {
    /// How servers know its calls. Nodes are numbered in the order that they were added.
    pub fn origin(self) -> Origin {
        Origin(self.0 as u64)
    }
}

impl Place {
    /// A server with no public port.
    pub fn server(id: NodeId) -> Self {
        Self { id: Some(id), public: None }
    }

    pub fn public(id: NodeId, address: Address) -> Self {
        Self { id: Some(id), public: Some(address) }
    }
}

impl<M> Clone for Handle<M> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<M> Copy for Handle<M> {}

impl<M> From<Handle<M>> for Node {
    fn from(handle: Handle<M>) -> Self {
        handle.0
    }
}
