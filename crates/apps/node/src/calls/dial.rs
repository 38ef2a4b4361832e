//! Opening a TCP connection: to a host with several addresses, any of which may be silent
//! (RFC 8305), or through a proxy.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use lanternwire_machine::{Address, lock};
use rustls::ClientConfig;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::trust;
use crate::counted::Counts;
use crate::names::{Lookup, Names};
use crate::proxy::{Isolation, Tunnel};
use crate::{Failure, Options, Proxy, segments};

/// How long an address has to itself before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(250);

/// What all of a node's calls share.
pub struct Dialler {
    pub options: Options,
    pub counts: Arc<Counts>,
    names: Mutex<Names>,
    looked_up: Arc<Notify>,
    /// For sites without a key and with one, made when first needed.
    configs: [OnceLock<Arc<ClientConfig>>; 2],
}

/// How far the latest try at a connection has got.
#[derive(Clone, Copy)]
pub struct Progress {
    /// What it fails of if it ends now.
    pub reached: Failure,
    /// The address that took it.
    pub address: Option<SocketAddr>,
}

impl Default for Progress {
    fn default() -> Self {
        Self { reached: Failure::NoName, address: None }
    }
}

impl Dialler {
    pub fn new(options: Options) -> Self {
        let looked_up = Arc::new(Notify::new());
        let wake = looked_up.clone();
        let names = Names::new(move || wake.notify_waiters(), options.resolver).into();
        Self { options, counts: Arc::default(), names, looked_up, configs: Default::default() }
    }

    pub fn forget_names(&self) {
        lock(&self.names).forget();
    }

    /// Has the next connection to `to` begin with another address, since nothing came from this one.
    pub fn doubt(&self, to: &Address, address: SocketAddr) {
        lock(&self.names).failed(self.first_stop(to), address);
    }

    pub fn config(&self, has_key: bool) -> io::Result<Arc<ClientConfig>> {
        let held = &self.configs[usize::from(has_key)];
        if let Some(config) = held.get() {
            return Ok(config.clone());
        }
        let config = trust::config(has_key, self.options.more_roots.as_deref())?;
        Ok(held.get_or_init(|| config).clone())
    }

    /// Where a crowd's own connections would reach this site, if they can and that is known yet.
    #[cfg(feature = "crowd")]
    pub fn for_crowd(&self, site: &lanternwire_machine::Site) -> Option<SocketAddr> {
        let Options { plays_crowd: true, proxy: None, .. } = self.options else { return None };
        match lock(&self.names).lookup(&site.address) {
            Lookup::Found(addresses) => addresses.first().copied().filter(|_| site.key.is_some()),
            Lookup::Missing | Lookup::Pending => None,
        }
    }

    /// The only place that it may look up and connect to.
    fn first_stop<'a>(&'a self, to: &'a Address) -> &'a Address {
        self.options.proxy.as_ref().map_or(to, |proxy| &proxy.address)
    }

    pub async fn connect(
        &self,
        to: &Address,
        isolation: Isolation,
        progress: &Mutex<Progress>,
    ) -> io::Result<TcpStream> {
        let (proxy, stop) = (self.options.proxy.as_ref(), self.first_stop(to));
        let reach = |direct| proxy.map_or(direct, |_| Failure::NoProxy);
        *lock(progress) = Progress { reached: reach(Failure::NoName), address: None };
        let addresses = self.look_up(stop).await?;
        lock(progress).reached = reach(Failure::NoConnection);
        // Until one connects, the first is the one to doubt.
        lock(progress).address = addresses.first().copied();
        let (address, mut stream) = self.race(addresses).await?;
        lock(&self.names).worked(stop, address);
        lock(progress).address = Some(address);
        stream.set_nodelay(true)?;
        if self.options.small_segments {
            segments::once_connected(&*SockRef::from(&stream))?;
        }
        if let Some(proxy) = proxy {
            dig(&mut stream, proxy, to, isolation, progress).await?;
        }
        lock(progress).reached = Failure::NoAnswer;
        Ok(stream)
    }

    async fn look_up(&self, name: &Address) -> io::Result<Vec<SocketAddr>> {
        loop {
            let looked_up = self.looked_up.notified();
            let found = lock(&self.names).lookup(name);
            match found {
                Lookup::Found(addresses) => return Ok(addresses),
                Lookup::Missing => {
                    return Err(io::Error::new(ErrorKind::NotFound, "its host name is unknown"));
                }
                Lookup::Pending => drop(timeout(HEAD_START, looked_up).await),
            }
        }
    }

    /// Begins with each address in turn, and keeps the first that connects. If none does, the error is
    /// that of the last one that this machine had a route to.
    async fn race(&self, addresses: Vec<SocketAddr>) -> io::Result<(SocketAddr, TcpStream)> {
        let attempt = |address| {
            let socket = self.bind_for(address).map(|it| TcpSocket::from_std_stream(it.into()));
            async move { Ok((address, socket?.connect(address).await?)) }
        };
        if let [only] = addresses[..] {
            return attempt(only).await;
        }
        let (mut left, mut trying, mut failure) = (addresses.into_iter(), JoinSet::new(), None);
        loop {
            left.next().map(|address| trying.spawn(attempt(address)));
            let patience = if left.len() > 0 { HEAD_START } else { Duration::MAX };
            match timeout(patience, trying.join_next()).await {
                Err(_) => {}
                Ok(None) => return Err(failure.unwrap_or(ErrorKind::NotFound.into())),
                Ok(Some(ended)) => match ended? {
                    Ok(connected) => return Ok(connected),
                    Err(error) if failure.is_some() && crate::reach::is_no_route(&error) => {}
                    Err(error) => failure = Some(error),
                },
            }
        }
    }

    /// A socket that is ready to connect.
    pub fn bind_for(&self, to: SocketAddr) -> io::Result<Socket> {
        let socket = Socket::new(Domain::for_address(to), Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        if let Some((first, count @ 1..)) = self.options.spread_sources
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
        if self.options.small_segments {
            segments::before_connecting(&socket)?;
        }
        Ok(socket)
    }
}

/// Has the proxy at the other end of `stream` connect to `to`.
async fn dig(
    stream: &mut TcpStream,
    proxy: &Proxy,
    to: &Address,
    isolation: Isolation,
    progress: &Mutex<Progress>,
) -> io::Result<()> {
    let mut tunnel = Tunnel::new(proxy, to, isolation).ok_or(ErrorKind::InvalidInput)?;
    let mut heard = vec![0; 1024];
    loop {
        stream.write_all(&std::mem::take(&mut tunnel.unsent)).await?;
        lock(progress).reached = tunnel.stalled();
        let len @ 1.. = stream.read(&mut heard).await? else {
            return Err(ErrorKind::UnexpectedEof.into());
        };
        match tunnel.hear(&heard[..len], proxy, to) {
            Ok(false) => {}
            Ok(true) => return Ok(()),
            Err(failure) => {
                lock(progress).reached = failure;
                return Err(io::Error::new(ErrorKind::ConnectionRefused, "the proxy refused"));
            }
        }
    }
}
