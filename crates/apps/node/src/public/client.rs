//! One connection to the public port.

use std::time::Duration;

use lanternwire_machine::{Awake, Bytes, Input, Origin, RequestId};
use lanternwire_transport::request_life;
use lanternwire_transport::share::Load;
use mio::net::TcpStream;

use crate::frame::{LAST, ONLY, Outbox, Reader};
use crate::net::Net;

/// The longest that a client may take over one request, or leave its responses unread.
const SLOW: Duration = Duration::from_secs(20);

/// How long a shared connection may have nothing open.
const IDLE: Duration = Duration::from_secs(120);

/// The most requests taken from a shared connection at a time.
const SHARED_REQUESTS: usize = 256;

/// A request's id is a serial number, then its connection's slot in this many bits.
pub const SLOT_BITS: u32 = 20;

pub struct Client {
    pub stream: TcpStream,
    pub origin: Origin,
    reader: Reader,
    /// Bytes that were read and must wait for another turn.
    backlog: Bytes,
    pub outbox: Outbox,
    pub requests: Requests,
    /// When it last sent a whole request or took some of a response.
    pub active: Awake,
    /// Whether the poller knows it. Most connections never need that.
    pub watched: bool,
    pub readable: bool,
    pub hung_up: bool,
    pub listed: bool,
}

/// The requests that the machine has not finished, with when each came.
pub enum Requests {
    None,
    /// Its one request, after which it closes.
    Only(Option<(RequestId, Awake)>),
    Shared(std::collections::BTreeMap<RequestId, (u32, Awake)>),
}

/// What follows a response.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Then {
    /// Another response.
    Hold,
    /// The caller's next request.
    Listen,
    Close,
}

/// The connection is of no more use.
pub struct Over;

impl Client {
    pub fn new(stream: TcpStream, origin: Origin, now: Awake) -> Self {
        Self {
            stream,
            origin,
            reader: Reader::default(),
            backlog: Bytes::new(),
            outbox: Outbox::default(),
            requests: Requests::None,
            active: now,
            watched: false,
            readable: true,
            hung_up: false,
            listed: false,
        }
    }

    pub fn load(&self) -> Load {
        let requests = match &self.requests {
            Requests::None => 0,
            Requests::Only(open) => open.iter().len(),
            Requests::Shared(open) => open.len(),
        };
        let bytes = self.reader.held() + self.backlog.len() + self.outbox.len();
        Load { connections: 1, requests, bytes }
    }

    pub fn wants_requests(&self) -> bool {
        !matches!(self.requests, Requests::Only(_))
    }

    /// Whether it has its last response, and closes once that is written.
    pub fn is_closing(&self) -> bool {
        matches!(self.requests, Requests::Only(None))
    }

    pub fn is_shared(&self) -> bool {
        matches!(self.requests, Requests::Shared(_))
    }

    /// Whether it may have another request, and should be read for it.
    pub fn has_more(&self) -> bool {
        // A client that isn't taking its responses gets to ask for no more.
        (self.readable || !self.backlog.is_empty())
            && self.wants_requests()
            && self.outbox.is_empty()
    }

    /// Passes a turn's requests to the machine. A new connection's turn is one request.
    pub fn read(
        &mut self,
        mut next_id: impl FnMut() -> RequestId,
        crowded: bool,
        net: &mut Net,
    ) -> Result<(), Over> {
        let backlog = std::mem::take(&mut self.backlog);
        let mut input = &backlog[..];
        if backlog.is_empty() {
            let len = net.read(&self.stream).map_err(|_| Over)?;
            self.readable = len == net.scratch.len() || len > 0 && self.hung_up;
            net.traffic.public_bytes_received += len as u64;
            input = &net.scratch[..len];
        }
        for _ in 0..if self.is_shared() { SHARED_REQUESTS } else { 1 } {
            let frame = self.reader.next(&mut input, net.options.limits.request);
            let (tag, bytes) = match frame {
                Ok(None) => break,
                Ok(Some((tag, bytes))) if tag < LAST => (tag, bytes),
                _ => {
                    net.traffic.bad_frames += 1;
                    tracing::info!("closed a public connection that sent a bad frame");
                    return Err(Over);
                }
            };
            let (request, now) = (next_id(), net.now.awake);
            match &mut self.requests {
                Requests::Shared(open) => drop(open.insert(request, (tag, now))),
                first if tag == ONLY => *first = Requests::Only(Some((request, now))),
                first => *first = Requests::Shared([(request, (tag, now))].into()),
            }
            self.active = now;
            net.traffic.requests += 1;
            net.inputs.push(Input::Request { request, origin: self.origin, crowded, bytes });
        }
        if !backlog.is_empty() {
            self.backlog = backlog.slice_ref(input);
        } else if self.is_shared() {
            self.backlog = Bytes::copy_from_slice(input);
        }
        Ok(())
    }

    /// The tag for a response to this request, if it is still open.
    pub fn tag_for(&mut self, request: RequestId, then: Then) -> Option<u32> {
        let last = if then == Then::Close { LAST } else { 0 };
        match &mut self.requests {
            Requests::Only(open @ Some(_)) if open.is_some_and(|(id, _)| id == request) => {
                match then {
                    Then::Hold => {}
                    Then::Close => *open = None,
                    Then::Listen => self.requests = Requests::None,
                }
                Some(ONLY | last)
            }
            Requests::Shared(open) if then == Then::Hold => Some(open.get(&request)?.0),
            Requests::Shared(open) => Some(open.remove(&request)?.0 | last),
            _ => None,
        }
    }

    pub fn write(&mut self, net: &mut Net) -> Result<(), Over> {
        let closing = self.is_closing();
        let before = self.outbox.len();
        net.write(&self.stream, &mut self.outbox, closing).map_err(|_| Over)?;
        if self.outbox.len() < before {
            self.active = net.now.awake;
        }
        if closing && self.outbox.is_empty() { Err(Over) } else { Ok(()) }
    }

    /// Forgets requests that the machine has held too long, and says whether to hang up.
    pub fn has_expired(&mut self, net: &Net) -> bool {
        let (now, life) = (net.now.awake, request_life(net.options.round));
        let owes_us = self.load().bytes > 0 || matches!(self.requests, Requests::None);
        let quiet = now - self.active;
        let forgotten = match &mut self.requests {
            Requests::None => false,
            Requests::Only(open) => open.is_some_and(|(_, since)| now - since > life),
            Requests::Shared(open) => {
                while open.first_key_value().is_some_and(|(_, (_, since))| now - *since > life) {
                    open.pop_first();
                }
                open.is_empty() && quiet > IDLE
            }
        };
        forgotten || owes_us && quiet > SLOW
    }
}
