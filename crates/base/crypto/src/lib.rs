//! Keys by role, HPKE layers and Merkle trees. Nothing here knows about rounds or relays.

pub mod aead;
mod convert;
mod digest;
mod hashing;
mod hex32;
pub mod hpke;
mod hybrid;
mod identity;
#[cfg_attr(not(feature = "pure-rust"), path = "library/aws_lc.rs")]
#[cfg_attr(feature = "pure-rust", path = "library/pure_rust.rs")]
mod library;
pub mod merkle;
mod mlkem;
mod secret;
mod sha256;
mod x25519;

pub use digest::Digest;
pub use hashing::Hashing;
pub use hex32::BadHex;
pub use hybrid::{HYBRID_ENC_LEN, HybridKey, HybridSecret};
pub use identity::{GoodSignatures, Identity, NodeId, Signature};
pub use secret::Secret;
pub use x25519::{Ephemeral, MixKey, MixSecret};

/// The source of all randomness. Drivers seed it from the operating system; only simulations
/// choose seeds.
pub type Rng = rand_chacha::ChaCha20Rng;
