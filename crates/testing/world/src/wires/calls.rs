//! Public calls, each on a connection of its own, and the ports that hold them.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Awake, Bytes, CallId, Duration, Input, Origin, RequestId};
use lanternwire_transport::channel::{request_len, response_len};
use lanternwire_transport::request_life;
use lanternwire_transport::shaper::Shaper;
use lanternwire_transport::share::{Holder, Load, to_shed};

use super::stream::State;
use super::{Cargo, Delivery, End, FlowId, Wires};
use crate::Node;

/// What a request that the machine has not finished takes of its port.
const HELD: Load = Load { connections: 1, kept: 0, bytes: 0 };
const KEPT: Load = Load { kept: 1, ..HELD };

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
    Keep,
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
    is_sealed: bool,
    /// Since when its server has kept it.
    kept: Option<Awake>,
    /// Whether it is not yet past a first request. A server that is reading sees it close.
    is_greeting: bool,
}

#[derive(Default)]
pub struct Port {
    /// The requests that a server has not finished. It doesn't notice that a caller has gone.
    open: BTreeMap<RequestId, (Origin, Awake)>,
    /// The calls that it keeps, the oldest first.
    kept: BTreeSet<(Awake, RequestId)>,
}

impl Port {
    fn load(&self) -> Load {
        Load { connections: self.open.len() + self.kept.len(), kept: self.kept.len(), bytes: 0 }
    }
}

impl Wires {
    fn port_limit(&self) -> Load {
        self.bounds.public(self.bounds.sockets(self.descriptors, usize::MAX))
    }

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
            is_sealed: false,
            kept: None,
            is_greeting: true,
        };
        self.connections.insert(id, connection);
        self.push(out, request_len(request.bytes.len(), true, false), Cargo::Request(request));
    }

    pub(super) fn go_on(&mut self, request: Request) {
        if let Some(connection) = self.connections.get_mut(&request.id) {
            connection.is_greeting = !connection.is_greeting;
            let seals = request.sealed && !std::mem::replace(&mut connection.is_sealed, true);
            let out = connection.out;
            self.push(out, request_len(request.bytes.len(), false, seals), Cargo::Request(request));
        }
    }

    pub(super) fn take_request(&mut self, request: Request) {
        let Request { id, caller, origin, server, sealed, bytes, .. } = request;
        let (now, limit) = (Awake(self.now), self.port_limit());
        if self.connections.get(&id).is_none_or(|one| one.is_hung_up) {
            self.close(id);
        } else if self.connections[&id].back.is_none() {
            let back = self.open(server, caller, Some(id), State::Open);
            self.connections.entry(id).and_modify(|one| one.back = Some(back));
        }
        self.unkeep(id);
        let (life, kept_for) = (request_life(self.limits.params.round()), self.bounds.kept_for);
        let port = &mut self.end(server).port;
        let crowded = port.load().is_crowded(&limit);
        port.open.insert(id, (origin, now));
        let is_old = |(since, _): &&(Awake, _)| now - *since > kept_for;
        let mut closed = Vec::from_iter(port.kept.iter().take_while(is_old).map(|(_, id)| *id));
        while let Some(oldest) = port.open.first_entry().filter(|one| now - one.get().1 > life) {
            closed.push(oldest.remove_entry().0);
        }
        if port.load().is_over(&limit) {
            let holder = |connection, (origin, since), load: Load| Holder {
                connection,
                origin,
                load,
                is_asking: load.kept == 0,
                since,
            };
            let open = port.open.iter().map(|(id, one)| holder(*id, *one, HELD));
            let kept =
                port.kept.iter().map(|(since, id)| holder(*id, (Origin(id.0), *since), KEPT));
            closed.extend(to_shed(open.chain(kept).collect(), port.load(), &limit));
            closed.iter().for_each(|id| _ = port.open.remove(id));
        }
        let input = Input::Request { request: id, origin, crowded, sealed, bytes };
        self.delivered.push(Delivery { from: caller, to: server, request: None, input });
        closed.into_iter().for_each(|id| self.break_off(id));
    }

    pub(super) fn respond(&mut self, server: Node, request: RequestId, bytes: Bytes, then: Then) {
        let (now, limit) = (Awake(self.now), self.port_limit());
        let may_keep = self.end(server).port.load().may_keep(&limit);
        let port = &mut self.ends[server.0].port;
        let is_open = match then {
            Then::Hold | Then::Listen => port.open.contains_key(&request),
            Then::Keep | Then::Close => port.open.remove(&request).is_some(),
        };
        let Some(connection) = self.connections.get_mut(&request).filter(|_| is_open) else {
            return;
        };
        let last = then == Then::Close || then == Then::Keep && !may_keep;
        if then == Then::Keep && may_keep {
            (connection.kept, connection.is_greeting) = (Some(now), false);
            port.kept.insert((now, request));
        }
        let is_first = !std::mem::replace(&mut connection.has_responded, true);
        let len =
            response_len(bytes.len(), is_first, then == Then::Listen && !connection.is_sealed);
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
                self.end(server).port.open.remove(&id);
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

    /// Forgets those of a node that has stopped.
    pub(super) fn drop_connections(&mut self, node: Node) {
        let own =
            self.connections.iter().filter(|(_, one)| one.caller == node || one.server == node);
        Vec::from_iter(own.map(|(id, _)| *id)).into_iter().for_each(|id| _ = self.close(id));
    }

    fn unkeep(&mut self, id: RequestId) {
        if let Some(Connection { server, kept, .. }) = self.connections.get_mut(&id)
            && let Some(since) = kept.take()
        {
            self.ends[server.0].port.kept.remove(&(since, id));
        }
    }

    fn close(&mut self, id: RequestId) -> Option<Connection> {
        self.unkeep(id);
        let connection = self.connections.remove(&id)?;
        connection.back.iter().chain([&connection.out]).for_each(|id| _ = self.flows.remove(id));
        Some(connection)
    }
}
