//! Server links, with the driver's own pieces and shaper.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Awake, Bytes, Duration, Input, NodeId};
use lanternwire_protocol::bulk;
use lanternwire_transport::Limits;
use lanternwire_transport::freight::{Frame, Incoming, Outgoing, SIDES};
use lanternwire_transport::shaper::{Release, Sender, Shaper};

use super::stream::State;
use super::{Cargo, Delivery, Event, FRAME_HEADER, FlowId, Wires};
use crate::Node;

/// What the frames hold that place a piece or acknowledge one, a probe, and an echo.
const MARK: usize = 24;
const PROBE: usize = 8;
const ECHO: usize = 16;

/// A driver sleeps for whole milliseconds.
const TICK: Duration = Duration::from_millis(1);

/// One node's links.
pub struct Links {
    pub shaper: Shaper,
    pub mates: BTreeSet<NodeId>,
    to: BTreeMap<Node, Link>,
    /// The earliest [`Event::Ship`] that is set.
    wakes_at: Option<Duration>,
}

/// One direction of a link, with both its ends.
struct Link {
    /// The sender's and the receiver's.
    ids: (NodeId, NodeId),
    main: FlowId,
    sides: Vec<FlowId>,
    is_greeted: bool,
    outgoing: Outgoing,
    incoming: Incoming,
}

impl Links {
    pub fn new(bounds: &Limits) -> Self {
        let (mates, to, wakes_at) = Default::default();
        Self { shaper: Shaper::new(0, bounds), mates, to, wakes_at }
    }

    pub fn forget(&mut self, node: Node) {
        self.to.remove(&node);
    }
}

impl Wires {
    fn link(&mut self, from: (Node, NodeId), to: (Node, NodeId)) -> &mut Link {
        if !self.end(from.0).links.to.contains_key(&to.0) {
            let main = self.open(from.0, to.0, None, State::New);
            let (sides, is_greeted, outgoing, incoming) = Default::default();
            let link = Link { ids: (from.1, to.1), main, sides, is_greeted, outgoing, incoming };
            self.end(from.0).links.to.insert(to.0, link);
            self.pump(main);
        }
        self.end(from.0).links.to.get_mut(&to.0).expect("it is there by now")
    }

    pub(super) fn send(&mut self, from: (Node, NodeId), to: (Node, NodeId), bytes: Bytes) {
        let (now, round, limit) =
            (Awake(self.now), self.limits.params.round(), self.bounds.message);
        // A connection has two directions, which open together.
        self.link(to, from);
        let main = self.link(from, to).main;
        let unsent = self.flows[&main].stream.backlog();
        let outgoing = &mut self.link(from, to).outgoing;
        if outgoing.is_stuck(now, round) {
            outgoing.keep(0);
        }
        if bytes.len() > limit {
            return;
        }
        if !bulk::is_long(&bytes) {
            outgoing.push_short(bytes, unsent, limit, now);
        } else if outgoing.twin(&bytes).is_none() && outgoing.has_room(&bytes, limit) {
            outgoing.push_long(bytes, now);
        }
        self.ship(from.0);
    }

    pub(super) fn expect(&mut self, from: (Node, NodeId), to: (Node, NodeId), bytes: usize) {
        let now = Awake(self.now);
        let link = self.link(from, to);
        if link.sides.is_empty() {
            link.outgoing.expect(bytes, now);
            self.ship(from.0);
        }
    }

    pub fn full_for(&mut self, node: Node) -> Duration {
        let now = self.now;
        self.end(node).links.shaper.full_for(now)
    }

    /// Sends what a node's shaper allows, and wakes when it will allow more.
    pub(super) fn ship(&mut self, from: Node) {
        let (now, blank) = (self.now, Links::new(&self.bounds));
        let mut links = std::mem::replace(&mut self.end(from).links, blank);
        let (mut senders, mut flows) = (Vec::new(), BTreeMap::new());
        for (to, link) in &mut links.to {
            if link.is_greeted && link.outgoing.is_empty() || !self.is_open(link.main) {
                continue;
            }
            if !std::mem::replace(&mut link.is_greeted, true) {
                let probe = links.shaper.greet(&mut link.outgoing, now);
                self.push_frame(link.main, Frame::Probe(probe));
            }
            if link.sides.is_empty() && link.outgoing.wants_sides() {
                link.sides = (0..SIDES).map(|_| self.open(from, *to, None, State::New)).collect();
                link.sides.iter().for_each(|side| self.pump(*side));
            }
            let sides = Vec::from_iter(link.sides.iter().copied().filter(|id| self.is_open(*id)));
            let (peer, outgoing) = (link.ids.1, &mut link.outgoing);
            let open = Some(sides.len()).filter(|open| *open > 0 || link.sides.is_empty());
            senders.push(Sender {
                peer,
                outgoing,
                sides: open,
                is_mate: links.mates.contains(&peer),
            });
            flows.insert(peer, (link.main, sides));
        }
        let released = links.shaper.release(&mut senders, now);
        self.end(from).links = links;
        for Release { peer, side, frame, probe } in released {
            let (main, sides) = &flows[&peer];
            let flow = side.map_or(*main, |side| sides[side]);
            self.queue_frame(flow, frame);
            probe.into_iter().for_each(|probe| self.queue_frame(flow, Frame::Probe(probe)));
            self.pump(flow);
        }
        let wakes = [self.end(from).links.shaper.wakes_at(), self.answer(from)];
        let set = &mut self.end(from).links.wakes_at;
        if let Some(at) = wakes.into_iter().flatten().min().map(|at| at.max(now + TICK))
            && set.is_none_or(|set| set <= now || at < set)
        {
            *set = Some(at);
            self.set(at, Event::Ship(from));
        }
    }

    fn is_open(&self, id: FlowId) -> bool {
        self.flows.get(&id).is_some_and(|flow| flow.stream.is_open())
    }

    fn queue_frame(&mut self, flow: FlowId, frame: Frame) {
        let len = match &frame {
            Frame::Short(bytes) | Frame::Padding(bytes) => bytes.len(),
            Frame::Numbered(number, bytes) => FRAME_HEADER + size_of_val(number) + bytes.len(),
            Frame::Piece(_, piece) => MARK + piece.len(),
            Frame::Got(_) => MARK,
            Frame::Probe(_) => PROBE,
            Frame::Echo(_) => ECHO,
        };
        self.queue(flow, len, Cargo::Link(frame));
    }

    fn push_frame(&mut self, flow: FlowId, frame: Frame) {
        self.queue_frame(flow, frame);
        self.pump(flow);
    }

    pub(super) fn take_frame(&mut self, from: Node, to: Node, frame: Frame) {
        let (now, round, limit) =
            (Awake(self.now), self.limits.params.round(), self.bounds.message);
        let Some(link) = self.end(from).links.to.get_mut(&to) else { return };
        let ((peer, own), mut inputs, mut reply) = (link.ids, Vec::new(), None);
        match frame {
            Frame::Short(bytes) => inputs.push(Input::Peer { from: peer, bytes }),
            Frame::Numbered(number, bytes) => {
                let is_new = link.incoming.is_new(number);
                inputs.extend(is_new.then_some(Input::Peer { from: peer, bytes }));
            }
            Frame::Piece(mark, piece) => {
                let taken =
                    link.incoming.receive(peer, (mark, piece), limit, now, round, &mut inputs);
                taken.expect("the shipped sender keeps the rules");
                reply = link.incoming.take_owed().map(Frame::Got);
            }
            Frame::Padding(_) => {}
            Frame::Probe(probe) => reply = Some(Frame::Echo(probe.echo(now.0))),
            Frame::Got(mark) => {
                let heads = self.link((to, own), (from, peer)).outgoing.got(mark, now, round);
                let underway =
                    |(head, is_whole)| Input::Underway { peer, leaving: true, is_whole, head };
                inputs.extend(heads.into_iter().map(underway));
                self.ship(to);
            }
            Frame::Echo(echo) => {
                let Links { shaper, to: links, mates, .. } = &mut self.end(to).links;
                let Some(link) = links.get_mut(&from) else { return };
                shaper.echoed(peer, &mut link.outgoing, echo, now.0);
                let rate = link.outgoing.take_rate().filter(|_| mates.contains(&peer));
                inputs.extend(rate.map(|bytes_a_second| Input::Rate { peer, bytes_a_second }));
                if !link.outgoing.is_empty() {
                    self.ship(to);
                }
            }
        }
        if let Some(reply) = reply {
            let back = self.link((to, own), (from, peer)).main;
            self.push_frame(back, reply);
        }
        let delivery = |input| Delivery { from, to, request: None, input };
        self.delivered.extend(inputs.into_iter().map(delivery));
    }

    /// Dials again. Long messages start over, and the short ones that were on their way are lost.
    pub(super) fn break_link(&mut self, from: Node, to: Node) {
        for (from, to) in [(from, to), (to, from)] {
            let main = self.open(from, to, None, State::New);
            let Some(link) = self.ends[from.0].links.to.get_mut(&to) else {
                self.flows.remove(&main);
                continue;
            };
            let old = std::mem::replace(&mut link.main, main);
            link.sides.drain(..).chain([old]).for_each(|id| _ = self.flows.remove(&id));
            link.is_greeted = false;
            link.outgoing.start_over();
            self.pump_at(main, self.now);
        }
    }
}
