//! What makes a lock forget.
//!
//! A type that wipes itself covers only its last copy. A text is also copied by every string that
//! grows, every parser and every socket's buffer, and a key by every move. So the heap is wiped
//! where it is freed, and a stack once its work is done. To forget a secret is then to drop it.

mod heap;
#[cfg(unix)]
mod process;
#[cfg(feature = "scan")]
pub mod scan;

pub use heap::Allocator;
#[cfg(unix)]
pub use process::{forbid_core_dumps, take_variable};

/// Deeper than any call that handles a secret goes, and well inside a thread's 2 MiB.
const STACK_DEPTH: usize = 512 << 10;

/// Wipes what finished calls have left on this thread's stack, below the caller.
pub fn wipe_stack() {
    zeroize::zeroize_stack::<STACK_DEPTH>();
}

/// Does a thread's whole work, and then wipes its stack, which the system keeps for the next thread.
/// The work is boxed, so that what it owns is never on the stack above this call.
pub fn wiping<R>(work: Box<dyn FnOnce() -> R + Send + '_>) -> R {
    let result = std::hint::black_box(work)();
    wipe_stack();
    result
}
