//! Looks through this process's memory for what was dropped.

use std::hint::black_box;
use std::process::Command;

use lanternwire_forget::scan::Sought;
use lanternwire_forget::{Allocator, forbid_core_dumps, take_variable, wipe_stack};
use rustix::process::{DumpableBehavior, Resource, dumpable_behavior, getrlimit};

#[global_allocator]
static HEAP: Allocator = Allocator::new();

const TEXT: &str = "the lifeboats failed inspection";
const KEY: &[u8; 32] = b"thirty-two bytes make one secret";
const PASSPHRASE: &str = "heron copper meadow quiet";

/// Many copies in blocks that grew, with neighbours that keep the system from reusing them.
fn use_the_heap() -> Vec<Vec<u8>> {
    let mut text = String::new();
    let grow = |_| {
        text.push_str(black_box(TEXT));
        vec![0]
    };
    let neighbours = (0..500).map(grow).collect();
    black_box(text);
    neighbours
}

#[inline(never)]
fn use_the_stack() {
    black_box([*KEY; 2000]);
}

#[test]
fn what_is_dropped_is_forgotten_and_nothing_can_dump_the_rest() {
    let sought = Sought::new(PASSPHRASE);
    if std::env::var_os("GIVEN").is_none() {
        let mut again = Command::new(std::env::current_exe().unwrap());
        return assert!(again.env("GIVEN", PASSPHRASE).status().unwrap().success());
    }
    assert!(sought.copies() > 0);
    assert_eq!(take_variable(c"GIVEN").unwrap(), PASSPHRASE.as_bytes());
    assert_eq!((sought.copies(), take_variable(c"NOT_GIVEN")), (0, None));

    let sought = Sought::new(KEY);
    use_the_stack();
    assert!(sought.copies() > 0);
    wipe_stack();
    assert_eq!(sought.copies(), 0);

    let sought = Sought::new(TEXT);
    let _neighbours = use_the_heap();
    assert_eq!(sought.copies(), 0);
    HEAP.stop_wiping();
    let _neighbours = use_the_heap();
    assert!(sought.copies() > 0, "the scan sees freed memory");

    forbid_core_dumps().unwrap();
    assert_eq!(getrlimit(Resource::Core).maximum, Some(0));
    assert_eq!(dumpable_behavior().unwrap(), DumpableBehavior::NotDumpable);
}
