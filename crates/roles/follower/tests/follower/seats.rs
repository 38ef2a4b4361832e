//! A follower believes enough seats, and not enough keys, and gives no one peer much of its time.

use lanternwire_crypto::MixKey;
use lanternwire_follower::Follower;
use lanternwire_founding::{AuthorityKeys, Coalition, Spec};
use lanternwire_machine::{Action, Io, Now, Rng};
use lanternwire_protocol::wire::{Message, Pong, Response};
use lanternwire_protocol::*;
use lanternwire_store::MemoryDisk;
use rand::SeedableRng;

/// The first epoch's directory, in which these seats have new witness keys.
fn rekeyed(network: &Network, authorities: &[AuthorityKeys], new: &[NodeId]) -> Certified {
    let founding = Roster::founding(network);
    let mut directory =
        Directory { epoch: Epoch(1), previous: founding.digest(), ..Directory::clone(&founding) };
    for ((seat, keys), witness) in directory.seats.iter_mut().zip(authorities).zip(new) {
        *seat = Signed::new(Seat { serial: 1, witness: *witness, ..seat.body.clone() }, &keys.root);
    }
    let signatures = authorities.iter().map(|one| one.authority.sign(&directory.digest()));
    Certified { signatures: (0..).zip(signatures).collect(), directory }
}

#[test]
fn a_server_that_no_witness_answers_takes_a_true_directory_from_a_public_port_and_no_other() {
    let rng = &mut Rng::seed_from_u64(1);
    let Coalition { network, authorities, relays, .. } =
        Coalition::generate(Spec::named(Params::default(), 4, 5, 1), rng).unwrap();
    let new = [(); 4].map(|()| Identity::generate(rng).id());
    let certified = rekeyed(&network, &authorities, &new);
    let forged = Certified { signatures: certified.signatures[..2].to_vec(), ..certified.clone() };

    let disk = &mut MemoryDisk::new();
    let io = &mut Io { now: Now::default(), disk, rng, actions: &mut Vec::new() };
    let mut follower = Follower::open(network.clone(), relays[0].id(), io);
    let mut asked = Vec::new();
    for (answer, epoch) in [(forged, Epoch(0)), (certified, Epoch(1))] {
        io.now.steady = io.now.steady + network.rounds(4);
        follower.poll(io);
        let (call, to) = (io.actions.drain(..))
            .find_map(
                |one| if let Action::Call { call, to, .. } = one { Some((call, to)) } else { None },
            )
            .expect("it asks");
        follower.hear_reply(call, &codec::encode(&Response::Directory(Box::new(answer))), io);
        assert_eq!(follower.newest().epoch, epoch);
        asked.push(to);
    }
    assert_ne!(asked[0], asked[1]);

    io.now.steady = io.now.steady + network.rounds(4);
    new.iter()
        .for_each(|witness| _ = follower.handle(*witness, Message::Pong(Pong::default()), io));
    follower.poll(io);
    assert!(!io.actions.iter().any(|one| matches!(one, Action::Call { .. })));
}

#[test]
fn a_seat_that_has_just_changed_its_witness_key_is_heard_once() {
    let rng = &mut Rng::seed_from_u64(1);
    let Coalition { network, authorities, relays, .. } =
        Coalition::generate(Spec::named(Params::default(), 4, 5, 1), rng).unwrap();
    let new = Identity::generate(rng).id();
    let certified = rekeyed(&network, &authorities, &[new]);

    let (now, disk) = (Now::default(), &mut MemoryDisk::new());
    let io = &mut Io { now, disk, rng, actions: &mut Vec::new() };
    let mut follower = Follower::open(network.clone(), relays[0].id(), io);
    let expelled = Standing::Expelled { epoch: Epoch(1) };
    let lie = || Message::Pong(Pong { standing: expelled, ..Pong::default() });
    follower.handle(authorities[0].witness.id(), lie(), io);
    assert!(follower.adopt(certified.verify(&network).unwrap(), io));
    follower.handle(new, lie(), io);
    assert_eq!(follower.standing(now), Standing::Unknown);
    follower.handle(authorities[1].witness.id(), lie(), io);
    assert_eq!(follower.standing(now), expelled);
}

/// The messages that a server sends to a relay that asks the same thing a hundred times.
fn answers(is_witness: bool, question: impl Fn() -> Message) -> usize {
    let rng = &mut Rng::seed_from_u64(1);
    let Coalition { network, authorities, relays, .. } =
        Coalition::generate(Spec::named(Params::default(), 4, 5, 1), rng).unwrap();
    let me = if is_witness { authorities[0].witness.id() } else { relays[0].id() };
    let (now, disk) = (Now::default(), &mut MemoryDisk::new());
    let io = &mut Io { now, disk, rng, actions: &mut Vec::new() };
    let mut follower = Follower::open(network, me, io);
    io.actions.clear();
    (0..100).for_each(|_| _ = follower.handle(relays[1].id(), question(), io));
    io.actions.len()
}

#[test]
fn a_relay_gets_one_key_ring_a_round_from_a_witness_and_little_from_another_relay() {
    assert_eq!([true, false].map(|one| answers(one, || Message::WantKeys(Vec::new()))), [1, 0]);
    assert_eq!([true, false].map(|one| answers(one, || Message::WantDirectory(Epoch(0)))), [8, 2]);
}

#[test]
fn a_witness_takes_keys_from_anyone_but_another_newsrooms_replica() {
    let rng = &mut Rng::seed_from_u64(1);
    let Coalition { network, relays, newsrooms, authorities, .. } =
        Coalition::generate(Spec::named(Params::default(), 4, 5, 2), rng).unwrap();
    let key = LayerKey::Curve(MixKey([9; 32]));
    let body =
        MailboxKey { network: network.id(), mailbox: MailboxId(4), period: 0, serial: 0, key };
    let bundle = Bundle { keys: vec![Signed::new(body, &newsrooms[0].root)], cards: Vec::new() };
    let senders =
        [&relays[1], &newsrooms[1].replicas[0], &newsrooms[0].replicas[0], &authorities[1].witness];
    let taken = senders.map(|sender| {
        let (now, disk) = (Now::default(), &mut MemoryDisk::new());
        let io = &mut Io { now, disk, rng, actions: &mut Vec::new() };
        let mut follower = Follower::open(network.clone(), authorities[0].witness.id(), io);
        follower.handle(sender.id(), Message::Keys(bundle.clone()), io);
        follower.keys().key(MailboxId(4), 0).is_some()
    });
    assert_eq!(taken, [true, false, true, true]);
}

#[test]
fn a_relay_has_three_keys_checked_in_a_round_and_only_by_a_witness() {
    let rng = &mut Rng::seed_from_u64(1);
    let Coalition { network, relays, authorities, .. } =
        Coalition::generate(Spec::named(Params::default(), 4, 5, 2), rng).unwrap();
    let key = |(seat, one): (u16, &lanternwire_founding::AuthorityKeys)| {
        let (mailbox, key) = (MailboxId(seat), LayerKey::Curve(MixKey([9; 32])));
        Signed::new(
            MailboxKey { network: network.id(), mailbox, period: 0, serial: 0, key },
            &one.witness,
        )
    };
    let keys = Vec::from_iter((0..).zip(&authorities).map(key));
    let taken = [&authorities[0].witness, &relays[0]].map(|hearer| {
        let (now, disk) = (Now::default(), &mut MemoryDisk::new());
        let io = &mut Io { now, disk, rng, actions: &mut Vec::new() };
        let mut follower = Follower::open(network.clone(), hearer.id(), io);
        for keys in [&keys[..], &keys[3..]] {
            let bundle = Bundle { keys: keys.to_vec(), cards: Vec::new() };
            follower.handle(relays[1].id(), Message::Keys(bundle), io);
        }
        follower.keys().signatures().count()
    });
    assert_eq!(taken, [3, 0]);
}

#[test]
fn a_server_leaves_a_directory_by_retired_keys_for_good_once_anybody_shows_it_newer_ones() {
    let rng = &mut Rng::seed_from_u64(1);
    let Coalition { network, authorities, relays, .. } =
        Coalition::generate(Spec::named(Params::default(), 4, 5, 1), rng).unwrap();
    let real = rekeyed(&network, &authorities, &[(); 3].map(|()| Identity::generate(rng).id()));
    let mut directory = Directory::clone(&Roster::founding(&network));
    directory.epoch = Epoch(1_000_000);
    let signatures = authorities.iter().map(|one| one.authority.sign(&directory.digest()));
    let forged = Certified { signatures: (0..).zip(signatures).collect(), directory };

    for is_public in [true, false] {
        let (now, disk) = (Now::default(), &mut MemoryDisk::new());
        let io = &mut Io { now, disk, rng, actions: &mut Vec::new() };
        let mut follower = Follower::open(network.clone(), relays[0].id(), io);
        let held = [&forged, &real, &forged].map(|shown| {
            let message = Message::Directory(Box::new(shown.clone()));
            match is_public {
                true => follower.take_announced(shown.clone(), io),
                false => drop(follower.handle(relays[1].id(), message, io)),
            }
            follower.newest().epoch.0
        });
        assert_eq!(held, [1_000_000, 1, 1]);
        assert_eq!(Follower::open(network.clone(), relays[0].id(), io).newest().epoch, Epoch(1));
    }
}

#[test]
fn a_server_with_an_exported_genesis_neither_takes_nor_keeps_a_directory_by_retired_keys() {
    let rng = &mut Rng::seed_from_u64(1);
    let Coalition { network, authorities, relays, .. } =
        Coalition::generate(Spec::named(Params::default(), 4, 5, 1), rng).unwrap();
    let real = rekeyed(&network, &authorities, &[(); 3].map(|()| Identity::generate(rng).id()));
    let exported = network.clone().with_checkpoint(real.verify(&network).unwrap());
    let directory = Directory { epoch: Epoch(9), ..Directory::clone(&Roster::founding(&network)) };
    let signatures = authorities.iter().map(|one| one.authority.sign(&directory.digest()));
    let forged = Certified { signatures: (0..).zip(signatures).collect(), directory };

    let (now, disk) = (Now::default(), &mut MemoryDisk::new());
    let io = &mut Io { now, disk, rng, actions: &mut Vec::new() };
    let held = [&exported, &network, &exported].map(|genesis| {
        let mut follower = Follower::open(genesis.clone(), relays[0].id(), io);
        follower.take_announced(forged.clone(), io);
        follower.newest().epoch.0
    });
    assert_eq!(held, [1, 9, 1]);
}

#[test]
fn a_server_tells_its_driver_of_a_least_line_and_a_batch_that_are_no_longer_the_founding_ones() {
    let rng = &mut Rng::seed_from_u64(1);
    let Coalition { network, authorities, relays, .. } =
        Coalition::generate(Spec::named(Params::default(), 4, 5, 1), rng).unwrap();
    let mut directory = rekeyed(&network, &authorities, &[]).directory;
    directory.params.least_line = 99_000_000;
    directory.params.max_batch = 100_000;
    let signatures = authorities.iter().map(|one| one.authority.sign(&directory.digest()));
    let certified = Certified { signatures: (0..).zip(signatures).collect(), directory };

    let (now, disk) = (Now::default(), &mut MemoryDisk::new());
    let io = &mut Io { now, disk, rng, actions: &mut Vec::new() };
    let mut follower = Follower::open(network.clone(), relays[0].id(), io);
    assert!(follower.adopt(certified.verify(&network).unwrap(), io));
    follower.poll(io);
    assert!(io.actions.iter().any(|one| matches!(one, Action::LeastLine(99_000_000))));
    assert!(io.actions.iter().any(|one| matches!(one, Action::LargestBatch(100_020))));
}
