//! The machines that stand in for people: sources' phones, journalists' desks and a reader of the
//! public documents. Each wraps the product's own code, and records what a user of it would see.

mod arrivals;
mod backups;
mod crossings;
mod deferred;
mod desk;
mod fetches;
mod observer;
mod real;
mod returns;
mod sessions;
mod setbacks;
mod sleep;
mod slices;
mod sources;
mod tries;
mod waits;
mod wakes;
mod writing;

pub use arrivals::Arrivals;
pub use crossings::Crossings;
pub use desk::{ERASED, Journalist};
pub use observer::Observer;
pub use returns::Returns;
pub use setbacks::Setbacks;
pub use sources::Sources;
