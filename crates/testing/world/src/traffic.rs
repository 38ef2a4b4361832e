//! Server links and public calls. Between two nodes, what arrives does so in order, but a call that
//! a test delays holds up no other call.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use lanternwire_machine::{
    Action, Address, Bytes, CallId, Connection, Duration, Input, NodeId, Origin, RequestId,
    Session, Site,
};
use rand::Rng as _;
use rustc_hash::FxHashMap;

use crate::wires::{Delivery, FRAME_HEADER, Order, Request};
use crate::{Node, Place, World};

/// A message this long shows its sender that a line has no limit, as a burst shows a driver its rate.
const TELLING_BYTES: usize = 1 << 20;

/// How long a driver waits for a link on which it is not admitted, before it dials again.
const STRANGERS_WAIT: Duration = Duration::from_secs(5);

/// A message that is about to leave, as a watcher sees it.
pub struct Passing<'a> {
    pub at: Duration,
    pub from: Node,
    pub to: Node,
    pub via: Via,
    pub bytes: &'a Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Via {
    /// A server link.
    Link,
    /// A request and its responses carry one number.
    Request(RequestId),
    Response(RequestId),
}

/// What a watcher decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Pass,
    Lose,
    /// Also holds up what follows it between the same two nodes.
    Delay(Duration),
}

type Watcher = Box<dyn FnMut(&Passing) -> Fate>;

pub struct Traffic {
    by_id: FxHashMap<NodeId, Node>,
    by_address: BTreeMap<Address, Node>,
    delay: RangeInclusive<Duration>,
    watcher: Option<Watcher>,
    last_arrival: FxHashMap<(Node, Node), Duration>,
    /// Until when a test has held up what a node sends on one call.
    held_until: FxHashMap<(Node, RequestId), Duration>,
    /// The open calls, from the server's side and from the caller's.
    requests: BTreeMap<RequestId, Call>,
    pub calls: BTreeMap<(Node, CallId), RequestId>,
    sessions: BTreeSet<(Node, Session, RequestId)>,
    next_request: u64,
    /// When each node last showed another its credential, and in which life of that one's.
    introduced: FxHashMap<(Node, Node), (Duration, u64)>,
}

#[derive(Clone, Copy)]
struct Call {
    caller: Node,
    call: CallId,
    server: Option<Node>,
    session: Option<Session>,
}

/// An input on its way.
pub struct Arrival {
    from: Node,
    /// The sender's life and the receiver's, when it was sent.
    lives: (u64, u64),
    /// For a reply or an ending, the call that it belongs to.
    request: Option<RequestId>,
    pub input: Input,
}

impl Arrival {
    /// Whether a process takes it, given whom that admits and which request each open call is.
    pub fn is_wanted(
        &self,
        admitted: &FxHashMap<NodeId, bool>,
        request_of: impl FnOnce(CallId) -> Option<RequestId>,
    ) -> bool {
        match self.input {
            Input::Peer { from, .. }
            | Input::Piece { from, .. }
            | Input::Rate { peer: from, .. }
            | Input::Gone(from)
            | Input::Underway { peer: from, .. } => admitted.contains_key(&from),
            Input::Request { .. } | Input::Credential { .. } | Input::Done(_) => true,
            Input::Reply { call, .. } | Input::Ended { call } => request_of(call) == self.request,
        }
    }
}

impl Traffic {
    pub fn new() -> Self {
        Self {
            by_id: FxHashMap::default(),
            by_address: BTreeMap::new(),
            delay: Duration::from_millis(1)..=Duration::from_millis(5),
            watcher: None,
            last_arrival: FxHashMap::default(),
            held_until: FxHashMap::default(),
            requests: BTreeMap::new(),
            calls: BTreeMap::new(),
            sessions: BTreeSet::new(),
            next_request: 0,
            introduced: FxHashMap::default(),
        }
    }

    pub fn register(&mut self, node: Node, place: &Place) {
        self.by_id.extend(place.id.map(|id| (id, node)));
        self.by_address.extend(place.public.clone().map(|address| (address, node)));
    }

    pub fn rename(&mut self, node: Node, id: NodeId) {
        self.by_id.retain(|_, holder| *holder != node);
        self.by_id.insert(id, node);
    }

    fn forget(&mut self, request: RequestId) -> Option<Call> {
        let call = self.requests.remove(&request)?;
        call.session.inspect(|session| _ = self.sessions.remove(&(call.caller, *session, request)));
        Some(call)
    }

    pub fn least_delay(&self) -> Duration {
        *self.delay.start()
    }

    pub fn node_of(&self, id: NodeId) -> Option<Node> {
        self.by_id.get(&id).copied()
    }
}

impl World {
    /// Sets the range from which each message's delay is drawn.
    pub fn set_delay(&mut self, delay: RangeInclusive<Duration>) {
        self.traffic.delay = delay;
    }

    /// Shows every message to `watcher` as it leaves its sender, in place of any earlier watcher.
    pub fn watch(&mut self, watcher: impl FnMut(&Passing) -> Fate + 'static) {
        self.traffic.watcher = Some(Box::new(watcher));
    }

    /// The calls that a node has made and that have not ended.
    pub fn open_calls(&self, node: impl Into<Node>) -> usize {
        let node = node.into();
        self.traffic.calls.keys().filter(|(caller, _)| *caller == node).count()
    }

    pub(crate) fn perform_all(&mut self, node: Node, mut actions: Vec<Action>) {
        if let Some(process) = &mut self.servers[node.0].process {
            process.workers.take_jobs(&mut actions, self.now);
            process.workers.wake().into_iter().for_each(|at| self.wake(node, at));
        }
        self.perform_traffic(node, actions);
    }

    /// Performs actions from which the jobs have been taken.
    pub(crate) fn perform_traffic(&mut self, node: Node, actions: Vec<Action>) {
        for action in actions {
            if self.servers[node.0].has_blown() {
                break;
            }
            self.servers[node.0].steps += 1;
            self.perform(node, action);
        }
        if self.servers[node.0].has_blown() {
            self.crash(node);
        }
    }

    fn perform(&mut self, node: Node, action: Action) {
        match action {
            Action::Job(_) => unreachable!("its workers have taken it"),
            Action::Admit(peers) => {
                let process = self.servers[node.0].process.as_mut().expect("it has just acted");
                process.admitted = peers.iter().map(|p| (p.id, p.address.is_some())).collect();
            }
            Action::Send { to, bytes } => self.send(node, to, bytes),
            Action::Call { call, to, connection, bytes } => {
                self.call(node, call, (&to, connection), bytes)
            }
            Action::Probe { call, to } => self.probe(node, call, &to),
            Action::Respond { request, bytes, last } => self.respond(node, request, bytes, last),
            Action::Expect { to, bytes } => {
                let peer = self.node_of(to).filter(|peer| self.is_up(*peer));
                if let (Some(from), Some(peer)) = (self.server(node).id, peer) {
                    let (from, to) = ((node, from), (peer, to));
                    self.order(node, Duration::ZERO, Order::Expect { from, to, bytes });
                }
            }
            // No scenario with lines changes its least line or its largest batch.
            Action::LeastLine(_) | Action::LargestBatch(_) => {}
            Action::Reserve(peers) => match &mut self.wires {
                Some(wires) => wires.set_mates(node, peers),
                None => {
                    self.servers[node.0].process.as_mut().expect("it has just acted").mates = peers;
                }
            },
            Action::Identify(identity) => {
                if self.server(node).id != Some(identity.id()) {
                    self.perform(node, Action::Admit(Vec::new()));
                    self.traffic.introduced.retain(|(from, _), _| *from != node);
                }
                self.set_id(node, identity.id());
            }
            Action::Credential(bytes) => {
                self.servers[node.0].process.as_mut().expect("it has just acted").credential =
                    Some(bytes);
            }
            Action::EndSession(session) => self.end_session(node, session),
            Action::HangUp(call) => {
                if let Some(request) = self.traffic.calls.remove(&(node, call)) {
                    self.traffic.forget(request);
                    self.order(node, Duration::ZERO, Order::HangUp(request));
                }
            }
        }
    }

    fn send(&mut self, node: Node, to: NodeId, bytes: Bytes) {
        let server = self.server(node);
        let (Some(from), Some(peer), Some(up)) = (server.id, self.node_of(to), &server.process)
        else {
            return;
        };
        let shows_rate = bytes.len() >= TELLING_BYTES && up.mates.contains(&to);
        let dialled_in = || up.dialled.contains(&(to, self.server(peer).life));
        if up.admitted.get(&to).is_some_and(|has_address| *has_address || dialled_in())
            && let Some(extra) = self.ask_watcher(node, peer, Via::Link, &bytes)
        {
            let extra = extra + self.introduce((node, from), peer);
            match self.wires {
                Some(_) if !self.is_up(peer) => {}
                Some(_) => self.order(
                    node,
                    extra,
                    Order::Send { from: (node, from), to: (peer, to), bytes },
                ),
                None => {
                    self.post(node, peer, extra, None, Input::Peer { from, bytes });
                    if shows_rate && self.is_up(peer) {
                        let rate = Input::Rate { peer: to, bytes_a_second: u64::MAX };
                        self.post(peer, node, extra, None, rate);
                    }
                }
            }
        }
    }

    /// Shows a node's credential to a peer that does not admit it. Gives the time for which that holds up
    /// what follows.
    fn introduce(&mut self, (node, id): (Node, NodeId), peer: Node) -> Duration {
        let credential = self.server(node).process.as_ref().and_then(|up| up.credential.clone());
        let is_stranger =
            self.server(peer).process.as_ref().is_some_and(|up| !up.admitted.contains_key(&id));
        let Some(bytes) = credential.filter(|_| is_stranger) else { return Duration::ZERO };
        let (life, last) = (self.server(peer).life, self.traffic.introduced.get(&(node, peer)));
        if last.is_none_or(|(at, then)| *then != life || self.now - *at >= STRANGERS_WAIT) {
            self.traffic.introduced.insert((node, peer), (self.now, life));
            self.post(node, peer, Duration::ZERO, None, Input::Credential { from: id, bytes });
        }
        (*self.traffic.delay.end() + self.tick) * 2
    }

    fn open_call(
        &mut self,
        caller: Node,
        call: CallId,
        to: &Address,
        session: Option<Session>,
    ) -> (RequestId, Option<Node>) {
        let request = RequestId(self.traffic.next_request);
        self.traffic.next_request += 1;
        let server = self.traffic.by_address.get(to).copied();
        self.traffic.calls.insert((caller, call), request);
        self.traffic.requests.insert(request, Call { caller, call, server, session });
        self.traffic.sessions.extend(session.map(|session| (caller, session, request)));
        (request, server.filter(|server| self.is_up(*server)))
    }

    fn call(
        &mut self,
        caller: Node,
        call: CallId,
        (to, connection): (&Site, Connection),
        bytes: Bytes,
    ) {
        let session =
            if let Connection::Shared(session) = connection { Some(session) } else { None };
        let (id, server) = self.open_call(caller, call, &to.address, session);
        let key = to.key.filter(|_| connection != Connection::Unpinned);
        let Some(server) = server.filter(|server| key.is_none() || self.server(*server).id == key)
        else {
            return self.end_call(id);
        };
        let Some(extra) = self.ask_watcher(caller, server, Via::Request(id), &bytes) else {
            return;
        };
        let origin = match (self.server(caller).is_crowd, session) {
            (false, _) => caller.origin(),
            (true, Some(Session(session))) => Origin((caller.0 as u64 + 1) << 48 ^ session),
            (true, None) => Origin(!id.0),
        };
        if self.wires.is_some() {
            let request = Request { id, call, caller, session, origin, server, bytes };
            return self.order(caller, extra, Order::Call(request));
        }
        self.post(
            caller,
            server,
            extra,
            None,
            Input::Request { request: id, origin, crowded: false, scarce: false, bytes },
        );
    }

    /// A handshake takes the longest delay each way, and holds up nothing else.
    fn probe(&mut self, caller: Node, call: CallId, to: &Address) {
        let (id, server) = self.open_call(caller, call, to, None);
        let Some(server) = server else { return self.end_call(id) };
        if self.server(server).hidden_until <= self.now {
            let at = self.tick_after(self.now + *self.traffic.delay.end() * 2);
            let lives = (self.server(server).life, self.server(caller).life);
            for input in [Input::Reply { call, bytes: Bytes::new() }, Input::Ended { call }] {
                let arrival = Arrival { from: server, lives, request: Some(id), input };
                self.due.entry(at).or_default().push((caller, Some(arrival)));
            }
        }
    }

    fn end_session(&mut self, caller: Node, session: Session) {
        if self.wires.is_some() {
            return self.order(caller, Duration::ZERO, Order::EndSession(caller, session));
        }
        let all = (caller, session, RequestId(0))..=(caller, session, RequestId(u64::MAX));
        let own = Vec::from_iter(self.traffic.sessions.range(all).map(|(.., id)| *id));
        own.into_iter().for_each(|id| self.end_call(id));
    }

    fn respond(&mut self, server: Node, request: RequestId, bytes: Bytes, last: bool) {
        let open = self.traffic.requests.get(&request).filter(|c| c.server == Some(server));
        let Some(&Call { caller, call, .. }) = open else { return };
        let Some(extra) = self.ask_watcher(server, caller, Via::Response(request), &bytes) else {
            return;
        };
        if self.wires.is_some() {
            return self.order(server, extra, Order::Respond { server, request, bytes, last });
        }
        self.post(server, caller, extra, Some(request), Input::Reply { call, bytes });
        if last {
            self.end_call(request);
        }
    }

    /// Hands an order to the wires, if there are any, for when its node has finished its work.
    fn order(&mut self, node: Node, extra: Duration, order: Order) {
        let busy_until = self.server(node).process.as_ref().map(|up| up.busy_until);
        if let Some(wires) = &mut self.wires {
            wires.order(busy_until.unwrap_or_default().max(self.now) + extra, order);
        }
    }

    /// What the wires have brought by now.
    pub(crate) fn take_deliveries(&mut self) -> Vec<(Node, Option<Arrival>)> {
        let delivered = self.wires.as_mut().map(|wires| wires.run_to(self.now));
        let carried = self.wires.as_mut().map(|wires| std::mem::take(&mut wires.carried));
        carried.into_iter().flatten().for_each(|(call, bytes)| self.tell_carried(call, bytes));
        let arrival = |Delivery { from, to, request, input }| {
            let lives = (self.server(from).life, self.server(to).life);
            (to, Some(Arrival { from, lives, request, input }))
        };
        delivered.into_iter().flatten().map(arrival).collect()
    }

    fn tell_carried(&mut self, (caller, call): (Node, CallId), bytes: usize) {
        if let Some(process) = &mut self.servers[caller.0].process {
            process.machine.carried(call, bytes as u64);
        }
    }

    fn end_call(&mut self, request: RequestId) {
        if let Some(Call { caller, call, server, .. }) = self.traffic.forget(request) {
            let from = server.unwrap_or(caller);
            self.post(from, caller, Duration::ZERO, Some(request), Input::Ended { call });
        }
    }

    /// Forgets the calls that a stopped node made, and ends those that it was serving.
    pub(crate) fn drop_calls(&mut self, node: Node) {
        self.traffic.calls.retain(|(caller, _), _| *caller != node);
        self.traffic.requests.retain(|_, call| call.caller != node);
        self.traffic.sessions.retain(|(caller, ..)| *caller != node);
        self.traffic.introduced.retain(|(from, _), _| *from != node);
        let served = self.traffic.requests.iter().filter(|(_, call)| call.server == Some(node));
        let served: Vec<RequestId> = served.map(|(request, _)| *request).collect();
        served.into_iter().for_each(|request| self.end_call(request));
    }

    /// Tells those that have reserved a node that its process has ended, once they have dialled it again.
    /// Only a world with limits has connections to close.
    pub(crate) fn close_links(&mut self, node: Node) {
        let (Some(id), Some(wires)) = (self.server(node).id, &mut self.wires) else { return };
        for (mate, dialling) in wires.mates_of((node, id)) {
            self.post(node, mate, dialling, None, Input::Gone(id));
        }
    }

    /// The extra delay, or `None` if the message is lost.
    fn ask_watcher(&mut self, from: Node, to: Node, via: Via, bytes: &Bytes) -> Option<Duration> {
        let passing = Passing { at: self.now, from, to, via, bytes };
        match self.traffic.watcher.as_mut().map_or(Fate::Pass, |watcher| watcher(&passing)) {
            Fate::Pass => Some(Duration::ZERO),
            Fate::Delay(extra) => Some(extra),
            Fate::Lose => None,
        }
    }

    fn post(
        &mut self,
        from: Node,
        to: Node,
        extra: Duration,
        request: Option<RequestId>,
        input: Input,
    ) {
        let asked = if let Input::Request { request, .. } = input { Some(request) } else { None };
        if let Input::Peer { bytes, .. }
        | Input::Request { bytes, .. }
        | Input::Reply { bytes, .. } = &input
        {
            self.servers[from.0].used.bytes_sent += (FRAME_HEADER + bytes.len()) as u64;
            if let Some(one) = request.or(asked).and_then(|id| self.traffic.requests.get(&id)) {
                self.tell_carried((one.caller, one.call), FRAME_HEADER + bytes.len());
            }
        }
        if self.server(from).side != self.server(to).side {
            return;
        }
        let delay = self.rng.random_range(self.traffic.delay.clone());
        let mut at = self.tick_after(self.now + delay + extra);
        let Traffic { last_arrival, held_until, .. } = &mut self.traffic;
        let call = request.or(asked).map(|request| (from, request));
        let last = match call.filter(|call| !extra.is_zero() || held_until.contains_key(call)) {
            Some(call) => {
                at = at.max(last_arrival.get(&(from, to)).copied().unwrap_or_default());
                held_until.entry(call).or_default()
            }
            None => last_arrival.entry((from, to)).or_default(),
        };
        *last = at.max(*last);
        let at = *last;
        let lives = (self.servers[from.0].life, self.servers[to.0].life);
        let arrival = Arrival { from, lives, request, input };
        self.due.entry(at).or_default().push((to, Some(arrival)));
    }

    /// Whether an arrival gets through to the process that it was sent to.
    pub(crate) fn reaches(&self, node: Node, arrival: &Arrival) -> bool {
        let server = self.server(node);
        self.server(arrival.from).side == server.side && server.life == arrival.lives.1
    }

    /// Queues an input for its node, if that still takes it.
    pub(crate) fn arrive(&mut self, node: Node, arrival: Arrival) -> bool {
        let (reaches, calls) = (self.reaches(node, &arrival), &mut self.traffic.calls);
        let process = self.servers[node.0].process.as_mut().filter(|up| {
            reaches && arrival.is_wanted(&up.admitted, |call| calls.get(&(node, call)).copied())
        });
        let Some(process) = process else { return false };
        match arrival.input {
            Input::Peer { from, .. } => _ = process.dialled.insert((from, arrival.lives.0)),
            Input::Ended { call } => {
                calls.remove(&(node, call));
                arrival.request.and_then(|request| self.traffic.forget(request));
            }
            _ => {}
        }
        process.inputs.push(arrival.input);
        true
    }
}
