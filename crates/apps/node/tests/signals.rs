//! On its own, because it takes over the process's signals.

use std::convert::Infallible;
use std::sync::mpsc::channel;

use lanternwire_machine::{Duration, Input, Io, Machine};
use lanternwire_node::{Node, Options};
use lanternwire_store::MemoryDisk;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::low_level::raise;

struct Idle;

impl Machine for Idle {
    fn handle(&mut self, _: Input, _: &mut Io) {}

    fn poll(&mut self, _: &mut Io) -> Duration {
        Duration::from_secs(1)
    }

    fn status(&self) -> serde_json::Value {
        serde_json::json!({})
    }
}

#[test]
fn a_node_that_is_getting_ready_to_stop_is_hurried_by_an_interrupt_and_not_by_being_asked_again() {
    let node =
        Node::spawn(Options::default(), MemoryDisk::default(), |_| Ok::<_, Infallible>(Idle));
    let (node, (begin, has_begun), (_never, is_ready)) =
        (node.unwrap(), channel(), channel::<()>());
    node.stop_on_signal(move |_| {
        begin.send(()).unwrap();
        is_ready.recv().ok();
    })
    .unwrap();
    raise(SIGTERM).unwrap();
    has_begun.recv().unwrap();
    raise(SIGTERM).unwrap();
    std::thread::sleep(Duration::from_millis(300));
    assert!(node.with(|_, _| ()).is_ok());
    raise(SIGINT).unwrap();
    node.wait();
}
