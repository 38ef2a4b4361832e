//! The simulated network, its lines and its hosts.

mod cascade;
mod jobs;
mod limits;
mod nodes;
mod shaping;
