//! Isolation and silence on a whole simulated network. Each cheat has an honest twin.

mod carrying;
mod charters;
mod complaints;
mod late_verdicts;
mod limits;
mod listings;
mod lost_trail;
mod network;
mod overload;
mod queries;
mod silence;
mod verdicts;
