//! Server links: short messages on one stream, and long ones in the driver's own pieces.

use lanternwire_machine::{Awake, Bytes, Input, NodeId};
use lanternwire_protocol::bulk;
use lanternwire_transport::freight::{Frame, Incoming, Outgoing, SIDES};

use super::stream::State;
use super::{Cargo, Delivery, FlowId, Wires};
use crate::Node;

/// What the frames that place a piece, or acknowledge one, hold.
const MARK: usize = 16;

/// One direction of a link, with both its ends.
pub struct Link {
    /// The sender's and the receiver's.
    ids: (NodeId, NodeId),
    main: FlowId,
    sides: Vec<FlowId>,
    outgoing: Outgoing,
    incoming: Incoming,
}

impl Wires {
    fn link(&mut self, from: (Node, NodeId), to: (Node, NodeId)) -> &mut Link {
        if !self.links.contains_key(&(from.0, to.0)) {
            let main = self.open(from.0, to.0, None, State::New);
            let (sides, outgoing, incoming) = Default::default();
            let link = Link { ids: (from.1, to.1), main, sides, outgoing, incoming };
            self.links.insert((from.0, to.0), link);
        }
        self.links.get_mut(&(from.0, to.0)).expect("it is there by now")
    }

    pub(super) fn send(&mut self, from: (Node, NodeId), to: (Node, NodeId), bytes: Bytes) {
        let (now, round, limit) =
            (Awake(self.now), self.limits.params.round(), self.bounds.message);
        let Link { main, outgoing, .. } = self.link(from, to);
        let main = *main;
        if outgoing.is_stuck(now, round) {
            outgoing.keep(0);
        }
        if bytes.len() > limit {
            return;
        }
        if !bulk::is_long(&bytes) {
            if self.flows[&main].stream.backlog() + bytes.len() <= 2 * limit {
                self.push(main, bytes.len(), Cargo::Link(Frame::Short(bytes)));
            }
        } else if outgoing.twin(&bytes).is_none() && outgoing.has_room(&bytes, limit) {
            outgoing.push(bytes, now);
            self.ship(from.0, to.0);
        }
    }

    fn ship(&mut self, from: Node, to: Node) {
        let Some(mut link) = self.links.remove(&(from, to)) else { return };
        if link.sides.is_empty() && link.outgoing.wants_sides() {
            link.sides = (0..SIDES).map(|_| self.open(from, to, None, State::New)).collect();
            link.sides.iter().for_each(|side| self.pump(*side));
        }
        let is_open = |id: &&FlowId| self.flows[id].stream.is_open();
        let sides: Vec<FlowId> = link.sides.iter().filter(is_open).copied().collect();
        while let Some((mark, piece)) = link.outgoing.next(sides.len()) {
            let flow = mark.side(sides.len()).map_or(link.main, |side| sides[side]);
            self.push(flow, MARK + piece.len(), Cargo::Link(Frame::Piece(mark, piece)));
        }
        self.links.insert((from, to), link);
    }

    pub(super) fn take_frame(&mut self, from: Node, to: Node, frame: Frame) {
        let (now, round, limit) =
            (Awake(self.now), self.limits.params.round(), self.bounds.message);
        let Some(link) = self.links.get_mut(&(from, to)) else { return };
        let ((peer, own), mut inputs) = (link.ids, Vec::new());
        match frame {
            Frame::Short(bytes) => inputs.push(Input::Peer { from: peer, bytes }),
            Frame::Piece(mark, piece) => {
                let before = link.incoming.mark();
                let taken =
                    link.incoming.receive(peer, (mark, piece), limit, now, round, &mut inputs);
                taken.expect("the shipped sender keeps the rules");
                if let Some(mark) = link.incoming.mark().filter(|mark| Some(*mark) != before) {
                    let back = self.link((to, own), (from, peer)).main;
                    self.push(back, MARK, Cargo::Link(Frame::Got(mark)));
                }
            }
            Frame::Got(mark) => {
                let sending = self.links.get_mut(&(to, from));
                let head = sending.and_then(|link| link.outgoing.got(mark, now, round));
                inputs.extend(head.map(|head| Input::Underway { peer, leaving: true, head }));
                self.ship(to, from);
            }
        }
        let delivery = |input| Delivery { from, to, request: None, input };
        self.delivered.extend(inputs.into_iter().map(delivery));
    }

    /// Loses all that is on its way. The next message dials again.
    pub(super) fn break_link(&mut self, from: Node, to: Node) {
        for link in [(from, to), (to, from)].iter().filter_map(|ends| self.links.remove(ends)) {
            link.sides.iter().chain([&link.main]).for_each(|id| _ = self.flows.remove(id));
        }
    }
}
