//! Keeping a server's batch buffers from one round to the next.
//!
//! By default glibc hands large freed blocks back to the kernel, so each round's buffers are
//! faulted in and zeroed afresh, a page at a time. It also keeps a heap for each thread.

/// Tells the allocator to reuse freed blocks of any size, whichever thread freed them.
/// It applies to the whole process.
pub fn keep_freed_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        use nix::libc::{M_ARENA_MAX, M_MMAP_MAX, M_TRIM_THRESHOLD, mallopt};
        // Free memory past this, at the top of the heap, still goes back.
        const KEEP: i32 = 256 << 20;
        for (setting, value) in [(M_ARENA_MAX, 1), (M_MMAP_MAX, 0), (M_TRIM_THRESHOLD, KEEP)] {
            // SAFETY: `mallopt` takes two integers and the allocator's own lock.
            #[allow(unsafe_code, reason = "no safe wrapper exists")]
            unsafe {
                mallopt(setting, value);
            }
        }
    }
}
