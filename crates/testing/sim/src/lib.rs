//! The deterministic simulator: whole scenarios on the shipped state machines, with the lab's own
//! load, adversaries and checker. See `docs/development/simulator.md`.

mod draw;
mod faults;
mod kept_out;
mod rekey;
mod seeds;
mod stragglers;
mod tap;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use lanternwire_machine::{Duration, Machine, Wall};
use lanternwire_protocol::{HOPS, Round, Schedule};
use lanternwire_trial::{
    BadScenario, CUT_SHORT, Cast, Conductor, Cue, Node, Phase, Plan, Recorder, Report, Role, Run,
    Scenario, Stage,
};
use lanternwire_world::{Fate, Handle, Limits, Passing, Place, World};
use rand::Rng as _;

pub use draw::{FIRST_WITH_GATEWAYS, FIRST_WITH_SITES, draw};
pub use seeds::{Failure, run_seeds, threads};

use faults::Faults;
use kept_out::Seats;
use tap::Tap;

/// When every simulated network is founded, in milliseconds since 1970.
const START_MS: u64 = 1_800_000_000_000;
/// Authorities and phones start this many rounds after the rest, so that epoch 1 places every relay.
const ASSEMBLY_ROUNDS: u64 = 6;
/// Faults and the conductor are looked at this many times a round.
const LOOKS_A_ROUND: u32 = 8;
/// The record is thinned once in this many rounds.
const TIDYING_ROUNDS: u64 = 256;
/// Trails are most of a long run's memory, and five relays keep much the same of each. They are made
/// to share it once in this many rounds.
const PACKING_ROUNDS: u64 = 16;
/// In a network of this many relays, a round has only that many ticks. Inputs then come in bursts,
/// and a trip takes about as long as on real machines.
const LARGE_RELAYS: u32 = 200;
const LARGE_TICKS: u32 = 100;

pub type Driven = Box<dyn Machine + Send>;

/// One scenario, running.
pub struct Simulation {
    pub world: World,
    pub stage: Stage,
    nodes: BTreeMap<Node, Handle<Driven>>,
    conductor: Conductor,
    phase: Phase,
    faults: Faults,
    /// The round from which the nodes' use is not yet on record.
    metered: Round,
    tap: Rc<RefCell<Tap>>,
    /// What went wrong that the checker's record doesn't show.
    broken: Vec<String>,
    allows_untimely: bool,
    seats: Option<Seats>,
}

impl Simulation {
    /// Founds the network and starts every node.
    pub fn new(scenario: Scenario) -> Result<Self, BadScenario> {
        let plan = Plan::new(scenario)?;
        let cast = Cast::named(plan, START_MS).expect("a plan's genesis is valid");
        let (cast, cue, recorder) = (Arc::new(cast), Cue::default(), Recorder::default());
        let early = cast.plan.nodes().filter(|node| !node.role.starts_late());
        let witnesses = early.enumerate().filter(|(_, node)| node.role == Role::Witness);
        let witnesses = witnesses.map(|(place, _)| lanternwire_world::Node(place).origin());
        let witnesses = Arc::new(witnesses.collect());
        let mut simulation = Self {
            world: world(&cast.plan),
            metered: Round(0),
            nodes: BTreeMap::new(),
            conductor: Conductor::default(),
            phase: Phase::Starting,
            faults: Faults::new(&cast.plan),
            tap: Rc::new(RefCell::new(Tap::new(cast.clone()))),
            broken: Vec::new(),
            allows_untimely: false,
            seats: Seats::at_risk(&cast),
            stage: Stage { cast: cast.clone(), cue, recorder, witnesses },
        };
        simulation.watch(|_| Fate::Pass);
        let plan = &cast.plan;
        plan.nodes().filter(|node| !node.role.starts_late()).for_each(|one| simulation.add(one));
        simulation.world.run_for(plan.params.rounds(ASSEMBLY_ROUNDS));
        plan.nodes().filter(|node| node.role.starts_late()).for_each(|one| simulation.add(one));
        Ok(simulation)
    }

    /// # Panics
    /// If the text is not a valid scenario.
    pub fn of(scenario: &str) -> Self {
        Scenario::parse(scenario).and_then(Self::new).expect("the scenario is valid")
    }

    /// Ends the run at most this long after its load, whatever is left undone. Call it first.
    pub fn settle_within(&mut self, limit: Duration) {
        self.conductor = Conductor::with_limit(Some(limit.as_millis() as u64));
    }

    /// Lets an overloaded run pass though it blames links that were not timely. Without this, it
    /// fails for any blame on a link whose honest ends had no outage.
    pub fn allow_untimely(&mut self) {
        self.allows_untimely = true;
    }

    /// Spreads the nodes' work over rayon's threads, which changes no result.
    pub fn use_threads(&mut self) {
        self.nodes.values().for_each(|handle| self.world.run_apart(*handle));
    }

    fn add(&mut self, node: Node) {
        let stage = self.stage.clone();
        let link_port = || Some(stage.cast.endpoint(node)?.peers.clone());
        let place =
            Place { id: stage.cast.id(node), public: stage.cast.public(node).or_else(link_port) };
        let handle = self.world.add(place, move |io| stage.open_afflicted(node, io));
        let plan = &self.stage.cast.plan;
        if plan.scenario.limits.is_some() {
            self.world.set_line(handle, plan.line(node));
            self.world.set_site(handle, plan.site(node));
        }
        if plan.is_crowd(node) {
            self.world.set_crowd(handle);
        }
        self.tap.borrow_mut().name(handle.into(), node);
        self.nodes.insert(node, handle);
    }

    pub fn cast(&self) -> &Cast {
        &self.stage.cast
    }

    /// A node as the world knows it.
    pub fn node(&self, node: Node) -> Handle<Driven> {
        self.nodes[&node]
    }

    /// Lets a test see, lose or delay each message, after the simulator's own checks.
    pub fn watch(&mut self, mut watcher: impl FnMut(&Passing) -> Fate + 'static) {
        let tap = self.tap.clone();
        self.world.watch(move |passing| {
            tap.borrow_mut().see(passing);
            watcher(passing)
        });
    }

    /// The true wall clock, in milliseconds since 1970.
    pub fn now_ms(&self) -> u64 {
        START_MS + self.world.elapsed().as_millis() as u64
    }

    /// The time since time 0, once that has come.
    pub fn time(&self) -> Option<Duration> {
        self.stage.cue.time(Wall(Duration::from_millis(self.now_ms())))
    }

    /// Runs for a fraction of a round. Returns whether the run goes on.
    pub fn step(&mut self) -> bool {
        let params = self.cast().plan.params;
        let look = params.round() / LOOKS_A_ROUND;
        let next_fault =
            self.faults.next().zip(self.time()).map(|(at, now)| at.saturating_sub(now));
        self.world.run_for(next_fault.unwrap_or(look).clamp(Duration::from_millis(1), look));
        self.meter();
        self.apply_faults();
        self.question_relays();
        let (stage, now_ms) = (&self.stage, self.now_ms());
        self.phase = stage.recorder.with(|record| self.conductor.step(&stage.cast, record, now_ms));
        if let Some(zero_ms) = self.conductor.zero_ms() {
            stage.cue.start_at(Wall(Duration::from_millis(zero_ms)));
        }
        if self.phase >= Phase::Closing {
            stage.cue.close();
        }
        self.watch_seats();
        let never_began = self.phase == Phase::Starting
            && self.world.elapsed() > params.rounds(40 + 2 * params.epoch_rounds);
        self.phase != Phase::Over && !never_began
    }

    /// Records what each node has used in a round, under the second in which that began.
    fn meter(&mut self) {
        let round = self.cast().round_at(self.now_ms());
        let last = std::mem::replace(&mut self.metered, round);
        if last == round {
            return;
        }
        if round.0.is_multiple_of(PACKING_ROUNDS) {
            let pieces = &mut Default::default();
            self.nodes.values().for_each(|node| self.world.disk(*node).pack("trail", pieces));
        }
        let second = self.cast().start_of(last) / 1000;
        self.stage.recorder.with(|record| {
            for (node, handle) in &self.nodes {
                let (used, usage) = (
                    self.world.take_used(*handle),
                    record.usage.entry((*node, second)).or_default(),
                );
                usage.cpu_us += used.computing.as_micros() as u64;
                usage.bytes_sent += used.bytes_sent;
                usage.dropped += used.dropped;
            }
            if round.0.is_multiple_of(TIDYING_ROUNDS) {
                let quick_ms = self.stage.cast.plan.params.round_ms / 8;
                record.forget_quick_slices(round - Schedule::RECENT_ROUNDS, quick_ms);
            }
        });
    }

    /// Runs until this long after time 0.
    ///
    /// # Panics
    /// If the run ends first.
    pub fn run_to(&mut self, time: Duration) {
        while self.time().is_none_or(|now| now < time) {
            assert!(self.step(), "the run ended before {time:?}");
        }
    }

    /// Runs to the end, and checks the record against the promises.
    pub fn finish(&mut self) -> Report {
        while self.step() {}
        let stragglers = self.stragglers();
        // A relay may have started again in the run's last moment.
        for _ in 0..Schedule::DELIVERY_ROUNDS {
            if !self.tap.borrow().findings().is_empty() {
                self.question_relays();
                self.world.run_for(self.cast().plan.params.round());
            }
        }
        let mut report = self.read(|run| run.check());
        self.excuse_kept_out(&mut report);
        if self.phase == Phase::Starting {
            report.broken.push("no epoch with cascades began".to_owned());
        }
        report.notes.extend(self.conductor.is_cut_short().then(|| CUT_SHORT.to_owned()));
        if !self.allows_untimely {
            report.broken.append(&mut report.untimely);
        }
        report.broken.extend(stragglers);
        report.broken.append(&mut self.broken);
        report.broken.extend(self.tap.borrow().findings());
        report.broken.extend(self.progress(&report));
        report
    }

    /// Reads the record as it stands.
    pub fn read<T>(&self, read: impl FnOnce(&Run) -> T) -> T {
        let zero_ms = self.conductor.zero_ms().unwrap_or(START_MS);
        self.stage.recorder.with(|record| read(&Run::new(self.cast(), record, zero_ms)))
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    /// With every fault healed but gateways', what was sent must arrive, unless expulsions have left no cascade.
    fn progress(&self, report: &Report) -> Option<String> {
        let plan = &self.cast().plan;
        let share = report.messages.messages_arrived_share;
        let healed = !plan.nodes().any(|node| node.role != Role::Gateway && plan.stays_dead(node));
        let left = plan.count(Role::Relay) as usize - report.sanctions.expelled.len();
        (healed && left >= HOPS && share < 0.99)
            .then(|| format!("too few messages arrived after healing: {share:.3}"))
    }
}

fn world(plan: &Plan) -> World {
    let (seed, params) = (plan.scenario.seed, plan.params);
    if let Some(limits) = plan.scenario.limits {
        let round_trip = plan.least_round_trip();
        let connection_bytes = limits.connection_bytes as usize;
        return World::with_limits(seed, START_MS, Limits { params, round_trip, connection_bytes });
    }
    let mut world = World::new(seed, START_MS);
    let slowest = params.round() / plan.rng("delay").random_range(30..200);
    let given = plan.scenario.delay_ms.map(|ends| ends.map(|ms| Duration::from_millis(ms.into())));
    let [least, most] = given.unwrap_or([slowest / 4, slowest]);
    world.set_delay(least..=most);
    if given.is_none() && plan.count(Role::Relay) >= LARGE_RELAYS {
        world.set_tick(params.round() / LARGE_TICKS);
    }
    world
}
