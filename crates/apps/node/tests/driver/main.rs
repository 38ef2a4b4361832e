//! The driver on real loopback sockets, under a machine that only records and echoes.

mod calls;
mod files;
mod jobs;
mod kept;
mod links;
mod long;
mod names;
mod parked;
mod path;
mod proxy;
mod public;
mod strain;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Instant;

use lanternwire_machine::{Action, Address, Bytes, CallId, Duration, Input, Io, Machine};
use lanternwire_node::{Node, Options, Running, Traffic};
use lanternwire_store::MemoryDisk;

/// How long to wait for what must happen. Nothing is asserted about how soon it does.
const PATIENCE: Duration = Duration::from_secs(30);

/// Passes its inputs to the test. It answers a request twice, unless the request says `hold`.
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
            && bytes != "hold"
            && !self.holds
        {
            io.respond(*request, "first".into());
            io.finish(*request, bytes.clone());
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
