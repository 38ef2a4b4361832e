//! The threads that move packets. Each owns some nodes' devices and both directions of their lines.
//!
//! A packet passes its sender's line, half the round trip, and its receiver's line. Those times are
//! worked out exactly, and a thread looks once a tick at what has come due.
//!
//! Between hosts the real network gives the delay, and the switch adds only what a phone's has beyond it.
//!
//! A write to a device does the receiver's half of TCP, and a round's calls come in bursts. So there
//! is a thread for every core, and each goes ahead of the nodes. See `journal/lines.md`. A gateway's host has
//! one device, so there the threads share its writes.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use lanternwire_trial::{Node, Plan, Recorder, Role};
use lanternwire_world::{Line, Site};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike as _;
use tun_rs::SyncDevice;

use super::Wiring;
use super::packet::{Flows, Header};
use super::tunnel::{Carried, Tunnel, Unsent};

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

/// The threads that a host of several has beyond one for each device, if it has the cores. One of
/// them reads the tunnel.
const FURTHER_THREADS: usize = 4;

/// What a thread's poll calls the tunnel.
const TUNNEL: u64 = u64::MAX;

pub struct Switch {
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

pub struct Port {
    node: Node,
    device: Arc<SyncDevice>,
    up: Line,
    down: Line,
    flows: Flows,
    site: Site,
}

/// How a node is reached.
struct Route {
    site: Site,
    /// Its host, unless that is this one.
    far: Option<usize>,
    /// Among this host's ports.
    port: usize,
}

/// What all the threads go by.
struct Shared {
    /// By each node's place.
    routes: Vec<Route>,
    /// Those of this host's ports, and how many threads share their writes, if not each its own port's.
    devices: Vec<Arc<SyncDevice>>,
    writers: Option<usize>,
    tunnel: Option<Tunnel>,
    connection_bytes: usize,
    shortest_trip: Duration,
    /// The least round trip between two servers, where their regions give no more.
    server_trip: Duration,
}

struct Packet {
    /// Its receiver, among this host's ports.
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
    unsent: Unsent,
    began: Instant,
    shared: Arc<Shared>,
    totals: Totals,
}

#[derive(Default)]
struct Totals {
    carried: u64,
    dropped: u64,
    late: u64,
}

impl Port {
    pub fn new(device: SyncDevice, node: Node, plan: &Plan) -> Self {
        let (up, site) = (plan.line(node), plan.site(node));
        Self { node, device: device.into(), up, down: up.reversed(), flows: Flows::default(), site }
    }
}

impl Route {
    /// Has a packet reach the line of a node on this host.
    fn pass(
        &self,
        workers: &[mpsc::Sender<(Duration, Packet)>],
        at: Duration,
        cost: usize,
        frame: &[u8],
    ) {
        let (port, worker) = (self.port, &workers[self.port % workers.len()]);
        worker.send((at, Packet { port, unpaid: Some(cost), frame: frame.into() })).ok();
    }
}

impl Switch {
    pub fn start(
        ports: Vec<Port>,
        plan: &Plan,
        wiring: &Wiring,
        tunnel: Option<Tunnel>,
        recorder: Recorder,
    ) -> Result<Self> {
        let count = lanternwire_sim::threads()
            .min(ports.len() + tunnel.as_ref().map_or(0, |_| FURTHER_THREADS));
        let (workers, inboxes): (Vec<_>, Vec<_>) = (0..count).map(|_| mpsc::channel()).unzip();
        let route = |&(node, host): &(Node, usize)| Route {
            site: plan.site(node),
            far: Some(host).filter(|host| *host != wiring.own_host),
            port: ports.iter().position(|port| port.node == node).unwrap_or(0),
        };
        let shared = Arc::new(Shared {
            routes: wiring.nodes.iter().map(route).collect(),
            devices: ports.iter().map(|port| port.device.clone()).collect(),
            writers: (count > ports.len() + 1).then(|| count - 1),
            tunnel,
            connection_bytes: plan.scenario.limits.unwrap_or_default().connection_bytes as usize,
            shortest_trip: plan.least_round_trip(),
            server_trip: plan.site(Role::Relay.node(0)).least_trip,
        });
        let mut shares = Vec::from_iter((0..count).map(|_| Vec::new()));
        (0..).zip(ports).for_each(|(place, port)| shares[place % count].push(port));
        let (began, mut switch) =
            (Instant::now(), Self { stop: Arc::default(), threads: Vec::new() });
        for (ports, inbox) in shares.into_iter().zip(inboxes) {
            let readable = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
            for (index, port) in (0..).zip(&ports) {
                readable.add(&**port.device, EpollEvent::new(EpollFlags::EPOLLIN, index))?;
            }
            // One reader keeps the tunnel's packets in order. The last thread has the fewest ports.
            if let Some(tunnel) =
                shared.tunnel.as_ref().filter(|_| switch.threads.len() + 1 == count)
            {
                readable.add(&tunnel.socket, EpollEvent::new(EpollFlags::EPOLLIN, TUNNEL))?;
            }
            let (workers, (due, serial, unsent, totals)) = (workers.clone(), Default::default());
            let worker = Worker {
                ports,
                readable,
                workers,
                inbox,
                due,
                serial,
                unsent,
                began,
                shared: shared.clone(),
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
        let mut events = vec![EpollEvent::empty(); self.ports.len() + 1];
        let (mut scratch, mut second, mut cpu_ms) = (vec![0; 1 << 17], 0, 0);
        let tick = (self.shared.shortest_trip / TICKS_A_TRIP).clamp(TICKS[0], TICKS[1]);
        while !stop.load(Ordering::Relaxed) {
            let turn = self.began.elapsed();
            let ready = self.readable.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0);
            let mut is_behind = false;
            for event in &events[..ready] {
                is_behind |= match event.data() {
                    TUNNEL => self.read_tunnel(&mut scratch),
                    index => self.read(index as usize, &mut scratch),
                };
            }
            if let Some(tunnel) = &self.shared.tunnel {
                self.totals.dropped += tunnel.flush(&mut self.unsent);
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
            let bytes = header.bytes + usize::from(header.opens) * self.shared.connection_bytes;
            let Some(left) = port.up.carry(now, bytes) else {
                self.totals.dropped += 1;
                continue;
            };
            let Shared { routes, tunnel, server_trip, .. } = &*self.shared;
            let Some(route) = routes.get(super::place_of(header.to)) else { continue };
            let (trip, frame) = (port.site.round_trip(&route.site), &scratch[..len]);
            let Some((host, tunnel)) = route.far.zip(tunnel.as_ref()) else {
                route.pass(&self.workers, left + trip / 2, bytes, frame);
                continue;
            };
            let by_region = port.site.region_trips.get(route.site.region).copied();
            let of_hosts = by_region.unwrap_or_default().max(*server_trip);
            let delay_us = (left - now + (trip - of_hosts) / 2).as_micros() as u32;
            let carried = Carried { cost: bytes as u32, delay_us, frame };
            self.totals.dropped += tunnel.send(&mut self.unsent, host, carried);
        }
        true
    }

    /// Takes a turn's datagrams from other hosts. Returns whether there may be more.
    fn read_tunnel(&mut self, scratch: &mut [u8]) -> bool {
        let Shared { routes, tunnel: Some(tunnel), .. } = &*self.shared else { return false };
        let now = self.began.elapsed();
        for _ in 0..TURN_PACKETS {
            let Ok(carried) = tunnel.receive(scratch) else { return false };
            for Carried { cost, delay_us, frame } in carried {
                let to = Header::ends(frame).map(|[_, to]| super::place_of(to));
                if let Some(route) = to.and_then(|to| routes.get(to)).filter(|it| it.far.is_none())
                {
                    let at = now + Duration::from_micros(delay_us.into());
                    route.pass(&self.workers, at, cost as usize, frame);
                }
            }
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
            let Some(bytes) = packet.unpaid.take() else {
                // The receiver's kernel does its part of TCP within this call.
                let sent = self.shared.devices[packet.port].send(&packet.frame);
                self.totals.carried += u64::from(sent.is_ok());
                self.totals.late += u64::from(now - at > LATE);
                continue;
            };
            let line = &mut self.ports[packet.port / self.workers.len()].down;
            match (line.carry(at, bytes), self.writer(&packet)) {
                (Some(passed), Some(writer)) => _ = self.workers[writer].send((passed, packet)),
                (Some(passed), None) => self.queue(passed, packet),
                (None, _) => self.totals.dropped += 1,
            }
        }
    }

    /// The same for all packets between two addresses, which so stay in order.
    fn writer(&self, packet: &Packet) -> Option<usize> {
        let (writers, [from, to]) = (self.shared.writers?, Header::ends(&packet.frame)?);
        let lot = (from.to_bits() ^ to.to_bits()).wrapping_mul(0x9e37_79b9) >> 16;
        Some(lot as usize % writers)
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
