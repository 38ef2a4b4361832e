//! The connection that some calls share to one site, and a request on it.

use std::io::{self, ErrorKind};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper::header::{CONTENT_TYPE, HOST, USER_AGENT};
use hyper::{Method, Request, Response};
use hyper_util::rt::TokioIo;
use lanternwire_machine::{Site, lock};
use lanternwire_transport::http::{self, Reader, Target};
use tokio::task::JoinSet;

use super::dial::{Dialler, Progress};
use super::trust::{self, ALPN};
use crate::Failure;
use crate::counted::{Counted, Counts};
use crate::proxy::Isolation;

/// The most that a response's headers may take.
const HEADER_BYTES: u32 = 16 << 10;

/// A response's progress is reported once this much of it has come.
const LONG: usize = 1024;

/// It connects when a call needs that. Dropping it closes its connections.
pub struct Channel {
    dialler: Arc<Dialler>,
    pub site: Site,
    is_pinned: bool,
    isolation: Isolation,
    /// Held while connecting, so that calls that begin together share the result.
    multiplexed: tokio::sync::Mutex<Option<http2::SendRequest<Full<Bytes>>>>,
    /// Where the server speaks only HTTP/1.1, each call at a time needs a connection.
    idle: Mutex<Vec<http1::SendRequest<Full<Bytes>>>>,
    tasks: Arc<Mutex<JoinSet<()>>>,
    progress: Mutex<Progress>,
    counts: Arc<Counts>,
    /// How much of those has been taken.
    taken: AtomicU64,
}

enum Sender {
    One(http1::SendRequest<Full<Bytes>>),
    Two(http2::SendRequest<Full<Bytes>>),
}

/// What a request brings.
pub enum Heard {
    Response(Bytes),
    /// This much of a long one.
    Part(usize),
}

/// Runs hyper's tasks for as long as their channel lives.
#[derive(Clone)]
struct Tasks(Weak<Mutex<JoinSet<()>>>);

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for Tasks {
    fn execute(&self, task: F) {
        if let Some(tasks) = self.0.upgrade() {
            let mut tasks = lock(&tasks);
            while tasks.try_join_next().is_some() {}
            tasks.spawn(async { drop(task.await) });
        }
    }
}

impl Channel {
    pub fn new(dialler: Arc<Dialler>, site: Site, is_pinned: bool, isolation: Isolation) -> Self {
        let (multiplexed, idle, tasks, progress, counts, taken) = Default::default();
        Self {
            dialler,
            site,
            is_pinned,
            isolation,
            multiplexed,
            idle,
            tasks,
            progress,
            counts,
            taken,
        }
    }

    /// How many bytes have come on its connections.
    pub fn heard(&self) -> u64 {
        self.counts.received.load(Relaxed)
    }

    /// How many bytes have crossed its connections, both ways, since this was last called.
    pub fn take_carried(&self) -> u64 {
        let all = self.heard() + self.counts.sent.load(Relaxed);
        all - self.taken.swap(all, Relaxed)
    }

    /// What a call that has had no response fails of if it ends now.
    pub fn reached(&self) -> Failure {
        lock(&self.progress).reached
    }

    /// Has the next connection to its host begin with another address.
    pub fn doubt(&self) {
        let address = lock(&self.progress).address;
        address.inspect(|address| self.dialler.doubt(&self.site.address, *address));
    }

    /// Makes a request, and passes on its responses, which may take `limit` bytes in all.
    pub async fn fetch(
        &self,
        target: &Target,
        limit: usize,
        mut hear: impl FnMut(Heard),
    ) -> io::Result<()> {
        let (mut sender, is_new) = self.sender(true).await?;
        let mut response = self.send(&mut sender, target).await;
        // A server closes an idle connection without waiting to see whether a request is on its way.
        if response.is_err() && !is_new {
            (sender, _) = self.sender(false).await?;
            response = self.send(&mut sender, target).await;
        }
        let (head, mut body) = response?.into_parts();
        let content_type = head.headers.get(CONTENT_TYPE).map(|value| value.as_bytes());
        http::check_head(head.status.as_u16(), content_type).map_err(io::Error::other)?;
        let mut reader = Reader::new(limit);
        while let Some(frame) = body.frame().await {
            let data = frame.map_err(io::Error::other)?.into_data().unwrap_or_default();
            let mut input = &data[..];
            let invalid = |why| io::Error::new(ErrorKind::InvalidData, why);
            while let Some(response) = reader.next(&mut input).map_err(invalid)? {
                hear(Heard::Response(response));
            }
            if reader.held() >= LONG {
                hear(Heard::Part(reader.held()));
            }
        }
        if let Sender::One(mut sender) = sender
            && sender.ready().await.is_ok()
        {
            lock(&self.idle).push(sender);
        }
        Ok(())
    }

    async fn send(&self, sender: &mut Sender, target: &Target) -> io::Result<Response<Incoming>> {
        let (host, path) = (self.site.authority(), format!("{}{}", self.site.path, target.path));
        let mut request = Request::builder().header(USER_AGENT, http::USER_AGENT);
        if target.body.is_some() {
            request = request.method(Method::POST).header(CONTENT_TYPE, http::MEDIA_TYPE);
        }
        let request = match sender {
            Sender::One(_) => request.uri(path).header(HOST, host),
            Sender::Two(_) => request.uri(format!("https://{host}{path}")),
        };
        let body = Full::new(target.body.clone().unwrap_or_default());
        let request = request.body(body).map_err(io::Error::other)?;
        match sender {
            Sender::One(sender) => sender.send_request(request).await,
            Sender::Two(sender) => sender.send_request(request).await,
        }
        .map_err(io::Error::other)
    }

    /// With whether it was opened for this call. Without `trusts_idle` it takes no idle HTTP/1.1
    /// connection, since they are closed together.
    async fn sender(&self, trusts_idle: bool) -> io::Result<(Sender, bool)> {
        let mut multiplexed = self.multiplexed.lock().await;
        if let Some(sender) = multiplexed.as_ref().filter(|sender| !sender.is_closed()) {
            return Ok((Sender::Two(sender.clone()), false));
        }
        lock(&self.idle).retain(|sender| trusts_idle && sender.is_ready());
        if let Some(sender) = lock(&self.idle).pop() {
            return Ok((Sender::One(sender), false));
        }
        // Boxed, so that a call on an open connection needs no room for a handshake.
        let sender = Box::pin(self.connect()).await?;
        if let Sender::Two(sender) = &sender {
            *multiplexed = Some(sender.clone());
        }
        Ok((sender, true))
    }

    async fn connect(&self) -> io::Result<Sender> {
        use hyper::rt::Executor;
        let Self { dialler, site, .. } = self;
        let config = dialler.config(site.key.is_some())?;
        let stream = dialler.connect(&site.address, self.isolation, &self.progress).await?;
        let mut stream = Counted::new(stream, dialler.counts.clone());
        stream.own = Some(self.counts.clone());
        let stream = trust::shake(config, site, self.is_pinned, stream).await?;
        let is_multiplexed = stream.get_ref().1.alpn_protocol() == Some(ALPN[0]);
        let (stream, tasks) = (TokioIo::new(Box::new(stream)), Tasks(Arc::downgrade(&self.tasks)));
        if is_multiplexed {
            let mut builder = http2::Builder::new(tasks.clone());
            let opened = builder.max_header_list_size(HEADER_BYTES).handshake(stream);
            let (sender, connection) = opened.await.map_err(io::Error::other)?;
            tasks.execute(connection);
            Ok(Sender::Two(sender))
        } else {
            let mut builder = http1::Builder::new();
            let opened = builder.max_buf_size(4 * HEADER_BYTES as usize).handshake(stream);
            let (sender, connection) = opened.await.map_err(io::Error::other)?;
            tasks.execute(connection);
            Ok(Sender::One(sender))
        }
    }
}
