//! Phones on a whole simulated network.

mod cohorts;
mod complaints;
mod connections;
mod cost;
mod crowds;
mod messages;
mod rig;
mod steering;
mod view;
