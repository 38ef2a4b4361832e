//! Calls to gateways, the connections that carry them, and the ports that hold those.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Awake, Bytes, CallId, Duration, Input, Origin, RequestId, Session};
use lanternwire_transport::connections::{Census, OPENING, Use, lingering};
use lanternwire_transport::http::{HANDSHAKE_BYTES, REQUEST_FRAMING, RESPONSE_FRAMING};
use lanternwire_transport::shaper::Shaper;

use super::stream::State;
use super::{Cargo, Delivery, End, FlowId, Wires};
use crate::Node;

pub struct Request {
    pub id: RequestId,
    pub call: CallId,
    pub caller: Node,
    pub session: Option<Session>,
    pub origin: Origin,
    pub server: Node,
    pub bytes: Bytes,
}

/// A connection is named by the request that opened it.
pub type ConnectionId = RequestId;

#[derive(Default)]
pub struct Calls {
    connections: BTreeMap<ConnectionId, Connection>,
    /// By caller, session and server.
    shared: BTreeMap<(Node, Session, Node), ConnectionId>,
    open: BTreeMap<RequestId, Call>,
}

impl Calls {
    /// Who opened a connection, and with which call. That may be over.
    pub fn opener(&self, id: ConnectionId) -> Option<(Node, CallId)> {
        self.connections.get(&id).map(|one| (one.caller, one.call))
    }
}

struct Connection {
    caller: Node,
    call: CallId,
    session: Option<Session>,
    origin: Origin,
    server: Node,
    out: FlowId,
    /// `None` until the server has had its hello.
    back: Option<FlowId>,
    /// The requests that wait for its handshake. `None` once that is over.
    waiting: Option<Vec<Request>>,
    calls: BTreeSet<RequestId>,
    /// When its caller last had anything on it.
    heard: Option<Duration>,
    /// Since when it has had a call, or none.
    since: Awake,
}

struct Call {
    call: CallId,
    connection: ConnectionId,
    began: Duration,
    lingering: Duration,
    has_responded: bool,
    /// Its responses that wait for the shaper, each with its length.
    unsent: Vec<(usize, Cargo)>,
}

/// The connections that a server has taken.
#[derive(Default)]
pub struct Port {
    uses: Uses,
    /// Those that have no call, the oldest first.
    idle: BTreeSet<(Awake, ConnectionId)>,
    census: Census,
}

type Uses = BTreeMap<ConnectionId, (Origin, Option<Awake>)>;

fn listed(uses: &Uses) -> impl Iterator<Item = Use<ConnectionId>> {
    uses.iter().map(|(&connection, &(origin, until))| Use { connection, origin, until })
}

impl Wires {
    /// The connections that a server has open, and the most that it may.
    fn port_counts(&self, server: Node) -> (usize, usize) {
        let most = self.bounds.public(self.bounds.sockets(self.descriptors, usize::MAX));
        (self.ends[server.0].port.uses.len(), most.connections)
    }

    pub(super) fn call(&mut self, request: Request) {
        let Request { id, call, caller, session, server, .. } = request;
        self.close_idle(server);
        let kept = session.and_then(|session| self.calls.shared.get(&(caller, session, server)));
        let connection = kept.copied().unwrap_or_else(|| self.connect(&request));
        let (began, unsent, lingering) = (self.now, Vec::new(), lingering(&request.bytes));
        self.calls
            .open
            .insert(id, Call { call, connection, began, lingering, has_responded: false, unsent });
        self.change_calls(connection, |calls| calls.insert(id));
        let Connection { waiting, out, .. } = self.connection(connection);
        match (waiting, *out) {
            (Some(waiting), _) => waiting.push(request),
            (None, out) => self.send_request(out, request),
        }
    }

    fn connection(&mut self, id: ConnectionId) -> &mut Connection {
        self.calls.connections.get_mut(&id).expect("calls and flows end with their connections")
    }

    fn connect(
        &mut self,
        &Request { id, call, caller, session, origin, server, .. }: &Request,
    ) -> ConnectionId {
        let out = self.open(caller, server, Some(id), State::New);
        let (back, calls, heard, since) = Default::default();
        let waiting = Some(Vec::new());
        let connection = Connection {
            caller,
            call,
            session,
            origin,
            server,
            out,
            back,
            waiting,
            calls,
            heard,
            since,
        };
        self.calls.connections.insert(id, connection);
        self.calls.shared.extend(session.map(|session| ((caller, session, server), id)));
        self.push(out, HANDSHAKE_BYTES[0], Cargo::Hello);
        id
    }

    fn send_request(&mut self, out: FlowId, request: Request) {
        self.push(out, request.bytes.len() + REQUEST_FRAMING, Cargo::Request(request));
    }

    /// Takes either end's half of a handshake.
    pub(super) fn take_hello(&mut self, id: ConnectionId) {
        let now = self.now;
        let Some(connection) = self.calls.connections.get_mut(&id) else { return };
        let Connection { caller, server, out, .. } = *connection;
        if connection.back.is_some() {
            connection.heard = Some(now);
            let waiting = connection.waiting.take().into_iter().flatten();
            return waiting.for_each(|request| self.send_request(out, request));
        }
        let back = self.open(server, caller, Some(id), State::Open);
        self.connection(id).back = Some(back);
        self.change_calls(id, |_| true);
        self.push(back, HANDSHAKE_BYTES[1], Cargo::Hello);
        let (origin, until) = (self.connection(id).origin, Some(Awake(now) + OPENING));
        self.end(server).port.uses.insert(id, (origin, until));
        self.shed(server, id);
    }

    /// Changes a connection's calls, and keeps its port's count.
    fn change_calls(
        &mut self,
        id: ConnectionId,
        change: impl FnOnce(&mut BTreeSet<RequestId>) -> bool,
    ) {
        let Some(Connection { calls, since, server, back, .. }) =
            self.calls.connections.get_mut(&id)
        else {
            return;
        };
        if change(calls) && back.is_some() {
            let (port, before) =
                (&mut self.ends[server.0].port, std::mem::replace(since, Awake(self.now)));
            port.idle.remove(&(before, id));
            port.idle.extend(calls.is_empty().then_some((*since, id)));
        }
    }

    fn close_idle(&mut self, server: Node) {
        let (now, kept_for) = (Awake(self.now), self.bounds.kept_for);
        while let Some(&(_, id)) =
            self.end(server).port.idle.first().filter(|one| now - one.0 > kept_for)
        {
            self.break_off(id);
        }
    }

    fn shed(&mut self, server: Node, newcomer: ConnectionId) {
        let (counts @ (open, most), now) = (self.port_counts(server), Awake(self.now));
        let Port { uses, census, .. } = &mut self.end(server).port;
        let mut closed = census.to_close(listed(uses), counts, now);
        closed.extend((open - closed.len() > most).then_some(newcomer));
        closed.into_iter().for_each(|id| self.break_off(id));
    }

    pub(super) fn take_request(&mut self, request: Request) {
        let Request { id, caller, origin, server, bytes, .. } = request;
        let (counts, now) = (self.port_counts(server), Awake(self.now));
        let connection = self.calls.open.get(&id).map(|call| call.connection);
        let Port { uses, census, .. } = &mut self.end(server).port;
        connection.and_then(|id| uses.get_mut(&id)).into_iter().for_each(|one| one.1 = None);
        // No run here has enough requests open to crowd a port.
        let (crowded, scarce) = (false, census.is_scarce(listed(uses), counts, now));
        let input = Input::Request { request: id, origin, crowded, scarce, bytes };
        self.delivered.push(Delivery { from: caller, to: server, request: None, input });
    }

    pub(super) fn respond(&mut self, server: Node, request: RequestId, bytes: Bytes, last: bool) {
        let Some(call) = self.calls.open.get_mut(&request) else { return };
        let is_later = std::mem::replace(&mut call.has_responded, true);
        let len = bytes.len() + RESPONSE_FRAMING[usize::from(is_later)];
        call.unsent.push((len, Cargo::Response { request, bytes, last }));
        if !Shaper::holds(len) {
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
                |id: &_| self.calls.open.get(id).is_some_and(|one| !one.unsent.is_empty());
            match held.pop(is_wanted, &mut links.shaper, self.now) {
                Some(request) => self.write(request),
                None => return held.wakes_at(&links.shaper),
            }
        }
    }

    fn write(&mut self, request: RequestId) {
        if let Some(Call { connection, unsent, .. }) = self.calls.open.get_mut(&request)
            && let Some(back) = self.calls.connections[connection].back
        {
            std::mem::take(unsent).into_iter().for_each(|(len, cargo)| self.push(back, len, cargo));
        }
    }

    pub(super) fn take_response(&mut self, id: RequestId, bytes: Bytes, last: bool) {
        let Some(&Call { call, connection, .. }) = self.calls.open.get(&id) else { return };
        let now = self.now;
        let Connection { caller, server, heard, .. } = self.connection(connection);
        *heard = Some(now);
        let (from, to, input) = (*server, *caller, Input::Reply { call, bytes });
        self.delivered.push(Delivery { from, to, request: Some(id), input });
        if last {
            self.leave(id);
            self.tell_ended(to, id, call);
        }
    }

    /// Ends a call. Its connection stays if it is shared, and has been heard from meanwhile or is in use.
    pub(super) fn leave(&mut self, id: RequestId) {
        let Some(Call { connection, began, lingering, .. }) = self.calls.open.remove(&id) else {
            return;
        };
        self.change_calls(connection, |calls| calls.remove(&id));
        let Connection { server, calls, .. } = &self.calls.connections[&connection];
        let until = calls.is_empty().then(|| Awake(self.now) + lingering);
        self.ends[server.0].port.uses.entry(connection).and_modify(|one| one.1 = until);
        let Connection { session, calls, heard, waiting, .. } = self.connection(connection);
        waiting.iter_mut().for_each(|waiting| waiting.retain(|request| request.id != id));
        if calls.is_empty() && (session.is_none() || *heard < Some(began)) {
            self.close(connection);
        }
    }

    pub(super) fn end_session(&mut self, caller: Node, session: Session) {
        let own = self
            .calls
            .shared
            .range((caller, session, Node(0))..=(caller, session, Node(usize::MAX)));
        Vec::from_iter(own.map(|(_, id)| *id)).into_iter().for_each(|id| self.break_off(id));
    }

    /// Closes a connection, and tells its caller.
    pub(super) fn break_off(&mut self, id: ConnectionId) {
        let Some(caller) = self.calls.connections.get(&id).map(|one| one.caller) else { return };
        self.close(id)
            .into_iter()
            .for_each(|(request, call)| self.tell_ended(caller, request, call));
    }

    fn tell_ended(&mut self, caller: Node, id: RequestId, call: CallId) {
        let input = Input::Ended { call };
        self.delivered.push(Delivery { from: caller, to: caller, request: Some(id), input });
    }

    /// Forgets those of a node that has stopped.
    pub(super) fn drop_connections(&mut self, node: Node) {
        let all = self.calls.connections.iter();
        let own = all.filter(|(_, one)| one.caller == node || one.server == node);
        Vec::from_iter(own.map(|(id, _)| *id)).into_iter().for_each(|id| _ = self.close(id));
    }

    /// Gives the calls that it had.
    fn close(&mut self, id: ConnectionId) -> Vec<(RequestId, CallId)> {
        let Some(one) = self.calls.connections.remove(&id) else { return Vec::new() };
        let port = &mut self.end(one.server).port;
        port.uses.remove(&id);
        port.idle.remove(&(one.since, id));
        one.session
            .inspect(|session| _ = self.calls.shared.remove(&(one.caller, *session, one.server)));
        one.back.iter().chain([&one.out]).for_each(|flow| _ = self.flows.remove(flow));
        one.calls
            .into_iter()
            .filter_map(|id| Some((id, self.calls.open.remove(&id)?.call)))
            .collect()
    }
}
