//! The driver's shaper keeps a line full and its queue short.

use std::convert::Infallible;

use lanternwire_machine::{Action, Bytes, Duration, Input, Io, Machine, NodeId, Peer};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Batch, Params, codec};
use lanternwire_world::{Handle, Limits, Line, Place, World};

const MS: Duration = Duration::from_millis(1);
const ONE_WAY_MS: f64 = 40.0;

/// Notes when each message came, in milliseconds, and its length.
#[derive(Default)]
struct Log(Vec<(f64, usize)>);

impl Machine for Log {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Peer { bytes, .. } = input {
            self.0.push((io.now.steady.0.as_secs_f64() * 1e3, bytes.len()));
        }
    }

    fn poll(&mut self, _: &mut Io) -> Duration {
        1000 * MS
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }
}

/// Node 0 sends. Nodes 1 to 3 are its neighbours, and the last gets a ping every 50 ms.
struct Net {
    world: World,
    nodes: Vec<Handle<Log>>,
    mbit_s: f64,
}

struct Outcome {
    /// For each message, in milliseconds.
    took: Vec<f64>,
    slowest_ping: f64,
}

fn id(node: usize) -> NodeId {
    NodeId([node as u8; 32])
}

fn batch(len: usize, fill: u8) -> Bytes {
    let (receipts, lists, packets) = (Vec::new(), Vec::new(), vec![fill; len].into());
    codec::encode(&Message::Batch(Batch { grants: Vec::new(), receipts, lists, packets }))
}

impl Net {
    fn new(count: usize, mbit_s: f64) -> Self {
        let limits = Limits { params: Params::default(), round_trip: 80 * MS, connection_bytes: 0 };
        let mut world = World::with_limits(1, 0, limits);
        let add = |node| {
            let handle = world.add(Place::server(id(node)), move |io| {
                let peer = |one| Peer { id: id(one), address: "a:1".parse().ok() };
                io.actions.push(Action::Admit((0..count).map(peer).collect()));
                io.actions.push(Action::Reserve((1..4).map(id).collect()));
                Ok::<_, Infallible>(Log::default())
            });
            world.set_line(handle, Line::new(Some(mbit_s)));
            world.set_crowd(handle);
            handle
        };
        Self { nodes: (0..count).map(add).collect(), world, mbit_s }
    }

    /// The milliseconds that the line needs for this many bytes, with their IP and TCP headers.
    fn needs(&self, bytes: usize) -> f64 {
        bytes as f64 * 1500.0 / 1448.0 * 8e-3 / self.mbit_s + ONE_WAY_MS
    }

    /// Sends these at once, and lets ten seconds pass.
    fn round(&mut self, messages: &[(usize, Bytes)]) -> Outcome {
        let (sender, pinged) = (self.nodes[0], self.nodes.len() - 1);
        self.nodes.iter().for_each(|node| _ = self.world.with(*node, |log, _| log.0.clear()));
        let start = self.world.elapsed().as_secs_f64() * 1e3;
        for (to, bytes) in messages {
            self.world.with(sender, |_, io| io.send(id(*to), bytes.clone()));
        }
        for _ in 0..200 {
            self.world.with(sender, |_, io| io.send(id(pinged), "ping".into()));
            self.world.run_for(50 * MS);
        }
        self.world.run_for(1000 * MS);
        let log = |node: usize| self.world.get(self.nodes[node]).unwrap().0.iter();
        let took = |(to, bytes): &(usize, Bytes)| {
            log(*to).rfind(|one| one.1 == bytes.len()).map_or(f64::MAX, |one| one.0 - start)
        };
        let pings = (0..)
            .zip(log(pinged).filter(|one| one.1 == 4))
            .map(|(n, one)| one.0 - start - 50.0 * f64::from(n));
        Outcome {
            took: messages.iter().map(took).collect(),
            slowest_ping: pings.fold(0.0, f64::max),
        }
    }

    /// The outcome of a round, once the same has been sent a few times.
    fn usually(&mut self, messages: &[(usize, Bytes)]) -> Outcome {
        (0..7).for_each(|_| _ = self.round(messages));
        self.round(messages)
    }
}

impl Outcome {
    fn last(&self) -> f64 {
        self.took.iter().copied().fold(0.0, f64::max)
    }
}

#[test]
fn batches_cross_back_to_back_at_the_lines_rate_behind_a_short_queue() {
    for (mbit_s, count) in [(250.0, 1), (250.0, 3), (50.0, 1), (50.0, 3)] {
        let mut net = Net::new(3, mbit_s);
        let outcome = net.usually(&Vec::from_iter((0..count).map(|n| (1, batch(6_300_000, n)))));
        let needs = net.needs(6_300_000 * usize::from(count));
        assert!(outcome.last() < needs + 30.0, "{} {needs}", outcome.last());
        assert!(outcome.slowest_ping < ONE_WAY_MS + 80.0, "{}", outcome.slowest_ping);
    }
}

#[test]
fn slices_for_fifty_mailboxes_leave_at_the_lines_rate_and_lose_no_ping() {
    for mbit_s in [250.0, 50.0] {
        let mut net = Net::new(52, mbit_s);
        let outcome = net.usually(&Vec::from_iter((1..51).map(|to| (to, vec![7; 128_000].into()))));
        let needs = net.needs(50 * 128_000);
        assert!(outcome.last() < needs + 100.0, "{} {needs}", outcome.last());
        assert!(outcome.slowest_ping < ONE_WAY_MS + 100.0, "{}", outcome.slowest_ping);
    }
}

#[test]
fn a_neighbours_batch_goes_ahead_of_copies_for_witnesses_and_they_still_get_theirs() {
    let mut net = Net::new(9, 50.0);
    let outcome = net.usually(&[4, 5, 6, 7, 1].map(|to| (to, batch(3_000_000, 0))));
    assert!(outcome.took[4] < 1.25 * net.needs(3_000_000), "{:?}", outcome.took);
    assert!(outcome.last() < 1.1 * net.needs(15_000_000), "{:?}", outcome.took);
}

#[test]
fn a_peer_with_a_slow_line_holds_back_no_other() {
    let mut net = Net::new(4, 250.0);
    net.world.set_line(net.nodes[1], Line::new(Some(10.0)));
    let other = [(2, batch(12_000_000, 0))];
    net.usually(&[(3, batch(3_000_000, 0)), other[0].clone()]);
    net.world.with(net.nodes[0], |_, io| io.send(id(1), batch(11_000_000, 0)));
    net.world.run_for(1000 * MS);
    let outcome = net.round(&other);
    assert!(outcome.took[0] < 1.15 * net.needs(12_000_000), "{:?}", outcome.took);
}

#[test]
fn the_first_batch_on_a_link_that_expected_it_is_as_quick_as_any() {
    let mut net = Net::new(5, 250.0);
    net.usually(&[1, 2].map(|to| (to, batch(6_300_000, 0))));
    let expect = Action::Expect { to: id(3), bytes: 6_300_000 };
    net.world.with(net.nodes[0], |_, io| io.actions.push(expect));
    net.world.run_for(4000 * MS);
    let [expected, not] = [3, 4].map(|to| net.round(&[(to, batch(6_300_000, 0))]).last());
    assert!(expected < net.needs(6_300_000) + 50.0 && not > 2.0 * expected, "{expected} {not}");
}

#[test]
fn padding_loses_no_ping_on_a_line_far_slower_than_is_guessed() {
    let mut net = Net::new(4, 8.0);
    net.round(&[]);
    for to in [1, 2].map(id) {
        net.world
            .with(net.nodes[0], |_, io| io.actions.push(Action::Expect { to, bytes: 6_300_000 }));
    }
    let slowest = net.round(&[]).slowest_ping;
    assert!(slowest < ONE_WAY_MS + 120.0, "{slowest}");
}
