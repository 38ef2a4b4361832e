//! The keys and the genesis of a coalition.
//!
//! [`Coalition::generate`] makes every key in one process, for demos and tests. A real coalition
//! holds a ceremony instead, in which each authority's secrets stay on its own machine.

mod beacon;
mod coalition;

pub use beacon::{BadBeacon, Beacon, BeaconShare, SeedSignature};
pub use coalition::{AuthorityKeys, Coalition, NewsroomKeys, NewsroomSpec, SeatSpec, Spec};
