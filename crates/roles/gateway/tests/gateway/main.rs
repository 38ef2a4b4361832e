//! Gateways in front of one cascade, with callers that are in the test's hands.

mod answers;
mod floods;
mod instances;
mod memory;
mod questions;
mod rig;
mod uploads;
