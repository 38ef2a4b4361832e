//! Experiments on the shipped state machines, with real packets, in a world without sockets.

pub mod cohort;
pub mod complaints;
pub mod copies;
pub mod divert;
pub mod drawing;
pub mod mailbox;
pub mod observer;
pub mod outboxes;
pub mod reads;
pub mod strip;
pub mod surround;
mod thief;

mod broken;
mod net;
mod phone;
mod relay;
