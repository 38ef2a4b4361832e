//! Opens any node's machine, honest or hostile, as its plan says.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use lanternwire_adversary::authority::{self as hostile_authority, HostileAuthority};
use lanternwire_adversary::client::{self as hostile_client, Mob};
use lanternwire_adversary::gateway::{self as hostile_gateway, HostileGateway};
use lanternwire_adversary::mailbox::{self as hostile_mailbox, HostileMailbox};
use lanternwire_adversary::relay::{self as hostile_relay, HostileRelay, Score};
use lanternwire_adversary::witness::{self as hostile_witness, HostileWitness};
use lanternwire_directory::Authority;
use lanternwire_gateway::Gateway;
use lanternwire_machine::{Duration, Input, Io, Machine, Now, Origin, Steady};
use lanternwire_mailbox::Mailbox;
use lanternwire_protocol::{Epoch, Identity, NodeId, Round};
use lanternwire_relay::Relay;
use lanternwire_witness::Witness;
use serde_json::Value;

use crate::load::{Arrivals, Crossings, Journalist, Observer, Returns, Setbacks, Sources};
use crate::{Adversary, Afflictions, Behaviour, Cast, Cheat, Cue, FaultKind, Node, Recorder, Role};

/// A relay's status has this key, set to true, once a planned drain is over. Its driver then stops
/// it, and starts it again after the fault's length.
pub const DRAINED: &str = "planned_drain_is_over";

/// The rounds in which a hostile node cheats until it has learnt time 0.
const NOT_YET: Range<Round> = Round(0)..Round(0);

pub type OpenError = Box<dyn std::error::Error + Send + Sync>;

type Opened = Result<Box<dyn Machine + Send>, OpenError>;

/// What a run's machines share. Cheap to clone.
#[derive(Clone)]
pub struct Stage {
    pub cast: Arc<Cast>,
    pub cue: Cue,
    pub recorder: Recorder,
    /// The witnesses, as a hostile gateway's driver names its callers.
    pub witnesses: Arc<BTreeSet<Origin>>,
}

impl Stage {
    /// For a driver that brings about every fault but a drain itself. Call it at each start.
    pub fn open(&self, node: Node, io: &mut Io) -> Opened {
        match node.role {
            Role::Relay => self.relay(node, io),
            Role::Authority => self.authority(node, io),
            Role::Witness => self.as_gateway(node, self.witness(node, io)?, io),
            Role::Gateway => self.as_gateway(node, self.gateway(node, io)?, io),
            Role::Mailbox => self.mailbox(node, io),
            Role::Desk => Ok(Box::new(Journalist::open(self.clone(), node, io)?)),
            Role::Phones => Ok(Box::new(Sources::open(self.clone(), node, io)?)),
            Role::Mob => self.mob(node),
            Role::Observer => Ok(Box::new(Observer::new(self.clone(), node))),
        }
    }

    /// Like [`Stage::open`], with the node's partitions, full disks and wrong clocks.
    pub fn open_afflicted(&self, node: Node, io: &mut Io) -> Opened {
        let afflictions = Afflictions::new(&self.cast, node, self.cue.clone(), io.now);
        let machine = if afflictions.is_empty() {
            self.open(node, io)?
        } else {
            let machine = afflictions.during(io, |io| self.open(node, io))?;
            Box::new(afflictions.on(machine))
        };
        Ok(match node.role {
            Role::Relay | Role::Mailbox | Role::Witness => {
                Box::new(Crossings::new(Arrivals(machine, node, self.clone()), node, self.clone()))
            }
            _ => machine,
        })
    }

    fn identity(&self, node: Node) -> Result<Identity, OpenError> {
        Ok(self.cast.identity(node).ok_or(format!("the plan has no {node}"))?.clone())
    }

    fn colluders(&self) -> BTreeSet<NodeId> {
        self.cast.plan.hostile.keys().filter_map(|node| self.cast.id(*node)).collect()
    }

    /// Looks in on a machine a few times a round.
    fn tend<M: Machine + Send + 'static>(
        &self,
        machine: M,
        visit: impl FnMut(&mut M, &Self, Now, &mut Value) + Send + 'static,
    ) -> Opened {
        let (stage, visit) = (self.clone(), Box::new(visit));
        Ok(Box::new(Tended { machine, stage, visit, due: Steady::default(), notes: Value::Null }))
    }

    fn relay(&self, node: Node, io: &mut Io) -> Opened {
        let config = lanternwire_relay::Config {
            network: self.cast.network().clone(),
            identity: self.identity(node)?,
            address: self.cast.endpoint(node).ok_or("a relay has an endpoint")?.peers.clone(),
        };
        if let Some(block) = self.cast.plan.hostile.get(&node) {
            return self.hostile_relay(node, block, config, io);
        }
        let mut relay = Relay::open(config, io)?;
        self.cast.plan.scenario.part_packets.inspect(|least| relay.set_part_packets(*least));
        let relay = Setbacks(relay, node, self.recorder.clone());
        let opened = self.cue.time(io.now.wall);
        let mut faults = self.cast.plan.faults_of(node);
        let Some(drain) =
            faults.find(|one| one.kind == FaultKind::Drain && Some(one.start) > opened)
        else {
            return Ok(Box::new(relay));
        };
        let start = drain.start;
        self.tend(relay, move |Setbacks(relay, ..), stage, now, notes| {
            if stage.cue.time(now.wall) >= Some(start) {
                relay.drain();
                notes[DRAINED] = relay.is_drained().into();
            }
        })
    }

    fn hostile_relay(
        &self,
        node: Node,
        block: &Adversary,
        config: lanternwire_relay::Config,
        io: &mut Io,
    ) -> Opened {
        let plan = hostile_relay::Plan {
            share: block.share,
            rounds: NOT_YET,
            once: block.once,
            colluders: self.colluders(),
            newsroom: Some(self.cast.mailbox(0)),
            ..hostile_relay::Plan::new(block.behaviour.to_string().parse()?)
        };
        let (from_s, mut told) = (block.from_s, Cheat::default());
        let mut relay = HostileRelay::open(config, plan, io)?;
        self.cast.plan.scenario.part_packets.inspect(|least| relay.set_part_packets(*least));
        self.tend(relay, move |relay, stage, _, _| {
            if let Some(rounds) = stage.cast.rounds_from(from_s, &stage.cue) {
                relay.set_rounds(rounds);
            }
            let Score { harmed, offences, first } = relay.score();
            let all = Cheat { harmed, offences, first };
            if all != told {
                let more = Cheat {
                    harmed: harmed - told.harmed,
                    offences: offences - told.offences,
                    first,
                };
                stage.recorder.with(|record| {
                    record.cheats.entry(node).or_default().merge(more);
                    record.offences.extend(relay.take_offences().iter().map(|at| (node, *at)));
                });
                told = all;
            }
        })
    }

    fn authority(&self, node: Node, io: &mut Io) -> Opened {
        let config = lanternwire_directory::Config {
            network: self.cast.network().clone(),
            identity: self.identity(node)?,
            beacon: self.cast.coalition.authorities[node.index as usize].beacon.clone(),
            earlier: Vec::new(),
        };
        // Framing is the witness's work, and its authority stays honest.
        let block = self.cast.plan.hostile.get(&node);
        if let Some(block) = block.filter(|block| block.behaviour != Behaviour::Frame) {
            let plan = hostile_authority::Plan {
                behaviour: block.behaviour.to_string().parse()?,
                rounds: NOT_YET,
                witness: self.identity(Role::Witness.node(node.index))?,
                root: self.cast.coalition.authorities[node.index as usize].root.clone(),
                colluders: self.colluders(),
            };
            let authority = HostileAuthority::open(config, plan, io)?;
            return self.cued(authority, block, HostileAuthority::set_rounds);
        }
        self.tend(Authority::open(config, io)?, move |authority, stage, now, _| {
            let has_load = stage.cue.time(now.wall).is_some();
            authority.keep_width(!has_load || !stage.cast.plan.follows_load());
            let status = authority.status();
            let times = status["agreement_ms"].as_object().into_iter().flatten();
            let time = |(epoch, ms): (&String, &Value)| {
                Some(((Epoch(epoch.parse().ok()?), node.index), ms.as_u64()?))
            };
            stage.recorder.with(|record| record.agreement_ms.extend(times.filter_map(time)));
        })
    }

    fn witness(&self, node: Node, io: &mut Io) -> Opened {
        let (network, identity) = (self.cast.network().clone(), self.identity(node)?);
        let config = lanternwire_witness::Config { network, identity };
        let Some(block) = self.cast.plan.hostile.get(&node) else {
            return self.honest_witness(node, Witness::open(config, io)?);
        };
        let behaviour = match block.behaviour {
            // Its authority has the later keys.
            Behaviour::RotateKeys => hostile_witness::Behaviour::Censor,
            other => other.to_string().parse()?,
        };
        let plan =
            hostile_witness::Plan { behaviour, rounds: NOT_YET, colluders: self.colluders() };
        self.cued(HostileWitness::open(config, plan, io)?, block, HostileWitness::set_rounds)
    }

    fn gateway(&self, node: Node, io: &mut Io) -> Opened {
        let config = lanternwire_gateway::Config {
            network: self.cast.network().clone(),
            identity: self.identity(node)?,
            certificate: self.cast.certificate(node).ok_or("a gateway has a seat")?,
        };
        Ok(Box::new(Gateway::open(config, io)))
    }

    /// Has a gateway cheat, or a witness as one, if its seat's do.
    fn as_gateway(&self, node: Node, machine: Box<dyn Machine + Send>, io: &mut Io) -> Opened {
        let Some(block) = self.cast.plan.hostile_gateway(node) else {
            return Ok(machine);
        };
        let plan = hostile_gateway::Plan {
            behaviour: block.behaviour.to_string().parse()?,
            share: block.share,
            rounds: NOT_YET,
            colluders: self.colluders(),
            witnesses: (*self.witnesses).clone(),
        };
        let keys = (self.cast.network().clone(), self.identity(node)?);
        self.cued(HostileGateway::new(machine, keys, plan, io), block, HostileGateway::set_rounds)
    }

    fn honest_witness(&self, node: Node, witness: Witness) -> Opened {
        let (mut seen, mut undated) = (BTreeSet::new(), Vec::new());
        self.tend(
            Returns(witness, self.recorder.clone()),
            move |Returns(witness, _), stage, now, _| {
                let convicted =
                    witness.convictions().filter_map(|one| stage.cast.node(one.relay()));
                undated
                    .extend(convicted.filter(|one| seen.insert(*one)).map(|one| (one, now.steady)));
                // Its wall clock may be one of the run's faults.
                let Some(time) = witness.follower().clock().agreed(now) else { return };
                for (relay, since) in undated.drain(..) {
                    let time = time.saturating_sub(now.steady - since);
                    let at_ms = stage.cast.network().start_ms() + time.as_millis() as u64;
                    stage
                        .recorder
                        .with(|record| *record.proofs.entry((relay, node)).or_insert(at_ms));
                }
            },
        )
    }

    fn mailbox(&self, node: Node, io: &mut Io) -> Opened {
        let (network, identity) = (self.cast.network().clone(), self.identity(node)?);
        let config = lanternwire_mailbox::Config { network, identity };
        let Some(block) = self.cast.plan.hostile.get(&node) else {
            return Ok(Box::new(Mailbox::open(config, io)?));
        };
        let behaviour = block.behaviour.to_string().parse()?;
        let plan =
            hostile_mailbox::Plan { behaviour, rounds: NOT_YET, colluders: self.colluders() };
        self.cued(HostileMailbox::open(config, plan, io)?, block, HostileMailbox::set_rounds)
    }

    fn mob(&self, node: Node) -> Opened {
        let block = self.cast.plan.hostile.get(&node).ok_or(format!("the plan has no {node}"))?;
        let informers = self.cast.plan.hostile_gateways.iter();
        let informers = informers.filter(|(_, block)| block.behaviour == Behaviour::TargetSource);
        let plan = hostile_client::Plan {
            network: self.cast.network().clone(),
            behaviour: block.behaviour.to_string().parse()?,
            count: block.count,
            per_epoch: block.per_epoch,
            informers: informers
                .flat_map(|(seat, _)| self.cast.ids(Role::Witness.node(*seat)))
                .collect(),
            rounds: NOT_YET,
        };
        let (from_s, mut told) = (block.from_s, [0; 2]);
        self.tend(Mob::new(plan), move |mob, stage, _, _| {
            mob.set_rounds(stage.cast.rounds_from(from_s, &stage.cue).unwrap_or(NOT_YET));
            let status = mob.status();
            let names =
                [("requests", "hostile requests made"), ("skipped", "hostile requests skipped")];
            for ((key, name), told) in names.into_iter().zip(&mut told) {
                let total = status[key].as_u64().unwrap_or(0);
                stage
                    .recorder
                    .with(|record| record.count(name, total - std::mem::replace(told, total)));
            }
        })
    }

    /// Tells a hostile machine when to cheat, once time 0 is known.
    fn cued<M: Machine + Send + 'static>(
        &self,
        machine: M,
        &Adversary { from_s, .. }: &Adversary,
        set_rounds: fn(&mut M, Range<Round>),
    ) -> Opened {
        self.tend(machine, move |machine, stage, _, _| {
            if let Some(rounds) = stage.cast.rounds_from(from_s, &stage.cue) {
                set_rounds(machine, rounds);
            }
        })
    }
}

type Visit<M> = Box<dyn FnMut(&mut M, &Stage, Now, &mut Value) + Send>;

struct Tended<M> {
    machine: M,
    stage: Stage,
    visit: Visit<M>,
    due: Steady,
    /// What the visits add to the machine's status.
    notes: Value,
}

impl<M: Machine> Machine for Tended<M> {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.machine.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        if io.now.steady >= self.due {
            self.due = io.now.steady + self.stage.cast.plan.params.round() / 4;
            (self.visit)(&mut self.machine, &self.stage, io.now, &mut self.notes);
        }
        self.machine.poll(io).min(self.due - io.now.steady)
    }

    fn status(&self) -> Value {
        let mut status = self.machine.status();
        for (key, note) in self.notes.as_object().into_iter().flatten() {
            status[key] = note.clone();
        }
        status
    }
}
