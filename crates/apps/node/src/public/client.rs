//! One connection to the public port.

use std::time::Duration;

use lanternwire_machine::{Awake, Bytes, Origin, RequestId, Rng};
use lanternwire_transport::channel::{Arrival, BadFrame, Callee, Then};
use lanternwire_transport::request_life;
use lanternwire_transport::share::Load;
use mio::net::TcpStream;
use rand::SeedableRng;

use crate::meter::Traffic;
use crate::net::{Hand, Net};

/// The longest that a client may take over one request, or leave its responses unread.
const SLOW: Duration = Duration::from_secs(20);

pub struct Client {
    pub stream: TcpStream,
    pub origin: Origin,
    pub channel: Callee,
    pub stage: Stage,
    /// When it last sent a whole request or took some of a response.
    pub active: Awake,
    /// The request that invited its next one, which takes the same id.
    pub invited_by: Option<RequestId>,
    /// Whether its responses go on its address's tab, as all but those to a packet do.
    pub is_charged: bool,
    /// Whether the machine has asked to keep it.
    pub is_wanted: bool,
    /// Whether the port's poller knows it. One that is answered at once never needs that.
    pub watched: bool,
    pub readable: bool,
    pub hung_up: bool,
    pub listed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// It owes a request.
    Listening,
    /// It has had its last response, and may make another request.
    Kept,
    /// Its request is to be unsealed at the end of this turn.
    Opening,
    /// The machine has had its request since then.
    Asking(RequestId, Awake),
    /// It has its last response, and closes once that is written.
    Closing,
}

/// The connection is of no more use.
pub struct Over;

/// A connection's load before it was served, and what came of that.
pub type Served = (Load, Result<Option<Arrival>, Over>);

impl Client {
    pub fn new(stream: TcpStream, origin: Origin, net: &Net) -> Self {
        Self {
            stream,
            origin,
            channel: Callee::new(net.options.network),
            stage: Stage::Listening,
            active: net.now.awake,
            invited_by: None,
            is_charged: false,
            is_wanted: false,
            watched: false,
            readable: true,
            hung_up: false,
            listed: false,
        }
    }

    pub fn load(&self) -> Load {
        Load {
            connections: 1,
            kept: usize::from(self.stage == Stage::Kept && !self.has_unsent()),
            bytes: self.channel.held(),
        }
    }

    pub fn has_unsent(&self) -> bool {
        !self.channel.writer.is_empty()
    }

    pub fn is_listening(&self) -> bool {
        matches!(self.stage, Stage::Listening | Stage::Kept)
    }

    /// Whether a request is due, and some of it may have come.
    pub fn has_more(&self) -> bool {
        self.readable && self.is_listening() && !self.has_unsent()
    }

    /// Writes what it is owed, and reads once if a request is due.
    pub fn serve(&mut self, hand: &mut Hand) -> Served {
        let before = self.load();
        if !hand.cap.allows(hand.traffic) {
            return (before, Ok(None));
        }
        let written = self.write(hand);
        (before, written.and_then(|()| if self.has_more() { self.read(hand) } else { Ok(None) }))
    }

    fn read(&mut self, hand: &mut Hand) -> Result<Option<Arrival>, Over> {
        let len = hand.read(&self.stream).map_err(|_| Over)?;
        self.readable = len == hand.scratch.len() || len > 0 && self.hung_up;
        hand.traffic.public_bytes_received += len as u64;
        if len > 0 && self.stage == Stage::Kept {
            (self.stage, self.active) = (Stage::Listening, hand.now.awake);
        }
        let mut input = &hand.scratch[..len];
        match self.channel.next(&mut input, hand.options.limits.request) {
            Ok(arrival) if input.is_empty() => Ok(arrival),
            Ok(_) => Err(refuse(&BadFrame::Foreign, hand.traffic)),
            Err(BadFrame::Release(_)) => {
                self.channel.respond(Bytes::new(), Then::Close, &mut Rng::from_os_rng());
                self.stage = Stage::Closing;
                self.write(hand).map(|()| None)
            }
            Err(why) => Err(refuse(&why, hand.traffic)),
        }
    }

    fn write(&mut self, hand: &mut Hand) -> Result<(), Over> {
        let (closing, writer) = (self.stage == Stage::Closing, &mut self.channel.writer);
        let before = writer.len();
        hand.write(&self.stream, writer, closing).map_err(|_| Over)?;
        if writer.len() < before {
            self.active = hand.now.awake;
        }
        if closing && writer.is_empty() { Err(Over) } else { Ok(()) }
    }

    /// Whether it has been too slow, or the machine has held its request too long.
    pub fn has_expired(&self, net: &Net) -> bool {
        let (now, life) = (net.now.awake, request_life(net.options.round));
        let owes_us = self.has_unsent() || self.stage == Stage::Listening;
        matches!(self.stage, Stage::Asking(_, since) if now - since > life)
            || self.stage == Stage::Kept && now - self.active > net.options.limits.kept_for
            || owes_us && now - self.active > SLOW
    }
}

pub fn refuse(why: &BadFrame, traffic: &mut Traffic) -> Over {
    traffic.bad_frames += 1;
    tracing::info!("closed a public connection that sent a bad frame: {why}");
    Over
}
