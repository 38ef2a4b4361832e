//! Keys by role, HPKE layers and Merkle trees. Nothing here knows about rounds or relays.

pub mod aead;
mod digest;
mod hex32;
mod identity;
pub mod merkle;

pub use digest::Digest;
pub use hex32::BadHex;
pub use identity::{Identity, NodeId, Signature};

/// The source of all randomness. Drivers seed it from the operating system; only simulations
/// choose seeds.
pub type Rng = rand_chacha::ChaCha20Rng;
