//! Which thread takes each connection.
//!
//! A connection stays on one thread. Threads are filled one after another, since each that is in use
//! wakes in every turn, and only a thread with much to do has many requests to share that cost.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::handshakes::Handshakes;
use crate::thread::Tasks;

/// The phones' connections that a thread takes before the next takes any.
const FULL: usize = 4096;
/// What a connection counts for until its handshake is done, and what a proxy's does throughout.
const NEW: usize = 32;
const PROXY: usize = FULL / 16;
/// A thread that has had no rest for this long counts as full.
const BEHIND: Duration = Duration::from_millis(100);

pub struct Worker {
    pub tasks: Tasks,
    pub handshakes: Handshakes,
    weight: AtomicUsize,
}

/// One connection's part of its thread's weight.
pub struct Place {
    pub worker: Arc<Worker>,
    weight: usize,
}

impl Worker {
    pub fn start(tasks: Tasks) -> Arc<Self> {
        let worker = Arc::new(Self { tasks, handshakes: Handshakes::default(), weight: 0.into() });
        let own = worker.clone();
        worker.tasks.runtime.spawn(async move { own.handshakes.serve().await });
        worker
    }
}

impl Place {
    /// On the first thread with room, or else on the one with the least to do.
    pub fn among(workers: &[Arc<Worker>], is_proxy: bool) -> Self {
        let load = |one: &&Arc<Worker>| {
            (one.tasks.busy_for() > BEHIND, one.weight.load(Relaxed).max(FULL - 1))
        };
        let worker = workers.iter().min_by_key(load).expect("a port has a thread").clone();
        let weight = if is_proxy { PROXY } else { NEW };
        worker.weight.fetch_add(weight, Relaxed);
        Self { worker, weight }
    }

    /// Its handshake is done.
    pub fn settle(&mut self) {
        if self.weight == NEW {
            self.worker.weight.fetch_sub(NEW - 1, Relaxed);
            self.weight = 1;
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.worker.weight.fetch_sub(self.weight, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::thread::Thread;

    #[test]
    fn phones_fill_one_thread_first_and_handshakes_and_proxies_soon_spread() {
        // These run nothing, so none can fall behind.
        let threads = [(); 3].map(|()| Thread::start("test", Duration::ZERO).unwrap());
        let idle = |one: Thread| {
            let (tasks, handshakes, weight) = (one.tasks.clone(), Handshakes::default(), 0.into());
            Arc::new(Worker { tasks, handshakes, weight })
        };
        let workers = threads.map(idle);
        let spread = |count, is_proxy, settles: bool| {
            let place = |_| {
                let mut place = Place::among(&workers, is_proxy);
                settles.then(|| place.settle());
                place
            };
            let places = Vec::from_iter((0..count).map(place));
            let on = |worker| places.iter().filter(|it| Arc::ptr_eq(&it.worker, worker)).count();
            workers.each_ref().map(on)
        };
        assert_eq!(spread(5000, false, true), [4096, 904, 0]);
        assert_eq!(spread(30_000, false, true), [10_000; 3]);
        assert_eq!(spread(600, false, false), [200; 3]);
        assert_eq!(spread(60, true, true), [20; 3]);
    }
}
