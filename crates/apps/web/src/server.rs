//! Serving on loopback, and the headers that every page carries.
//!
//! Loopback alone doesn't keep other sites out, since the user's browser reaches it. The `Host`
//! check stops DNS rebinding, and the `Origin` check stops cross-site requests.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::sync::Semaphore;

use crate::base_assets;

/// The connections that a loopback port serves at once, and how long one may wait with no request.
const CONNECTIONS: usize = 256;
const IDLE: Duration = Duration::from_secs(30);

/// A bound loopback port that is not serving yet. Any local program can use what it serves, so
/// a page with secrets is [`Private`](crate::Private).
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "{0} is not a loopback address, and this page is private; use 127.0.0.1:PORT, and an SSH \
         tunnel to reach it from another machine"
    )]
    NotLoopback(SocketAddr),
    #[error(
        "{0} is not a loopback address, and the proxy's requests are not encrypted; use \
         127.0.0.1:PORT, and run the proxy on this machine"
    )]
    FarProxy(SocketAddr),
    #[error("can't listen on {0}: {1}; choose another port, or port 0 for any free one")]
    Listen(SocketAddr, io::Error),
}

impl Server {
    /// Binds a loopback address. Port 0 picks a free port.
    pub fn bind(address: SocketAddr) -> Result<Self, Error> {
        if !address.ip().is_loopback() {
            return Err(Error::NotLoopback(address));
        }
        let bind = || {
            let listener = TcpListener::bind(address)?;
            listener.set_nonblocking(true)?;
            Ok(Self { address: listener.local_addr()?, listener })
        };
        bind().map_err(|cause| Error::Listen(address, cause))
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves `routes`, guarded, on the caller's Tokio runtime.
    pub async fn serve(self, routes: Router) -> io::Result<()> {
        let guarded = routes.layer(middleware::from_fn_with_state(self.address, guard));
        self.serve_unguarded(guarded).await
    }

    pub(crate) async fn serve_unguarded(self, routes: Router) -> io::Result<()> {
        let listener = tokio::net::TcpListener::from_std(self.listener)?;
        Self::accept(listener, routes, CONNECTIONS, None).await
    }

    /// Serves `most` connections at once, for ever. The rest wait in the listener's backlog. One with
    /// a `life` gets one request and that long; any other is closed once it has been idle a while.
    pub async fn accept(
        listener: tokio::net::TcpListener,
        routes: Router,
        most: usize,
        life: Option<Duration>,
    ) -> io::Result<()> {
        let (places, mut http) = (Arc::new(Semaphore::new(most)), http1::Builder::new());
        http.timer(TokioTimer::new()).header_read_timeout(IDLE).keep_alive(life.is_none());
        loop {
            let place = places.clone().acquire_owned().await.map_err(io::Error::other)?;
            let Ok((stream, _)) = listener.accept().await else {
                // Out of descriptors, most likely, which trying again at once won't mend.
                tokio::time::sleep(Duration::from_secs(1)).await;
                continue;
            };
            let service = TowerToHyperService::new(routes.clone());
            let connection = http.serve_connection(TokioIo::new(stream), service);
            tokio::spawn(async move {
                tokio::time::timeout(life.unwrap_or(Duration::MAX), connection).await.ok();
                drop(place);
            });
        }
    }
}

/// Adds `/base.css`, `/icon.svg` and the security headers. A public page needs only this.
pub fn harden(routes: Router) -> Router {
    routes.merge(base_assets()).layer(middleware::map_response(add_headers))
}

const POLICY: &str = "default-src 'none'; style-src 'self'; script-src 'self'; img-src 'self'; \
                      connect-src 'self'; form-action 'self'; base-uri 'none'; \
                      frame-src 'self'; frame-ancestors 'self'";

async fn add_headers(mut response: Response) -> Response {
    for (name, value) in [
        ("content-security-policy", POLICY),
        ("cache-control", "no-store"),
        ("x-content-type-options", "nosniff"),
        // `no-referrer` would make browsers send `Origin: null` with our own forms.
        ("referrer-policy", "same-origin"),
        ("cross-origin-resource-policy", "same-origin"),
        ("cross-origin-opener-policy", "same-origin"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

async fn guard(State(address): State<SocketAddr>, request: Request, next: Next) -> Response {
    let host = field(&request, header::HOST);
    if !names_loopback(host, address) {
        let advice = format!("This page is served only at {address}.\n");
        return (StatusCode::MISDIRECTED_REQUEST, advice).into_response();
    }
    match refuse_other_origin(&request, &format!("http://{host}")) {
        Some(refusal) => refusal,
        None => next.run(request).await,
    }
}

pub(crate) fn refuse_other_origin(request: &Request, own: &str) -> Option<Response> {
    let advice = "Changes are accepted only from this page itself. Reload it and try again.\n";
    let is_refused = !request.method().is_safe() && field(request, header::ORIGIN) != own;
    is_refused.then(|| (StatusCode::FORBIDDEN, advice).into_response())
}

pub(crate) fn field(request: &Request, name: HeaderName) -> &str {
    request.headers().get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

/// Any port will do, since a tunnel may have changed it. It is the name that rebinding abuses.
fn names_loopback(host: &str, address: SocketAddr) -> bool {
    let name = host.rsplit_once(':').map_or(host, |(name, _port)| name).trim_matches(['[', ']']);
    ["localhost", "127.0.0.1", "::1"].contains(&name) || name == address.ip().to_string()
}
