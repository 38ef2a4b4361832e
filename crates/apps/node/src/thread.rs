//! A thread that runs async tasks, in turns.
//!
//! Waking a thread, and filling its core's caches again, costs several times what a request does. So
//! a thread that has run out of work rests for what is left of its turn, and one waking serves all that
//! has come meanwhile. One that has been idle for longer wakes at once. See `journal/https-driver.md`.

use std::io;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use lanternwire_forget::wiping;
use lanternwire_machine::lock;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// Dropping it ends every task.
pub struct Thread {
    pub tasks: Tasks,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

/// How a [`Thread`] is given work.
#[derive(Clone)]
pub struct Tasks {
    pub runtime: Handle,
    /// `None` while it has no work.
    #[cfg_attr(not(feature = "server"), allow(dead_code, reason = "only a server has several"))]
    busy_since: Arc<Mutex<Option<Instant>>>,
}

impl Thread {
    /// It wakes at most once in each `turn`.
    pub fn start(name: &str, turn: Duration) -> io::Result<Self> {
        let busy_since = Arc::<Mutex<Option<Instant>>>::default();
        let (woke, rests) = (busy_since.clone(), busy_since.clone());
        let mut builder = Builder::new_current_thread();
        // New connections and the machine's responses come from other threads. By default a busy thread takes
        // one of those for thirty of its own tasks, and they would queue for seconds where nothing sheds them.
        builder.global_queue_interval(2);
        builder.on_thread_unpark(move || *lock(&woke) = Some(Instant::now()));
        builder.on_thread_park(move || {
            let worked = lock(&rests).take().map_or(turn, |since| since.elapsed());
            std::thread::sleep(turn.saturating_sub(worked));
        });
        let (runtime, (stop, stopped)) = (builder.enable_all().build()?, oneshot::channel());
        let tasks = Tasks { runtime: runtime.handle().clone(), busy_since };
        let work = Box::new(move || drop(runtime.block_on(stopped)));
        let thread = std::thread::Builder::new().name(name.into()).spawn(|| wiping(work))?;
        Ok(Self { tasks, running: Some((stop, thread)) })
    }
}

impl Tasks {
    /// How long its thread has worked without running out.
    #[cfg(feature = "server")]
    pub fn busy_for(&self) -> Duration {
        lock(&self.busy_since).map_or(Duration::ZERO, |since| since.elapsed())
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            // A panic on it has already been printed.
            thread.join().ok();
        }
    }
}
