//! The copies that the operating system keeps of a process's secrets.

use std::ffi::{CStr, c_char};
use std::io;

use rustix::process::{Resource, Rlimit, setrlimit};
use zeroize::Zeroize;

/// Keeps this process's memory out of core dumps.
pub fn forbid_core_dumps() -> io::Result<()> {
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    // Linux ignores that limit when dumps go to a program. This also keeps out the user's other
    // processes, which could otherwise read the memory as a debugger does.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    Ok(())
}

/// Takes a variable's value out of the environment, and leaves it empty. Unsetting it would leave
/// the value where the kernel put it. No other thread may be using the environment.
#[allow(unsafe_code, reason = "the standard library gives only copies of the environment")]
pub fn take_variable(name: &CStr) -> Option<Vec<u8>> {
    unsafe extern "C" {
        fn getenv(name: *const c_char) -> *mut c_char;
    }
    // SAFETY: `getenv` gives null or a string in writable memory, which nothing here ever frees,
    // since no code in this project sets a variable.
    let value = unsafe {
        let start = std::ptr::NonNull::new(getenv(name.as_ptr()))?.as_ptr();
        std::slice::from_raw_parts_mut(start.cast::<u8>(), CStr::from_ptr(start).count_bytes())
    };
    let taken = value.to_vec();
    value.zeroize();
    Some(taken)
}
