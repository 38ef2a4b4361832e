//! The network of a world with limits. Bytes cross in segments, through the sender's line, half a
//! round trip and the receiver's line, as IP packets do in the lab.

mod calls;
mod links;
mod stream;

use std::collections::{BTreeMap, HashMap};

use lanternwire_machine::{Bytes, CallId, Duration, Input, NodeId, RequestId, Session};
use lanternwire_protocol::Params;
use lanternwire_transport::freight::Frame;
use lanternwire_transport::shaper::Held;
use lanternwire_transport::{patience, resending};

pub use self::calls::Request;
use self::calls::{Calls, ConnectionId, Port};
use self::links::Links;
use self::stream::{Next, Patience, Segment, State, Stream};
use crate::{Line, Node, Site};

/// What a driver puts before each message.
pub const FRAME_HEADER: usize = 8;

/// A call keeps the kernel's own waits, and is given up after about six tries to open it.
const CALL_PATIENCE: Patience =
    Patience { resending: Duration::from_secs(120), in_all: Duration::from_secs(63) };

/// What holds for every connection in a world.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The drivers take their bounds from these.
    pub params: Params,
    pub round_trip: Duration,
    /// Charged to both ends' lines, each way, for each new connection.
    pub connection_bytes: usize,
}

pub struct Wires {
    limits: Limits,
    bounds: lanternwire_transport::Limits,
    /// The descriptors that each server may have.
    pub descriptors: usize,
    now: Duration,
    /// By their times, and then in the order that they were set.
    events: BTreeMap<(Duration, u64), Event>,
    serial: u64,
    ends: Vec<End>,
    flows: HashMap<FlowId, Flow>,
    calls: Calls,
    delivered: Vec<Delivery>,
    /// The payload that each connection's ends have sent since this was last emptied, by its first call.
    pub carried: Vec<((Node, CallId), usize)>,
}

/// One node's place on the wires.
struct End {
    up: Line,
    down: Line,
    site: Site,
    port: Port,
    links: Links,
    held: Held<RequestId>,
    sent: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct FlowId(u64);

struct Flow {
    from: Node,
    to: Node,
    /// `None` on a server link.
    request: Option<ConnectionId>,
    stream: Stream<Cargo>,
    /// The earliest [`Event::Pump`] that is set.
    wakes_at: Option<Duration>,
}

enum Cargo {
    Link(Frame),
    /// Either end's half of a call's handshake.
    Hello,
    Request(Request),
    Response {
        request: RequestId,
        bytes: Bytes,
        last: bool,
    },
}

/// What a node asks of its driver.
pub enum Order {
    Send { from: (Node, NodeId), to: (Node, NodeId), bytes: Bytes },
    Expect { from: (Node, NodeId), to: (Node, NodeId), bytes: usize },
    Call(Request),
    Respond { server: Node, request: RequestId, bytes: Bytes, last: bool },
    HangUp(RequestId),
    EndSession(Node, Session),
}

/// An input that has come for a node.
pub struct Delivery {
    pub from: Node,
    pub to: Node,
    /// For a reply or an ending, the call that it belongs to.
    pub request: Option<RequestId>,
    pub input: Input,
}

enum Event {
    Order(Box<Order>),
    Ship(Node),
    Pump(FlowId),
    Reach(FlowId, Segment, Way),
    Pass(FlowId, Segment, Way),
    Acknowledge(FlowId, Segment),
}

/// Only the answer to an opening is charged on its way back.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    Out,
    Back,
}

impl End {
    fn new(bounds: &lanternwire_transport::Limits) -> Self {
        let (up, down, site, sent, port, held) = Default::default();
        Self { up, down, site, sent, port, held, links: Links::new(bounds) }
    }
}

impl Wires {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            bounds: lanternwire_transport::Limits::new(&limits.params),
            descriptors: 20_000,
            now: Duration::ZERO,
            events: BTreeMap::new(),
            serial: 0,
            ends: Vec::new(),
            flows: HashMap::new(),
            calls: Calls::default(),
            delivered: Vec::new(),
            carried: Vec::new(),
        }
    }

    pub fn set_line(&mut self, node: Node, line: Line) {
        let end = self.end(node);
        (end.up, end.down) = (line, line.reversed());
    }

    pub fn set_site(&mut self, node: Node, site: Site) {
        self.end(node).site = site;
    }

    fn trip(&mut self, one: Node, other: Node) -> Duration {
        self.end(one.max(other));
        self.limits.round_trip.max(self.ends[one.0].site.round_trip(&self.ends[other.0].site))
    }

    pub fn set_mates(&mut self, node: Node, mates: Vec<NodeId>) {
        self.end(node).links.mates = mates.into_iter().collect();
    }

    /// The nodes that have reserved this one, each with its round trip.
    pub fn mates_of(&mut self, (node, id): (Node, NodeId)) -> Vec<(Node, Duration)> {
        let mates = (0..self.ends.len()).filter(|at| self.ends[*at].links.mates.contains(&id));
        Vec::from_iter(mates).into_iter().map(|at| (Node(at), self.trip(Node(at), node))).collect()
    }

    /// The payload that a node has sent since this was last asked.
    pub fn take_sent(&mut self, node: Node) -> u64 {
        std::mem::take(&mut self.end(node).sent)
    }

    pub fn take_dropped(&mut self, node: Node) -> u64 {
        let End { up, down, .. } = self.end(node);
        up.take_dropped() + down.take_dropped()
    }

    pub fn order(&mut self, at: Duration, order: Order) {
        self.set(at, Event::Order(Box::new(order)));
    }

    pub fn next_event(&self) -> Option<Duration> {
        self.events.first_key_value().map(|((at, _), _)| *at)
    }

    /// Returns what has arrived by `end`.
    pub fn run_to(&mut self, end: Duration) -> Vec<Delivery> {
        while let Some(first) = self.events.first_entry().filter(|first| first.key().0 <= end) {
            let ((at, _), event) = first.remove_entry();
            self.now = at;
            self.happen(event);
        }
        std::mem::take(&mut self.delivered)
    }

    /// Closes every connection of a node that has stopped.
    pub fn unplug(&mut self, node: Node) {
        let End { up, down, sent, .. } = *self.end(node);
        let site = std::mem::take(&mut self.end(node).site);
        self.ends[node.0] = End { up, down, site, sent, ..End::new(&self.bounds) };
        self.flows.retain(|_, flow| flow.from != node && flow.to != node);
        self.ends.iter_mut().for_each(|end| end.links.forget(node));
        self.drop_connections(node);
        self.events.retain(|_, event| match event {
            Event::Order(order) => match &**order {
                Order::Send { from, to, .. } | Order::Expect { from, to, .. } => {
                    from.0 != node && to.0 != node
                }
                Order::Call(request) => request.caller != node && request.server != node,
                _ => true,
            },
            _ => true,
        });
    }

    fn end(&mut self, node: Node) -> &mut End {
        self.ends.resize_with(self.ends.len().max(node.0 + 1), || End::new(&self.bounds));
        &mut self.ends[node.0]
    }

    fn set(&mut self, at: Duration, event: Event) {
        self.serial += 1;
        self.events.insert((at.max(self.now), self.serial), event);
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Order(order) => match *order {
                Order::Send { from, to, bytes } => self.send(from, to, bytes),
                Order::Expect { from, to, bytes } => self.expect(from, to, bytes),
                Order::Call(request) => self.call(request),
                Order::Respond { server, request, bytes, last } => {
                    self.respond(server, request, bytes, last);
                }
                Order::HangUp(request) => self.leave(request),
                Order::EndSession(caller, session) => self.end_session(caller, session),
            },
            Event::Ship(node) => self.ship(node),
            Event::Pump(id) => {
                let now = self.now;
                let flow = self.flows.get_mut(&id);
                if flow.is_some_and(|flow| flow.wakes_at.take_if(|at| *at <= now).is_some()) {
                    self.pump(id);
                }
            }
            Event::Reach(id, segment, way) => self.reach(id, segment, way),
            Event::Pass(id, segment, way) => self.pass(id, segment, way),
            Event::Acknowledge(id, segment) => self.acknowledge(id, segment),
        }
    }

    fn open(&mut self, from: Node, to: Node, request: Option<RequestId>, state: State) -> FlowId {
        self.serial += 1;
        let round = self.limits.params.round();
        let patience = match request {
            Some(_) => CALL_PATIENCE,
            None => Patience { resending: resending(round), in_all: patience(round) },
        };
        let (id, stream) = (FlowId(self.serial), Stream::new(state, self.trip(from, to), patience));
        self.flows.insert(id, Flow { from, to, request, stream, wakes_at: None });
        id
    }

    fn push(&mut self, id: FlowId, len: usize, cargo: Cargo) {
        self.queue(id, len, cargo);
        self.pump(id);
    }

    fn queue(&mut self, id: FlowId, len: usize, cargo: Cargo) {
        let Some(flow) = self.flows.get_mut(&id) else { return };
        // A call's framing is in its lengths already.
        let len = len + if flow.request.is_none() { FRAME_HEADER } else { 0 };
        flow.stream.push(len, cargo);
        self.carried.extend(flow.request.and_then(|id| Some((self.calls.opener(id)?, len))));
        let from = flow.from;
        self.end(from).sent += len as u64;
    }

    fn pump(&mut self, id: FlowId) {
        while let Some(flow) = self.flows.get_mut(&id) {
            match flow.stream.next(self.now) {
                Next::Send(segment) => self.launch(id, segment, Way::Out),
                Next::Wait(until) => return self.pump_at(id, until),
                Next::Nothing => return,
                Next::GiveUp => {
                    let Flow { from, to, request, .. } = *flow;
                    return match request {
                        Some(request) => self.break_off(request),
                        None => self.break_link(from, to),
                    };
                }
            }
        }
    }

    fn pump_at(&mut self, id: FlowId, at: Duration) {
        let flow = self.flows.get_mut(&id);
        if let Some(flow) = flow.filter(|flow| flow.wakes_at.is_none_or(|set| at < set)) {
            flow.wakes_at = Some(at);
            self.set(at, Event::Pump(id));
        }
    }

    /// A segment's sender and receiver, and what it costs their lines.
    fn route(&self, id: FlowId, segment: Segment, way: Way) -> Option<(Node, Node, usize)> {
        let Flow { from, to, .. } = *self.flows.get(&id)?;
        let opening = usize::from(segment.opens()) * self.limits.connection_bytes;
        let (from, to) = if way == Way::Out { (from, to) } else { (to, from) };
        Some((from, to, segment.wire_bytes() + opening))
    }

    fn launch(&mut self, id: FlowId, segment: Segment, way: Way) {
        let (Some((from, to, bytes)), now) = (self.route(id, segment, way), self.now) else {
            return;
        };
        match self.end(from).up.carry(now, bytes) {
            Some(left) => {
                let reaches = left + self.trip(from, to) / 2;
                self.set(reaches, Event::Reach(id, segment, way))
            }
            None => self.lose(id, segment),
        }
    }

    fn reach(&mut self, id: FlowId, segment: Segment, way: Way) {
        let (Some((_, to, bytes)), now) = (self.route(id, segment, way), self.now) else { return };
        match self.end(to).down.carry(now, bytes) {
            Some(passed) if passed == now => self.pass(id, segment, way),
            Some(passed) => self.set(passed, Event::Pass(id, segment, way)),
            None => self.lose(id, segment),
        }
    }

    fn lose(&mut self, id: FlowId, segment: Segment) {
        let Some(Flow { stream, .. }) = self.flows.get_mut(&id) else { return };
        stream.lose(segment);
        stream.timer().into_iter().for_each(|at| self.pump_at(id, at));
    }

    fn pass(&mut self, id: FlowId, segment: Segment, way: Way) {
        match way {
            Way::Back => return self.acknowledge(id, segment),
            Way::Out if segment.opens() => return self.launch(id, segment, Way::Back),
            Way::Out => {}
        }
        let Some(flow) = self.flows.get_mut(&id) else { return };
        let (from, to, request) = (flow.from, flow.to, flow.request);
        for cargo in flow.stream.receive(segment) {
            match cargo {
                Cargo::Link(frame) => self.take_frame(from, to, frame),
                Cargo::Request(request) => self.take_request(request),
                Cargo::Hello => self.take_hello(request.expect("only calls have handshakes")),
                Cargo::Response { request, bytes, last } => {
                    self.take_response(request, bytes, last)
                }
            }
        }
        let back = self.now + self.trip(from, to) / 2;
        self.set(back, Event::Acknowledge(id, segment));
    }

    fn acknowledge(&mut self, id: FlowId, segment: Segment) {
        if let Some(flow) = self.flows.get_mut(&id) {
            flow.stream.acknowledge(segment, self.now);
            let opened = (segment.opens() && flow.request.is_none()).then_some(flow.from);
            self.pump(id);
            opened.into_iter().for_each(|node| self.ship(node));
        }
    }
}
