//! An allocator that wipes each block as it is freed.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering};

/// The system's allocator, wiping. A program installs it with `#[global_allocator]`.
pub struct Allocator {
    wiping: AtomicBool,
}

impl Allocator {
    #[expect(clippy::new_without_default, reason = "it is only ever made for a static")]
    pub const fn new() -> Self {
        Self { wiping: AtomicBool::new(true) }
    }

    /// For a relay, whose few keys wipe themselves, and which frees a whole batch in every round.
    pub fn stop_wiping(&self) {
        self.wiping.store(false, Ordering::Relaxed);
    }

    fn is_wiping(&self) -> bool {
        self.wiping.load(Ordering::Relaxed)
    }
}

// SAFETY: every block comes from `System` and goes back to it with the same layout. The only other
// writes are inside a block that the caller has given up, or that has not been handed out yet.
#[allow(unsafe_code, reason = "an allocator can't be written without it")]
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            if self.is_wiping() {
                block.write_bytes(0, layout.size());
                // Or the compiler would drop a write that nothing reads.
                zeroize::optimization_barrier(std::slice::from_raw_parts(block, layout.size()));
            }
            System.dealloc(block, layout);
        }
    }

    /// The system's own would move a block and leave the old one as it was.
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            if !self.is_wiping() {
                return System.realloc(block, layout, size);
            }
            let moved = System.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}
