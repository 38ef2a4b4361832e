//! Work on other threads.

use std::sync::mpsc;

use lanternwire_machine::{Input, Worker};

use crate::{Probe, options};

#[test]
fn a_job_that_is_stuck_holds_up_only_the_later_jobs_of_its_worker() {
    let (probe, (release, released)) = (Probe::start(options()), mpsc::channel());
    let tasks = probe.node.with(|_, io| {
        io.spawn(Worker::Files, 0, move |disk| disk.write("a", 0, released.recv().unwrap()));
        [Worker::Files, Worker::Signer].map(|by| io.spawn(by, 0, |disk| disk.size("a").unwrap()))
    });
    let [behind, beside] = tasks.unwrap();
    assert!(matches!(probe.next(), Input::Done(Worker::Signer)));
    assert_eq!((behind.take(), beside.take()), (None, Some(None)));

    release.send(&b"abc"[..]).unwrap();
    (0..2).for_each(|_| assert!(matches!(probe.next(), Input::Done(Worker::Files))));
    assert_eq!(behind.take(), Some(Some(3)));
    assert_eq!(probe.node.with(|_, io| io.disk.read("a", 0, 3).unwrap()).unwrap(), b"abc");
}

#[test]
fn a_job_that_panics_stops_its_node() {
    let probe = Probe::start(options());
    probe.node.post(|_, io| drop(io.spawn::<()>(Worker::Signer, 0, |_| panic!("a bug")))).unwrap();
    let ending = probe.seen.recv_timeout(crate::PATIENCE).unwrap_err();
    assert_eq!(ending, mpsc::RecvTimeoutError::Disconnected);
}
