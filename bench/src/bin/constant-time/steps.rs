//! The exact sequence of instructions that a call runs, by the processor's single-step trap.
//!
//! This sees the compiled code, so it would catch a branch that the compiler made of a mask.

use std::arch::asm;
use std::io::{Read, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::Prepare;

#[derive(PartialEq)]
pub struct Path {
    pub steps: u64,
    /// A running hash of the instructions' addresses.
    hash: u64,
}

static STEPS: AtomicU64 = AtomicU64::new(0);
static HASH: AtomicU64 = AtomicU64::new(0);

/// Traces in a fork, so that every secret meets the same heap: the allocator's path depends on it.
pub fn path(prepare: Prepare, secret: [u8; 32]) -> Path {
    let (mut from_child, mut to_parent) = std::io::pipe().unwrap();
    // SAFETY: this program has one thread, and the child leaves without running destructors.
    unsafe {
        let child = libc::fork();
        assert!(child >= 0, "fork failed");
        if child == 0 {
            trace(&*prepare(secret));
            let result = [&STEPS, &HASH].map(|word| word.load(Relaxed).to_le_bytes());
            libc::_exit(to_parent.write_all(result.as_flattened()).is_err().into());
        }
        libc::waitpid(child, std::ptr::null_mut(), 0);
    }
    drop(to_parent);
    let mut result = [[0; 8]; 2];
    from_child.read_exact(result.as_flattened_mut()).expect("the child reports its path");
    let [steps, hash] = result.map(u64::from_le_bytes);
    Path { steps, hash }
}

#[inline(never)]
fn trace(call: &dyn Fn()) {
    // Once untraced, for what is set up on first use.
    call();
    // SAFETY: the handler touches only atomics, and the assembly changes only the trap flag.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) = (step as *const () as usize, libc::SA_SIGINFO);
        assert_eq!(libc::sigaction(libc::SIGTRAP, &action, std::ptr::null_mut()), 0);
        asm!("pushfq", "or qword ptr [rsp], 0x100", "popfq");
        call();
        asm!("pushfq", "and qword ptr [rsp], ~0x100", "popfq");
    }
}

extern "C" fn step(_signal: i32, _info: &libc::siginfo_t, context: &libc::ucontext_t) {
    let address = context.uc_mcontext.gregs[libc::REG_RIP as usize] as u64;
    HASH.store((HASH.load(Relaxed) ^ address).wrapping_mul(0x100_0000_01b3), Relaxed);
    STEPS.fetch_add(1, Relaxed);
}
