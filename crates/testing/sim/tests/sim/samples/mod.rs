//! Stored messages and folders, which every later version must open.

mod folders;
mod lanes;
mod wire;
mod write;

const VECTORS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors");
