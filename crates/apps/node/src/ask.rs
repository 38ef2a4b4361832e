//! One blocking request to a public port, for commands and tools that run no node.

use std::io::{Error, ErrorKind, Read, Result, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use lanternwire_machine::{Address, Bytes, Rng, download};
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Digest, Network, codec};
use lanternwire_transport::channel::{BadFrame, Caller};
use mio::{Events, Interest, Poll, Token};
use rand::SeedableRng;

use crate::dial::{Dial, HEAD_START};
use crate::{Options, names};

const UNANSWERED: &str =
    "it hung up unanswered, as a server of another network or of version 0.1 may";

/// Sends a request on a new connection and returns its first response. From a server of another
/// release, the error holds a [`Mismatch`](lanternwire_machine::Mismatch).
///
/// A long response has more than `timeout`, for as long as it keeps coming.
pub fn ask(
    network: &Network,
    to: &Address,
    request: &Request,
    timeout: Duration,
) -> Result<Response> {
    let request = codec::encode(request);
    let limit = Options::new(network).limits.responses_to(&request);
    codec::decode(&ask_bytes(network.id(), to, request, limit, timeout)?).map_err(Error::other)
}

/// The same, for any port that is masked under `mask`, and a response of at most `limit` bytes.
pub fn ask_bytes(
    mask: Digest,
    to: &Address,
    request: Bytes,
    limit: usize,
    timeout: Duration,
) -> Result<Bytes> {
    let began = Instant::now();
    let mut stream = connect(to, timeout)?;
    stream.set_write_timeout(Some(timeout))?;
    let mut channel = Caller::new(mask, request, &mut Rng::from_os_rng());
    while !channel.writer.is_empty() {
        channel.writer.write(|bytes| stream.write(bytes))?;
    }
    let mut buffer = vec![0; 64 << 10];
    loop {
        let allowed = download::limit(timeout, channel.held(), began.elapsed());
        let left = allowed.checked_sub(began.elapsed()).ok_or(ErrorKind::TimedOut)?;
        stream.set_read_timeout(Some(left))?;
        let len = match stream.read(&mut buffer) {
            Ok(0) => return Err(Error::new(ErrorKind::UnexpectedEof, UNANSWERED)),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Err(ErrorKind::TimedOut)?,
            other => other?,
        };
        if let Some(reply) = channel.next(&mut &buffer[..len], limit).map_err(unwrapped)? {
            return Ok(reply.bytes);
        }
    }
}

fn unwrapped(frame: BadFrame) -> Error {
    match frame {
        BadFrame::Release(mismatch) => Error::other(mismatch),
        other => Error::other(other),
    }
}

/// Connects to the first of a host's addresses that answers.
pub fn connect(to: &Address, timeout: Duration) -> Result<TcpStream> {
    connect_any(names::resolve(to)?, timeout)
}

fn connect_any(addresses: Vec<SocketAddr>, timeout: Duration) -> Result<TcpStream> {
    let (deadline, mut dial) = (Instant::now() + timeout, Dial::new(addresses));
    let (mut poller, mut events) = (Poll::new()?, Events::with_capacity(1));
    loop {
        let start = |address| {
            let mut stream = mio::net::TcpStream::connect(address)?;
            poller.registry().register(&mut stream, Token(0), Interest::WRITABLE).map(|()| stream)
        };
        if let Some((_, stream)) = dial.advance(start)? {
            let stream = TcpStream::from(stream);
            return stream.set_nonblocking(false).map(|()| stream);
        }
        let left = deadline.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?;
        match poller.poll(&mut events, Some(left.min(HEAD_START))) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
    }
}
