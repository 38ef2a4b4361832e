//! A network of one cascade, in which every phone is a node of its own.
//!
//! Its first epoch never ends and all evidence is lost, so a hostile relay may cheat for as long as
//! an experiment needs. On a real network it would be expelled.

use std::cell::RefCell;
use std::rc::Rc;

use lanternwire_directory::Authority;
use lanternwire_founding::{Coalition, Spec};
use lanternwire_inbox::Inbox;
use lanternwire_machine::{Address, Duration, Input, Io, Machine, Rng};
use lanternwire_mailbox::Mailbox;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Endpoint, HOPS, MailboxId, Params, Round, bulk};
use lanternwire_relay::Relay;
use lanternwire_witness::Witness;
use lanternwire_world::{Fate, Handle, Node, Passing, Place, Via, World};
use rand::SeedableRng;

use super::broken::Server;
use super::phone::{Flaw, Phone};
use super::relay::{Shared, Spy};

pub struct Setup {
    pub params: Params,
    pub authorities: usize,
    pub newsrooms: usize,
    pub replicas: usize,
    pub phones: usize,
    pub flaw: Option<Flaw>,
}

impl Default for Setup {
    /// The default parameters, but for one cohort with a slot in every round.
    fn default() -> Self {
        let params =
            Params { epoch_rounds: 1_000_000, slot_rounds: 1, lanes: 1, ..Params::default() };
        Self { params, authorities: 1, newsrooms: 3, replicas: 1, phones: 1, flaw: None }
    }
}

pub struct Net {
    pub world: World,
    pub params: Params,
    pub phones: Vec<Handle<Phone>>,
    pub witnesses: Vec<Handle<Server>>,
    /// The replicas and the desk of the newsroom at [`Net::newsroom`].
    pub replicas: Vec<Handle<Server>>,
    pub desk: Node,
    pub relays: Rc<RefCell<Shared>>,
}

impl Net {
    /// Runs until every phone has sent cover for a while, and stops as a round begins.
    pub fn start(setup: &Setup, seed: u64) -> Self {
        let mut spec = Spec::named(setup.params, setup.authorities, HOPS, setup.newsrooms);
        spec.newsrooms.iter_mut().for_each(|one| one.replicas.truncate(setup.replicas));
        let coalition = Coalition::generate(spec, &mut Rng::seed_from_u64(seed));
        let coalition = coalition.expect("the setup makes a valid genesis");
        let (mut world, relays) = (World::new(seed, 0), Rc::default());
        let witnesses = add_seats(&mut world, &coalition);
        let (replicas, desk) = add_newsrooms(&mut world, &coalition).swap_remove(0);
        add_relays(&mut world, &coalition, &relays);
        world.run_for(setup.params.rounds(12));
        let add_phone = |_| {
            let (network, flaw) = (coalition.network.clone(), setup.flaw);
            world.add(Place::default(), move |io| Phone::open(network.clone(), flaw, io))
        };
        let phones: Vec<_> = (0..setup.phones).map(add_phone).collect();
        world.run_for(setup.params.rounds(8 + setup.params.slot_rounds));
        assert!(world.get(phones[0]).is_some_and(|one| one.phones.ready()), "an epoch has begun");
        let params = setup.params;
        let mut net = Self { world, params, phones, witnesses, replicas, desk, relays };
        net.watch(|_| {});
        net
    }

    /// The newsroom that sources write to.
    pub fn newsroom(&self) -> MailboxId {
        MailboxId(self.witnesses.len() as u16)
    }

    pub fn round(&self) -> Round {
        Round(self.world.elapsed().as_millis() as u64 / self.params.round_ms)
    }

    pub fn run(&mut self, rounds: u64) {
        self.world.run_for(self.params.rounds(rounds));
    }

    /// Shows every message to `watcher`.
    pub fn watch(&mut self, mut watcher: impl FnMut(&Passing) + 'static) {
        self.world.watch(move |passing| {
            watcher(passing);
            let evidence = || matches!(bulk::decode(passing.bytes), Ok(Message::Evidence(_)));
            if passing.via == Via::Link && evidence() { Fate::Lose } else { Fate::Pass }
        });
    }

    pub fn with<M: 'static, T>(
        &mut self,
        node: Handle<M>,
        work: impl FnOnce(&mut M, &mut Io) -> T,
    ) -> T {
        self.world.with(node, work).expect("no node stops")
    }

    /// Has a phone write a tip of this many packets to [`Net::newsroom`].
    pub fn write(&mut self, phone: Handle<Phone>, packets: usize) {
        let (newsroom, params) = (self.newsroom(), self.params);
        self.with(phone, |phone, io| phone.write(newsroom, &params, packets, io));
    }
}

fn add_seats(world: &mut World, coalition: &Coalition) -> Vec<Handle<Server>> {
    let add =
        |(keys, seat): (&lanternwire_founding::AuthorityKeys, &lanternwire_protocol::Seat)| {
            let (network, own) = (coalition.network.clone(), keys.clone());
            world.add(Place::server(seat.authority), move |io| {
                let (identity, beacon) = (own.authority.clone(), own.beacon.clone());
                let network = network.clone();
                Authority::open(lanternwire_directory::Config { network, identity, beacon }, io)
            });
            let (network, identity) = (coalition.network.clone(), keys.witness.clone());
            world.add(Place::public(seat.witness, seat.witness_address.public()), move |io| {
                let config = lanternwire_witness::Config {
                    network: network.clone(),
                    identity: identity.clone(),
                };
                Witness::open(config, io).map(|honest| Server::new(honest, &network, &identity))
            })
        };
    let seats = coalition.network.seats.iter().map(|seat| &seat.body);
    coalition.authorities.iter().zip(seats).map(add).collect()
}

fn add_newsrooms(world: &mut World, coalition: &Coalition) -> Vec<(Vec<Handle<Server>>, Node)> {
    let add = |keys: &lanternwire_founding::NewsroomKeys| {
        let replicas = keys.replicas.iter().cloned().map(|identity| {
            let network = coalition.network.clone();
            world.add(Place::server(identity.id()), move |io| {
                let (own, network) = (identity.clone(), network.clone());
                let config =
                    lanternwire_mailbox::Config { network: network.clone(), identity: own };
                Mailbox::open(config, io).map(|honest| Server::new(honest, &network, &identity))
            })
        });
        let replicas = replicas.collect();
        let (network, root) = (coalition.network.clone(), keys.root.clone());
        let desk = world.add(Place::server(root.id()), move |io| {
            let config = lanternwire_inbox::Config::new(network.clone(), root.clone());
            let config = config.expect("the genesis lists it");
            Inbox::open(lanternwire_inbox::Config { work_bits: 0, ..config }, io).map(Desk)
        });
        (replicas, desk.into())
    };
    coalition.newsrooms.iter().map(add).collect()
}

fn add_relays(world: &mut World, coalition: &Coalition, shared: &Rc<RefCell<Shared>>) {
    for (index, identity) in coalition.relays.iter().enumerate() {
        let peers = Address { host: format!("relay-{index}"), port: 1 };
        let endpoint = Endpoint { peers, public_port: 2 };
        let place = Place::public(identity.id(), endpoint.public());
        let (network, identity) = (coalition.network.clone(), identity.clone());
        let (config, shared) =
            (lanternwire_relay::Config { network, identity, endpoint }, shared.clone());
        world.add(place, move |io| Relay::with_mixer(config.clone(), Spy(shared.clone()), io));
    }
}

/// A desk that shows each tip as it comes, and never replies.
struct Desk(Inbox);

impl Machine for Desk {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.0.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let wait = self.0.poll(io);
        self.0.show(io, |_| true);
        wait
    }

    fn status(&self) -> serde_json::Value {
        self.0.status()
    }
}
