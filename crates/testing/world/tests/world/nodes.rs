//! The world keeps the machine interface's promises, and its faults do what they say.

use std::convert::Infallible;

use lanternwire_machine::{Action, Bytes, Duration, Input, Io, Machine, NodeId, Now, Peer};
use lanternwire_world::{Handle, Place, World};

const SECOND: Duration = Duration::from_secs(1);

/// Stores each message, then sends it back with one byte fewer.
struct Echo(Vec<(Now, usize)>);

impl Machine for Echo {
    fn handle(&mut self, input: Input, io: &mut Io) {
        let Input::Peer { from, bytes } = input else { return };
        self.0.push((io.now, bytes.len()));
        let stored = io.disk.write("last", 0, &bytes).and_then(|()| io.disk.sync("last"));
        if stored.is_ok() && !bytes.is_empty() {
            io.send(from, bytes.slice(1..));
        }
    }

    fn poll(&mut self, _: &mut Io) -> Duration {
        SECOND
    }

    fn status(&self) -> serde_json::Value {
        self.0.iter().map(|(now, _)| now.steady.0.as_millis() as u64).collect()
    }
}

fn pair(seed: u64) -> (World, [Handle<Echo>; 2]) {
    let mut world = World::new(seed, 0);
    let nodes = [0, 1].map(|index| {
        world.add(Place::server(NodeId([index; 32])), move |io| {
            let other = Peer { id: NodeId([1 - index; 32]), address: "peer:1".parse().ok() };
            io.actions.push(Action::Admit(vec![other]));
            Ok::<_, Infallible>(Echo(Vec::new()))
        })
    });
    world.with(nodes[0], |_, io| io.send(NodeId([1; 32]), Bytes::from(vec![0; 20])));
    (world, nodes)
}

#[test]
fn a_seed_replays_exactly() {
    let times = |seed| {
        let (mut world, [one, _]) = pair(seed);
        world.run_for(SECOND);
        assert_eq!(world.get(one).unwrap().0.len(), 10);
        world.status(one)
    };
    assert_eq!(times(1), times(1));
    assert_ne!(times(1), times(2));
}

#[test]
fn a_paused_node_gets_its_inputs_late_and_was_not_awake() {
    let (mut world, [_, other]) = pair(1);
    world.pause(other, 2 * SECOND);
    world.run_for(3 * SECOND);
    let (now, len) = world.get(other).unwrap().0[0];
    assert_eq!((now.steady.0, now.awake.0, len), (2 * SECOND, Duration::ZERO, 20));
}

#[test]
fn nothing_crosses_a_partition_or_a_restart() {
    let (mut world, [_, other]) = pair(1);
    world.partition([other.into()]);
    world.run_for(SECOND);
    assert!(world.get(other).unwrap().0.is_empty());

    let (mut world, [_, other]) = pair(1);
    world.crash(other);
    world.start(other).unwrap();
    world.run_for(SECOND);
    assert!(world.get(other).unwrap().0.is_empty());
}

#[test]
fn a_crash_can_fall_between_a_sync_and_the_send_after_it() {
    for (steps, echoed) in [(1, 0), (2, 0), (3, 1)] {
        let (mut world, [one, other]) = pair(1);
        world.crash_after(other, steps);
        world.run_for(SECOND);
        assert!(!world.is_up(other));
        assert_eq!(world.get(one).unwrap().0.len(), echoed);
    }
}
