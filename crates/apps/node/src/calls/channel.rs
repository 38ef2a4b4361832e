//! The connection that some calls share to one site, and a request on it.
//!
//! HTTP/2 goes straight to `h2`. Through hyper each request would pass two more tasks, and their channels.

use std::io::{self, ErrorKind};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, HOST, USER_AGENT};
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
pub const HEADER_BYTES: u32 = 16 << 10;

/// What may be on its way in answer to one request, and to all of a connection's.
pub const WINDOWS: [u32; 2] = [2 << 20, 5 << 20];

/// Until the server has given its own limit, the least that the RFC recommends.
pub const FIRST_STREAMS: usize = 100;

/// A response's progress is reported once this much of it has come.
const LONG: usize = 1024;

/// It connects when a call needs that. Dropping it closes its connections.
pub struct Channel {
    pub(super) dialler: Arc<Dialler>,
    pub site: Site,
    pub(super) is_pinned: bool,
    isolation: Isolation,
    /// Held while connecting, so that calls that begin together share the result.
    multiplexed: tokio::sync::Mutex<Option<h2::client::SendRequest<Bytes>>>,
    /// Where the server speaks only HTTP/1.1, each call at a time needs a connection.
    idle: Mutex<Vec<http1::SendRequest<Full<Bytes>>>>,
    /// One for each connection.
    tasks: Mutex<JoinSet<()>>,
    progress: Mutex<Progress>,
    pub(super) counts: Arc<Counts>,
    /// How much of those has been taken.
    taken: AtomicU64,
    /// With these, it uses none of its other connections.
    #[cfg(feature = "crowd")]
    pub(super) of_crowd: Option<Mutex<super::crowd::Connections>>,
}

enum Sender {
    One(http1::SendRequest<Full<Bytes>>),
    Two(h2::client::SendRequest<Bytes>),
}

enum Body {
    One(Incoming),
    Two(h2::RecvStream),
}

/// What a request brings.
pub enum Heard {
    Response(Bytes),
    /// This much of a long one.
    Part(usize),
}

pub fn hear_body(
    reader: &mut Reader,
    mut part: &[u8],
    mut hear: impl FnMut(Heard),
) -> io::Result<()> {
    let invalid = |why| io::Error::new(ErrorKind::InvalidData, why);
    while let Some(response) = reader.next(&mut part).map_err(invalid)? {
        hear(Heard::Response(response));
    }
    if reader.held() >= LONG {
        hear(Heard::Part(reader.held()));
    }
    Ok(())
}

impl Body {
    async fn next(&mut self) -> io::Result<Option<Bytes>> {
        match self {
            Self::One(body) => {
                let frame = body.frame().await.transpose().map_err(io::Error::other)?;
                Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
            }
            Self::Two(body) => {
                let data = body.data().await.transpose().map_err(io::Error::other)?;
                data.iter().for_each(|data| _ = body.flow_control().release_capacity(data.len()));
                Ok(data)
            }
        }
    }
}

impl Channel {
    pub fn new(dialler: Arc<Dialler>, site: Site, is_pinned: bool, isolation: Isolation) -> Self {
        let (multiplexed, idle, tasks, progress, counts, taken) = Default::default();
        Self {
            #[cfg(feature = "crowd")]
            of_crowd: dialler.for_crowd(&site).map(|to| super::crowd::Connections::new(to).into()),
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
        while let Some(data) = body.next().await? {
            hear_body(&mut reader, &data, &mut hear)?;
        }
        if let Sender::One(mut sender) = sender
            && sender.ready().await.is_ok()
        {
            lock(&self.idle).push(sender);
        }
        Ok(())
    }

    async fn send(&self, sender: &mut Sender, target: &Target) -> io::Result<Response<Body>> {
        let (host, path) = (self.site.authority(), format!("{}{}", self.site.path, target.path));
        let mut request = Request::builder().header(USER_AGENT, http::USER_AGENT);
        if let Some(body) = &target.body {
            request = request.method(Method::POST).header(CONTENT_TYPE, http::MEDIA_TYPE);
            request = request.header(CONTENT_LENGTH, body.len());
        }
        match sender {
            Sender::One(sender) => {
                let body = Full::new(target.body.clone().unwrap_or_default());
                let request = request.uri(path).header(HOST, host).body(body);
                let response = sender.send_request(request.map_err(io::Error::other)?).await;
                Ok(response.map_err(io::Error::other)?.map(Body::One))
            }
            Sender::Two(sender) => {
                let request = request.uri(format!("https://{host}{path}")).body(());
                let request = request.map_err(io::Error::other)?;
                let response = async {
                    let (response, mut stream) =
                        sender.send_request(request, target.body.is_none())?;
                    target.body.iter().try_for_each(|body| stream.send_data(body.clone(), true))?;
                    response.await
                };
                Ok(response.await.map_err(io::Error::other)?.map(Body::Two))
            }
        }
    }

    /// With whether it was opened for this call. Without `trusts_idle` it takes no idle HTTP/1.1
    /// connection, since they are closed together.
    async fn sender(&self, trusts_idle: bool) -> io::Result<(Sender, bool)> {
        let mut multiplexed = self.multiplexed.lock().await;
        // A new handle has no request waiting, so it is ready unless its connection takes no more.
        if let Some(mut sender) = multiplexed.clone()
            && let Poll::Ready(Ok(())) = sender.poll_ready(&mut Context::from_waker(Waker::noop()))
        {
            return Ok((Sender::Two(sender), false));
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
        let Self { dialler, site, .. } = self;
        let config = dialler.config(site.key.is_some())?;
        let stream = dialler.connect(&site.address, self.isolation, &self.progress).await?;
        let mut stream = Counted::new(stream, dialler.counts.clone());
        stream.own = Some(self.counts.clone());
        let stream = trust::shake(config, site, self.is_pinned, stream).await?;
        let is_multiplexed = stream.get_ref().1.alpn_protocol() == Some(ALPN[0]);
        let stream = Box::new(stream);
        if is_multiplexed {
            let mut builder = h2::client::Builder::new();
            builder.max_header_list_size(HEADER_BYTES).enable_push(false);
            builder.initial_window_size(WINDOWS[0]).initial_connection_window_size(WINDOWS[1]);
            let opened = builder.initial_max_send_streams(FIRST_STREAMS).handshake(stream);
            let (sender, connection) = opened.await.map_err(io::Error::other)?;
            self.keep(connection);
            Ok(Sender::Two(sender))
        } else {
            let mut builder = http1::Builder::new();
            let opened = builder.max_buf_size(4 * HEADER_BYTES as usize);
            let (sender, connection) =
                opened.handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
            self.keep(connection);
            Ok(Sender::One(sender))
        }
    }

    /// Runs a connection for as long as this channel lives.
    fn keep(&self, connection: impl Future + Send + 'static) {
        let mut tasks = lock(&self.tasks);
        while tasks.try_join_next().is_some() {}
        tasks.spawn(async { drop(connection.await) });
    }
}
