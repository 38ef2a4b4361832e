//! Draws which honest nodes each fault falls on, and when it ends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanternwire_crypto::Rng;
use rand::Rng as _;
use rand::seq::SliceRandom as _;

use crate::{BadScenario, FaultBlock, FaultKind, FaultRole, Node, Plan, REPLICAS, Role};

const MAX_FAULTS: usize = 20_000;

/// One occurrence of a fault.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub kind: FaultKind,
    pub nodes: BTreeSet<Node>,
    pub start: Duration,
    /// Never later than the scenario's duration. Only a kill, a blocked port or a clock's
    /// fault may have no end.
    pub end: Option<Duration>,
    /// For an old disk, when its copy is taken.
    pub copied: Option<Duration>,
    /// Whether it falls on all that a provider hosts.
    pub is_of_provider: bool,
    pub ms: f64,
    pub ppm: f64,
}

/// One moment of a fault, for one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    CopyDisk,
    Begin,
    End,
}

impl Plan {
    /// Every step in order, with its time, its index in [`Plan::faults`] and its node.
    pub fn steps(&self) -> Vec<(Duration, Step, usize, Node)> {
        let mut steps = Vec::new();
        for (index, fault) in self.faults.iter().enumerate() {
            let times = [fault.copied, Some(fault.start), fault.end];
            for (time, step) in times.into_iter().zip([Step::CopyDisk, Step::Begin, Step::End]) {
                steps.extend(
                    fault.nodes.iter().filter_map(|node| Some((time?, step, index, *node))),
                );
            }
        }
        steps.sort();
        steps
    }
}

impl Fault {
    pub fn covers(&self, time: Duration) -> bool {
        self.start <= time && self.end.is_none_or(|end| time < end)
    }
}

impl FaultKind {
    /// Whether its nodes are cut off from the rest, as one group.
    pub fn parts(self) -> bool {
        matches!(self, Self::Partition | Self::Blackout)
    }

    pub fn pauses(self) -> bool {
        matches!(self, Self::Pause | Self::Freeze)
    }

    /// Whether the fault ends the node's process.
    pub fn stops(self) -> bool {
        matches!(self, Self::Kill | Self::Restart | Self::Drain | Self::Restore)
            || self.loses_disk()
    }

    pub fn loses_disk(self) -> bool {
        matches!(self, Self::WipeDisk | Self::OldDisk)
    }

    /// Whether disk calls fail under a running process. One that is starting may refuse to.
    pub fn fails_disk(self) -> bool {
        matches!(self, Self::FullDisk | Self::SyncFails | Self::FlakyDisk)
    }

    pub fn is_of_clock(self) -> bool {
        matches!(self, Self::ClockSkew | Self::ClockDrift)
    }
}

pub(crate) fn draw(plan: &Plan) -> Result<Vec<Fault>, BadScenario> {
    let blocks = &plan.scenario.faults;
    let mut starts: Vec<_> = (blocks.iter().enumerate())
        .flat_map(|(index, block)| starts(block, plan.duration()).map(move |at| (at, index)))
        .take(MAX_FAULTS + 1)
        .collect();
    if starts.len() > MAX_FAULTS {
        let cause = format!("the faults occur over {MAX_FAULTS} times; raise their `every_s`");
        return Err(BadScenario::Conflict(cause));
    }
    starts.sort();
    let mut rng = plan.rng("faults");
    let mut turns = vec![BTreeMap::new(); blocks.len()];
    let mut faults = Vec::new();
    for (start, index) in starts {
        let block = &blocks[index];
        let nodes = victims(plan, block, start, &faults, &mut turns[index], &mut rng);
        let age = start.min(plan.params.rounds(plan.params.epoch_rounds));
        let copied = start - age.mul_f64(rng.random_range(0.3..1.0));
        faults.push(Fault {
            kind: block.kind,
            nodes,
            start,
            end: end(block, start, plan.duration()),
            copied: (block.kind == FaultKind::OldDisk).then_some(copied),
            is_of_provider: block.provider.is_some(),
            ms: block.ms.unwrap_or(0.0),
            ppm: block.ppm.unwrap_or(0.0),
        });
    }
    faults.extend(faults.iter().flat_map(swaps).collect::<Vec<_>>());
    revive_readers(plan, &mut faults);
    Ok(faults)
}

/// A spell on an empty disk begins as a wipe does, and ends with the disk of that moment.
fn swaps(fault: &Fault) -> Vec<Fault> {
    let Some(end) = fault.end.filter(|_| fault.kind == FaultKind::OldDiskAfterEmpty) else {
        return Vec::new();
    };
    let swap = |kind, at, copied| Fault { kind, start: at, end: Some(at), copied, ..fault.clone() };
    vec![
        swap(FaultKind::WipeDisk, fault.start, None),
        swap(FaultKind::OldDisk, end, Some(fault.start)),
    ]
}

fn starts(block: &FaultBlock, duration: Duration) -> impl Iterator<Item = Duration> {
    let every = block.every_s.map(Duration::from_secs_f64);
    std::iter::successors(Some(Duration::from_secs_f64(block.at_s)), move |at| Some(*at + every?))
        .take_while(move |at| *at < duration)
}

fn end(block: &FaultBlock, start: Duration, duration: Duration) -> Option<Duration> {
    let given = block.for_s.map(Duration::from_secs_f64);
    let length = match block.kind {
        FaultKind::Kill | FaultKind::ClockSkew | FaultKind::ClockDrift => given?,
        FaultKind::BlockPublicPort => given?,
        FaultKind::OldDiskAfterEmpty => given.unwrap_or(duration),
        kind if kind.fails_disk() || kind.pauses() || kind.parts() => {
            let in_ms = block.ms.map(|ms| Duration::from_secs_f64(ms.abs() / 1000.0));
            given.or(in_ms).unwrap_or(duration)
        }
        _ => given.unwrap_or_default(),
    };
    Some(duration.min(start + length))
}

/// Draws at random, but prefers nodes on which the fault will have an effect of its own.
fn victims(
    plan: &Plan,
    block: &FaultBlock,
    start: Duration,
    earlier: &[Fault],
    turns: &mut BTreeMap<Node, u32>,
    rng: &mut Rng,
) -> BTreeSet<Node> {
    if let Some(name) = &block.provider {
        let is_hosted = |node: &Node| plan.provider(*node).is_some_and(|one| one.name == *name);
        return plan.nodes().filter(is_hosted).collect();
    }
    let masks = |fault: &&Fault| {
        let both_real = !fault.kind.is_of_clock() && !block.kind.is_of_clock();
        fault.covers(start) && (both_real || fault.kind == block.kind)
    };
    let taken: BTreeSet<_> = earlier.iter().filter(masks).flat_map(|fault| &fault.nodes).collect();
    let mut order = shuffled(plan, block, rng);
    order.sort_by_key(|node| (taken.contains(node), turns.get(node).filter(|_| block.in_turn)));
    order.truncate(block.count.unwrap_or(0) as usize);
    order.iter().for_each(|node| *turns.entry(*node).or_default() += 1);
    let seats = order.iter().filter(|node| node.role == Role::Authority);
    seats.map(|seat| Role::Witness.node(seat.index)).chain(order.iter().copied()).collect()
}

/// The honest nodes that a block may hit, with its roles evenly spread through the order.
fn shuffled(plan: &Plan, block: &FaultBlock, rng: &mut Rng) -> Vec<Node> {
    let roles: &[Role] = match block.role {
        Some(FaultRole::Relay) => &[Role::Relay],
        Some(FaultRole::Authority) => &[Role::Authority],
        Some(FaultRole::Mailbox) => &[Role::Mailbox],
        Some(FaultRole::Newsroom) => &[Role::Desk],
        Some(FaultRole::Any) => &[Role::Relay, Role::Authority, Role::Mailbox, Role::Desk],
        Some(FaultRole::Gateway) => &[plan.gateway_role()],
        None => &[],
    };
    let mut placed = Vec::new();
    for role in roles {
        let mut nodes: Vec<_> = plan.nodes_of(*role).filter(|node| plan.is_honest(*node)).collect();
        if block.role == Some(FaultRole::Gateway) {
            nodes.retain(|node| plan.hostile_gateway(*node).is_none());
        }
        nodes.shuffle(rng);
        if *role == Role::Mailbox && block.kind.loses_disk() {
            // A write is on two disks, so nothing could survive the loss of two at one moment.
            let mut drawn = BTreeMap::<u32, u32>::new();
            nodes.sort_by_cached_key(|node| {
                *drawn.entry(node.index / REPLICAS).and_modify(|count| *count += 1).or_default()
            });
        }
        if *role == Role::Mailbox && block.kind == FaultKind::OldDiskAfterEmpty {
            // No disk is lost for good, so it takes whole newsrooms.
            let first = nodes.first().map(|node| node.index / REPLICAS);
            nodes.sort_by_key(|node| (Some(node.index / REPLICAS) != first, node.index / REPLICAS));
        }
        let (offset, count) = (rng.random::<f64>(), nodes.len() as f64);
        placed.extend((0..).zip(nodes).map(|(at, node)| ((f64::from(at) + offset) / count, node)));
    }
    placed.sort_by(|a, b| a.0.total_cmp(&b.0));
    placed.into_iter().map(|(_, node)| node).collect()
}

/// Confirmed messages can be looked for only through a desk and two replicas, so those that were
/// killed for good come back, with their disks, when the run settles.
fn revive_readers(plan: &Plan, faults: &mut Vec<Fault>) {
    let for_good = |fault: &Fault| fault.kind == FaultKind::Kill && fault.end.is_none();
    let dead: BTreeSet<_> =
        faults.iter().filter(|fault| for_good(fault)).flat_map(|one| one.nodes.clone()).collect();
    let needed = |node: &Node| {
        let siblings = dead.iter().filter(|other| {
            other.role == Role::Mailbox && other.index / REPLICAS == node.index / REPLICAS
        });
        node.role == Role::Desk || node.role == Role::Mailbox && siblings.count() > 1
    };
    let mut revived = Vec::new();
    for fault in faults.iter_mut().filter(|fault| for_good(fault)) {
        let nodes = fault.nodes.extract_if(.., needed).collect();
        revived.push(Fault { nodes, end: Some(plan.duration()), ..fault.clone() });
    }
    faults.extend(revived);
    faults.retain(|fault| !fault.nodes.is_empty());
    faults.sort_by_key(|fault| fault.start);
}
