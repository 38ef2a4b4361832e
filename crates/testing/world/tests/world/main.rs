//! The simulated network, its lines and its hosts.

mod jobs;
mod limits;
mod nodes;
mod shaping;
