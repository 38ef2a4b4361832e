//! More threads for a port that has more callers than one can serve.
//!
//! A phone's system calls and key exchange are most of what it costs a relay, and need nothing of the
//! machine. But for closing, the threads work only inside a turn, so the port's rules see no difference.

use std::cell::LazyCell;
use std::thread;

use rayon_core::{ThreadPool, ThreadPoolBuilder};

/// With more, the machine's own share of each caller would be the limit.
const MOST_THREADS: usize = 4;

/// A thread takes as long to wake as two or three connections take to serve.
const LEAST_EACH: usize = 16;

/// Serving connections this often in a second takes about a sixth of a core.
const BUSY: usize = 6000;

pub struct Helpers {
    cores: usize,
    /// The connections served in this second, and in the last.
    served: [usize; 2],
    threads: LazyCell<ThreadPool>,
}

impl Helpers {
    pub fn new() -> Self {
        let start = || {
            let threads = ThreadPoolBuilder::new().num_threads(MOST_THREADS - 1);
            threads.thread_name(|_| "port".into()).build().expect("a server may have a few threads")
        };
        let cores = thread::available_parallelism().map_or(1, usize::from);
        Self { cores, served: [0; 2], threads: LazyCell::new(start) }
    }

    /// Called about once a second.
    pub fn sweep(&mut self) {
        self.served = [0, self.served[0]];
    }

    /// How many threads are to serve these connections, this one included.
    pub fn threads_for(&mut self, connections: usize, is_behind: bool) -> usize {
        self.served[0] += connections;
        let is_busy = is_behind || self.is_busy();
        (connections / LEAST_EACH).clamp(1, if is_busy { self.cores.min(MOST_THREADS) } else { 1 })
    }

    fn is_busy(&self) -> bool {
        self.served.iter().any(|served| *served > BUSY)
    }

    /// A close sends a segment or two, and nothing waits for it. Shared work does, so few are ever owed.
    pub fn close<T: Send + 'static>(&self, connections: Vec<T>) {
        if self.is_busy() && self.cores > 1 && !connections.is_empty() {
            self.threads.spawn(|| drop(connections));
        }
    }

    /// Gives each thread a run of the items. The results are in their order.
    pub fn share<T: Send, R: Send>(
        &self,
        threads: usize,
        items: &mut [T],
        work: impl Fn(&mut [T]) -> R + Sync,
    ) -> Vec<R> {
        if threads == 1 {
            return vec![work(items)];
        }
        let runs = items.chunks_mut(items.len().div_ceil(threads));
        let (mut runs, work) = (Vec::from_iter(runs.map(|run| (run, None))), &work);
        let ((own, result), others) = runs.split_first_mut().expect("each thread has items");
        self.threads.in_place_scope(|scope| {
            for (run, result) in others {
                scope.spawn(move |_| *result = Some(work(run)));
            }
            *result = Some(work(own));
        });
        runs.into_iter().filter_map(|(_, result)| result).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_port_shares_a_turn_and_only_a_long_one() {
        let mut helpers = Helpers { cores: 8, ..Helpers::new() };
        assert_eq!([false, true].map(|is_behind| helpers.threads_for(512, is_behind)), [1, 4]);
        assert_eq!([BUSY, 40, 20].map(|count| helpers.threads_for(count, false)), [4, 2, 1]);
        for threads in [4, 1] {
            helpers.sweep();
            assert_eq!(helpers.threads_for(512, false), threads);
        }
    }

    #[test]
    fn shared_work_keeps_its_order() {
        let (mut items, helpers) = (Vec::from_iter(0..131), Helpers::new());
        assert!(
            (1..=4).all(|count| helpers.share(count, &mut items, |run| run.to_vec()).concat() == items)
        );
    }
}
