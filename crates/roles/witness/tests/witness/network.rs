//! A running network of two cascades, with the means to cut its links and speak for its nodes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_evidence::{Outcome, check_verdict};
use lanternwire_machine::{Action, Duration, Input, Machine, NodeId, Origin, RequestId};
use lanternwire_protocol::wire::{Message, Question, Request, Response};
use lanternwire_protocol::{
    BatchId, FromGateway, HOPS, Hop, Identity, Roster, Round, ToGateway, bulk, codec,
};
use lanternwire_sim::Simulation;
use lanternwire_trial::{Node, Role};
use lanternwire_world::{Fate, Node as Place, Via};

pub const ROUND: Duration = Duration::from_millis(500);

/// `more` is further TOML: faults, adversaries and parameters.
pub fn scenario(seed: u64, rounds: u64, more: &str) -> String {
    format!(
        "name = 'witness'\nseed = {seed}\nduration_s = {}\n\
         [network]\nrelays = 10\nauthorities = 9\nnewsrooms = 2\nround_ms = 500\nepoch_rounds = 40\n\
         [traffic]\nphones = 60\nrate = 60\ntip_share = 0.1\n{more}",
        rounds / 2
    )
}

pub fn adversary(role: &str, behaviour: &str, count: u32, more: &str) -> String {
    format!(
        "[[adversary]]\nrole = '{role}'\nbehaviour = '{behaviour}'\ncount = {count}\nfrom_s = 2\n{more}\n"
    )
}

/// A relay's response to a question, and its gateway's number for that.
pub fn forwarded(action: &Action) -> Option<(u64, Response)> {
    let Action::Send { bytes, .. } = action else { return None };
    let Ok(Message::Forwarded(number, response)) = codec::decode(bytes) else { return None };
    Some((number, codec::decode(&response).ok()?))
}

fn is_verdict(message: &Message) -> bool {
    matches!(message, Message::ToGateway(ToGateway::Responses(_, all)) if matches!(codec::decode(&all.head), Ok(Response::Verdict(_))))
}

type Rule = Box<dyn FnMut(Place, Place, &Message) -> bool>;

pub struct Net {
    pub sim: Simulation,
    /// The first epoch's directory.
    pub roster: Roster,
    /// A message between servers is lost if any of these says so.
    rules: Rc<RefCell<Vec<Rule>>>,
    /// The relay that gives gateways no verdicts.
    pub gagged: Rc<Cell<Option<Place>>>,
}

impl Net {
    /// Runs to the middle of the first epoch's fourth round, when no batch is under way.
    pub fn start(more: &str) -> Self {
        Self::of(&scenario(1, 200, more))
    }

    pub fn of(scenario: &str) -> Self {
        let mut sim = Simulation::of(scenario);
        sim.run_to(7 * ROUND / 2);
        let certified = sim
            .stage
            .recorder
            .with(|record| record.epochs().pop_last().unwrap().1.certified.clone());
        let roster = certified.verify(sim.cast().network()).unwrap();
        let rules = Rc::<RefCell<Vec<Rule>>>::default();
        let gagged = Rc::<Cell<Option<Place>>>::default();
        let (shared, gag) = (rules.clone(), gagged.clone());
        sim.watch(move |passing| {
            let (Via::Link, Ok(message)) = (passing.via, bulk::decode(passing.bytes)) else {
                return Fate::Pass;
            };
            if let Message::Forwarded(_, told) = &message {
                let is_gagged = gag.get() == Some(passing.from)
                    && matches!(codec::decode(told), Ok(Response::Verdict(_)));
                return if is_gagged { Fate::Lose } else { Fate::Pass };
            }
            // The rules are for a witness's own dealings with relays, and its gateway's go on.
            if let Message::FromGateway(_) | Message::ToGateway(_) = message {
                let is_gagged = gag.get() == Some(passing.from) && is_verdict(&message);
                return if is_gagged { Fate::Lose } else { Fate::Pass };
            }
            let lost =
                shared.borrow_mut().iter_mut().any(|rule| rule(passing.from, passing.to, &message));
            if lost { Fate::Lose } else { Fate::Pass }
        });
        Self { sim, roster, rules, gagged }
    }

    pub fn lose(&mut self, rule: impl FnMut(Place, Place, &Message) -> bool + 'static) {
        self.rules.borrow_mut().push(Box::new(rule));
    }

    pub fn mend(&mut self) {
        self.rules.borrow_mut().clear();
        self.gagged.set(None);
    }

    /// Loses everything between two groups.
    pub fn sever(&mut self, one: Vec<Place>, other: Vec<Place>) {
        self.lose(move |from, to, _| {
            one.contains(&from) && other.contains(&to) || one.contains(&to) && other.contains(&from)
        });
    }

    pub fn run(&mut self, rounds: u32) {
        self.sim.run_to(self.sim.time().unwrap() + rounds * ROUND);
    }

    /// Runs until the second epoch has begun.
    pub fn run_to_next_epoch(&mut self) {
        self.sim.run_to(44 * ROUND);
    }

    pub fn round(&self) -> Round {
        self.sim.cast().round_at(self.sim.now_ms())
    }

    /// The first cascade's batch that is being gathered.
    pub fn batch(&self) -> BatchId {
        self.roster.batch(0, self.round())
    }

    /// The relay at a position of the first cascade.
    pub fn id(&self, hop: usize) -> NodeId {
        self.roster.cascades[0][hop].id
    }

    pub fn relay(&self, hop: usize) -> Place {
        self.sim.world.node_of(self.id(hop)).unwrap()
    }

    pub fn relays(&self) -> Vec<Place> {
        (0..HOPS).map(|hop| self.relay(hop)).collect()
    }

    pub fn identity(&self, hop: usize) -> Identity {
        let cast = self.sim.cast();
        cast.identity(cast.node(self.id(hop)).unwrap()).unwrap().clone()
    }

    pub fn all(&self, role: Role) -> Vec<Place> {
        self.sim.cast().plan.nodes_of(role).map(|node| self.sim.node(node).into()).collect()
    }

    /// A total over every witness.
    pub fn total(&self, key: &str) -> u64 {
        self.all(Role::Witness)
            .into_iter()
            .filter_map(|one| self.sim.world.status(one)[key].as_u64())
            .sum()
    }

    /// Every relay that any document has suspended or expelled.
    pub fn sanctioned(&self) -> BTreeSet<NodeId> {
        self.sim.stage.recorder.with(|record| {
            let documents = record.documents.values();
            documents.flat_map(|one| one.suspended.union(&one.expelled).copied()).collect()
        })
    }

    /// Hands every witness a message in a relay's name.
    pub fn tell_witnesses(&mut self, from: NodeId, message: &Message) {
        for witness in self.sim.cast().plan.nodes_of(Role::Witness) {
            self.tell_witness(witness, from, message);
        }
    }

    pub fn tell_witness(&mut self, witness: Node, from: NodeId, message: &Message) {
        let input = Input::Peer { from, bytes: codec::encode(message) };
        self.sim.world.with(self.sim.node(witness), |machine, io| machine.handle(input, io));
    }

    pub fn has_returned(&mut self, batch: BatchId) -> bool {
        matches!(self.outcome(&Request::Verdict(batch), 1), Some(Outcome::Returned { .. }))
    }

    /// A witness's immediate response.
    pub fn ask(&mut self, witness: Node, request: &Request) -> Response {
        let (id, bytes) = (RequestId(u64::MAX), codec::encode(request));
        let response = self.sim.world.with(self.sim.node(witness), |machine, io| {
            machine.handle(Input::Request { request: id, origin: Origin(0), crowded: false, scarce: false, bytes }, io);
            machine.poll(io);
            let ours = |action: &mut Action| matches!(action, Action::Respond { request, .. } if *request == id);
            io.actions.extract_if(.., ours).next()
        });
        let Some(Some(Action::Respond { bytes, .. })) = response else { panic!("no response") };
        codec::decode(&bytes).unwrap()
    }

    /// A relay's immediate response to a question that the first seat's gateway forwards.
    pub fn ask_relay(&mut self, hop: usize, batch: BatchId, question: Question) -> Response {
        let (relay, input) = (
            self.sim.cast().node(self.id(hop)).unwrap(),
            self.question((0, u64::MAX), batch, question),
        );
        let response = self.sim.world.with(self.sim.node(relay), |machine, io| {
            machine.handle(input, io);
            machine.poll(io);
            io.actions.iter().filter_map(forwarded).find(|(number, _)| *number == u64::MAX)
        });
        response.flatten().expect("no response").1
    }

    /// A question as a seat's gateway forwards it to a relay, under this number.
    pub fn question(
        &self,
        (seat, number): (usize, u64),
        batch: BatchId,
        question: Question,
    ) -> Input {
        let request = codec::encode(&Request::Ask { batch, hop: Hop::ENTRY, question });
        let message = Message::FromGateway(FromGateway::Forward { number, origin: 0, request });
        Input::Peer { from: self.roster.seats[seat].body.witness, bytes: codec::encode(&message) }
    }

    /// The first witness's verdict, checked.
    pub fn verdict_now(&mut self, request: &Request) -> Option<Outcome> {
        let Response::Verdict(verdict) = self.ask(Role::Witness.node(0), request) else {
            return None;
        };
        Some(check_verdict(self.sim.cast().network(), &self.roster, &verdict).unwrap())
    }

    /// Asks for that once a round until there is one.
    pub fn outcome(&mut self, request: &Request, rounds: u32) -> Option<Outcome> {
        for _ in 0..rounds {
            if let Some(outcome) = self.verdict_now(request) {
                return Some(outcome);
            }
            self.run(1);
        }
        None
    }
}
