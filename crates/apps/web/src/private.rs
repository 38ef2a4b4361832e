//! A page for whoever launched it, and for no other program on the machine.
//!
//! Every route lies under `/SECRET/`. A browser sends a cookie to every port of a host, but only
//! with paths under the cookie's own, so a cookie for that path reaches nobody who lacks the
//! secret. Routes must be one level deep, and link to each other as `./name`.
//! `journal/local-pages.md` has the alternatives.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Redirect, Response};
use lanternwire_forget::wipe_stack;
use subtle::ConstantTimeEq;

use crate::{Error, Server, harden};

const NO_SECRET: &str = "Open the whole address that Lanternwire printed when it started. It is \
                         new at each start.\n";

/// A bound loopback port with its secret, not serving yet.
pub struct Private {
    server: Server,
    launch: Arc<Launch>,
}

struct Launch {
    secret: String,
    /// Sent in every answer and in no request. By it an open page tells this program from another
    /// that has taken over the port.
    mark: HeaderValue,
}

impl Private {
    /// Binds a loopback address. Port 0 picks a free port.
    pub fn bind(address: SocketAddr) -> Result<Self, Error> {
        let secret = hex::encode(rand::random::<[u8; 16]>());
        let launch = Arc::new(Launch { secret, mark: rand::random::<u64>().into() });
        Ok(Self { server: Server::bind(address)?, launch })
    }

    pub fn address(&self) -> SocketAddr {
        self.server.address()
    }

    /// The address with the secret. It ends in a slash.
    pub fn url(&self) -> String {
        format!("http://{}/{}/", self.address(), self.launch.secret)
    }

    /// Serves `routes`, on a small runtime of its own. Returns only on an error.
    ///
    /// No copy of a request or a page outlasts it: each connection carries one, so that its buffers
    /// are freed, and each thread wipes its stack when it runs out of work.
    pub fn run(self, routes: Router) -> io::Result<()> {
        wipe_stack();
        let admit = middleware::from_fn_with_state(self.launch, admit);
        let routes = Router::new().fallback_service(harden(routes)).layer(admit);
        tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .thread_keep_alive(Duration::ZERO)
            .on_thread_park(wipe_stack)
            .on_thread_stop(wipe_stack)
            .enable_all()
            .build()?
            .block_on(self.server.serve(routes))
    }
}

async fn admit(State(launch): State<Arc<Launch>>, mut request: Request, next: Next) -> Response {
    let Launch { secret, mark } = &*launch;
    let target = request.uri().path_and_query().and_then(|all| all.as_str().strip_prefix('/'));
    let rest = target
        .and_then(|target| target.split_at_checked(secret.len()))
        .filter(|(given, _)| given.as_bytes().ct_eq(secret.as_bytes()).into());
    let Some((_, rest)) = rest else { return (StatusCode::FORBIDDEN, NO_SECRET).into_response() };
    let home = format!("/{secret}/");
    match rest.parse() {
        Ok(inner) if rest.starts_with('/') => *request.uri_mut() = inner,
        _ => return Redirect::to(&home).into_response(),
    }

    let mut response = next.run(request).await;
    let headers = response.headers_mut();
    for (_, cookie) in headers.iter_mut().filter(|(name, _)| *name == header::SET_COOKIE) {
        let confined = [cookie.as_bytes(), b"; Path=", home.as_bytes()].concat();
        *cookie = HeaderValue::from_bytes(&confined).expect("the path is hexadecimal");
    }
    headers.insert("x-launch", mark.clone());
    headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
    response
}
