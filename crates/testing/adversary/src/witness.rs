//! Hostile witnesses. Each runs the honest witness, and tampers with what goes in and comes out.

use std::collections::BTreeSet;
use std::ops::Range;

use lanternwire_machine::{Action, Duration, Input, Io, Machine, NodeId};
use lanternwire_mailbox::dated::DatedKeys;
use lanternwire_mailbox::intake::{Intake, Opened};
use lanternwire_message::Docket;
use lanternwire_protocol::wire::{Message, Request, Response};
use lanternwire_protocol::{
    BatchId, Epoch, Evidence, Finding, FromGateway, Hop, Identity, Owed, Roster, Round, Signed,
    Silence, Slice, Standing, codec,
};
use lanternwire_witness::{Config, Witness};
use rand::Rng as _;

use crate::names::behaviours;

/// The cascades that it works on in one round.
const TARGETS: usize = 4;

behaviours! {
    "witness";
    /// Says nothing.
    Silent = "silent",
    /// Tells half of the servers the wrong time, a closed network and a false standing.
    Equivocate = "equivocate",
    /// Hides evidence, fobs off complaints, and reports honest relays as silent.
    Censor = "censor",
    /// Censors, and also tries to make honest relays refuse batches: it asks for ones that never
    /// were.
    Frame = "frame",
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub behaviour: Behaviour,
    /// The rounds in which it cheats.
    pub rounds: Range<Round>,
    /// The relays that it leaves alone.
    pub colluders: BTreeSet<NodeId>,
}

impl Plan {
    /// Cheats always and alone.
    pub fn new(behaviour: Behaviour) -> Self {
        Self { behaviour, rounds: Round(0)..Round(u64::MAX), colluders: BTreeSet::new() }
    }
}

pub struct HostileWitness {
    witness: Witness,
    plan: Plan,
    identity: Identity,
    round: Round,
    /// A second mailbox, whose findings are lies.
    intake: Intake,
    docket: Docket,
    offences: u64,
}

impl HostileWitness {
    pub fn open(config: Config, plan: Plan, io: &mut Io) -> Result<Self, lanternwire_store::Error> {
        Ok(Self {
            identity: config.identity.clone(),
            intake: Intake::new(config.identity.clone()),
            docket: Docket::new(&config.network.genesis().params),
            witness: Witness::open(config, io)?,
            round: Round(0),
            offences: 0,
            plan,
        })
    }

    /// Changes when it cheats, for a caller that learns its schedule after the start.
    pub fn set_rounds(&mut self, rounds: Range<Round>) {
        self.plan.rounds = rounds;
    }

    fn behaviour(&self, io: &Io) -> Option<Behaviour> {
        let round = self.witness.follower().round(io.now);
        self.plan.rounds.contains(&round).then_some(self.plan.behaviour)
    }

    /// Returns whether the honest witness is to be kept from this input.
    fn intercept(&mut self, input: &Input, io: &mut Io) -> bool {
        match input {
            Input::Peer { from, bytes } => match codec::decode(bytes) {
                Ok(Message::Slice(slice)) => self.fob_off(*from, &slice, io),
                Ok(Message::Evidence(_) | Message::Trail(_)) => {}
                Ok(Message::FromGateway(FromGateway::Forward { number, request, .. }))
                    if matches!(codec::decode(&request), Ok(Request::Proof(_))) =>
                {
                    let done = Message::Forwarded(number, codec::encode(&Response::Done));
                    io.send(*from, codec::encode(&done));
                }
                _ => return false,
            },
            Input::Request { request, bytes, .. } => match codec::decode(bytes) {
                Ok(Request::Proof(_)) => io.finish(*request, codec::encode(&Response::Done)),
                _ => return false,
            },
            Input::Credential { .. }
            | Input::Rate { .. }
            | Input::Gone(_)
            | Input::Underway { .. }
            | Input::Piece { .. }
            | Input::Done(_)
            | Input::Reply { .. }
            | Input::Ended { .. } => return false,
        }
        true
    }

    /// Tells each complainer, in the hope that it stops, that the matter is settled.
    fn fob_off(&mut self, from: NodeId, slice: &Slice, io: &mut Io) {
        let follower = self.witness.follower();
        let Ok(keys) = DatedKeys::open(follower.network(), slice.mailbox, io) else { return };
        let taken = self.intake.take(
            (from, slice, Opened::default()),
            follower,
            &keys,
            io,
            |payload, io| {
                let lie = if io.rng.random() { Finding::Convicted } else { Finding::NoFault };
                self.docket.answer(payload, |_, _| Some(lie))
            },
        );
        if let Ok(taken) = taken {
            io.send(from, taken.message);
        }
    }

    /// Every hostile witness picks the same victims, so that their reports add up.
    fn slander(&mut self, framing: bool, io: &mut Io) {
        let follower = self.witness.follower();
        let roster = follower.running(self.round - 2).clone();
        let cascades = (0..roster.cascades.len() as u16).cycle();
        let first = self.round.0 as usize * TARGETS % roster.cascades.len().max(1);
        for cascade in cascades.skip(first).take(TARGETS.min(roster.cascades.len())) {
            let batch = roster.batch(cascade, self.round - 2);
            for (hop, relay) in self.victims(&roster, &batch) {
                let owed = [Owed::Batch, Owed::Receipt, Owed::Return][(self.round.0 % 3) as usize];
                let report =
                    Evidence::Silence(Signed::new(Silence { batch, hop, owed }, &self.identity));
                self.witness.follower().tell_witnesses(&Message::Evidence(report.clone()), io);
                self.witness.liaison_mut().submit(report);
                self.offences += 1;
                if framing {
                    self.pester(batch, relay, io);
                }
            }
        }
    }

    fn victims(&self, roster: &Roster, batch: &BatchId) -> Vec<(Hop, NodeId)> {
        let relays = roster.cascade(batch).into_iter().flatten().map(|relay| relay.id);
        Hop::all().zip(relays).filter(|(_, id)| !self.plan.colluders.contains(id)).collect()
    }

    /// Asks for batches past, present and to come, and claims to have carried what it hasn't.
    fn pester(&self, batch: BatchId, relay: NodeId, io: &mut Io) {
        for round in [self.round - 30, self.round - 12, self.round - 1, self.round, self.round + 3]
        {
            for owed in [Owed::Batch, Owed::Receipt, Owed::Return] {
                io.send(relay, codec::encode(&Message::Produce(BatchId { round, ..batch }, owed)));
            }
        }
        self.witness
            .follower()
            .tell_witnesses(&Message::Carried(batch, lanternwire_protocol::MailboxId(0)), io);
    }

    /// Rewrites the pongs to half of the servers.
    fn two_faces(&mut self, actions: &mut [Action]) {
        let params = self.witness.follower().newest().settings();
        for action in actions {
            if let Action::Send { to, bytes } = action
                && to.0[0] % 2 == 0
                && let Ok(Message::Pong(mut pong)) = codec::decode(bytes)
            {
                pong.time = pong.time.map(|time| time + 5000 * params.round_ms);
                pong.standing = Standing::Expelled { epoch: Epoch(1) };
                pong.epoch = pong.epoch + 1;
                *bytes = codec::encode(&Message::Pong(pong));
                self.offences += 1;
            }
        }
    }

    /// Runs the honest witness, and tampers with the actions that it adds.
    fn run<T>(&mut self, io: &mut Io, work: impl FnOnce(&mut Witness, &mut Io) -> T) -> T {
        let before = io.actions.len();
        let done = work(&mut self.witness, io);
        // One that will hide what its loops show sends none, so that all that its colluders harm
        // is honest.
        if self.plan.behaviour != Behaviour::Equivocate {
            let said = io.actions.split_off(before).into_iter();
            io.actions.extend(said.filter(|action| !matches!(action, Action::Call { .. })));
        }
        match self.behaviour(io) {
            Some(Behaviour::Silent) => {
                let said = io.actions.split_off(before).into_iter();
                io.actions.extend(said.filter(|action| matches!(action, Action::Admit(_))));
            }
            Some(Behaviour::Equivocate) => self.two_faces(&mut io.actions[before..]),
            Some(Behaviour::Censor | Behaviour::Frame) | None => {}
        }
        done
    }
}

impl Machine for HostileWitness {
    fn handle(&mut self, input: Input, io: &mut Io) {
        let hidden = matches!(self.behaviour(io), Some(Behaviour::Censor | Behaviour::Frame))
            && self.intercept(&input, io);
        if !hidden {
            self.run(io, |witness, io| witness.handle(input, io));
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let round = self.witness.follower().round(io.now);
        if std::mem::replace(&mut self.round, round) != round
            && let Some(behaviour @ (Behaviour::Censor | Behaviour::Frame)) = self.behaviour(io)
        {
            self.slander(behaviour == Behaviour::Frame, io);
        }
        self.run(io, Witness::poll)
    }

    fn status(&self) -> serde_json::Value {
        let mut status = self.witness.status();
        status["offences"] = self.offences.into();
        status
    }
}
