//! Asking servers in turn until one gives a good answer.
//!
//! An errand has one call open at a time. A server that fails, stays silent or gives an answer
//! that the caller rejects costs only its turn. A turn grows while a long answer is coming, but
//! only as a slow line would need it to, so a server can't hold an errand by trickling.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_machine::{Address, Bytes, CallId, Duration, Io, Steady};
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::Request;

/// The bytes that earn a call one more second. That is 16 kbit/s.
const LEAST_RATE: u32 = 2000;

/// The most that a call may be given after its last bytes, and in all.
const LONGEST_STALL: Duration = Duration::from_secs(20);
const LONGEST_DOWNLOAD: Duration = Duration::from_secs(300);

pub struct Errands<K> {
    next_call: u64,
    open: BTreeMap<K, Errand>,
    calls: BTreeMap<CallId, K>,
}

struct Errand {
    request: Bytes,
    servers: VecDeque<Address>,
    patience: Duration,
    call: Option<CallId>,
    called: Steady,
    /// When the open call is abandoned, or the next one is made.
    wake: Steady,
}

impl<K: Ord + Copy> Errands<K> {
    /// Numbers its calls from `first_call` up.
    pub fn new(first_call: u64) -> Self {
        Self { next_call: first_call, open: BTreeMap::new(), calls: BTreeMap::new() }
    }

    /// Does nothing if the errand is already open. The first call is made in the next `poll`.
    pub fn start(&mut self, key: K, request: &Request, servers: Vec<Address>, patience: Duration) {
        self.open.entry(key).or_insert_with(|| Errand {
            request: codec::encode(request),
            servers: servers.into(),
            patience,
            call: None,
            called: Steady::default(),
            wake: Steady::default(),
        });
    }

    /// Puts off an errand's next call.
    pub fn delay(&mut self, key: K, until: Steady) {
        if let Some(errand) = self.open.get_mut(&key).filter(|errand| errand.call.is_none()) {
            errand.wake = until;
        }
    }

    pub fn is_open(&self, key: K) -> bool {
        self.open.contains_key(&key)
    }

    /// Gives a call more time, since `bytes` of its response have come.
    pub fn arriving(&mut self, call: CallId, bytes: usize, now: Steady) {
        if let Some(errand) = self.calls.get(&call).and_then(|key| self.open.get_mut(key)) {
            let earned = (Duration::from_secs(bytes as u64) / LEAST_RATE).min(LONGEST_DOWNLOAD);
            let due = errand.called + errand.patience + earned;
            errand.wake = due.min(now + LONGEST_STALL).max(errand.wake);
        }
    }

    /// Ends a call and names its errand, which moves to its next server after `pause` unless it
    /// is finished first.
    pub fn take(&mut self, call: CallId, pause: impl Fn(K) -> Duration, io: &mut Io) -> Option<K> {
        let key = self.calls.remove(&call)?;
        io.hang_up(call);
        let errand = self.open.get_mut(&key)?;
        errand.call = None;
        errand.wake = io.now.steady + pause(key);
        Some(key)
    }

    pub fn finish(&mut self, key: K, io: &mut Io) {
        if let Some(call) = self.open.remove(&key).and_then(|errand| errand.call) {
            self.calls.remove(&call);
            io.hang_up(call);
        }
    }

    /// Makes the calls that are due, and returns the errands that have run out of servers.
    pub fn poll(&mut self, io: &mut Io) -> Vec<K> {
        let now = io.now.steady;
        let mut failed = Vec::new();
        for (key, errand) in self.open.iter_mut().filter(|(_, errand)| errand.wake <= now) {
            if let Some(call) = errand.call.take() {
                self.calls.remove(&call);
                io.hang_up(call);
            }
            let Some(server) = errand.servers.pop_front() else {
                failed.push(*key);
                continue;
            };
            let call = CallId(self.next_call);
            self.next_call += 1;
            self.calls.insert(call, *key);
            (errand.call, errand.called, errand.wake) = (Some(call), now, now + errand.patience);
            io.call(call, server, errand.request.clone());
        }
        self.open.retain(|key, _| !failed.contains(key));
        failed
    }

    pub fn wake(&self) -> Option<Steady> {
        self.open.values().map(|errand| errand.wake).min()
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_machine::{Now, Rng};
    use lanternwire_store::MemoryDisk;
    use rand::SeedableRng;

    use super::*;

    /// The second in which a call is given up, whose server sends `rate` bytes a second until `stop`.
    fn given_up(rate: usize, stop: u64) -> u64 {
        let mut errands = Errands::new(0);
        let server = "relay.example:1".parse().unwrap();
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
        assert_eq!(given_up(8000, 100), 100 + LONGEST_STALL.as_secs());
        assert_eq!(given_up(100, 1000), 9);
        assert_eq!(given_up(8000, 1000), 8 + LONGEST_DOWNLOAD.as_secs());
    }
}
