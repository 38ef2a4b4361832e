//! Experiments on the shipped state machines, with real packets, in a world without sockets.

pub mod complaints;
pub mod conversation;
pub mod copies;
pub mod mailbox;
pub mod observer;
pub mod surround;

mod broken;
mod net;
mod phone;
mod relay;
