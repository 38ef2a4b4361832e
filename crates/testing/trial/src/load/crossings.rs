//! Times each batch's cargo from the call in which one server begins the work of sending it until the
//! next server is given it. That covers computing, syncs, pauses and both lines, and no time for
//! which a machine merely chose to wait. Nothing that a relay says about itself is read.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_machine::{Action, Bytes, Duration, Input, Io, Machine, NodeId, Worker};
use lanternwire_protocol::bulk;
use lanternwire_protocol::wire::Message;

use crate::{BatchKey, Cargo, Crossing, Leg, Node, Role, Stage, millis};

/// More than a relay can have in hand.
const RECENT_BATCHES: usize = 256;

/// A relay, a replica or a witness, seen from outside its faults, where the clock is true.
pub struct Crossings<M> {
    machine: M,
    node: Node,
    stage: Stage,
    /// When it was given the first input since its last poll. A turn that takes a job's result goes
    /// on with the turn that made the job.
    turn_ms: Option<u64>,
    /// That time for each job that is under way.
    jobs: BTreeMap<Worker, VecDeque<u64>>,
    /// When it was last given something to work on, for each recent batch.
    given_ms: BTreeMap<(u64, BatchKey), u64>,
}

impl<M> Crossings<M> {
    pub fn new(machine: M, node: Node, stage: Stage) -> Self {
        Self {
            machine,
            node,
            stage,
            turn_ms: None,
            jobs: BTreeMap::new(),
            given_ms: BTreeMap::new(),
        }
    }

    fn note(&mut self, ends: [Option<Node>; 2], bytes: &Bytes, mut seen: Crossing, io: &Io) {
        let [Some(from), Some(to)] = ends else { return };
        if let Some((batch, cargo)) = cargo_of([from.role, to.role], bytes) {
            // However long its workers have been busy, no work on a batch began before it came.
            let (network, round) = (self.stage.cast.network(), batch.round.0);
            let closed_ms = network.start_ms() + (round + 1) * network.round().as_millis() as u64;
            let given_ms = self.given_ms.entry((round, batch)).or_insert(closed_ms);
            *given_ms = seen.taken_ms.filter(|_| cargo != Cargo::Receipt).unwrap_or(*given_ms);
            seen.handed_ms = seen.handed_ms.map(|ms| ms.max(*given_ms).min(millis(io.now.wall)));
            if self.given_ms.len() > RECENT_BATCHES {
                self.given_ms.pop_first();
            }
            let leg = Leg { batch, cargo, from, to };
            self.stage.recorder.with(|record| record.crossings.entry(leg).or_default().merge(seen));
        }
    }

    fn watch<T>(&mut self, io: &mut Io, call: impl FnOnce(&mut M, &mut Io) -> T) -> T {
        let handed_ms = Some(*self.turn_ms.get_or_insert(millis(io.now.wall)));
        let before = io.actions.len();
        let done = call(&mut self.machine, io);
        for action in &io.actions[before..] {
            if let Action::Send { to, bytes } = action {
                let ends = [Some(self.node), self.node_of(*to)];
                self.note(ends, bytes, Crossing { handed_ms, taken_ms: None }, io);
            } else if let Action::Job(job) = action {
                self.jobs.entry(job.worker).or_default().extend(handed_ms);
            }
        }
        done
    }

    fn node_of(&self, id: NodeId) -> Option<Node> {
        self.stage.cast.node(id)
    }
}

fn cargo_of(ends: [Role; 2], bytes: &Bytes) -> Option<(BatchKey, Cargo)> {
    let (batch, cargo) = match ends {
        [Role::Relay, Role::Mailbox | Role::Witness] if bulk::is_opaque(bytes) => {
            (bulk::batch_of(bytes)?, Cargo::Slice)
        }
        [_, Role::Relay] if !bulk::is_opaque(bytes) => match (ends[0], bulk::decode(bytes).ok()?) {
            (Role::Relay, Message::Batch(batch)) => {
                (batch.receipts.first()?.body.batch, Cargo::Batch)
            }
            (Role::Relay, Message::Progress(progress)) => {
                (progress.receipts.first()?.0.body.batch, Cargo::Receipt)
            }
            (Role::Relay, Message::Answers(answers)) => {
                (answers.back.returns.first()?.body.batch, Cargo::Answers)
            }
            (_, Message::Delivery(delivery, _)) => (delivery.body.batch, Cargo::Delivery),
            _ => return None,
        },
        _ => return None,
    };
    Some(((&batch).into(), cargo))
}

impl<M: Machine> Machine for Crossings<M> {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Peer { from, bytes } = &input {
            let taken_ms = Some(millis(io.now.wall));
            let ends = [self.node_of(*from), Some(self.node)];
            self.note(ends, bytes, Crossing { handed_ms: None, taken_ms }, io);
        } else if let Input::Done(worker) = &input {
            let began = self.jobs.get_mut(worker).and_then(VecDeque::pop_front);
            self.turn_ms = self.turn_ms.into_iter().chain(began).min();
        }
        self.watch(io, |machine, io| machine.handle(input, io));
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let wait = self.watch(io, M::poll);
        self.turn_ms = None;
        wait
    }

    fn status(&self) -> serde_json::Value {
        self.machine.status()
    }
}
