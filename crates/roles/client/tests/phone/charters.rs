//! Phones follow a coalition that changes, awake or asleep.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_client::Unusable;
use lanternwire_directory::Authority;
use lanternwire_founding::{Proposal, Spec};
use lanternwire_machine::CallId;
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::*;
use lanternwire_rig::{add_authority, newcomer, ratify};
use lanternwire_witness::Witness;
use lanternwire_world::{Handle, Place};

use crate::rig::{Phone, Rig, params, petition};

fn spec() -> Spec {
    Spec::named(Params { epoch_rounds: 20, lead_rounds: 5, lanes: 3, ..params() }, 4, 10, 1)
}

fn rig() -> Rig {
    Rig::of(spec(), Default::default())
}

/// Has every seat sign a charter, and waits until `phone` holds it.
pub fn amend(rig: &mut Rig, phone: Handle<Phone>, edit: impl FnOnce(&mut Proposal)) {
    let base = rig.roster(phone);
    let mut proposal = Proposal::unchanged(&base);
    edit(&mut proposal);
    let Rig { world, coalition, .. } = rig;
    let change = ratify(&coalition.network, &base, proposal, &coalition.authorities, world.rng());
    let call =
        (CallId(u64::MAX - base.epoch.0), base.seats[base.seats.len() / 2].body.witness_site());
    petition(world, phone, call, &Request::Change(Box::new(change)));
    rig.until(60, "the charter comes in", |rig| {
        rig.roster(phone).charter() != base.charter() || rig.phone(phone).phones.refuses().is_some()
    });
}

pub fn replace_first_seat(rig: &mut Rig, phone: Handle<Phone>, number: usize) {
    let (keys, seat) = newcomer(number, rig.world.rng());
    let (network, identity) = (rig.coalition.network.clone(), keys.witness.clone());
    add_authority(&mut rig.world, &network, &keys, Authority::open);
    let place = Place::public(identity.id(), seat.body.witness_address.public());
    let config = lanternwire_witness::Config { network, identity };
    rig.world.add(place, move |io| Witness::open(config.clone(), io));
    let old = rig.coalition.authorities.remove(0);
    rig.coalition.authorities.push(keys);
    amend(rig, phone, |one| (one.joining, one.leaving) = (vec![seat], vec![old.root.id()]));
    rig.run(8);
    [old.authority, old.witness].iter().for_each(|key| rig.world.kill(rig.node(key.id())));
}

fn deliver(rig: &mut Rig, phone: Handle<Phone>, text: &str) {
    rig.send(phone, text);
    rig.until(120, text, |rig| rig.texts().iter().any(|one| one == text));
}

#[test]
fn tips_and_replies_flow_while_the_parameters_change() {
    let mut rig = rig();
    let phone = rig.phones(1);
    deliver(&mut rig, phone, "before");
    for (lanes, slot_rounds, relay_loops, share) in [(1, 3, 40, 100), (5, 2, 0, 1000)] {
        let stored_share = Share(share);
        amend(&mut rig, phone, |one| {
            one.params = Params { lanes, slot_rounds, relay_loops, stored_share, ..one.params }
        });
        let text = format!("with {lanes} lanes");
        rig.answer(&text);
        deliver(&mut rig, phone, &text);
        rig.until(400, "the reply comes", |rig| rig.phone(phone).replies().contains(&text));
        rig.run(10);
        let confirmed = rig.phone(phone).waits().len();
        rig.run(10 * slot_rounds);
        assert_eq!(rig.phone(phone).waits().len() - confirmed, 10);
    }
    let is_lost = |event: &_| matches!(event, lanternwire_client::Event::Unconfirmed(_));
    assert_eq!((rig.phone(phone).count(is_lost), rig.roster(phone).cascades.len()), (0, 2));
}

#[test]
fn a_seat_that_leaves_answers_every_packet_of_its_last_epoch() {
    let mut rig = rig();
    let crowd = rig.phones(30);
    rig.run(10);
    let is_lost = |event: &_| matches!(event, lanternwire_client::Event::Unconfirmed(_));
    let before = rig.phone(crowd).count(is_lost);
    replace_first_seat(&mut rig, crowd, 4);
    rig.run(15);
    assert_eq!(rig.phone(crowd).count(is_lost), before);
}

#[test]
fn a_phone_that_slept_while_all_seats_but_one_were_replaced_catches_up_and_a_newer_app_needs_none()
{
    let mut rig = rig();
    let [awake, asleep] = [(); 2].map(|()| rig.phones(1));
    rig.world.kill(asleep);
    for number in 4..7 {
        replace_first_seat(&mut rig, awake, number);
        deliver(&mut rig, awake, &format!("with seat {number}"));
    }
    let new = rig.phones(1);
    deliver(&mut rig, new, "from the genesis alone");

    rig.world.start(asleep).unwrap();
    rig.connect(asleep);
    deliver(&mut rig, asleep, "after a long sleep");

    // No address in the genesis answers any longer.
    replace_first_seat(&mut rig, awake, 7);
    rig.coalition.network = rig.coalition.network.clone().with_checkpoint(rig.roster(awake));
    rig.run(100);
    let shipped = rig.phones(1);
    deliver(&mut rig, shipped, "from a newer app");
}

#[test]
#[should_panic(expected = "the phone connects")]
fn so_does_one_that_slept_while_every_seat_was_replaced() {
    let mut rig = rig();
    let [awake, asleep] = [(); 2].map(|()| rig.phones(1));
    rig.world.kill(asleep);
    (4..8).for_each(|number| replace_first_seat(&mut rig, awake, number));
    rig.world.start(asleep).unwrap();
    rig.connect(asleep);
}

#[test]
fn a_phone_that_lacks_the_new_version_knows_it() {
    let next = Version(Version::NEWEST.0 + 1);
    let mut rig = Rig::speaking(next, spec(), Default::default());
    let new = rig.phones(1);
    rig.coalition.network = rig.coalition.network.clone().speaking(Version::NEWEST);
    let old = rig.phones(1);
    deliver(&mut rig, old, "before the switch");

    amend(&mut rig, new, |one| one.version = next);
    rig.run(60);
    deliver(&mut rig, new, "after the switch");
    let refusals = [new, old].map(|phone| rig.phone(phone).phones.refuses());
    assert_eq!(refusals, [None, Some(Unusable::Version)]);

    let (installed, fetched) = (rig.add_phones(1), Rc::new(Cell::new(0)));
    rig.run(300);
    for phone in [old, installed] {
        let fetched = fetched.clone();
        let count = move |response: &mut Response, _: &[_]| {
            let is_one = matches!(response, Response::Directory(_) | Response::Delta(_));
            fetched.set(fetched.get() + usize::from(is_one));
        };
        rig.world.with(phone, |one, _| one.forger = Some(Box::new(count)));
    }
    rig.run(200);
    assert!(fetched.get() <= 20, "they went on to download {} directories", fetched.get());
}
