//! Packets and timers, as the specification gives them.

mod packet;
mod timers;
