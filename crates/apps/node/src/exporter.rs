//! `/metrics` on an address that strangers may reach.
//!
//! They only read a text that is made once a round. So they can't give the node work, or time its
//! counters more finely than that.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Bytes;
use axum::http::{StatusCode, header};
use axum::routing::get;
use lanternwire_machine::Machine;
use lanternwire_web::Server;
use tokio::sync::watch;

use crate::metrics::{MEDIA_TYPE, prometheus};
use crate::{Error, Handle};

/// Connections served at once, and the life of each. The rest wait in the listener's backlog.
const CONNECTIONS: usize = 32;
const CONNECTION_LIFE: Duration = Duration::from_secs(5);

/// A node that is this late with its figures counts as down.
const PATIENCE: Duration = Duration::from_secs(30);

/// Serves on threads of its own, until the node stops.
pub fn export_metrics<M: Machine + 'static>(
    address: SocketAddr,
    node: Handle<M>,
    round: Duration,
) -> Result<(), Error> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = {
        let _inside = runtime.enter();
        tokio::net::TcpListener::from_std(crate::listen(address)?.into())?
    };
    let (publish, latest) = watch::channel(None::<(Instant, Bytes)>);
    let mut alive = latest.clone();
    let serve = move || async move {
        let fresh = latest.borrow().clone().filter(|(made, _)| made.elapsed() < round + PATIENCE);
        let (_, text) = fresh.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
        Ok::<_, StatusCode>(([(header::CONTENT_TYPE, MEDIA_TYPE)], text))
    };
    let routes = Router::new().route("/metrics", get(serve));
    runtime.spawn(Server::accept(listener, routes, CONNECTIONS, Some(CONNECTION_LIFE)));
    std::thread::Builder::new().name("figures".into()).spawn(move || {
        while let Ok(status) = node.status() {
            publish.send_replace(Some((Instant::now(), prometheus(&status).into())));
            std::thread::sleep(round);
        }
    })?;
    let until_stopped = async move { while alive.changed().await.is_ok() {} };
    std::thread::Builder::new()
        .name("exporter".into())
        .spawn(move || runtime.block_on(until_stopped))?;
    Ok(())
}
