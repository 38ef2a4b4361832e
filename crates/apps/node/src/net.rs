//! What links, the public port and calls share: the poller's registry, counters and socket calls.

use std::io::{self, ErrorKind, Read};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use lanternwire_machine::{Address, Input, Now, Origin};
use lanternwire_transport::shaper::Shaper;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use socket2::{Domain, Socket, Type};

use crate::meter::{Cap, Traffic};
use crate::names::Names;
use crate::{Error, Options};

pub struct Net {
    pub options: Options,
    pub registry: Registry,
    pub names: Names,
    pub traffic: Traffic,
    /// How many servers may have links to this one.
    pub admitted: usize,
    pub cap: Cap,
    pub shaper: Shaper,
    pub began: Instant,
    pub now: Now,
    /// For the machine, in order.
    pub inputs: Vec<Input>,
    /// One read's worth of bytes.
    pub scratch: Box<[u8]>,
}

/// Whose socket an event is about.
#[derive(Clone, Copy)]
pub enum Source {
    Waker,
    LinkPort,
    Link(usize),
    /// A crowd's connection, by its descriptor.
    Call(usize),
}

impl From<Source> for Token {
    fn from(source: Source) -> Self {
        Self(match source {
            Source::Waker => 0,
            Source::LinkPort => 1,
            Source::Link(slot) => 2 * slot + 2,
            Source::Call(descriptor) => 2 * descriptor + 3,
        })
    }
}

impl From<Token> for Source {
    fn from(Token(token): Token) -> Self {
        match token {
            0 => Self::Waker,
            1 => Self::LinkPort,
            _ if token % 2 == 0 => Self::Link(token / 2 - 1),
            _ => Self::Call(token / 2 - 1),
        }
    }
}

impl Net {
    /// The descriptors that links and files leave for calls and callers.
    pub fn sockets(&self) -> usize {
        let (limits, descriptors) = (&self.options.limits, self.descriptors());
        match self.options.peers {
            Some(_) => limits.sockets(descriptors, self.admitted),
            None => limits.sockets_if_undialled(descriptors, self.admitted),
        }
    }

    /// Any further call ends at once. A server keeps a quarter of its sockets for its callers.
    pub fn most_calls(&self) -> usize {
        const CLIENT_FILES: usize = 64;
        match self.options.peers.or(self.options.public) {
            Some(_) => self.sockets() / 4 * 3,
            None => self.descriptors().saturating_sub(CLIENT_FILES),
        }
    }

    fn descriptors(&self) -> usize {
        usize::try_from(self.traffic.descriptor_limit).unwrap_or(usize::MAX)
    }

    /// Whether the bandwidth cap leaves anything to send with.
    pub fn may_send(&self) -> bool {
        self.cap.allows(&self.traffic)
    }

    /// The shaper's clock. `now` may be a turn old, which would pass for a queue.
    pub fn line_time(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn watch(&self, stream: &mut TcpStream, source: Source) -> io::Result<()> {
        self.registry.register(stream, source.into(), Interest::READABLE | Interest::WRITABLE)
    }

    pub fn origin(&self, caller: SocketAddr) -> Origin {
        self.options.origins.of(caller)
    }

    /// Reads once into the scratch buffer. Zero bytes means "not now"; the end is an error.
    pub fn read(&mut self, mut stream: &TcpStream) -> io::Result<usize> {
        match stream.read(&mut self.scratch) {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if would_block(&error) => Ok(0),
            other => other,
        }
    }
}

/// `TCP_RTO_MAX_MS`, which Linux has had since 6.15.
#[cfg(target_os = "linux")]
const LONGEST_RESENDING: i32 = 44;

/// Has TCP send a lost segment again within this time, however often it has been lost.
#[cfg(target_os = "linux")]
pub fn resend_within(stream: &impl std::os::fd::AsRawFd, time: Duration) -> nix::Result<()> {
    use nix::libc::{IPPROTO_TCP, setsockopt};
    let (socket, ms) = (stream.as_raw_fd(), time.as_millis() as i32);
    let (value, len) = ((&raw const ms).cast(), size_of_val(&ms) as _);
    // SAFETY: the call only reads `ms`, whose length it is given.
    #[allow(unsafe_code, reason = "no safe wrapper exists")]
    let result = unsafe { setsockopt(socket, IPPROTO_TCP, LONGEST_RESENDING, value, len) };
    nix::errno::Errno::result(result).map(drop)
}

/// Some systems say "not connected" of a socket that is still connecting.
pub fn would_block(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected)
}

/// Where to listen so as to be reached at `address`. A name may have addresses of either family,
/// now or later, so it gets both.
pub fn listen_address(address: &Address) -> SocketAddr {
    let ip = match address.host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        Ok(IpAddr::V6(_)) | Err(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(ip, address.port)
}

/// `[::]` means every address of every family that the kernel has, whatever the system's default.
///
/// Connections that it accepts inherit `TCP_NODELAY`, which saves a system call on each.
pub fn listen(address: SocketAddr) -> Result<TcpListener, Error> {
    let open = || {
        let socket = match Socket::new(Domain::for_address(address), Type::STREAM, None) {
            Err(error)
                if error.raw_os_error() == Some(nix::libc::EAFNOSUPPORT)
                    && address.ip() == Ipv6Addr::UNSPECIFIED =>
            {
                return listen((Ipv4Addr::UNSPECIFIED, address.port()).into())
                    .map_err(io::Error::other);
            }
            socket => socket?,
        };
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_reuse_address(true)?;
        socket.set_tcp_nodelay(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(i32::MAX)?;
        Ok(TcpListener::from_std(socket.into()))
    };
    open().map_err(|cause| Error::Listen { address, cause })
}

/// Raises the limit on open files as far as it may go, and returns it.
pub fn raise_descriptor_limit() -> io::Result<u64> {
    use nix::sys::resource::{Resource, getrlimit, setrlimit};
    let (soft, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(setrlimit(Resource::RLIMIT_NOFILE, hard, hard).map_or(soft, |()| hard))
}
