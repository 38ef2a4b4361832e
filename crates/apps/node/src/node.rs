//! The loop that drives one machine.
//!
//! Actions are performed only after the call that queued them has returned. After a pause, what
//! arrived meanwhile is handed to the machine before any of its timers run.

use std::io::ErrorKind;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use lanternwire_forget::wiping;
use lanternwire_machine::{Action, Disk, Io, Machine, Rng, SharedDisk, Steady};
use lanternwire_transport::shaper::Shaper;
use mio::{Events, Poll, Waker};
use rand::SeedableRng;

use crate::calls::Calls;
use crate::clock::Clock;
use crate::handle::{Command, MAX_COMMANDS};
use crate::hindrance::Hindrance;
use crate::links::Links;
use crate::memory::Memory;
use crate::meter::{Cap, Traffic};
use crate::names::Names;
use crate::net::{Net, Source};
use crate::public::Public;
use crate::workers::Workers;
use crate::{Error, Handle, Listening, Options, Running};

const SWEEP: Duration = Duration::from_secs(1);

const LONGEST_SLEEP: Duration = Duration::from_secs(86_400);

/// How long a stopping node goes on sending.
const LINGER: Duration = Duration::from_secs(1);

/// The most turns spent reading after a pause. A flood must not keep timers from ever running.
const CATCH_UP_TURNS: usize = 32;

type Cause = Box<dyn std::error::Error + Send + Sync>;

/// A machine with its sockets, clocks and disk.
pub struct Node<M> {
    machine: M,
    lent: Lent,
    workers: Workers,
    memory: Option<Memory>,
    poller: Poll,
    events: Events,
    net: Net,
    links: Option<Links>,
    public: Option<Public>,
    calls: Calls,
    commands: mpsc::Receiver<Command<M>>,
    handle: Handle<M>,
    /// When the machine is to be polled next.
    poll_at: Steady,
    sweep_at: Steady,
    /// All the time for which it has waited for input.
    listened: Duration,
    stopping: bool,
    #[cfg(feature = "metrics")]
    _metrics: Option<crate::metrics::Serving>,
}

/// What the machine borrows during each call.
struct Lent {
    clock: Clock,
    disk: Box<dyn Disk>,
    rng: Rng,
    actions: Vec<Action>,
}

impl Lent {
    fn io(&mut self) -> Io<'_> {
        let now = self.clock.read();
        Io { now, disk: &mut *self.disk, rng: &mut self.rng, actions: &mut self.actions }
    }
}

impl<M: Machine + 'static> Node<M> {
    /// Takes the ports, then builds the machine, as in `|io| Relay::open(config, io)`.
    pub fn open<E: Into<Cause>>(
        options: Options,
        disk: impl SharedDisk + 'static,
        build: impl FnOnce(&mut Io) -> Result<M, E>,
    ) -> Result<Self, Error> {
        let descriptor_limit = crate::raise_descriptor_limit()?;
        let memory = (options.peers.is_some() && options.public.is_none()).then(Memory::keep_freed);
        let poller = Poll::new()?;
        let waker = Arc::new(Waker::new(poller.registry(), Source::Waker.into())?);
        let mut clock = Clock::of(&options);
        let wake = waker.clone();
        let net = Net {
            registry: poller.registry().try_clone()?,
            names: Names::new(move || drop(wake.wake()), options.resolver),
            traffic: Traffic { descriptor_limit, ..Traffic::default() },
            cap: Cap::new(options.bandwidth, options.round),
            shaper: Shaper::new(rand::random(), &options.limits),
            admitted: usize::MAX,
            began: Instant::now(),
            now: clock.read(),
            inputs: Vec::new(),
            scratch: vec![0; 128 << 10].into(),
            options,
        };
        let links = net.options.identity.as_ref().map(|me| Links::new(me, &net)).transpose()?;
        #[cfg(feature = "server")]
        let public =
            net.options.public.map(|at| Public::new(at, &net, waker.clone())).transpose()?;
        #[cfg(not(feature = "server"))]
        let public = None;
        #[cfg(feature = "metrics")]
        let page = net.options.metrics.map(lanternwire_web::Server::bind).transpose()?;
        let listening = Listening {
            peers: links.as_ref().and_then(Links::address),
            public: public.as_ref().map(Public::address),
            #[cfg(feature = "metrics")]
            metrics: page.as_ref().map(lanternwire_web::Server::address),
        };
        let disk = disk.share();
        let theirs = disk.clone();
        let new_disk = Box::new(move || Box::new(theirs.clone()) as _);
        let workers = Workers::new(new_disk, waker.clone(), net.options.round / 4);
        let mut lent =
            Lent { clock, disk: Box::new(disk), rng: Rng::from_os_rng(), actions: Vec::new() };
        let machine = build(&mut lent.io()).map_err(|cause| Error::Open(cause.into()))?;
        let (sender, commands) = mpsc::sync_channel(MAX_COMMANDS);
        let handle = Handle { commands: sender, waker, cap: Arc::default(), listening };
        let calls = Calls::new(&net, handle.waker.clone());
        Ok(Self {
            #[cfg(feature = "metrics")]
            _metrics: page
                .map(|page| crate::metrics::serve(page, handle.clone(), net.options.round))
                .transpose()?,
            machine,
            lent,
            workers,
            memory,
            poller,
            events: Events::with_capacity(1024),
            net,
            links,
            public,
            calls,
            commands,
            handle,
            poll_at: Steady::default(),
            sweep_at: Steady::default(),
            listened: Duration::ZERO,
            stopping: false,
        })
    }

    /// Opens a node and runs it on a new thread.
    pub fn spawn<E: Into<Cause>>(
        options: Options,
        disk: impl SharedDisk + Send + 'static,
        build: impl FnOnce(&mut Io) -> Result<M, E> + Send + 'static,
    ) -> Result<Running<M>, Error> {
        let (report, opened) = mpsc::sync_channel(1);
        let work = move || {
            let node = match Self::open(options, disk, build) {
                Ok(node) => node,
                Err(error) => return drop(report.send(Err(error))),
            };
            report.send(Ok(node.handle())).ok();
            if let Err(error) = node.run() {
                tracing::error!("{error}");
            }
        };
        let work = Box::new(work);
        let thread = std::thread::Builder::new().name("node".into()).spawn(|| wiping(work))?;
        let handle = opened.recv().map_err(|_| Error::Open(crate::Stopped.into()))??;
        Ok(Running { handle, thread: Some(thread) })
    }

    pub fn handle(&self) -> Handle<M> {
        self.handle.clone()
    }

    /// Runs on this thread until [`Handle::stop`], and gives the machine back.
    pub fn run(mut self) -> Result<M, Error> {
        let round = self.net.options.round;
        let mut hindrance = self.links.as_ref().map(|_| Hindrance::of_this_thread(round));
        self.perform();
        while !self.stopping {
            if self.net.options.plays_crowd && !self.idle_for().is_zero() && !self.has_unread() {
                std::thread::sleep(self.net.options.gather() / 2);
                self.read_clock();
            }
            self.listen(self.idle_for())?;
            self.run_commands();
            self.catch_up()?;
            if self.net.now.steady >= self.poll_at {
                if let Some(hindrance) = &mut hindrance {
                    let full = self.net.shaper.full_for(self.net.line_time());
                    hindrance.add_workers(self.workers.take_lost());
                    self.lent.clock.hinder(hindrance.take(self.net.now, self.listened, full));
                }
                let mut io = self.lent.io();
                self.poll_at = io.now.steady + self.machine.poll(&mut io);
                self.perform();
            }
        }
        let deadline = Instant::now() + LINGER;
        while self.has_unsent() && Instant::now() < deadline {
            self.listen(Duration::from_millis(5))?;
        }
        Ok(self.machine)
    }

    fn idle_for(&self) -> Duration {
        let links = self.links.as_ref().is_some_and(|links| links.is_busy(&self.net));
        if links || !self.net.inputs.is_empty() {
            return Duration::ZERO;
        }
        let public = self.public.as_ref().map_or(Duration::MAX, |one| one.idle_for(&self.net));
        let capped = if self.net.may_send() { Duration::MAX } else { self.net.options.gather() };
        let shaped = self.net.shaper.wakes_at().unwrap_or(Duration::MAX);
        let tick = if self.net.options.sleeps { LONGEST_SLEEP } else { self.net.options.tick() };
        let waits = [public, capped, shaped.saturating_sub(self.net.line_time()), tick];
        waits.into_iter().fold(self.poll_at - self.net.now.steady, Ord::min)
    }

    /// Waits for sockets, and gives the machine one turn's worth of what they bring.
    fn listen(&mut self, timeout: Duration) -> Result<(), Error> {
        self.hear_servers(timeout)?;
        if let Some(public) = &mut self.public {
            public.turn(self.calls.open_count(), &mut self.net);
        }
        self.deliver();
        Ok(())
    }

    /// The same, but for the public port.
    fn hear_servers(&mut self, timeout: Duration) -> Result<(), Error> {
        let before = self.lent.clock.read().steady;
        let slept = self.net.options.sleeps.then(Instant::now);
        let polled = self.poller.poll(&mut self.events, Some(timeout));
        slept.inspect(|since| self.lent.clock.allow(since.elapsed().min(timeout)));
        match polled {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
            _ => self.read_clock(),
        }
        self.listened += self.net.now.steady - before;
        for event in &self.events {
            match (event.token().into(), &mut self.links) {
                (Source::Waker, _) => self.memory.iter_mut().for_each(Memory::mind),
                (Source::LinkPort, Some(links)) => links.knock(),
                (Source::Link(slot), Some(links)) => links.event(slot, event),
                (Source::LinkPort | Source::Link(_), None) => {}
                (Source::Call(socket), _) => self.calls.event(socket, event, &mut self.net),
            }
        }
        if self.net.now.steady >= self.sweep_at {
            self.sweep_at = self.net.now.steady + SWEEP;
            // A generator can be run again from its start, and would give back every erased key.
            self.lent.rng = Rng::from_os_rng();
            self.memory.iter_mut().for_each(Memory::sweep);
            self.links.iter_mut().for_each(|links| links.sweep(&mut self.net));
            self.calls.sweep(&self.net);
        }
        self.workers.collect(&mut self.net.inputs);
        self.links.iter_mut().for_each(|links| links.turn(&mut self.net));
        self.calls.turn(&mut self.net);
        for (call, bytes) in self.calls.arriving.drain(..) {
            self.machine.arriving(call, bytes, &mut self.lent.io());
        }
        self.calls.carried.drain(..).for_each(|(call, bytes)| self.machine.carried(call, bytes));
        self.deliver();
        Ok(())
    }

    /// Reads what servers sent during a pause. It doesn't go on for what has come since: a node that
    /// is short of CPU pauses in every turn and always has more, and its timers would seldom run.
    fn catch_up(&mut self) -> Result<(), Error> {
        self.read_clock();
        if self.lent.clock.take_pause() {
            for _ in 0..CATCH_UP_TURNS {
                self.hear_servers(Duration::ZERO)?;
                if !self.has_unread() {
                    break;
                }
            }
            // Those turns may have taken a command's waking, and a node that sleeps would get no other.
            self.run_commands();
        }
        Ok(())
    }

    /// Whether the last turn's bounds left anything from a server.
    fn has_unread(&self) -> bool {
        self.events.iter().count() == self.events.capacity()
            || self.links.as_ref().is_some_and(Links::has_unread)
            || !self.net.inputs.is_empty()
    }

    fn read_clock(&mut self) {
        self.net.now = self.lent.clock.read();
        self.net.cap.refill(self.net.now.steady, &self.net.traffic);
    }

    fn deliver(&mut self) {
        if self.net.inputs.is_empty() {
            return;
        }
        let gather = self.net.options.gather();
        for input in std::mem::take(&mut self.net.inputs) {
            // On a slow host, a receipt would otherwise wait for the syncs of every batch behind it.
            let mut io = self.lent.io();
            if io.now.steady - self.net.now.steady > gather {
                self.perform();
                io = self.lent.io();
            }
            self.machine.handle(input, &mut io);
        }
        self.poll_at = Steady::default();
        self.perform();
    }

    fn run_commands(&mut self) {
        for _ in 0..MAX_COMMANDS {
            match self.commands.try_recv() {
                Ok(Command::Run(work)) => work(&mut self.machine, &mut self.lent.io()),
                Ok(Command::Count(answer)) => drop(answer.send(self.traffic())),
                Ok(Command::Reach(answer)) => {
                    drop(answer.send(self.calls.reach(self.net.now.awake)))
                }
                Ok(Command::ForgetNetwork) => {
                    self.net.names.forget();
                    self.calls.forget_network(self.net.now.awake);
                }
                Ok(Command::ClosePublic) => self.public.iter().for_each(Public::close),
                Ok(Command::Stop) => self.stopping = true,
                Err(_) => return,
            }
            self.poll_at = Steady::default();
        }
    }

    /// Starts the machine's actions. Links are written at once, ahead of any long public work.
    fn perform(&mut self) {
        self.read_clock();
        let (net, mut sent) = (&mut self.net, false);
        for action in self.lent.actions.drain(..) {
            match (action, &mut self.links, &mut self.public) {
                (Action::Job(job), _, _) => self.workers.give(job),
                (Action::Admit(peers), Some(links), _) => {
                    net.admitted = peers.len();
                    links.admit(peers);
                }
                (Action::LeastLine(rate), _, _) => net.shaper.set_least_line(rate),
                (Action::LargestBatch(packets), _, _) => net.options.limits.make_room(packets),
                (Action::Identify(identity), Some(links), _) => links.identify(&identity),
                (Action::Credential(bytes), Some(links), _) => links.set_credential(bytes),
                (Action::Reserve(peers), Some(links), _) => links.reserve(peers),
                (Action::Expect { to, bytes }, Some(links), _) => links.expect(to, bytes, net),
                (Action::Send { to, bytes }, Some(links), _) => {
                    links.send(to, bytes, net);
                    sent = true;
                }
                (Action::Respond { request, bytes, last }, _, Some(public)) => {
                    public.respond(request, bytes, last);
                }
                (Action::Call { call, to, connection, bytes }, _, _) => {
                    self.calls.call(call, to, connection, bytes, net);
                }
                (Action::Probe { call, to }, _, _) => self.calls.probe(call, to, net),
                (Action::HangUp(call), _, _) => self.calls.hang_up(call, net),
                (Action::EndSession(session), _, _) => self.calls.end_session(session, net),
                (Action::Admit(_) | Action::Reserve(_) | Action::Credential(_), None, _)
                | (Action::Identify(_) | Action::Expect { .. } | Action::Send { .. }, None, _)
                | (Action::Respond { .. }, _, None) => {}
            }
        }
        self.calls.flush(net);
        if let Some(links) = self.links.as_mut().filter(|_| sent) {
            links.turn(net);
        }
        self.public.iter_mut().for_each(|public| public.flush(net));
    }

    fn has_unsent(&self) -> bool {
        self.links.as_ref().is_some_and(Links::has_unsent)
            || self.public.as_ref().is_some_and(Public::has_unsent)
            || self.calls.has_unsent()
    }

    fn traffic(&mut self) -> Traffic {
        self.calls.count(&mut self.net);
        self.public.iter().for_each(|public| public.count(&mut self.net));
        let now = self.net.now;
        Traffic {
            paused_ms: now.steady.0.saturating_sub(now.awake.0).as_millis() as u64,
            hindered_ms: now.hindered.as_millis() as u64,
            open_links: self.links.as_ref().map_or(0, Links::open_count) as u64,
            ..self.net.traffic
        }
    }
}
