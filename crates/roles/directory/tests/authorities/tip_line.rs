//! The whole network that a rig's documents describe, with the shipped servers in the stand-ins' place.

use lanternwire_client::{PhoneId, Phones};
use lanternwire_directory::Authority;
use lanternwire_founding::NewsroomKeys;
use lanternwire_mailbox::Mailbox;
use lanternwire_protocol::*;
use lanternwire_relay::Relay;
use lanternwire_rig::{Tips, add_authority, add_later_desk, add_replica};
use lanternwire_witness::Witness;
use lanternwire_world::{Place, World};

use crate::charters::roster;
use crate::rig::{EPOCH, Rig, endpoint_of};

/// The seats restart on their disks. Relays, replicas, the desk and a phone start from the genesis,
/// which is an exported one only if no founder's address is left.
pub fn a_tip_arrives(rig: &mut Rig, NewsroomKeys { root, replicas }: &NewsroomKeys) {
    let (last, mut network) = (roster(rig), rig.coalition.network.clone());
    let mut world = World::new(1, rig.world.elapsed().as_millis() as u64);
    for Signed { body: seat, .. } in &last.seats {
        let all = &rig.coalition.authorities;
        let at = all.iter().position(|keys| keys.authority.id() == seat.authority).unwrap();
        let authority = add_authority(&mut world, &network, &all[at], Authority::open);
        let (network, identity) = (network.clone(), all[at].witness.clone());
        let config = lanternwire_witness::Config { network, identity };
        let place = Place::public(seat.witness, seat.witness_address.public());
        let witness = world.add(place, move |io| Witness::open(config.clone(), io));
        for (new, old) in [authority.0, witness.0].into_iter().zip(rig.seat(at)) {
            world.crash(new);
            *world.disk(new) = rig.world.disk(old).clone();
            world.start(new).unwrap();
        }
    }
    if !network.genesis().seats.iter().any(|seat| last.charter().has_root(seat.signer)) {
        network = network.with_checkpoint(last.clone());
    }
    for identity in rig.relays.borrow().keys.values().cloned() {
        let address = endpoint_of(identity.id()).peers;
        let place = Place::public(identity.id(), address.clone());
        let config = lanternwire_relay::Config { network: network.clone(), identity, address };
        world.add(place, move |io| Relay::open(config.clone(), io));
    }
    let shown = Tips::default();
    replicas.iter().for_each(|key| _ = add_replica(&mut world, &network, key, Mailbox::open));
    let (to, newsroom) = last.newsroom_mailboxes().find(|(_, one)| one.root == root.id()).unwrap();
    add_later_desk(&mut world, &network, (to, newsroom.clone()), root, &shown);
    let config = lanternwire_client::Config::new(network);
    let phone = world.add(Place::default(), move |io| Phones::open(config.clone(), io));

    let has_card = |world: &mut World| world.get(phone).is_some_and(|it| it.card(to).is_ok());
    assert!(world.run_until(EPOCH * 8, has_card), "the phone has no card");
    world.with(phone, |it, io| it.send_tip(PhoneId(0), to, "A tip", io)).unwrap().unwrap();
    assert!(world.run_until(EPOCH * 8, |_| !shown.borrow().is_empty()), "the tip is not shown");
    assert_eq!(shown.borrow()[0].text.to_string(), "A tip");
}
