//! How calls wait and work in a browser's worker, whose one thread is also the phone's.
//!
//! Nothing may block that thread, or hold it for long. So slow work goes to another worker before a
//! handler needs it, and a handler's wait for the disk is made after it, before its response leaves.

pub use crate::source::worker::key;
pub use crate::worker::Running;

/// The phone does a newsroom's work itself, in short steps between its slots.
pub const TRIES_AT_ONCE: u64 = 0;

/// A browser has no folder.
pub enum FileDisk {}

impl FileDisk {
    pub fn rest(&self) {}
}

/// The stack is the phone's, which every lock wipes.
pub fn leaving_no_trace<R>(work: impl FnOnce() -> R) -> R {
    work()
}

pub mod page {
    pub use crate::source::worker::{keys_for, picture, sealed, stored, trace};
    pub use crate::worker::watch;

    pub fn block_in_place<R>(work: impl FnOnce() -> R) -> R {
        work()
    }

    /// Only the tabs say whether the phone is on screen, so that using it changes nothing.
    pub fn note_request(_: &crate::Source, _idle_limit: std::time::Duration) {}
}
