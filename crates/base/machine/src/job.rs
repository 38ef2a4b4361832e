//! Work that leaves a machine's thread, so that a long computation or a slow disk delays no timer
//! and no answer.
//!
//! A job belongs to its process. A crash may fall before it, after it or between any two of its
//! changes to the disk, so a machine acts on a job's work only once its [`Task`] has the result.

use std::fmt;
use std::sync::{Arc, Mutex};

use crate::{Action, Disk, Input, Io, lock};

/// Who does a job. Nothing bounds a worker's queue but the machine that fills it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Worker {
    /// Does its jobs one at a time, in order. It is for signing, and the record of what was signed.
    Signer,
    /// The same, for other files, whose syncs then hold up no signature.
    Files,
    /// Any free core, in no order. Its jobs must leave the disk alone.
    Pool,
}

type Work = Box<dyn FnOnce(&mut dyn Disk) -> Finished + Send>;

/// What a driver gets, in an [`Action::Job`].
pub struct Job {
    pub worker: Worker,
    /// The bytes that it computes over, from which a simulator reckons its time.
    pub bytes: usize,
    work: Work,
}

/// A result on its way back to the machine.
pub struct Finished {
    worker: Worker,
    /// False if its task was dropped, so that the driver need not wake the machine for it.
    pub is_awaited: bool,
    fill: Box<dyn FnOnce() + Send>,
}

/// What a machine keeps. Dropping it loses the result, and the job is still done.
pub struct Task<T>(Arc<Mutex<Option<T>>>);

impl Io<'_> {
    /// Hands `work` to a worker. An [`Input::Done`] and a poll follow when it has been done.
    pub fn spawn<T: Send + 'static>(
        &mut self,
        worker: Worker,
        bytes: usize,
        work: impl FnOnce(&mut dyn Disk) -> T + Send + 'static,
    ) -> Task<T> {
        let slot = Arc::new(Mutex::new(None));
        let task = Task(slot.clone());
        let work = Box::new(move |disk: &mut dyn Disk| {
            let result = work(disk);
            let is_awaited = Arc::strong_count(&slot) > 1;
            Finished { worker, is_awaited, fill: Box::new(move || *lock(&slot) = Some(result)) }
        });
        self.actions.push(Action::Job(Job { worker, bytes, work }));
        task
    }

    /// Does the jobs that are among the actions, here and now. It is for a caller with no driver.
    pub fn finish_jobs(&mut self) {
        for action in std::mem::take(self.actions) {
            match action {
                Action::Job(job) => _ = job.run(self.disk).deliver(),
                other => self.actions.push(other),
            }
        }
    }
}

impl Job {
    pub fn run(self, disk: &mut dyn Disk) -> Finished {
        (self.work)(disk)
    }

    /// The same job, run by `around`, which may give it another disk.
    pub fn within(
        self,
        around: impl FnOnce(Self, &mut dyn Disk) -> Finished + Send + 'static,
    ) -> Self {
        Self { worker: self.worker, bytes: self.bytes, work: Box::new(|disk| around(self, disk)) }
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Job").field("worker", &self.worker).finish_non_exhaustive()
    }
}

impl Finished {
    /// Gives the task its result. The driver calls this between two calls to the machine.
    pub fn deliver(self) -> Input {
        (self.fill)();
        Input::Done(self.worker)
    }
}

impl<T> Task<T> {
    /// The result, once.
    pub fn take(&self) -> Option<T> {
        lock(&self.0).take()
    }
}
