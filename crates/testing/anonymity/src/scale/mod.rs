//! Experiments at full size: 2,000,000 phones, 300 relays and 49 mailboxes. They run the shipped
//! cohorts, cascade order and placement, and build no packets.

pub mod alone;
pub mod counts;
pub mod cutting;
pub mod fishing;
pub mod hits;
pub mod intersection;
pub mod placement;
pub mod repairs;
pub mod riding;
pub mod slices;
pub mod wakes;

use lanternwire_crypto::MixKey;
use lanternwire_directory::Candidate;
use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::Rng;
use lanternwire_protocol::{
    Address, Digest, Directory, Endpoint, NodeId, Params, RelayEntry, Roster,
};

const WITNESSES: usize = 9;
const MAILBOXES: usize = WITNESSES + 40;

/// The share of slots that carry a piece: those that draw a newsroom.
const PACE: f64 = 1.0 - WITNESSES as f64 / MAILBOXES as f64;

const PHONES: usize = 2_000_000;
const RELAYS: u16 = 300;

/// A third of the relays, numbered from 0.
const HOSTILE: u16 = RELAYS / 3;

/// Every relay declares an operator of its own, which suits the enemy best.
fn candidates() -> Vec<Candidate> {
    let candidate = |number: u16| {
        let peers = Address { host: "relay".to_owned(), port: number };
        let id = NodeId(Digest::of("relay", &[&number.to_le_bytes()]).0);
        let endpoint = Endpoint { peers, public_port: 0 };
        let entry = RelayEntry { id, mix_key: MixKey::default(), endpoint };
        Candidate { entry, operator: number.to_string(), provider: None }
    };
    (0..RELAYS).map(candidate).collect()
}

/// A directory with these parameters, and no cascades yet.
fn founding(params: Params, rng: &mut Rng) -> Directory {
    let coalition = Coalition::generate(Spec::named(params, 1, 0, 0), rng);
    Directory::clone(&Roster::founding(&coalition.expect("the genesis is valid").network))
}

fn is_hostile(relay: &RelayEntry) -> bool {
    relay.endpoint.peers.port < HOSTILE
}
