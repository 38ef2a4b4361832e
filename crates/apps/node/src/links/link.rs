//! One TLS connection to another server.

use std::collections::VecDeque;
use std::io::{self, BufRead, Write};
use std::time::Duration;

use bytes::Bytes;
use lanternwire_machine::{Awake, MAX_CREDENTIAL, Mismatch, NodeId, Origin};
use lanternwire_transport::freight::{Frame, Mark};
use lanternwire_transport::path::{Echo, Probe};
use mio::net::TcpStream;
use rustls::Connection;
use socket2::{SockRef, TcpKeepalive};

use super::tls::{is_side, mismatch, peer_of};
use crate::frame::{ONLY, Outbox, Oversize, Reader};
use crate::net::{Net, would_block};

/// The most that one link reads or writes in a turn, so that a long batch delays no other link.
const TURN_BYTES: usize = 2 << 20;

/// The most messages that one link hands on in a turn. Each may cost a signature check, and any
/// admitted relay can send thousands at once.
const TURN_MESSAGES: usize = 16;

/// The most that a stranger may send before it is admitted, give or take one read.
const STRANGER_BYTES: usize = 16 << 10;

/// The rounds after which the key that sealed a message is replaced, and so can't be stolen.
const KEY_ROUNDS: u32 = 64;

/// The tags of frames other than short messages. A piece follows the frame that places it, and
/// a short message the one that numbers it.
const PLACE: u32 = 1;
const PIECE: u32 = 2;
const GOT: u32 = 3;
const PROBE: u32 = 4;
const ECHO: u32 = 5;
const PADDING: u32 = 6;
const NUMBER: u32 = 7;
const CREDENTIAL: u32 = 8;

pub struct Link {
    pub stream: TcpStream,
    tls: Connection,
    pub state: State,
    /// Whether it carries only pieces of long messages, and copies of short ones.
    pub side: bool,
    /// When it was made, and then when it opened.
    pub since: Awake,
    pub reader: Reader,
    /// When the frame that the reader holds began to come.
    frame_began: Awake,
    /// Whole messages that wait for their turn.
    inbox: VecDeque<Frame>,
    /// Where the next piece belongs.
    place: Option<Mark>,
    number: Option<u64>,
    /// What a dialler showed in its first frame, until the machine is given it.
    pub credential: Option<Bytes>,
    /// Whether that frame has been looked at.
    has_begun: bool,
    /// Recent messages since which the other end has sent nothing. If its host has lost power,
    /// the first sign of that is a reset in answer to them.
    pub in_doubt: VecDeque<(Awake, Bytes)>,
    /// Why it is to end, once they have had it.
    broken: Option<Broken>,
    pub outbox: Outbox,
    /// Since when every sweep has found something in the outbox.
    pub behind_since: Option<Awake>,
    /// A probe that has had no echo, and when a sweep first found it so.
    unechoed: Option<(Probe, Option<Awake>)>,
    /// When its present sending key was first used.
    key_used: Option<Awake>,
    /// Whether bytes have come since the last sweep.
    heard: bool,
    /// Whether the socket may have bytes to read.
    pub readable: bool,
    /// Whether the other end has closed, so that a short read is not the last.
    pub hung_up: bool,
    /// Whether it is in the list of links to serve.
    pub listed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum State {
    /// We called, and the handshake must show this identity.
    Dialling(NodeId),
    /// It called, and has not shown an admitted identity.
    Stranger(Origin),
    Open {
        peer: NodeId,
        dialled: bool,
    },
}

/// Why a link ends.
#[derive(Debug, thiserror::Error)]
pub enum Broken {
    #[error(transparent)]
    Socket(#[from] io::Error),
    #[error("TLS failed: {0}")]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Frame(#[from] Oversize),
    #[error("the server at its address has the key {}; check the address", .0.short())]
    WrongKey(NodeId),
    #[error(transparent)]
    Release(Mismatch),
    #[error("it sent a frame that the rules for long messages don't allow")]
    Rule,
    #[error("{0}")]
    Other(&'static str),
}

impl Broken {
    /// Whether the other end's host has said that no process has the port or the connection.
    pub fn is_rebuff(&self) -> bool {
        use io::ErrorKind::{ConnectionRefused, ConnectionReset};
        matches!(self, Self::Socket(error) if matches!(error.kind(), ConnectionRefused | ConnectionReset))
    }

    /// Whether the other end may have been gone before the last messages were written.
    pub fn is_abrupt(&self) -> bool {
        matches!(self, Self::Socket(error) if error.kind() != io::ErrorKind::UnexpectedEof)
    }
}

impl Link {
    pub fn new(stream: TcpStream, tls: Connection, state: State, net: &Net) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let socket = SockRef::from(&stream);
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(60)))?;
        // TCP backs off for minutes across a partition. A new connection recovers at once.
        #[cfg(target_os = "linux")]
        socket.set_tcp_user_timeout(Some(lanternwire_transport::patience(net.options.round)))?;
        // An older kernel refuses, and has only that.
        #[cfg(target_os = "linux")]
        crate::net::resend_within(&stream, lanternwire_transport::resending(net.options.round))
            .ok();
        // Others take each lost packet for a full line. It is refused unless root has loaded it.
        #[cfg(target_os = "linux")]
        socket.set_tcp_congestion(b"bbr").ok();
        Ok(Self {
            stream,
            tls,
            state,
            side: false,
            since: net.now.awake,
            reader: Reader::default(),
            frame_began: net.now.awake,
            inbox: VecDeque::new(),
            place: None,
            number: None,
            credential: None,
            has_begun: matches!(state, State::Dialling(_)),
            in_doubt: VecDeque::new(),
            broken: None,
            outbox: Outbox::default(),
            behind_since: None,
            unechoed: None,
            key_used: None,
            heard: false,
            readable: true,
            hung_up: false,
            listed: false,
        })
    }

    /// Advances the handshake, and reads nothing past the record after it. Returns the identity that it proved.
    pub fn shake(&mut self, net: &mut Net) -> Result<Option<NodeId>, Broken> {
        let mut budget = STRANGER_BYTES;
        while (self.tls.is_handshaking() || !self.has_begun) && self.readable {
            match self.tls.read_tls(&mut self.stream) {
                Ok(0) => return Err(Broken::Other("it hung up during the handshake")),
                Ok(len) => {
                    net.traffic.link_bytes_received += len as u64;
                    let spent = if self.tls.is_handshaking() { len } else { 0 };
                    budget = budget.checked_sub(spent).ok_or(Broken::Other("a long handshake"))?;
                    let failure = self.tls.process_new_packets().err();
                    if let Some(mismatch) = mismatch(&self.tls, failure.as_ref()) {
                        return Err(Broken::Release(mismatch));
                    } else if let Some(failure) = failure {
                        // The alert tells an older caller why.
                        self.write_tls(net).ok();
                        return Err(failure.into());
                    }
                    self.look_for_credential();
                }
                Err(error) if would_block(&error) => self.readable = false,
                Err(error) => return Err(error.into()),
            }
        }
        self.write_tls(net)?;
        self.side |= is_side(&self.tls);
        Ok(peer_of(&self.tls))
    }

    /// A dialler's first record holds the whole of its credential, if it has one. The frame is left
    /// where it is.
    fn look_for_credential(&mut self) {
        if let (false, Ok(mut first @ [_, ..])) = (self.has_begun, self.tls.reader().fill_buf()) {
            self.has_begun = true;
            if let Ok(Some((CREDENTIAL, shown))) =
                Reader::default().next(&mut first, MAX_CREDENTIAL)
            {
                self.credential = Some(shown);
            }
        }
    }

    pub fn show(&mut self, credential: Bytes) {
        self.outbox.push(CREDENTIAL, credential);
    }

    pub fn unfinished_since(&self) -> Option<Awake> {
        (self.reader.held() > 0).then_some(self.frame_began)
    }

    /// Whether an echo is overdue though the other end is running. Called at each sweep.
    pub fn lags(&mut self, net: &Net) -> bool {
        let (now, heard) = (net.now.awake, std::mem::take(&mut self.heard));
        let since = self.unechoed.as_mut().map(|(_, since)| *since.get_or_insert(now));
        heard && since.is_some_and(|since| now - since > net.options.round / 2)
    }

    /// Replaces a key that is due, and says whether it did. An unused one is left, since the other
    /// end takes only a few changes in a row.
    pub fn renew_key(&mut self, net: &Net) -> bool {
        let is_due = |used: &mut Awake| net.now.awake - *used >= net.options.round * KEY_ROUNDS;
        if self.key_used.take_if(is_due).is_none() {
            return false;
        }
        if let Err(error) = self.tls.refresh_traffic_keys() {
            self.broken.get_or_insert(error.into());
        }
        true
    }

    pub fn push(&mut self, frame: Frame) {
        match frame {
            Frame::Short(message) => self.outbox.push(ONLY, message),
            Frame::Numbered(number, message) => {
                self.outbox.push(NUMBER, encode(&[number]));
                self.outbox.push(ONLY, message);
            }
            Frame::Got(Mark { run, at, len }) => self.outbox.push(GOT, encode(&[run, at, len])),
            Frame::Padding(zeros) => self.outbox.push(PADDING, zeros),
            Frame::Probe(probe) => {
                self.unechoed.get_or_insert((probe, None));
                self.outbox.push(PROBE, encode(&[probe.0]));
            }
            Frame::Echo(Echo(Probe(probe), at)) => self.outbox.push(ECHO, encode(&[probe, at])),
            Frame::Piece(Mark { run, at, len }, piece) => {
                self.outbox.push(PLACE, encode(&[run, at, len]));
                self.outbox.push(PIECE, piece);
            }
        }
    }

    /// Writes out of turn. A failure ends the link at its next turn.
    pub fn flush(&mut self, net: &mut Net) {
        if self.broken.is_none() {
            self.broken = self.write(net).err();
        }
    }

    /// Reads and writes a turn's worth. Returns whether it has more to do at once.
    pub fn exchange(&mut self, frames: &mut Vec<Frame>, net: &mut Net) -> Result<bool, Broken> {
        let mut unwritten = false;
        if self.broken.is_none() {
            match self.read(net).and_then(|()| self.write(net)) {
                Ok(more) => unwritten = more,
                Err(why) => self.broken = Some(why),
            }
        }
        frames.extend(self.inbox.drain(..self.inbox.len().min(TURN_MESSAGES)));
        match self.broken.take_if(|_| self.inbox.is_empty()) {
            Some(why) => Err(why),
            None => Ok(unwritten || self.has_unread()),
        }
    }

    pub fn has_unread(&self) -> bool {
        self.readable || !self.inbox.is_empty()
    }

    fn read(&mut self, net: &mut Net) -> Result<(), Broken> {
        let limit = net.options.limits.message;
        self.take_plaintext(limit, net.now.awake)?;
        let mut total = 0;
        while self.readable && total < TURN_BYTES && self.inbox.len() < TURN_MESSAGES {
            // rustls would read the socket four kilobytes at a time.
            let len = net.read(&self.stream)?;
            self.readable = len == net.scratch.len() || len > 0 && self.hung_up;
            total += len;
            if len > 0 {
                self.in_doubt.clear();
                self.heard = true;
            }
            net.traffic.link_bytes_received += len as u64;
            let mut input = &net.scratch[..len];
            while !input.is_empty() {
                if self.tls.read_tls(&mut input)? == 0 {
                    return Err(Broken::Other("it closed the link"));
                }
                self.tls.process_new_packets()?;
                self.take_plaintext(limit, net.now.awake)?;
            }
        }
        Ok(())
    }

    fn take_plaintext(&mut self, limit: usize, now: Awake) -> Result<(), Broken> {
        self.look_for_credential();
        let mut plaintext = self.tls.reader();
        while let Ok(mut input @ [_, ..]) = plaintext.fill_buf() {
            let len = input.len();
            if self.reader.held() == 0 {
                self.frame_began = now;
            }
            while let Some((tag, body)) = self.reader.next(&mut input, limit)? {
                self.frame_began = now;
                let mark = || decode(&body).map(|[run, at, len]| Mark { run, at, len });
                if let Some(number) = self.number.take() {
                    let frame = (tag == ONLY).then_some(Frame::Numbered(number, body));
                    self.inbox.push_back(frame.ok_or(Broken::Rule)?);
                    continue;
                }
                match (tag, self.place.take()) {
                    (NUMBER, None) => self.number = Some(decode::<1>(&body)?[0]),
                    (ONLY, None) if !self.side => self.inbox.push_back(Frame::Short(body)),
                    (PLACE, None) => self.place = Some(mark()?),
                    (PIECE, Some(mark)) => self.inbox.push_back(Frame::Piece(mark, body)),
                    (GOT, None) => self.inbox.push_back(Frame::Got(mark()?)),
                    (CREDENTIAL, None) => {}
                    (PADDING, None) => self.inbox.push_back(Frame::Padding(Bytes::new())),
                    (PROBE, None) => {
                        let [probe] = decode(&body)?;
                        self.inbox.push_back(Frame::Probe(Probe(probe)));
                    }
                    (ECHO, None) => {
                        let [probe, at] = decode(&body)?;
                        self.unechoed.take_if(|(first, _)| first.0 == probe);
                        self.inbox.push_back(Frame::Echo(Echo(Probe(probe), at)));
                    }
                    _ => return Err(Broken::Rule),
                }
            }
            plaintext.consume(len);
        }
        Ok(())
    }

    /// Writes a turn's worth. Returns whether the socket would take more that is waiting.
    fn write(&mut self, net: &mut Net) -> Result<bool, Broken> {
        let mut total = 0;
        while self.write_tls(net)? && !self.outbox.is_empty() {
            if total >= TURN_BYTES || !net.may_send() {
                return Ok(true);
            }
            self.key_used.get_or_insert(net.now.awake);
            total += self.outbox.write(|slices| self.tls.writer().write_vectored(slices))?;
        }
        Ok(false)
    }

    /// Returns whether all ciphertext has gone.
    fn write_tls(&mut self, net: &mut Net) -> io::Result<bool> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.stream) {
                Ok(len) => net.traffic.link_bytes_sent += len as u64,
                Err(error) if would_block(&error) => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    pub fn has_unsent(&self) -> bool {
        !self.outbox.is_empty() || self.tls.wants_write()
    }
}

fn encode(numbers: &[u64]) -> Bytes {
    numbers.iter().flat_map(|one| one.to_be_bytes()).collect()
}

fn decode<const N: usize>(body: &[u8]) -> Result<[u64; N], Broken> {
    let (numbers, []) = body.as_chunks() else { return Err(Broken::Rule) };
    Ok(<[_; N]>::try_from(numbers).map_err(|_| Broken::Rule)?.map(u64::from_be_bytes))
}
