//! Both sides of a connection, with honest and lying peers.

mod liars;
mod sides;
