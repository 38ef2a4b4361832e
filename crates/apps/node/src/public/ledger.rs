//! Everything that the public holds of a server: its connections, and its requests with their bytes.
//!
//! Each has a bound and a time limit. Past a bound, the addresses that hold the most give way.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes};
use lanternwire_machine::{Awake, FairQueue, Input, Origin, RequestId, download};
use lanternwire_transport::connections::{Census, OPENING, Use};
use lanternwire_transport::http::{Refusal, prefix};
use lanternwire_transport::shaper::Shaper;
use lanternwire_transport::share::{Heaviest, Holder, Load, to_shed};
use lanternwire_transport::{Limits, patience, request_life};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::oneshot;

use super::TURN_REQUESTS;
use crate::{Options, Traffic};

/// The longest that a caller may take to begin its first request, and over a request's body.
const SLOW: Duration = Duration::from_secs(20);
/// The longest that it may leave a response unread. The slowest line takes half that to empty its buffers.
const UNREAD: Duration = Duration::from_secs(60);
/// Longer than load balancers keep an idle connection, so that it is they who close it.
const PROXY_IDLE: Duration = Duration::from_secs(660);

/// The requests that may be open, for each connection that may be.
const REQUESTS_EACH: usize = 2;
/// One address's requests that may wait for the machine.
const MOST_WAITING: usize = 4096;
/// A phone calls another seat after a second. So a request that has waited this long for the machine is
/// refused, unless one turn would serve all that are left.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// How long a ranking of the addresses that crowd the port is used.
const RANKING_LIFE: Duration = Duration::from_millis(250);

/// About the longest that the ledger is locked for, which is to go through a full port.
const LONGEST_SPIN: Duration = Duration::from_micros(200);

/// The connections that even a small port may have given up and not yet closed.
const CLOSING: usize = 128;

/// The most of a response that leaves the ledger at once.
const CHUNK: usize = 16 << 10;

const ONE: Load = Load { connections: 1, bytes: 0 };

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct ConnectionId(u64);

pub struct Ledger {
    limits: Limits,
    round: Duration,
    began: Instant,
    serial: u64,
    connections: FxHashMap<ConnectionId, Connection>,
    most_connections: usize,
    /// Those connections, and the ones that have been given up and that their threads have yet to close.
    descriptors: usize,
    census: Census,
    requests: FxHashMap<RequestId, Request>,
    /// That of the requests, each of which counts as a connection.
    load: Load,
    waiting: FairQueue<Origin, RequestId>,
    /// Long responses that some request is charged for. A machine gives many callers the same bytes.
    charged: FxHashSet<Buffer>,
    heaviest: Option<(Heaviest, Instant)>,
    /// The bytes that may still be sent, and the responses that wait for more.
    budget: u64,
    starved: Vec<RequestId>,
    shed: u64,
    node: Arc<mio::Waker>,
    /// Whether the next request is to wake the node, which otherwise comes back by itself.
    pub wakes_node: bool,
}

/// A connection, and whether it had a request when the port was ranked.
type Seen = (ConnectionId, bool);

/// Where some bytes are, and how many.
type Buffer = (usize, usize);

struct Connection {
    origin: Origin,
    is_proxy: bool,
    /// Its requests that have not been answered in full.
    open: usize,
    /// When it is closed, if it has none by then.
    idle_until: Instant,
    in_use_until: Awake,
    /// Dropping this closes it.
    _keep: oneshot::Sender<()>,
}

struct Request {
    origin: Origin,
    /// `None` once its caller has gone.
    connection: Option<ConnectionId>,
    stage: Stage,
    /// When its stage began, and when its caller last had all that there was or took some.
    since: Instant,
    moved: Instant,
    /// How long its connection stays in use after it.
    lingering: Duration,
    load: Load,
    charged: Option<Buffer>,
    /// Its responses, and how much of the first has gone if its prefix has.
    unsent: VecDeque<Bytes>,
    sent: Option<usize>,
    /// The bytes that have been taken from those, and that its connection still holds.
    unwritten: usize,
    waker: Option<Waker>,
}

enum Stage {
    Reading,
    Waiting(Bytes),
    /// The machine has it. It keeps its room even if its caller goes, since the machine isn't told.
    Held,
    /// The machine has given its last response.
    Whole,
    Cut(Refusal),
}

/// What a response's head is made from.
pub struct First {
    pub response: Bytes,
    pub is_last: bool,
    /// The body's length, if the machine has given all of it.
    pub len: Option<usize>,
}

impl Ledger {
    pub fn new(options: &Options, sockets: usize, node: Arc<mio::Waker>) -> Self {
        let limits = options.limits;
        Self {
            limits,
            round: options.round,
            began: Instant::now(),
            serial: 0,
            connections: FxHashMap::default(),
            most_connections: limits.public(sockets).connections,
            descriptors: 0,
            census: Census::default(),
            requests: FxHashMap::default(),
            load: Load::default(),
            waiting: FairQueue::new(REQUESTS_EACH * limits.connections, MOST_WAITING),
            charged: FxHashSet::default(),
            heaviest: None,
            budget: 0,
            starved: Vec::new(),
            shed: 0,
            node,
            wakes_node: true,
        }
    }

    /// Takes the lock, and sets the sockets that are left for the port.
    pub fn with_sockets(shared: &Mutex<Self>, sockets: usize) -> MutexGuard<'_, Self> {
        let mut ledger = lock(shared);
        let most = ledger.limits.public(sockets).connections;
        let has_fallen = most < std::mem::replace(&mut ledger.most_connections, most);
        if has_fallen { Self::shed_connections(shared, ledger) } else { ledger }
    }

    /// Sets what the bandwidth cap leaves for responses. Returns who is to be woken.
    pub fn set_budget(&mut self, bytes: u64) -> Vec<Waker> {
        self.budget = bytes;
        let starved = self.starved.drain(..if bytes > 0 { self.starved.len() } else { 0 });
        starved.filter_map(|id| self.requests.get_mut(&id)?.waker.take()).collect()
    }

    pub fn count(&mut self, traffic: &mut Traffic) {
        traffic.connections_shed += std::mem::take(&mut self.shed);
        traffic.open_connections = self.connections.len() as u64;
        traffic.open_requests = self.connections.values().map(|one| one.open as u64).sum();
    }

    pub fn count_shed(&mut self) {
        self.shed += 1;
    }

    pub fn has_unsent(&self) -> bool {
        self.requests.values().any(Request::is_owed)
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    fn limit(&self) -> Load {
        let connections = REQUESTS_EACH * self.limits.connections;
        Load { connections, bytes: self.limits.public_bytes }
    }

    /// Enters a connection, if there is room. The receiver ends when it is to be closed. A proxy's count as
    /// different callers'.
    pub fn connect(
        shared: &Mutex<Self>,
        origin: Option<Origin>,
    ) -> Option<(ConnectionId, oneshot::Receiver<()>)> {
        let ((_keep, closed), mut ledger) = (oneshot::channel(), lock(shared));
        // A busy thread may be slow to close them, and the rest of the process needs descriptors too.
        if ledger.descriptors >= ledger.most_connections + CLOSING.max(ledger.most_connections / 32)
        {
            ledger.shed += 1;
            return None;
        }
        (ledger.serial, ledger.descriptors) = (ledger.serial + 1, ledger.descriptors + 1);
        let id = ConnectionId(ledger.serial);
        let (is_proxy, origin) = (origin.is_none(), origin.unwrap_or(Origin(ledger.serial)));
        let (idle_until, in_use_until) = (Instant::now() + SLOW, ledger.now() + OPENING);
        let connection = Connection { origin, is_proxy, open: 0, idle_until, in_use_until, _keep };
        ledger.connections.insert(id, connection);
        let mut ledger = Self::shed_connections(shared, ledger);
        let is_refused = ledger.connections.len() > ledger.most_connections;
        if is_refused || !ledger.connections.contains_key(&id) {
            ledger.shed += u64::from(is_refused);
            ledger.disconnect(id);
            return None;
        }
        Some((id, closed))
    }

    fn now(&self) -> Awake {
        Awake(self.began.elapsed())
    }

    /// The connections that are open, and the most that may be.
    fn counts(&self) -> (usize, usize) {
        (self.connections.len(), self.most_connections)
    }

    /// Ranking a full port takes milliseconds, and so does waking those that are closed. Every thread needs the
    /// lock for every request, so it is let go for both.
    fn shed_connections<'a>(
        shared: &'a Mutex<Self>,
        ledger: MutexGuard<'a, Self>,
    ) -> MutexGuard<'a, Self> {
        let (mut census, counts, now) = (ledger.census, ledger.counts(), ledger.now());
        if !census.would_rank(counts, now) {
            return ledger;
        }
        let all = Vec::from_iter(uses(&ledger.connections));
        drop(ledger);
        let chosen = census.to_close(all.into_iter(), counts, now);
        let closed = lock(shared).take_unchanged(census, chosen);
        if !closed.is_empty() {
            tracing::warn!("the public port is full; closing idle connections and heavy users'");
        }
        drop(closed);
        lock(shared)
    }

    /// One that has come into use since it was chosen stays.
    fn take_unchanged(&mut self, census: Census, chosen: Vec<Seen>) -> Vec<Connection> {
        let take = |(id, was_asking): Seen| match self.connections.entry(id) {
            Entry::Occupied(one) if was_asking || one.get().open == 0 => Some(one.remove()),
            _ => None,
        };
        let closed = Vec::from_iter(chosen.into_iter().filter_map(take));
        (self.census, self.shed) = (census, self.shed + closed.len() as u64);
        closed
    }

    /// Once for each connection, when its socket is closed.
    pub fn disconnect(&mut self, id: ConnectionId) {
        self.descriptors -= 1;
        self.connections.remove(&id);
    }

    /// Enters a request whose head has come. Its caller must [`leave`](Self::leave) it.
    pub fn begin(&mut self, connection: ConnectionId, origin: Origin) -> RequestId {
        self.serial += 1;
        let (id, now) = (RequestId(self.serial), Instant::now());
        if let Some(connection) = self.connections.get_mut(&connection) {
            connection.open += 1;
        }
        let request = Request {
            origin,
            connection: Some(connection),
            stage: Stage::Reading,
            since: now,
            moved: now,
            lingering: Duration::ZERO,
            load: ONE,
            charged: None,
            unsent: VecDeque::new(),
            sent: None,
            unwritten: 0,
            waker: None,
        };
        self.requests.insert(id, request);
        self.load += ONE;
        self.make_room();
        id
    }

    /// Counts bytes that are held for a request.
    pub fn charge(&mut self, id: RequestId, bytes: usize) {
        if let Some(request) = self.requests.get_mut(&id).filter(|it| it.load.connections > 0) {
            request.load.bytes += bytes;
            self.load.bytes += bytes;
            self.make_room();
        }
    }

    /// Puts a whole request in line for the machine.
    pub fn ask(&mut self, id: RequestId, bytes: Bytes, lingering: Duration) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        if let Stage::Reading = request.stage {
            (request.stage, request.since) = (Stage::Waiting(bytes), Instant::now());
            request.lingering = lingering;
            if std::mem::take(&mut self.wakes_node) {
                // It is woken once this thread has read the rest of its turn's requests.
                let node = self.node.clone();
                tokio::spawn(async move {
                    tokio::task::yield_now().await;
                    node.wake().ok();
                });
            }
            if let Some(displaced) = self.waiting.push(request.origin, id) {
                self.cut(displaced, Refusal::TooFrequent);
            }
        }
    }

    pub fn next_request(&mut self) -> Option<Input> {
        loop {
            let (origin, id) = self.waiting.pop(|_| true)?;
            let Some(request) = self.requests.get_mut(&id) else { continue };
            let Stage::Waiting(bytes) = &mut request.stage else { continue };
            if self.waiting.len() >= TURN_REQUESTS && request.since.elapsed() > LONGEST_WAIT {
                self.cut(id, Refusal::Overloaded);
                continue;
            }
            let bytes = std::mem::take(bytes);
            (request.stage, request.since) = (Stage::Held, Instant::now());
            self.load.bytes -= std::mem::take(&mut request.load.bytes);
            let (crowded, counts, now) = (self.is_crowded_to(origin), self.counts(), self.now());
            let scarce = self.census.is_scarce(uses(&self.connections), counts, now);
            return Some(Input::Request { request: id, origin, crowded, scarce, bytes });
        }
    }

    fn is_crowded_to(&mut self, origin: Origin) -> bool {
        let limit = self.limit();
        if !self.load.is_crowded(&limit) {
            return false;
        }
        self.heaviest.take_if(|(_, made)| made.elapsed() > RANKING_LIFE);
        let all = self.requests.values().filter(|one| one.load.connections > 0);
        let rank = || Heaviest::among(all.map(|one| (one.origin, one.load)), &limit);
        self.heaviest.get_or_insert_with(|| (rank(), Instant::now())).0.has(origin)
    }

    /// Whether the machine's responses to it are still taken.
    pub fn is_open(&self, id: RequestId) -> bool {
        self.requests.get(&id).is_some_and(|request| matches!(request.stage, Stage::Held))
    }

    /// Counts a long last response, which [`respond`](Self::respond) will be given when its turn comes.
    pub fn expect(&mut self, id: RequestId, bytes: &Bytes) {
        let buffer = (bytes.as_ptr().addr(), bytes.len());
        if let Some(request) = self.requests.get_mut(&id).filter(|it| it.charged.is_none())
            && self.charged.insert(buffer)
        {
            request.charged = Some(buffer);
            self.charge(id, bytes.len());
        }
    }

    /// Returns who is to be woken.
    pub fn respond(&mut self, all: impl Iterator<Item = (RequestId, Bytes, bool)>) -> Vec<Waker> {
        let (mut wakers, now) = (Vec::new(), Instant::now());
        for (id, bytes, last) in all {
            let is_held = |request: &&mut Request| matches!(request.stage, Stage::Held);
            let Some(request) = self.requests.get_mut(&id).filter(is_held) else { continue };
            if request.connection.is_none() {
                last.then(|| self.remove(id));
                continue;
            }
            if !request.is_owed() {
                request.moved = now;
            }
            if last {
                (request.stage, request.since) = (Stage::Whole, now);
            }
            let len = if last && Shaper::holds(bytes.len()) { 0 } else { bytes.len() };
            request.unsent.push_back(bytes);
            wakers.extend(request.waker.take());
            self.charge(id, len);
        }
        wakers
    }

    /// Waits for a request's first response, or for it to be refused.
    pub fn poll_first(&mut self, id: RequestId, context: &Context) -> Poll<Result<First, Refusal>> {
        let request = self.requests.get_mut(&id).expect("it is kept until its caller leaves");
        let is_whole = matches!(request.stage, Stage::Whole);
        match (&request.stage, request.unsent.front()) {
            (Stage::Cut(why), _) => Poll::Ready(Err(*why)),
            (_, Some(first)) => Poll::Ready(Ok(First {
                response: first.clone(),
                is_last: is_whole && request.unsent.len() == 1,
                len: is_whole
                    .then(|| request.unsent.iter().map(|it| prefix(0).len() + it.len()).sum()),
            })),
            (_, None) => request.wait(context),
        }
    }

    /// Takes the next part of a response's body, with whether that ends it. The part is counted
    /// until it has been [`written`](Self::written).
    pub fn poll_body(
        &mut self,
        id: RequestId,
        context: &Context,
    ) -> Poll<Result<(Vec<u8>, bool), Refusal>> {
        let request = self.requests.get_mut(&id).expect("it is kept until its caller leaves");
        match request.stage {
            Stage::Cut(why) => Poll::Ready(Err(why)),
            Stage::Held if request.unsent.is_empty() => request.wait(context),
            _ if self.budget == 0 => {
                request.waker.is_none().then(|| self.starved.push(id));
                self.node.wake().ok();
                request.wait(context)
            }
            _ => {
                let chunk = request.take_chunk();
                self.budget = self.budget.saturating_sub(chunk.len() as u64);
                let is_end = request.unsent.is_empty() && matches!(request.stage, Stage::Whole);
                request.unwritten += chunk.len();
                self.charge(id, chunk.len());
                Poll::Ready(Ok((chunk, is_end)))
            }
        }
    }

    pub fn written(&mut self, id: RequestId, len: usize) {
        if let Some(request) = self.requests.get_mut(&id).filter(|it| it.load.connections > 0) {
            (request.unwritten, request.moved) = (request.unwritten - len, Instant::now());
            request.load.bytes -= len;
            self.load.bytes -= len;
        }
    }

    /// The request's caller has had all of it, or has gone.
    pub fn leave(&mut self, id: RequestId) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        if let Some(one) = request.connection.take().and_then(|it| self.connections.get_mut(&it)) {
            let idle = if one.is_proxy { PROXY_IDLE } else { self.limits.kept_for };
            (one.open, one.idle_until) = (one.open - 1, Instant::now() + idle);
            one.in_use_until = Awake(self.began.elapsed()) + request.lingering;
        }
        match request.stage {
            Stage::Held => (request.unsent, request.waker) = Default::default(),
            _ => self.remove(id),
        }
    }

    fn remove(&mut self, id: RequestId) {
        if let Some(request) = self.requests.remove(&id) {
            self.load -= request.load;
            request.charged.map(|buffer| self.charged.remove(&buffer));
        }
    }

    /// Ends a request early, and frees all that it holds.
    fn cut(&mut self, id: RequestId, why: Refusal) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        let Some(connection) = request.connection else { return self.remove(id) };
        self.shed += 1;
        self.load -= std::mem::take(&mut request.load);
        request.charged.take().map(|buffer| self.charged.remove(&buffer));
        request.stage = Stage::Cut(why);
        request.waker.take().into_iter().for_each(Waker::wake);
        // A caller that doesn't read will never be told. A proxy's other callers may be sound.
        let is_owed = request.is_owed();
        (request.unsent, request.unwritten) = Default::default();
        if is_owed && self.connections.get(&connection).is_some_and(|one| !one.is_proxy) {
            self.connections.remove(&connection);
        }
    }

    fn make_room(&mut self) {
        let limit = self.limit();
        if !self.load.is_over(&limit) {
            return;
        }
        let mut held = std::collections::HashMap::<Origin, usize>::new();
        let holders = self.requests.iter().filter(|(_, one)| one.load.connections > 0);
        let holders = holders.map(|(id, one)| {
            *held.entry(one.origin).or_default() += 1;
            Holder {
                connection: (*id, one.origin),
                origin: one.origin,
                load: one.load,
                is_asking: one.connection.is_some() && !matches!(one.stage, Stage::Reading),
                // The newest of equals goes first, since nothing has been done for it yet.
                since: Awake(Duration::MAX - (one.since - self.began)),
            }
        });
        for (id, origin) in to_shed(holders.collect(), self.load, &limit) {
            self.cut(
                id,
                if held[&origin] > 1 { Refusal::TooFrequent } else { Refusal::Overloaded },
            );
        }
        tracing::warn!("the public port is full; refusing requests of the heaviest users");
    }

    /// Ends what has had its time. Called about once a second.
    pub fn sweep(shared: &Mutex<Self>, now: Instant) {
        let mut ledger = Self::shed_connections(shared, lock(shared));
        ledger.cut_late(now);
        let is_over = |_: &_, one: &mut Connection| one.open == 0 && now >= one.idle_until;
        let closed = Vec::from_iter(ledger.connections.extract_if(is_over));
        drop(ledger);
        drop(closed);
    }

    fn cut_late(&mut self, now: Instant) {
        let round = self.round;
        let late = self.requests.iter().filter_map(|(id, request)| {
            let (allowed, why) = match request.stage {
                Stage::Reading => (SLOW, Refusal::TooSlow),
                Stage::Waiting(_) => (patience(round), Refusal::Overloaded),
                Stage::Held => (request_life(round), Refusal::Overloaded),
                Stage::Whole => (download::LONGEST + UNREAD, Refusal::TooSlow),
                Stage::Cut(_) => return None,
            };
            let is_unread = request.is_owed() && now - request.moved > UNREAD;
            (is_unread || now - request.since > allowed).then_some((*id, why))
        });
        Vec::from_iter(late).into_iter().for_each(|(id, why)| self.cut(id, why));
    }
}

/// Every thread takes this lock many times for each request, and briefly. Once one has slept on a `Mutex`, all
/// who come after sleep at once, and waking a virtual core takes far longer than the lock is held. So it spins first.
pub fn lock(shared: &Mutex<Ledger>) -> MutexGuard<'_, Ledger> {
    let mut began = None;
    loop {
        if let Ok(ledger) = shared.try_lock() {
            return ledger;
        } else if began.get_or_insert_with(Instant::now).elapsed() > LONGEST_SPIN {
            return lanternwire_machine::lock(shared);
        }
        (0..16).for_each(|_| std::hint::spin_loop());
    }
}

fn uses(all: &FxHashMap<ConnectionId, Connection>) -> impl Iterator<Item = Use<Seen>> {
    all.iter().map(|(id, one)| Use {
        connection: (*id, one.open > 0),
        origin: one.origin,
        until: (one.open == 0).then_some(one.in_use_until),
    })
}

impl Request {
    fn is_owed(&self) -> bool {
        !self.unsent.is_empty() || self.unwritten > 0
    }

    fn wait<T>(&mut self, context: &Context) -> Poll<T> {
        self.waker = Some(context.waker().clone());
        Poll::Pending
    }

    /// A copy, so that a caller that stops reading keeps no long response alive.
    fn take_chunk(&mut self) -> Vec<u8> {
        self.moved = Instant::now();
        let mut chunk = Vec::new();
        while let Some(response) = self.unsent.front().filter(|_| chunk.len() < CHUNK) {
            let rest = &response[self.sent.unwrap_or(0)..];
            let part = &rest[..rest.len().min(CHUNK - chunk.len())];
            chunk.reserve(prefix(0).len() + part.len());
            if self.sent.is_none() {
                chunk.put_slice(&prefix(response.len()));
            }
            chunk.put_slice(part);
            self.sent = (part.len() < rest.len()).then(|| self.sent.unwrap_or(0) + part.len());
            self.unsent.pop_front_if(|_| self.sent.is_none());
        }
        chunk
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_takes_no_newcomer_while_too_many_that_it_has_given_up_are_still_open() {
        let poll = mio::Poll::new().unwrap();
        let waker = Arc::new(mio::Waker::new(poll.registry(), mio::Token(0)).unwrap());
        let ledger = Mutex::new(Ledger::new(&Options::default(), 64, waker));
        let connect = || Ledger::connect(&ledger, Some(Origin(0))).map(|(id, _)| id);
        let taken = Vec::from_iter((0..2000).filter_map(|_| connect()));
        assert_eq!(taken.len(), 64 + CLOSING);
        taken.into_iter().for_each(|id| lock(&ledger).disconnect(id));
        assert!(connect().is_some());
    }
}
