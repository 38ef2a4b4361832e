//! A network of one cascade or a few, in which every phone is a node of its own.
//!
//! Its first epoch never ends and all evidence and listings are lost, so a hostile relay may cheat for as
//! long as an experiment needs. On a real network it would be expelled.

use std::convert::Infallible;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard};

use lanternwire_directory::Authority;
use lanternwire_founding::{Coalition, NewsroomKeys, Spec};
use lanternwire_gateway::Gateway;
use lanternwire_machine::Io;
use lanternwire_mailbox::Mailbox;
use lanternwire_message::{MessageId, Reply};
use lanternwire_protocol::wire::{Message, Response};
use lanternwire_protocol::{HOPS, MailboxId, Params, Round, bulk, codec};
use lanternwire_relay::Relay;
use lanternwire_rig::{
    Desk, Tips, add_authority, add_desk, add_gateway, add_relay, add_replica, add_witness, found,
};
use lanternwire_witness::Witness;
use lanternwire_world::{Fate, Handle, Passing, Place, Via, World};

use super::broken::Server;
use super::phone::{Flaw, Phone};
use super::relay::{Shared, Spy};

pub struct Setup {
    pub params: Params,
    pub authorities: usize,
    pub cascades: usize,
    pub newsrooms: usize,
    pub replicas: usize,
    pub phones: usize,
    pub flaw: Option<Flaw>,
    /// Entries hold back every other slot's receipt and answer, so phones ride as often as they may.
    pub forces_rides: bool,
}

impl Setup {
    /// With a cascade for rides to take, and time for them between slots.
    pub fn riding(self) -> Self {
        let params = Params { slot_rounds: 3, ..self.params };
        Self { params, cascades: 2, forces_rides: true, ..self }
    }
}

impl Default for Setup {
    /// The default parameters, but for one cohort with a slot in every round.
    fn default() -> Self {
        let params =
            Params { epoch_rounds: 1_000_000, slot_rounds: 1, lanes: 1, ..Params::default() };
        Self {
            params,
            authorities: 1,
            cascades: 1,
            newsrooms: 3,
            replicas: 1,
            phones: 1,
            flaw: None,
            forces_rides: false,
        }
    }
}

pub struct Net {
    pub world: World,
    pub params: Params,
    pub coalition: Rc<Coalition>,
    pub phones: Vec<Handle<Phone>>,
    pub witnesses: Vec<Handle<Server>>,
    /// The replicas and the desk of the newsroom at [`Net::newsroom`].
    pub replicas: Vec<Handle<Server>>,
    pub desk: Handle<Desk>,
    shown: Tips,
    relays: Arc<Mutex<Shared>>,
    forces_rides: bool,
}

impl Net {
    pub fn relays(&self) -> MutexGuard<'_, Shared> {
        lanternwire_machine::lock(&self.relays)
    }

    /// Runs until every phone has sent cover for a while, and stops as a round begins.
    pub fn start(setup: &Setup, seed: u64) -> Self {
        let relays = setup.cascades * HOPS;
        let mut spec = Spec::named(setup.params, setup.authorities, relays, setup.newsrooms);
        spec.newsrooms.iter_mut().for_each(|one| one.replicas.truncate(setup.replicas));
        let ((mut world, coalition), relays) = (found(spec, seed), Arc::<Mutex<Shared>>::default());
        let witnesses = add_seats(&mut world, &coalition);
        let (replicas, desk, shown) = add_newsrooms(&mut world, &coalition).swap_remove(0);
        for n in 0..coalition.relays.len() {
            let shared = relays.clone();
            let open =
                move |config, io: &mut Io| Relay::with_mixer(config, Spy::new(shared.clone()), io);
            add_relay(&mut world, &coalition, n, open);
        }
        world.run_for(setup.params.rounds(12));
        let add_phone = |_| {
            let (network, flaw) = (coalition.network.clone(), setup.flaw);
            world.add(Place::default(), move |io| Phone::open(network.clone(), flaw, io))
        };
        let phones: Vec<_> = (0..setup.phones).map(add_phone).collect();
        world.run_for(setup.params.rounds(8 + setup.params.slot_rounds));
        assert!(world.get(phones[0]).is_some_and(|one| one.phones.ready()), "an epoch has begun");
        let params = setup.params;
        let mut net = Self {
            world,
            params,
            coalition: Rc::new(coalition),
            phones,
            witnesses,
            replicas,
            desk,
            shown,
            relays,
            forces_rides: setup.forces_rides,
        };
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
        self.lose(move |passing| {
            watcher(passing);
            false
        });
    }

    /// Shows every message to `is_lost`, in place of any watcher.
    pub fn lose(&mut self, mut is_lost: impl FnMut(&Passing) -> bool + 'static) {
        let (params, forces_rides) = (self.params, self.forces_rides);
        self.world.watch(move |passing| {
            let evidence = || matches!(bulk::decode(passing.bytes), Ok(Message::Evidence(_)));
            if is_lost(passing) || passing.via == Via::Link && evidence() {
                Fate::Lose
            } else if forces_rides && is_held_back(passing, &params) {
                Fate::Delay(params.round())
            } else {
                Fate::Pass
            }
        });
    }

    /// Has a hostile gateway change each response to these phones.
    pub fn show_phones(
        &mut self,
        phones: &[Handle<Phone>],
        gateway: impl Fn(&mut Response) + 'static,
    ) {
        let gateway = Rc::new(gateway);
        phones
            .iter()
            .for_each(|one| self.with(*one, |phone, _| phone.gateway = Some(gateway.clone())));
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
        let newsroom = self.newsroom();
        self.with(phone, |phone, io| phone.write(newsroom, packets, io));
    }

    /// Has that newsroom answer its first tip at once, and withdraw its last answer.
    pub fn reply(&mut self) {
        let thread = self.shown.borrow()[0].thread.clone();
        let reply = |desk: &mut Desk, io: &mut Io| {
            desk.0.withdraw(thread.id());
            desk.0.ask(io.now.steady);
            desk.0.reply(&thread, Reply::new(MessageId::random(io.rng), "Tell me more."))
        };
        self.with(self.desk, reply).expect("it has a text");
    }
}

fn is_held_back(passing: &Passing, params: &Params) -> bool {
    let slot = passing.at.div_duration_f64(params.rounds(params.slot_rounds)) as u64;
    slot.is_multiple_of(2)
        && matches!(passing.via, Via::Response(_))
        && matches!(codec::decode(passing.bytes), Ok(Response::Accepted(_) | Response::Answered(_)))
}

fn add_seats(world: &mut World, coalition: &Coalition) -> Vec<Handle<Server>> {
    let add = |(seat, keys)| {
        add_authority(world, &coalition.network, keys, Authority::open);
        add_gateway(world, coalition, (seat, 0), |config, io| {
            Ok::<_, Infallible>(Gateway::open(config, io))
        });
        add_witness(world, coalition, seat, |config, io| {
            let honest = Witness::open(config.clone(), io);
            honest.map(|honest| Server::new(honest, &config.network, &config.identity))
        })
    };
    coalition.authorities.iter().enumerate().map(add).collect()
}

fn add_newsrooms(
    world: &mut World,
    coalition: &Coalition,
) -> Vec<(Vec<Handle<Server>>, Handle<Desk>, Tips)> {
    let add = |keys: &NewsroomKeys| {
        let replicas = keys.replicas.iter().map(|identity| {
            add_replica(world, &coalition.network, identity, |config, io| {
                let (network, identity) = (config.network.clone(), config.identity.clone());
                Mailbox::open(config, io).map(|honest| Server::new(honest, &network, &identity))
            })
        });
        let (replicas, shown) = (replicas.collect(), Tips::default());
        (replicas, add_desk(world, &coalition.network, &keys.root, 0, &shown), shown)
    };
    coalition.newsrooms.iter().map(add).collect()
}
