//! Runs many simulations side by side.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

/// A seed that broke a promise, or made a machine panic.
#[derive(Debug)]
pub struct Failure {
    pub seed: u64,
    pub broken: Vec<String>,
}

/// Runs each seed on one of `threads`. `run` gives the promises that its seed broke.
pub fn run_seeds(
    seeds: Range<u64>,
    threads: usize,
    run: impl Fn(u64) -> Vec<String> + Sync,
) -> Vec<Failure> {
    let (seeds, failures) = (Mutex::new(seeds), Mutex::new(Vec::new()));
    let next = || seeds.lock().expect("nothing panics under the lock").next();
    let work = || {
        while let Some(seed) = next() {
            let panicked = |_| vec!["a machine panicked".to_owned()];
            let broken = catch_unwind(AssertUnwindSafe(|| run(seed))).unwrap_or_else(panicked);
            if !broken.is_empty() {
                failures
                    .lock()
                    .expect("nothing panics under the lock")
                    .push(Failure { seed, broken });
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut failures = failures.into_inner().expect("nothing panics under the lock");
    failures.sort_by_key(|failure| failure.seed);
    failures
}

impl std::fmt::Display for Failure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "seed {}: {}", self.seed, self.broken.join(" | "))
    }
}

/// One for each core.
pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
