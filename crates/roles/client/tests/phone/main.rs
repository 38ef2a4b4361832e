//! Phones on a whole simulated network.

mod bytes;
mod charters;
mod cohorts;
mod cold;
mod complaints;
mod cost;
mod crowds;
mod directories;
mod forks;
mod gateways;
mod lost_chains;
mod messages;
mod month;
mod retired;
mod rides;
mod rig;
mod rollbacks;
mod seats;
mod shares;
mod steering;
mod time;
mod verdicts;
mod view;
mod visits;
mod waking;
