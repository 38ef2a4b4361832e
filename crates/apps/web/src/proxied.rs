//! A private page for people on other machines, who come over HTTPS through a reverse proxy.
//!
//! The proxy is on this machine, so nothing crosses a network in the clear. As on loopback, the `Host`
//! check stops DNS rebinding and the `Origin` check stops cross-site requests. The secret in the path
//! keeps passers-by from the lock screen, and is no part of signing in.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;
use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Redirect, Response};

use crate::private::{after_secret, run};
use crate::server::{field, refuse_other_origin};
use crate::{Error, Server, harden};

/// A bound loopback port for the proxy, not serving yet.
pub struct Proxied {
    server: Server,
    origin: Origin,
}

/// Such as `https://desk.example.org`, spelt as a browser spells it.
#[derive(Clone)]
pub struct Origin {
    authority: String,
}

struct Site {
    origin: Origin,
    secret: String,
    /// As a [`Private`](crate::Private) page has.
    mark: HeaderValue,
}

impl Proxied {
    pub fn bind(address: SocketAddr, origin: Origin) -> Result<Self, Error> {
        match Server::bind(address) {
            Err(Error::NotLoopback(address)) => Err(Error::FarProxy(address)),
            server => Ok(Self { server: server?, origin }),
        }
    }

    pub fn address(&self) -> SocketAddr {
        self.server.address()
    }

    /// Serves `routes` under `/SECRET/`, as [`Private::run`](crate::Private::run) does. Their sessions
    /// must be [for HTTPS](crate::Sessions::for_https).
    pub fn run(self, secret: String, routes: Router) -> std::io::Result<()> {
        let site = Site { origin: self.origin, secret, mark: rand::random::<u64>().into() };
        let admit = middleware::from_fn_with_state(Arc::new(site), admit);
        run(self
            .server
            .serve_unguarded(Router::new().fallback_service(harden(routes)).layer(admit)))
    }
}

async fn admit(State(site): State<Arc<Site>>, mut request: Request, next: Next) -> Response {
    let Site { origin, secret, mark } = &*site;
    // A proxy may leave the port out. `Origin` has it.
    let host = field(&request, header::HOST).to_ascii_lowercase();
    if host != origin.authority && Some(&*host) != origin.authority.rsplit_once(':').map(|it| it.0)
    {
        let advice =
            "This page is not served under that name. A proxy must pass on the Host header.\n";
        return (StatusCode::MISDIRECTED_REQUEST, advice).into_response();
    }
    if request.headers().get("x-forwarded-proto").is_none_or(|scheme| scheme != "https") {
        let advice = "This page is served only over HTTPS. A proxy must set X-Forwarded-Proto.\n";
        return (StatusCode::FORBIDDEN, advice).into_response();
    }
    if let Some(refusal) = refuse_other_origin(&request, &origin.to_string()) {
        return refusal;
    }
    let Some(rest) = after_secret(request.uri(), secret) else {
        return (StatusCode::FORBIDDEN, "Open the whole address that you were given.\n")
            .into_response();
    };
    match rest.parse() {
        Ok(inner) if rest.starts_with('/') => *request.uri_mut() = inner,
        _ => return Redirect::to(&format!("/{secret}/")).into_response(),
    }
    let mut response = next.run(request).await;
    response.headers_mut().insert("x-launch", mark.clone());
    for (name, value) in [
        ("connection", "close"),
        ("strict-transport-security", "max-age=31536000"),
        // Or nginx would spill a long page to its disk.
        ("x-accel-buffering", "no"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

impl FromStr for Origin {
    type Err = &'static str;

    fn from_str(url: &str) -> Result<Self, Self::Err> {
        let url = url.to_ascii_lowercase();
        let origin = url.parse::<Uri>().ok().and_then(|uri| {
            let (host, port) = (uri.host().filter(|it| !it.is_empty())?, uri.port_u16());
            let whole =
                format!("{host}{}", port.map(|port| format!(":{port}")).unwrap_or_default());
            let is_all = url.strip_suffix('/').unwrap_or(&url) == format!("https://{whole}");
            is_all.then(|| Self {
                authority: if port == Some(443) { host.to_owned() } else { whole },
            })
        });
        origin.ok_or("give https:// and a host name of its own, with no path, such as https://desk.example.org")
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "https://{}", self.authority)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_origin_is_https_and_a_host_and_nothing_more() {
        let read = |url: &str| url.parse::<Origin>().ok().map(|origin| origin.to_string());
        assert_eq!(read("HTTPS://Desk.Example.org:443/").unwrap(), "https://desk.example.org");
        assert_eq!(read("https://[fd00::1]:8443").unwrap(), "https://[fd00::1]:8443");
        for wrong in
            ["http://a", "a", "https://a/desk", "https://me@a", "https://a:x", "https://a?b"]
        {
            assert_eq!(read(wrong), None, "{wrong}");
        }
    }
}
