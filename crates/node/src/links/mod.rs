//! Server links: who is admitted, dialling them on demand, and which connection carries what.
//!
//! No message goes to or comes from a connection until its handshake has proved an admitted
//! identity. Messages to a peer go on one connection until it breaks, which keeps their order;
//! messages from it are taken on any.

mod link;
mod peer;
mod tls;

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::SocketAddr;

use bytes::Bytes;
use lanternwire_crypto::Identity;
use lanternwire_machine::{Input, NodeId, Peer};
use mio::Interest;
use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use slab::Slab;

use self::link::{Broken, Link, State};
use self::peer::Admitted;
use self::tls::Tls;
use crate::Error;
use crate::frame::ONLY;
use crate::names::Lookup;
use crate::net::{Net, Source, listen, would_block};

/// Strangers served in one turn. A handshake costs about 0.2 ms, and anyone can ask for one.
const TURN_STRANGERS: usize = 16;

/// Connections that one identity may hold. A newsroom's desks may share one.
const MAX_LINKS: usize = 4;

pub struct Links {
    me: NodeId,
    tls: Tls,
    listener: Option<TcpListener>,
    /// Whether the listener may have connections waiting.
    knocked: bool,
    links: Slab<Link>,
    peers: HashMap<NodeId, Admitted>,
    /// Links with work to do.
    ready: Vec<usize>,
    /// Peers that have messages waiting and no connection.
    to_dial: BTreeSet<NodeId>,
    /// Oldest first. Their times can't order them, since one turn's are all the same.
    strangers: Vec<usize>,
    /// Bytes of half-received messages, over all links.
    held: usize,
}

impl Links {
    pub fn new(identity: &Identity, net: &Net) -> Result<Self, Error> {
        let mut listener = net.options.peers.map(listen).transpose()?;
        if let Some(listener) = &mut listener {
            net.registry.register(listener, Source::LinkPort.into(), Interest::READABLE)?;
        }
        Ok(Self {
            me: identity.id(),
            tls: Tls::new(identity).map_err(io::Error::other)?,
            listener,
            knocked: false,
            links: Slab::new(),
            peers: HashMap::new(),
            ready: Vec::new(),
            to_dial: BTreeSet::new(),
            strangers: Vec::new(),
            held: 0,
        })
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.listener.as_ref()?.local_addr().ok()
    }

    pub fn open_count(&self) -> usize {
        self.peers.values().filter(|peer| !peer.links.is_empty()).count()
    }

    pub fn is_busy(&self, net: &Net) -> bool {
        self.knocked || !self.ready.is_empty() && net.may_send()
    }

    pub fn has_unread(&self) -> bool {
        self.ready.iter().filter_map(|slot| self.links.get(*slot)).any(Link::has_unread)
    }

    pub fn has_unsent(&self) -> bool {
        self.links.iter().any(|(_, link)| link.has_unsent())
            || self.peers.values().any(|peer| peer.dialling.is_some())
    }

    pub fn admit(&mut self, admitted: Vec<Peer>, net: &mut Net) {
        let mut old = std::mem::take(&mut self.peers);
        for Peer { id, address } in admitted {
            let peer = self.peers.entry(id).or_insert_with(|| old.remove(&id).unwrap_or_default());
            peer.address = address.or(peer.address.take());
        }
        for slot in old.into_values().flat_map(|peer| peer.links.into_iter().chain(peer.dialling)) {
            self.close(slot, &Broken::Other("it is no longer admitted"), net);
        }
        // A server that heard of an epoch before we did is waiting among the strangers.
        for slot in self.strangers.clone() {
            self.list(slot);
        }
    }

    pub fn send(&mut self, to: NodeId, bytes: Bytes, net: &mut Net) {
        if to == self.me {
            return net.inputs.push(Input::Peer { from: to, bytes });
        }
        let limit = net.options.limits.message;
        let Some(peer) = self.peers.get_mut(&to).filter(|_| bytes.len() <= limit) else {
            tracing::debug!(to = to.short(), "dropped a message: not admitted, or too long");
            return net.traffic.messages_dropped += 1;
        };
        match peer.links.first().copied() {
            Some(slot) if self.links[slot].outbox.len() + bytes.len() <= 2 * limit => {
                self.links[slot].outbox.push(ONLY, bytes);
                self.list(slot);
            }
            None if peer.address.is_some() && peer.waiting_len + bytes.len() <= 2 * limit => {
                peer.wait(bytes, net.now.awake);
                self.to_dial.insert(to);
            }
            _ => net.traffic.messages_dropped += 1,
        }
    }

    pub fn knock(&mut self) {
        self.knocked = true;
    }

    pub fn event(&mut self, slot: usize, event: &Event) {
        if let Some(link) = self.links.get_mut(slot) {
            link.hung_up |= event.is_read_closed() || event.is_error();
            link.readable |= event.is_readable() || link.hung_up;
            self.list(slot);
        }
    }

    fn list(&mut self, slot: usize) {
        if !std::mem::replace(&mut self.links[slot].listed, true) {
            self.ready.push(slot);
        }
    }

    /// Accepts, dials, reads and writes, each within its bound for one turn.
    pub fn turn(&mut self, net: &mut Net) {
        self.accept(net);
        for id in self.to_dial.clone() {
            self.dial(id, net);
        }
        let (mut strangers, mut later) = (0, Vec::new());
        for slot in std::mem::take(&mut self.ready) {
            let Some(link) = self.links.get_mut(slot).filter(|link| link.listed) else { continue };
            let stranger = matches!(link.state, State::Stranger(_));
            strangers += usize::from(stranger);
            if stranger && strangers > TURN_STRANGERS {
                later.push(slot);
                continue;
            }
            link.listed = false;
            if let Err(why) = self.serve(slot, net) {
                self.close(slot, &why, net);
            }
        }
        self.ready.splice(..0, later);
        if self.held > 2 * net.options.limits.message {
            let slot = self.links.iter().max_by_key(|(_, link)| link.reader.held());
            let slot = slot.expect("held bytes belong to a link").0;
            self.close(slot, &Broken::Other("too many long messages were arriving at once"), net);
        }
    }

    fn accept(&mut self, net: &mut Net) {
        for _ in 0..TURN_STRANGERS {
            let Some(listener) = self.listener.as_ref().filter(|_| self.knocked) else { return };
            let added = listener.accept().and_then(|(stream, caller)| {
                self.add(stream, State::Stranger(net.origin(caller)), net)
            });
            match added {
                Ok(slot) => self.make_room(slot, net),
                Err(error) if would_block(&error) => self.knocked = false,
                Err(error) => {
                    tracing::warn!("can't accept a server's connection: {error}");
                    self.knocked = false;
                }
            }
        }
    }

    /// Past the bound, the address with the most strangers loses its oldest.
    fn make_room(&mut self, newcomer: usize, net: &mut Net) {
        self.strangers.push(newcomer);
        if self.strangers.len() > net.options.limits.strangers {
            let mut counts = HashMap::<_, usize>::new();
            for slot in &self.strangers {
                *counts.entry(self.links[*slot].state).or_default() += 1;
            }
            let rank = |slot: &usize| Reverse(counts[&self.links[*slot].state]);
            let slot = self.strangers.iter().copied().min_by_key(rank).unwrap_or(newcomer);
            self.close(slot, &Broken::Other("too many strangers"), net);
        }
    }

    fn add(&mut self, mut stream: TcpStream, state: State, net: &Net) -> io::Result<usize> {
        let dialling = matches!(state, State::Dialling(_));
        let tls = self.tls.connection(dialling).map_err(io::Error::other)?;
        net.watch(&mut stream, Source::Link(self.links.vacant_key()))?;
        let slot = self.links.insert(Link::new(stream, tls, state, net)?);
        self.list(slot);
        Ok(slot)
    }

    fn dial(&mut self, id: NodeId, net: &mut Net) {
        let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.needs_dialling()) else {
            self.to_dial.remove(&id);
            return;
        };
        let Some(address) = peer.address.as_ref().filter(|_| net.now.awake >= peer.dial_at) else {
            return;
        };
        let stream = match net.names.lookup(address) {
            Lookup::Pending => return,
            Lookup::Missing => Err(io::Error::other("its host name is unknown")),
            Lookup::Found(address) => TcpStream::connect(address),
        };
        let added = stream.and_then(|stream| self.add(stream, State::Dialling(id), net));
        let peer = self.peers.get_mut(&id).expect("it was there above");
        match added {
            Ok(slot) => peer.dialling = Some(slot),
            Err(error) => peer.unreachable(id, &error, net),
        }
    }

    fn serve(&mut self, slot: usize, net: &mut Net) -> Result<(), Broken> {
        let link = &mut self.links[slot];
        let peer = match link.state {
            State::Open { peer, .. } => peer,
            state => match (link.shake(net)?, state) {
                (Some(id), State::Dialling(want)) if id != want => {
                    return Err(Broken::WrongKey(id));
                }
                (Some(id), _) if self.peers.contains_key(&id) => self.open(slot, id, net),
                _ => return Ok(()),
            },
        };
        let link = &mut self.links[slot];
        let inputs = net.inputs.len();
        self.held -= link.reader.held();
        let more = link.exchange(peer, net);
        self.held += link.reader.held();
        if net.inputs.len() > inputs {
            self.peers.get_mut(&peer).expect("open links are admitted").heard_on(slot);
        }
        if more? {
            self.list(slot);
        }
        Ok(())
    }

    fn open(&mut self, slot: usize, id: NodeId, net: &mut Net) -> NodeId {
        let dialled = matches!(self.links[slot].state, State::Dialling(_));
        self.strangers.retain(|one| *one != slot);
        self.links[slot].state = State::Open { peer: id, dialled };
        let peer = self.peers.get_mut(&id).expect("the caller checked");
        // A peer calls again only if it has lost its last call. But when both ends call at once,
        // ours stays first.
        let ours = State::Open { peer: id, dialled: true };
        let second =
            peer.links.first().is_some_and(|one| dialled || self.links[*one].state == ours);
        peer.links.insert(usize::from(second), slot);
        for message in peer.reached(slot) {
            self.links[slot].outbox.push(ONLY, message);
        }
        if let Some(&oldest) = peer.links.get(MAX_LINKS) {
            self.close(oldest, &Broken::Other("it has newer connections"), net);
        }
        id
    }

    fn close(&mut self, slot: usize, why: &Broken, net: &mut Net) {
        let link = self.links.remove(slot);
        self.held -= link.reader.held();
        let bad = matches!(why, Broken::Tls(_) | Broken::Frame(_) | Broken::WrongKey(_));
        net.traffic.bad_frames += u64::from(bad);
        match link.state {
            State::Stranger(_) => {
                self.strangers.retain(|one| *one != slot);
                tracing::debug!("closed a stranger's connection: {why}");
            }
            State::Dialling(id) => {
                if let Some(peer) = self.peers.get_mut(&id) {
                    peer.unreachable(id, why, net);
                    self.to_dial.insert(id);
                }
            }
            State::Open { peer: id, .. } => {
                if bad {
                    tracing::warn!(peer = id.short(), "closed a link: {why}");
                } else {
                    tracing::debug!(peer = id.short(), "lost a link: {why}");
                }
                if let Some(peer) = self.peers.get_mut(&id) {
                    peer.links.retain(|one| *one != slot);
                }
            }
        }
    }

    fn queued(&self) -> impl Iterator<Item = usize> {
        self.links.iter().map(|(_, link)| link.outbox.len())
    }

    /// Ends slow handshakes, and links that hold too much between them. Called about once a second.
    pub fn sweep(&mut self, net: &mut Net) {
        let late = |link: &Link| {
            !matches!(link.state, State::Open { .. })
                && net.now.awake - link.since > net.options.patience()
        };
        let slots: Vec<_> =
            self.links.iter().filter(|(_, link)| late(link)).map(|(slot, _)| slot).collect();
        for slot in slots {
            self.close(slot, &Broken::Other("it didn't answer in time"), net);
        }
        while self.queued().sum::<usize>() > 4 * net.options.limits.message {
            let longest = self.links.iter().max_by_key(|(_, link)| link.outbox.len());
            let slot = longest.expect("queued bytes belong to a link").0;
            self.close(slot, &Broken::Other("it is too far behind"), net);
        }
        // An error from `accept` leaves connections waiting, and no event will announce them.
        self.knocked = self.listener.is_some();
    }
}
