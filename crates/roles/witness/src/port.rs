//! The public's requests that are for the witness itself, from its own gateway or its seat's others.
//!
//! Whatever can be refused for free is refused at once. Each costly kind of request waits in a
//! fair queue of its own and is served at its own rate, so a flood of one kind delays no other,
//! and all of them together leave most of a core for relays, complaints and the authority.

use std::collections::BTreeMap;

use lanternwire_evidence::MAX_PROOF_BYTES;
use lanternwire_machine::{
    Bytes, Duration, FairQueue, Io, Metered, Origin, Rate, RequestId, Steady,
};
use lanternwire_protocol::wire::{Decline, Request};
use lanternwire_protocol::{BatchId, Evidence, Hop, codec};

use crate::BURST;
use crate::station::Station;

/// No request to a witness is longer, but for a charter of many seats and a directory.
const MAX_REQUEST: usize = MAX_PROOF_BYTES + 16;
/// Requests that may wait in each queue. Past this, the caller with the most gets `Busy`.
const WAITING: usize = 512;
/// With the rate for trails, this makes about 32 MiB a second.
const TRAIL_BYTES: usize = 160 << 10;
/// The requests of one address that may be waiting for a trail to be fetched. Its others stay in the
/// queue, where addresses take turns.
const READS_AN_ADDRESS: usize = 4;

pub struct Waiting {
    pub id: RequestId,
    pub origin: Origin,
    pub request: Request,
}

pub struct Port {
    /// One for each [`Kind`].
    counters: [Metered<Origin, Waiting>; Kind::RATES.len()],
    readers: Readers,
    pub requests: u64,
    pub shed: u64,
}

/// The requests for trails that have left their queue, and are not yet answered.
#[derive(Default)]
struct Readers {
    origins: BTreeMap<RequestId, Origin>,
    counts: BTreeMap<Origin, usize>,
    /// Whether every address in the queue was last found to have its fill.
    is_stuck: bool,
}

impl Readers {
    fn next(&mut self, queue: &mut FairQueue<Origin, Waiting>) -> Option<Waiting> {
        let next = queue.pop(|origin| self.counts.get(origin) < Some(&READS_AN_ADDRESS));
        self.is_stuck = next.is_none();
        let (origin, waiting) = next?;
        self.origins.insert(waiting.id, origin);
        *self.counts.entry(origin).or_default() += 1;
        Some(waiting)
    }

    fn end(&mut self, id: RequestId) {
        let Some(origin) = self.origins.remove(&id) else { return };
        let others = self.counts.remove(&origin).filter(|count| *count > 1);
        self.counts.extend(others.map(|count| (origin, count - 1)));
        self.is_stuck = false;
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Verdict,
    Inquiry,
    Showing,
    Proof,
    Trail,
    Change,
    Document,
}

impl Port {
    pub fn new() -> Self {
        let counter = |rate| Metered {
            queue: FairQueue::new(WAITING, WAITING),
            rate: Rate::new(rate, BURST),
        };
        Self {
            counters: Kind::RATES.map(counter),
            readers: Readers::default(),
            requests: 0,
            shed: 0,
        }
    }

    /// Refuses a request if that costs nothing, and otherwise queues it.
    pub fn receive(
        &mut self,
        id: RequestId,
        origin: Origin,
        bytes: &[u8],
        station: &mut Station,
        io: &mut Io,
    ) {
        self.requests += 1;
        let fits = |request: &Request| {
            bytes.len() <= MAX_REQUEST
                || matches!(request, Request::Change(_) | Request::Announce(_))
        };
        let Some(request) = codec::decode(bytes).ok().filter(fits) else {
            return io.finish(id, station.follower.decline(Decline::Invalid, io.now));
        };
        // Servers make these too, and may be cut off together with this one.
        let is_phones =
            !matches!(request, Request::Directory(_) | Request::Document(_) | Request::Announce(_));
        station.signs_of_life += u64::from(is_phones);
        match Kind::of(&request, station) {
            Err(why) => io.finish(id, station.follower.decline(why, io.now)),
            Ok(kind) => {
                self.readers.is_stuck &= kind != Kind::Trail;
                if let Some(Waiting { id, .. }) =
                    self.counters[kind as usize].queue.push(origin, Waiting { id, origin, request })
                {
                    self.shed += 1;
                    io.finish(id, station.follower.decline(Decline::Busy, io.now));
                }
            }
        }
    }

    /// The next request of a kind, if its rate allows one. It is charged as `cost` requests.
    pub fn next(&mut self, kind: Kind, cost: usize, now: Steady) -> Option<Waiting> {
        let counter = &mut self.counters[kind as usize];
        let next = match kind {
            Kind::Trail if counter.rate.has_room(now) => self.readers.next(&mut counter.queue),
            _ => counter.pop(now),
        };
        next.inspect(|_| counter.rate.spend(cost, now))
    }

    /// The time until one of these kinds can be served.
    pub fn wait(&self, kinds: &[Kind], now: Steady) -> Duration {
        let free = kinds.iter().filter(|kind| **kind != Kind::Trail || !self.readers.is_stuck);
        let waits = free.map(|kind| self.counters[*kind as usize].wait(now));
        waits.min().unwrap_or(Duration::MAX)
    }

    /// A large trail counts as several, since a request for one is a few bytes.
    pub fn send_trail(
        &mut self,
        id: RequestId,
        trail: Result<Bytes, Decline>,
        station: &mut Station,
        io: &mut Io,
    ) {
        self.readers.end(id);
        if let Ok(bytes) = &trail {
            self.counters[Kind::Trail as usize]
                .rate
                .spend(bytes.len() / TRAIL_BYTES, io.now.steady);
        }
        io.finish(id, trail.unwrap_or_else(|why| station.follower.decline(why, io.now)));
    }

    pub fn waiting(&self) -> usize {
        self.counters.iter().map(|counter| counter.queue.len()).sum()
    }
}

impl Kind {
    /// The number of each that is served in a second.
    const RATES: [u64; 7] = [10_000, 2000, 1000, 1000, 200, 20, 200];
    /// Those that give a failed batch its verdict, and the rest.
    pub const FOR_BATCHES: [Self; 3] = [Self::Verdict, Self::Inquiry, Self::Showing];
    pub const FOR_ANYONE: [Self; 4] = [Self::Proof, Self::Trail, Self::Change, Self::Document];

    /// The free checks.
    fn of(request: &Request, Station { follower, round, .. }: &Station) -> Result<Self, Decline> {
        let kept = *round - follower.newest().params.list_rounds..=*round;
        match request {
            Request::Verdict(_) => Ok(Self::Verdict),
            Request::Inquire(receipt) if receipt.body.hop == Hop::ENTRY => Ok(Self::Inquiry),
            Request::Trail(batch)
                if follower.roster_of(batch).is_none() || !kept.contains(&batch.round) =>
            {
                Err(Decline::Unknown)
            }
            Request::Trail(_) => Ok(Self::Trail),
            Request::Show(evidence) => match **evidence {
                Evidence::Notice(_) | Evidence::Refusal(_) | Evidence::Doubled(_) => {
                    Ok(Self::Showing)
                }
                _ => Err(Decline::Invalid),
            },
            Request::Proof(_) => Ok(Self::Proof),
            Request::Change(_)
            | Request::Announce(_)
            | Request::CaughtUp(_)
            | Request::Versions => Ok(Self::Change),
            Request::Document(epoch)
            | Request::Directory(Some(epoch))
            | Request::Ask { batch: BatchId { epoch, .. }, .. } => (*epoch
                <= follower.newest().epoch)
                .then_some(Self::Document)
                .ok_or(Decline::Unknown),
            _ => Err(Decline::Invalid),
        }
    }
}
