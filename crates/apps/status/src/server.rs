//! Serving the page to the public.
//!
//! Visitors only ever read bytes that were made in advance, so no number of them can give the
//! witness more work than one view a round, or take more than a fixed number of its descriptors.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;
use std::{io, thread};

use axum::Router;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use lanternwire_node::{Handle, Stopped};
use lanternwire_protocol::{Exhibit, codec};
use lanternwire_web::{Server, asset, harden};
use lanternwire_witness::Witness;
use tokio::sync::watch;

use crate::day::Day;
use crate::page;
use crate::view::{Proofs, View};

/// Connections served at once, and the life of each. The rest wait in the listener's backlog.
const CONNECTIONS: usize = 128;
const CONNECTION_LIFE: Duration = Duration::from_secs(10);
const REFRESH: Duration = Duration::from_secs(1);
const RELOAD_SECONDS: &str = "30";
const BINARY: &str = "application/octet-stream";

/// Each path's media type and body.
type Files = BTreeMap<String, (&'static str, Bytes)>;

/// Serves a witness's page on threads of its own, until the witness stops. Returns the address
/// that it listens on.
pub fn serve(address: SocketAddr, witness: Handle<Witness>) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    let address = listener.local_addr()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = {
        let _inside = runtime.enter();
        tokio::net::TcpListener::from_std(listener)?
    };
    let (publish, files) = watch::channel(Files::new());
    let routes = Router::new().route("/status.css", asset("text/css", include_str!("status.css")));
    let routes = harden(routes.fallback(get(file)).with_state(files.clone()));
    runtime.spawn(Server::accept(listener, routes, CONNECTIONS, Some(CONNECTION_LIFE)));
    thread::Builder::new().name("views".into()).spawn(move || refresh(&witness, &publish))?;
    let mut alive = files;
    let until_stopped = async move { while alive.changed().await.is_ok() {} };
    thread::Builder::new().name("page".into()).spawn(move || runtime.block_on(until_stopped))?;
    Ok(address)
}

fn refresh(witness: &Handle<Witness>, publish: &watch::Sender<Files>) -> Result<(), Stopped> {
    let (mut kept, mut turn) = ((Proofs::new(), witness.with(|_, io| Day::load(io.disk))?), 0);
    loop {
        let view = witness.with(move |witness, io| View::of(witness, kept, turn, io))?;
        publish.send_replace(files(&view));
        thread::sleep(view.network.round().max(REFRESH));
        (kept, turn) = ((view.proofs, view.day), turn + 1);
    }
}

fn files(view: &View) -> Files {
    let pages = [
        ("/", "text/html; charset=utf-8", page::render(view).into_string().into()),
        ("/status.json", "application/json", view.json().to_string().into()),
        ("/genesis.bin", BINARY, codec::encode(view.network.signed())),
    ];
    let proofs = view.proofs.iter().map(|(relay, (_, conviction))| {
        (
            format!("/proofs/{relay}"),
            (BINARY, codec::encode(&Exhibit::Proof(conviction.proof().clone()))),
        )
    });
    pages.into_iter().map(|(path, kind, body)| (path.into(), (kind, body))).chain(proofs).collect()
}

async fn file(State(mut files): State<watch::Receiver<Files>>, uri: Uri) -> Response {
    let held = files.wait_for(|files| !files.is_empty()).await.ok();
    match held.and_then(|files| files.get(uri.path()).cloned()) {
        Some((kind, body)) => {
            ([(header::CONTENT_TYPE, kind), (header::REFRESH, RELOAD_SECONDS)], body)
                .into_response()
        }
        None => (StatusCode::NOT_FOUND, "There is no such page.\n").into_response(),
    }
}
