//! Hostile nodes for the lab and the simulator. Each wraps the honest machine, so the
//! `lanternwire` program has no switch that makes it cheat.

pub mod authority;
pub mod client;
pub mod mailbox;
mod names;
pub mod relay;
pub mod witness;

pub use names::UnknownBehaviour;
