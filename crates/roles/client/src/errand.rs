//! Asking servers in turn until one gives a good answer.
//!
//! An errand has one call open at a time. A server that fails, stays silent or gives an answer
//! that the caller rejects costs only its turn.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_machine::{Address, Bytes, CallId, Duration, Io, Steady};
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::Request;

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
            (errand.call, errand.wake) = (Some(call), now + errand.patience);
            io.call(call, server, errand.request.clone());
        }
        self.open.retain(|key, _| !failed.contains(key));
        failed
    }

    pub fn wake(&self) -> Option<Steady> {
        self.open.values().map(|errand| errand.wake).min()
    }
}
