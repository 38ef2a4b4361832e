//! One simulated server: its clocks, its disk, and the process that runs on it.

use std::any::Any;
use std::collections::VecDeque;
use std::io::Error;

use lanternwire_machine::{
    Action, DiskChange, Duration, Input, Io, Machine, NodeId, Now, Rng, WatchedDisk,
};
use lanternwire_store::MemoryDisk;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::ahead::{Burst, Portable};
use crate::clocks::Clocks;
use crate::work::Used;
use crate::workers::Workers;

pub trait Hosted: Machine + Any {}
impl<M: Machine + Any> Hosted for M {}

pub type Open = Box<dyn FnMut(&mut Io) -> Result<Box<dyn Hosted>, String>>;

pub struct Server {
    pub id: Option<NodeId>,
    pub open: Open,
    pub process: Option<Process>,
    /// Counts starts and stops, so that what was sent to one process never reaches the next.
    pub life: u64,
    /// When its last process ended.
    pub stopped: Duration,
    pub wakes: Duration,
    pub disk: MemoryDisk,
    pub rng: Rng,
    /// Disk changes and actions so far, and the count at which the power fails.
    pub steps: u64,
    pub fuse: Option<u64>,
    /// What each sync takes, and what those of the last call took together.
    pub sync_time: Duration,
    pub stalled: Duration,
    /// The side of a partition that it is on.
    pub side: u32,
    /// Its host confirms no connection before this time.
    pub hidden_until: Duration,
    pub clocks: Clocks,
    pub is_crowd: bool,
    pub portable: Option<Portable>,
    pub used: Used,
}

pub struct Process {
    pub machine: Box<dyn Hosted>,
    pub inputs: Vec<Input>,
    pub workers: Workers,
    /// What it has done on another thread, oldest first.
    pub done: VecDeque<Burst>,
    pub paused_until: Duration,
    pub busy_until: Duration,
    /// The actions of a call that is still waiting for the disk.
    pub held: Vec<Action>,
    /// Who may connect, and whether there is an address to dial.
    pub admitted: FxHashMap<NodeId, bool>,
    /// The peers whose links' rates it is told.
    pub mates: Vec<NodeId>,
    pub credential: Option<lanternwire_machine::Bytes>,
    /// Who has dialled in, and in which life.
    pub dialled: FxHashSet<(NodeId, u64)>,
}

impl Server {
    pub fn new(id: Option<NodeId>, open: Open, rng: Rng) -> Self {
        Self {
            id,
            open,
            rng,
            process: None,
            life: 0,
            stopped: Duration::ZERO,
            wakes: Duration::MAX,
            disk: MemoryDisk::new(),
            steps: 0,
            fuse: None,
            sync_time: Duration::ZERO,
            stalled: Duration::ZERO,
            side: 0,
            hidden_until: Duration::ZERO,
            clocks: Clocks::default(),
            is_crowd: false,
            portable: None,
            used: Used::default(),
        }
    }

    pub fn lend<T>(&mut self, now: Now, work: impl FnOnce(&mut Io) -> T) -> (T, Vec<Action>) {
        let mut actions = Vec::new();
        let Self { disk, steps, fuse, rng, sync_time, stalled, .. } = self;
        *stalled = Duration::ZERO;
        let mut disk = WatchedDisk::new(disk, |_, change| {
            if fuse.is_some_and(|fuse| *steps >= fuse) {
                return Err(Error::other("the power has failed"));
            }
            *steps += 1;
            if !matches!(change, DiskChange::Write { .. } | DiskChange::Truncate) {
                *stalled += *sync_time;
            }
            Ok(())
        });
        let done = work(&mut Io { now, disk: &mut disk, rng, actions: &mut actions });
        (done, actions)
    }

    /// Runs the jobs that are due, and puts the news of those that are over ahead of other inputs.
    pub fn run_jobs(&mut self, at: Duration) {
        let Some(mut process) = self.process.take() else { return };
        let (done, held_up) = process
            .workers
            .advance(at, |job| (self.lend(Now::default(), |io| job.run(io.disk)).0, self.stalled));
        process.inputs.splice(..0, done);
        self.clocks.held_up += held_up;
        self.process = Some(process);
    }

    pub fn has_blown(&self) -> bool {
        self.fuse.is_some_and(|fuse| self.steps >= fuse)
    }
}
