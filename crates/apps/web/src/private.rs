//! A page for whoever launched it, and for no other program on the machine.
//!
//! Every route lies under `/SECRET/`. A browser sends a cookie to every port of a host, but only
//! with paths under the cookie's own, so a cookie for that path reaches nobody who lacks the
//! secret. Routes must be one level deep, and link to each other as `./name`.
//!
//! A second secret may last from one launch to the next. Whoever takes the port in between can
//! learn that one, so no cookie counts under it, and only signing in leads on from there.
//! `journal/local-pages.md` has the alternatives.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Redirect, Response};
use lanternwire_forget::wipe_stack;
use subtle::ConstantTimeEq;

use crate::{Error, Server, harden};

const NO_SECRET: &str = "Open the whole address that Lanternwire printed when it started. It is \
                         new at each start.\n";

const USE_BOOKMARK: &str =
    "Or open the address that is meant for bookmarks, which stays the same.\n";

/// A bound loopback port with its secret, not serving yet.
pub struct Private {
    server: Server,
    launch: Launch,
}

struct Launch {
    secret: String,
    bookmark: Option<String>,
    /// Sent in every answer and in no request. By it an open page tells this program from another
    /// that has taken over the port.
    mark: HeaderValue,
}

impl Private {
    /// Binds a loopback address. Port 0 picks a free port.
    pub fn bind(address: SocketAddr) -> Result<Self, Error> {
        let secret = hex::encode(rand::random::<[u8; 16]>());
        let launch = Launch { secret, bookmark: None, mark: rand::random::<u64>().into() };
        Ok(Self { server: Server::bind(address)?, launch })
    }

    /// Also answers under this secret, as to someone with no session. The only form that it takes
    /// there is `/login`, which must redirect to `./…` if it opens a session.
    pub fn with_bookmark(self, bookmark: Option<String>) -> Self {
        Self { launch: Launch { bookmark, ..self.launch }, ..self }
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
        let admit = middleware::from_fn_with_state(Arc::new(self.launch), admit);
        run(self.server.serve(Router::new().fallback_service(harden(routes)).layer(admit)))
    }
}

pub(crate) fn run(serving: impl Future<Output = io::Result<()>>) -> io::Result<()> {
    wipe_stack();
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .thread_keep_alive(Duration::ZERO)
        .on_thread_park(wipe_stack)
        .on_thread_stop(wipe_stack)
        .enable_all()
        .build()?
        .block_on(serving)
}

/// The rest of an address that begins with this secret.
pub(crate) fn after_secret<'a>(uri: &'a Uri, secret: &str) -> Option<&'a str> {
    let target = uri.path_and_query()?.as_str().strip_prefix('/')?;
    let (given, rest) = target.split_at_checked(secret.len())?;
    bool::from(given.as_bytes().ct_eq(secret.as_bytes())).then_some(rest)
}

async fn admit(State(launch): State<Arc<Launch>>, mut request: Request, next: Next) -> Response {
    let Launch { secret, bookmark, mark } = &*launch;
    let uri = request.uri().clone();
    let under = |secret| Some((secret, after_secret(&uri, secret)?));
    let may_enter = |(_, rest): &(&str, &str)| request.method().is_safe() || *rest == "/login";
    let by_bookmark = bookmark.as_deref().and_then(under).filter(may_enter);
    let Some((given, rest)) = under(secret).or(by_bookmark) else {
        let advice = if bookmark.is_some() { USE_BOOKMARK } else { "" };
        return (StatusCode::FORBIDDEN, [NO_SECRET, advice].concat()).into_response();
    };
    let (home, by_bookmark) = (format!("/{secret}/"), by_bookmark.is_some());
    match rest.parse() {
        Ok(inner) if rest.starts_with('/') => *request.uri_mut() = inner,
        _ => return Redirect::to(&format!("/{given}/")).into_response(),
    }
    if by_bookmark {
        request.headers_mut().remove(header::COOKIE);
    }

    let mut response = next.run(request).await;
    let headers = response.headers_mut();
    if by_bookmark
        && headers.contains_key(header::SET_COOKIE)
        && let Some(next) = headers.get_mut(header::LOCATION)
    {
        let onward = [home.as_bytes(), next.as_bytes()].concat();
        *next = HeaderValue::from_bytes(&onward).expect("the path is hexadecimal");
    }
    for (_, cookie) in headers.iter_mut().filter(|(name, _)| *name == header::SET_COOKIE) {
        let confined = [cookie.as_bytes(), b"; Path=", home.as_bytes()].concat();
        *cookie = HeaderValue::from_bytes(&confined).expect("the path is hexadecimal");
    }
    headers.insert("x-launch", mark.clone());
    headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
    response
}
