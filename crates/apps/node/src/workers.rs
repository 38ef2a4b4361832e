//! The threads that do a machine's jobs. Each starts with its first job, so most roles have none.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use lanternwire_forget::wiping;
use lanternwire_machine::{Disk, Finished, Input, Job, Worker, lock};
use mio::Waker;

use crate::clock::cpu_time;

/// More would wait for the one thread that reads their packets from the line.
const MOST_IN_POOL: usize = 4;

type NewDisk = Box<dyn Fn() -> Box<dyn Disk + Send>>;

pub struct Workers {
    crews: BTreeMap<Worker, Crew>,
    new_disk: NewDisk,
    waker: Arc<Waker>,
    reports: (mpsc::Sender<Report>, mpsc::Receiver<Report>),
    /// A job that has taken longer than this is being held up, whatever it is doing.
    patience: Duration,
}

/// One worker's threads.
struct Crew {
    queue: mpsc::Sender<Job>,
    threads: Vec<JoinHandle<()>>,
    unfinished: usize,
    /// When the job in hand began, and how much of its time has been counted as lost.
    began: Instant,
    counted: Duration,
    lost: Duration,
}

struct Report {
    worker: Worker,
    outcome: thread::Result<Finished>,
    /// The time for which the job waited for its disk or a core.
    waited: Duration,
}

impl Workers {
    pub fn new(new_disk: NewDisk, waker: Arc<Waker>, patience: Duration) -> Self {
        Self { crews: BTreeMap::new(), new_disk, waker, reports: mpsc::channel(), patience }
    }

    pub fn give(&mut self, job: Job) {
        let crew = match self.crews.entry(job.worker) {
            Entry::Occupied(crew) => crew.into_mut(),
            Entry::Vacant(free) => {
                free.insert(Crew::start(job.worker, &self.new_disk, &self.reports.0, &self.waker))
            }
        };
        if crew.unfinished == 0 {
            crew.began = Instant::now();
        }
        crew.unfinished += 1;
        crew.queue.send(job).expect("its threads outlast a job's panic");
    }

    /// Delivers the results that have come. A job's panic goes on here, since stopping is safer
    /// than running without its work.
    pub fn collect(&mut self, inputs: &mut Vec<Input>) {
        for Report { worker, outcome, waited } in self.reports.1.try_iter() {
            let crew = self.crews.get_mut(&worker).expect("it was given the job");
            crew.lost += waited.saturating_sub(std::mem::take(&mut crew.counted));
            (crew.unfinished, crew.began) = (crew.unfinished - 1, Instant::now());
            inputs.push(outcome.unwrap_or_else(|panic| resume_unwind(panic)).deliver());
        }
    }

    /// The most time that an ordered worker has lost since the last call. Nothing waits for the pool.
    pub fn take_lost(&mut self) -> Duration {
        let ordered = self.crews.iter_mut().filter(|(worker, _)| **worker != Worker::Pool);
        ordered.map(|(_, crew)| crew.take_lost(self.patience)).max().unwrap_or_default()
    }
}

/// Waits for every job, so that a clean stop loses no write and leaves the folder unlocked.
impl Drop for Workers {
    fn drop(&mut self) {
        for Crew { queue, threads, .. } in std::mem::take(&mut self.crews).into_values() {
            drop(queue);
            threads.into_iter().for_each(|thread| _ = thread.join());
        }
    }
}

impl Crew {
    fn start(
        worker: Worker,
        new_disk: &NewDisk,
        reports: &mpsc::Sender<Report>,
        waker: &Arc<Waker>,
    ) -> Self {
        let count = match worker {
            Worker::Pool => thread::available_parallelism().map_or(1, usize::from),
            Worker::Signer | Worker::Files => 1,
        };
        let (queue, jobs) = mpsc::channel::<Job>();
        let jobs = Arc::new(Mutex::new(jobs));
        let start = |_| {
            let (jobs, reports, waker) = (jobs.clone(), reports.clone(), waker.clone());
            let mut disk = new_disk();
            let work = Box::new(move || {
                for job in std::iter::from_fn(|| lock(&jobs).recv().ok()) {
                    let (began, ran) = (Instant::now(), cpu_time());
                    let outcome = catch_unwind(AssertUnwindSafe(|| job.run(&mut *disk)));
                    let waited = began.elapsed().saturating_sub(cpu_time() - ran);
                    // An ordered worker's job that is not collected would count as held up.
                    let can_wait =
                        worker == Worker::Pool && outcome.as_ref().is_ok_and(|it| !it.is_awaited);
                    reports.send(Report { worker, outcome, waited }).ok();
                    if !can_wait {
                        waker.wake().ok();
                    }
                }
            });
            let thread = thread::Builder::new().name(format!("{worker:?}").to_lowercase());
            thread.spawn(|| wiping(work)).expect("the system allows a server a few threads")
        };
        Self {
            threads: (0..count.min(MOST_IN_POOL)).map(start).collect(),
            queue,
            unfinished: 0,
            began: Instant::now(),
            counted: Duration::ZERO,
            lost: Duration::ZERO,
        }
    }

    fn take_lost(&mut self, patience: Duration) -> Duration {
        if self.unfinished > 0 {
            let overdue = self.began.elapsed().saturating_sub(patience);
            self.lost += overdue.saturating_sub(std::mem::replace(&mut self.counted, overdue));
        }
        std::mem::take(&mut self.lost)
    }
}
