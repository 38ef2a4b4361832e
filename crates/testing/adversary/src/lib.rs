//! Hostile nodes for the lab and the simulator. Each wraps the honest machine, so the
//! `lanternwire` program has no switch that makes it cheat.

pub mod authority;
pub mod client;
pub mod gateway;
pub mod mailbox;
mod names;
pub mod relay;
pub mod witness;

pub use names::UnknownBehaviour;

/// Whether the thing with this name is among a `share` of all. The same thing always gets the same answer.
fn is_in_share(share: f64, seed: &[u8; 32], name: &[u8]) -> bool {
    let digest = lanternwire_protocol::Digest::of("hostile relay", &[seed, name]);
    let draw = u32::from_le_bytes(*digest.0.first_chunk().expect("a digest is longer"));
    f64::from(draw) < share * 2f64.powi(32)
}
