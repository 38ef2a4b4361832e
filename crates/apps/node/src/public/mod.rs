//! The public port: a [channel] from anyone.
//!
//! The port works in steps, a few hundredths of a second apart, with a poller of its own. At each it
//! accepts and reads what has gathered. So one waking serves many connections, and their key
//! exchanges are done together. Every turn's work is bounded, so links are never kept waiting.
//!
//! A turn finishes more connections than it accepts, and a request that is answered at once is
//! closed in the next turn. So a rush waits in the kernel's queue, and takes no descriptors.

mod client;
mod helpers;
mod key;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::Duration;

use bytes::Bytes;
use lanternwire_machine::{Input, Origin, RequestId, Steady};
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::Request;
use lanternwire_transport::channel::{self, Arrival, BadFrame, Envelope, open_all};
use lanternwire_transport::shaper::{Held, Shaper};
use lanternwire_transport::share::{Heaviest, Holder, Load, to_shed};
use lanternwire_transport::tabs::Tabs;
use mio::net::TcpListener;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use slab::Slab;

use self::client::{Client, Over, Served, Stage, refuse};
use self::helpers::Helpers;
use self::key::CurrentKey;
use crate::Error;
use crate::meter::Traffic;
use crate::net::{Hand, Net, Source, delay_acknowledgements, listen, would_block};

/// Connections accepted in one turn, and the fewest that a slow host brings that down to.
const TURN_ARRIVALS: usize = 256;
const FEWEST_ARRIVALS: usize = 16;

/// Open connections served in one turn, for each that may be accepted.
const CLIENTS_EACH: usize = 2;
const TURN_CLIENTS: usize = CLIENTS_EACH * TURN_ARRIVALS;

/// A request's id is a serial number, then its connection's slot in this many bits.
const SLOT_BITS: u32 = 20;

const LISTENER: Token = Token(1 << SLOT_BITS);

/// What follows a response.
#[derive(Clone, Copy)]
pub enum Then {
    /// Another response.
    Hold,
    /// The caller's next request.
    Listen,
    Close,
}

pub struct Public {
    listener: TcpListener,
    /// Knows the connections, by their slots. It is asked only at steps, so they wake nobody.
    poller: Poll,
    events: Events,
    /// Whether the listener may have connections waiting. Asking an empty one costs as much as accepting.
    knocked: bool,
    /// When to take the next step. Only while this is unset does the node's poller watch the listener.
    step_at: Option<Steady>,
    clients: Slab<Client>,
    /// Connections with work to do.
    ready: VecDeque<usize>,
    /// Connections whose responses wait for the shaper.
    held: Held<usize>,
    /// The sealed requests that this turn has read, and their connections.
    sealed: (Vec<Envelope>, Vec<usize>),
    key: CurrentKey,
    helpers: Helpers,
    /// The connections that the next turn may accept.
    arrivals: usize,
    /// Whether the last turn left connections waiting to be accepted.
    behind: bool,
    load: Load,
    limit: Load,
    /// Who had crowded the port when that was last worked out, and until when it will do.
    heaviest: (Heaviest, Steady),
    tabs: Option<Tabs>,
    serial: u64,
    /// The serial number at the start of the last turn.
    earlier: u64,
}

impl Public {
    pub fn new(address: SocketAddr, net: &Net) -> Result<Self, Error> {
        let (mut listener, poller) = (listen(address)?, Poll::new()?);
        poller.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        delay_acknowledgements((&listener).into());
        Ok(Self {
            listener,
            helpers: Helpers::new(),
            arrivals: TURN_ARRIVALS,
            behind: false,
            poller,
            knocked: true,
            events: Events::with_capacity(TURN_CLIENTS),
            step_at: Some(Steady::default()),
            clients: Slab::new(),
            ready: VecDeque::new(),
            held: Held::default(),
            sealed: Default::default(),
            key: CurrentKey::default(),
            load: Load::default(),
            limit: limit(0, net),
            heaviest: (Heaviest::All, Steady::default()),
            tabs: net.options.daily_bytes.map(|daily| Tabs::new(daily, net.now.steady)),
            serial: 0,
            earlier: 0,
        })
    }

    /// Gives up descriptors for this many of the node's own calls.
    pub fn leave_room_for(&mut self, calls: usize, net: &Net) {
        self.limit = limit(calls, net);
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.listener.local_addr().ok()
    }

    pub fn open_count(&self) -> usize {
        self.clients.len()
    }

    pub fn has_unsent(&self) -> bool {
        self.clients.iter().any(|(_, client)| client.has_unsent())
    }

    /// How long until it has work that no event will announce.
    pub fn idle_for(&self, net: &Net) -> Duration {
        let held = self
            .held
            .wakes_at(&net.shaper)
            .map(|at| net.now.steady + at.saturating_sub(net.line_time()));
        match self.step_at.into_iter().chain(held).min() {
            _ if !net.may_send() => Duration::MAX,
            _ if !self.ready.is_empty() => Duration::ZERO,
            Some(at) => at - net.now.steady,
            None => Duration::MAX,
        }
    }

    pub fn knock(&mut self, net: &Net) {
        if self.step_at.is_none()
            && net.registry.deregister(&mut SourceFd(&self.listener.as_raw_fd())).is_ok()
        {
            self.step_at = Some(net.now.steady + Duration::from_millis(1));
        }
    }

    /// Notes what has gathered on the open connections. Returns whether there may be more.
    fn look(&mut self) -> bool {
        self.poller.poll(&mut self.events, Some(Duration::ZERO)).ok();
        for event in &self.events {
            self.knocked |= event.token() == LISTENER;
            if let Some(client) = self.clients.get_mut(event.token().0) {
                client.hung_up |= event.is_read_closed() || event.is_error();
                client.readable |= event.is_readable() || client.hung_up;
                if !std::mem::replace(&mut client.listed, true) {
                    self.ready.push_back(event.token().0);
                }
            }
        }
        self.events.iter().count() == TURN_CLIENTS
    }

    fn list(&mut self, slot: usize) {
        if !std::mem::replace(&mut self.clients[slot].listed, true) {
            self.ready.push_back(slot);
        }
    }

    /// The connection that is still waiting for this request's responses.
    fn slot_of(&self, request: RequestId) -> Option<usize> {
        let slot = (request.0 % (1 << SLOT_BITS)) as usize;
        matches!(self.clients.get(slot)?.stage, Stage::Asking(id, _) if id == request)
            .then_some(slot)
    }

    pub fn keep(&mut self, request: RequestId) {
        if let Some(slot) = self.slot_of(request) {
            self.clients[slot].is_wanted = true;
        }
    }

    pub fn respond(&mut self, request: RequestId, bytes: Bytes, then: Then, net: &mut Net) {
        let Some(slot) = self.slot_of(request) else { return };
        let client = &mut self.clients[slot];
        let (then, stage) = match then {
            Then::Hold => (channel::Then::Hold, client.stage),
            Then::Close if client.is_wanted && self.load.may_keep(&self.limit) => {
                (channel::Then::Keep, Stage::Kept)
            }
            Then::Close => (channel::Then::Close, Stage::Closing),
            Then::Listen => match self.key.get(net) {
                Some(key) => (channel::Then::Listen(key), Stage::Listening),
                None => return drop(self.close(slot)),
            },
        };
        if !client.has_unsent() {
            client.active = net.now.awake;
        }
        self.load -= client.load();
        let before = client.channel.writer.len();
        client.channel.respond(bytes, then, &mut net.rng);
        client.stage = stage;
        self.load += client.load();
        let len = client.channel.writer.len() - before;
        if let Some(tabs) = &mut self.tabs
            && client.is_charged
        {
            tabs.charge(client.origin, len as u64);
        }
        match stage {
            Stage::Listening => client.invited_by = Some(request),
            Stage::Asking(..) => {}
            _ => client.invited_by = None,
        }
        if Shaper::holds(len, stage == Stage::Listening) {
            return self.held.push(len, slot);
        }
        let is_prompt = request.0 >> SLOT_BITS > self.earlier;
        if is_prompt && !std::mem::replace(&mut client.listed, true) {
            self.ready.push_front(slot);
        }
        self.list(slot);
    }

    /// Over the bandwidth cap nothing is accepted or read, so nothing more comes to be owed.
    pub fn turn(&mut self, net: &mut Net) {
        self.earlier = self.serial;
        let is_step = net.may_send() && self.step_at.is_some_and(|at| at <= net.now.steady);
        let has_more = is_step && self.look();
        self.release(net);
        self.serve_ready(net);
        self.unseal(net);
        if is_step {
            let count = self.accept(net);
            self.behind = count == self.arrivals;
            let (token, listener) = (Source::PublicPort.into(), self.listener.as_raw_fd());
            let sleep =
                || net.registry.register(&mut SourceFd(&listener), token, Interest::READABLE);
            self.step_at = match self.behind || has_more {
                true => Some(net.now.steady),
                false if count == 0 && self.clients.is_empty() && sleep().is_ok() => None,
                false => Some(next_step(net)),
            };
        }
        if self.load.is_over(&self.limit) {
            self.shed(net);
        }
    }

    /// Sets the next turn's bounds by how long the last one held up batches. A late batch costs a link,
    /// where a late phone only tries again.
    pub fn adapt(&mut self, held_up: Duration, net: &Net) {
        let next = match held_up > net.options.gather() {
            true => self.arrivals / 2,
            false => self.arrivals + self.arrivals / 8,
        };
        self.arrivals = next.clamp(FEWEST_ARRIVALS, TURN_ARRIVALS);
    }

    fn release(&mut self, net: &mut Net) {
        let now = net.line_time();
        while let Some(slot) = self.held.pop(
            |slot| self.clients.get(*slot).is_some_and(Client::has_unsent),
            &mut net.shaper,
            now,
        ) {
            self.list(slot);
        }
    }

    fn serve_ready(&mut self, net: &mut Net) {
        let most = if net.may_send() { CLIENTS_EACH * self.arrivals } else { 0 };
        let mut slots = Vec::from_iter(self.ready.drain(..self.ready.len().min(most)));
        slots.retain(|slot| {
            self.clients.get_mut(*slot).is_some_and(|it| std::mem::take(&mut it.listed))
        });
        self.serve(&slots, net);
    }

    fn unseal(&mut self, net: &mut Net) {
        let (mut envelopes, slots) = std::mem::take(&mut self.sealed);
        if slots.is_empty() {
            return;
        }
        let threads = self.helpers.threads_for(slots.len(), self.behind);
        let opened = self.helpers.share(threads, &mut envelopes, |run| open_all(run));
        for (opened, slot) in opened.into_iter().flatten().zip(slots) {
            let Some(client) = self.clients.get_mut(slot) else { continue };
            match opened.map(|opened| client.channel.unseal(opened)) {
                Some(bytes) => self.ask(slot, bytes, true, net),
                None => {
                    refuse(&BadFrame::Foreign, &mut net.traffic);
                    self.close(slot);
                }
            }
        }
    }

    /// Passes a request to the machine.
    fn ask(&mut self, slot: usize, bytes: Bytes, sealed: bool, net: &mut Net) {
        let Client { origin, invited_by, .. } = self.clients[slot];
        let is_spent = |tabs: &mut Tabs| !tabs.may_serve(origin, net.now.steady);
        let is_upload = || matches!(codec::decode(&bytes), Ok(Request::Submit { .. }));
        let is_charged = self.tabs.is_some() && !(sealed && is_upload());
        self.clients[slot].is_charged = is_charged;
        if is_charged && self.tabs.as_mut().is_some_and(is_spent) {
            net.traffic.connections_shed += 1;
            return drop(self.close(slot));
        }
        self.serial += 1;
        let request = invited_by.unwrap_or(RequestId(self.serial << SLOT_BITS | slot as u64));
        let (crowded, client) = (self.is_crowded_to(origin, net), &mut self.clients[slot]);
        (client.stage, client.active) = (Stage::Asking(request, net.now.awake), net.now.awake);
        net.traffic.requests += 1;
        net.inputs.push(Input::Request { request, origin, crowded, sealed, bytes });
    }

    fn is_crowded_to(&mut self, origin: Origin, net: &Net) -> bool {
        if !self.load.is_crowded(&self.limit) {
            return false;
        }
        if net.now.steady >= self.heaviest.1 {
            let all = self.clients.iter().map(|(_, client)| (client.origin, client.load()));
            self.heaviest = (Heaviest::among(all, &self.limit), next_step(net));
        }
        self.heaviest.0.has(origin)
    }

    /// Returns how many it took.
    fn accept(&mut self, net: &mut Net) -> usize {
        let (mut slots, mut has_failed) = (Vec::new(), false);
        while self.knocked && slots.len() < self.arrivals && !has_failed {
            match self.listener.accept() {
                Ok((stream, caller)) => {
                    let client = Client::new(stream, net.origin(caller), net);
                    self.load += client.load();
                    slots.push(self.clients.insert(client));
                }
                Err(error) if would_block(&error) => self.knocked = false,
                Err(error) => {
                    tracing::warn!("can't accept a public connection: {error}");
                    has_failed = true;
                }
            }
        }
        self.serve(&slots, net);
        slots.len().max(has_failed.into())
    }

    fn serve(&mut self, slots: &[usize], net: &mut Net) {
        // Only one thread at a time can keep to a cap that is nearly spent.
        let is_capped = net.cap.left(&net.traffic) <= self.load.bytes as u64;
        let threads =
            if is_capped { 1 } else { self.helpers.threads_for(slots.len(), self.behind) };
        let served = match threads {
            1 => slots.iter().map(|slot| self.clients[*slot].serve(&mut net.hand())).collect(),
            _ => self.serve_side_by_side(threads, slots, net),
        };
        let mut over = Vec::new();
        for (&slot, (before, arrival)) in slots.iter().zip(served) {
            let client = &mut self.clients[slot];
            self.load -= before;
            self.load += client.load();
            match arrival {
                Ok(Some(Arrival::Plain(bytes, sealed))) => self.ask(slot, bytes, sealed, net),
                Ok(Some(Arrival::Sealed(envelope))) => {
                    client.stage = Stage::Opening;
                    self.sealed.0.push(envelope);
                    self.sealed.1.push(slot);
                }
                Ok(None) => self.come_back_to(slot, net),
                Err(Over) => over.push(self.close(slot)),
            }
        }
        self.helpers.close(over);
    }

    fn serve_side_by_side(
        &mut self,
        threads: usize,
        slots: &[usize],
        net: &mut Net,
    ) -> Vec<Served> {
        let (mut order, mut all) = (Vec::from_iter(0..slots.len()), self.clients.iter_mut());
        order.sort_unstable_by_key(|at| slots[*at]);
        let find = |at: usize| Some((at, all.find(|(slot, _)| *slot == slots[at])?.1));
        let mut clients =
            Vec::from_iter(order.into_iter().map(find).map(|it| it.expect("each is listed once")));
        clients.sort_unstable_by_key(|(at, _)| *at);
        let Hand { options, cap, now, traffic, scratch } = net.hand();
        let runs = self.helpers.share(threads, &mut clients, |run| {
            let (mut own, scratch) = (Traffic::default(), &mut vec![0; scratch.len()]);
            let hand = &mut Hand { options, cap, now, traffic: &mut own, scratch };
            (Vec::from_iter(run.iter_mut().map(|(_, client)| client.serve(hand))), own)
        });
        for (_, own) in &runs {
            traffic.public_bytes_sent += own.public_bytes_sent;
            traffic.public_bytes_received += own.public_bytes_received;
            traffic.bad_frames += own.bad_frames;
        }
        runs.into_iter().flat_map(|(served, _)| served).collect()
    }

    /// Sees to it that a connection is served again when it can get further.
    fn come_back_to(&mut self, slot: usize, net: &Net) {
        let client = &mut self.clients[slot];
        let (is_stuck, both) = (client.has_unsent(), Interest::READABLE | Interest::WRITABLE);
        if client.has_more() || is_stuck && !net.may_send() {
            self.list(slot);
        } else if client.watched || !is_stuck && !client.is_listening() {
            // The poller or the machine has the next word.
        } else if self.poller.registry().register(&mut client.stream, Token(slot), both).is_ok() {
            client.watched = true;
        } else {
            self.close(slot);
        }
    }

    fn close(&mut self, slot: usize) -> Client {
        let client = self.clients.remove(slot);
        self.load -= client.load();
        client
    }

    fn shed(&mut self, net: &mut Net) {
        let holders = self.clients.iter().map(|(slot, client)| Holder {
            connection: slot,
            origin: client.origin,
            load: client.load(),
            is_asking: matches!(client.stage, Stage::Asking(..)),
            since: client.active,
        });
        let shed = to_shed(holders.collect(), self.load, &self.limit);
        net.traffic.connections_shed += shed.len() as u64;
        let shed = Vec::from_iter(shed.into_iter().map(|slot| self.close(slot)));
        self.helpers.close(shed);
        tracing::warn!("the public port is full; closing connections of the heaviest users");
    }

    /// Closes slow and forgotten connections, and erases an old key. Called about once a second.
    pub fn sweep(&mut self, net: &mut Net) {
        self.helpers.sweep();
        self.key.erase_if_old(net.now.steady);
        self.load = Load::default();
        self.clients.retain(|_, client| {
            let expired = client.has_expired(net);
            if expired {
                net.traffic.connections_shed += u64::from(client.stage != Stage::Kept);
            } else {
                self.load += client.load();
            }
            !expired
        });
    }
}

fn limit(calls: usize, net: &Net) -> Load {
    let limit = net.options.limits.public(net.sockets() - calls.min(net.most_calls()));
    Load { connections: limit.connections.min(1 << (SLOT_BITS - 1)), ..limit }
}

/// Steps fall at fixed times.
fn next_step(net: &Net) -> Steady {
    let gap = net.options.gather();
    net.now.steady + (gap - Duration::from_nanos_u128(net.now.steady.0.as_nanos() % gap.as_nanos()))
}
