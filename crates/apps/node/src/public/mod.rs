//! The public port, where a gateway serves HTTPS. See `docs/spec/http.md`.
//!
//! Threads of its own accept connections, make handshakes and speak HTTP, so none of that delays
//! the machine. They share a [`Ledger`] with the node's thread, which takes a bounded number of
//! requests from it in each turn, one address after another.

#![cfg_attr(not(feature = "server"), allow(dead_code, reason = "only a server fills the ledger"))]

mod ledger;
#[cfg(feature = "server")]
mod server;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use ipnet::IpNet;
use lanternwire_machine::RequestId;
use lanternwire_transport::shaper::{Held, Shaper};

use self::ledger::{Ledger, lock};
#[cfg(feature = "server")]
pub use self::server::certificate::check_certificate;
use crate::counted::Counts;
use crate::net::Net;

/// Requests given to the machine in one turn.
const TURN_REQUESTS: usize = 256;

/// How the public port presents itself, and who stands in front of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Https {
    pub certificate: Certificate,
    /// The addresses whose `X-Forwarded-For` is believed.
    pub proxies: Vec<IpNet>,
    /// Serves a founders' meeting, whose id stands for the network's, and nothing else.
    pub is_meeting: bool,
}

/// What it shows to callers that go by the Web PKI. Those that know it by its key are always shown that.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Certificate {
    /// The same as to those.
    #[default]
    Own,
    /// PEM files, which are read again when they change.
    Files { chain: PathBuf, key: PathBuf },
    /// One that it gets and renews by ACME's TLS-ALPN-01, and keeps in `folder`.
    Acme { directory: String, domains: Vec<String>, contact: Option<String>, folder: PathBuf },
    /// It speaks plain HTTP, and only to its proxies.
    None,
}

pub struct Public {
    address: SocketAddr,
    ledger: Arc<Mutex<Ledger>>,
    counts: Arc<Counts>,
    /// Responses that are to go into the ledger together, each with whether it is its request's last.
    responses: Vec<(RequestId, Bytes, bool)>,
    /// Long last responses that wait for the shaper, so that downloads leave the line to links.
    held: Held<(RequestId, Bytes)>,
    /// Only a server that others dial has more on its line than the public's own work. A gateway's links are
    /// too thin for the shaper to learn how fast that is.
    is_paced: bool,
    /// Whether the last turn left requests waiting.
    has_waiting: bool,
    #[cfg(feature = "server")]
    server: server::Threads,
}

impl Public {
    #[cfg(feature = "server")]
    pub fn new(at: SocketAddr, net: &Net, waker: Arc<mio::Waker>) -> Result<Self, crate::Error> {
        let listener = crate::listen(at)?;
        let (address, counts) = (listener.local_addr()?, Arc::<Counts>::default());
        let ledger = Arc::new(Mutex::new(Ledger::new(&net.options, net.sockets(), waker)));
        let server =
            server::Threads::start(listener, &net.options, ledger.clone(), counts.clone())?;
        let (responses, held, has_waiting) = Default::default();
        let is_paced = net.options.peers.is_some();
        Ok(Self { address, ledger, counts, responses, held, is_paced, has_waiting, server })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Takes no new connection, and asks callers to close theirs once their requests are answered.
    pub fn close(&self) {
        #[cfg(feature = "server")]
        self.server.close();
    }

    pub fn count(&self, net: &mut Net) {
        self.counts.move_to(&mut net.traffic);
        lock(&self.ledger).count(&mut net.traffic);
        #[cfg(feature = "server")]
        (net.traffic.certificate_left_ms = self.server.certificate_left_ms());
    }

    pub fn has_unsent(&self) -> bool {
        lock(&self.ledger).has_unsent()
    }

    /// How long until it has work that no event will announce.
    pub fn idle_for(&self, net: &Net) -> Duration {
        let held = self.held.wakes_at(&net.shaper).map(|at| at.saturating_sub(net.line_time()));
        let look = (self.has_waiting && net.may_send()).then_some(Duration::ZERO);
        held.into_iter().chain(look).min().unwrap_or(Duration::MAX)
    }

    pub fn respond(&mut self, request: RequestId, bytes: Bytes, last: bool) {
        let is_long = last && Shaper::holds(bytes.len());
        if is_long {
            lock(&self.ledger).expect(request, &bytes);
        }
        if is_long && self.is_paced {
            self.held.push(bytes.len(), (request, bytes));
        } else {
            self.responses.push((request, bytes, last));
        }
    }

    /// Hands the responses that may go to the port's threads.
    pub fn flush(&mut self, net: &mut Net) {
        if self.responses.is_empty() && self.held.wakes_at(&net.shaper).is_none() {
            return;
        }
        let (mut ledger, now) = (lock(&self.ledger), net.line_time());
        while let Some((request, bytes)) =
            self.held.pop(|(request, _)| ledger.is_open(*request), &mut net.shaper, now)
        {
            self.responses.push((request, bytes, true));
        }
        let wakers = ledger.respond(self.responses.drain(..));
        drop(ledger);
        wakers.into_iter().for_each(std::task::Waker::wake);
    }

    /// Over the bandwidth cap no request is taken, so nothing more comes to be owed.
    pub fn turn(&mut self, calls: usize, net: &mut Net) {
        self.counts.move_to(&mut net.traffic);
        self.flush(net);
        let sockets = net.sockets() - calls.min(net.most_calls());
        let mut ledger = Ledger::with_sockets(&self.ledger, sockets);
        let most = if net.may_send() { TURN_REQUESTS } else { 0 };
        let before = net.inputs.len();
        net.inputs.extend(std::iter::from_fn(|| ledger.next_request()).take(most));
        net.traffic.requests += (net.inputs.len() - before) as u64;
        self.has_waiting = ledger.has_waiting();
        ledger.wakes_node = !self.has_waiting;
        let wakers = ledger.set_budget(net.cap.left(&net.traffic));
        drop(ledger);
        wakers.into_iter().for_each(std::task::Waker::wake);
    }
}
