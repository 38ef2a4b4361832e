//! One simulated server: its clocks, its disk, and the process that runs on it.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Error;

use lanternwire_machine::{
    Action, Awake, Duration, Input, Io, Machine, NodeId, Now, Rng, Steady, Wall, WatchedDisk,
};
use lanternwire_store::MemoryDisk;

use crate::work::{Portable, Used};

pub trait Hosted: Machine + Any {}
impl<M: Machine + Any> Hosted for M {}

pub type Open = Box<dyn FnMut(&mut Io) -> Result<Box<dyn Hosted>, String>>;

pub struct Server {
    pub id: Option<NodeId>,
    pub open: Open,
    pub process: Option<Process>,
    /// Counts starts and stops, so that what was sent to one process never reaches the next.
    pub life: u64,
    pub wakes: Duration,
    pub disk: MemoryDisk,
    pub rng: Rng,
    /// Disk changes and actions so far, and the count at which the power fails.
    pub steps: u64,
    pub fuse: Option<u64>,
    /// The side of a partition that it is on.
    pub side: u32,
    pub ppm: i64,
    pub skew_ms: i64,
    /// Its monotonic clock, and the true time at which that was read.
    ticked: (Duration, Duration),
    /// Its monotonic clock when the process started, and the time since spent paused.
    pub started: Duration,
    pub paused: Duration,
    pub is_crowd: bool,
    pub portable: Option<Portable>,
    pub used: Used,
}

pub struct Process {
    pub machine: Box<dyn Hosted>,
    pub inputs: Vec<Input>,
    pub paused_until: Duration,
    pub busy_until: Duration,
    /// Who may connect, and whether there is an address to dial.
    pub admitted: BTreeMap<NodeId, bool>,
    /// Who has dialled in, and in which life.
    pub dialled: BTreeSet<(NodeId, u64)>,
}

impl Server {
    pub fn new(id: Option<NodeId>, open: Open, rng: Rng) -> Self {
        Self {
            id,
            open,
            rng,
            process: None,
            life: 0,
            wakes: Duration::MAX,
            disk: MemoryDisk::new(),
            steps: 0,
            fuse: None,
            side: 0,
            ppm: 0,
            skew_ms: 0,
            ticked: Default::default(),
            started: Duration::ZERO,
            paused: Duration::ZERO,
            is_crowd: false,
            portable: None,
            used: Used::default(),
        }
    }

    /// Brings its monotonic clock up to the true time `now`.
    pub fn tick(&mut self, now: Duration) -> Duration {
        let (clock, read) = self.ticked;
        self.ticked = (clock + scale(now - read, MILLION + self.ppm, MILLION), now);
        self.ticked.0
    }

    pub fn read_clocks(&mut self, now: Duration, began: Duration) -> Now {
        let clock = self.tick(now);
        let (steady, skew) =
            (clock - self.started, Duration::from_millis(self.skew_ms.unsigned_abs()));
        let wall = began + clock;
        Now {
            steady: Steady(steady),
            awake: Awake(steady.saturating_sub(self.paused)),
            wall: Wall(if self.skew_ms < 0 { wall.saturating_sub(skew) } else { wall + skew }),
        }
    }

    pub fn in_true_time(&self, own: Duration) -> Duration {
        scale(own, MILLION, MILLION + self.ppm)
    }

    pub fn lend<T>(&mut self, now: Now, work: impl FnOnce(&mut Io) -> T) -> (T, Vec<Action>) {
        let mut actions = Vec::new();
        let Self { disk, steps, fuse, rng, .. } = self;
        let mut disk = WatchedDisk::new(disk, |_, _| {
            if fuse.is_some_and(|fuse| *steps >= fuse) {
                return Err(Error::other("the power has failed"));
            }
            *steps += 1;
            Ok(())
        });
        let done = work(&mut Io { now, disk: &mut disk, rng, actions: &mut actions });
        (done, actions)
    }

    /// The waiting inputs and then a poll, as a job for any thread. The node is up and portable.
    pub fn burst(
        &mut self,
        now: Duration,
        began: Duration,
    ) -> impl FnOnce() -> (Duration, Vec<Action>) + Send {
        let now = self.read_clocks(now, began);
        self.wakes = Duration::MAX;
        let Self { disk, rng, process: Some(process), portable: Some(portable), .. } = self else {
            unreachable!("the caller has checked");
        };
        let (inputs, machine) =
            (std::mem::take(&mut process.inputs), portable(&mut *process.machine));
        move || {
            let mut actions = Vec::new();
            let mut io = Io { now, disk, rng, actions: &mut actions };
            inputs.into_iter().for_each(|input| machine.handle(input, &mut io));
            (machine.poll(&mut io), actions)
        }
    }

    pub fn has_blown(&self) -> bool {
        self.fuse.is_some_and(|fuse| self.steps >= fuse)
    }
}

const MILLION: i64 = 1_000_000;

fn scale(time: Duration, by: i64, over: i64) -> Duration {
    let nanos = time.as_nanos() * u128::from(by.unsigned_abs()) / u128::from(over.unsigned_abs());
    Duration::from_nanos(u64::try_from(nanos).expect("a world lasts under 49 days"))
}
