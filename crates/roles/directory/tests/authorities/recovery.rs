//! The attack that vote recovery exists to stop.

use lanternwire_adversary::authority::Behaviour::{Equivocate, Silent};
use lanternwire_directory::talk::Step;
use lanternwire_machine::Duration;
use lanternwire_protocol::Epoch;
use lanternwire_store::MemoryDisk;
use lanternwire_world::Fate;

use crate::repairs::{TERM, started};
use crate::rig::{EPOCH, EPOCH_ROUNDS, ROUND, Rig, spec};

/// An authority's and its witness's.
type Disks = [MemoryDisk; 2];

/// Seats 0, 1, 4 and 5 and the two liars certify epoch 3, unknown to seats 6 to 8. Seat 5 then
/// gets `disks`, and finds itself with those three and the liars, who deny it all: a second quorum.
fn second_quorum(disks: impl Fn(&[Disks]) -> Disks) -> Rig {
    let mut rig = Rig::new(1, spec(9, 10), &[(2, Equivocate), (3, Equivocate)]);
    let mut copies = Vec::new();
    for _ in 0..2 {
        rig.next();
        copies.push(rig.seat(5).map(|node| rig.world.disk(node).clone()));
    }
    let liars = rig.seats([2, 3]).into_iter().map(|node| (node, rig.world.disk(node).clone()));
    let liars: Vec<_> = liars.collect();
    rig.world.partition(rig.seats(6..9));
    rig.next_within(3);
    rig.run(ROUND);

    rig.crash([2, 3, 5]);
    liars.into_iter().for_each(|(node, disk)| *rig.world.disk(node) = disk);
    for (node, disk) in rig.seat(5).into_iter().zip(disks(&copies)) {
        *rig.world.disk(node) = disk;
    }
    rig.world.heal();
    rig.world.partition(rig.seats([0, 1, 4]));
    rig.start([2, 3, 5]);
    rig
}

#[test]
fn an_authority_that_forgot_its_votes_does_not_join_a_second_quorum() {
    let empty = second_quorum(|_| [(); 2].map(|()| MemoryDisk::new()));
    let [old, from_this_epoch] = [0, 1].map(|at| second_quorum(|copies| copies[at].clone()));
    for mut rig in [empty, old, from_this_epoch] {
        rig.run(EPOCH * 6);
        assert_eq!([5, 6].map(|seat| rig.epoch_at(seat)), [Epoch(2); 2]);
        assert!(rig.status(5)["state"].as_str().unwrap().contains("sits out"));
        rig.world.heal();
        rig.next();
    }
}

/// A copy from the same epoch can't be told from a sound disk. Here three authorities get one,
/// after a decision that only seats 0 and 1 know of. Seat 4 alone holds the lock, and is slow.
#[test]
fn a_forgotten_lock_comes_back_from_the_one_peer_that_holds_it() {
    let mut rig = Rig::new(2, spec(9, 10), &[]);
    rig.next();
    let forgetful = [2, 3, 5].map(|seat| rig.authorities[seat].0);
    let copies = forgetful.map(|node| (node, rig.world.disk(node).clone()));
    let deciders = rig.seats([0, 1]);
    rig.world.partition(rig.seats(6..9));
    rig.world.watch(move |one| {
        let unseen = !deciders.contains(&one.to) && has_precommits(one.bytes);
        if unseen { Fate::Lose } else { Fate::Pass }
    });
    rig.run(EPOCH * 2);
    let decision = rig.status(0)["decision"].clone();
    assert!(decision.is_string() && rig.status(4)["decision"].is_null());

    rig.crash([2, 3, 5]);
    copies.into_iter().for_each(|(node, disk)| *rig.world.disk(node) = disk);
    rig.world.heal();
    rig.world.partition(rig.seats([0, 1, 4]));
    rig.world.watch(|_| Fate::Pass);
    rig.start([2, 3, 5]);
    rig.run(Duration::from_millis(1800));
    rig.seat(4).into_iter().for_each(|node| rig.world.rejoin(node));
    rig.run(EPOCH);
    assert_eq!(rig.documents[&Epoch(2)].record.basis.digest().to_string(), decision);
}

#[test]
fn liars_that_answer_nothing_can_not_keep_a_restarted_authority_out() {
    for seats in 4..=10 {
        let liars: Vec<_> = (0..(seats - 1) / 3).map(|seat| (seat + 1, Silent)).collect();
        let mut rig = Rig::new(3, spec(seats, 10), &liars);
        rig.next_within(3);
        rig.run_to_reports(Duration::ZERO);
        rig.run(Duration::from_millis(5));
        rig.crash([0]);
        rig.start([0]);
        rig.next_within(3);
        rig.next();
        assert_eq!(rig.status(0)["state"], "waiting for the next epoch", "{seats} seats");
    }
}

#[test]
fn an_authority_that_restarts_after_a_lone_report_counts_towards_the_next_quorum() {
    let mut rig = started(9, 11, &[]);
    rig.run(ROUND * 10);
    let missed = rig.place(1).2.id();
    rig.world.with(rig.witnesses[4], |one, _| one.deaf_to.insert(missed));
    rig.run(ROUND * 8);
    assert_eq!(rig.status(4)["state"], "agreeing");
    rig.world.with(rig.witnesses[4], |one, _| one.deaf_to.clear());
    rig.crash([0]);
    rig.start([0]);
    rig.run(ROUND * 8);
    assert_eq!(rig.status(0)["state"], "waiting for the next epoch");
    rig.crash(6..9);
    rig.next_within(TERM / EPOCH_ROUNDS + 1);
}

/// It can't tell this from the attack above, and waits. See `journal/vote-recovery.md`.
#[test]
#[should_panic(expected = "stuck after epoch 1")]
fn six_authorities_go_on_when_one_of_them_restarts() {
    let mut rig = started(9, 11, &[]);
    rig.run(ROUND * 10);
    rig.crash([0, 6, 7, 8]);
    rig.start([0]);
    rig.next_within(TERM / EPOCH_ROUNDS + 2);
}

/// With four seats it can't wait for the third peer, or one silent liar could stop every epoch.
#[test]
#[should_panic(expected = "two documents")]
fn one_liar_of_four_and_a_disk_put_back_within_an_epoch_make_no_second_quorum() {
    let mut rig = Rig::new(1, spec(4, 10), &[(2, Equivocate)]);
    rig.next();
    let copies = rig.seats([1, 2]).into_iter().map(|node| (node, rig.world.disk(node).clone()));
    let copies: Vec<_> = copies.collect();
    rig.world.partition(rig.seats([3]));
    rig.next_within(3);
    rig.crash([1, 2]);
    copies.into_iter().for_each(|(node, disk)| *rig.world.disk(node) = disk);
    rig.world.heal();
    rig.world.partition(rig.seats([0]));
    rig.start([1, 2]);
    rig.run(EPOCH * 6);
}

pub fn has_precommits(message: &[u8]) -> bool {
    let votes = crate::rig::votes_in(message);
    votes.iter().any(|vote| vote.body.step == Step::Precommit && vote.body.basis.is_some())
}
