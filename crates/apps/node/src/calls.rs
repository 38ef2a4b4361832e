//! Requests to other nodes' public ports, each call on a connection of its own.
//!
//! Every call that is not hung up ends in exactly one [`Input::Ended`].

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use lanternwire_machine::{Address, Awake, CallId, Input, NodeId};
use lanternwire_transport::channel::{Caller, Reply, Sealer};
use mio::event::Event;
use mio::net::TcpStream;
use rustc_hash::FxHashMap;
use slab::Slab;
use socket2::{Domain, SockRef, Socket, Type};

use crate::Options;
use crate::dial::Dial;
use crate::names::Lookup;
use crate::net::{Net, Source, delay_acknowledgements, would_block};
use crate::proxy::Tunnel;
use crate::reach::{Contact, Failure, Reach};
use crate::segments;

/// A response's progress is reported once this much of it has come. Its header has been checked.
const LONG: usize = 1024;

pub struct Calls {
    lines: Slab<Line>,
    calls: FxHashMap<CallId, usize>,
    ready: Vec<usize>,
    /// Lines whose host is being looked up or dialled, or that the bandwidth cap holds back.
    waiting: Vec<usize>,
    sealer: Sealer,
    contact: Contact,
    /// Calls whose response has grown in this turn and is not whole, with how much has come.
    pub arriving: Vec<(CallId, usize)>,
    /// What calls have sent and received in this turn.
    pub carried: Vec<(CallId, u64)>,
}

/// A call, and its connection.
struct Line {
    call: CallId,
    to: Address,
    /// Used only while a host of several addresses is being connected to.
    dial: Option<Box<Dial>>,
    address: Option<SocketAddr>,
    stream: Option<TcpStream>,
    has_small_segments: bool,
    /// Until the proxy, if there is one, has connected to the server.
    tunnel: Option<Box<Tunnel>>,
    channel: Caller,
    /// The bytes that may still come in answer to its latest request.
    allowed: usize,
    /// A request that is to be sealed in the next turn, and for whom.
    unsealed: Option<(NodeId, Bytes)>,
    /// What it fails of if it ends now. `None` once it has brought a response.
    failure: Option<Failure>,
    /// Whether its machine has asked to hear that it has connected, and has yet to.
    is_awaited: bool,
    readable: bool,
    hung_up: bool,
    listed: bool,
}

impl Calls {
    pub fn new(options: &Options) -> Self {
        Self {
            lines: Slab::new(),
            calls: FxHashMap::default(),
            ready: Vec::new(),
            waiting: Vec::new(),
            sealer: Sealer::new(options.network),
            contact: Contact::default(),
            arriving: Vec::new(),
            carried: Vec::new(),
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn open_count(&self) -> usize {
        self.lines.len()
    }

    pub fn is_dialling(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn forget_contact(&mut self, now: Awake) {
        self.contact = Contact::since(now);
    }

    pub fn has_unread(&self) -> bool {
        let mut ready = self.ready.iter().filter_map(|slot| self.lines.get(*slot));
        ready.any(|line| line.readable && line.stream.is_some())
    }

    pub fn has_unsent(&self) -> bool {
        self.lines.iter().any(|(_, line)| line.has_unsent() || line.unsealed.is_some())
    }

    pub fn reach(&self, now: Awake) -> Reach {
        self.contact.reach(now)
    }

    pub fn call(&mut self, call: CallId, to: Address, bytes: Bytes, net: &mut Net) {
        self.hang_up(call, net);
        let full = self.lines.len() >= net.most_calls();
        if full || net.options.offline || bytes.len() > net.options.limits.request {
            return net.inputs.push(Input::Ended { call });
        }
        let allowed = net.options.limits.responses_to(&bytes);
        let channel = Caller::new(net.options.network, bytes, &mut net.rng);
        let slot = self.lines.insert(Line::new(call, to, channel, allowed));
        self.calls.insert(call, slot);
        self.list(slot);
    }

    pub fn confirm(&mut self, call: CallId) {
        if let Some(&slot) = self.calls.get(&call) {
            self.lines[slot].is_awaited = true;
        }
    }

    pub fn hang_up(&mut self, call: CallId, net: &mut Net) {
        if let Some(&slot) = self.calls.get(&call) {
            self.remove(slot, net);
        }
    }

    pub fn go_on(&mut self, call: CallId, server: NodeId, bytes: Bytes, net: &mut Net) {
        if let Some(&slot) = self.calls.get(&call) {
            if self.lines[slot].channel.is_sealed_to(server) {
                return self.resume(call, bytes, net);
            }
            self.lines[slot].allowed = net.options.limits.responses_to(&bytes);
            self.lines[slot].unsealed = Some((server, bytes));
            self.list(slot);
        }
    }

    pub fn resume(&mut self, call: CallId, bytes: Bytes, net: &mut Net) {
        if let Some(&slot) = self.calls.get(&call) {
            self.lines[slot].allowed = net.options.limits.responses_to(&bytes);
            self.lines[slot].channel.resume(bytes, &mut net.rng);
            self.list(slot);
        }
    }

    pub fn event(&mut self, slot: usize, event: &Event) {
        if let Some(line) = self.lines.get_mut(slot) {
            line.hung_up |= event.is_read_closed() || event.is_error();
            line.readable |= event.is_readable() || line.hung_up;
            if line.readable || line.has_unsent() {
                self.list(slot);
            }
        }
    }

    fn list(&mut self, slot: usize) {
        if !std::mem::replace(&mut self.lines[slot].listed, true) {
            self.ready.push(slot);
        }
    }

    pub fn turn(&mut self, net: &mut Net) {
        let mut slots = std::mem::take(&mut self.ready);
        slots.append(&mut self.waiting);
        self.seal(&slots, net);
        for slot in slots {
            if !self.lines.get_mut(slot).is_some_and(|line| std::mem::take(&mut line.listed)) {
                continue;
            }
            let both =
                |net: &Net| net.traffic.public_bytes_sent + net.traffic.public_bytes_received;
            let (before, served) = (both(net), self.serve(slot, net));
            let line = &mut self.lines[slot];
            self.carried.push((line.call, both(net) - before));
            match served {
                Ok(Served::Wholly) => self.end(slot, net),
                Ok(Served::Partly) if line.readable && line.stream.is_some() => self.list(slot),
                Ok(Served::Partly) => {
                    if line.stream.is_none() || line.has_unsent() && !net.may_send() {
                        line.listed = true;
                        self.waiting.push(slot);
                    }
                }
                Err(error) => {
                    line.failure = line.failure.map(|reached| Failure::of(&error, reached));
                    self.end(slot, net);
                }
            }
        }
    }

    /// Seals these lines' requests together. One that can't be sealed is never sent.
    fn seal(&mut self, slots: &[usize], net: &mut Net) {
        let (mut requests, mut invited) = (Vec::new(), Vec::new());
        for &slot in slots {
            let Some(line) = self.lines.get_mut(slot) else { continue };
            let Some((server, bytes)) = line.unsealed.take() else { continue };
            match line.channel.take_invitation() {
                Some(invitation) => {
                    requests.push((invitation, server, bytes));
                    invited.push(slot);
                }
                None => self.end(slot, net),
            }
        }
        for (sealed, slot) in self.sealer.seal_all(&requests, &mut net.rng).into_iter().zip(invited)
        {
            match sealed {
                Some(sealed) => self.lines[slot].channel.go_on(sealed, &mut net.rng),
                None => {
                    self.lines[slot].failure = Some(Failure::Foreign);
                    self.end(slot, net);
                }
            }
        }
    }

    fn serve(&mut self, slot: usize, net: &mut Net) -> io::Result<Served> {
        let line = &mut self.lines[slot];
        if line.stream.is_none() {
            line.open(slot, net)?;
        }
        if net.options.small_segments && !line.limit_segments()? {
            return Ok(Served::Partly);
        }
        line.dig(net)?;
        let (Some(stream), None) = (&line.stream, &line.tunnel) else { return Ok(Served::Partly) };
        net.hand().write(stream, &mut line.channel.writer, false)?;
        if !line.has_unsent() {
            line.failure = line.failure.and(Some(Failure::NoAnswer));
            if std::mem::take(&mut line.is_awaited) {
                net.inputs.push(Input::Reply { call: line.call, bytes: Bytes::new() });
            }
        }
        if !line.readable {
            return Ok(Served::Partly);
        }
        let len = net.hand().read(stream)?;
        line.readable = len == net.scratch.len() || len > 0 && line.hung_up;
        net.traffic.public_bytes_received += len as u64;
        let (mut input, limit) = (&net.scratch[..len], line.allowed + line.channel.held());
        line.allowed =
            line.allowed.checked_sub(len).ok_or(io::Error::other("the server sends too much"))?;
        while let Some(Reply { bytes, last }) =
            line.channel.next(&mut input, limit).map_err(io::Error::other)?
        {
            line.failure = None;
            self.contact.answered(net.now.awake);
            net.inputs.push(Input::Reply { call: line.call, bytes });
            if last {
                return Ok(Served::Wholly);
            }
        }
        if len > 0 && line.channel.held() >= LONG {
            self.contact.arriving(net.now.awake);
            self.arriving.push((line.call, line.channel.held()));
        }
        Ok(Served::Partly)
    }

    fn remove(&mut self, slot: usize, net: &mut Net) -> CallId {
        let line = self.lines.remove(slot);
        self.calls.remove(&line.call);
        if let Some(stream) = line.stream.as_ref().filter(|_| line.channel.is_idle) {
            // A reset spares the server a segment each way, and a minute of remembering the caller.
            SockRef::from(stream).set_linger(Some(Duration::ZERO)).ok();
        }
        line.failure.into_iter().for_each(|failure| self.contact.failed(failure));
        if let Some(address) = line.address.filter(|_| line.failure.is_some()) {
            net.names.failed(line.first_stop(&net.options), address);
        }
        line.call
    }

    fn end(&mut self, slot: usize, net: &mut Net) {
        let call = self.remove(slot, net);
        net.inputs.push(Input::Ended { call });
    }
}

enum Served {
    Partly,
    /// Its last response has come.
    Wholly,
}

impl Line {
    fn new(call: CallId, to: Address, channel: Caller, allowed: usize) -> Self {
        Self {
            call,
            to,
            dial: None,
            address: None,
            stream: None,
            has_small_segments: false,
            tunnel: None,
            channel,
            allowed,
            unsealed: None,
            failure: Some(Failure::NoName),
            is_awaited: false,
            readable: false,
            hung_up: false,
            listed: false,
        }
    }

    fn has_unsent(&self) -> bool {
        !self.channel.writer.is_empty()
    }

    /// The only place that it may look up and connect to.
    fn first_stop<'a>(&'a self, options: &'a Options) -> &'a Address {
        options.proxy.as_ref().map_or(&self.to, |proxy| &proxy.address)
    }

    /// Returns whether that is done, which it can be only once the stream has connected.
    fn limit_segments(&mut self) -> io::Result<bool> {
        if let Some(stream) = self.stream.as_ref().filter(|_| !self.has_small_segments) {
            stream.take_error()?.map_or(Ok(()), Err)?;
            if stream.peer_addr().is_ok() || self.hung_up {
                segments::once_connected(&*SockRef::from(stream))?;
                self.has_small_segments = true;
            }
        }
        Ok(self.has_small_segments)
    }

    /// Takes the next step towards having a tunnel through the proxy.
    fn dig(&mut self, net: &mut Net) -> io::Result<()> {
        let (Some(stream), Some(tunnel)) = (&self.stream, &mut self.tunnel) else {
            return Ok(());
        };
        if self.readable {
            let len = net.hand().read(stream)?;
            self.readable = len > 0;
            let proxy = net.options.proxy.as_ref().expect("a tunnel goes through one");
            match tunnel.hear(&net.scratch[..len], proxy, &self.to) {
                Ok(false) => {}
                Ok(true) => {
                    self.tunnel = None;
                    return Ok(());
                }
                Err(failure) => {
                    self.failure = Some(failure);
                    return Err(io::ErrorKind::ConnectionRefused.into());
                }
            }
        }
        while !tunnel.unsent.is_empty() {
            match SockRef::from(stream).send_with_flags(&tunnel.unsent, nix::libc::MSG_NOSIGNAL) {
                Ok(len) => drop(tunnel.unsent.drain(..len)),
                Err(error) if would_block(&error) => break,
                Err(error) => return Err(error),
            }
            self.failure = Some(tunnel.stalled());
        }
        Ok(())
    }

    /// Takes the next step towards having a stream.
    fn open(&mut self, slot: usize, net: &mut Net) -> io::Result<()> {
        let start = |address, net: &Net| {
            let mut stream = connect(address, net)?;
            net.watch(&mut stream, Source::Call(slot)).map(|()| stream)
        };
        let mut dial = match self.dial.take() {
            Some(dial) => dial,
            None => {
                let mut unreached = Failure::NoConnection;
                if net.options.proxy.is_some() {
                    (self.failure, unreached) = (Some(Failure::NoProxy), Failure::NoProxy);
                }
                let addresses = match net.names.lookup(self.first_stop(&net.options)) {
                    Lookup::Pending => return Ok(()),
                    Lookup::Missing => return Err(io::ErrorKind::NotFound.into()),
                    Lookup::Found(addresses) => addresses,
                };
                self.failure = Some(unreached);
                if let Some(proxy) = &net.options.proxy {
                    let tunnel = Tunnel::new(proxy, &self.to).ok_or(io::ErrorKind::InvalidInput)?;
                    self.tunnel = Some(Box::new(tunnel));
                }
                if let [only] = addresses[..] {
                    self.address = Some(only);
                    self.stream = Some(start(only, net)?);
                    return Ok(());
                }
                Box::new(Dial::new(addresses))
            }
        };
        match dial.advance(|address| start(address, net))? {
            None => self.dial = Some(dial),
            Some((address, stream)) => {
                net.names.worked(self.first_stop(&net.options), address);
                // The events so far may have been about the attempts that lost.
                (self.readable, self.hung_up) = (true, false);
                (self.address, self.stream) = (Some(address), Some(stream));
            }
        }
        Ok(())
    }
}

fn connect(to: SocketAddr, net: &Net) -> io::Result<TcpStream> {
    let socket = new_socket(Domain::for_address(to))?;
    if let Some((first, count @ 1..)) = net.options.spread_sources
        && to.is_ipv4()
        && to.ip().is_loopback() == first.is_loopback()
    {
        let source = Ipv4Addr::from_bits(first.to_bits() + rand::random_range(0..count));
        // Leaves the choice of a port to `connect`, which can use one for many destinations.
        #[cfg(target_os = "linux")]
        nix::sys::socket::setsockopt(
            &socket,
            nix::sys::socket::sockopt::IpBindAddressNoPort,
            &true,
        )?;
        socket.bind(&SocketAddr::from((source, 0)).into())?;
    }
    if net.options.small_segments {
        segments::before_connecting(&socket)?;
    }
    delay_acknowledgements((&socket).into());
    match socket.connect(&to.into()) {
        Err(error) if error.raw_os_error() != Some(nix::libc::EINPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

#[cfg(target_os = "linux")]
fn new_socket(domain: Domain) -> io::Result<Socket> {
    Socket::new(domain, Type::STREAM.nonblocking(), None)
}

#[cfg(not(target_os = "linux"))]
fn new_socket(domain: Domain) -> io::Result<Socket> {
    let socket = Socket::new(domain, Type::STREAM, None)?;
    socket.set_nonblocking(true).map(|()| socket)
}
