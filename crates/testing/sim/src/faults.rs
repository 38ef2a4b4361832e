//! The faults that a node can't suffer from within: kills, power cuts, pauses and lost disks.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_machine::Duration;
use lanternwire_store::MemoryDisk;
use lanternwire_trial::{FaultKind, Node, Plan, Role, Step};
use rand::Rng as _;

use crate::{START_MS, Simulation};

/// A restart's power cut falls within this many disk changes and actions, or two rounds.
const FUSE_STEPS: u64 = 40;

pub struct Faults {
    steps: VecDeque<(Duration, Step, usize, Node)>,
    copies: BTreeMap<(usize, Node), MemoryDisk>,
    down: BTreeMap<Node, Down>,
}

/// A node that is down, or whose power is about to fail.
#[derive(Clone, Copy, Default)]
struct Down {
    /// The faults that still keep it down.
    holds: u32,
    since_ms: u64,
    /// For a drain, when its rest ends.
    back_ms: u64,
    /// Whether a finished drain is all that has befallen it.
    is_drained: bool,
}

impl Faults {
    pub fn new(plan: &Plan) -> Self {
        Self { steps: plan.steps().into(), copies: BTreeMap::new(), down: BTreeMap::new() }
    }

    /// When the next step is due, from time 0.
    pub fn next(&self) -> Option<Duration> {
        self.steps.front().map(|step| step.0)
    }
}

impl Simulation {
    /// Cuts a node's power after this many more disk changes and actions, and starts it again.
    /// The checker counts it as down in between.
    pub fn crash_after(&mut self, node: Node, steps: u64) {
        self.world.crash_after(self.nodes[&node], steps);
        let since_ms = self.now_ms();
        self.faults.down.entry(node).or_insert(Down { since_ms, ..Down::default() }).is_drained =
            false;
    }

    pub(crate) fn apply_faults(&mut self) {
        let Some(time) = self.time() else { return };
        while let Some((_, step, index, node)) = self.faults.steps.pop_front_if(|s| s.0 <= time) {
            self.apply(step, index, node);
        }
        self.stop_drained(time);
        self.rekey(time);
        let now_ms = self.now_ms();
        let round_ms = self.cast().plan.params.round_ms;
        for node in self.faults.down.keys().copied().collect::<Vec<_>>() {
            let (handle, down) = (self.nodes[&node], &self.faults.down[&node]);
            if self.world.is_up(handle) && now_ms >= down.since_ms + 2 * round_ms {
                self.world.crash(handle);
            }
            if !self.world.is_up(handle) && down.holds == 0 && now_ms >= down.back_ms {
                self.start(node);
            }
        }
    }

    fn apply(&mut self, step: Step, index: usize, node: Node) {
        let (cast, handle) = (self.stage.cast.clone(), self.nodes[&node]);
        let fault = &cast.plan.faults[index];
        if step == Step::Begin && (fault.kind.parts() || fault.kind == FaultKind::Freeze) {
            self.world.hide_host(handle, fault.end.map_or(Duration::MAX, |end| end - fault.start));
        }
        match (step, fault.kind) {
            (Step::CopyDisk, _) => {
                self.faults.copies.insert((index, node), self.world.disk(handle).clone());
            }
            (Step::Begin, kind) if kind.pauses() => {
                self.world.pause(handle, fault.end.unwrap_or(fault.start) - fault.start);
            }
            (_, FaultKind::Drain) => {}
            (Step::Begin, kind) if kind.stops() => {
                let steps = self.world.rng().random_range(0..FUSE_STEPS);
                self.crash_after(node, steps);
                if kind != FaultKind::Restart {
                    self.world.kill(handle);
                }
                if kind.loses_disk() {
                    let copy = self.faults.copies.remove(&(index, node));
                    *self.world.disk(handle) = copy.unwrap_or_default();
                    self.tap.borrow_mut().lost_disk(node);
                }
                self.faults.down.entry(node).or_default().holds += 1;
            }
            (Step::End, kind) if kind.stops() => {
                self.faults.down.entry(node).or_default().holds -= 1;
            }
            _ => {}
        }
    }

    /// A relay reads its drains from the plan, and its process ends once it has finished.
    fn stop_drained(&mut self, time: Duration) {
        let (cast, now_ms) = (self.stage.cast.clone(), self.now_ms());
        let begun =
            cast.plan.faults.iter().filter(|f| f.kind == FaultKind::Drain && f.start <= time);
        for fault in begun {
            for node in &fault.nodes {
                if self.world.status(self.nodes[node])[lanternwire_trial::DRAINED] == true {
                    self.world.kill(self.nodes[node]);
                    let rest = fault.end.unwrap_or(fault.start) - fault.start;
                    let down = Down { holds: 0, since_ms: now_ms, back_ms: 0, is_drained: true };
                    self.faults.down.entry(*node).or_insert(down).back_ms =
                        now_ms + rest.as_millis() as u64;
                }
            }
        }
    }

    fn start(&mut self, node: Node) {
        let (Down { since_ms, is_drained, .. }, now_ms) = (self.faults.down[&node], self.now_ms());
        // What a desk's loss excuses depends on the very moment at which its power failed.
        let stopped_ms = START_MS + self.world.stopped(self.nodes[&node]).as_millis() as u64;
        let since_ms = if node.role == Role::Desk { stopped_ms } else { since_ms };
        let kind = if is_drained { FaultKind::Drain } else { FaultKind::Restart };
        if let Err(error) = self.world.start(self.nodes[&node]) {
            // A server may refuse to start on a full or failing disk. Its supervisor tries again.
            let time = self.time().unwrap_or_default();
            let mut faults = self.stage.cast.plan.faults_of(node);
            if faults.any(|fault| fault.kind.fails_disk() && fault.covers(time)) {
                return;
            }
            self.broken.push(format!("{node} can't start again: {error}"));
        }
        self.faults.down.remove(&node);
        let outage = |record: &mut lanternwire_trial::Record| {
            record.outage(node, kind, since_ms, Some(now_ms));
        };
        self.stage.recorder.with(outage);
        self.tap.borrow_mut().restarted(node, self.world.elapsed());
        self.question_relays();
    }
}
