//! Trails, verdicts, directories and keys, served from bounded queues after all other work.
//!
//! The public has an allowance of bytes for each kind of answer, in which origins take turns, so
//! that trails of megabytes hold up no directory and no verdict. Each witness and neighbour has its
//! own, so neither the public nor a hostile witness can delay an honest one.

use std::collections::BTreeMap;

use lanternwire_machine::{Bytes, Duration, FairQueue, NodeId, Origin, RequestId, Steady};
use lanternwire_protocol::wire::{Decline, Message, Request, Response};
use lanternwire_protocol::{BatchId, Evidence, Params, Trail, codec};

use crate::entry::Caller;
use crate::lookup::{Lookup, Posts, flight, trail, visits, without_lists};
use crate::node::Cx;

/// Requests that may wait: in all, and from one asker.
const PUBLIC_QUEUE: (usize, usize) = (4096, 256);
const PEER_QUEUE: (usize, usize) = (4096, 64);
/// Bytes a second, and the most that may be saved up is a second's worth.
const PUBLIC_RATE: u64 = 16 << 20;
const PEER_RATE: u64 = Params::ANSWER_RATE;
/// One call serves no more than this before batches get their turn.
const BYTES_A_CALL: usize = 1 << 20;
/// How soon a queue that is out of allowance is looked at again.
const RETRY: Duration = Duration::from_millis(20);

/// The kinds of public answer.
const DOCUMENTS: usize = 0;
const STATEMENTS: usize = 1;
const TRAILS: usize = 2;

pub struct Queries {
    pub lookup: Lookup,
    public: [Counter; 3],
    /// Each with whether it wants the lists.
    peers: FairQueue<NodeId, (BatchId, bool)>,
    peers_spent: BTreeMap<NodeId, Allowance>,
}

/// One kind of public request.
struct Counter {
    /// Each with the time after which its caller may have left, and an answer would be wasted.
    queue: FairQueue<Origin, (RequestId, Request, Steady)>,
    spent: Allowance,
}

/// The time at which all that has been served will have been paid for.
#[derive(Clone, Copy, Default)]
struct Allowance(Steady);

impl Allowance {
    fn has_room(self, now: Steady) -> bool {
        self.0 - now < Duration::from_secs(1)
    }

    fn spend(&mut self, bytes: usize, rate: u64, now: Steady) {
        self.0 = self.0.max(now) + Duration::from_micros(bytes as u64 * 1_000_000 / rate);
    }
}

impl Default for Queries {
    fn default() -> Self {
        let counter = |_| Counter {
            queue: FairQueue::new(PUBLIC_QUEUE.0, PUBLIC_QUEUE.1),
            spent: Allowance::default(),
        };
        Self {
            lookup: Lookup::default(),
            public: std::array::from_fn(counter),
            peers: FairQueue::new(PEER_QUEUE.0, PEER_QUEUE.1),
            peers_spent: BTreeMap::new(),
        }
    }
}

impl Queries {
    pub fn request(&mut self, posts: &Posts, caller: Caller, request: Request, cx: &mut Cx) {
        let kind = match &request {
            Request::Status => None,
            Request::Verdict(batch) | Request::Statements(batch) => {
                flight(posts, batch).is_none().then_some(STATEMENTS)
            }
            Request::Directory(_) | Request::Keys => Some(DOCUMENTS),
            Request::Trail(_) => Some(TRAILS),
            _ => return cx.decline(caller.request, Decline::Invalid),
        };
        let Some(counter) = kind.map(|kind| &mut self.public[kind]) else {
            answer_public(&mut self.lookup, posts, caller.request, &request, cx);
            return;
        };
        let now = cx.io.now.steady;
        if !caller.crowded {
            let waiting = (caller.request, request, now + cx.params().round());
            if let Some((shed, ..)) = counter.queue.push(caller.origin, waiting) {
                cx.decline(shed, Decline::Busy);
            }
        } else if counter.queue.is_empty() && counter.spent.has_room(now) {
            let cost = answer_public(&mut self.lookup, posts, caller.request, &request, cx);
            counter.spent.spend(cost, PUBLIC_RATE, now);
        } else {
            cx.decline(caller.request, Decline::Busy);
        }
    }

    /// Takes a witness's question, or that of a relay in the batch's cascade.
    pub fn ask(&mut self, posts: &Posts, from: NodeId, batch: BatchId, lists: bool, cx: &mut Cx) {
        if !cx.is_witness(from) && !cx.node.place(&batch).is_some_and(|place| place.has(from)) {
            return;
        }
        if !lists && flight(posts, &batch).is_some() {
            self.answer_peer(posts, from, &batch, false, cx);
        } else if !self.peers.holds(&from, &(batch, lists)) {
            self.peers.push(from, (batch, lists));
            // Its trail may wait behind large ones for longer than a witness's patience lasts.
            if !lists && cx.node.ledger.is_at_hand(&batch) {
                show_own(from, &batch, cx);
            }
        }
    }

    pub fn serve(&mut self, posts: &Posts, cx: &mut Cx) -> Duration {
        let (now, mut served) = (cx.io.now.steady, 0);
        self.peers_spent.retain(|_, spent| spent.0 > now);
        while served < BYTES_A_CALL {
            let has_room =
                |id: &NodeId| self.peers_spent.get(id).is_none_or(|one| one.has_room(now));
            if let Some((from, (batch, lists))) = self.peers.pop(has_room) {
                let cost = self.answer_peer(posts, from, &batch, lists, cx);
                self.peers_spent.entry(from).or_default().spend(cost, PEER_RATE, now);
                served += cost;
            } else if let Some(cost) = self.serve_public(posts, cx) {
                served += cost;
            } else {
                return if self.waiting() == 0 { Duration::MAX } else { RETRY };
            }
        }
        Duration::ZERO
    }

    /// Takes one request from the first queue that may be served, and returns what it cost.
    fn serve_public(&mut self, posts: &Posts, cx: &mut Cx) -> Option<usize> {
        let now = cx.io.now.steady;
        let ready = |one: &&mut Counter| !one.queue.is_empty() && one.spent.has_room(now);
        let counter = self.public.iter_mut().find(ready)?;
        let (_, (id, request, until)) = counter.queue.pop(|_| true)?;
        if now > until {
            cx.decline(id, Decline::Busy);
            return Some(0);
        }
        let cost = answer_public(&mut self.lookup, posts, id, &request, cx);
        counter.spent.spend(cost, PUBLIC_RATE, now);
        Some(cost)
    }

    pub fn waiting(&self) -> usize {
        self.public.iter().map(|one| one.queue.len()).sum::<usize>() + self.peers.len()
    }

    /// Returns what the answer cost.
    fn answer_peer(
        &mut self,
        posts: &Posts,
        to: NodeId,
        batch: &BatchId,
        lists: bool,
        cx: &mut Cx,
    ) -> usize {
        let mut cost = visits(posts, batch, cx);
        match flight(posts, batch) {
            Some(_) => cx.page(batch).evidence().for_each(|evidence| cx.show(to, evidence)),
            None => show_own(to, batch, cx),
        }
        let trail = match flight(posts, batch) {
            Some(flight) if !lists => Some(without_lists(flight.chain.trail())),
            _ if cx.is_witness(to) => self.lookup.trail_or_fetch(posts, batch, cx),
            _ => trail(posts, batch, cx),
        };
        if flight(posts, batch).is_none() {
            cost += trail.as_ref().and_then(|one| borsh::object_length(one).ok()).unwrap_or(0);
        }
        let trail = trail.unwrap_or(Trail { batch: *batch, ..Trail::default() });
        let trail = if lists { trail } else { without_lists(&trail) };
        let bytes = codec::encode(&Message::Trail(Box::new(trail)));
        cost = cost.max(bytes.len());
        cx.io.send(to, bytes);
        cost
    }
}

/// Returns what the answer cost.
fn answer_public(
    lookup: &mut Lookup,
    posts: &Posts,
    id: RequestId,
    request: &Request,
    cx: &mut Cx,
) -> usize {
    let mut cost = match request {
        Request::Verdict(batch) | Request::Trail(batch) | Request::Statements(batch) => {
            visits(posts, batch, cx)
        }
        _ => 0,
    };
    let encode = |trail| codec::encode(&Response::Trail(Box::new(trail)));
    let answer: Result<Bytes, Decline> = match request {
        Request::Verdict(batch) => {
            let verdict = lookup.verdict(posts, batch, &mut cost, cx);
            verdict.map(|one| codec::encode(&Response::Verdict(one)))
        }
        Request::Trail(batch) => {
            lookup.trail_or_fetch(posts, batch, cx).map(encode).ok_or(lookup.missing(batch, cx))
        }
        Request::Statements(batch) => lookup.statements(posts, batch, &mut cost, cx).map(encode),
        other => cx.node.follower.answer(other, cx.io.now).ok_or(Decline::Invalid),
    };
    cost += answer.as_ref().map_or(0, Bytes::len);
    match answer {
        Ok(bytes) => cx.io.finish(id, bytes),
        Err(why) => cx.decline(id, why),
    }
    cost
}

/// Shows what the ledger holds of a batch, which needs no trail.
fn show_own(to: NodeId, batch: &BatchId, cx: &mut Cx) {
    let page = cx.page(batch);
    page.evidence().for_each(|evidence| cx.show(to, evidence));
    let receipt = page.receipt.map(Box::new).map(Evidence::Receipt);
    let returned = page.returned.map(Box::new).map(Evidence::Return);
    receipt.into_iter().chain(returned).for_each(|own| cx.show(to, own));
}
