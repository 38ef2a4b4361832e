//! Phones on a whole simulated network.

mod cohorts;
mod complaints;
mod cost;
mod crowds;
mod messages;
mod rig;
mod view;
