//! A coalition's machines on a [`World`], for tests that keep them in hand. Tests of whole
//! scenarios use the simulator, and any test loses or delays messages with [`World::watch`].
//!
//! Each `add_` function places one server and starts it. `open` is given the role's usual
//! configuration at every start, and returns the shipped machine or anything wrapped round it.

mod callers;
mod charters;
mod desk;
mod lies;
pub mod newsroom;

use std::fmt::Display;

use lanternwire_founding::{AuthorityKeys, Coalition, Spec};
use lanternwire_machine::{Io, Machine, Rng};
use lanternwire_protocol::{Address, GatewayCertificate, Identity, Network, Signed, Site};
use lanternwire_world::{Handle, Place, World};
use rand::SeedableRng;

pub use callers::{Call, Caller, junk_packet, upload_of};
pub use charters::{newcomer, ratify};
pub use desk::{Desk, Tips, add_desk, add_later_desk, replace_keys};
pub use lies::{Lies, Lying};

/// A coalition, and an empty world that begins with its round 0.
pub fn found(spec: Spec, seed: u64) -> (World, Coalition) {
    let world = World::new(seed, spec.start_ms);
    let coalition = Coalition::generate(spec, &mut Rng::seed_from_u64(seed));
    (world, coalition.expect("the spec makes a valid genesis"))
}

/// Adds the coalition's relay number `n`.
pub fn add_relay<M: Machine + 'static, E: Display>(
    world: &mut World,
    coalition: &Coalition,
    n: usize,
    open: impl Fn(lanternwire_relay::Config, &mut Io) -> Result<M, E> + 'static,
) -> Handle<M> {
    let (network, identity) = (coalition.network.clone(), coalition.relays[n].clone());
    let address = Address { host: format!("relay-{n}"), port: 1 };
    let place = Place::public(identity.id(), address.clone());
    let config = lanternwire_relay::Config { network, identity, address };
    world.add(place, move |io| open(config.clone(), io))
}

pub fn add_witness<M: Machine + 'static, E: Display>(
    world: &mut World,
    coalition: &Coalition,
    seat: usize,
    open: impl Fn(lanternwire_witness::Config, &mut Io) -> Result<M, E> + 'static,
) -> Handle<M> {
    let (network, identity) =
        (coalition.network.clone(), coalition.authorities[seat].witness.clone());
    let place =
        Place::public(identity.id(), network.genesis().seats[seat].body.witness_address.public());
    let config = lanternwire_witness::Config { network, identity };
    world.add(place, move |io| open(config.clone(), io))
}

/// Adds a seat's gateway number `n`, at [`gateway_site`]. Phones call it once the seat has listed that.
pub fn add_gateway<M: Machine + 'static, E: Display>(
    world: &mut World,
    coalition: &Coalition,
    (seat, n): (usize, usize),
    open: impl Fn(lanternwire_gateway::Config, &mut Io) -> Result<M, E> + 'static,
) -> Handle<M> {
    let (network, identity) = (coalition.network.clone(), gateway_identity(seat, n));
    let body = GatewayCertificate { network: network.id(), gateway: identity.id() };
    let certificate = Signed::new(body, &coalition.authorities[seat].authority);
    let place = Place::public(identity.id(), gateway_site(seat, n).address);
    let config = lanternwire_gateway::Config { network, identity, certificate };
    world.add(place, move |io| open(config.clone(), io))
}

pub fn gateway_site(seat: usize, n: usize) -> Site {
    let address = Address { host: format!("gateway-{seat}-{n}"), port: 443 };
    Site::pinned(address, gateway_identity(seat, n).id())
}

fn gateway_identity(seat: usize, n: usize) -> Identity {
    Identity::from_seed(std::array::from_fn(|at| [seat, n, 0x67][at % 3] as u8))
}

/// The keys need not be in the genesis, since a seat's may have been replaced.
pub fn add_authority<M: Machine + 'static, E: Display>(
    world: &mut World,
    network: &Network,
    keys: &AuthorityKeys,
    open: impl Fn(lanternwire_directory::Config, &mut Io) -> Result<M, E> + 'static,
) -> Handle<M> {
    let AuthorityKeys { authority: identity, beacon, earlier, .. } = keys.clone();
    let config =
        lanternwire_directory::Config { network: network.clone(), identity, beacon, earlier };
    world.add(Place::server(keys.authority.id()), move |io| open(config.clone(), io))
}

pub fn add_replica<M: Machine + 'static, E: Display>(
    world: &mut World,
    network: &Network,
    identity: &Identity,
    open: impl Fn(lanternwire_mailbox::Config, &mut Io) -> Result<M, E> + 'static,
) -> Handle<M> {
    let (network, identity) = (network.clone(), identity.clone());
    world.add(Place::server(identity.id()), move |io| {
        let (network, identity) = (network.clone(), identity.clone());
        open(lanternwire_mailbox::Config { network, identity }, io)
    })
}

/// Takes at most `steps` steps, and says whether `done` came to hold.
#[must_use]
pub fn until<R>(rig: &mut R, steps: u64, step: impl Fn(&mut R), done: impl Fn(&R) -> bool) -> bool {
    for _ in 0..steps {
        if done(rig) {
            return true;
        }
        step(rig);
    }
    done(rig)
}
