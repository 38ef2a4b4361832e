//! A network whose phones and desk are in the test's hands, and whose servers can be made to lie
//! to the public.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Instant;

use lanternwire_adversary::relay::{HostileRelay, Plan};
use lanternwire_client::{Config, Event, MessageId, PhoneId, Phones, State};
use lanternwire_directory::Authority;
use lanternwire_founding::{AuthorityKeys, Coalition, NewsroomKeys, Spec};
use lanternwire_inbox::{Inbox, Shown};
use lanternwire_machine::{Duration, Input, Io, Machine, Rng};
use lanternwire_mailbox::Mailbox;
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{
    Address, Endpoint, Identity, MailboxId, Network, NodeId, Params, Roster, codec,
};
use lanternwire_relay::Relay;
use lanternwire_witness::Witness;
use lanternwire_world::{Handle, Node, Place, World};
use rand::SeedableRng;

pub const ME: PhoneId = PhoneId(0);
const START_MS: u64 = 1_800_000_000_000;

/// Answers a public request in a server's place, or lets it through.
type Lie = Rc<RefCell<Box<dyn FnMut(NodeId, &Request) -> Option<Response>>>>;

pub struct Rig {
    pub world: World,
    pub coalition: Coalition,
    pub params: Params,
    pub relays: Vec<NodeId>,
    pub witnesses: Vec<NodeId>,
    pub authorities: Vec<Node>,
    pub replicas: Vec<Node>,
    pub desks: Vec<Handle<Desk>>,
    /// Each tip that a desk has shown as new, across its restarts.
    pub shown: Rc<RefCell<Vec<Shown>>>,
    lie: Lie,
}

pub struct Phone {
    pub phones: Phones,
    pub events: Vec<Event>,
    /// Real time spent in the phone's code.
    pub busy: Duration,
}

pub struct Desk(pub Inbox, Rc<RefCell<Vec<Shown>>>);

struct Server(Box<dyn Machine>, NodeId, Lie);

/// Short rounds, and no loops but the phones', so that any packet harmed is a phone's.
pub fn params() -> Params {
    Params {
        round_ms: 400,
        epoch_rounds: 1000,
        slot_rounds: 1,
        lanes: 1,
        relay_loops: 0,
        witness_loops: 0,
        ..Params::default()
    }
}

impl Rig {
    pub fn new(params: Params, relays: usize) -> Self {
        Self::of(Spec::named(params, 4, relays, 1), BTreeMap::new())
    }

    pub fn of(spec: Spec, mut hostile: BTreeMap<usize, Plan>) -> Self {
        let spec = Spec { start_ms: START_MS, ..spec };
        let coalition = Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap();
        let mut rig = Self {
            world: World::new(1, START_MS),
            params: coalition.network.params,
            coalition: coalition.clone(),
            relays: Vec::new(),
            witnesses: Vec::new(),
            authorities: Vec::new(),
            replicas: Vec::new(),
            desks: Vec::new(),
            shown: Rc::default(),
            lie: Rc::new(RefCell::new(Box::new(|_, _| None))),
        };
        for (n, identity) in coalition.relays.iter().enumerate() {
            rig.add_relay(n, identity, hostile.remove(&n));
        }
        for (keys, seat) in coalition.authorities.iter().zip(&coalition.network.seats) {
            rig.add_seat(keys, seat.body.witness_address.public());
        }
        coalition.newsrooms.iter().for_each(|keys| rig.add_newsroom(keys));
        rig
    }

    fn add_server(
        &mut self,
        identity: &Identity,
        public: Option<Address>,
        open: impl Fn(Network, Identity, &mut Io) -> Box<dyn Machine> + 'static,
    ) -> Node {
        let (network, identity) = (self.coalition.network.clone(), identity.clone());
        let (id, lie) = (identity.id(), self.lie.clone());
        let open = move |io: &mut Io| {
            let machine = open(network.clone(), identity.clone(), io);
            Ok::<_, String>(Server(machine, id, lie.clone()))
        };
        self.world.add(Place { id: Some(id), public }, open).0
    }

    fn add_relay(&mut self, n: usize, identity: &Identity, plan: Option<Plan>) {
        let peers = Address { host: format!("relay-{n}"), port: 1 };
        let endpoint = Endpoint { peers, public_port: 2 };
        self.add_server(identity, Some(endpoint.public()), move |network, identity, io| {
            let config =
                lanternwire_relay::Config { network, identity, endpoint: endpoint.clone() };
            match plan.clone() {
                Some(plan) => Box::new(HostileRelay::open(config, plan, io).unwrap()),
                None => Box::new(Relay::open(config, io).unwrap()),
            }
        });
        self.relays.push(identity.id());
    }

    fn add_seat(&mut self, keys: &AuthorityKeys, public: Address) {
        self.add_server(&keys.witness, Some(public), |network, identity, io| {
            Box::new(Witness::open(lanternwire_witness::Config { network, identity }, io).unwrap())
        });
        self.witnesses.push(keys.witness.id());
        let beacon = keys.beacon.clone();
        let authority = self.add_server(&keys.authority, None, move |network, identity, io| {
            let config =
                lanternwire_directory::Config { network, identity, beacon: beacon.clone() };
            Box::new(Authority::open(config, io).unwrap())
        });
        self.authorities.push(authority);
    }

    fn add_newsroom(&mut self, keys: &NewsroomKeys) {
        for identity in &keys.replicas {
            let replica = self.add_server(identity, None, |network, identity, io| {
                Box::new(
                    Mailbox::open(lanternwire_mailbox::Config { network, identity }, io).unwrap(),
                )
            });
            self.replicas.push(replica);
        }
        let (network, root) = (self.coalition.network.clone(), keys.root.clone());
        let shown = self.shown.clone();
        self.desks.push(self.world.add(Place::server(root.id()), move |io| {
            let usual = lanternwire_inbox::Config::new(network.clone(), root.clone()).unwrap();
            let config = lanternwire_inbox::Config { work_bits: 4, ..usual };
            Inbox::open(config, io).map(|inbox| Desk(inbox, shown.clone()))
        }));
    }

    pub fn node(&self, id: NodeId) -> Node {
        self.world.node_of(id).unwrap()
    }

    pub fn lie(&mut self, lie: impl FnMut(NodeId, &Request) -> Option<Response> + 'static) {
        *self.lie.borrow_mut() = Box::new(lie);
    }

    pub fn newsroom(&self) -> MailboxId {
        MailboxId(self.witnesses.len() as u16)
    }

    /// Adds a machine of phones, without waiting for it.
    pub fn add_phones(&mut self, phones: u32) -> Handle<Phone> {
        let usual = Config::new(self.coalition.network.clone());
        let config = Config { phones, backoff_slots: 2, ..usual };
        self.world.add(Place::default(), move |io| {
            let phones = Phones::open(config.clone(), io);
            phones.map(|phones| Phone { phones, events: Vec::new(), busy: Duration::ZERO })
        })
    }

    pub fn phones(&mut self, count: u32) -> Handle<Phone> {
        let phone = self.add_phones(count);
        self.connect(phone);
        phone
    }

    pub fn connect(&mut self, phone: Handle<Phone>) {
        self.until(60, "the phone connects", |rig| {
            let phones = &rig.phone(phone).phones;
            phones.ready() && phones.card(rig.newsroom()).is_ok()
        });
    }

    pub fn phone(&self, phone: Handle<Phone>) -> &Phone {
        self.world.get(phone).unwrap()
    }

    pub fn roster(&self, phone: Handle<Phone>) -> Roster {
        self.phone(phone).phones.roster().unwrap().clone()
    }

    pub fn run(&mut self, rounds: u64) {
        self.world.run_for(self.params.rounds(rounds));
    }

    #[track_caller]
    pub fn until(&mut self, rounds: u64, what: &str, done: impl Fn(&Self) -> bool) {
        let end = self.world.elapsed() + self.params.rounds(rounds);
        while !done(self) {
            assert!(self.world.elapsed() < end, "not within {rounds} rounds: {what}");
            self.world.run_for(self.params.round() / 20);
        }
    }

    pub fn send(&mut self, phone: Handle<Phone>, text: &str) -> MessageId {
        let to = self.newsroom();
        self.world.with(phone, |one, io| one.phones.send_tip(ME, to, text, io)).unwrap().unwrap()
    }

    pub fn texts(&self) -> Vec<String> {
        self.shown.borrow().iter().map(|tip| tip.text.clone()).collect()
    }

    /// Reads the first tip, and answers it.
    pub fn answer(&mut self, text: &str) {
        let tip = self.shown.borrow()[0].clone();
        self.world.with(self.desks[0], |desk, io| {
            desk.0.mark_read(&tip.thread, tip.id);
            desk.0
                .reply(&tip.thread, lanternwire_message::MessageId::random(io.rng), text)
                .unwrap();
        });
    }
}

impl Phone {
    pub fn all<T>(&self, pick: impl Fn(&Event) -> Option<T>) -> Vec<T> {
        self.events.iter().filter_map(pick).collect()
    }

    pub fn count(&self, test: impl Fn(&Event) -> bool) -> usize {
        self.events.iter().filter(|event| test(event)).count()
    }

    pub fn states(&self) -> Vec<State> {
        self.all(|event| if let Event::Message { state, .. } = event { Some(*state) } else { None })
    }

    pub fn replies(&self) -> Vec<String> {
        self.all(|e| if let Event::Reply { text, .. } = e { Some(text.clone()) } else { None })
    }

    pub fn waits(&self) -> Vec<Duration> {
        self.all(|e| if let Event::Confirmed { wait, .. } = e { Some(*wait) } else { None })
    }

    fn timed<T>(&mut self, work: impl FnOnce(&mut Phones) -> T) -> T {
        let began = Instant::now();
        let done = work(&mut self.phones);
        self.busy += began.elapsed();
        self.events.extend(self.phones.events());
        done
    }
}

impl Machine for Phone {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.timed(|phones| phones.handle(input, io));
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.timed(|phones| phones.poll(io))
    }

    fn status(&self) -> serde_json::Value {
        self.phones.status()
    }
}

impl Machine for Desk {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.0.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let wait = self.0.poll(io);
        self.0.show(io, |events| {
            self.1.borrow_mut().extend(events.iter().filter_map(|event| match event {
                lanternwire_inbox::Event::Tip(tip) if tip.fresh => Some(tip.clone()),
                _ => None,
            }));
            true
        });
        wait
    }

    fn status(&self) -> serde_json::Value {
        self.0.status()
    }
}

impl Machine for Server {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Request { request, bytes, .. } = &input
            && let Ok(asked) = codec::decode(bytes)
            && let Some(lie) = self.2.borrow_mut()(self.1, &asked)
        {
            return io.finish(*request, codec::encode(&lie));
        }
        self.0.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.0.poll(io)
    }

    fn status(&self) -> serde_json::Value {
        self.0.status()
    }
}
