//! The simulated network, its lines and its hosts.

mod limits;
mod nodes;
mod shaping;
