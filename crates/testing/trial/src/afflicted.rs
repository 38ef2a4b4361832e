//! The faults that need no help from outside a process: partitions, blocked ports, full or
//! failing disks, and wrong clocks.
//!
//! The driver's wall clock is taken as true. Kills, pauses and lost disks are the driver's job.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lanternwire_machine::{
    Action, Address, Disk, DiskChange, Input, Io, Machine, NodeId, Now, WatchedDisk, lock,
};
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::Message;
use lanternwire_world::{Cache, Flaky, Odds};

use crate::{Cast, Cue, Fault, FaultKind, Node, Role};

/// The share of its calls that a flaky disk fails. Most tasks take several, so some get through.
const FLAKINESS: f64 = 0.05;

/// A machine that suffers its share of a plan's faults.
pub struct Afflicted<M> {
    inner: M,
    afflictions: Afflictions,
    /// What has come during a blackout's last round.
    unread: Vec<Input>,
}

/// One node's faults, since one of its starts.
pub struct Afflictions {
    cue: Cue,
    round: Duration,
    /// Each with the ids of the nodes that it falls on.
    faults: Vec<(Fault, BTreeSet<NodeId>)>,
    /// At a witness: each fault that cuts hosts off, with their link ports. Their kernels would take its probes.
    hidden: Vec<(Fault, Vec<Address>)>,
    /// The drift from before this start, which a monotonic clock doesn't remember.
    drift_at_start: f64,
    /// The same, of the time for which the clocks have stood still.
    frozen_at_start: Duration,
    cache: Arc<Mutex<Cache>>,
    is_replica: bool,
    /// What it has sent during a blackout's last round.
    unsent: Mutex<Vec<Action>>,
}

impl Afflictions {
    pub fn new(cast: &Cast, node: Node, cue: Cue, now: Now) -> Self {
        let group = |fault: &Fault| fault.nodes.iter().flat_map(|node| cast.ids(*node)).collect();
        let faults = cast
            .plan
            .faults_of(node)
            .filter(|fault| !fault.kind.stops() && fault.kind != FaultKind::Pause)
            .map(|fault| (fault.clone(), group(fault)))
            .collect();
        let port = |node: &Node| Some(cast.endpoint(*node)?.peers.clone());
        let hidden = (cast.plan.faults.iter())
            .filter(|fault| node.role == Role::Witness && fault.kind == FaultKind::Blackout)
            .map(|fault| (fault.clone(), fault.nodes.iter().filter_map(port).collect()))
            .collect();
        let cache = Cache::new(cast.plan.rng(&format!("disk of {node} at {:?}", now.wall)));
        let mut new = Self {
            cue,
            round: cast.plan.params.round(),
            faults,
            hidden,
            drift_at_start: 0.0,
            frozen_at_start: Duration::ZERO,
            cache: Arc::new(cache.into()),
            unsent: Mutex::default(),
            is_replica: node.role == Role::Mailbox,
        };
        (new.drift_at_start, new.frozen_at_start) = (new.drift(now), new.frozen(now));
        new
    }

    pub fn is_empty(&self) -> bool {
        self.faults.is_empty() && self.hidden.is_empty()
    }

    pub fn on<M>(self, inner: M) -> Afflicted<M> {
        Afflicted { inner, afflictions: self, unread: Vec::new() }
    }

    /// Makes a call with the clocks, disk and links as the faults leave them.
    pub fn during<T>(&self, io: &mut Io, call: impl FnOnce(&mut Io) -> T) -> T {
        let suffers = |kind| self.active(kind, io.now).next().is_some();
        let full = suffers(FaultKind::FullDisk);
        let other_calls = if suffers(FaultKind::FlakyDisk) { FLAKINESS } else { 0.0 };
        let sync = if suffers(FaultKind::SyncFails) { 1.0 } else { other_calls };
        lock(&self.cache).odds = Odds { sync, other_calls };
        let is_waiting = self.is_blackout_ending(io.now);
        let mut actions =
            if is_waiting { Vec::new() } else { std::mem::take(&mut *lock(&self.unsent)) };
        let now = self.clocks(io.now);
        let result = on_faulty_disk(io.disk, self.cache.clone(), full, |disk| {
            call(&mut Io { now, disk, rng: io.rng, actions: &mut actions })
        });
        let waits = |action: &mut Action| {
            is_waiting
                && matches!(action, Action::Send { to, .. } if !self.reaches(Some(*to), io.now))
        };
        lock(&self.unsent).extend(actions.extract_if(.., waits));
        actions.retain(|action| match action {
            Action::Send { to, .. } => self.reaches(Some(*to), io.now),
            Action::Respond { .. } => self.is_open_to_public(io.now),
            Action::Call { .. } => self.reaches(None, io.now),
            Action::Probe { to, .. } => self.reaches(None, io.now) && !self.is_hidden(to, io.now),
            Action::Admit(_)
            | Action::Reserve(_)
            | Action::Expect { .. }
            | Action::Identify(_)
            | Action::Credential(_)
            | Action::HangUp(_)
            | Action::EndSession(_)
            | Action::LeastLine(_)
            | Action::LargestBatch(_)
            | Action::Job(_) => true,
        });
        io.actions.extend(actions.into_iter().map(|action| {
            let Action::Job(job) = action else { return action };
            let cache = self.cache.clone();
            Action::Job(
                job.within(move |job, disk| {
                    on_faulty_disk(disk, cache, full, |disk| job.run(disk))
                }),
            )
        }));
        result
    }

    fn active(
        &self,
        kind: FaultKind,
        now: Now,
    ) -> impl Iterator<Item = &(Fault, BTreeSet<NodeId>)> {
        let time = self.cue.time(now.wall);
        let in_force = move |fault: &Fault| time.is_some_and(|time| fault.covers(time));
        self.faults.iter().filter(move |(fault, _)| fault.kind == kind && in_force(fault))
    }

    /// Whether a server, or else the public, is on this side of every partition.
    fn reaches(&self, other: Option<NodeId>, now: Now) -> bool {
        (self.active(FaultKind::Partition, now).chain(self.active(FaultKind::Blackout, now)))
            .all(|(_, group)| other.is_some_and(|id| group.contains(&id)))
    }

    fn is_hidden(&self, port: &Address, now: Now) -> bool {
        let time = self.cue.time(now.wall);
        let in_force = |fault: &Fault| time.is_some_and(|time| fault.covers(time));
        self.hidden.iter().any(|(fault, ports)| in_force(fault) && ports.contains(port))
    }

    /// A driver keeps a message for a round, while its connection is down.
    fn is_blackout_ending(&self, now: Now) -> bool {
        self.active(FaultKind::Blackout, now).any(|(fault, _)| {
            self.cue.time(now.wall).is_some_and(|time| !fault.covers(time + self.round))
        })
    }

    /// A replica gets no slices while it runs on a disk that will be thrown away, since no tip
    /// could survive that.
    fn withholds(&self, message: &[u8], now: Now) -> bool {
        self.is_replica
            && self.active(FaultKind::OldDiskAfterEmpty, now).next().is_some()
            && matches!(codec::decode(message), Ok(Message::Slice(_)))
    }

    fn is_open_to_public(&self, now: Now) -> bool {
        self.reaches(None, now) && self.active(FaultKind::BlockPublicPort, now).next().is_none()
    }

    /// The seconds that drift has added so far.
    fn drift(&self, now: Now) -> f64 {
        let time = self.cue.time(now.wall).unwrap_or_default();
        let added = |(fault, _): &(Fault, _)| lasted(fault, time).as_secs_f64() * fault.ppm / 1e6;
        self.faults.iter().filter(|one| one.0.kind == FaultKind::ClockDrift).map(added).sum()
    }

    /// For how long the clocks have stood still so far.
    fn frozen(&self, now: Now) -> Duration {
        let time = self.cue.time(now.wall).unwrap_or_default();
        let mut freezes =
            Vec::from_iter(self.faults.iter().filter(|one| one.0.kind == FaultKind::Freeze));
        freezes.sort_by_key(|one| one.0.start);
        let (mut all, mut counted) = (Duration::ZERO, Duration::ZERO);
        for (fault, _) in freezes {
            let end = fault.start + lasted(fault, time);
            all += end.saturating_sub(fault.start.max(counted));
            counted = counted.max(end);
        }
        all
    }

    fn clocks(&self, mut now: Now) -> Now {
        let (drift, frozen) = (self.drift(now), self.frozen(now));
        let skew: f64 = self.active(FaultKind::ClockSkew, now).map(|one| one.0.ms / 1000.0).sum();
        now.steady.0 = shifted(now.steady.0, drift - self.drift_at_start);
        now.awake.0 = shifted(now.awake.0, drift - self.drift_at_start);
        now.wall.0 = shifted(now.wall.0, drift + skew).saturating_sub(frozen);
        // The driver has stopped the awake clock already.
        now.steady.0 = (now.steady.0 + self.frozen_at_start).saturating_sub(frozen);
        now
    }
}

/// For how long a fault has been in force by this time.
fn lasted(fault: &Fault, time: Duration) -> Duration {
    fault.end.map_or(time, |end| end.min(time)).saturating_sub(fault.start)
}

fn on_faulty_disk<T>(
    disk: &mut dyn Disk,
    cache: Arc<Mutex<Cache>>,
    is_full: bool,
    work: impl FnOnce(&mut dyn Disk) -> T,
) -> T {
    work(&mut WatchedDisk::new(&mut Flaky { disk, cache }, |_, change| match change {
        DiskChange::Write { .. } if is_full => Err(ErrorKind::StorageFull.into()),
        _ => Ok(()),
    }))
}

fn shifted(reading: Duration, seconds: f64) -> Duration {
    let by = Duration::from_secs_f64(seconds.abs());
    if seconds < 0.0 { reading.saturating_sub(by) } else { reading + by }
}

impl<M: Machine> Afflicted<M> {
    fn read_burst(&mut self, io: &mut Io) {
        if !self.unread.is_empty() && !self.afflictions.is_blackout_ending(io.now) {
            std::mem::take(&mut self.unread).into_iter().for_each(|one| self.handle(one, io));
        }
    }
}

impl<M: Machine> Machine for Afflicted<M> {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.read_burst(io);
        let arrives = match &input {
            Input::Peer { bytes, .. } if self.afflictions.withholds(bytes, io.now) => false,
            Input::Peer { from: peer, .. }
            | Input::Credential { from: peer, .. }
            | Input::Piece { from: peer, .. }
            | Input::Rate { peer, .. }
            | Input::Gone(peer)
            | Input::Underway { peer, .. } => self.afflictions.reaches(Some(*peer), io.now),
            Input::Request { .. } => self.afflictions.is_open_to_public(io.now),
            Input::Reply { .. } => self.afflictions.reaches(None, io.now),
            Input::Ended { .. } | Input::Done(_) => true,
        };
        if arrives {
            self.afflictions.during(io, |io| self.inner.handle(input, io));
        } else if matches!(input, Input::Peer { .. }) && self.afflictions.is_blackout_ending(io.now)
        {
            self.unread.push(input);
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.read_burst(io);
        let wait = self.afflictions.during(io, |io| self.inner.poll(io));
        let drifts = self.afflictions.active(FaultKind::ClockDrift, io.now);
        let speed = 1.0 + drifts.map(|one| one.0.ppm.max(0.0) / 1e6).sum::<f64>();
        if speed > 1.0 { wait.div_f64(speed) } else { wait }
    }

    fn status(&self) -> serde_json::Value {
        self.inner.status()
    }
}
