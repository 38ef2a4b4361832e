//! A relay that joins before its network has started.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_founding::Spec;
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::Message;
use lanternwire_relay::Relay;
use lanternwire_rig::{add_relay, add_witness, found};
use lanternwire_witness::Witness;
use lanternwire_world::{Fate, Handle, World};

use crate::rig::{ROUND, params};

fn a_day_early() -> (World, Handle<Relay>) {
    let mut spec = Spec::named(params(), 4, 5, 1);
    let mut world = World::new(1, spec.start_ms);
    spec.start_ms += 86_400_000;
    let (_, coalition) = found(spec, 1);
    add_witness(&mut world, &coalition, 0, Witness::open);
    let relay = add_relay(&mut world, &coalition, 0, Relay::open);
    (world, relay)
}

#[test]
fn a_witness_goes_on_answering_a_relay_that_joined_a_day_early() {
    let (mut world, relay) = a_day_early();
    world.run_for(ROUND * 100);
    let is_answered = Rc::new(Cell::new(false));
    let seen = is_answered.clone();
    world.watch(move |passing| {
        let is_pong = matches!(codec::decode(passing.bytes), Ok(Message::Pong(_)));
        seen.update(|seen| seen || is_pong && passing.to == relay.into());
        Fate::Pass
    });
    world.run_for(ROUND * 4);
    assert!(is_answered.get());
}

#[test]
fn a_relay_that_joined_a_day_early_goes_on_hearing_its_witness() {
    let (mut world, relay) = a_day_early();
    world.run_for(ROUND * lanternwire_relay::share(&params()) as u32 / 4);
    let status = world.status(relay);
    assert_eq!([&status["witnesses_heard"], &status["ignored_messages"]], [1, 0]);
}
