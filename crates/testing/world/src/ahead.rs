//! Nodes' work on other threads.
//!
//! No message arrives sooner than the least delay, so all that a node will be given in that time is
//! already on its way. Each node therefore goes through it alone, and keeps what it does. The world
//! then goes through the same ticks in order, and performs what was kept as if it had just been done.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Mutex;

use lanternwire_machine::{Action, Duration, Input, Io, Machine, NodeId, Rng};
use lanternwire_store::MemoryDisk;
use rustc_hash::FxHashMap;

use crate::clocks::Clocks;
use crate::host::{Process, Server};
use crate::traffic::Arrival;
use crate::workers::Workers;
use crate::{Handle, Node, World, tick_after};

/// Lends a machine to another thread.
pub type Portable = fn(&mut dyn std::any::Any) -> &mut (dyn Machine + Send);

/// A burst of inputs and a poll, whose actions the world has yet to perform.
pub struct Burst {
    pub at: Duration,
    pub inputs: usize,
    pub actions: Vec<Action>,
    pub wait: Duration,
    /// When its workers next have something to run or to deliver.
    pub jobs_at: Option<Duration>,
}

/// The parts of a running server that another thread needs.
struct Lent<'a> {
    machine: &'a mut (dyn Machine + Send),
    disk: &'a mut MemoryDisk,
    rng: &'a mut Rng,
    workers: &'a mut Workers,
    clocks: &'a mut Clocks,
    began: Duration,
    waiting: &'a [Input],
    admitted: &'a FxHashMap<NodeId, bool>,
    done: &'a mut VecDeque<Burst>,
}

impl World {
    /// Lets a node work on another thread, at the same time as others. That changes no result,
    /// provided that its machine shares nothing with theirs that depends on order. Its disk changes
    /// then count as [`World::steps`] only while a crash is pending.
    pub fn run_apart<M: Machine + Send + 'static>(&mut self, Handle(node, _): Handle<M>) {
        self.servers[node.0].portable =
            Some(|machine| machine.downcast_mut::<M>().expect("the handle has the machine's type"));
    }

    /// Has the nodes that run apart do their work from now until a message that is sent now could
    /// arrive, but not past `end`. Returns the last time that this covers.
    pub(crate) fn work_ahead(&mut self, end: Duration) -> Duration {
        // Wires don't say what they will bring until they bring it.
        if self.wires.is_some() || self.servers.iter().all(|server| server.portable.is_none()) {
            return end;
        }
        let last = (self.tick_after(self.now + self.traffic.least_delay()) - self.tick).min(end);
        let mut coming = vec![None::<Vec<(Duration, &Arrival)>>; self.servers.len()];
        for (at, events) in self.due.range(..=last) {
            for (node, arrival) in events {
                let arrival = arrival.as_ref().filter(|arrival| self.reaches(*node, arrival));
                coming[node.0]
                    .get_or_insert_default()
                    .extend(arrival.map(|arrival| (*at, arrival)));
            }
        }
        let (now, began, tick, calls) = (self.now, self.began, self.tick, &self.traffic.calls);
        let jobs = self.servers.iter_mut().enumerate().filter_map(|(index, server)| {
            let (node, wakes, coming) = (Node(index), server.wakes, coming[index].take()?);
            let is_free = server.process.as_ref()?.paused_until < now;
            Some((node, wakes, coming, server.lent(began).filter(|_| is_free)?))
        });
        share_out(jobs.collect(), |(node, mut wakes, coming, mut lent)| {
            let mut coming = VecDeque::from(coming);
            // The world's table of calls is as it was at the start, and still has these.
            let mut ended = BTreeSet::new();
            loop {
                let at = coming.front().map_or(wakes, |(at, _)| wakes.min(*at));
                if at > last {
                    return;
                }
                let mut inputs = Vec::new();
                while let Some((_, arrival)) = coming.pop_front_if(|one| one.0 == at) {
                    let open = |call| calls.get(&(node, call)).filter(|_| !ended.contains(&call));
                    if arrival.is_wanted(lent.admitted, |call| open(call).copied()) {
                        if let Input::Ended { call } = arrival.input {
                            ended.insert(call);
                        }
                        inputs.push(arrival.input.clone());
                    }
                }
                if inputs.is_empty() && at < wakes {
                    continue;
                }
                lent.burst(at, inputs);
                let Burst { actions, wait, jobs_at, .. } =
                    lent.done.back().expect("it has just worked");
                for action in actions {
                    match action {
                        Action::Admit(_) => return,
                        Action::Call { call, .. }
                        | Action::Probe { call, .. }
                        | Action::HangUp(call) => _ = ended.insert(*call),
                        _ => {}
                    }
                }
                let polls = at + lent.clocks.in_true_time(*wait);
                wakes = tick_after(jobs_at.map_or(polls, |jobs| jobs.min(polls)), at, tick);
            }
        });
        last
    }

    /// Has those of these nodes that run apart take the inputs that wait, unless they already have.
    pub(crate) fn work_now(&mut self, nodes: &[Node]) {
        let (now, began, mut servers) = (self.now, self.began, self.servers.iter_mut());
        let mut passed = 0;
        let jobs = nodes.iter().filter_map(|node| {
            let server = servers.nth(node.0 - std::mem::replace(&mut passed, node.0 + 1))?;
            server.lent(began).filter(|lent| lent.done.is_empty())
        });
        let jobs = Vec::from_iter(jobs);
        if !jobs.is_empty() {
            share_out(jobs, |mut lent| lent.burst(now, lent.waiting.to_vec()));
        }
    }
}

/// Threads take jobs from the end, where the few servers with the most work are, so that none of
/// those is left until last.
fn share_out<T: Send>(jobs: Vec<T>, work: impl Fn(T) + Sync) {
    let helpers = jobs.len().min(rayon::current_num_threads()).saturating_sub(1);
    let jobs = Mutex::new(jobs);
    let next = || jobs.lock().expect("no job runs under the lock").pop();
    let drain = || std::iter::from_fn(next).for_each(&work);
    rayon::in_place_scope(|scope| {
        (0..helpers).for_each(|_| scope.spawn(|_| drain()));
        drain();
    });
}

impl Server {
    /// `None` unless it runs apart. The power can fail between two steps only if they are taken one
    /// at a time.
    fn lent(&mut self, began: Duration) -> Option<Lent<'_>> {
        let Self { disk, rng, clocks, process, portable, fuse: None, .. } = self else {
            return None;
        };
        let Process { machine, inputs: waiting, admitted, done, workers, .. } = process.as_mut()?;
        let machine = (*portable)?(&mut **machine);
        Some(Lent { machine, disk, rng, workers, clocks, began, waiting, admitted, done })
    }
}

impl Lent<'_> {
    fn burst(&mut self, at: Duration, inputs: Vec<Input>) {
        let (done, _) = self.workers.advance(at, |job| (job.run(self.disk), Duration::ZERO));
        let (now, count, mut actions) =
            (self.clocks.read(at, self.began), inputs.len(), Vec::new());
        let mut io = Io { now, disk: self.disk, rng: self.rng, actions: &mut actions };
        done.into_iter().chain(inputs).for_each(|input| self.machine.handle(input, &mut io));
        let wait = self.machine.poll(&mut io);
        self.workers.take_jobs(&mut actions, at);
        let jobs_at = self.workers.wake();
        self.done.push_back(Burst { at, inputs: count, actions, wait, jobs_at });
    }
}
