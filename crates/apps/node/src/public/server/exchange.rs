//! One HTTP request, from its head to the end of its response.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, MutexGuard};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::header::{self, HeaderMap, HeaderName, HeaderValue};
use hyper::{Request, Response, StatusCode};
use lanternwire_machine::RequestId;
use lanternwire_transport::connections::lingering;
use lanternwire_transport::http::{Head, Lifetime, MEDIA_TYPE, Refusal, Route};

use super::Caller;
use crate::public::ledger::{First, Ledger, lock};

const FORWARDED_FOR: HeaderName = HeaderName::from_static("x-forwarded-for");
const BUFFERING: HeaderName = HeaderName::from_static("x-accel-buffering");

/// What a browser is told before it sends a request that a form could not.
const PREFLIGHT: [(HeaderName, &str); 3] = [
    (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST"),
    (header::ACCESS_CONTROL_ALLOW_HEADERS, "content-type"),
    (header::ACCESS_CONTROL_MAX_AGE, "86400"),
];

/// A request's place in the ledger.
struct Entry {
    caller: Arc<Caller>,
    id: RequestId,
}

/// A response's body, which the ledger holds until the connection has room for it.
#[derive(Default)]
pub struct Responses {
    /// `None` once it has ended.
    entry: Option<Arc<Entry>>,
    len: Option<usize>,
}

/// A part of a body. HTTP/2 keeps one for as long as the caller withholds its window, so the request
/// stays in the ledger until then.
struct Chunk(Vec<u8>, Arc<Entry>);

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        self.1.ledger().written(self.1.id, self.0.len());
    }
}

pub async fn answer(
    caller: Arc<Caller>,
    request: Request<Incoming>,
) -> Result<Response<Responses>, Infallible> {
    let (server, (head, body)) = (caller.server.clone(), request.into_parts());
    let target = head.uri.path_and_query().map_or("", |target| target.as_str());
    let (route, round) = (server.routes.route(head.method.as_str(), target), server.options.round);
    let origin = server.options.origins.of(caller.address_behind(&head.headers));
    drop(head);
    let respond = |head: Head, body| {
        let mut response = Response::new(body);
        *response.status_mut() = StatusCode::from_u16(head.status).expect("it has three digits");
        let headers = response.headers_mut();
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(MEDIA_TYPE));
        headers.insert(header::CACHE_CONTROL, HeaderValue::from_static(head.cache_control));
        headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
        headers.extend(head.retry_after(round).map(|after| (header::RETRY_AFTER, after.into())));
        response
    };
    let enter =
        || Entry { id: lock(&server.ledger).begin(caller.id, origin), caller: caller.clone() };
    let answered = match route {
        Ok(Route::Get(request, lifetime)) => enter().ask(request).await.map(|it| (it, lifetime)),
        Ok(Route::Post(post)) => {
            let entry = enter();
            let read = entry.read(body).await.and_then(|it| post.check(&it).map(|()| it));
            async { Ok((entry.ask(read?).await?, Lifetime::None)) }.await
        }
        Ok(Route::Preflight) => {
            let mut response = respond(Head::PREFLIGHT, Responses::default());
            let allowed = PREFLIGHT.map(|(name, value)| (name, HeaderValue::from_static(value)));
            response.headers_mut().extend(allowed);
            return Ok(response);
        }
        Err(why) => Err(why),
    };
    Ok(match answered {
        Ok(((entry, First { response, is_last, len }), lifetime)) => {
            let head = Head::of(lifetime, &response, is_last, round);
            let mut response = respond(head, Responses { entry: Some(entry.into()), len });
            // nginx caches nothing that it is told not to buffer.
            if len.is_none() {
                response.headers_mut().insert(BUFFERING, HeaderValue::from_static("no"));
            }
            response
        }
        Err(why) => {
            let is_malformed = !matches!(why, Refusal::TooFrequent | Refusal::Overloaded);
            server.counts.malformed.fetch_add(is_malformed.into(), Relaxed);
            respond(Head::refusing(why), Responses::default())
        }
    })
}

impl Caller {
    /// Each proxy adds its own caller's address to the header's end. So the last that is no named
    /// proxy's is the caller's, and any before that is only the caller's word.
    fn address_behind(&self, headers: &HeaderMap) -> SocketAddr {
        if !self.is_proxy {
            return self.address;
        }
        let values = headers.get_all(FORWARDED_FOR).iter().rev();
        let listed = values.flat_map(|value| value.as_bytes().rsplit(|byte| *byte == b','));
        let read = |text: &[u8]| {
            let text = str::from_utf8(text).ok()?.trim();
            text.parse().or(text.parse().map(|ip: IpAddr| SocketAddr::new(ip, 0))).ok()
        };
        let mut addresses = listed.map_while(read);
        addresses.find(|one| !self.server.is_proxy(one.ip())).unwrap_or(self.address)
    }
}

impl Entry {
    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        lock(&self.caller.server.ledger)
    }

    async fn first(&self) -> Result<First, Refusal> {
        poll_fn(|context| self.ledger().poll_first(self.id, context)).await
    }

    async fn read(&self, mut body: Incoming) -> Result<Bytes, Refusal> {
        let (most, mut whole) = (self.caller.server.options.limits.request, Vec::new());
        let reading = async {
            while whole.len() as u64 + body.size_hint().lower() <= most as u64 {
                let Some(frame) = body.frame().await else { return Ok(whole.into()) };
                let data = frame.or(Err(Refusal::Malformed))?.into_data().unwrap_or_default();
                self.ledger().charge(self.id, data.len());
                whole.extend_from_slice(&data);
            }
            Err(Refusal::TooLarge)
        };
        tokio::select! {
            biased;
            read = reading => read,
            Err(why) = self.first() => Err(why),
        }
    }

    async fn ask(self, request: Bytes) -> Result<(Self, First), Refusal> {
        let lingering = lingering(&request);
        self.ledger().ask(self.id, request, lingering);
        self.first().await.map(|first| (self, first))
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.ledger().leave(self.id);
    }
}

impl Body for Responses {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let Some(entry) = &self.entry else { return Poll::Ready(None) };
        let taken = ready!(entry.ledger().poll_body(entry.id, context));
        let (chunk, is_end) = taken.or(Err(io::Error::other("the response was cut short")))?;
        let chunk = Bytes::from_owner(Chunk(chunk, entry.clone()));
        self.entry.take_if(|_| is_end);
        self.len = self.len.map(|len| len - chunk.len());
        Poll::Ready(Some(Ok(Frame::data(chunk))))
    }

    fn is_end_stream(&self) -> bool {
        self.entry.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        let len = if self.entry.is_some() { self.len } else { Some(0) };
        len.map_or_else(SizeHint::new, |len| SizeHint::with_exact(len as u64))
    }
}
