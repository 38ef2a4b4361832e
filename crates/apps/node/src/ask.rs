//! One blocking request to a public port, for commands and tools that run no node.

use std::io::{Error, ErrorKind, Read, Result, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use lanternwire_machine::Address;
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::{Request, Response};

use crate::Options;
use crate::frame::{ONLY, Outbox, Reader};

/// Sends a request on a new connection and returns its first response.
pub fn ask(to: &Address, request: &Request, timeout: Duration) -> Result<Response> {
    let deadline = Instant::now() + timeout;
    let mut stream = connect(to, timeout)?;
    stream.set_write_timeout(Some(timeout))?;
    let mut outbox = Outbox::default();
    outbox.push(ONLY, codec::encode(request));
    while !outbox.is_empty() {
        outbox.write(|slices| stream.write_vectored(slices))?;
    }
    let (mut reader, mut buffer) = (Reader::default(), vec![0; 64 << 10]);
    let limit = Options::default().limits.message;
    loop {
        let left = deadline.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?;
        stream.set_read_timeout(Some(left))?;
        let len = match stream.read(&mut buffer) {
            Ok(0) => return Err(Error::new(ErrorKind::UnexpectedEof, "it hung up unanswered")),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Err(ErrorKind::TimedOut)?,
            other => other?,
        };
        if let Some((_, bytes)) = reader.next(&mut &buffer[..len], limit).map_err(Error::other)? {
            return codec::decode(&bytes).map_err(Error::other);
        }
    }
}

/// Connects to the first of a host's addresses that answers.
pub fn connect(to: &Address, timeout: Duration) -> Result<TcpStream> {
    let mut stream = Err(Error::new(ErrorKind::NotFound, "its host name has no address"));
    for address in (to.host.as_str(), to.port).to_socket_addrs()? {
        stream = stream.or_else(|_| TcpStream::connect_timeout(&address, timeout));
    }
    stream
}
