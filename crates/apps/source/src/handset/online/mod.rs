//! A phone with its vault, on a simulated network with one newsroom.

mod active;
mod disks;
mod lives;
mod locked;
mod old_epochs;
mod rationing;
mod reading;
mod released;
mod roots;
mod sending;
mod sleeps;
mod tables;
mod waits;
mod wakings;

use lanternwire_directory::Authority;
use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::{Action, Disk, Session};
use lanternwire_mailbox::Mailbox;
use lanternwire_message::Reply;
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Params, codec};
use lanternwire_relay::Relay;
use lanternwire_rig::{
    Desk, Tips, add_authority, add_desk, add_relay, add_replica, add_witness, found, until,
};
use lanternwire_witness::Witness;
use lanternwire_world::{Fate, Handle, Node, Place, World};
use rand::Rng as _;
use rand::distr::{Alphanumeric, SampleString};

use super::*;
use crate::Progress;
use crate::phrase::Seed;

const NEWSROOM: MailboxId = MailboxId(1);

/// The rounds in an era.
const ERA: u64 = 100;

struct Rig {
    world: World,
    coalition: Coalition,
    params: Params,
    replicas: Vec<Handle<Mailbox>>,
    witness: Handle<Witness>,
    authority: Node,
    /// The founding servers, of every kind.
    servers: Vec<Node>,
    desk: Handle<Desk>,
    shown: Tips,
    phone: Handle<Handset>,
}

fn params() -> Params {
    let short = Params { round_ms: 400, slot_rounds: 1, list_rounds: 30, ..Params::default() };
    Params { keep_rounds: 6 * ERA, lanes: 1, relay_loops: 0, witness_loops: 0, ..short }
}

fn draw_seed(newsroom: MailboxId, io: &mut Io) -> Seed {
    borsh::from_slice(&codec::bare(&(io.rng.random::<u128>(), newsroom))).unwrap()
}

impl Rig {
    /// The phone is connected, and its vault is open and empty.
    fn new(params: Params) -> Self {
        Self::with_newsroom(params, NEWSROOM)
    }

    /// Any newsrooms with lower numbers are listed, and never start.
    fn with_newsroom(params: Params, mailbox: MailboxId) -> Self {
        Self::sized(params, mailbox, 5, 8)
    }

    fn sized(params: Params, mailbox: MailboxId, relays: usize, work_bits: u8) -> Self {
        let (mut world, coalition) = found(Spec::named(params, 1, relays, mailbox.0.into()), 1);
        let (network, shown) = (coalition.network.clone(), Tips::default());
        let mut servers = Vec::from_iter(
            (0..relays).map(|n| add_relay(&mut world, &coalition, n, Relay::open).0),
        );
        let witness = add_witness(&mut world, &coalition, 0, Witness::open);
        let seat = add_authority(&mut world, &network, &coalition.authorities[0], Authority::open);
        let authority = seat.0;
        servers.extend([witness.0, authority]);
        let keys = coalition.newsrooms.last().unwrap();
        let add = |one| add_replica(&mut world, &network, one, Mailbox::open);
        let replicas = Vec::from_iter(keys.replicas.iter().map(add));
        servers.extend(replicas.iter().map(|one| one.0));
        let desk = add_desk(&mut world, &network, &keys.root, work_bits, &shown);
        let phone = world.add(Place::default(), move |io| Handset::open(network.clone(), io));
        let mut rig = Self {
            world,
            coalition,
            params,
            replicas,
            witness,
            authority,
            servers,
            desk,
            shown,
            phone,
        };
        rig.until(200, "the phone connects", |rig| {
            rig.phone().answered >= 3 && rig.phone().phones.card(mailbox).is_ok()
        });
        rig.with(|phone, io| phone.create(Key::quick(phone.salt()), io));
        rig
    }

    fn phone(&self) -> &Handset {
        self.world.get(self.phone).unwrap()
    }

    fn with<T>(&mut self, work: impl FnOnce(&mut Handset, &mut Io) -> T) -> T {
        self.world.with(self.phone, work).unwrap()
    }

    fn run(&mut self, rounds: u64) {
        self.world.run_for(self.params.rounds(rounds));
    }

    #[track_caller]
    fn until(&mut self, rounds: u64, what: &str, done: impl Fn(&Self) -> bool) {
        let step = |rig: &mut Self| rig.world.run_for(rig.params.round() / 4);
        assert!(until(self, 4 * rounds, step, done), "not within {rounds} rounds: {what}");
    }

    fn set_offline(&mut self, is_offline: bool) {
        self.cut_off(is_offline.then_some(self.phone.0));
    }

    fn cut_off(&mut self, node: Option<Node>) {
        self.world.watch(move |passing| {
            if node.is_some_and(|node| [passing.from, passing.to].contains(&node)) {
                Fate::Lose
            } else {
                Fate::Pass
            }
        });
    }

    fn wipe_replicas(&mut self) {
        for replica in self.replicas.clone() {
            self.world.kill(replica);
            *self.world.disk(replica) = Default::default();
        }
        self.replicas.clone().into_iter().for_each(|replica| self.world.start(replica).unwrap());
    }

    fn lose_answers(&mut self) {
        let phone = self.phone.0;
        self.world.watch(move |passing| {
            let is_answer = matches!(codec::decode(passing.bytes), Ok(Response::Answered(_)));
            if passing.to == phone && is_answer { Fate::Lose } else { Fate::Pass }
        });
    }

    fn lock(&mut self) {
        self.with(Handset::lock).unwrap();
    }

    fn unlock(&mut self) {
        self.with(|phone, io| phone.unlock(Key::quick(phone.salt()), io)).unwrap();
    }

    fn stop(&mut self) {
        self.with(Handset::save).unwrap();
        self.world.kill(self.phone);
    }

    fn start(&mut self) {
        self.world.start(self.phone).unwrap();
        self.unlock();
    }

    fn send(&mut self, text: &str) -> ThreadId {
        self.with(|phone, io| {
            let seed = draw_seed(NEWSROOM, io);
            let mut conversation = seed.conversation();
            if let Some(card) = phone.likely_card(NEWSROOM).unwrap() {
                conversation.work(&card, u64::MAX);
            }
            phone.send((seed, conversation), text.into(), io).unwrap()
        })
    }

    /// Sends a tip, and waits until the desk has it and the phone knows that it is stored.
    fn deliver(&mut self, text: &str) {
        let thread = self.send(text).0 as usize;
        self.until(60, "the tip is stored and shown", |rig| {
            rig.thread(thread).messages[0].state == Progress::Stored
                && rig.tips().contains(&text.into())
        });
    }

    /// Replies to the desk's tip number `tip`.
    fn answer(&mut self, tip: usize, text: &str) {
        let thread = self.shown.borrow()[tip].thread.clone();
        self.world.with(self.desk, |desk, io| {
            let id = lanternwire_message::MessageId::random(io.rng);
            desk.0.reply(&thread, Reply::new(id, text)).unwrap();
            desk.0.ask(io.now.steady);
        });
        self.run(4);
    }

    fn tips(&self) -> Vec<String> {
        self.shown.borrow().iter().map(|tip| tip.text.to_string()).collect()
    }

    fn thread(&self, number: usize) -> Thread {
        self.phone().threads().unwrap().remove(number)
    }

    /// Those of the first conversation.
    fn replies(&self) -> Vec<String> {
        let messages = self.thread(0).messages.into_iter();
        messages.filter(|one| one.state == Progress::Received).map(|one| one.text).collect()
    }

    fn state(&self) -> Progress {
        self.thread(0).messages[0].state
    }
}

#[test]
fn a_lock_leaves_the_kept_connection_as_it_is_and_a_wipe_closes_it() {
    let mut rig = Rig::new(Params { slot_rounds: 12, ..params() });
    let answered = rig.phone().answered;
    rig.until(30, "an answer comes", |rig| rig.phone().answered > answered);
    let closes =
        |io: &Io| io.actions.iter().any(|one| matches!(one, Action::EndSession(Session(0))));
    assert!(!rig.with(|phone, io| phone.lock(io).map(|_| closes(io))).unwrap());
    assert!(rig.with(|phone, io| phone.wipe(io).map(|_| closes(io))).unwrap());
}

#[test]
fn a_trace_is_refused_with_no_connection_and_ends_at_a_lock() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    rig.stop();
    rig.start();
    assert!(rig.with(|phone, _| phone.trace(ThreadId(0))).is_err());
    rig.until(20, "the phone connects", |rig| rig.phone().phones.ready());
    let answer = rig.with(|phone, _| phone.trace(ThreadId(0))).unwrap();
    rig.lock();
    rig.world.watch(|passing| {
        assert!(!matches!(
            codec::decode(passing.bytes),
            Ok(Request::Trail(_) | Request::Ask { .. })
        ));
        Fate::Pass
    });
    rig.run(10);
    assert!(matches!(answer.try_recv(), Err(mpsc::TryRecvError::Disconnected)));
}
