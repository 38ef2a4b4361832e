//! Requests to other nodes' public ports, each on a connection of its own unless they are shared.
//!
//! Every call that is not hung up ends in exactly one [`Input::Ended`].

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use lanternwire_machine::{Address, Awake, CallId, Input};
use mio::event::Event;
use mio::net::TcpStream;
use slab::Slab;
use socket2::{Domain, SockRef, Socket, Type};

use crate::dial::Dial;
use crate::frame::{LAST, ONLY, Outbox, Reader};
use crate::names::Lookup;
use crate::net::{Net, Source, delay_acknowledgements};
use crate::reach::{Failure, Reach};

/// A call that would leave the process fewer descriptors than this, for its files, ends at once.
const SPARE_DESCRIPTORS: u64 = 64;

#[derive(Default)]
pub struct Calls {
    lines: Slab<Line>,
    /// Each open call's line and tag.
    calls: HashMap<CallId, (usize, u32)>,
    shared: HashMap<Address, usize>,
    ready: Vec<usize>,
    /// Lines whose host is being looked up or dialled, or that the bandwidth cap holds back.
    waiting: Vec<usize>,
    reach: Reach,
    last_answer: Awake,
}

/// A connection, and the calls on it.
struct Line {
    to: Address,
    /// Used only while a host of several addresses is being connected to.
    dial: Option<Box<Dial>>,
    address: Option<SocketAddr>,
    stream: Option<TcpStream>,
    reader: Reader,
    outbox: Outbox,
    calls: BTreeMap<u32, CallId>,
    last_tag: u32,
    /// What it fails of if it ends now. `None` once it has brought a response.
    failure: Option<Failure>,
    readable: bool,
    hung_up: bool,
    listed: bool,
}

impl Calls {
    pub fn is_busy(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn has_unsent(&self) -> bool {
        self.lines.iter().any(|(_, line)| !line.outbox.is_empty())
    }

    pub fn reach(&self, now: Awake) -> Reach {
        Reach { quiet: now - self.last_answer, ..self.reach.clone() }
    }

    pub fn call(&mut self, call: CallId, to: Address, bytes: Bytes, net: &mut Net) {
        self.hang_up(call, net);
        let full = self.lines.len() as u64 + SPARE_DESCRIPTORS >= net.traffic.descriptor_limit;
        if full || bytes.len() > net.options.limits.request {
            return net.inputs.push(Input::Ended { call });
        }
        let (slot, tag) = if net.options.share_calls {
            let new = |to: &Address| self.lines.insert(Line::new(to.clone()));
            let slot = *self.shared.entry(to).or_insert_with_key(new);
            let line = &mut self.lines[slot];
            line.last_tag = line.last_tag % (LAST - 1) + 1;
            (slot, line.last_tag)
        } else {
            (self.lines.insert(Line::new(to)), ONLY)
        };
        self.lines[slot].calls.insert(tag, call);
        self.lines[slot].outbox.push(tag, bytes);
        self.calls.insert(call, (slot, tag));
        self.list(slot);
    }

    pub fn hang_up(&mut self, call: CallId, net: &mut Net) {
        match self.calls.remove(&call) {
            Some((slot, ONLY)) => drop(self.remove(slot, net)),
            Some((slot, tag)) => drop(self.lines[slot].calls.remove(&tag)),
            None => {}
        }
    }

    pub fn go_on(&mut self, call: CallId, bytes: Bytes) {
        if let Some(&(slot, tag)) = self.calls.get(&call) {
            self.lines[slot].outbox.push(tag, bytes);
            self.list(slot);
        }
    }

    pub fn event(&mut self, slot: usize, event: &Event) {
        if let Some(line) = self.lines.get_mut(slot) {
            line.hung_up |= event.is_read_closed() || event.is_error();
            line.readable |= event.is_readable() || line.hung_up;
            if line.readable || !line.outbox.is_empty() {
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
        for slot in slots {
            if !self.lines.get_mut(slot).is_some_and(|line| std::mem::take(&mut line.listed)) {
                continue;
            }
            let served = self.serve(slot, net);
            let line = &mut self.lines[slot];
            if let Err(error) = &served {
                line.failure = line.failure.map(|reached| Failure::of(error, reached));
            }
            let is_done = line.last_tag == ONLY && line.calls.is_empty();
            if let Some(stream) = line.stream.as_ref().filter(|_| is_done) {
                // The last response is here, so a reset loses nothing. It spares the server a
                // segment each way, and a minute of remembering the caller's address.
                SockRef::from(stream).set_linger(Some(Duration::ZERO)).ok();
            }
            if served.is_err() || is_done {
                self.close(slot, net);
            } else if line.readable && line.stream.is_some() {
                self.list(slot);
            } else if line.stream.is_none() || !line.outbox.is_empty() && !net.may_send() {
                line.listed = true;
                self.waiting.push(slot);
            }
        }
    }

    fn serve(&mut self, slot: usize, net: &mut Net) -> io::Result<()> {
        let line = &mut self.lines[slot];
        if line.stream.is_none() {
            line.open(slot, net)?;
        }
        let Some(stream) = &line.stream else { return Ok(()) };
        net.write(stream, &mut line.outbox, false)?;
        if line.outbox.is_empty() {
            line.failure = line.failure.and(Some(Failure::NoAnswer));
        }
        if !line.readable {
            return Ok(());
        }
        let len = net.read(stream)?;
        line.readable = len == net.scratch.len() || len > 0 && line.hung_up;
        net.traffic.public_bytes_received += len as u64;
        let (mut input, limit) = (&net.scratch[..len], net.options.limits.message);
        while let Some((tag, bytes)) =
            line.reader.next(&mut input, limit).map_err(|_| io::ErrorKind::InvalidData)?
        {
            let Some(&call) = line.calls.get(&(tag & !LAST)) else { continue };
            (line.failure, self.last_answer) = (None, net.now.awake);
            self.reach = Reach { answered: true, ..Reach::default() };
            net.inputs.push(Input::Reply { call, bytes });
            if tag & LAST != 0 {
                line.calls.remove(&(tag & !LAST));
                self.calls.remove(&call);
                net.inputs.push(Input::Ended { call });
            }
        }
        Ok(())
    }

    fn remove(&mut self, slot: usize, net: &mut Net) -> Line {
        let line = self.lines.remove(slot);
        line.failure.into_iter().for_each(|failure| self.reach.note(failure));
        if let Some(address) = line.address.filter(|_| line.failure.is_some()) {
            net.names.failed(&line.to, address);
        }
        line
    }

    fn close(&mut self, slot: usize, net: &mut Net) {
        let line = self.remove(slot, net);
        if line.last_tag != ONLY {
            self.shared.remove(&line.to);
        }
        for call in line.calls.into_values() {
            self.calls.remove(&call);
            net.inputs.push(Input::Ended { call });
        }
    }
}

impl Line {
    fn new(to: Address) -> Self {
        Self {
            to,
            dial: None,
            address: None,
            stream: None,
            reader: Reader::default(),
            outbox: Outbox::default(),
            calls: BTreeMap::new(),
            last_tag: ONLY,
            failure: Some(Failure::NoName),
            readable: false,
            hung_up: false,
            listed: false,
        }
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
                let addresses = match net.names.lookup(&self.to) {
                    Lookup::Pending => return Ok(()),
                    Lookup::Missing => return Err(io::ErrorKind::NotFound.into()),
                    Lookup::Found(addresses) => addresses,
                };
                self.failure = Some(Failure::NoConnection);
                if let [only] = addresses[..] {
                    self.stream = Some(start(only, net)?);
                    return Ok(());
                }
                Box::new(Dial::new(addresses))
            }
        };
        match dial.advance(|address| start(address, net))? {
            None => self.dial = Some(dial),
            Some((address, stream)) => {
                net.names.worked(&self.to, address);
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
    if net.options.share_calls {
        socket.set_tcp_nodelay(true)?;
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
