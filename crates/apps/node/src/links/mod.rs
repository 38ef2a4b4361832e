//! Server links: who is admitted, dialling them on demand, and which connection carries what.
//!
//! No message goes to or comes from a connection until its handshake has proved an admitted
//! identity. Short messages to a peer go on one connection until it breaks, which keeps their
//! order; messages from it are taken on any.

mod link;
mod peer;
mod shipping;
mod tls;

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use lanternwire_crypto::Identity;
use lanternwire_machine::{Awake, Input, Mismatch, NodeId, Peer};
use lanternwire_protocol::bulk;
use lanternwire_transport::freight::{Frame, SIDES};
use lanternwire_transport::path::Probe;
use lanternwire_transport::{MAX_LINKS, patience};
use mio::Interest;
use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use slab::Slab;

use self::link::{Broken, Link, State};
use self::peer::{Admitted, Try};
use self::tls::Tls;
pub use self::tls::id_in;
#[cfg(feature = "server")]
pub use self::tls::secret_of;
use crate::names::Lookup;
use crate::net::{Net, Source, listen, would_block};
use crate::strain::{Hindrances, LATELY};
use crate::{Error, OtherReleases};

/// Strangers served in one turn. A handshake costs about 0.2 ms, and anyone can ask for one.
const TURN_STRANGERS: usize = 16;

/// Two servers' calls count as made at once if one opened this soon before the other came.
const AT_ONCE: Duration = Duration::from_secs(1);

/// A name's address that has not taken a connection in this time gives way to its next.
const SILENT_ADDRESS: Duration = Duration::from_millis(750);

pub struct Links {
    me: NodeId,
    tls: Tls,
    /// What it shows at the start of each link that it dials.
    credential: Option<Bytes>,
    listener: Option<TcpListener>,
    /// Whether the listener may have connections waiting.
    knocked: bool,
    links: Slab<Link>,
    peers: HashMap<NodeId, Admitted>,
    /// Links with work to do.
    ready: Vec<usize>,
    /// Peers that have messages waiting and no connection.
    to_dial: BTreeSet<NodeId>,
    /// Peers that have messages waiting for the shaper, or long ones on their way.
    shipping: BTreeSet<NodeId>,
    /// Oldest first. Their times can't order them, since one turn's are all the same.
    strangers: Vec<usize>,
    /// Bytes of half-received messages, over all links.
    held: usize,
    /// Peers with room of their own. Within it they count towards no shared bound, and none costs
    /// them a message.
    reserved: BTreeSet<NodeId>,
    hindrances: Hindrances,
    sound_at: Awake,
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
            credential: None,
            listener,
            knocked: false,
            links: Slab::new(),
            peers: HashMap::new(),
            ready: Vec::new(),
            to_dial: BTreeSet::new(),
            shipping: BTreeSet::new(),
            strangers: Vec::new(),
            held: 0,
            reserved: BTreeSet::new(),
            hindrances: Hindrances::default(),
            sound_at: Awake::default(),
        })
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.listener.as_ref()?.local_addr().ok()
    }

    pub fn open_count(&self) -> usize {
        self.peers.values().filter(|peer| !peer.links.is_empty()).count()
    }

    fn other_releases(&self) -> OtherReleases {
        let count = |which| self.peers.values().filter(|peer| peer.mismatch == Some(which)).count();
        OtherReleases { older: count(Mismatch::Older), newer: count(Mismatch::Newer) }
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
            || !self.shipping.is_empty()
    }

    pub fn admit(&mut self, admitted: Vec<Peer>) {
        let mut old = std::mem::take(&mut self.peers);
        for Peer { id, address } in admitted {
            let peer = self
                .peers
                .entry(id)
                .or_insert_with(|| old.remove(&id).unwrap_or_else(Admitted::fresh));
            peer.address = address.or(peer.address.take());
        }
        for peer in old.into_values() {
            self.held -= peer.incoming.held();
            peer.slots().for_each(|slot| drop(self.remove(slot)));
        }
        // A server that heard of an epoch before we did is waiting among the strangers.
        for slot in self.strangers.clone() {
            self.list(slot);
        }
    }

    pub fn reserve(&mut self, peers: Vec<NodeId>) {
        self.reserved = peers.into_iter().collect();
    }

    pub fn identify(&mut self, identity: &Identity) {
        if std::mem::replace(&mut self.me, identity.id()) != identity.id() {
            self.admit(Vec::new());
            self.tls = Tls::new(identity).expect("it has worked with another key");
        }
    }

    pub fn set_credential(&mut self, credential: Bytes) {
        self.credential = Some(credential);
    }

    /// The peers that share a bound, with the bytes of each: all but those within their own room.
    fn sharers(
        &self,
        bytes: impl Fn(&Admitted) -> usize,
        net: &Net,
    ) -> impl Iterator<Item = (NodeId, &Admitted, usize)> {
        let room = net.options.limits.message;
        let all = self.peers.iter().map(move |(id, peer)| (*id, peer, bytes(peer)));
        all.filter(move |(id, _, bytes)| *bytes > room || !self.reserved.contains(id))
    }

    pub fn send(&mut self, to: NodeId, bytes: Bytes, net: &mut Net) {
        if to == self.me {
            return net.inputs.push(Input::Peer { from: to, bytes });
        }
        let limit = net.options.limits.message;
        if !self.peers.contains_key(&to) || bytes.len() > limit {
            tracing::debug!(to = to.short(), "dropped a message: not admitted, or too long");
            net.traffic.messages_dropped += 1;
        } else if bulk::is_long(&bytes) {
            self.queue_long(to, bytes, net);
        } else {
            self.queue_short(to, bytes, Try::First, net);
        }
    }

    fn queue_short(&mut self, to: NodeId, bytes: Bytes, which: Try, net: &mut Net) {
        let (limit, now) = (net.options.limits.message, net.now.awake);
        let Some(peer) = self.peers.get_mut(&to) else { return };
        match peer.links.first().map(|slot| (*slot, self.links[*slot].outbox.len())) {
            Some((_, unsent)) if which == Try::First => {
                let fits = peer.outgoing.push_short(bytes, unsent, limit, now);
                net.traffic.messages_dropped += u64::from(!fits);
                self.shipping.insert(to);
            }
            Some((slot, unsent)) if unsent + bytes.len() <= 2 * limit => {
                self.links[slot].push(Frame::Short(bytes));
                self.list(slot);
            }
            None if peer.address.is_some() && peer.waiting_len + bytes.len() <= 2 * limit => {
                peer.wait(bytes, which, now);
                self.to_dial.insert(to);
            }
            _ => net.traffic.messages_dropped += 1,
        }
    }

    fn peer(&mut self, id: NodeId) -> &mut Admitted {
        self.peers.get_mut(&id).expect("the caller knows that it is admitted")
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
        self.ship(net);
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
        self.shed(net);
        self.ship(net);
    }

    fn accept(&mut self, net: &mut Net) {
        for _ in 0..TURN_STRANGERS {
            let Some(listener) = self.listener.as_ref().filter(|_| self.knocked) else { return };
            let added = listener.accept().and_then(|(stream, caller)| {
                self.add(stream, State::Stranger(net.origin(caller)), false, net)
            });
            match added {
                Ok(slot) => {
                    net.traffic.knocks += 1;
                    self.make_room(slot, net)
                }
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

    fn add(
        &mut self,
        mut stream: TcpStream,
        state: State,
        side: bool,
        net: &Net,
    ) -> io::Result<usize> {
        let dialling = matches!(state, State::Dialling(_));
        let tls = self.tls.connection(dialling, side).map_err(io::Error::other)?;
        net.watch(&mut stream, Source::Link(self.links.vacant_key()))?;
        let slot = self.links.insert(Link::new(stream, tls, state, net)?);
        self.links[slot].side = side;
        self.list(slot);
        Ok(slot)
    }

    fn dial(&mut self, id: NodeId, net: &mut Net) {
        let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.needs_dialling()) else {
            self.to_dial.remove(&id);
            return;
        };
        if net.now.awake >= peer.dial_at {
            match self.call(id, false, net) {
                Some(Ok(slot)) => self.peer(id).dialling = Some(slot),
                Some(Err(error)) => self.peer(id).unreachable(id, &error, net),
                None => {}
            }
        }
    }

    /// Starts a connection. Returns `None` if the peer has no address, or its name is being looked up.
    fn call(&mut self, id: NodeId, side: bool, net: &mut Net) -> Option<io::Result<usize>> {
        let stream = match net.names.lookup(self.peers.get(&id)?.address.as_ref()?) {
            Lookup::Pending => return None,
            Lookup::Missing => Err(io::Error::other("its host name is unknown")),
            Lookup::Found(addresses) => TcpStream::connect(addresses[0]),
        };
        Some(stream.and_then(|stream| self.add(stream, State::Dialling(id), side, net)))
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
                (Some(id), _) => {
                    self.pass_credential(slot, id, net);
                    return Ok(());
                }
                (None, _) => return Ok(()),
            },
        };
        let link = &mut self.links[slot];
        let mut frames = Vec::new();
        self.held -= link.reader.held();
        let more = link.exchange(&mut frames, net);
        self.held += link.reader.held();
        self.pass_credential(slot, peer, net);
        self.take_frames(slot, peer, frames, net)?;
        if more? {
            self.list(slot);
        }
        Ok(())
    }

    fn pass_credential(&mut self, slot: usize, from: NodeId, net: &mut Net) {
        let shown = self.links[slot].credential.take();
        net.inputs.extend(shown.map(|bytes| Input::Credential { from, bytes }));
    }

    fn open(&mut self, slot: usize, id: NodeId, net: &mut Net) -> NodeId {
        let link = &mut self.links[slot];
        let dialled = matches!(link.state, State::Dialling(_));
        let came = std::mem::replace(&mut link.since, net.now.awake);
        link.state = State::Open { peer: id, dialled };
        if let Some(credential) = self.credential.as_ref().filter(|_| dialled && !link.side) {
            link.show(credential.clone());
        }
        self.strangers.retain(|one| *one != slot);
        let peer = self.peers.get_mut(&id).expect("the caller checked");
        if link.side {
            peer.their_sides.extend((!dialled).then_some(slot));
            if peer.their_sides.len() > SIDES {
                let oldest = peer.their_sides[0];
                self.close(oldest, &Broken::Other("it has newer connections"), net);
            }
            return id;
        }
        // A peer calls again only if it has lost its last call. But when both ends call at once,
        // ours stays first. Desks share an identity, so one's call says nothing of another's.
        let first = peer.links.first().copied();
        let is_old = |one: &usize| came - self.links[*one].since > AT_ONCE;
        let lost = first.filter(|one| !dialled && peer.address.is_some() && is_old(one));
        let ours = State::Open { peer: id, dialled: true };
        let second = first.is_some_and(|one| dialled || self.links[one].state == ours);
        peer.links.insert(usize::from(second && lost.is_none()), slot);
        if peer.links[0] == slot {
            let probe = net.shaper.greet(&mut peer.outgoing, net.line_time());
            self.links[slot].push(Frame::Probe(probe));
        }
        peer.reached(slot).for_each(|(message, which)| self.queue_short(id, message, which, net));
        if let Some(lost) = lost {
            self.start_over(id, net);
            for (_, message) in std::mem::take(&mut self.links[lost].in_doubt) {
                self.queue_short(id, message, Try::Second, net);
            }
        }
        if let Some(&oldest) = self.peer(id).links.get(MAX_LINKS) {
            self.close(oldest, &Broken::Other("it has newer connections"), net);
        }
        id
    }

    fn remove(&mut self, slot: usize) -> Link {
        let link = self.links.remove(slot);
        self.held -= link.reader.held();
        link
    }

    fn close(&mut self, slot: usize, why: &Broken, net: &mut Net) {
        let link = self.remove(slot);
        let bad =
            matches!(why, Broken::Tls(_) | Broken::Frame(_) | Broken::WrongKey(_) | Broken::Rule);
        net.traffic.bad_frames += u64::from(bad);
        match link.state {
            State::Stranger(_) => {
                self.strangers.retain(|one| *one != slot);
                tracing::debug!("closed a stranger's connection: {why}");
            }
            State::Dialling(id) if link.side => self.peer(id).sides.retain(|one| *one != slot),
            State::Dialling(id) => {
                self.peer(id).mismatch =
                    if let Broken::Release(it) = why { Some(*it) } else { None };
                if self.peer(id).is_missed && why.is_rebuff() {
                    net.inputs.push(Input::Gone(id));
                }
                self.peer(id).unreachable(id, why, net);
                self.to_dial.insert(id);
            }
            State::Open { peer: id, dialled } => {
                if bad {
                    tracing::warn!(peer = id.short(), "closed a link: {why}");
                } else {
                    tracing::debug!(peer = id.short(), "lost a link: {why}");
                }
                let peer = self.peer(id);
                let carried = peer.links.first() == Some(&slot) || link.side && dialled;
                for slots in [&mut peer.links, &mut peer.sides, &mut peer.their_sides] {
                    slots.retain(|one| *one != slot);
                }
                if carried {
                    self.start_over(id, net);
                }
                for (_, message) in link.in_doubt.into_iter().filter(|_| why.is_abrupt()) {
                    self.queue_short(id, message, Try::Second, net);
                }
                if self.peer(id).links.is_empty() {
                    if !link.side && self.reserved.contains(&id) {
                        self.peer(id).is_missed = true;
                        self.to_dial.insert(id);
                    }
                    let waiting = self.peer(id).outgoing.take_short();
                    waiting.for_each(|message| self.queue_short(id, message, Try::First, net));
                }
            }
        }
    }

    /// The link to close, if too much is queued. It goes by age, as in `shed`, and of those that
    /// fell behind together the fullest goes.
    fn furthest_behind(&self, net: &Net) -> Option<usize> {
        let queued = |peer: &Admitted| peer.slots().map(|at| self.links[at].outbox.len()).sum();
        let total: usize = self.sharers(queued, net).map(|(.., bytes)| bytes).sum();
        let slots = self.sharers(queued, net).flat_map(|(_, peer, _)| peer.slots());
        let behind = slots.filter_map(|slot| {
            let link = &self.links[slot];
            Some((link.behind_since?, Reverse(link.outbox.len()), slot))
        });
        behind.min().map(|(.., slot)| slot).filter(|_| total > 4 * net.options.limits.message)
    }

    fn take_stock(&mut self, net: &mut Net) {
        let (now, round, mut dialled_in) = (net.now.awake, net.options.round, 0);
        for (_, link) in &mut self.links {
            let State::Open { peer, dialled } = link.state else { continue };
            dialled_in += usize::from(!dialled);
            if let Some(peer) = self.peers.get_mut(&peer).filter(|_| !link.side && link.lags(net)) {
                peer.lagged = Some(now);
            }
        }
        // The shaper probes only the link that we send on, and not if it is near. A mate may use any.
        if now >= self.sound_at {
            self.sound_at = now + round;
            let mates = self.reserved.iter().filter_map(|id| self.peers.get(id));
            for slot in Vec::from_iter(mates.flat_map(|mate| mate.links.iter().copied())) {
                self.links[slot].push(Frame::Probe(Probe(rand::random())));
                self.list(slot);
            }
        }
        let lags = |peer: &&Admitted| peer.lagged.is_some_and(|at| now - at <= round * LATELY);
        let peers = self.peers.values().filter(|peer| lags(peer) || !peer.links.is_empty());
        net.traffic.other_releases = self.other_releases();
        let own = self.hindrances.sample(net.now, !net.may_send(), round);
        net.traffic.strain =
            own.with_links(peers.clone().count(), peers.filter(lags).count(), dialled_in);
    }

    /// Ends slow handshakes, and links that hold too much between them. Called about once a second.
    pub fn sweep(&mut self, net: &mut Net) {
        let has_others = |id| {
            let address = self.peers.get(&id).and_then(|peer| peer.address.as_ref());
            address.is_some_and(|address| net.names.has_others(address))
        };
        let late = |link: &Link| match link.state {
            State::Open { .. } => false,
            State::Dialling(id) if has_others(id) && link.stream.peer_addr().is_err() => {
                net.now.awake - link.since > SILENT_ADDRESS
            }
            _ => net.now.awake - link.since > patience(net.options.round),
        };
        let slots: Vec<_> =
            self.links.iter().filter(|(_, link)| late(link)).map(|(slot, _)| slot).collect();
        for slot in slots {
            self.close(slot, &Broken::Other("it didn't answer in time"), net);
        }
        for (_, link) in &mut self.links {
            link.in_doubt.retain(|(sent, _)| net.now.awake - *sent <= net.options.round);
            link.behind_since =
                link.behind_since.or(Some(net.now.awake)).filter(|_| !link.outbox.is_empty());
        }
        let renewed =
            self.links.iter_mut().filter_map(|(slot, link)| link.renew_key(net).then_some(slot));
        Vec::from_iter(renewed).into_iter().for_each(|slot| self.list(slot));
        self.sweep_long(net);
        self.take_stock(net);
        while let Some(slot) = self.furthest_behind(net) {
            self.close(slot, &Broken::Other("it is too far behind"), net);
        }
        // An error from `accept` leaves connections waiting, and no event will announce them.
        self.knocked = self.listener.is_some();
    }
}
