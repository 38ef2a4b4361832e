//! Scenarios, load and the promise checker: all that the lab and the simulator share. It has no
//! I/O, and is deterministic given its inputs.
//!
//! A [`Scenario`] gives a [`Plan`]. The plan's machines write to a [`Recorder`], and read time 0
//! from a [`Cue`].

mod afflicted;
mod cue;
mod histogram;
mod node;
mod plan;
mod record;
mod scenario;
mod timeline;

pub use afflicted::{Afflicted, Afflictions};
pub use cue::Cue;
pub use histogram::Histogram;
pub use node::{Node, REPLICAS, Role};
pub use plan::Plan;
pub use record::*;
pub use scenario::*;
pub use timeline::Fault;
