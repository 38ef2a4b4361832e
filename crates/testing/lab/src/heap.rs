//! The allocator. Servers keep the system's, as in the product, since their cost is what a run measures.
//! Phones and the simulator get mimalloc (`journal/cheaper-phones.md`).

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::CStr;
use std::sync::LazyLock;

use mimalloc::MiMalloc;

/// A process that starts with this variable set uses the system's.
pub const SYSTEMS: &CStr = c"LANTERNWIRE_LAB_SYSTEM_HEAP";

#[global_allocator]
static HEAP: Heap = Heap;

struct Heap;

#[allow(unsafe_code, reason = "`std::env` would allocate")]
fn chosen() -> &'static dyn GlobalAlloc {
    // SAFETY: the name ends in a zero, and nothing in this program changes its environment.
    static IS_SYSTEMS: LazyLock<bool> =
        LazyLock::new(|| !unsafe { nix::libc::getenv(SYSTEMS.as_ptr()) }.is_null());
    if *IS_SYSTEMS { &System } else { &MiMalloc }
}

// SAFETY: every call goes to the same allocator, with its own arguments.
#[allow(unsafe_code, reason = "an allocator can't be written without it")]
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { chosen().alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { chosen().alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { chosen().dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe { chosen().realloc(block, layout, size) }
    }
}
