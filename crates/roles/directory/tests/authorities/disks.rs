//! No epoch gets a second document, whatever the seats' disks have lost or had no room for.

use std::sync::mpsc;

use lanternwire_directory::talk::{Hello, Talk};
use lanternwire_directory::{Archive, Authority, Config, Liaison};
use lanternwire_machine::{Disk, Input, Io, Machine, Now};
use lanternwire_protocol::{Epoch, Identity};
use lanternwire_world::Fate;

use crate::rig::{EPOCH, ROUND, Rig, spec};

/// Four seats whose disks fill after the first document, for the files whose names begin so.
fn without_room_for(prefix: &'static str) -> Rig {
    let mut rig = Rig::new(1, spec(4, 10), &[]);
    rig.next();
    rig.seats(0..4).into_iter().for_each(|node| rig.world.disk(node).set_full_for(prefix));
    rig.run(EPOCH * 3);
    rig
}

fn restart_with_room(rig: &mut Rig) {
    rig.crash(0..4);
    rig.seats(0..4).into_iter().for_each(|node| rig.world.disk(node).set_full(false));
    rig.start(0..4);
    rig.run(EPOCH * 3);
}

#[test]
fn a_document_that_no_archive_had_room_for_is_certified_again_after_a_restart() {
    let mut rig = without_room_for("document");
    let published = rig.documents[&Epoch(2)].clone();
    restart_with_room(&mut rig);
    let stored = Archive::load(rig.world.disk(rig.witnesses[0]), Epoch(2)).unwrap().unwrap();
    assert_eq!(stored.directory(), published.directory());
    assert!(rig.epoch_at(0) > Epoch(3));
}

#[test]
fn a_document_is_not_signed_until_its_signers_have_it_on_disk() {
    let mut rig = without_room_for("d");
    assert_eq!(rig.latest().epoch(), Epoch(1));
    assert!(rig.status(0)["problems"][0].as_str().unwrap().contains("free space"));
    restart_with_room(&mut rig);
    assert!(rig.epoch_at(0) > Epoch(2));
}

#[test]
fn seats_that_can_not_read_their_documents_wait_for_a_copy_and_make_no_other() {
    let mut rig = Rig::new(1, spec(4, 10), &[]);
    let lost = [(); 3].map(|()| rig.next())[1].clone();
    rig.crash(0..4);
    for node in rig.seats(0..4) {
        rig.world.disk(node).write(&Archive::file_name(lost.epoch()), 20, b"rot").unwrap();
    }
    rig.start(0..4);
    rig.run(EPOCH * 3);
    assert_eq!(rig.epoch_at(0), Epoch(1));
    assert_eq!(rig.status(0)["state"], "fetching documents that its disk has lost");

    rig.crash([0]);
    Archive::save(rig.world.disk(rig.authorities[0]), &lost).unwrap();
    rig.start([0]);
    assert_eq!(rig.next_within(3).epoch(), Epoch(4));
}

#[test]
fn servers_whose_documents_are_damaged_at_different_epochs_mend_each_other() {
    for [of_authorities, of_witnesses] in [[2, 3], [3, 2]] {
        let mut rig = Rig::new(1, spec(4, 10), &[]);
        (0..4).for_each(|_| drop(rig.next()));
        rig.crash(0..4);
        let epochs = [of_authorities, of_witnesses].into_iter().cycle();
        for (node, epoch) in rig.seats(0..4).into_iter().zip(epochs) {
            rig.world.disk(node).write(&Archive::file_name(Epoch(epoch)), 20, b"rot").unwrap();
        }
        rig.start(0..4);
        assert_eq!(rig.next_within(3).epoch(), Epoch(5));
    }
}

#[test]
fn a_seat_that_answers_and_holds_agreement_up_is_named() {
    let mut rig = Rig::new(1, spec(4, 10), &[]);
    rig.next();
    assert_eq!(rig.status(0)["problems"], serde_json::json!([]));
    rig.crash([2]);
    rig.world.disk(rig.authorities[3]).set_full_for("votes");
    rig.run(EPOCH * 2);
    let problems = rig.status(0)["problems"].to_string();
    assert!(problems.contains("Authority 3 answers, but owes a report"), "{problems}");
    assert_eq!(problems.matches("owes").count(), 1, "{problems}");
}

#[test]
fn a_disk_that_was_full_during_an_agreement_is_called_failing_only_until_it_has_room() {
    let mut rig = Rig::new(1, spec(4, 10), &[]);
    rig.next();
    rig.world.disk(rig.authorities[3]).set_full(true);
    rig.next();
    assert_eq!(rig.status(3)["disk_failing"], true);
    rig.world.disk(rig.authorities[3]).set_full(false);
    rig.run(ROUND);
    assert_eq!(rig.status(3)["disk_failing"], false);
}

#[test]
fn an_old_document_that_has_rotted_is_fetched_again_unasked() {
    let mut rig = Rig::new(1, spec(4, 10), &[]);
    rig.run(EPOCH * 9);
    rig.crash([0]);
    for node in rig.seat(0) {
        for epoch in [2, 3] {
            rig.world.disk(node).write(&Archive::file_name(Epoch(epoch)), 20, b"rot").unwrap();
        }
    }
    rig.start([0]);
    rig.run(EPOCH);
    for node in rig.seat(0) {
        for epoch in [2, 3].map(Epoch) {
            let mended = Archive::load(rig.world.disk(node), epoch).unwrap().unwrap();
            assert_eq!(mended.directory(), rig.documents[&epoch].directory());
        }
    }
}

#[test]
fn an_authority_whose_votes_lie_on_a_bad_sector_starts_and_votes_again() {
    let mut rig = Rig::new(1, spec(4, 10), &[]);
    rig.next();
    rig.crash([0]);
    rig.world.disk(rig.authorities[0]).set_bad_sectors("votes", 0..1).unwrap();
    rig.start([0]);
    rig.next();
    rig.crash([1]);
    rig.next_within(3);
}

/// Seat 3 gathers the signatures of seats 0 and 1, shows the directory, and keeps the document back.
#[test]
fn a_directory_that_is_shown_without_its_document_does_not_stop_agreement() {
    let mut rig = Rig::new(1, spec(4, 10), &[]);
    rig.next();
    rig.world.partition(rig.seats([2]));
    let liar = rig.seat(3);
    rig.world.watch(move |one| {
        let is_kept_back = match Talk::from_message(one.bytes) {
            Some(Talk::Hello(hello)) => hello.ballot.is_some_and(|it| it.signature.is_some()),
            Some(Talk::Document(_)) => true,
            _ => false,
        };
        if is_kept_back && liar.contains(&one.from) { Fate::Lose } else { Fate::Pass }
    });
    let shown = rig.next().verify(&rig.coalition.network).unwrap();
    rig.crash([3]);
    for witness in &rig.witnesses[..3] {
        rig.world.with(*witness, |one, io| one.liaison.hear_of(&shown, io));
    }
    assert_eq!([0, 1, 2].map(|seat| rig.epoch_at(seat)), [Epoch(1); 3]);
    rig.run(ROUND);
    rig.world.heal();
    rig.next_within(3);
}

/// Every seat is put back by one document. Five relays of ten offer themselves for the lost epoch, and
/// the rest, which would know better, are not heard.
fn put_back_beside_half_the_relays() -> Rig {
    let mut rig = Rig::new(1, spec(4, 10), &[]);
    rig.next();
    let copies = Vec::from_iter(rig.seats(0..4).into_iter().map(|one| rig.world.disk(one).clone()));
    rig.next();
    rig.crash(0..4);
    rig.seats(0..4).into_iter().zip(copies).for_each(|(node, copy)| *rig.world.disk(node) = copy);
    rig.relays.borrow_mut().down.extend(rig.coalition.relays[5..].iter().map(Identity::id));
    rig.start(0..4);
    rig
}

#[test]
fn seats_that_are_all_put_back_make_no_second_document_while_they_miss_half_of_their_relays() {
    let mut rig = put_back_beside_half_the_relays();
    rig.run(EPOCH * 4);
    assert_eq!(rig.epoch_at(0), Epoch(1));
    assert!(rig.status(0)["state"].to_string().contains("coalition relays-lost"));
}

#[test]
fn seats_that_have_lost_their_relays_go_on_once_their_operators_say_so_and_only_that_once() {
    let mut rig = put_back_beside_half_the_relays();
    rig.documents.pop_last();
    rig.run(EPOCH);
    for authority in &rig.authorities[..3] {
        rig.world.disk(*authority).write(Authority::RELAYS_LOST_FILE, 0, b"").unwrap();
    }
    assert_eq!(rig.next_within(1).epoch(), Epoch(2));
    rig.run(ROUND);
    assert_eq!(rig.world.disk(rig.authorities[0]).size(Authority::RELAYS_LOST_FILE).unwrap(), None);
}

/// The rig's relays hold no directory, as if they had been put back too.
#[test]
#[should_panic(expected = "two documents")]
fn seats_that_are_put_back_with_everyone_who_knew_better_make_no_second_document() {
    let mut rig = put_back_beside_half_the_relays();
    rig.relays.borrow_mut().down.clear();
    rig.run(EPOCH * 2);
}

/// Seats 0 to 2 certify epoch 2 while seat 3 is cut off, and are put back. Seat 2 lies that it never
/// stopped, so to the other two this looks like their restarting together beside two sound peers.
#[test]
fn two_seats_of_four_that_restart_together_listen_though_both_peers_say_that_they_are_sure() {
    let mut rig = Rig::new(1, spec(4, 10), &[]);
    rig.next();
    let copies = Vec::from_iter(rig.seats(0..3).into_iter().map(|one| rig.world.disk(one).clone()));
    rig.world.partition(rig.seats([3]));
    let later = rig.next().verify(&rig.coalition.network).unwrap();
    rig.crash(0..3);
    rig.seats(0..3).into_iter().zip(copies).for_each(|(node, copy)| *rig.world.disk(node) = copy);
    rig.world.heal();
    rig.start(0..3);

    let (liar, (note, greetings)) = (rig.authorities[2].0, mpsc::channel());
    rig.world.watch(move |one| match Talk::from_message(one.bytes) {
        Some(Talk::Hello(hello)) if one.from == liar && hello.begun.is_none() => {
            note.send((one.to, Hello { has_recovered: true, ..*hello })).unwrap();
            Fate::Lose
        }
        _ => Fate::Pass,
    });
    let from = rig.coalition.authorities[2].authority.id();
    for _ in 0..70 {
        rig.run(ROUND / 10);
        for (to, hello) in greetings.try_iter() {
            let input = Input::Peer { from, bytes: Talk::Hello(Box::new(hello)).to_message() };
            if let Some(to) = rig.authorities.iter().find(|one| one.0 == to) {
                rig.world.with(*to, |one, io| one.handle(input, io));
            }
        }
    }
    // A server that holds the later directory gets through in the seventh round.
    for witness in &rig.witnesses {
        rig.world.with(*witness, |one, io| one.liaison.hear_of(&later, io));
    }
    rig.run(EPOCH * 2);
    assert_eq!([0, 1, 3].map(|seat| rig.epoch_at(seat)), [Epoch(1); 3]);
}

#[test]
fn another_networks_archive_is_refused_and_left_whole() {
    let mut old = Rig::new(1, spec(4, 10), &[]);
    old.next();
    old.run(ROUND);
    let new = Rig::new(2, spec(4, 10), &[]);
    let (network, keys) = (&new.coalition.network, &new.coalition.authorities[0]);
    let (disk, rng) = (&mut old.world.disk(old.authorities[0]).clone(), old.world.rng());
    let io = &mut Io { now: Now::default(), disk, rng, actions: &mut Vec::new() };
    let (identity, beacon) = (keys.authority.clone(), keys.beacon.clone());
    let authority = Authority::open(
        Config { network: network.clone(), identity, beacon, earlier: Vec::new() },
        io,
    );
    let witness = Liaison::open(network, keys.witness.id(), io);
    for refusal in
        [authority.err().map(|it| it.to_string()), witness.err().map(|it| it.to_string())]
    {
        assert!(refusal.is_some_and(|it| it.contains("another network")));
    }
    assert!(
        Archive::load(io.disk, Epoch(1)).unwrap().unwrap().verify(&old.coalition.network).is_ok()
    );
}
