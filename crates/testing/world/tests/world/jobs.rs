//! Jobs keep their order, hold up nothing else, and can be cut short.

use std::convert::Infallible;

use lanternwire_machine::{Disk, Duration, Input, Io, Machine, Now, Task, Worker};
use lanternwire_world::{Handle, Place, World};

const SECOND: Duration = Duration::from_secs(1);

/// Notes when each of its jobs' results comes.
#[derive(Default)]
struct Employer {
    tasks: Vec<Task<&'static str>>,
    results: Vec<(u64, &'static str)>,
    now: Now,
}

impl Machine for Employer {
    fn handle(&mut self, _: Input, io: &mut Io) {
        let done = self.tasks.iter().filter_map(Task::take);
        self.results.extend(done.map(|name| (io.now.steady.0.as_secs(), name)));
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.now = io.now;
        SECOND / 10
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }
}

/// Each job writes and syncs a file.
fn employ(jobs: &[(Worker, &'static str)]) -> (World, Handle<Employer>) {
    let mut world = World::new(1, 0);
    let node = world.add(Place::default(), |_| Ok::<_, Infallible>(Employer::default()));
    for &(worker, name) in jobs {
        let work = move |disk: &mut dyn Disk| {
            disk.write(name, 0, b"x").and_then(|()| disk.sync(name)).map_or("failed", |()| name)
        };
        world.with(node, |one, io| one.tasks.push(io.spawn(worker, 0, work)));
    }
    (world, node)
}

#[test]
fn a_slow_disk_holds_up_a_workers_later_jobs_and_neither_the_machine_nor_another_worker() {
    let (mut world, node) =
        employ(&[(Worker::Files, "a"), (Worker::Files, "b"), (Worker::Signer, "c")]);
    world.slow_disk(node, 2 * SECOND);
    world.run_for(5 * SECOND);
    let Employer { results, now, .. } = world.get(node).unwrap();
    assert_eq!(results, &[(2, "a"), (2, "c"), (4, "b")]);
    assert_eq!((now.awake.0, now.hindered), (now.steady.0, 4 * SECOND));
}

#[test]
fn a_crash_can_fall_inside_a_job_and_ends_those_that_wait() {
    let (mut world, node) = employ(&[(Worker::Files, "a"), (Worker::Files, "b")]);
    world.crash_after(node, 2);
    world.run_for(SECOND);
    assert!(!world.is_up(node));
    world.start(node).unwrap();
    world.run_for(SECOND);
    assert_eq!(world.disk(node).list().unwrap(), ["a"]);
}
