//! The judge, chains and verdicts, against a cascade that is worked by hand.

mod cascade;
mod chains;
mod hashings;
mod lies;
mod mutation;
mod releases;
mod steps;
mod two_keys;
mod vectors;
mod verdicts;
