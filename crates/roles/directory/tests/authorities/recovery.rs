//! The attack that vote recovery exists to stop.

use lanternwire_adversary::authority::Behaviour::Equivocate;
use lanternwire_directory::talk::Step;
use lanternwire_machine::Duration;
use lanternwire_protocol::Epoch;
use lanternwire_store::MemoryDisk;
use lanternwire_world::Fate;

use crate::rig::{EPOCH, ROUND, Rig, spec};

/// Seats 0, 1, 4 and 5 and the two liars certify epoch 3, unknown to seats 6 to 8. Seat 5 then
/// gets `disk`, and finds itself with those three and the liars, who deny it all: a second quorum.
fn second_quorum(disk: impl Fn(&[MemoryDisk]) -> MemoryDisk) -> Rig {
    let mut rig = Rig::new(1, spec(9, 10), &[(2, Equivocate), (3, Equivocate)]);
    let mut copies = Vec::new();
    for _ in 0..2 {
        rig.next();
        copies.push(rig.world.disk(rig.authorities[5]).clone());
    }
    let liars = rig.seats([2, 3]).into_iter().map(|node| (node, rig.world.disk(node).clone()));
    let liars: Vec<_> = liars.collect();
    rig.world.partition(rig.seats(6..9));
    rig.next_within(3);
    rig.run(ROUND);

    rig.crash([2, 3, 5]);
    liars.into_iter().for_each(|(node, disk)| *rig.world.disk(node) = disk);
    let [authority, witness] = rig.seat(5);
    (*rig.world.disk(authority), *rig.world.disk(witness)) = (disk(&copies), MemoryDisk::new());
    rig.world.heal();
    rig.world.partition(rig.seats([0, 1, 4]));
    rig.start([2, 3, 5]);
    rig
}

#[test]
fn an_authority_that_forgot_its_votes_does_not_join_a_second_quorum() {
    for mut rig in [second_quorum(|_| MemoryDisk::new()), second_quorum(|copies| copies[0].clone())]
    {
        rig.run(EPOCH * 6);
        assert_eq!([5, 6].map(|seat| rig.epoch_at(seat)), [Epoch(2); 2]);
        assert!(rig.status(5)["state"].as_str().unwrap().contains("disk is out of date"));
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

fn has_precommits(message: &[u8]) -> bool {
    let votes = crate::rig::votes_in(message);
    votes.iter().any(|vote| vote.body.step == Step::Precommit && vote.body.basis.is_some())
}
