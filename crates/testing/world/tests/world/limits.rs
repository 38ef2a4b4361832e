//! With limits, bytes, connections and computing take time.

use std::convert::Infallible;

use lanternwire_machine::{
    Action, Address, Bytes, CallId, Connection, Duration, Input, Io, Machine, NodeId, Peer, Site,
};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Batch, Params, bulk, codec};
use lanternwire_world::{Handle, Limits, Line, Place, World};

const SECOND: Duration = Duration::from_secs(1);
const IDS: [NodeId; 2] = [NodeId([0; 32]), NodeId([1; 32])];

/// Notes each input with its time in milliseconds. It answers empty requests and holds the rest.
#[derive(Default)]
struct Log(Vec<(u128, Input)>);

impl Machine for Log {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Request { request, bytes, .. } = &input
            && bytes.is_empty()
        {
            io.finish(*request, Bytes::new());
        }
        self.0.push((io.now.steady.0.as_millis(), input));
    }

    fn poll(&mut self, _: &mut Io) -> Duration {
        SECOND
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }
}

/// A sender, a relay behind a line, and a crowd, 100 ms apart.
struct Net {
    world: World,
    sender: Handle<Log>,
    relay: Handle<Log>,
    crowd: Handle<Log>,
    calls: u64,
}

impl Net {
    fn new(mbit_s: Option<f64>, connection_bytes: usize) -> Self {
        let limits =
            Limits { params: Params::default(), round_trip: SECOND / 10, connection_bytes };
        let mut world = World::with_limits(1, 0, limits);
        let places = [Place::server(IDS[0]), Place::public(IDS[1], port()), Place::default()];
        let [sender, relay, crowd] = places.map(|place| {
            world.add(place, |io| {
                let peers = IDS.map(|id| Peer { id, address: Some(port()) });
                io.actions.push(Action::Admit(peers.into()));
                Ok::<_, Infallible>(Log::default())
            })
        });
        world.set_line(relay, Line::new(mbit_s));
        world.set_crowd(crowd);
        world.run_apart(relay);
        Self { world, sender, relay, crowd, calls: 0 }
    }

    fn send(&mut self, bytes: Bytes) {
        self.world.with(self.sender, |_, io| io.send(IDS[1], bytes));
    }

    fn call(&mut self, count: u64, len: usize) {
        let calls = self.calls..self.calls + count;
        self.calls = calls.end;
        let call = |_: &mut _, io: &mut Io| {
            let site = || Site::pinned(port(), IDS[1]);
            calls.for_each(|call| {
                io.call(CallId(call), site(), Connection::Own, vec![0; len].into())
            });
        };
        self.world.with(self.crowd, call);
    }

    /// Has the relay's line lose all that comes for this long.
    fn jam(&mut self, time: Duration) {
        self.world.set_line(self.relay, Line::new(Some(1e-6)));
        self.call(1, 0);
        self.world.run_for(SECOND / 10);
        self.send("lost".into());
        self.world.run_for(time - SECOND / 10);
        self.world.set_line(self.relay, Line::new(Some(8.0)));
    }

    fn times(&self, node: Handle<Log>, of: impl Fn(&Input) -> bool) -> Vec<u128> {
        let log = self.world.get(node).unwrap().0.iter();
        log.filter(|(_, input)| of(input)).map(|(at, _)| *at).collect()
    }
}

fn port() -> Address {
    "relay:1".parse().unwrap()
}

fn batch(len: usize) -> Bytes {
    let (receipts, lists, packets) = (Vec::new(), Vec::new(), vec![0; len].into());
    codec::encode(&Message::Batch(Batch { grants: Vec::new(), receipts, lists, packets }))
}

fn is_batch(input: &Input) -> bool {
    matches!(input, Input::Peer { bytes, .. } if bulk::is_long(bytes))
}

fn is_ending(input: &Input) -> bool {
    matches!(input, Input::Ended { .. })
}

#[test]
fn a_long_message_comes_in_pieces_at_the_lines_rate_and_a_short_one_overtakes_it() {
    let mut net = Net::new(Some(40.0), 0);
    net.send(batch(20_000_000));
    net.send("short".into());
    net.world.run_for(10 * SECOND);
    let whole = net.times(net.relay, is_batch)[0];
    assert!((4000..7000).contains(&whole), "{whole}");
    let pieces = net.times(net.relay, |one| matches!(one, Input::Piece { .. }));
    assert!((475..=525).contains(&pieces.len()) && pieces[0] < 500, "{pieces:?}");
    let gap = pieces.windows(2).map(|two| two[1] - two[0]).max().unwrap();
    assert!(gap <= 150, "{gap}");
    assert!(net.times(net.relay, |one| matches!(one, Input::Peer { .. }))[0] < whole - 1000);
    let heard = net.times(net.sender, |one| matches!(one, Input::Underway { leaving: true, .. }));
    assert!(heard.len() > 4 && heard[heard.len() - 1] > whole, "{heard:?}");
}

#[test]
fn the_public_ports_connections_take_the_line_from_its_links() {
    let arrives = |connection_bytes| {
        let mut net = Net::new(Some(40.0), connection_bytes);
        net.send(batch(10_000_000));
        while net.times(net.relay, is_batch).is_empty() {
            net.call(10, 0);
            net.world.run_for(SECOND / 100);
        }
        net.world.elapsed().as_millis()
    };
    // The crowd takes a fiftieth of the line, or four fifths.
    let (cheap, dear) = (arrives(0), arrives(4000));
    assert!(cheap < 5000 && dear > 7000, "{cheap} {dear}");
}

#[test]
fn a_link_sends_again_within_a_second_of_its_line_clearing() {
    for seconds in 1..12 {
        let mut net = Net::new(Some(8.0), 0);
        net.send("first".into());
        net.world.run_for(SECOND);
        net.jam(seconds * SECOND);
        net.world.run_for(SECOND * 11 / 10);
        let is_last = |one: &Input| matches!(one, Input::Peer { bytes, .. } if bytes == "lost");
        assert_eq!(net.times(net.relay, is_last).len(), 1, "{seconds}");
    }
}

#[test]
fn a_link_that_is_silent_for_three_rounds_is_dialled_again_and_its_batch_starts_over() {
    let mut net = Net::new(Some(8.0), 0);
    net.send(batch(900_000));
    net.world.run_for(SECOND / 2);
    net.jam(13 * SECOND);
    net.world.run_for(4 * SECOND);
    let starts = net.times(net.relay, |one| matches!(one, Input::Piece { at: 0, .. }));
    assert_eq!((starts.len(), net.times(net.relay, is_batch).len()), (2, 1));
}

#[test]
fn a_call_on_a_new_connection_takes_three_round_trips() {
    let mut net = Net::new(None, 0);
    net.call(2, 0);
    net.world.run_for(SECOND);
    assert_eq!(net.times(net.relay, |_| true), [250, 250]);
    assert_eq!(net.times(net.crowd, is_ending), [310, 310]);
}

#[test]
fn a_port_that_fills_says_so_and_then_turns_newcomers_away() {
    let mut net = Net::new(None, 0);
    for count in [11_000, 5500] {
        net.call(count, 1);
        net.world.run_for(2 * SECOND);
    }
    let calm = net.times(net.relay, |one| matches!(one, Input::Request { scarce: false, .. }));
    assert_eq!((calm.len(), net.times(net.crowd, is_ending).len()), (11_000, 500));
    let taken = net.times(net.relay, |one| matches!(one, Input::Request { .. }));
    assert_eq!(taken.len(), 16_000, "a caller was dropped after its request was taken");
}

#[test]
fn a_server_answers_once_it_has_done_its_work_and_meanwhile_takes_nothing() {
    let mut net = Net::new(None, 0);
    net.call(10_000, 0);
    net.world.run_for(SECOND / 10);
    net.call(1, 0);
    net.world.run_for(5 * SECOND);
    let worked = net.world.take_used(net.relay).computing.as_millis();
    assert!(worked > 200 && net.times(net.crowd, is_ending)[0] >= 300 + worked, "{worked}");
    assert!(net.times(net.relay, |_| true)[10_000] >= 250 + worked);
}

#[test]
fn a_kill_ends_its_calls_and_loses_what_was_on_its_way() {
    let mut net = Net::new(Some(8.0), 0);
    net.call(5, 1);
    net.send(batch(3_000_000));
    net.world.run_for(SECOND);
    net.world.kill(net.relay);
    net.world.start(net.relay).unwrap();
    net.send(batch(1_000_000));
    net.world.run_for(20 * SECOND);
    assert_eq!(
        (net.times(net.crowd, is_ending).len(), net.times(net.relay, is_batch).len()),
        (5, 1)
    );
}
