//! The primitives, against their vectors and other implementations.

mod ed25519;
mod erasure;
mod hpke;
mod merkle;
