//! Scenarios, load and the promise checker: all that the lab and the simulator share. It has no
//! I/O, and is deterministic given its inputs.
//!
//! A [`Scenario`] gives a [`Plan`], and with addresses a [`Cast`]. A [`Stage`] opens each node's
//! machine. The machines write to a [`Recorder`], and read time 0 from a [`Cue`], which their
//! driver sets as the [`Conductor`] says. When that says [`Phase::Over`], [`Run::check`] gives the
//! [`Report`].

mod afflicted;
mod cast;
mod check;
mod conductor;
mod cue;
mod fate;
mod histogram;
mod load;
mod node;
mod plan;
mod record;
mod scenario;
mod sites;
mod stage;
mod timeline;

pub use afflicted::{Afflicted, Afflictions};
pub use cast::{Cast, millis};
pub use check::*;
pub use conductor::{CUT_SHORT, Conductor, Phase};
pub use cue::Cue;
pub use fate::gist;
pub use histogram::Histogram;
pub use node::{Node, REPLICAS, Role};
pub use plan::Plan;
pub use record::*;
pub use scenario::*;
pub use sites::{LineBlock, Provider, Region};
pub use stage::{DRAINED, OpenError, Stage};
pub use timeline::{Fault, Step};
