//! Connecting to a host that has several addresses, any of which may be silent (RFC 8305).

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::net::TcpStream;

/// How long an address has to itself before the next is tried beside it.
pub const HEAD_START: Duration = Duration::from_millis(250);

/// Attempts at one host's addresses, begun in order. The first to connect is kept.
pub struct Dial {
    left: VecDeque<SocketAddr>,
    trying: Vec<(SocketAddr, TcpStream)>,
    next_at: Instant,
    error: io::Error,
}

impl Dial {
    pub fn new(addresses: Vec<SocketAddr>) -> Self {
        let error = io::Error::new(ErrorKind::NotFound, "its host name has no address");
        Self { left: addresses.into(), trying: Vec::new(), next_at: Instant::now(), error }
    }

    /// Call it when a socket that `start` made has an event, and once in each [`HEAD_START`]. It
    /// fails with the last attempt's error once all have failed.
    pub fn advance(
        &mut self,
        mut start: impl FnMut(SocketAddr) -> io::Result<TcpStream>,
    ) -> io::Result<Option<(SocketAddr, TcpStream)>> {
        let now = Instant::now();
        for (address, stream) in std::mem::take(&mut self.trying) {
            match stream.take_error()? {
                Some(error) => (self.error, self.next_at) = (error, now),
                None if stream.peer_addr().is_ok() => return Ok(Some((address, stream))),
                None => self.trying.push((address, stream)),
            }
        }
        while let Some(address) = self.left.pop_front_if(|_| self.next_at <= now) {
            match start(address) {
                Ok(stream) => {
                    self.trying.push((address, stream));
                    self.next_at = now + HEAD_START;
                }
                Err(error) => self.error = error,
            }
        }
        if self.trying.is_empty() {
            return Err(std::mem::replace(&mut self.error, ErrorKind::NotConnected.into()));
        }
        Ok(None)
    }
}
