//! Asking servers in turn until one gives a good answer.
//!
//! An errand has one call open at a time. A server that fails, stays silent or gives an answer
//! that the caller rejects costs only its turn. A turn grows while a long answer is coming, but
//! only as a slow line would need it to, so a server can't hold an errand by trickling.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanternwire_machine::{Address, Bytes, CallId, Duration, Io, Steady, download};
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::Request;

pub struct Errands<K> {
    next_call: u64,
    open: BTreeMap<K, Errand>,
    calls: BTreeMap<CallId, K>,
    /// Each open errand under its `wake`, since a crowd may have thousands.
    wakes: BTreeSet<(Steady, K)>,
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
        let (open, calls, wakes) = Default::default();
        Self { next_call: first_call, open, calls, wakes }
    }

    fn set_wake(&mut self, key: K, wake: Steady) {
        if let Some(errand) = self.open.get_mut(&key) {
            self.wakes.remove(&(std::mem::replace(&mut errand.wake, wake), key));
            self.wakes.insert((wake, key));
        }
    }

    /// Does nothing if the errand is already open. The first call is made in the next `poll`.
    pub fn start(&mut self, key: K, request: &Request, servers: Vec<Address>, patience: Duration) {
        let errand = self.open.entry(key).or_insert_with(|| Errand {
            request: codec::encode(request),
            servers: servers.into(),
            patience,
            call: None,
            called: Steady::default(),
            wake: Steady::default(),
        });
        self.wakes.insert((errand.wake, key));
    }

    /// Puts off an errand's next call.
    pub fn delay(&mut self, key: K, until: Steady) {
        if self.open.get(&key).is_some_and(|errand| errand.call.is_none()) {
            self.set_wake(key, until);
        }
    }

    pub fn is_open(&self, key: K) -> bool {
        self.open.contains_key(&key)
    }

    pub fn owner(&self, call: CallId) -> Option<K> {
        self.calls.get(&call).copied()
    }

    /// Gives a call more time, since `bytes` of its response have come.
    pub fn arriving(&mut self, call: CallId, bytes: usize, now: Steady) {
        if let Some((&key, errand)) =
            self.calls.get(&call).and_then(|key| self.open.get_key_value(key))
        {
            let limit = download::limit(errand.patience, bytes, now - errand.called);
            self.set_wake(key, errand.called + limit);
        }
    }

    /// Ends a call and names its errand, which moves to its next server after `pause` unless it
    /// is finished first.
    pub fn take(&mut self, call: CallId, pause: impl Fn(K) -> Duration, io: &mut Io) -> Option<K> {
        let key = self.calls.remove(&call)?;
        io.hang_up(call);
        self.open.get_mut(&key)?.call = None;
        self.set_wake(key, io.now.steady + pause(key));
        Some(key)
    }

    pub fn finish(&mut self, key: K, io: &mut Io) {
        let Some(errand) = self.open.remove(&key) else { return };
        self.wakes.remove(&(errand.wake, key));
        if let Some(call) = errand.call {
            self.calls.remove(&call);
            io.hang_up(call);
        }
    }

    /// Makes the calls that are due, and returns the errands that have run out of servers.
    pub fn poll(&mut self, io: &mut Io) -> Vec<K> {
        let now = io.now.steady;
        let mut failed = Vec::new();
        let due = self.wakes.iter().take_while(|(wake, _)| *wake <= now);
        for key in BTreeSet::from_iter(due.map(|(_, key)| *key)) {
            let errand = self.open.get_mut(&key).expect("only open errands have a wake");
            if let Some(call) = errand.call.take() {
                self.calls.remove(&call);
                io.hang_up(call);
            }
            let Some(server) = errand.servers.pop_front() else {
                self.finish(key, io);
                failed.push(key);
                continue;
            };
            let call = CallId(self.next_call);
            self.next_call += 1;
            self.calls.insert(call, key);
            (errand.call, errand.called) = (Some(call), now);
            io.call(call, server, errand.request.clone());
            let wake = now + errand.patience;
            self.set_wake(key, wake);
        }
        failed
    }

    pub fn wake(&self) -> Option<Steady> {
        self.wakes.first().map(|(wake, _)| *wake)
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
        assert_eq!(given_up(8000, 100), 100 + download::LONGEST_STALL.as_secs());
        assert_eq!(given_up(100, 1000), 9);
        assert_eq!(given_up(8000, 1000), 8 + download::LONGEST.as_secs());
    }
}
