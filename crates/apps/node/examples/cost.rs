//! What the driver alone costs a door and a middle relay, on loopback.
//!
//! `cargo run --release -p lanternwire-node --example cost -- [CALLS_A_SECOND] [ROUNDS]`
//!
//! The machines here move bytes of the right sizes at the right times, and compute nothing.

use std::collections::BTreeSet;
use std::convert::Infallible;

use lanternwire_crypto::Identity;
use lanternwire_machine::{Action, Address, Bytes, CallId, Duration, Input, Io, Machine};
use lanternwire_machine::{NodeId, Peer, RequestId, Steady};
use lanternwire_node::{Handle, Node, Options, Running};
use lanternwire_store::MemoryDisk;
use nix::time::ClockId;

const ROUND: Duration = Duration::from_secs(4);
/// Phones wait this long before they upload, as if each were at its own distance.
const ROUND_TRIP_MS: std::ops::Range<u64> = 40..120;
const HELLO: usize = 18;
const PLACARD: usize = 160;
const REFUSAL: usize = 27;
const TOKEN: usize = 18;
const PACKET: usize = 2400;
const ANSWER: usize = 600;

fn zeros(len: usize) -> Bytes {
    Bytes::from_static(&[0; PACKET]).slice(..len)
}

/// Accepts each round's packets when it ends, and answers them a little later. It answers a batch
/// on a link at once.
#[derive(Default)]
struct Server {
    refuses: bool,
    taken: Vec<RequestId>,
    accepted: Vec<RequestId>,
    next: Steady,
    served: usize,
}

impl Machine for Server {
    fn handle(&mut self, input: Input, io: &mut Io) {
        match input {
            Input::Request { request, .. } if self.refuses => {
                self.served += 1;
                io.finish(request, zeros(REFUSAL));
            }
            Input::Request { request, sealed: false, .. } => io.invite(request, zeros(PLACARD)),
            Input::Request { request, .. } => {
                self.served += 1;
                self.taken.push(request);
                io.respond(request, zeros(TOKEN));
            }
            Input::Peer { from, bytes } if bytes.first() == Some(&0) => {
                self.served += bytes.len() / (PACKET + ANSWER);
                io.send(from, vec![1; bytes.len()].into());
            }
            _ => {}
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        if io.now.steady >= self.next {
            if self.accepted.is_empty() {
                self.accepted = std::mem::take(&mut self.taken);
                self.accepted.iter().for_each(|one| io.respond(*one, zeros(ANSWER)));
                self.next = io.now.steady + ROUND / 8;
            } else {
                self.accepted.drain(..).for_each(|one| io.finish(one, zeros(2 * ANSWER)));
                self.next = io.now.steady + ROUND * 7 / 8;
            }
        }
        self.next - io.now.steady
    }

    fn status(&self) -> serde_json::Value {
        serde_json::json!({})
    }
}

/// Calls at a steady rate.
struct Phones {
    door: (NodeId, Address),
    rate: f64,
    calls: u64,
    welcomed: BTreeSet<(Steady, CallId)>,
}

impl Machine for Phones {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Reply { call, bytes } = input
            && bytes.len() == PLACARD
        {
            let round_trip = Duration::from_millis(rand::random_range(ROUND_TRIP_MS));
            self.welcomed.insert((io.now.steady + round_trip, call));
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        while (self.calls as f64) < io.now.steady.0.as_secs_f64() * self.rate {
            self.calls += 1;
            io.call(CallId(self.calls), self.door.1.clone(), zeros(HELLO));
        }
        let later = self.welcomed.split_off(&(io.now.steady, CallId(0)));
        for (_, call) in std::mem::replace(&mut self.welcomed, later) {
            io.go_on(call, self.door.0, zeros(PACKET));
        }
        Duration::from_millis(1)
    }

    fn status(&self) -> serde_json::Value {
        serde_json::json!({})
    }
}

fn start<M: Machine + Send + 'static>(options: Options, machine: M) -> Running<M> {
    Node::spawn(options, MemoryDisk::default(), |_| Ok::<_, Infallible>(machine)).unwrap()
}

/// The node's thread's time in µs, its bytes out and in, and what it has served so far.
fn reading(node: &Handle<Server>) -> [f64; 4] {
    let time = || Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap());
    let (time, served) = node.with(move |server, _| (time(), server.served)).unwrap();
    let traffic = node.traffic().unwrap();
    let received = traffic.public_bytes_received + traffic.link_bytes_received;
    [time.as_secs_f64() * 1e6, traffic.bytes_sent() as f64, received as f64, served as f64]
}

/// Leaves out the first two rounds, in which the node's memory grows.
fn measure(name: &str, node: &Handle<Server>, rounds: u32, mut each_round: impl FnMut()) {
    let mut play = |rounds| {
        for _ in 0..rounds {
            each_round();
            std::thread::sleep(ROUND);
        }
        reading(node)
    };
    let (before, after) = (play(2), play(rounds));
    let count = after[3] - before[3];
    let [micros, sent, received] = [0, 1, 2].map(|at| (after[at] - before[at]) / count);
    println!("{name}: {micros:.1} µs, {sent:.0} bytes out and {received:.0} in, over {count}");
}

fn main() {
    let number = |n| std::env::args().nth(n).map(|text| text.parse::<u32>().expect("a number"));
    let (rate, rounds) = (number(1).unwrap_or(1000), number(2).unwrap_or(3));
    let any = Some(([127, 0, 0, 1], 0).into());
    let address = |socket: Option<std::net::SocketAddr>| socket?.to_string().parse().ok();
    let keys = [1, 2].map(|seed| Identity::from_seed([seed; 32]));

    for (name, refuses) in [("a packet at its door", false), ("a refusal", true)] {
        let options =
            Options { identity: Some(keys[0].clone()), public: any, ..Options::default() };
        let server = start(options, Server { refuses, ..Server::default() });
        std::thread::sleep(ROUND / 2);
        let door = (keys[0].id(), address(server.listening.public).unwrap());
        let spread_sources = Some(([127, 1, 0, 0].into(), 1000));
        let phones = Phones { door, rate: rate.into(), calls: 0, welcomed: BTreeSet::new() };
        let _phones = start(Options { spread_sources, ..Options::default() }, phones);
        measure(name, &server, rounds, || {});
    }

    let [relay, neighbour] = keys.clone().map(|key| {
        start(Options { identity: Some(key), peers: any, ..Options::default() }, Server::default())
    });
    for (node, key, other) in [(&relay, &keys[1], &neighbour), (&neighbour, &keys[0], &relay)] {
        let peer = Peer { id: key.id(), address: address(other.listening.peers) };
        node.post(|_, io| io.actions.push(Action::Admit(vec![peer]))).unwrap();
    }
    let batch = Bytes::from(vec![0; (ROUND * rate).as_secs() as usize * (PACKET + ANSWER)]);
    measure("a packet on a middle relay's links", &relay, rounds, || {
        let (to, batch) = (keys[0].id(), batch.clone());
        neighbour.post(move |_, io| io.send(to, batch)).unwrap();
    });
}
