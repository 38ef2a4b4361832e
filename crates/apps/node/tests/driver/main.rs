//! The driver on real loopback sockets, under a machine that only records and echoes.

mod calls;
mod certificates;
#[cfg(feature = "crowd")]
mod crowd;
mod files;
mod http;
mod jobs;
mod links;
mod long;
mod names;
mod parked;
mod path;
mod proxy;
mod public;
mod sessions;
mod strain;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Instant;

use lanternwire_crypto::Identity;
use lanternwire_machine::{
    Action, Address, Bytes, CallId, Connection, Duration, Input, Io, Machine, RequestId, Site,
};
use lanternwire_node::{Node, Options, Running, Traffic};
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::{Request, TryKind, Upload};
use lanternwire_store::MemoryDisk;

/// How long to wait for what must happen. Nothing is asserted about how soon it does.
const PATIENCE: Duration = Duration::from_secs(30);

/// Passes its inputs to the test. It answers an upload twice, unless that says `hold`.
struct Echo {
    seen: Sender<Input>,
    inputs: u64,
    /// How many inputs had come by each poll.
    polls: Vec<u64>,
    arriving: Vec<(CallId, usize)>,
    /// Its one response to every request, in place of the echo.
    answer: Option<Bytes>,
    /// Whether it holds every request.
    holds: bool,
    /// What else it does after each input.
    then: Box<dyn FnMut(&mut Io) + Send>,
}

impl Machine for Echo {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let (Input::Request { request, .. }, Some(answer)) = (&input, &self.answer) {
            io.finish(*request, answer.clone());
        } else if let Input::Request { request, bytes, .. } = &input
            && let Ok(Request::Submit(Upload { packet, .. })) = codec::decode(bytes)
            && packet != "hold"
            && !self.holds
        {
            io.respond(*request, "first".into());
            io.finish(*request, packet);
        }
        self.inputs += 1;
        self.seen.send(input).ok();
        (self.then)(io);
    }

    fn arriving(&mut self, call: CallId, bytes: usize, _: &mut Io) {
        self.arriving.push((call, bytes));
    }

    fn poll(&mut self, _: &mut Io) -> Duration {
        self.polls.push(self.inputs);
        Duration::from_secs(1)
    }

    fn status(&self) -> serde_json::Value {
        serde_json::json!({ "role": "relay", "entry_packets": self.inputs, "standing": "suspended" })
    }
}

struct Probe {
    node: Running<Echo>,
    seen: Receiver<Input>,
}

impl Probe {
    fn start(options: Options) -> Self {
        let (sender, seen) = mpsc::channel();
        let echo = Echo {
            seen: sender,
            inputs: 0,
            polls: Vec::new(),
            arriving: Vec::new(),
            answer: None,
            holds: false,
            then: Box::new(|_| ()),
        };
        let node = Node::spawn(options, MemoryDisk::default(), |_| Ok::<_, Infallible>(echo));
        Self { node: node.unwrap(), seen }
    }

    fn act(&self, action: Action) {
        self.node.with(|_, io| io.actions.push(action)).unwrap();
    }

    fn call(&self, call: u64, to: &Site, connection: Connection, text: &str) {
        self.act(Action::Call {
            call: CallId(call),
            to: to.clone(),
            connection,
            bytes: upload(text),
        });
    }

    /// Where its public port is, if it was started as a [`gateway`].
    fn site(&self) -> Site {
        site(address(self.node.listening.public))
    }

    fn next_request(&self) -> RequestId {
        let Input::Request { request, .. } = self.next() else { panic!("no request") };
        request
    }

    /// The responses to its only call, once that has ended.
    fn replies(&self) -> Vec<Bytes> {
        let next = || if let Input::Reply { bytes, .. } = self.next() { Some(bytes) } else { None };
        std::iter::from_fn(next).collect()
    }

    #[track_caller]
    fn assert_served(&self, to: &Site, connection: Connection) {
        self.call(u64::MAX, to, connection, "ping");
        assert_eq!(self.replies(), ["first", "ping"], "{:?}", self.node.reach());
    }

    /// Keeps the node from running until the result is dropped.
    fn stall(&self) -> Sender<()> {
        let ((stalled, has_stalled), (resume, resumed)) = (mpsc::channel(), mpsc::channel());
        let stall = move |echo: &mut Echo, _: &mut Io| {
            stalled.send(()).unwrap();
            resumed.recv().unwrap_or(());
            echo.polls.clear();
        };
        self.node.post(stall).unwrap();
        has_stalled.recv().unwrap();
        resume
    }

    fn next(&self) -> Input {
        self.seen.recv_timeout(PATIENCE).expect("an input comes")
    }

    #[track_caller]
    fn until(&self, reached: impl Fn(&Traffic) -> bool) {
        let start = Instant::now();
        while !reached(&self.node.traffic().unwrap()) {
            assert!(start.elapsed() < PATIENCE, "stuck at {:?}", self.node.traffic());
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}

fn options() -> Options {
    Options { round: Duration::from_millis(300), ..Options::default() }
}

fn any_port() -> Option<SocketAddr> {
    Some(([127, 0, 0, 1], 0).into())
}

fn address(socket: Option<SocketAddr>) -> Address {
    socket.unwrap().to_string().parse().unwrap()
}

fn gateway() -> Options {
    Options { public: any_port(), identity: Some(Identity::from_seed([1; 32])), ..options() }
}

fn site(address: Address) -> Site {
    Site::pinned(address, links::id(1))
}

/// A phone at 127.0.0.`host`.
fn phone_at(host: u8) -> Probe {
    Probe::start(Options { spread_sources: Some(([127, 0, 0, host].into(), 1)), ..options() })
}

fn upload(text: &str) -> Bytes {
    let (batch, packet) = (Default::default(), text.to_owned().into());
    codec::encode(&Request::Submit(Upload { batch, kind: TryKind::Own, packet }))
}

/// Passes `near`'s bytes to `far` and back, the latter 2,000 at a time with this `pause`.
fn splice(near: std::net::TcpStream, far: SocketAddr, pause: Duration) {
    use std::io::{Read, Write};
    let mut far = std::net::TcpStream::connect(far).unwrap();
    let (mut from, mut to, mut near) = (near.try_clone().unwrap(), far.try_clone().unwrap(), near);
    std::thread::spawn(move || std::io::copy(&mut from, &mut to));
    std::thread::spawn(move || {
        let mut chunk = [0; 2000];
        while let Ok(len @ 1..) = far.read(&mut chunk) {
            near.write_all(&chunk[..len]).ok();
            std::thread::sleep(pause);
        }
    });
}
