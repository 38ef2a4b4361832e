//! Measures what enemies learn about sources. `docs/threat-model.md` states the bounds.
//!
//! The experiments in `running` use the shipped state machines in a world without sockets. Those
//! in `scale` use the shipped cohorts, cascade order and placement at full size, without packets.
//! An enemy is given only what it could see. Each has a control, in which a wrapper in this crate
//! takes the defence out and the same enemy must succeed.

mod game;
mod report;
mod running;
mod scale;
mod suspects;

use std::sync::Mutex;

pub use report::{Bound, Curve, Figure, Kind, Plot, Report, Row, Unit};
pub use suspects::Suspects;

/// One part of the measurement. It is deterministic, but for one row that times real work.
type Job = Box<dyn FnOnce() -> Report + Send>;

/// What every experiment is sized and seeded by.
#[derive(Clone, Copy, Debug)]
pub struct Effort {
    /// The trials of the observer's game. The other experiments keep in proportion.
    pub trials: usize,
    pub seed: u64,
}

impl Effort {
    pub const FULL_TRIALS: usize = 10_000;

    /// The trials of an experiment that has `full` at full size. A handful would say nothing.
    fn share(self, full: usize) -> usize {
        (full * self.trials / Self::FULL_TRIALS).max(40)
    }
}

/// Runs every experiment on `threads`, and tells `progress` how many parts are done, and of how many.
pub fn measure(effort: Effort, threads: usize, progress: impl Fn(usize, usize) + Sync) -> Report {
    let jobs: Vec<Job> = [
        running::observer::jobs,
        scale::slices::jobs,
        running::mailbox::jobs,
        scale::hits::jobs,
        running::reads::jobs,
        running::copies::jobs,
        scale::alone::jobs,
        running::surround::jobs,
        running::complaints::jobs,
        running::strip::jobs,
        running::divert::jobs,
        scale::counts::jobs,
        running::outboxes::jobs,
        running::drawing::jobs,
        running::cohort::jobs,
        scale::intersection::jobs,
        scale::wakes::jobs,
        scale::placement::jobs,
        scale::repairs::jobs,
        scale::fishing::jobs,
        scale::cutting::jobs,
        scale::riding::jobs,
    ]
    .into_iter()
    .flat_map(|jobs| jobs(effort))
    .collect();
    let all = jobs.len();
    let (jobs, done) = (Mutex::new(jobs.into_iter().enumerate()), Mutex::new(Vec::new()));
    let next = || jobs.lock().expect("nothing panics under the lock").next();
    let work = || {
        while let Some((index, job)) = next() {
            let part = job();
            let mut done = done.lock().expect("nothing panics under the lock");
            done.push((index, part));
            progress(done.len(), all);
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut done = done.into_inner().expect("nothing panics under the lock");
    done.sort_by_key(|(index, _)| *index);
    done.into_iter().map(|(_, part)| part).fold(Report::default(), Report::join)
}

fn job<R: Into<Report>>(work: impl FnOnce() -> R + Send + 'static) -> Job {
    Box::new(|| work().into())
}
