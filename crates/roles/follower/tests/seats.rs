//! A follower believes enough seats, and not enough keys.

use lanternwire_follower::Follower;
use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::{Io, Now, Rng};
use lanternwire_protocol::wire::{Message, Pong};
use lanternwire_protocol::*;
use lanternwire_store::MemoryDisk;
use rand::SeedableRng;

#[test]
fn a_seat_that_has_just_changed_its_witness_key_is_heard_once() {
    let rng = &mut Rng::seed_from_u64(1);
    let Coalition { network, authorities, relays, .. } =
        Coalition::generate(Spec::named(Params::default(), 4, 5, 1), rng).unwrap();
    let new = Identity::generate(rng).id();
    let founding = Roster::founding(&network);
    let mut directory =
        Directory { epoch: Epoch(1), previous: founding.digest(), ..Directory::clone(&founding) };
    let seat = Seat { serial: 1, witness: new, ..directory.seats[0].body.clone() };
    directory.seats[0] = Signed::new(seat, &authorities[0].root);
    let signatures = authorities.iter().map(|one| one.authority.sign(&directory.digest()));
    let certified = Certified { signatures: (0..).zip(signatures).collect(), directory };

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
