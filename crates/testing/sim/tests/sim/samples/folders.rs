//! `vectors/folders/1`: each server's folder, as format version 1 wrote it.

use std::path::Path;

use lanternwire_directory::Authority;
use lanternwire_machine::{Action, Disk, Duration, Input, Io, Machine, Now, Rng, Wall};
use lanternwire_mailbox::Mailbox;
use lanternwire_node::Home;
use lanternwire_post::talk::{Cursor, Talk};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Epoch, NodeId, Round, codec};
use lanternwire_relay::Relay;
use lanternwire_store::MemoryDisk;
use lanternwire_witness::Witness;
use rand::SeedableRng;

use super::VECTORS;

/// A sample's home, and a copy of its data.
struct Sample(Home, MemoryDisk);

impl Sample {
    fn of(role: &str) -> Self {
        let home = Home::open(&Path::new(VECTORS).join("folders/1").join(role)).unwrap();
        assert_eq!(home.settings.role.to_string(), role);
        let mut disk = MemoryDisk::new();
        for file in std::fs::read_dir(home.path.join(Home::DATA)).unwrap().map(Result::unwrap) {
            let bytes = std::fs::read(file.path()).unwrap();
            disk.write(file.file_name().to_str().unwrap(), 0, &bytes).unwrap();
        }
        Self(home, disk)
    }

    /// Runs `work` at about the time that the sample was taken. Also gives what it sent.
    fn lend<T>(&mut self, work: impl FnOnce(Home, &mut Io) -> T) -> (T, Vec<Message>) {
        let wall = Wall(Duration::from_millis(self.0.network.start_ms() + 10_000));
        let (now, mut actions) = (Now { wall, ..Now::default() }, Vec::new());
        let rng = &mut Rng::seed_from_u64(1);
        let done =
            work(self.0.clone(), &mut Io { now, disk: &mut self.1, rng, actions: &mut actions });
        let sent = actions.into_iter().filter_map(|action| match action {
            Action::Send { bytes, .. } => codec::decode(&bytes).ok(),
            _ => None,
        });
        (done, sent.collect())
    }

    fn ask(&mut self, machine: &mut impl Machine, from: NodeId, message: &Message) -> Vec<Message> {
        let input = Input::Peer { from, bytes: codec::encode(message) };
        let asked = self.lend(|_, io| {
            machine.handle(input, io);
            machine.poll(io)
        });
        asked.1
    }
}

#[test]
fn a_stored_relay_still_shows_a_trail_with_its_receipt() {
    let mut sample = Sample::of("relay");
    let (mut relay, _) = sample.lend(|Home { network, identity, settings, .. }, io| {
        Relay::open(
            lanternwire_relay::Config {
                network,
                identity,
                address: settings.address.clone().unwrap(),
            },
            io,
        )
        .unwrap()
    });
    let (me, roster) = (sample.0.identity.id(), relay.follower().roster(Epoch(1)).unwrap().clone());
    let batch = roster.batch(roster.place_of(me).unwrap().0, Round(12));
    let sent =
        sample.ask(&mut relay, roster.witnesses().next().unwrap(), &Message::WantTrail(batch));
    assert!(sent.iter().any(|one| matches!(one, Message::Trail(trail)
        if trail.lists.len() == 6 && trail.receipts.iter().any(|one| one.signer == me))));
    assert_ne!(relay.status()["mix_keys"], 0);
}

#[test]
fn a_stored_mailbox_still_lists_its_records_and_keys() {
    let mut sample = Sample::of("mailbox");
    let (mut mailbox, _) = sample.lend(|Home { network, identity, .. }, io| {
        Mailbox::open(lanternwire_mailbox::Config { network, identity }, io).unwrap()
    });
    // It answers nobody until it has found that it is at its address.
    sample.lend(|_, io| mailbox.poll(io));
    let peer = sample.0.network.genesis().newsrooms[0].replicas[1].id;
    let (after, index) = (Cursor::default(), Default::default());
    let list = codec::bare(&Talk::List { id: 1, after, keys: None, index, at_once: false });
    let sent = sample.ask(&mut mailbox, peer, &Message::Private(list.into()));
    let listing = sent.iter().find_map(|one| match one {
        Message::Private(private) => match Talk::decode(private)? {
            Talk::Listing(listing) => Some(listing),
            _ => None,
        },
        _ => None,
    });
    let listing = listing.unwrap();
    assert_eq!((listing.rows.len(), listing.periods.len()), (11, 61));
}

#[test]
fn a_stored_witness_still_holds_its_documents() {
    let (witness, _) = Sample::of("witness").lend(|Home { network, identity, .. }, io| {
        Witness::open(lanternwire_witness::Config { network, identity }, io).unwrap()
    });
    let latest = witness.liaison().latest();
    assert_eq!((latest.epoch(), latest.record.expelled().count()), (Epoch(4), 1));
    assert_eq!(witness.follower().newest().epoch, Epoch(4));
}

#[test]
fn a_stored_authority_still_holds_its_ledger() {
    let (authority, _) =
        Sample::of("authority").lend(|Home { network, identity, path, .. }, io| {
            let beacon = codec::decode(&std::fs::read(path.join(Home::BEACON)).unwrap()).unwrap();
            Authority::open(
                lanternwire_directory::Config {
                    network,
                    identity,
                    beacon: Some(beacon),
                    earlier: Vec::new(),
                },
                io,
            )
            .unwrap()
        });
    let ledger = authority.ledger();
    assert_eq!((ledger.epoch(), ledger.record().expelled().count()), (Epoch(4), 1));
}
