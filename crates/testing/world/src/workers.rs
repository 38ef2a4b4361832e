//! A process's jobs, each run at a reckoned time.
//!
//! A job runs in a later tick than the call that made it, once its computing is over. Its result
//! comes when its syncs are over too. Its disk changes are steps, so the power can fail between them.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_machine::{Action, Duration, Finished, Input, Job, Worker};

#[derive(Default)]
pub struct Workers {
    queues: BTreeMap<Worker, Queue>,
    /// When they last advanced.
    advanced: Duration,
    /// What computing on a byte takes, and all that they have computed.
    pub byte_nanos: u64,
    pub computed: Duration,
}

#[derive(Default)]
struct Queue {
    /// Each with the time at which it was given.
    waiting: VecDeque<(Duration, Job)>,
    /// The result of the last job, until that is over.
    syncing: Option<Finished>,
    free: Duration,
}

impl Workers {
    pub fn new(byte_nanos: u64) -> Self {
        Self { byte_nanos, ..Self::default() }
    }

    /// Takes the jobs out of a call's actions.
    pub fn take_jobs(&mut self, actions: &mut Vec<Action>, now: Duration) {
        for action in actions.extract_if(.., |action| matches!(action, Action::Job(_))) {
            let Action::Job(job) = action else { continue };
            self.queues.entry(job.worker).or_default().waiting.push_back((now, job));
        }
    }

    pub fn are_in_use(&self) -> bool {
        !self.queues.is_empty()
    }

    /// When there is next something to run or to deliver.
    pub fn wake(&self) -> Option<Duration> {
        self.queues.values().filter_map(|queue| queue.wake(self.byte_nanos)).min()
    }

    /// Runs the jobs that are due. `run` also says how long their syncs take. Gives the news for
    /// the machine, and the time since the last call for which a disk has held a worker up.
    pub fn advance(
        &mut self,
        now: Duration,
        mut run: impl FnMut(Job) -> (Finished, Duration),
    ) -> (Vec<Input>, Duration) {
        let since = std::mem::replace(&mut self.advanced, now);
        let (mut inputs, mut held_up) = (Vec::new(), Duration::ZERO);
        for queue in self.queues.values_mut() {
            held_up = held_up.max(queue.free.min(now).saturating_sub(since));
            while queue.wake(self.byte_nanos).is_some_and(|due| due <= now) {
                if let Some(finished) = queue.syncing.take() {
                    inputs.push(finished.deliver());
                } else if let Some((_, job)) = queue.waiting.pop_front() {
                    self.computed += computing(&job, self.byte_nanos);
                    let (finished, syncs) = run(job);
                    (queue.syncing, queue.free) = (Some(finished), now + syncs);
                }
            }
        }
        (inputs, held_up)
    }
}

impl Queue {
    fn wake(&self, byte_nanos: u64) -> Option<Duration> {
        if self.syncing.is_some() {
            return Some(self.free);
        }
        let (given, job) = self.waiting.front()?;
        Some(self.free.max(*given) + computing(job, byte_nanos))
    }
}

fn computing(job: &Job, byte_nanos: u64) -> Duration {
    Duration::from_nanos(byte_nanos * job.bytes as u64)
}
