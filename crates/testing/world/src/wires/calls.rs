//! Public calls, each on a connection of its own, and the ports that hold them.

use std::collections::BTreeMap;

use lanternwire_machine::{Awake, Bytes, CallId, Duration, Input, Origin, RequestId};
use lanternwire_transport::channel::{request_len, response_len};
use lanternwire_transport::request_life;
use lanternwire_transport::shaper::Shaper;
use lanternwire_transport::share::{Holder, Load, to_shed};

use super::stream::State;
use super::{Cargo, Delivery, End, FlowId, Wires};
use crate::Node;

/// The descriptors that each server may have.
const DESCRIPTORS: usize = 20_000;

/// What a request that the machine has not finished takes of its port.
const HELD: Load = Load { connections: 1, bytes: 0 };

pub struct Request {
    pub id: RequestId,
    pub call: CallId,
    pub caller: Node,
    pub origin: Origin,
    pub server: Node,
    pub sealed: bool,
    pub bytes: Bytes,
}

/// What follows a response.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Then {
    Hold,
    Listen,
    Close,
}

pub struct Connection {
    call: CallId,
    caller: Node,
    server: Node,
    out: FlowId,
    /// `None` until the request has arrived.
    back: Option<FlowId>,
    has_responded: bool,
    /// Its responses that wait for the shaper, each with its length.
    unsent: Vec<(usize, Cargo)>,
    is_hung_up: bool,
    /// Whether it has had one request only. A server that is reading for a second sees it close.
    is_greeting: bool,
}

/// The requests that a server has not finished. It doesn't notice that a caller has gone.
#[derive(Default)]
pub struct Port(BTreeMap<RequestId, (Origin, Awake)>);

impl Port {
    fn load(&self) -> Load {
        Load { connections: self.0.len(), bytes: 0 }
    }
}

impl Connection {
    pub fn touches(&self, node: Node) -> bool {
        self.caller == node || self.server == node
    }
}

impl Wires {
    pub(super) fn call(&mut self, request: Request) {
        let Request { id, call, caller, server, .. } = request;
        let out = self.open(caller, server, Some(id), State::New);
        let connection = Connection {
            call,
            caller,
            server,
            out,
            back: None,
            has_responded: false,
            unsent: Vec::new(),
            is_hung_up: false,
            is_greeting: true,
        };
        self.connections.insert(id, connection);
        self.push(out, request_len(request.bytes.len(), false), Cargo::Request(request));
    }

    pub(super) fn go_on(&mut self, request: Request) {
        if let Some(connection) = self.connections.get_mut(&request.id) {
            connection.is_greeting = false;
            let out = connection.out;
            self.push(out, request_len(request.bytes.len(), true), Cargo::Request(request));
        }
    }

    pub(super) fn take_request(&mut self, request: Request) {
        let Request { id, caller, origin, server, sealed, bytes, .. } = request;
        let (now, limit) = (Awake(self.now), self.bounds.public(DESCRIPTORS));
        if self.connections.get(&id).is_none_or(|one| one.is_hung_up) {
            self.close(id);
        } else if self.connections[&id].back.is_none() {
            let back = self.open(server, caller, Some(id), State::Open);
            self.connections.entry(id).and_modify(|one| one.back = Some(back));
        }
        let life = request_life(self.limits.params.round());
        let port = &mut self.end(server).port;
        let crowded = port.load().is_crowded(&limit);
        port.0.insert(id, (origin, now));
        let mut closed = Vec::new();
        while let Some(oldest) = port.0.first_entry().filter(|one| now - one.get().1 > life) {
            closed.push(oldest.remove_entry().0);
        }
        if port.load().is_over(&limit) {
            let holder = |(&connection, &(origin, since))| Holder {
                connection,
                origin,
                load: HELD,
                is_asking: true,
                since,
            };
            closed.extend(to_shed(port.0.iter().map(holder).collect(), port.load(), &limit));
            closed.iter().for_each(|id| _ = port.0.remove(id));
        }
        let input = Input::Request { request: id, origin, crowded, sealed, bytes };
        self.delivered.push(Delivery { from: caller, to: server, request: None, input });
        closed.into_iter().for_each(|id| self.break_off(id));
    }

    pub(super) fn respond(&mut self, server: Node, request: RequestId, bytes: Bytes, then: Then) {
        let (port, last) = (&mut self.end(server).port.0, then == Then::Close);
        let is_open =
            if last { port.remove(&request).is_some() } else { port.contains_key(&request) };
        let Some(connection) = self.connections.get_mut(&request).filter(|_| is_open) else {
            return;
        };
        let is_first = !std::mem::replace(&mut connection.has_responded, true);
        let len = response_len(bytes.len(), is_first, then == Then::Listen);
        connection.unsent.push((len, Cargo::Response { bytes, last }));
        if !Shaper::holds(len, then == Then::Listen) {
            return self.write(request);
        }
        let End { held, links, .. } = self.end(server);
        let is_first = held.wakes_at(&links.shaper).is_none();
        held.push(len, request);
        if is_first {
            self.ship(server);
        }
    }

    /// Writes the held responses that the shaper allows. Returns when it will allow the next.
    pub(super) fn answer(&mut self, server: Node) -> Option<Duration> {
        loop {
            let End { held, links, .. } = &mut self.ends[server.0];
            let is_wanted =
                |id: &_| self.connections.get(id).is_some_and(|one| !one.unsent.is_empty());
            match held.pop(is_wanted, &mut links.shaper, self.now) {
                Some(request) => self.write(request),
                None => return held.wakes_at(&links.shaper),
            }
        }
    }

    fn write(&mut self, request: RequestId) {
        if let Some(Connection { back: Some(back), unsent, .. }) =
            self.connections.get_mut(&request)
        {
            let (back, unsent) = (*back, std::mem::take(unsent));
            unsent.into_iter().for_each(|(len, cargo)| self.push(back, len, cargo));
        }
    }

    pub(super) fn take_response(&mut self, id: RequestId, bytes: Bytes, last: bool) {
        let Some(&Connection { call, caller, server, .. }) = self.connections.get(&id) else {
            return;
        };
        let input = Input::Reply { call, bytes };
        self.delivered.push(Delivery { from: server, to: caller, request: Some(id), input });
        if last {
            self.break_off(id);
        }
    }

    /// A request that has begun to leave still arrives, as it does after a socket is closed.
    pub(super) fn hang_up(&mut self, id: RequestId) {
        match self.connections.get_mut(&id) {
            Some(one) if one.back.is_none() && self.flows[&one.out].stream.is_open() => {
                one.is_hung_up = true;
            }
            Some(&mut Connection { server, is_greeting: true, .. }) => {
                self.end(server).port.0.remove(&id);
                self.close(id);
            }
            _ => drop(self.close(id)),
        }
    }

    /// Closes a connection, and tells its caller.
    pub(super) fn break_off(&mut self, id: RequestId) {
        if let Some(Connection { call, caller, .. }) = self.close(id) {
            let input = Input::Ended { call };
            self.delivered.push(Delivery { from: caller, to: caller, request: Some(id), input });
        }
    }

    fn close(&mut self, id: RequestId) -> Option<Connection> {
        let connection = self.connections.remove(&id)?;
        connection.back.iter().chain([&connection.out]).for_each(|id| _ = self.flows.remove(id));
        Some(connection)
    }
}
