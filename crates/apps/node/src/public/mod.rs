//! The public port: plain TCP frames from anyone.
//!
//! A phone's connection costs five system calls: accept, read, two writes and close. It is
//! accepted together with others after a short wait, by when its request has usually arrived, so
//! the poller never hears of it. Every turn's work is bounded, so links are never kept waiting.
//!
//! A turn finishes more connections than it accepts, and a request that is answered at once is
//! closed in the next turn. So a rush waits in the kernel's queue, and takes no descriptors.

mod client;
mod closer;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use lanternwire_machine::{RequestId, Steady};
use lanternwire_transport::kept_descriptors;
use lanternwire_transport::share::{Holder, Load, to_shed};
use mio::Interest;
use mio::event::Event;
use mio::net::TcpListener;
use slab::Slab;

pub use self::client::Then;
use self::client::{Client, Over, SLOT_BITS};
use self::closer::Closer;
use crate::Error;
use crate::net::{Net, Source, delay_acknowledgements, listen, would_block};

/// Connections accepted in one turn.
const TURN_ARRIVALS: usize = 256;

/// Open connections of each kind served in one turn.
const TURN_CLIENTS: usize = 2 * TURN_ARRIVALS;

/// A turn stops reading once it has taken this many requests.
const TURN_REQUESTS: usize = 1024;

pub struct Public {
    listener: TcpListener,
    /// When to accept next. While this is set the poller is not watching the listener.
    accept_at: Option<Steady>,
    clients: Slab<Client>,
    /// Connections with work to do: those with one request, and shared ones. The first kind are
    /// served first, since one shared connection can bring more requests than all of them.
    ready: [VecDeque<usize>; 2],
    closer: Closer,
    /// Whether the last turn left connections waiting to be accepted.
    behind: bool,
    load: Load,
    limit: Load,
    serial: u64,
    /// The serial number at the start of the last turn.
    earlier: u64,
}

impl Public {
    pub fn new(address: SocketAddr, net: &Net) -> Result<Self, Error> {
        let descriptors = usize::try_from(net.traffic.descriptor_limit).unwrap_or(usize::MAX);
        let mut limit = net.options.limits.public(descriptors);
        limit.connections = limit.connections.min(1 << (SLOT_BITS - 1));
        let listener = listen(address)?;
        delay_acknowledgements((&listener).into());
        Ok(Self {
            listener,
            closer: Closer::new(limit.connections.min(kept_descriptors(descriptors)) / 4),
            behind: false,
            accept_at: Some(Steady::default()),
            clients: Slab::new(),
            ready: Default::default(),
            load: Load::default(),
            limit,
            serial: 0,
            earlier: 0,
        })
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.listener.local_addr().ok()
    }

    pub fn open_count(&self) -> usize {
        self.clients.len() + self.closer.open_count()
    }

    pub fn has_unsent(&self) -> bool {
        self.closer.open_count() > 0
            || self.clients.iter().any(|(_, client)| !client.outbox.is_empty())
    }

    /// How long until it has work that no event will announce.
    pub fn idle_for(&self, net: &Net) -> Duration {
        match self.accept_at {
            _ if !net.may_send() => Duration::MAX,
            _ if self.ready.iter().any(|slots| !slots.is_empty()) => Duration::ZERO,
            Some(at) => at - net.now.steady,
            None => Duration::MAX,
        }
    }

    pub fn knock(&mut self, net: &Net) {
        if self.accept_at.is_none() && net.registry.deregister(&mut self.listener).is_ok() {
            self.accept_at = Some(net.now.steady + Duration::from_millis(1));
        }
    }

    pub fn event(&mut self, slot: usize, event: &Event) {
        if let Some(client) = self.clients.get_mut(slot) {
            client.hung_up |= event.is_read_closed() || event.is_error();
            client.readable |= event.is_readable() || client.hung_up;
            self.list(slot);
        }
    }

    fn list(&mut self, slot: usize) {
        if !std::mem::replace(&mut self.clients[slot].listed, true) {
            self.ready[usize::from(self.clients[slot].is_shared())].push_back(slot);
        }
    }

    pub fn respond(&mut self, request: RequestId, bytes: Bytes, then: Then, net: &Net) {
        let slot = (request.0 % (1 << SLOT_BITS)) as usize;
        let Some(client) = self.clients.get_mut(slot) else { return };
        self.load -= client.load();
        if let Some(tag) = client.tag_for(request, then) {
            if client.outbox.is_empty() {
                client.active = net.now.awake;
            }
            client.outbox.push(tag, bytes);
        }
        self.load += client.load();
        let is_prompt = request.0 >> SLOT_BITS > self.earlier && !client.is_shared();
        if is_prompt && !std::mem::replace(&mut client.listed, true) {
            self.ready[0].push_front(slot);
        }
        self.list(slot);
    }

    /// Over the bandwidth cap nothing is accepted or read, so nothing more comes to be owed.
    pub fn turn(&mut self, net: &mut Net) {
        let [single, shared] = self.ready.each_ref().map(VecDeque::len);
        self.earlier = self.serial;
        self.serve_ready(0, single, net);
        self.closer.flush();
        if net.may_send() && self.accept_at.is_some_and(|at| at <= net.now.steady) {
            self.accept(net);
        }
        self.serve_ready(1, shared, net);
        if self.load.is_over(&self.limit) {
            self.shed(net);
        }
    }

    fn serve_ready(&mut self, kind: usize, count: usize, net: &mut Net) {
        let enough = net.inputs.len() + TURN_REQUESTS;
        for _ in 0..count.min(TURN_CLIENTS) {
            if !net.may_send() || net.inputs.len() >= enough {
                break;
            }
            let slot = self.ready[kind].pop_front().expect("the loop is no longer than the list");
            let Some(client) = self.clients.get_mut(slot).filter(|one| one.listed) else {
                continue;
            };
            client.listed = false;
            let may_pass = self.behind && client.is_closing() && !client.watched;
            if may_pass && self.closer.has_room(&client.outbox) {
                let client = self.close(slot);
                net.traffic.public_bytes_sent += client.outbox.len() as u64;
                self.closer.take(client.stream, client.outbox);
            } else {
                self.serve(slot, net);
            }
        }
    }

    fn accept(&mut self, net: &mut Net) {
        self.behind = true;
        for count in 0..TURN_ARRIVALS {
            let error = match self.listener.accept() {
                Ok((stream, caller)) => {
                    let client = Client::new(stream, net.origin(caller), net.now.awake);
                    self.load += client.load();
                    let slot = self.clients.insert(client);
                    self.serve(slot, net);
                    continue;
                }
                Err(error) => error,
            };
            self.behind = false;
            self.accept_at = Some(net.now.steady + net.options.gather());
            let token = Source::PublicPort.into();
            if !would_block(&error) {
                tracing::warn!("can't accept a public connection: {error}");
            } else if count == 0
                && net.registry.register(&mut self.listener, token, Interest::READABLE).is_ok()
            {
                self.accept_at = None;
            }
            return;
        }
    }

    fn serve(&mut self, slot: usize, net: &mut Net) {
        let crowded = self.load.is_crowded(&self.limit);
        let client = &mut self.clients[slot];
        let next_id = || {
            self.serial += 1;
            RequestId(self.serial << SLOT_BITS | slot as u64)
        };
        self.load -= client.load();
        let served = (|| {
            client.write(net)?;
            if client.has_more() {
                client.read(next_id, crowded, net)?;
            }
            if !client.watched && (client.wants_requests() || !client.outbox.is_empty()) {
                net.watch(&mut client.stream, Source::Client(slot)).map_err(|_| Over)?;
                client.watched = true;
            }
            Ok::<_, Over>(client.has_more() || !client.outbox.is_empty() && !net.may_send())
        })();
        self.load += client.load();
        match served {
            Ok(true) => self.list(slot),
            Ok(false) => {}
            Err(Over) => drop(self.close(slot)),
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
            since: client.active,
        });
        for slot in to_shed(holders.collect(), self.load, &self.limit) {
            self.close(slot);
            net.traffic.connections_shed += 1;
        }
        tracing::warn!("the public port is full; closing connections of the heaviest users");
    }

    /// Closes slow and forgotten connections. Called about once a second.
    pub fn sweep(&mut self, net: &mut Net) {
        self.load = Load::default();
        self.clients.retain(|_, client| {
            let expired = client.has_expired(net);
            if expired {
                net.traffic.connections_shed += 1;
            } else {
                self.load += client.load();
            }
            !expired
        });
    }
}
