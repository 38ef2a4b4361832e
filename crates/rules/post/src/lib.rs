//! What a mailbox's replicas say to each other and to their desk, and the things that they pass.
//! `docs/spec/storage.md` describes the same formats.

pub mod dated;
pub mod download;
pub mod edition;
pub mod fencing;
pub mod note;
pub mod papers;
pub mod pool;
pub mod record;
pub mod talk;
pub mod writes;
