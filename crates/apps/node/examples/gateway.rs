//! What one core of a gateway serves over HTTP/2, on loopback. It needs Linux and three cores.
//!
//! `cargo run --release -p lanternwire-node --example gateway [-- GENESIS URL PID]`
//!
//! By itself it starts a server whose machine gives responses of the right sizes and computes nothing.
//! Given a running gateway of your own, it asks that one for the present.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use lanternwire_crypto::Identity;
use lanternwire_machine::{Action, Bytes, CallId, Connection, Duration, Input, Io, Machine};
use lanternwire_machine::{RequestId, Session, Site, Steady};
use lanternwire_node::{Node, Options, Running, files};
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::{Request, TryKind, Upload, is_declined};
use lanternwire_store::MemoryDisk;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

const PRESENT: usize = 600;
const PACKET: usize = 2400;
/// An upload's responses: `Status`, `Taken`, `Accepted` and `Answered`. Each leaves by itself.
const RESPONSES: [usize; 4] = [26, 18, 600, 1200];
const RESPONSE_GAP: Duration = Duration::from_millis(20);

const WARM_UP: Duration = Duration::from_secs(2);
const TIMED: Duration = Duration::from_secs(5);

fn zeros(len: usize) -> Bytes {
    Bytes::from_static(&[0; PACKET]).slice(..len)
}

fn upload(kind: TryKind) -> Bytes {
    let (batch, packet) = (Default::default(), zeros(PACKET));
    codec::encode(&Request::Submit(Upload { batch, kind, packet }))
}

/// It never finishes a ride, so that those can fill the port.
#[derive(Default)]
struct Server {
    due: VecDeque<(Steady, RequestId, usize)>,
}

impl Machine for Server {
    fn handle(&mut self, input: Input, io: &mut Io) {
        let Input::Request { request, bytes, .. } = input else { return };
        match codec::decode(&bytes) {
            Ok(Request::Submit(Upload { kind: TryKind::Ride, .. })) => {}
            Ok(Request::Submit(_)) => {
                io.respond(request, zeros(RESPONSES[0]));
                self.due.push_back((io.now.steady + RESPONSE_GAP, request, 1));
            }
            _ => io.finish(request, zeros(PRESENT)),
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        while let Some((_, request, n)) = self.due.pop_front_if(|(at, ..)| *at <= io.now.steady) {
            let (bytes, last) = (zeros(RESPONSES[n]), n + 1 == RESPONSES.len());
            io.actions.push(Action::Respond { request, bytes, last });
            self.due.extend((!last).then_some((io.now.steady + RESPONSE_GAP, request, n + 1)));
        }
        RESPONSE_GAP / 4
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }
}

/// What each phone does, over and over.
#[derive(Clone)]
struct Play {
    phones: u64,
    /// Calls that each has open at once.
    calls: u64,
    requests: Vec<Bytes>,
    then: Then,
}

/// What becomes of a phone's connection after its requests.
#[derive(Clone, Copy, PartialEq)]
enum Then {
    Reused,
    Closed,
    /// It stays open until the server closes it, and a new phone calls.
    Left,
}

struct Phones {
    site: Site,
    play: Play,
    /// For each call: its request, and whether that has had a good response.
    calls: Vec<(usize, bool)>,
    /// How many phones have left each call's place.
    gone: Vec<u64>,
    done: u64,
    failed: u64,
}

impl Phones {
    fn session(&self, call: usize) -> Session {
        Session(call as u64 % self.play.phones + self.gone[call] * self.play.phones)
    }

    fn call(&self, call: usize, io: &mut Io) {
        let request = self.play.requests[self.calls[call].0].clone();
        let connection = Connection::Shared(self.session(call));
        io.call(CallId(call as u64), self.site.clone(), connection, request);
    }
}

impl Machine for Phones {
    fn handle(&mut self, input: Input, io: &mut Io) {
        match input {
            Input::Reply { call, bytes } => self.calls[call.0 as usize].1 = !is_declined(&bytes),
            Input::Ended { call } => {
                let (call, count) = (call.0 as usize, self.play.requests.len());
                let (request, is_answered) = self.calls[call];
                self.calls[call] = ((request + 1) % count, false);
                self.failed += u64::from(!is_answered);
                self.done += u64::from(is_answered && request + 1 == count);
                match self.play.then {
                    _ if request + 1 < count => {}
                    Then::Reused => {}
                    Then::Closed => io.actions.push(Action::EndSession(self.session(call))),
                    Then::Left => self.gone[call] += 1,
                }
                self.call(call, io);
            }
            _ => {}
        }
    }

    /// They start a few at a time.
    fn poll(&mut self, io: &mut Io) -> Duration {
        let all = self.play.phones * self.play.calls;
        let due =
            (all as f64 * io.now.steady.0.div_duration_f64(WARM_UP * 3 / 4).min(1.0)) as usize;
        while self.calls.len() < due {
            self.calls.push((0, false));
            self.gone.push(0);
            self.call(self.calls.len() - 1, io);
        }
        Duration::from_millis(10)
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }
}

fn start<M: Machine + Send + 'static>(options: Options, machine: M) -> Running<M> {
    Node::spawn(options, MemoryDisk::default(), |_| Ok::<_, Infallible>(machine)).unwrap()
}

/// A process's seconds on a core, and its megabytes of memory.
fn usage(pid: u32) -> (f64, f64) {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let field = |n: usize| stat.rsplit(") ").next()?.split(' ').nth(n - 3)?.parse::<f64>().ok();
    let [user, system, pages] = [14, 15, 24].map(|n| field(n).unwrap());
    ((user + system) / 100.0, pages * 4096.0 / 1e6)
}

/// Its phones call from addresses of their own.
fn crowd(number: u8, (options, site, _): &Target, play: Play) -> Running<Phones> {
    let spread_sources = Some(([127, 1 + number, 0, 0].into(), 50_000));
    let (site, (calls, gone, done, failed)) = (site.clone(), Default::default());
    let options = Options { spread_sources, ..options.clone() };
    start(options, Phones { site, play, calls, gone, done, failed })
}

/// How to call a server, and its process.
type Target = (Options, Site, u32);

fn measure(name: &str, target @ (.., pid): &Target, play: Play) {
    let play = Play { phones: play.phones / 4, ..play };
    let crowds = [0, 1, 2, 3].map(|number| crowd(number, target, play.clone()));
    let [before, after] = [WARM_UP, TIMED].map(|time| {
        std::thread::sleep(time);
        let all = crowds.each_ref().map(|it| it.with(|it, _| [it.done, it.failed]).unwrap());
        let [done, failed] = [0, 1].map(|count| all.iter().map(|one| one[count]).sum::<u64>());
        (std::time::Instant::now(), done as f64, failed, usage(*pid))
    });
    let (seconds, done) = ((after.0 - before.0).as_secs_f64(), after.1 - before.1);
    let (busy, memory, failed) = (after.3.0 - before.3.0, after.3.1, after.2 - before.2);
    let each = if done > 0.0 { format!("{:.0} µs each", busy * 1e6 / done) } else { "-".into() };
    let (rate, busy) = (done / seconds, 100.0 * busy / seconds);
    println!(
        "{name}: {rate:.0} a second, {each}, {busy:.0}% busy, {failed} refused, {memory:.0} MB"
    );
}

fn keep_to(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core).unwrap());
    sched_setaffinity(Pid::from_raw(0), &set).unwrap();
}

fn serve() {
    let identity = Identity::from_seed([1; 32]);
    let (key, public) = (identity.id(), Some(([127, 0, 0, 1], 0).into()));
    let mut options = Options { identity: Some(identity), public, ..Options::default() };
    options.limits.connections = 16_000;
    let node = start(options, Server::default());
    println!("https://{}#{key}", node.listening.public.unwrap());
    std::io::stdin().lines().count();
}

fn main() {
    let allowed = sched_getaffinity(Pid::from_raw(0)).unwrap();
    let cores = Vec::from_iter((0..CpuSet::count()).filter(|core| allowed.is_set(*core).unwrap()));
    let present = codec::encode(&Request::Present);
    let play = |phones, requests: &[&Bytes], then| Play {
        phones,
        calls: 1,
        requests: requests.iter().copied().cloned().collect(),
        then,
    };
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [_] => serve(),
        [genesis, url, pid] => {
            let options = Options::new(&files::read_genesis(genesis.as_ref()).unwrap());
            let gateway = (options, url.parse().unwrap(), pid.parse().unwrap());
            measure("the present", &gateway, play(1000, &[&present], Then::Reused));
            measure("a handshake and the present", &gateway, play(200, &[&present], Then::Closed));
        }
        _ => {
            let (slot, ride) = (upload(TryKind::Own), upload(TryKind::Ride));
            for (name, play) in [
                ("the present", play(1000, &[&present], Then::Reused)),
                ("an upload and its four responses", play(2000, &[&slot], Then::Reused)),
                ("a handshake and the present", play(200, &[&present], Then::Closed)),
                (
                    "a handshake, the present and an upload",
                    play(400, &[&present, &slot], Then::Closed),
                ),
                ("5,000 phones that wait", play(5000, &[&ride], Then::Reused)),
                (
                    "a flood of 200,000 open uploads",
                    Play { calls: 1000, ..play(200, &[&ride], Then::Reused) },
                ),
            ] {
                with_server(&cores, 1, |server| measure(name, server, play));
            }
            with_server(&cores, cores.len() * 2 / 3, |server| {
                let uploaders = play(14_000, &[&slot], Then::Reused);
                measure("on two thirds of the cores, uploads", server, uploaders);
            });
            with_server(&cores, cores.len() / 2, |server| {
                let _waiting = crowd(4, server, play(11_000, &[&ride], Then::Reused));
                std::thread::sleep(4 * WARM_UP);
                let callers = play(400, &[&present], Then::Left);
                measure("on half the cores, newcomers at a full port", server, callers);
            });
        }
    }
}

/// Starts a server on the first `count` cores, and leaves the rest for phones.
fn with_server(cores: &[usize], count: usize, work: impl FnOnce(&Target)) {
    keep_to(&cores[..count]);
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.arg("serve").stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut server = command.spawn().unwrap();
    keep_to(&cores[count..]);
    let url = BufReader::new(server.stdout.take().unwrap()).lines().next().unwrap();
    work(&(Options::default(), url.unwrap().parse().unwrap(), server.id()));
    server.wait().unwrap();
}
