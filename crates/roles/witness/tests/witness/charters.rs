//! A charter's shares grow with the square of its seats.

use lanternwire_founding::{Proposal, Spec};
use lanternwire_machine::{Action, Input, Machine, Origin, RequestId};
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Params, codec};
use lanternwire_rig::{found, ratify};
use lanternwire_witness::{Config, Witness};
use lanternwire_world::Place;

#[test]
fn a_witness_takes_a_charter_that_is_longer_than_any_proof() {
    let (mut world, keys) = found(Spec::named(Params::default(), 28, 0, 0), 1);
    let base = keys.network.known();
    let proposal = Proposal { leaving: vec![base.seats[27].signer], ..Proposal::unchanged(&base) };
    let change = ratify(&keys.network, &base, proposal, &keys.authorities, world.rng());
    let bytes = codec::encode(&Request::Change(change.into()));
    assert!(bytes.len() > lanternwire_evidence::MAX_PROOF_BYTES + 16);

    let config = Config { network: keys.network, identity: keys.authorities[0].witness.clone() };
    let place = Place::server(config.identity.id());
    let witness = world.add(place, move |io| Witness::open(config.clone(), io));
    let response = world.with(witness, |witness, io| {
        let (request, origin) = (RequestId(u64::MAX), Origin(0));
        witness
            .handle(Input::Request { request, origin, crowded: false, scarce: false, bytes }, io);
        witness.poll(io);
        io.actions.drain(..).find_map(|action| match action {
            Action::Respond { bytes, .. } => codec::decode::<Response>(&bytes).ok(),
            _ => None,
        })
    });
    assert_eq!(response.flatten(), Some(Response::Done));
}
