//! Trails and verdicts, served from bounded queues after all other work.
//!
//! Gateways have an allowance of bytes for each kind of answer, in which seats take turns, so
//! that trails of megabytes hold up no verdict. Each witness and neighbour has its
//! own, so neither phones nor a hostile witness can delay an honest one. A question about
//! statements has a lane of its own, and is answered from the ledger at once.

mod lookup;
mod produce;

use std::collections::BTreeMap;

use lanternwire_machine::{Allowance, Duration, FairQueue, Metered, NodeId, Rate, Steady};
use lanternwire_protocol::wire::{Decline, Message, Question, Response};
use lanternwire_protocol::{BatchId, Evidence, Lists, Params, Schedule, Step, Trail, codec};

use self::lookup::{
    Asker, Lookup, Placements, READ_DISCOUNT, in_hand, own_statements, recent_steps, trail, visits,
};
use self::produce::{abstain, deny, no_record};
pub use self::produce::{recall, recall_return, serve as produce};
use crate::admission::Sender;
use crate::node::Cx;

/// Requests that may wait: in all, and from one asker.
const PUBLIC_QUEUE: (usize, usize) = (4096, 256);
const PEER_QUEUE: (usize, usize) = (4096, 64);
/// Bytes a second, and the most that may be saved up is a second's worth.
const PUBLIC_RATE: Rate = Rate::new(16 << 20, Duration::from_secs(1));
/// The public's trails take one part in this many of the least line. Every phone of a small batch
/// may ask for one at once, and the line must still carry the next batch.
const TRAIL_SHARE: u64 = 8;
const PEER_RATE: Rate = Rate::new(Params::ANSWER_RATE, Duration::from_secs(1));
/// One call serves no more than this before batches get their turn.
const BYTES_A_CALL: usize = 1 << 20;
/// How soon a queue that is out of allowance is looked at again.
const RETRY: Duration = Duration::from_millis(20);

/// The kinds of public answer.
const STATEMENTS: usize = 0;
const TRAILS: usize = 1;

/// A question that a gateway has forwarded.
pub struct Forwarded {
    pub from: Sender,
    pub number: u64,
    pub batch: BatchId,
    pub question: Question,
}

pub struct Queries {
    least_line: u64,
    pub lookup: Lookup,
    /// Each with the time after which its caller may have left, and an answer would be wasted.
    public: [Metered<NodeId, (Forwarded, Steady)>; 2],
    peers: FairQueue<NodeId, (BatchId, Lists)>,
    peer_rates: BTreeMap<NodeId, Rate>,
    /// Visits to the disk for statements, which no other question uses up.
    pub lane: Allowance<NodeId>,
}

impl Queries {
    fn trail_rate(params: &Params) -> Rate {
        Rate::new(params.least_line / TRAIL_SHARE, Duration::from_secs(1))
    }

    /// A charter may have changed the least line.
    pub fn follow(&mut self, params: &Params) {
        if std::mem::replace(&mut self.least_line, params.least_line) != params.least_line {
            self.public[TRAILS].rate = Self::trail_rate(params);
        }
    }

    pub fn new(params: &Params) -> Self {
        let counter = |kind| Metered {
            queue: FairQueue::new(PUBLIC_QUEUE.0, PUBLIC_QUEUE.1),
            rate: if kind == TRAILS { Self::trail_rate(params) } else { PUBLIC_RATE },
        };
        Self {
            least_line: params.least_line,
            lookup: Lookup::default(),
            public: std::array::from_fn(counter),
            peers: FairQueue::new(PEER_QUEUE.0, PEER_QUEUE.1),
            peer_rates: BTreeMap::new(),
            lane: Allowance::new(2 * Schedule::OLD_QUESTIONS),
        }
    }

    pub fn request(&mut self, placements: &Placements, asked: Forwarded, cx: &mut Cx) {
        let kind = match asked.question {
            Question::Trail => TRAILS,
            _ if recent_steps(placements, &asked.batch).is_none() => STATEMENTS,
            _ => {
                answer_public(&mut self.lookup, placements, &asked, cx);
                return;
            }
        };
        let (seat, until) = (asked.from.seat, cx.io.now.steady + cx.params().round());
        if let Some((shed, _)) = self.public[kind].queue.push(seat, (asked, until)) {
            shed.respond(Err(Decline::Busy), cx);
        }
    }

    /// Takes a witness's question, or that of a relay in the batch's cascade.
    pub fn ask(
        &mut self,
        placements: &Placements,
        from: NodeId,
        batch: BatchId,
        lists: Lists,
        cx: &mut Cx,
    ) {
        if !cx.is_witness(from) && !cx.node.place(&batch).is_some_and(|place| place.has(from)) {
            return;
        }
        // Every witness asks about a batch that is overdue, and the lists would hold it up further.
        let is_open = placements.get(&batch.epoch).is_some_and(|one| one.pipeline.is_open(&batch));
        let is_bare = lists == Lists::NONE || is_open && cx.is_overloaded() && cx.is_witness(from);
        let lists = if is_bare { Lists::NONE } else { lists };
        if let Some(steps) = recent_steps(placements, &batch).filter(|_| is_bare) {
            show_own(from, &batch, steps.steps(), cx);
            return cx.send(from, &Message::Trail(Box::new(steps)));
        }
        if is_bare && (cx.node.signer.ledger().is_at_hand(&batch) || self.lane.take(from, 1)) {
            // What can clear the relay goes at once, since its trail may wait behind large ones.
            if !show_own(from, &batch, 0, cx) {
                deny(from, &batch, cx);
                no_record(from, &batch, cx);
            }
        }
        if !self.peers.holds(&from, &(batch, lists)) {
            self.peers.push(from, (batch, lists));
        }
    }

    pub fn serve(&mut self, placements: &Placements, cx: &mut Cx) -> Duration {
        let (now, mut served) = (cx.io.now.steady, 0);
        self.peer_rates.retain(|_, rate| !rate.is_repaid(now));
        while served < BYTES_A_CALL {
            let has_room =
                |id: &NodeId| self.peer_rates.get(id).is_none_or(|one| one.has_room(now));
            if let Some((from, (batch, lists))) = self.peers.pop(has_room) {
                let cost = self.answer_peer(placements, from, &batch, lists, cx);
                self.peer_rates.entry(from).or_insert(PEER_RATE).spend(cost * dearness(cx), now);
                served += cost;
            } else if let Some(cost) = self.serve_public(placements, cx) {
                served += cost;
            } else {
                return if self.waiting() == 0 { Duration::MAX } else { RETRY };
            }
        }
        Duration::ZERO
    }

    /// Takes one request from the first queue that may be served, and returns what it cost.
    fn serve_public(&mut self, placements: &Placements, cx: &mut Cx) -> Option<usize> {
        let now = cx.io.now.steady;
        let counter = self.public.iter_mut().find(|one| one.wait(now).is_zero())?;
        let (asked, until) = counter.pop(now)?;
        if now > until {
            asked.respond(Err(Decline::Busy), cx);
            return Some(0);
        }
        let cost = answer_public(&mut self.lookup, placements, &asked, cx);
        counter.rate.spend(cost, now);
        Some(cost)
    }

    pub fn waiting(&self) -> usize {
        self.public.iter().map(|one| one.queue.len()).sum::<usize>() + self.peers.len()
    }

    /// Returns what the answer cost.
    fn answer_peer(
        &mut self,
        placements: &Placements,
        to: NodeId,
        batch: &BatchId,
        lists: Lists,
        cx: &mut Cx,
    ) -> usize {
        let mut cost = visits(placements, batch, cx);
        show_own(to, batch, in_hand(placements, batch).map_or(0, |held| held.trail().steps()), cx);
        let trail = match cx.is_witness(to) {
            true => self.lookup.trail_or_fetch(placements, batch, Asker::Witness(to), cx),
            false => trail(placements, batch, cx),
        };
        if in_hand(placements, batch).is_none() {
            let read = trail.as_ref().and_then(|one| borsh::object_length(one).ok()).unwrap_or(0);
            cost += if lists == Lists::NONE { read } else { read / READ_DISCOUNT };
        }
        if trail.is_none() {
            abstain(to, batch, cx);
        }
        let trail = trail.unwrap_or(Trail { batch: *batch, ..Trail::default() });
        let bytes = codec::encode(&Message::Trail(Box::new(trail.only(lists))));
        cost = cost.max(bytes.len());
        cx.io.send(to, bytes);
        cost
    }
}

/// How many times over a server is charged for an answer. Under overload the witnesses together get
/// no more of the line than the public's trails do, or their questions about one lost batch would
/// lose the next.
fn dearness(cx: &Cx) -> usize {
    let all = Params::ANSWER_RATE * cx.node.follower.newest().seats.len() as u64;
    if cx.is_overloaded() {
        (all * TRAIL_SHARE).div_ceil(cx.params().least_line) as usize
    } else {
        1
    }
}

/// Returns what the answer cost.
fn answer_public(
    lookup: &mut Lookup,
    placements: &Placements,
    asked: &Forwarded,
    cx: &mut Cx,
) -> usize {
    let (batch, asker) = (&asked.batch, Asker::Public(asked.from.seat));
    let mut cost = visits(placements, batch, cx);
    let as_trail = |trail| Response::Trail(Box::new(trail));
    let answer = match asked.question {
        Question::Verdict => {
            lookup.verdict(placements, batch, asker, &mut cost, cx).map(Response::Verdict)
        }
        Question::Trail => lookup
            .trail_or_fetch(placements, batch, asker, cx)
            .map(|trail| as_trail(trail.only(Lists::OUTWARD)))
            .ok_or(lookup.missing(batch, cx)),
        Question::Statements => {
            let held = lookup.statements(placements, batch, asker, &mut cost, cx);
            let own =
                |why| own_statements(batch, cx).filter(|_| why != Decline::Pending).ok_or(why);
            held.or_else(own).map(as_trail)
        }
    };
    cost + asked.respond(answer, cx)
}

impl Forwarded {
    /// Returns the response's length.
    fn respond(&self, answer: Result<Response, Decline>, cx: &mut Cx) -> usize {
        cx.node.totals.declined += u64::from(answer.is_err());
        let declined = |why| Response::Declined(why, cx.node.follower.status(cx.io.now));
        let response = codec::encode(&answer.unwrap_or_else(declined));
        let len = response.len();
        cx.send(self.from.gateway, &Message::Forwarded(self.number, response));
        len
    }
}

/// Shows what the ledger holds of a batch, which needs no trail, but for the steps of a chain that
/// is `shown` with it. False if it holds nothing.
fn show_own(to: NodeId, batch: &BatchId, shown: usize, cx: &mut Cx) -> bool {
    let page = cx.page(batch);
    let any = page.receipt.is_some() || page.evidence().next().is_some();
    page.evidence().for_each(|evidence| cx.show(to, evidence));
    let receipt = page.receipt.filter(|own| Step::receipt_of(own.body.hop).number() > shown);
    let returned = page.returned.filter(|own| Step::return_of(own.body.hop).number() > shown);
    let (receipt, returned) = (receipt.map(Box::new), returned.map(Box::new));
    let (receipt, returned) = (receipt.map(Evidence::Receipt), returned.map(Evidence::Return));
    receipt.into_iter().chain(returned).for_each(|own| cx.show(to, own));
    any
}
