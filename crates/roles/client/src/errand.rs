//! Asking servers in turn until one gives a good answer.
//!
//! A server that fails, stays silent or gives an answer that the caller rejects costs only its
//! turn. A turn grows while a long answer is coming, as a slow line would need it to. Only another
//! server can tell such a line from a server that trickles, so a turn that grows gets a rival: from
//! the end of its patience until it is twice as old, again from four times that age, and so on.
//!
//! An errand with a deadline can be hedged. A server that has sent nothing then keeps its call, and the
//! next is asked beside it. The first to send anything has the turn, so the line is shared as before.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanternwire_machine::{Bytes, CallId, Connection, Duration, Io, Site, Steady, download};
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::Request;

pub struct Errands<K> {
    next_call: u64,
    connection: Connection,
    open: BTreeMap<K, Box<Errand>>,
    calls: BTreeMap<CallId, K>,
    /// Each open errand under its `wake`, since a crowd may have thousands.
    wakes: BTreeSet<(Steady, K)>,
}

struct Errand {
    connection: Connection,
    servers: VecDeque<Turn>,
    /// How many of those have not been called yet.
    untried: usize,
    patience: Duration,
    call: Option<Call>,
    /// Open only beside `call`, and in its window.
    rival: Option<Call>,
    /// When the next rival may be called. It has until `call` is twice as old.
    window: Steady,
    /// The time that rivals have been given. They may have taken the whole line, so it doesn't
    /// count against `call`.
    shared: Duration,
    shared_until: Steady,
    /// How long a silent server holds up the next, if that is less than its turn.
    hedge: Option<Duration>,
    /// The calls that were passed over in that way.
    silent: Vec<Call>,
    /// The earliest that a next call is made.
    rested: Steady,
    wake: Steady,
}

/// A server, and the encoded request that it is to be given.
pub type Turn = (Site, Bytes);

struct Call {
    id: CallId,
    server: Turn,
    began: Steady,
    /// When it is abandoned.
    until: Steady,
    has_bytes: bool,
}

impl<K: Ord + Copy> Errands<K> {
    /// Numbers its calls from `first_call` up.
    pub fn new(first_call: u64, connection: Connection) -> Self {
        let (open, calls, wakes) = Default::default();
        Self { next_call: first_call, connection, open, calls, wakes }
    }

    fn set_wake(&mut self, key: K) {
        if let Some(errand) = self.open.get_mut(&key) {
            self.wakes.remove(&(errand.wake, key));
            errand.wake = errand.due();
            self.wakes.insert((errand.wake, key));
        }
    }

    /// Does nothing if the errand is already open. The first call is made in the next `poll`.
    pub fn start(&mut self, key: K, request: &Request, servers: Vec<Site>, patience: Duration) {
        self.start_on((key, self.connection), request, servers, patience);
    }

    /// The same, on other connections than is usual.
    pub fn start_on(
        &mut self,
        how: (K, Connection),
        request: &Request,
        servers: Vec<Site>,
        patience: Duration,
    ) {
        let request = codec::encode(request);
        self.open(how, servers.into_iter().map(|one| (one, request.clone())).collect(), patience);
    }

    /// The same, with an encoded request for each turn.
    pub fn start_each(&mut self, key: K, servers: VecDeque<Turn>, patience: Duration) {
        self.open((key, self.connection), servers, patience);
    }

    fn open(
        &mut self,
        (key, connection): (K, Connection),
        servers: VecDeque<Turn>,
        patience: Duration,
    ) {
        self.open.entry(key).or_insert_with(|| {
            let untried = servers.len();
            let (call, rival, window, shared, shared_until, rested, wake) = Default::default();
            Box::new(Errand {
                connection,
                servers,
                untried,
                patience,
                call,
                rival,
                window,
                shared,
                shared_until,
                hedge: None,
                silent: Vec::new(),
                rested,
                wake,
            })
        });
        self.set_wake(key);
    }

    /// Has an errand ask its next server whenever the last has been silent for this long.
    pub fn hedge(&mut self, key: K, after: Duration) {
        self.open.entry(key).and_modify(|errand| errand.hedge = Some(after));
        self.set_wake(key);
    }

    /// Puts off an errand's next call.
    pub fn delay(&mut self, key: K, until: Steady) {
        if let Some(errand) = self.open.get_mut(&key).filter(|errand| errand.call.is_none()) {
            errand.rested = until;
            self.set_wake(key);
        }
    }

    pub fn is_open(&self, key: K) -> bool {
        self.open.contains_key(&key)
    }

    /// Whether an answer is long in coming, and every other server has had its turn.
    pub fn is_straggling(&self, key: K, now: Steady) -> bool {
        self.open.get(&key).is_some_and(|errand| {
            let is_slow = errand.call.as_ref().is_some_and(|one| now - one.began > errand.patience);
            is_slow && errand.rival.is_none() && errand.untried == 0
        })
    }

    /// The same, and none of them is to have another.
    pub fn is_straggling_alone(&self, key: K, now: Steady) -> bool {
        self.is_straggling(key, now) && self.open[&key].servers.is_empty()
    }

    pub fn owner(&self, call: CallId) -> Option<K> {
        self.calls.get(&call).copied()
    }

    pub fn turn(&self, call: CallId) -> Option<&Turn> {
        let Errand { call: first, rival, silent, .. } = &**self.open.get(&self.owner(call)?)?;
        first.iter().chain(rival).chain(silent).find(|one| one.id == call).map(|one| &one.server)
    }

    /// The calls that are open to the same server as this one, itself included.
    pub fn beside(&self, call: CallId) -> Vec<CallId> {
        let site = |call: &CallId| self.turn(*call).map(|(site, _)| site);
        self.calls.keys().filter(|other| site(other) == site(&call)).copied().collect()
    }

    /// Gives a call more time, since `bytes` of its response have come.
    pub fn arriving(&mut self, call: CallId, bytes: usize, now: Steady) {
        let Some(key) = self.owner(call) else { return };
        self.open.entry(key).and_modify(|errand| errand.arriving(call, bytes, now));
        self.set_wake(key);
    }

    /// Ends a call and names its errand, which moves to its next server after `pause` unless it
    /// is finished first.
    pub fn take(&mut self, call: CallId, pause: impl Fn(K) -> Duration, io: &mut Io) -> Option<K> {
        let key = self.calls.remove(&call)?;
        io.hang_up(call);
        let errand = self.open.get_mut(&key)?;
        errand.silent.retain(|one| one.id != call);
        errand.rival.take_if(|rival| rival.id == call);
        if errand.call.as_ref().is_some_and(|first| first.id == call) {
            errand.pass_on(io.now.steady);
        }
        errand.rested = io.now.steady + pause(key);
        self.set_wake(key);
        Some(key)
    }

    pub fn finish(&mut self, key: K, io: &mut Io) {
        let Some(errand) = self.open.remove(&key) else { return };
        self.wakes.remove(&(errand.wake, key));
        for call in errand.call.into_iter().chain(errand.rival).chain(errand.silent) {
            self.calls.remove(&call.id);
            io.hang_up(call.id);
        }
    }

    pub fn finish_all(&mut self, io: &mut Io) {
        Vec::from_iter(self.open.keys().copied()).into_iter().for_each(|key| self.finish(key, io));
    }

    /// Makes the calls that are due, and returns the errands that have run out of servers.
    pub fn poll(&mut self, io: &mut Io) -> Vec<K> {
        let now = io.now.steady;
        let mut failed = Vec::new();
        let due = self.wakes.iter().take_while(|(wake, _)| *wake <= now);
        for key in BTreeSet::from_iter(due.map(|(_, key)| *key)) {
            let errand = self.open.get_mut(&key).expect("only open errands have a wake");
            for call in errand.abandon(now) {
                self.calls.remove(&call);
                io.hang_up(call);
            }
            if errand.rival.is_none() && errand.next_call().is_some_and(|at| at <= now) {
                let Some(server) = errand.servers.pop_front() else {
                    self.finish(key, io);
                    failed.push(key);
                    continue;
                };
                errand.untried = errand.untried.saturating_sub(1);
                let id = CallId(self.next_call);
                self.next_call += 1;
                self.calls.insert(id, key);
                io.call(id, server.0.clone(), errand.connection, server.1.clone());
                let until = now + errand.patience;
                errand.begin(Call { id, server, began: now, until, has_bytes: false });
            }
            self.set_wake(key);
        }
        failed
    }

    pub fn wake(&self) -> Option<Steady> {
        self.wakes.first().map(|(wake, _)| *wake)
    }
}

impl Errand {
    /// When a call is next made or abandoned.
    fn due(&self) -> Steady {
        let calls = self.call.iter().chain(&self.rival).chain(&self.silent);
        let next = match (&self.call, &self.rival) {
            (Some(call), Some(_)) => Some(self.window_end(call)),
            _ => self.next_call(),
        };
        calls.map(|one| one.until).chain(next).min().unwrap_or(self.rested)
    }

    /// When it turns to another server or, having none and no call, fails. It must have no rival.
    fn next_call(&self) -> Option<Steady> {
        let at = match (&self.call, self.hedge) {
            (None, _) if self.silent.is_empty() => return Some(self.rested),
            _ if self.servers.is_empty() => return None,
            (None, _) => self.rested,
            (Some(call), Some(hedge)) if !call.has_bytes => call.began + hedge,
            (Some(_), _) => self.window,
        };
        Some(at.max(self.rested))
    }

    /// Passes the call over, if it is hedged and has brought nothing.
    fn pass_over(&mut self, now: Steady) {
        if let Some(call) = self.call.take_if(|call| self.hedge.is_some() && !call.has_bytes) {
            self.silent.push(call);
            self.pass_on(now);
        }
    }

    fn window_end(&self, call: &Call) -> Steady {
        self.window + (self.window - call.began)
    }

    fn arriving(&mut self, id: CallId, bytes: usize, now: Steady) {
        if let Some(at) = self.silent.iter().position(|one| one.id == id) {
            self.pass_over(now);
            if self.call.is_some() {
                (self.silent[at].until, self.silent[at].has_bytes) = (now, true);
                return;
            }
            self.rival = Some(self.silent.remove(at));
            self.pass_on(now);
        }
        let Some(call) = &mut self.call else { return };
        // A rival has half of the line.
        let (call, patience, bytes) = match self.rival.as_mut().filter(|rival| rival.id == id) {
            Some(rival) => (rival, self.patience, 2 * bytes),
            None => (call, self.patience + self.shared, bytes),
        };
        call.until = call.began + download::limit(patience, bytes, now - call.began);
        call.has_bytes = true;
    }

    /// Takes a new call as the first, or as its rival.
    fn begin(&mut self, new: Call) {
        let now = new.began;
        self.pass_over(now);
        self.rival = Some(new);
        let Some(end) = self.call.as_ref().map(|call| self.window_end(call)) else {
            return self.pass_on(now);
        };
        let more = end - self.shared_until.max(now);
        (self.shared, self.shared_until) = (self.shared + more, end);
        self.call.iter_mut().for_each(|call| call.until = call.until + more);
    }

    /// The rival, if there is one, becomes the call.
    fn pass_on(&mut self, now: Steady) {
        (self.call, self.window) = (self.rival.take(), now + self.patience);
        (self.shared, self.shared_until) = Default::default();
    }

    /// Ends the calls whose time is up, and names them.
    fn abandon(&mut self, now: Steady) -> Vec<CallId> {
        let mut ended = Vec::new();
        for call in self.silent.extract_if(.., |one| one.until <= now) {
            ended.push(call.id);
            // It began to answer while another had the turn, so it gets one later.
            self.servers.extend(call.has_bytes.then_some(call.server));
        }
        let Some(call) = &self.call else { return ended };
        let is_late = call.until <= now;
        let is_shut = !is_late && self.window_end(call) <= now;
        // Beside another call it has had no fair turn, so it gets one later.
        if let Some(rival) = self.rival.take_if(|rival| is_shut || rival.until <= now) {
            ended.push(rival.id);
            self.servers.push_back(rival.server);
        }
        if is_late {
            ended.push(call.id);
            self.pass_on(now);
            if self.call.is_none() {
                self.rested = now;
            }
        } else if is_shut {
            self.window = now + (now - call.began);
        }
        ended
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_machine::{Action, Now, Rng};
    use lanternwire_store::MemoryDisk;
    use rand::SeedableRng;

    use super::*;

    /// The second in which a call is given up, whose server sends `rate` bytes a second until `stop`.
    fn given_up(rate: usize, stop: u64) -> u64 {
        let mut errands = Errands::new(0, Connection::Own);
        let server = "https://gateway.example:1".parse().unwrap();
        errands.start((), &Request::Keys, vec![server], Duration::from_secs(8));
        let (disk, rng) = (&mut MemoryDisk::default(), &mut Rng::seed_from_u64(1));
        let is_over = |second: &u64| {
            let now = Now { steady: Steady(Duration::from_secs(*second)), ..Now::default() };
            if *second <= stop {
                errands.arriving(CallId(0), rate * *second as usize, now.steady);
            }
            !errands.poll(&mut Io { now, disk, rng, actions: &mut Vec::new() }).is_empty()
        };
        (0..).find(is_over).unwrap()
    }

    #[test]
    fn a_download_is_waited_for_while_it_moves_and_a_trickle_is_not() {
        assert_eq!(given_up(0, 0), 8);
        assert_eq!(given_up(8000, 100), 100 + download::LONGEST_STALL.as_secs());
        assert_eq!(given_up(100, 1000), 9);
        assert_eq!(given_up(8000, 1000), 8 + download::LONGEST.as_secs());
    }

    /// The seconds that it takes to fetch 40,000 bytes over a `line` of so many a second. Each server
    /// is honest, or sends junk without end at some rate. Calls share the line evenly.
    fn fetched_after(line: usize, servers: &[Option<usize>]) -> usize {
        let mut errands = Errands::new(0, Connection::Own);
        let address =
            |at: usize| format!("https://gateway.example:{}", at + 1).parse::<Site>().unwrap();
        let all = Vec::from_iter((0..servers.len()).map(address));
        errands.start((), &Request::Keys, all.clone(), Duration::from_secs(2));
        let (disk, rng) = (&mut MemoryDisk::default(), &mut Rng::seed_from_u64(1));
        let mut calls = BTreeMap::new();
        for tenth in 0.. {
            let steady = Steady(Duration::from_millis(100 * tenth as u64));
            let (now, actions) = (Now { steady, ..Now::default() }, &mut Vec::new());
            assert!(errands.poll(&mut Io { now, disk, rng, actions }).is_empty(), "it gave up");
            for action in actions {
                if let Action::Call { call, to, .. } = action {
                    calls
                        .insert(*call, (servers[all.iter().position(|one| one == to).unwrap()], 0));
                }
            }
            calls.retain(|call, _| errands.owner(*call).is_some());
            let share = line / calls.len();
            assert!(calls.len() <= 2);
            for (call, (junk, bytes)) in &mut calls {
                *bytes += junk.unwrap_or(share).min(share) / 10;
                if junk.is_none() && *bytes >= 40_000 {
                    return tenth / 10;
                } else if *bytes > 0 {
                    errands.arriving(*call, *bytes, steady);
                }
            }
        }
        unreachable!()
    }

    #[test]
    fn a_server_that_trickles_costs_only_its_turn() {
        let (trickles, is_silent, fills) = (Some(2100), Some(0), Some(usize::MAX));
        assert_eq!(fetched_after(1 << 20, &[trickles, None]), 2);
        assert_eq!(fetched_after(1 << 20, &[fills, None]), 2);
        assert_eq!(fetched_after(1 << 20, &[trickles, trickles, None]), 8);
        assert_eq!(fetched_after(1 << 20, &[trickles, is_silent, None]), 8);
        assert!(fetched_after(16_000, &[fills, None]) < 16);
    }

    /// A new connection's first burst can take a slow line for seconds, and the rival's may never
    /// be counted.
    #[test]
    fn a_rival_that_takes_the_whole_line_for_a_while_does_not_end_the_first_call() {
        for is_counted in [false, true] {
            let mut errands = Errands::new(0, Connection::Own);
            let servers = vec!["https://gateway.example:1".parse().unwrap(); 7];
            errands.start((), &Request::Keys, servers, Duration::from_secs(2));
            let (disk, rng) = (&mut MemoryDisk::default(), &mut Rng::seed_from_u64(1));
            let mut bytes = BTreeMap::<CallId, usize>::new();
            for tenth in 0..600 {
                let steady = Steady(Duration::from_millis(100 * tenth));
                let now = Now { steady, ..Now::default() };
                errands.poll(&mut Io { now, disk, rng, actions: &mut Vec::new() });
                assert!(errands.owner(CallId(0)).is_some(), "{is_counted}: after {steady:?}");
                let newest = *errands.calls.keys().last().unwrap();
                let so_far = bytes.entry(newest).or_default();
                *so_far += 200;
                if is_counted || newest == CallId(0) {
                    errands.arriving(newest, *so_far, steady);
                }
            }
        }
    }

    /// The seconds in which a hedged errand makes its calls, and gives each up. A turn is of four.
    fn hedged(servers: usize, speaks: impl Fn(u64, u64) -> bool) -> Vec<(u64, u64)> {
        let mut errands = Errands::new(0, Connection::Own);
        let servers = vec!["https://gateway.example:1".parse().unwrap(); servers];
        errands.start((), &Request::Keys, servers, Duration::from_secs(4));
        errands.hedge((), Duration::from_secs(1));
        let (disk, rng) = (&mut MemoryDisk::default(), &mut Rng::seed_from_u64(1));
        let mut spans = BTreeMap::new();
        for second in 0..20 {
            let steady = Steady(Duration::from_secs(second));
            for call in (0..9).filter(|call| speaks(*call, second)) {
                errands.arriving(CallId(call), 1, steady);
            }
            let now = Now { steady, ..Now::default() };
            errands.poll(&mut Io { now, disk, rng, actions: &mut Vec::new() });
            for call in errands.calls.keys() {
                spans.entry(*call).or_insert((second, 0)).1 = second + 1;
            }
        }
        assert!(!errands.is_open(()));
        spans.into_values().collect()
    }

    #[test]
    fn a_hedged_errand_asks_on_beside_silent_servers_and_each_keeps_its_whole_turn() {
        assert_eq!(hedged(3, |_, _| false), [(0, 4), (1, 5), (2, 6)]);
    }

    #[test]
    fn it_asks_no_more_while_one_answers_and_takes_one_answer_at_a_time() {
        let first = |call, second| (call, second) == (0, 2);
        assert_eq!(hedged(3, first), [(0, 5), (1, 5), (5, 9)]);
        let both = |call, second| first(call, second) || (call, second) == (1, 3);
        assert_eq!(hedged(2, both), [(0, 5), (1, 3), (5, 9)]);
    }

    #[test]
    fn rivals_take_at_most_a_third_of_a_slow_line() {
        for line in (2000..40_000).step_by(250) {
            assert!(fetched_after(line, &[None; 7]) <= 60_000 / line, "{line}");
        }
    }
}
