//! What the driver alone costs a node for each packet, on loopback.
//!
//! `cargo run --release -p lanternwire-node --example cost -- [PACKETS_A_SECOND] [ROUNDS]`
//!
//! The machines here move bytes of the right sizes at the right times, and compute nothing.

use std::convert::Infallible;

use lanternwire_crypto::Identity;
use lanternwire_machine::{Action, Address, Bytes, CallId, Duration, Input, Io, Machine};
use lanternwire_machine::{Peer, RequestId, Steady};
use lanternwire_node::{Handle, Node, Options, Running};
use lanternwire_store::MemoryDisk;
use nix::time::ClockId;

const ROUND: Duration = Duration::from_secs(4);
const PACKET: usize = 2400;
const ANSWER: usize = 600;

/// Accepts each round's requests when it ends, and answers them a little later. It answers a
/// batch on a link at once.
#[derive(Default)]
struct Server {
    taken: Vec<RequestId>,
    accepted: Vec<RequestId>,
    next: Steady,
    packets: usize,
}

impl Machine for Server {
    fn handle(&mut self, input: Input, io: &mut Io) {
        match input {
            Input::Request { request, .. } => self.taken.push(request),
            Input::Peer { from, bytes } if bytes.first() == Some(&0) => {
                let packets = bytes.len() / (PACKET + ANSWER);
                self.packets += packets;
                io.send(from, vec![1; bytes.len()].into());
            }
            _ => {}
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        if io.now.steady >= self.next {
            let response = Bytes::from_static(&[0; 2 * ANSWER]);
            self.packets += self.accepted.len();
            if self.accepted.is_empty() {
                self.accepted = std::mem::take(&mut self.taken);
                self.accepted.iter().for_each(|one| io.respond(*one, response.slice(..ANSWER)));
                self.next = io.now.steady + ROUND / 8;
            } else {
                self.accepted.drain(..).for_each(|one| io.finish(one, response.clone()));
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
    entry: Address,
    rate: f64,
    calls: u64,
}

impl Machine for Phones {
    fn handle(&mut self, _: Input, _: &mut Io) {}

    fn poll(&mut self, io: &mut Io) -> Duration {
        while (self.calls as f64) < io.now.steady.0.as_secs_f64() * self.rate {
            self.calls += 1;
            io.call(CallId(self.calls), self.entry.clone(), Bytes::from_static(&[0; PACKET]));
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

/// The node's thread's user and system time, and its packets so far.
fn reading(node: &Handle<Server>) -> (Duration, usize) {
    let time = || ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap().into();
    node.with(move |server, _| (time(), server.packets)).unwrap()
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
    let packets = after.1 - before.1;
    let micros = (after.0 - before.0).as_secs_f64() * 1e6 / packets as f64;
    println!("{name}: {micros:.1} µs a packet over {packets} packets");
}

fn main() {
    let number = |n| std::env::args().nth(n).map(|text| text.parse::<u32>().expect("a number"));
    let (rate, rounds) = (number(1).unwrap_or(2000), number(2).unwrap_or(3));
    let any = Some(([127, 0, 0, 1], 0).into());
    let address = |socket: Option<std::net::SocketAddr>| socket?.to_string().parse().ok();

    for (name, share_calls) in [("entry, a connection a packet", false), ("entry, shared", true)] {
        let entry = start(Options { public: any, ..Options::default() }, Server::default());
        std::thread::sleep(ROUND / 2);
        let to = address(entry.listening.public).unwrap();
        let spread_sources = Some(([127, 1, 0, 0].into(), 1000));
        let options = Options { share_calls, spread_sources, ..Options::default() };
        let _phones = start(options, Phones { entry: to, rate: rate.into(), calls: 0 });
        measure(name, &entry, rounds, || {});
    }

    let keys = [1, 2].map(|seed| Identity::from_seed([seed; 32]));
    let [relay, neighbour] = keys.clone().map(|key| {
        start(Options { identity: Some(key), peers: any, ..Options::default() }, Server::default())
    });
    for (node, key, other) in [(&relay, &keys[1], &neighbour), (&neighbour, &keys[0], &relay)] {
        let peer = Peer { id: key.id(), address: address(other.listening.peers) };
        node.post(|_, io| io.actions.push(Action::Admit(vec![peer]))).unwrap();
    }
    let batch = Bytes::from(vec![0; (ROUND * rate).as_secs() as usize * (PACKET + ANSWER)]);
    measure("middle relay", &relay, rounds, || {
        let (to, batch) = (keys[0].id(), batch.clone());
        neighbour.post(move |_, io| io.send(to, batch)).unwrap();
    });
}
