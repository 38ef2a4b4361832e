//! One blocking request to a gateway, for commands and tools that run no node.

use std::cell::Cell;
use std::io::{Error, ErrorKind, Result};
use std::net::TcpStream;
use std::pin::pin;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use lanternwire_machine::{Address, Bytes, Site, download};
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Digest, Network, codec};
use lanternwire_transport::http::{BadHead, Target};
use tokio::sync::oneshot;

use crate::Options;
use crate::calls::{Channel, Dialler, Heard, new_runtime};
use crate::proxy::Isolation;

/// Sends a request on a new connection and returns its first response. From a server of another
/// release, the error holds a [`Mismatch`](lanternwire_machine::Mismatch).
///
/// A long response has more than `timeout`, for as long as it keeps coming.
pub fn ask(network: &Network, to: &Site, request: &Request, timeout: Duration) -> Result<Response> {
    ask_as(network, to, true, request, timeout)
}

/// The same, but the server need not have the site's key. It is for what is public and signed.
pub fn ask_unpinned(
    network: &Network,
    to: &Site,
    request: &Request,
    timeout: Duration,
) -> Result<Response> {
    ask_as(network, to, false, request, timeout)
}

/// Takes a visit to the founders' meeting that has this `id`, and returns its answer.
pub fn ask_meeting(id: Digest, to: &Site, visit: Bytes, timeout: Duration) -> Result<Bytes> {
    let options = Options::default();
    let limit = options.limits.message;
    first_response(channel(options, to, true), &Target::meeting(id, visit), limit, timeout)
}

fn ask_as(
    network: &Network,
    to: &Site,
    is_pinned: bool,
    request: &Request,
    timeout: Duration,
) -> Result<Response> {
    let (options, request) = (Options::new(network), codec::encode(request));
    let limit = options.limits.responses_to(&request);
    let target = Target::of(options.network, &request);
    let target = target.ok_or(Error::other("that batch belongs to another network"))?;
    let response = first_response(channel(options, to, is_pinned), &target, limit, timeout)?;
    codec::decode(&response).map_err(Error::other)
}

fn channel(options: Options, to: &Site, is_pinned: bool) -> Channel {
    Channel::new(Dialler::new(options).into(), to.clone(), is_pinned, Isolation::new())
}

fn first_response(
    channel: Channel,
    target: &Target,
    limit: usize,
    timeout: Duration,
) -> Result<Bytes> {
    let (began, allowed) = (Instant::now(), Cell::new(timeout));
    let (first, mut came) = oneshot::channel();
    let mut first = Some(first);
    let hear = |heard| match heard {
        Heard::Response(bytes) => drop(first.take().map(|first| first.send(bytes))),
        Heard::Part(len) => allowed.set(download::limit(timeout, len, began.elapsed())),
    };
    new_runtime()?.block_on(async {
        let mut fetching = pin!(channel.fetch(target, limit, hear));
        while let Some(left) = allowed.get().checked_sub(began.elapsed()) {
            tokio::select! {
                biased;
                Ok(bytes) = &mut came => return Ok(bytes),
                ended = &mut fetching => {
                    let unanswered = Error::new(ErrorKind::UnexpectedEof, "it is too busy to answer");
                    return came.try_recv().map_err(|_| ended.map_or_else(unwrapped, |()| unanswered));
                }
                () = tokio::time::sleep(left) => {}
            }
        }
        Err(ErrorKind::TimedOut.into())
    })
}

fn unwrapped(error: Error) -> Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(BadHead::Release(mismatch)) => Error::other(*mismatch),
        _ => error,
    }
}

/// Connects to the first of a host's addresses that answers.
pub fn connect(to: &Address, timeout: Duration) -> Result<TcpStream> {
    new_runtime()?.block_on(async {
        let (dialler, progress) = (Dialler::new(Options::default()), Mutex::default());
        let connecting = dialler.connect(to, Isolation::new(), &progress);
        let stream =
            tokio::time::timeout(timeout, connecting).await.or(Err(ErrorKind::TimedOut))??;
        let stream = stream.into_std()?;
        stream.set_nonblocking(false).map(|()| stream)
    })
}
