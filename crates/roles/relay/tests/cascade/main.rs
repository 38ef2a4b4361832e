//! One cascade under a microscope. The simulator draws whole scenarios; these tests put one cheat
//! or one fault at a chosen position and a chosen moment, and look at every statement signed.

mod detours;
mod disputes;
mod entries;
mod epochs;
mod faults;
mod grants;
mod heavy;
mod hindrance;
mod launch;
mod ledger;
mod lies;
mod noise;
mod rig;
mod shortfalls;
mod silence;
mod steps;
mod stops;
mod tap;
