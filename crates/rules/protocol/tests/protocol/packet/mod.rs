//! Packets from sender to mailbox and back, and the judge's agreement with the relay.

mod fixture;
mod hostile;
mod journey;
mod vectors;
