//! Which connections carry what the shaper lets go, and the bounds on what long messages may hold.
//!
//! Pieces go on side connections that the sender dials, so that nothing urgent waits behind them.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternwire_machine::{Input, NodeId};
use lanternwire_transport::freight::{BadPiece, Frame, SIDES, STREAM_WINDOW};
use lanternwire_transport::patience;
use lanternwire_transport::shaper::{Release, Sender};

use super::Links;
use super::link::{Broken, State};
use super::peer::Admitted;
use crate::net::Net;

/// Side connections, but for a mate's, are closed once they have been idle for this many rounds.
const IDLE_ROUNDS: u32 = 16;

impl Links {
    /// Queues a long message, unless the same one is already on its way to that peer.
    pub(super) fn queue_long(&mut self, to: NodeId, message: Bytes, net: &mut Net) {
        // Many witnesses may want one batch, and its holder may read it from disk for each.
        let mut queued = self.shipping.iter().filter_map(|id| self.peers.get(id));
        let shared = queued.find_map(|peer| peer.outgoing.twin(&message)).cloned();
        let (limit, peer) = (net.options.limits.message, self.peer(to));
        if peer.outgoing.twin(&message).is_some() {
            return;
        }
        let reachable = peer.address.is_some() || !peer.links.is_empty();
        if !reachable || !peer.outgoing.has_room(&message, limit) {
            return net.traffic.messages_dropped += 1;
        }
        peer.outgoing.push_long(shared.unwrap_or(message), net.now.awake);
        self.shipping.insert(to);
        // By age, as in `shed`: peers that never read must not make a batch for another the victim.
        while self.queued_long() > 3 * limit {
            let sharers = self.peers.iter_mut().filter(|(id, _)| !self.reserved.contains(id));
            let queues = sharers.map(|(_, peer)| &mut peer.outgoing);
            let oldest = queues.filter(|one| one.messages().len() > 0);
            let oldest = oldest.min_by_key(|one| one.waiting_since());
            let oldest = oldest.expect("queued bytes have a peer");
            let kept = oldest.messages().len() - 1;
            net.traffic.messages_dropped += oldest.keep(kept);
        }
    }

    pub fn expect(&mut self, to: NodeId, bytes: usize, net: &Net) {
        if let Some(peer) = self.peers.get_mut(&to).filter(|peer| peer.sides.is_empty()) {
            peer.outgoing.expect(bytes, net.now.awake);
            self.shipping.insert(to);
        }
    }

    /// The memory that long messages hold, but for peers with room of their own. One that goes to
    /// several peers counts once.
    fn queued_long(&self) -> usize {
        let peers = self.shipping.difference(&self.reserved).filter_map(|id| self.peers.get(id));
        let messages = peers.flat_map(|peer| peer.outgoing.messages());
        messages.map(|one| (one.as_ptr(), one.len())).collect::<BTreeMap<_, _>>().values().sum()
    }

    /// Hands frames to connections, as far as the shaper allows.
    pub(super) fn ship(&mut self, net: &mut Net) {
        let waits = |id: &NodeId| self.peers.get(id).is_some_and(|one| !one.outgoing.is_empty());
        self.shipping.retain(waits);
        if self.shipping.is_empty() && net.shaper.wakes_at().is_none() {
            return;
        }
        let (mut slots, mut queues) = (BTreeMap::new(), Vec::new());
        for id in self.shipping.clone() {
            let peer = self.peer(id);
            let Some(&main) = peer.links.first() else {
                self.to_dial.insert(id);
                continue;
            };
            if peer.sides.is_empty() && peer.outgoing.wants_sides() {
                let sides = (0..SIDES).map_while(|_| self.call(id, true, net)?.ok()).collect();
                self.peer(id).sides = sides;
            }
            let is_open = |slot: &usize| matches!(self.links[*slot].state, State::Open { .. });
            let sides: Vec<usize> = self.peers[&id].sides.iter().copied().filter(is_open).collect();
            let peer = self.peer(id);
            let open = Some(sides.len()).filter(|open| *open > 0 || peer.sides.is_empty());
            // Lent out, since borrowing several at once would mean a walk through all the peers.
            queues.push((id, open, std::mem::take(&mut peer.outgoing)));
            slots.insert(id, (main, sides));
        }
        let senders = queues.iter_mut().map(|(id, sides, outgoing)| Sender {
            peer: *id,
            outgoing,
            sides: *sides,
            is_mate: self.reserved.contains(id),
        });
        let released = net.shaper.release(&mut Vec::from_iter(senders), net.line_time());
        queues.into_iter().for_each(|(id, _, outgoing)| self.peer(id).outgoing = outgoing);
        for Release { peer, side, frame, probe } in released {
            let (main, sides) = &slots[&peer];
            let slot = side.map_or(*main, |side| sides[side]);
            let link = &mut self.links[slot];
            if let (Frame::Short(message) | Frame::Numbered(_, message), None) = (&frame, side) {
                link.in_doubt.push_back((net.now.awake, message.clone()));
            }
            // In one TLS record with the bytes behind it, a probe would wait for them.
            let goes_alone = matches!(frame, Frame::Probe(_));
            link.push(frame);
            if goes_alone {
                link.flush(net);
            }
            probe.into_iter().for_each(|probe| link.push(Frame::Probe(probe)));
            self.list(slot);
        }
    }

    /// Takes what one connection has brought in a turn.
    pub(super) fn take_frames(
        &mut self,
        slot: usize,
        from: NodeId,
        frames: Vec<Frame>,
        net: &mut Net,
    ) -> Result<(), Broken> {
        let (now, round, limit) = (net.now.awake, net.options.round, net.options.limits.message);
        let peer = self.peers.get_mut(&from).expect("open links are admitted");
        let (came, mut echoed) = (net.line_time(), false);
        for frame in frames {
            match frame {
                Frame::Short(bytes) => {
                    peer.heard_on(slot);
                    net.inputs.push(Input::Peer { from, bytes });
                }
                Frame::Numbered(number, bytes) => {
                    peer.heard_on(slot);
                    let is_new = peer.incoming.is_new(number);
                    net.inputs.extend(is_new.then_some(Input::Peer { from, bytes }));
                }
                Frame::Got(mark) => {
                    let underway = |(head, is_whole)| Input::Underway {
                        peer: from,
                        leaving: true,
                        is_whole,
                        head,
                    };
                    net.inputs
                        .extend(peer.outgoing.got(mark, now, round).into_iter().map(underway));
                }
                // A peer that sends probes and reads nothing is owed no more echoes.
                Frame::Probe(_) if self.links[slot].outbox.len() > STREAM_WINDOW => {}
                Frame::Probe(probe) => {
                    self.links[slot].push(Frame::Echo(probe.echo(came)));
                    echoed = true;
                }
                Frame::Padding(_) => {}
                Frame::Echo(echo) => {
                    net.shaper.echoed(from, &mut peer.outgoing, echo, came);
                    if let Some(rate) = peer.outgoing.take_rate()
                        && self.reserved.contains(&from)
                    {
                        let bytes_a_second = rate.min(net.options.bandwidth.unwrap_or(rate));
                        net.inputs.push(Input::Rate { peer: from, bytes_a_second });
                    }
                }
                Frame::Piece(mark, piece) => {
                    self.held -= peer.incoming.held();
                    let inputs = &mut net.inputs;
                    let taken =
                        peer.incoming.receive(from, (mark, piece), limit, now, round, inputs);
                    self.held += peer.incoming.held();
                    taken.map_err(|BadPiece| Broken::Rule)?;
                }
            }
        }
        if echoed {
            self.links[slot].flush(net);
            self.list(slot);
        }
        let peer = self.peer(from);
        if let Some(mark) = peer.incoming.take_owed() {
            // The sender would not notice the loss of any but the one that it sends on.
            for main in if peer.links.is_empty() { vec![slot] } else { peer.links.clone() } {
                self.links[main].push(Frame::Got(mark));
                // The machine may now compute for a second, and the sender's window waits on this.
                self.links[main].flush(net);
                self.list(main);
            }
        }
        Ok(())
    }

    /// A connection that may have carried pieces has gone.
    pub(super) fn start_over(&mut self, id: NodeId, net: &mut Net) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        net.traffic.messages_dropped += u64::from(peer.outgoing.start_over());
        // They most likely went the same way, and each would cost a try to find that out.
        for slot in std::mem::take(&mut peer.sides) {
            self.remove(slot);
        }
    }

    /// While too much is half received, cuts off the peer whose unfinished message is the oldest.
    /// To go by size would let many peers park a little each, and so pick an honest batch. But half the
    /// room is split evenly among the senders, so that no flood costs a slice its place.
    pub(super) fn shed(&mut self, net: &mut Net) {
        while self.held > 2 * net.options.limits.message {
            let held = |peer: &Admitted| {
                let frames = peer.slots().map(|slot| self.links[slot].reader.held());
                peer.incoming.held() + frames.sum::<usize>()
            };
            let shared: usize = self.sharers(held, net).map(|(.., bytes)| bytes).sum();
            if shared <= 2 * net.options.limits.message {
                return;
            }
            let senders = self.sharers(held, net).filter(|(.., bytes)| *bytes > 0).count();
            let share = net.options.limits.message / senders;
            let ages = self.sharers(held, net).filter(|(.., bytes)| *bytes > share).filter_map(
                |(id, peer, _)| {
                    let frames =
                        peer.slots().filter_map(|slot| self.links[slot].unfinished_since());
                    Some((frames.chain(peer.incoming.unfinished_since()).min()?, id))
                },
            );
            let Some((_, id)) = ages.min() else { return };
            self.held -= self.peer(id).incoming.held();
            self.peer(id).incoming.abandon();
            while let Some(slot) = { self.peers[&id].slots().next() } {
                self.close(slot, &Broken::Other("too many messages were arriving at once"), net);
            }
        }
    }

    /// Gives up long messages that have stopped moving, and closes idle side connections.
    pub(super) fn sweep_long(&mut self, net: &mut Net) {
        let (now, patience, mut idle) = (net.now.awake, patience(net.options.round), Vec::new());
        for (id, peer) in &mut self.peers {
            if now - peer.incoming.pace.moved > 2 * patience {
                self.held -= peer.incoming.held();
                peer.incoming.abandon();
            }
            let still = now - peer.outgoing.pace.moved;
            let stuck = peer.outgoing.is_stuck(now, net.options.round);
            let is_idle = still > patience.max(net.options.round * IDLE_ROUNDS);
            if stuck || is_idle && !self.reserved.contains(id) {
                net.traffic.messages_dropped += peer.outgoing.keep(0);
                idle.append(&mut peer.sides);
            }
        }
        idle.into_iter().for_each(|slot| drop(self.remove(slot)));
    }
}
