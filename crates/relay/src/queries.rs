//! Trails, verdicts, directories and keys, served from bounded queues after all other work.
//!
//! The public shares one allowance of bytes, and origins take turns in it. Each witness and
//! neighbour has its own, so neither the public nor a hostile witness can delay an honest one.

use std::collections::BTreeMap;

use lanternwire_evidence::{Chain, check_verdict};
use lanternwire_machine::{Bytes, Duration, FairQueue, NodeId, Origin, RequestId, Steady};
use lanternwire_protocol::wire::{Decline, Message, Request, Response};
use lanternwire_protocol::{BatchId, Epoch, Evidence, Hop, Params, Round, Trail, Verdict, codec};

use crate::entry::Caller;
use crate::flight::Flight;
use crate::ledger::Record;
use crate::node::Cx;
use crate::post::Post;

/// Requests that may wait: in all, and from one asker.
const PUBLIC_QUEUE: (usize, usize) = (4096, 256);
const PEER_QUEUE: (usize, usize) = (4096, 64);
/// Bytes a second, and the most that may be saved up is a second's worth.
const PUBLIC_RATE: u64 = 16 << 20;
const PEER_RATE: u64 = Params::ANSWER_RATE;
/// What a visit to the disk is charged, in bytes, besides those that it yields.
const DISK_COST: usize = 32 << 10;
/// Lists that are read and not sent are charged at this fraction of their size.
const READ_DISCOUNT: usize = 16;
/// One call serves no more than this before batches get their turn.
const BYTES_A_CALL: usize = 1 << 20;
/// How soon a queue that is out of allowance is looked at again.
const RETRY: Duration = Duration::from_millis(20);
/// Lost trails that are being fetched from neighbours at once, and the rounds between two tries.
const MAX_FETCHING: usize = 32;
const FETCH_ROUNDS: u64 = 4;

type Posts = BTreeMap<Epoch, Post>;

pub struct Queries {
    public: FairQueue<Origin, (RequestId, Request)>,
    /// Each with whether it wants the lists.
    peers: FairQueue<NodeId, (BatchId, bool)>,
    public_spent: Allowance,
    peers_spent: BTreeMap<NodeId, Allowance>,
    fetching: BTreeMap<BatchId, Round>,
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
        Self {
            public: FairQueue::new(PUBLIC_QUEUE.0, PUBLIC_QUEUE.1),
            peers: FairQueue::new(PEER_QUEUE.0, PEER_QUEUE.1),
            public_spent: Allowance::default(),
            peers_spent: BTreeMap::new(),
            fetching: BTreeMap::new(),
        }
    }
}

impl Queries {
    pub fn request(&mut self, posts: &Posts, caller: Caller, request: Request, cx: &mut Cx) {
        let idle = self.public.is_empty() && self.public_spent.has_room(cx.io.now.steady);
        let small = match &request {
            Request::Status => true,
            Request::Verdict(batch) => flight(posts, batch).is_some(),
            Request::Directory(_) | Request::Keys | Request::Trail(_) | Request::Statements(_) => {
                false
            }
            _ => return cx.decline(caller.request, Decline::Invalid),
        };
        if small {
            self.answer_public(posts, caller.request, &request, cx);
        } else if caller.crowded && idle {
            let cost = self.answer_public(posts, caller.request, &request, cx);
            self.public_spent.spend(cost, PUBLIC_RATE, cx.io.now.steady);
        } else if caller.crowded {
            cx.decline(caller.request, Decline::Busy);
        } else if let Some((shed, _)) = self.public.push(caller.origin, (caller.request, request)) {
            cx.decline(shed, Decline::Busy);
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
            } else if self.public_spent.has_room(now)
                && let Some((_, (id, request))) = self.public.pop(|_| true)
            {
                let cost = self.answer_public(posts, id, &request, cx);
                self.public_spent.spend(cost, PUBLIC_RATE, now);
                served += cost;
            } else {
                return if self.waiting() == 0 { Duration::MAX } else { RETRY };
            }
        }
        Duration::ZERO
    }

    pub fn waiting(&self) -> usize {
        self.public.len() + self.peers.len()
    }

    /// Takes a neighbour's copy of a trail that a disk fault has lost.
    pub fn take_copy(&mut self, from: NodeId, copy: Trail, cx: &mut Cx) -> Option<()> {
        let batch = *self.fetching.get_key_value(&copy.batch)?.0;
        let place = cx.node.place(&batch).filter(|place| place.has(from))?;
        let mut chain = Chain::check(&place.roster, copy).ok()?;
        let receipt = chain.receipt(place.hop)?.clone();
        if let Some(held) = stored(&batch, cx).and_then(|one| Chain::check(&place.roster, one).ok())
        {
            chain.merge(held).ok()?;
        }
        let saved = cx.node.trails.save(&batch, [&codec::encode(chain.trail())[..]], cx.io.disk);
        cx.node.stored(saved);
        let page = cx.page(&batch);
        if page.receipt.is_none() {
            cx.note(Record::Receipt(receipt));
        }
        if let Some(returned) = chain.returned(place.hop).filter(|_| page.returned.is_none()) {
            cx.note(Record::Return(returned.clone()));
        }
        Some(())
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
        let page = cx.page(batch);
        page.evidence().for_each(|evidence| cx.show(to, evidence));
        let trail = match flight(posts, batch) {
            Some(flight) if !lists => Some(without_lists(flight.chain.trail())),
            _ if cx.is_witness(to) => self.trail_or_fetch(posts, batch, cx),
            _ => trail(posts, batch, cx),
        };
        if flight(posts, batch).is_none() {
            cost += trail.as_ref().and_then(|one| borsh::object_length(one).ok()).unwrap_or(0);
            let receipt = page.receipt.map(Box::new).map(Evidence::Receipt);
            let returned = page.returned.map(Box::new).map(Evidence::Return);
            receipt.into_iter().chain(returned).for_each(|own| cx.show(to, own));
        }
        let trail = trail.unwrap_or(Trail { batch: *batch, ..Trail::default() });
        let trail = if lists { trail } else { without_lists(&trail) };
        let bytes = codec::encode(&Message::Trail(Box::new(trail)));
        cost = cost.max(bytes.len());
        cx.io.send(to, bytes);
        cost
    }

    fn answer_public(
        &mut self,
        posts: &Posts,
        id: RequestId,
        request: &Request,
        cx: &mut Cx,
    ) -> usize {
        let (cost, answer): (usize, Result<Bytes, Decline>) = match request {
            Request::Verdict(batch) => {
                let cost = visits(posts, batch, cx);
                (
                    cost,
                    self.verdict(posts, batch, cx)
                        .map(|one| codec::encode(&Response::Verdict(one))),
                )
            }
            Request::Trail(batch) => {
                let cost = visits(posts, batch, cx);
                let trail = self.trail_or_fetch(posts, batch, cx).ok_or(self.missing(batch, cx));
                (cost, trail.map(|one| codec::encode(&Response::Trail(Box::new(one)))))
            }
            Request::Statements(batch) => {
                let held = flight(posts, batch).map(|one| without_lists(one.chain.trail()));
                let mut cost = visits(posts, batch, cx);
                let held = held.or_else(|| {
                    let whole = self.trail_or_fetch(posts, batch, cx)?;
                    cost += borsh::object_length(&whole).unwrap_or(0) / READ_DISCOUNT;
                    Some(without_lists(&whole))
                });
                let held = held.ok_or(self.missing(batch, cx));
                (cost, held.map(|one| codec::encode(&Response::Trail(Box::new(one)))))
            }
            other => (0, cx.node.follower.answer(other, cx.io.now).ok_or(Decline::Invalid)),
        };
        let len = answer.as_ref().map_or(0, Bytes::len);
        match answer {
            Ok(bytes) => cx.io.finish(id, bytes),
            Err(why) => cx.decline(id, why),
        }
        cost + len
    }

    fn verdict(&mut self, posts: &Posts, batch: &BatchId, cx: &mut Cx) -> Result<Verdict, Decline> {
        if let Some(flight) = flight(posts, batch) {
            let coming = if flight.is_waiting() { Decline::Pending } else { Decline::Unknown };
            return flight.verdict().ok_or(coming);
        }
        let page = cx.page(batch);
        if let (Some(receipt), Some(returned)) = (&page.receipt, &page.returned)
            && receipt.body.hop == Hop::ENTRY
        {
            return Ok(Verdict::Returned(Box::new((receipt.clone(), returned.clone()))));
        }
        let own = page.receipt.iter().filter(|one| one.body.hop == Hop::ENTRY).cloned().collect();
        let receipts = self.trail_or_fetch(posts, batch, cx).map_or(own, |trail| trail.receipts);
        let follower = &cx.node.follower;
        let roster = follower.roster_of(batch).ok_or(Decline::Unknown)?;
        let stalled =
            |(_, stall)| Verdict::Stalled { receipts: receipts.clone(), stall: Box::new(stall) };
        let holds = |verdict: &Verdict| check_verdict(follower.network(), roster, verdict).is_ok();
        page.stalls().map(stalled).find(holds).ok_or(self.missing(batch, cx))
    }

    /// A batch's trail. If a restart may have lost it, the neighbours are asked for theirs.
    fn trail_or_fetch(&mut self, posts: &Posts, batch: &BatchId, cx: &mut Cx) -> Option<Trail> {
        let held = trail(posts, batch, cx);
        self.fetching.retain(|_, asked| cx.round <= *asked + FETCH_ROUNDS);
        if held.is_none()
            && cx.node.began_before_start(batch.round)
            && cx.round <= batch.round + cx.params().list_rounds
            && self.fetching.len() < MAX_FETCHING
            && !self.fetching.contains_key(batch)
            && let Some(place) = cx.node.place(batch)
        {
            self.fetching.insert(*batch, cx.round);
            for neighbour in place.previous().into_iter().chain(place.next()) {
                cx.send(neighbour, &Message::WantTrail(*batch));
            }
        }
        held
    }

    fn missing(&self, batch: &BatchId, cx: &Cx) -> Decline {
        let asked = self.fetching.get(batch).is_some_and(|asked| cx.round <= *asked + 1);
        if asked { Decline::Pending } else { Decline::Unknown }
    }
}

fn flight<'a>(posts: &'a Posts, batch: &BatchId) -> Option<&'a Flight> {
    posts.get(&batch.epoch)?.flights.get(&batch.round).filter(|one| one.chain.batch() == batch)
}

fn trail(posts: &Posts, batch: &BatchId, cx: &mut Cx) -> Option<Trail> {
    flight(posts, batch).map(|one| one.chain.trail().clone()).or_else(|| stored(batch, cx))
}

fn stored(batch: &BatchId, cx: &mut Cx) -> Option<Trail> {
    let trail: Trail = codec::decode(&cx.node.trails.load(batch, cx.io.disk)?).ok()?;
    (trail.batch == *batch).then_some(trail)
}

/// The charge for the visits to the disk that a question about this batch needs.
fn visits(posts: &Posts, batch: &BatchId, cx: &Cx) -> usize {
    let volume = if cx.node.ledger.is_at_hand(batch) { 0 } else { 8 * DISK_COST };
    if flight(posts, batch).is_some() { 0 } else { DISK_COST + volume }
}

fn without_lists(trail: &Trail) -> Trail {
    let mut bare =
        Trail { batch: trail.batch, receipts: trail.receipts.clone(), ..Trail::default() };
    bare.back.deliveries.clone_from(&trail.back.deliveries);
    bare.back.returns.clone_from(&trail.back.returns);
    bare
}
