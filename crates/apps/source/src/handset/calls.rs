//! What becomes of a phone's kept call, on a simulated network.

use lanternwire_directory::Authority;
use lanternwire_founding::Spec;

use lanternwire_protocol::Params;
use lanternwire_relay::Relay;
use lanternwire_rig::{add_authority, add_relay, add_witness, found};
use lanternwire_witness::Witness;
use lanternwire_world::Place;

use super::*;

#[test]
fn a_lock_leaves_the_kept_call_as_it_is_and_a_wipe_hangs_it_up() {
    let params = Params { round_ms: 400, lanes: 1, witness_loops: 0, ..Params::default() };
    let (mut world, coalition) = found(Spec::named(params, 1, 5, 0), 1);
    let network = coalition.network.clone();
    (0..5).for_each(|n| _ = add_relay(&mut world, &coalition, n, Relay::open));
    add_witness(&mut world, &coalition, 0, Witness::open);
    add_authority(&mut world, &network, &coalition.authorities[0], Authority::open);
    let phone = world.add(Place::default(), move |io| Handset::open(network.clone(), io));
    assert!(world.run_until(params.rounds(200), |world| world.get(phone).unwrap().answered == 3));
    world.with(phone, |one, io| one.lock(io)).unwrap().unwrap();
    assert_eq!(world.open_calls(phone), 1);
    world.with(phone, |one, io| one.wipe(io)).unwrap().unwrap();
    assert_eq!(world.open_calls(phone), 0);
}
