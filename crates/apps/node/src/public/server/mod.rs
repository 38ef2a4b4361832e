//! The public port's threads, and the life of a connection.
//!
//! A phone's connection always ends in a reset. Linux notes the other end's address in `tcp_metrics`,
//! for any user to read, whenever one ends in the orderly way, and keeps it in `TIME_WAIT` too.

pub mod certificate;
mod exchange;
mod handshakes;
mod share;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use lanternwire_transport::http::Routes;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use self::certificate::Certificates;
use self::share::{Place, Worker};
use super::ledger::{ConnectionId, Ledger, lock};
use crate::counted::{Counted, Counts};
use crate::thread::Thread;
use crate::{Error, Options};

/// With more, the machine's own share of each request would be the limit.
const MOST_THREADS: usize = 8;

/// How often each wakes, at most. A request and its response may each wait that long.
const TURNS_A_ROUND: u32 = 200;
const LONGEST_TURN: Duration = Duration::from_millis(5);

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
    _threads: Vec<Thread>,
}

struct Server {
    options: Options,
    routes: Routes,
    ledger: Arc<Mutex<Ledger>>,
    counts: Arc<Counts>,
    /// `None` for plain HTTP.
    certificates: Option<Arc<Certificates>>,
    http: auto::Builder<TokioExecutor>,
    workers: Vec<Arc<Worker>>,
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
        let start = |_| Thread::start("https", (options.round / TURNS_A_ROUND).min(LONGEST_TURN));
        // The first only accepts. Behind handshakes, callers would grow stale in the kernel's queue.
        let threads = (0..=(cores - 1).clamp(1, MOST_THREADS)).map(start);
        let threads = threads.collect::<io::Result<Vec<_>>>()?;
        let entered = threads[0].tasks.runtime.enter();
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
            workers: threads[1..].iter().map(|one| Worker::start(one.tasks.clone())).collect(),
            is_closing: watch::Sender::new(false),
        });
        tokio::spawn(server.clone().accept(TcpListener::from_std(listener.into())?));
        tokio::spawn(server.clone().sweep());
        drop(entered);
        Ok(Self { server, _threads: threads })
    }

    pub fn close(&self) {
        self.server.is_closing.send_replace(true);
    }

    pub fn certificate_left_ms(&self) -> Option<u64> {
        Some(self.server.certificates.as_ref()?.time_left()?.as_millis() as u64)
    }
}

impl Server {
    async fn sweep(self: Arc<Self>) {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            Ledger::sweep(&self.ledger, Instant::now());
        }
    }

    async fn closing(&self) {
        self.is_closing.subscribe().wait_for(|is_closing| *is_closing).await.ok();
    }

    fn is_proxy(&self, address: IpAddr) -> bool {
        self.options.https.proxies.iter().any(|proxy| proxy.contains(&address.to_canonical()))
    }

    /// Connections never wait in the kernel, where a flood would be first. A closing port still takes
    /// those that have come.
    async fn accept(self: Arc<Self>, listener: TcpListener) {
        // The thread may have been resting when the port was closed, and must look once more.
        let mut closing = pin!(async {
            self.closing().await;
            tokio::task::yield_now().await;
        });
        loop {
            let accepted = tokio::select! {
                biased;
                accepted = listener.accept() => accepted,
                () = &mut closing => return,
            };
            match accepted.and_then(|(stream, address)| Ok((stream.into_std()?, address))) {
                Ok((stream, address)) => self.take(stream, address),
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!("can't accept a public connection: {error}");
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            }
        }
    }

    fn take(self: &Arc<Self>, stream: std::net::TcpStream, address: SocketAddr) {
        let is_proxy = self.is_proxy(address.ip());
        if self.certificates.is_none() && !is_proxy {
            self.counts.malformed.fetch_add(1, Relaxed);
            return tracing::warn!("refused plain HTTP from an address that is not in `proxies`");
        }
        if is_proxy {
            SockRef::from(&stream).set_linger(None).ok();
        }
        let origin = (!is_proxy).then(|| self.options.origins.of(address));
        let Some((id, closed)) = Ledger::connect(&self.ledger, origin) else { return };
        let caller = Arc::new(Caller { server: self.clone(), id, address, is_proxy });
        let place = Place::among(&self.workers, is_proxy);
        place.worker.tasks.runtime.clone().spawn(async move {
            tokio::select! {
                biased;
                _ = closed => {}
                () = caller.serve(stream, place) => {}
            }
            lock(&caller.server.ledger).disconnect(id);
        });
    }
}

impl Caller {
    async fn serve(self: &Arc<Self>, stream: std::net::TcpStream, mut place: Place) {
        let Ok(stream) = TcpStream::from_std(stream) else { return };
        let mut stream = Counted::new(stream, self.server.counts.clone());
        stream.closes_last = !self.is_proxy;
        let Some(certificates) = &self.server.certificates else {
            return Box::pin(self.speak(stream)).await;
        };
        let turn = async {
            let goes = place.worker.handshakes.wait(self.server.options.origins.of(self.address));
            let goes = goes.await;
            (!goes).then(|| lock(&self.server.ledger).count_shed());
            goes
        };
        // Each is boxed, so that a connection never holds room for both.
        let shaken = Box::pin(certificates.shake(stream, SEND_BUFFER, turn)).await;
        place.settle();
        match shaken {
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
