//! Isolation and silence on a whole simulated network. Each cheat has an honest twin.

mod carrying;
mod complaints;
mod escorts;
mod lost_trail;
mod network;
mod overload;
mod silence;
mod verdicts;
