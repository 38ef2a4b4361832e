//! A network whose phones and desk are in the test's hands, and whose servers can be made to lie
//! to the public.

use std::collections::BTreeMap;
use std::time::Instant;

use lanternwire_adversary::relay::{HostileRelay, Plan};
use lanternwire_client::{Config, Event, MessageId, PhoneId, Phones, State};
use lanternwire_directory::Authority;
use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::{Action, Bytes, CallId, Connection, Duration, Input, Io, Machine, Site};
use lanternwire_mailbox::Mailbox;
use lanternwire_protocol::wire::{Reading, Request, Response, Status, Time};
use lanternwire_protocol::{
    Bulletin, Identity, MailboxId, NodeId, Params, Roster, Round, Signed, Version, codec,
};
use lanternwire_relay::Relay;
use lanternwire_rig::{
    Desk, Lies, Tips, add_authority, add_desk, add_relay, add_replica, add_witness, found, until,
};
use lanternwire_witness::Witness;
use lanternwire_world::{Handle, Node, Place, World};

pub const ME: PhoneId = PhoneId(0);
const START_MS: u64 = 1_800_000_000_000;

pub struct Rig {
    pub world: World,
    pub coalition: Coalition,
    pub params: Params,
    pub relays: Vec<NodeId>,
    pub witnesses: Vec<NodeId>,
    pub authorities: Vec<Node>,
    pub replicas: Vec<Node>,
    pub desks: Vec<Handle<Desk>>,
    pub shown: Tips,
    pub lies: Lies,
}

pub struct Phone {
    pub phones: Phones,
    pub events: Vec<Event>,
    /// Every call that it has made, with its request.
    pub calls: Vec<(Site, Connection, Bytes)>,
    /// Real time spent in the phone's code.
    pub busy: Duration,
    /// The call on which it last had a response.
    pub heard_on: Option<CallId>,
    /// Changes each response to this phone alone, given what has happened so far.
    pub forger: Option<Forger>,
}

/// A status, and the bulletins that are shown with it.
type Told = (Status, Vec<Signed<Bulletin>>);

type Forger = Box<dyn FnMut(&mut Response, &[Event])>;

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

/// The round in which a request seeks a place.
pub fn place_asked(request: &Request) -> Option<Round> {
    match request {
        Request::Offer { round, .. } => Some(*round),
        Request::Submit(upload) => Some(upload.batch.round),
        _ => None,
    }
}

/// Makes a phone's call, in the test's name.
pub fn petition(
    world: &mut World,
    phone: Handle<Phone>,
    (call, to): (CallId, Site),
    request: &Request,
) {
    world.with(phone, |_, io| io.call(call, to, Connection::Own, codec::encode(request)));
}

impl Rig {
    pub fn new(params: Params, relays: usize) -> Self {
        Self::seated(params, 4, relays)
    }

    pub fn seated(params: Params, seats: usize, relays: usize) -> Self {
        Self::of(Spec::named(params, seats, relays, 1), BTreeMap::new())
    }

    pub fn of(spec: Spec, hostile: BTreeMap<usize, Plan>) -> Self {
        Self::speaking(Version::NEWEST, spec, hostile)
    }

    /// With programs whose newest version is this one.
    pub fn speaking(newest: Version, spec: Spec, mut hostile: BTreeMap<usize, Plan>) -> Self {
        let (mut world, mut coalition) = found(Spec { start_ms: START_MS, ..spec }, 1);
        coalition.network = coalition.network.speaking(newest);
        let (network, lies, shown) = (&coalition.network, Lies::default(), Tips::default());
        let relays: Vec<_> = coalition.relays.iter().map(|one| one.id()).collect();
        for (n, id) in relays.iter().enumerate() {
            if let Some(plan) = hostile.remove(&n) {
                let open = move |config, io: &mut Io| HostileRelay::open(config, plan.clone(), io);
                add_relay(&mut world, &coalition, n, lies.wrap(*id, open));
            } else {
                add_relay(&mut world, &coalition, n, lies.wrap(*id, Relay::open));
            }
        }
        let (mut witnesses, mut authorities) = (Vec::new(), Vec::new());
        for (seat, keys) in coalition.authorities.iter().enumerate() {
            witnesses.push(keys.witness.id());
            add_witness(&mut world, &coalition, seat, lies.wrap(keys.witness.id(), Witness::open));
            authorities.push(add_authority(&mut world, network, keys, Authority::open).0);
        }
        let (mut replicas, mut desks) = (Vec::new(), Vec::new());
        for keys in &coalition.newsrooms {
            let add = |one| add_replica(&mut world, network, one, Mailbox::open).0;
            replicas.extend(keys.replicas.iter().map(add));
            desks.push(add_desk(&mut world, network, &keys.root, 4, &shown));
        }
        let params = network.genesis().params;
        Self {
            world,
            coalition,
            params,
            relays,
            witnesses,
            authorities,
            replicas,
            desks,
            shown,
            lies,
        }
    }

    pub fn node(&self, id: NodeId) -> Node {
        self.world.node_of(id).unwrap()
    }

    pub fn lie(&mut self, lie: impl FnMut(NodeId, &Request) -> Option<Response> + 'static) {
        self.lies.tell(lie);
    }

    /// Gives what a seat's witness answers to a nonce, if it has a mind to.
    pub fn time_teller(&self) -> impl Fn(NodeId, [u8; 16], Told) -> Response + use<> {
        let keys = Vec::from_iter(self.coalition.authorities.iter().map(|one| one.witness.clone()));
        let network = self.coalition.network.id();
        move |witness, nonce, (status, bulletins)| {
            let key: &Identity = keys.iter().find(|key| key.id() == witness).unwrap();
            let reading = Signed::new(Reading { network, nonce, status }, key);
            Response::Time(Box::new(Time { reading, certificate: None, bulletins }))
        }
    }

    pub fn newsroom(&self) -> MailboxId {
        MailboxId(self.witnesses.len() as u16)
    }

    /// Adds a machine of phones, without waiting for it.
    pub fn add_phones(&mut self, phones: u32) -> Handle<Phone> {
        let usual = Config::new(self.coalition.network.clone());
        let config = Config { phones, insists: true, ..usual };
        self.world.add(Place::default(), move |io| {
            let phones = Phones::open(config.clone(), io);
            phones.map(|phones| Phone {
                phones,
                events: Vec::new(),
                calls: Vec::new(),
                busy: Duration::ZERO,
                heard_on: None,
                forger: None,
            })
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
        let step = |rig: &mut Self| rig.world.run_for(rig.params.round() / 20);
        assert!(until(self, 20 * rounds, step, done), "not within {rounds} rounds: {what}");
    }

    pub fn send(&mut self, phone: Handle<Phone>, text: &str) -> MessageId {
        let to = self.newsroom();
        self.world.with(phone, |one, io| one.phones.send_tip(ME, to, text, io)).unwrap().unwrap()
    }

    pub fn texts(&self) -> Vec<String> {
        self.shown.borrow().iter().map(|tip| tip.text.to_string()).collect()
    }

    /// Reads the first tip, and answers it.
    pub fn answer(&mut self, text: &str) {
        let tip = self.shown.borrow()[0].clone();
        self.world.with(self.desks[0], |desk, io| {
            desk.0.mark_read(&tip.thread, tip.id);
            let id = lanternwire_message::MessageId::random(io.rng);
            desk.0.reply(&tip.thread, lanternwire_message::Reply::new(id, text)).unwrap();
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

    fn timed<T>(&mut self, io: &mut Io, work: impl FnOnce(&mut Phones, &mut Io) -> T) -> T {
        let (began, before) = (Instant::now(), io.actions.len());
        let done = work(&mut self.phones, io);
        self.busy += began.elapsed();
        for action in &io.actions[before..] {
            if let Action::Call { to, connection, bytes, .. } = action {
                self.calls.push((to.clone(), *connection, bytes.clone()));
            }
        }
        self.events.extend(self.phones.events());
        done
    }
}

impl Machine for Phone {
    fn handle(&mut self, mut input: Input, io: &mut Io) {
        if let Input::Reply { call, .. } = input {
            self.heard_on = Some(call);
        }
        if let (Input::Reply { bytes, .. }, Some(forge)) = (&mut input, &mut self.forger)
            && let Ok(mut response) = codec::decode(bytes)
        {
            forge(&mut response, &self.events);
            *bytes = codec::encode(&response);
        }
        self.timed(io, |phones, io| phones.handle(input, io));
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.timed(io, |phones, io| phones.poll(io))
    }

    fn status(&self) -> serde_json::Value {
        self.phones.status()
    }
}
