//! The threads that move packets. Each owns some nodes' devices and both directions of their lines.
//!
//! A packet passes its sender's line, half the round trip, and its receiver's line. Those times are
//! worked out exactly, and a thread looks once a tick at what has come due.
//!
//! A write to a device does the receiver's half of TCP, and a round's calls come in bursts. So there
//! is a thread for every core, and each goes ahead of the nodes. See `journal/lines.md`.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use lanternwire_trial::{Limits, Node, Recorder};
use lanternwire_world::Line;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike as _;
use tun_rs::SyncDevice;

use super::packet::{Flows, Header};

/// A tick is this fraction of the round trip, within these bounds. Each waking costs as much as a packet.
const TICKS_A_TRIP: u32 = 32;
const TICKS: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(3)];

/// The packets read from one device before the others have their turn.
const TURN_PACKETS: usize = 256;

/// A packet counts as late if the host kept the switch from it for this long.
pub const LATE: Duration = Duration::from_millis(20);

pub const PACKETS: &str = "lines: packets carried";
pub const LATE_PACKETS: &str = "lines: packets late";

/// A UDP flow is new again after one to two of these in silence.
const FLOW_SECONDS: u64 = 30;

pub struct Switch {
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

pub struct Port {
    node: Node,
    device: SyncDevice,
    up: Line,
    down: Line,
    flows: Flows,
    trip: Duration,
}

struct Packet {
    /// Its receiver, among the ports of that receiver's thread.
    port: usize,
    /// What it costs the receiver's line, until it has passed that.
    unpaid: Option<usize>,
    frame: Box<[u8]>,
}

struct Worker {
    ports: Vec<Port>,
    readable: Epoll,
    workers: Vec<mpsc::Sender<(Duration, Packet)>>,
    inbox: mpsc::Receiver<(Duration, Packet)>,
    /// By their times, and then in the order that they came.
    due: BTreeMap<(Duration, u64), Packet>,
    serial: u64,
    began: Instant,
    limits: Limits,
    /// Each node's round trip, by its place. A packet takes half the longer of its two ends'.
    trips: Vec<Duration>,
    totals: Totals,
}

#[derive(Default)]
struct Totals {
    carried: u64,
    dropped: u64,
    late: u64,
}

impl Port {
    pub fn new(device: SyncDevice, node: Node, limits: &Limits) -> Self {
        let (line, trip) = (Line::new(limits.mbit_s(node)), limits.round_trip(node));
        Self { node, device, up: line, down: line, flows: Flows::default(), trip }
    }
}

impl Switch {
    pub fn start(ports: Vec<Port>, limits: Limits, recorder: Recorder) -> Result<Self> {
        let count = lanternwire_sim::threads().min(ports.len());
        let (workers, inboxes): (Vec<_>, Vec<_>) = (0..count).map(|_| mpsc::channel()).unzip();
        let trips = Vec::from_iter(ports.iter().map(|port| port.trip));
        let mut shares = Vec::from_iter((0..count).map(|_| Vec::new()));
        (0..).zip(ports).for_each(|(place, port)| shares[place % count].push(port));
        let (began, mut switch) =
            (Instant::now(), Self { stop: Arc::default(), threads: Vec::new() });
        for (ports, inbox) in shares.into_iter().zip(inboxes) {
            let readable = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
            for (index, port) in (0..).zip(&ports) {
                readable.add(&*port.device, EpollEvent::new(EpollFlags::EPOLLIN, index))?;
            }
            let (workers, (due, serial, totals)) = (workers.clone(), Default::default());
            let worker = Worker {
                ports,
                readable,
                workers,
                inbox,
                due,
                serial,
                began,
                limits,
                trips: trips.clone(),
                totals,
            };
            let (stop, recorder) = (switch.stop.clone(), recorder.clone());
            let thread = std::thread::Builder::new().name("switch".into());
            switch.threads.push(thread.spawn(move || worker.run(&stop, &recorder))?);
        }
        Ok(switch)
    }
}

impl Drop for Switch {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl Worker {
    fn run(mut self, stop: &AtomicBool, recorder: &Recorder) {
        crate::child::schedule(nix::libc::SCHED_RR, 1);
        let mut events = vec![EpollEvent::empty(); self.ports.len()];
        let (mut scratch, mut second, mut cpu_ms) = (vec![0; 1 << 17], 0, 0);
        let shortest = self.trips.iter().min().copied().unwrap_or_default();
        let tick = (shortest / TICKS_A_TRIP).clamp(TICKS[0], TICKS[1]);
        while !stop.load(Ordering::Relaxed) {
            let turn = self.began.elapsed();
            let ready = self.readable.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0);
            let mut is_behind = false;
            for event in &events[..ready] {
                is_behind |= self.read(event.data() as usize, &mut scratch);
            }
            self.deliver();
            if std::mem::replace(&mut second, turn.as_secs()) != second {
                self.report(&mut cpu_ms, recorder);
                if second.is_multiple_of(FLOW_SECONDS) {
                    self.ports.iter_mut().for_each(|port| port.flows.age());
                }
            }
            if !is_behind {
                std::thread::sleep((turn + tick).saturating_sub(self.began.elapsed()));
            }
        }
    }

    /// Puts a turn's packets through a node's line. Returns whether it may have more.
    fn read(&mut self, index: usize, scratch: &mut [u8]) -> bool {
        let (port, now) = (&mut self.ports[index], self.began.elapsed());
        for _ in 0..TURN_PACKETS {
            let Ok(len) = port.device.recv(scratch) else { return false };
            let Some(header) = Header::of(&scratch[..len], &mut port.flows) else { continue };
            let bytes =
                header.bytes + usize::from(header.opens) * self.limits.connection_bytes as usize;
            let Some(left) = port.up.carry(now, bytes) else {
                self.totals.dropped += 1;
                continue;
            };
            let (place, count) = (super::place_of(header.to), self.workers.len());
            let packet =
                Packet { port: place / count, unpaid: Some(bytes), frame: scratch[..len].into() };
            let trip = self.trips.get(place).map_or(port.trip, |far| port.trip.max(*far));
            self.workers[place % count].send((left + trip / 2, packet)).ok();
        }
        true
    }

    fn deliver(&mut self) {
        let now = self.began.elapsed();
        while let Ok((at, packet)) = self.inbox.try_recv() {
            self.queue(at, packet);
        }
        while let Some(first) = self.due.first_entry().filter(|first| first.key().0 <= now) {
            let ((at, _), mut packet) = first.remove_entry();
            let Some(port) = self.ports.get_mut(packet.port) else { continue };
            match packet.unpaid.take().map(|bytes| port.down.carry(at, bytes)) {
                Some(Some(passed)) => self.queue(passed, packet),
                Some(None) => self.totals.dropped += 1,
                // The receiver's kernel does its part of TCP within this call.
                None => {
                    self.totals.carried += u64::from(port.device.send(&packet.frame).is_ok());
                    self.totals.late += u64::from(now - at > LATE);
                }
            }
        }
    }

    fn queue(&mut self, at: Duration, packet: Packet) {
        self.serial += 1;
        self.due.insert((at, self.serial), packet);
    }

    fn report(&mut self, cpu_ms: &mut u64, recorder: &Recorder) {
        let Totals { carried, dropped, late } = std::mem::take(&mut self.totals);
        let used = getrusage(UsageWho::RUSAGE_THREAD).expect("a thread may ask about itself");
        let used = (used.user_time() + used.system_time()).num_milliseconds() as u64;
        let second = crate::now_ms() / 1000 - 1;
        recorder.with(|record| {
            for Port { node, up, down, .. } in &mut self.ports {
                if let dropped @ 1.. = up.take_dropped() + down.take_dropped() {
                    record.usage.entry((*node, second)).or_default().dropped += dropped;
                }
            }
            record.count(PACKETS, carried);
            record.count("lines: packets dropped", dropped);
            record.count(LATE_PACKETS, late);
            record.count("lines: CPU ms", used - std::mem::replace(cpu_ms, used));
        });
        recorder.flush();
    }
}
