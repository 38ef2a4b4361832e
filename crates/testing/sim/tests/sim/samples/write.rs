//! Takes the samples from a simulated run of `vectors/sampled.toml`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::Path;
use std::rc::Rc;

use lanternwire_directory::talk::Talk;
use lanternwire_machine::{Bytes, Disk, Duration};
use lanternwire_node::{Home, Settings, files};
use lanternwire_post::talk::Talk as Post;
use lanternwire_protocol::wire::{Message, Question, Reading, Request, Response, Time};
use lanternwire_protocol::*;
use lanternwire_relay::signal::Signal;
use lanternwire_sim::Simulation;
use lanternwire_store::FileDisk;
use lanternwire_trial::Role;
use lanternwire_world::{Fate, Via};
use serde_json::json;

use super::{VECTORS, wire};

/// The message nearest this size is kept: it has its parts filled in, and is still small.
const SMALL: usize = 4000;

#[derive(Default)]
struct Samples {
    named: BTreeMap<String, Bytes>,
    directories: BTreeMap<Epoch, Bytes>,
}

impl Samples {
    fn add(&mut self, kind: &str, bytes: Bytes) {
        let Some(name) = wire::name(kind, &bytes) else { return };
        let held = self.named.entry(name).or_insert(bytes.clone());
        if bytes.len().abs_diff(SMALL) < held.len().abs_diff(SMALL) {
            *held = bytes;
        }
    }

    fn see(&mut self, via: Via, bytes: &Bytes) {
        match (via, codec::decode(bytes)) {
            (Via::Request(_), _) => return self.add("request", bytes.clone()),
            (Via::Response(_), _) => return self.add("response", bytes.clone()),
            (_, Ok(Message::Private(private))) if codec::decode::<Talk>(&private).is_ok() => {
                self.add("authority", private);
            }
            (_, Ok(Message::Private(private))) if codec::decode::<Signal>(&private).is_ok() => {
                self.add("signal", private);
            }
            (_, Ok(Message::Private(private))) => {
                let Some(mut talk) = Post::decode(&private) else { return };
                // The padding, and a month of keys, would only make the file long.
                match &mut talk {
                    Post::Keys { dated, .. } => dated.truncate(1),
                    Post::Page { bytes, .. } => bytes.truncate(SMALL),
                    Post::Note(note) => note.body.sealed.truncate(64),
                    _ => {}
                }
                self.add("mailbox", codec::bare(&talk).into());
            }
            (_, Ok(Message::Directory(one))) => {
                self.directories.insert(one.directory.epoch, codec::encode(&one));
            }
            (_, Ok(Message::Delta(_, _, delta))) => {
                let base = self.directories.get(&delta.base).map(|one| codec::decode(one).unwrap());
                let made = base.and_then(|base: Certified| delta.apply(&base.directory));
                self.directories.extend(made.map(|one| (one.directory.epoch, codec::encode(&one))));
            }
            _ => {}
        }
        self.add("message", bytes.clone());
    }

    /// The variants that so short a run doesn't send.
    fn add_the_rest(&mut self, relay: &Identity) {
        let Some(Post::Noted(note)) = Post::decode(&self.named["mailbox Noted"]) else { panic!() };
        for talk in [Post::WantNote(note), Post::PutBack { run: 1 }, Post::Knocked] {
            self.add("mailbox", codec::bare(&talk).into());
        }
        let Ok(Message::Trail(trail)) = codec::decode(&self.named["message Trail"]) else {
            panic!()
        };
        let Ok(Message::Evidence(Evidence::Proof(proof))) =
            codec::decode(&self.named["message Evidence Proof"])
        else {
            panic!()
        };
        let (batch, hop, receipt) = (trail.batch, Hop::EXIT, Box::new(trail.receipts[0].clone()));
        let redemption =
            Signed::new(Redemption { network: batch.network, relay: relay.id() }, relay);
        let account = Box::new(Account {
            trail: trail.clone().up_to(Step::FIRST),
            word: None,
            seen: vec![Signed::new(Seen { batch, missing: Step::FIRST.next().unwrap() }, relay)],
            heirs: Vec::new(),
        });
        let key = LayerKey::Curve(lanternwire_crypto::MixKey([9; 32]));
        let key =
            MailboxKey { network: batch.network, mailbox: MailboxId(4), period: 0, serial: 0, key };
        let keys = Bundle { keys: vec![Signed::new(key, relay)], cards: Vec::new() };
        let messages = [
            Message::WantKeys(Vec::new()),
            Message::Keys(keys.clone()),
            Message::KeysBesides(keys, Vec::new()),
            Message::Drain(Box::new(Signed::new(Drain { batch, hop }, relay))),
            Message::Carried(batch, lanternwire_protocol::MailboxId(4)),
            Message::WantStatements(batch),
            Message::WantLists(batch, Lists { packets: 0b1110, answers: 0b1110 }),
            Message::Dispute(Box::new(Signed::new(
                Dispute { batch, hop, against: hop.previous().unwrap() },
                relay,
            ))),
            Message::NewestStep(Box::new(Trail { batch, ..Trail::default() })),
            Message::Seen(account.clone()),
            Message::Waiver(batch, Step::DELIVERED),
            Message::Unrecorded(batch),
            Message::WantDirectory(batch.epoch),
            Message::HasDirectory(batch.epoch, [7; 8]),
            Message::WantDelta(batch.epoch, [7; 8]),
            Message::FromGateway(FromGateway::OutOfCredit(batch, 40)),
            Message::FromGateway(FromGateway::Demand(batch.round, 40)),
            Message::FromGateway(FromGateway::Forward {
                number: 7,
                origin: 9,
                request: codec::encode(&Request::Versions),
            }),
            Message::ToGateway(ToGateway::Moved(batch)),
            Message::Forwarded(7, codec::encode(&Response::Done)),
        ];
        let requests = [
            Request::Collect { batch, packet: batch.directory },
            Request::Directory(Some(batch.epoch)),
            Request::Present,
            Request::Keys,
            Request::Time([7; 16]),
            Request::Object(Object::Keys([7; 8])),
            Request::KeysWith(Default::default()),
            Request::Verdict(batch),
            Request::Trail(batch),
            Request::Ask { batch, hop, question: Question::Statements },
            Request::Proof(proof),
            Request::Change(Box::new(Change::Relay { invitations: Vec::new(), redemption })),
            Request::Show(Box::new(Evidence::Receipt(receipt.clone()))),
            Request::Inquire(receipt),
        ];
        let mut directories = self.directories.values().map(|one| codec::decode(one).unwrap());
        let [last, before]: [Certified; 2] = [(); 2].map(|()| directories.next_back().unwrap());
        let delta = Response::Delta(Box::new(Delta::between(&before.directory, &last)));
        self.named.insert("response Delta".into(), codec::encode(&delta));
        self.add("request", codec::encode(&Request::Announce(Box::new(last.clone()))));
        self.add("request", codec::encode(&Request::Versions));
        self.add("request", codec::encode(&Request::CaughtUp(MailboxId(4))));
        let reading =
            Reading { network: batch.network, nonce: [7; 16], status: Default::default() };
        let tree = lanternwire_crypto::merkle::Tree::new(vec![batch.network, batch.directory]);
        let timestamp = Signed::new(Timestamp { nonces: tree.commitment(), time_ms: 9 }, relay);
        self.add("request", codec::encode(&Request::Timestamp([7; 16])));
        self.add("message", codec::encode(&Message::WantTimestamp(tree.commitment())));
        self.add("message", codec::encode(&Message::Timestamp(Box::new(timestamp.clone()))));
        let responses = [
            Response::Timestamps(Timestamps { signed: vec![timestamp], path: tree.path(0..1) }),
            Response::CaughtUp(Vec::new()),
            Response::Versions(Vec::new()),
            Response::Done,
            Response::Stopped,
            Response::Time(Box::new(Time {
                reading: Signed::new(reading, relay),
                certificate: Some(Signed::new(
                    GatewayCertificate { network: batch.network, gateway: relay.id() },
                    relay,
                )),
                bulletins: Vec::new(),
            })),
            Response::Status(Default::default()),
            Response::Directory(Box::new(last.clone())),
            Response::Verdict(Verdict::Steps(account)),
            Response::Trail(trail),
        ];
        let Ok(Talk::Report(basis)) = codec::decode(&self.named["authority Report"]) else {
            panic!()
        };
        let of = Withdrawn::Invitation(relay.id());
        let withdrawal = Signed::new(Withdrawal { network: batch.network, of }, relay);
        let (signed, invitations) = (vec![withdrawal.clone()], Vec::new());
        let talks = [
            Talk::WantSecond(Box::new(Change::Withdrawal { signed, invitations })),
            Talk::Second(Box::new(withdrawal)),
            Talk::Demand(batch.round, 40),
            Talk::WantDocuments(batch.epoch),
            Talk::WantBasis(batch.directory),
            Talk::Basis(basis),
            Talk::Directory(Box::new(last.clone())),
        ];
        messages.iter().for_each(|one| self.add("message", codec::encode(one)));
        requests.iter().for_each(|one| self.add("request", codec::encode(one)));
        responses.iter().for_each(|one| self.add("response", codec::encode(one)));
        talks.iter().for_each(|one| self.add("authority", codec::encode(one)));
    }
}

fn write_home(simulation: &mut Simulation, role: Role, kind: lanternwire_node::Role) {
    let (cast, node) = (simulation.stage.cast.clone(), role.node(0));
    let settings = Settings {
        listen_public: cast.public(node).map(|_| ([127, 0, 0, 1], 2).into()),
        address: cast.endpoint(node).filter(|_| role == Role::Relay).map(|one| one.peers.clone()),
        ..Settings::new(kind, ([127, 0, 0, 1], 1).into())
    };
    let path = Path::new(VECTORS).join(format!("folders/1/{role}"));
    // A released version's folders are never written again.
    if path.exists() {
        return;
    }
    let home = Home::create(&path, settings, cast.network(), cast.identity(node).unwrap()).unwrap();
    if role == Role::Authority {
        let share = codec::encode(cast.coalition.authorities[0].beacon.as_ref().unwrap());
        files::write_secret(&path.join(Home::BEACON), &share).unwrap();
    }
    let handle = simulation.node(node);
    let (from, mut to) =
        (simulation.world.disk(handle), FileDisk::open(home.path.join(Home::DATA)).unwrap());
    for name in from.list().unwrap() {
        let len = from.size(&name).unwrap().unwrap();
        to.write(&name, 0, &from.read(&name, 0, len as usize).unwrap()).unwrap();
    }
}

#[test]
#[ignore = "writes the vectors; run it only when the wire changes"]
fn write_samples() {
    let scenario = std::fs::read_to_string(format!("{VECTORS}/sampled.toml")).unwrap();
    let (mut simulation, samples) = (Simulation::of(&scenario), Rc::new(RefCell::default()));
    let seen: Rc<RefCell<Samples>> = samples.clone();
    simulation.watch(move |passing| {
        seen.borrow_mut().see(passing.via, passing.bytes);
        Fate::Pass
    });
    simulation.run_to(Duration::from_secs(5));
    write_home(&mut simulation, Role::Relay, lanternwire_node::Role::Relay);
    write_home(&mut simulation, Role::Mailbox, lanternwire_node::Role::Mailbox);
    simulation.finish();
    write_home(&mut simulation, Role::Witness, lanternwire_node::Role::Witness);
    write_home(&mut simulation, Role::Authority, lanternwire_node::Role::Authority);

    let mut samples = samples.take();
    samples.add_the_rest(&simulation.cast().coalition.relays[0]);
    let named = samples.named.iter().map(|(name, bytes)| (name, hex::encode(bytes)));
    let all = json!({
        "genesis": hex::encode(codec::encode(simulation.cast().network().signed())),
        "directories": samples.directories.values().map(hex::encode).collect::<Vec<_>>(),
        "samples": named.collect::<BTreeMap<_, _>>(),
    });
    let text = serde_json::to_string_pretty(&all).unwrap() + "\n";
    std::fs::write(format!("{VECTORS}/wire.json"), text).unwrap();
}
