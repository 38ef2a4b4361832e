//! The public port's threads, and the life of a connection.
//!
//! A phone's connection always ends in a reset. Linux notes the other end's address in `tcp_metrics`,
//! for any user to read, whenever one ends in the orderly way, and keeps it in `TIME_WAIT` too.

pub mod certificate;
mod exchange;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};

use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use lanternwire_machine::{FairQueue, lock};
use lanternwire_transport::http::Routes;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{self, Runtime};
use tokio::sync::watch;

use self::certificate::Certificates;
use super::ledger::{ConnectionId, Ledger};
use crate::counted::{Counted, Counts};
use crate::{Error, Options};

/// With more, the machine's own share of each request would be the limit.
const MOST_THREADS: usize = 8;

/// Connections that may wait for their handshakes, and how many begin in one turn.
const MOST_WAITING: usize = 1024;
const TURN_HANDSHAKES: usize = 64;

/// What a request's headers may take, and the requests that one connection may have open.
const HEADER_BYTES: u32 = 16 << 10;
const MOST_STREAMS: u32 = 1024;
/// What a connection may have ready to send, in each of HTTP, TLS and the kernel.
const SEND_BUFFER: usize = 32 << 10;

/// How long a closing port waits for the requests of the connections that it has just taken.
pub const GRACE: Duration = Duration::from_millis(500);

/// Dropping it closes every connection.
pub struct Threads {
    server: Arc<Server>,
    runtime: Option<Runtime>,
}

struct Server {
    options: Options,
    routes: Routes,
    ledger: Arc<Mutex<Ledger>>,
    counts: Arc<Counts>,
    /// `None` for plain HTTP.
    certificates: Option<Arc<Certificates>>,
    http: auto::Builder<TokioExecutor>,
    is_closing: watch::Sender<bool>,
}

/// One connection's place in the ledger.
struct Caller {
    server: Arc<Server>,
    id: ConnectionId,
    address: SocketAddr,
    is_proxy: bool,
}

impl Threads {
    pub fn start(
        listener: mio::net::TcpListener,
        options: &Options,
        ledger: Arc<Mutex<Ledger>>,
        counts: Arc<Counts>,
    ) -> Result<Self, Error> {
        // Connections inherit these, so even a process that is killed resets them.
        SockRef::from(&listener).set_linger(Some(Duration::ZERO))?;
        #[cfg(target_os = "linux")]
        SockRef::from(&listener).set_tcp_notsent_lowat(SEND_BUFFER as u32)?;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut builder = runtime::Builder::new_multi_thread();
        builder.worker_threads((cores - 1).clamp(1, MOST_THREADS)).thread_name("https");
        let runtime = builder.enable_all().build()?;
        let entered = runtime.enter();
        let mut http = auto::Builder::new(TokioExecutor::new());
        http.http1().max_buf_size(SEND_BUFFER);
        http.http2()
            .max_header_list_size(HEADER_BYTES)
            .max_concurrent_streams(MOST_STREAMS)
            .max_send_buf_size(SEND_BUFFER)
            .initial_connection_window_size(256 << 10);
        let routes = if options.https.is_meeting { Routes::meeting } else { Routes::new };
        let server = Arc::new(Server {
            options: options.clone(),
            routes: routes(options.network),
            ledger,
            counts,
            certificates: Certificates::start(options)?,
            http,
            is_closing: watch::Sender::new(false),
        });
        runtime.spawn(server.clone().accept(TcpListener::from_std(listener.into())?));
        runtime.spawn(server.clone().sweep());
        drop(entered);
        Ok(Self { server, runtime: Some(runtime) })
    }

    pub fn close(&self) {
        self.server.is_closing.send_replace(true);
    }

    pub fn certificate_left_ms(&self) -> Option<u64> {
        Some(self.server.certificates.as_ref()?.time_left()?.as_millis() as u64)
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(|runtime| runtime.shutdown_timeout(GRACE));
    }
}

impl Server {
    async fn sweep(self: Arc<Self>) {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            lock(&self.ledger).sweep(Instant::now());
        }
    }

    async fn closing(&self) {
        self.is_closing.subscribe().wait_for(|is_closing| *is_closing).await.ok();
    }

    fn is_proxy(&self, address: IpAddr) -> bool {
        self.options.https.proxies.iter().any(|proxy| proxy.contains(&address.to_canonical()))
    }

    /// Accepting is cheap and a handshake is not. So when the threads fall behind, connections wait
    /// here, where addresses take turns, and not in the kernel, where a flood would be first.
    async fn accept(self: Arc<Self>, listener: TcpListener) {
        let mut waiting = FairQueue::new(MOST_WAITING, MOST_WAITING);
        let mut closing = pin!(self.closing());
        let (mut listener, mut is_closing) = (Some(listener), false);
        while listener.is_some() || !waiting.is_empty() {
            let failure = std::future::poll_fn(|context| {
                let Some(open) = &listener else { return Poll::Ready(None) };
                is_closing = is_closing || closing.as_mut().poll(context).is_ready();
                for _ in 0..2 * TURN_HANDSHAKES {
                    let (stream, address) = match open.poll_accept(context) {
                        Poll::Ready(Ok(accepted)) => accepted,
                        Poll::Ready(Err(error)) => return Poll::Ready(Some(error)),
                        Poll::Pending if is_closing => {
                            return Poll::Ready(listener.take().and(None));
                        }
                        Poll::Pending if waiting.is_empty() => return Poll::Pending,
                        Poll::Pending => break,
                    };
                    let origin = self.options.origins.of(address);
                    if waiting.push(origin, (stream, address)).is_some() {
                        lock(&self.ledger).count_shed();
                    }
                }
                Poll::Ready(None)
            });
            let failure = failure.await;
            for (_, (stream, address)) in
                std::iter::from_fn(|| waiting.pop(|_| true)).take(TURN_HANDSHAKES)
            {
                self.take(stream, address);
            }
            if let Some(error) = failure.filter(|it| it.kind() != io::ErrorKind::ConnectionAborted)
            {
                tracing::warn!("can't accept a public connection: {error}");
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            tokio::task::yield_now().await;
        }
    }

    fn take(self: &Arc<Self>, stream: TcpStream, address: SocketAddr) {
        let is_proxy = self.is_proxy(address.ip());
        if self.certificates.is_none() && !is_proxy {
            self.counts.malformed.fetch_add(1, Relaxed);
            return tracing::warn!("refused plain HTTP from an address that is not in `proxies`");
        }
        if is_proxy {
            SockRef::from(&stream).set_linger(None).ok();
        }
        let mut stream = Counted::new(stream, self.counts.clone());
        stream.closes_last = !is_proxy;
        let origin = (!is_proxy).then(|| self.options.origins.of(address));
        let (id, closed) = lock(&self.ledger).connect(origin);
        let caller = Arc::new(Caller { server: self.clone(), id, address, is_proxy });
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = closed => {}
                () = caller.serve(stream) => {}
            }
            lock(&caller.server.ledger).disconnect(id);
        });
    }
}

impl Caller {
    async fn serve(self: &Arc<Self>, stream: Counted) {
        let Some(certificates) = &self.server.certificates else {
            return Box::pin(self.speak(stream)).await;
        };
        // Each is boxed, so that a connection never holds room for both.
        match Box::pin(certificates.shake(stream, SEND_BUFFER)).await {
            Ok(Some(stream)) => Box::pin(self.speak(stream)).await,
            Err(why) if why.kind() == io::ErrorKind::InvalidData => {
                self.server.counts.malformed.fetch_add(1, Relaxed);
                tracing::debug!("a public handshake failed: {why}");
            }
            Ok(None) | Err(_) => {}
        }
    }

    async fn speak(self: &Arc<Self>, stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) {
        let service = service_fn(|request| exchange::answer(self.clone(), request));
        let mut connection = pin!(self.server.http.serve_connection(TokioIo::new(stream), service));
        let closing = async {
            self.server.closing().await;
            tokio::time::sleep(GRACE).await;
        };
        tokio::select! {
            biased;
            _ = connection.as_mut() => return,
            () = closing => connection.as_mut().graceful_shutdown(),
        }
        connection.await.ok();
    }
}
