//! The keys and the genesis of a coalition.
//!
//! [`Coalition::generate`] makes every key in one process, for demos and tests. A real coalition
//! holds a [`Ceremony`] instead, in which each authority's secrets stay on its own machine.

mod beacon;
mod ceremony;
mod coalition;
pub mod meeting;
mod motion;
mod petition;
mod sharing;
mod sizing;

pub use beacon::{BadBeacon, Beacon, BeaconShare, SeedSignature};
pub use ceremony::{BadCeremony, Card, Ceremony, Deal, FoundingCharter};
pub use coalition::{AuthorityKeys, Coalition, NewsroomKeys, NewsroomSpec, SeatSpec, Spec};
pub use motion::{BadMotion, Motion, Proposal, Wants};
pub use petition::{Petition, Ticket};
pub use sizing::{Forecast, Readership};
