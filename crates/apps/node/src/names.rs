//! Host names, looked up on other threads so that a slow resolver never stalls the node.

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use lanternwire_machine::Address;
use mio::Waker;

const MAX_LOOKUPS: usize = 32;
const MAX_NAMES: usize = 20_000;
const KEEP_FOUND: Duration = Duration::from_secs(300);
const KEEP_MISSING: Duration = Duration::from_secs(5);

pub enum Lookup {
    Found(SocketAddr),
    /// Ask again when the node next wakes.
    Pending,
    Missing,
}

type Answer = (Address, Vec<SocketAddr>);

pub struct Names {
    known: HashMap<Address, Entry>,
    running: usize,
    answers: (mpsc::Sender<Answer>, mpsc::Receiver<Answer>),
    waker: Arc<Waker>,
}

#[derive(Default)]
struct Entry {
    found: Vec<SocketAddr>,
    good_until: Option<Instant>,
    running: bool,
}

impl Names {
    pub fn new(waker: Arc<Waker>) -> Self {
        Self { known: HashMap::new(), running: 0, answers: mpsc::channel(), waker }
    }

    /// An old answer stays in use while it is refreshed, and if the resolver is down.
    pub fn lookup(&mut self, address: &Address) -> Lookup {
        if let Ok(ip) = address.host.parse() {
            return Lookup::Found(SocketAddr::new(ip, address.port));
        }
        self.collect();
        let entry = self.known.entry(address.clone()).or_default();
        let fresh = entry.good_until.is_some_and(|until| Instant::now() < until);
        if !fresh && !entry.running && self.running < MAX_LOOKUPS {
            let (address, answer, waker) =
                (address.clone(), self.answers.0.clone(), self.waker.clone());
            let thread = std::thread::Builder::new().name("names".into()).spawn(move || {
                let found = (address.host.as_str(), address.port).to_socket_addrs();
                if answer.send((address, found.map(Vec::from_iter).unwrap_or_default())).is_ok() {
                    waker.wake().ok();
                }
            });
            entry.running = thread.is_ok();
            self.running += usize::from(entry.running);
        }
        match entry.found.first() {
            Some(found) => Lookup::Found(*found),
            None if fresh => Lookup::Missing,
            None => Lookup::Pending,
        }
    }

    /// Moves on to the name's next address, after a connection to it failed.
    pub fn failed(&mut self, address: &Address) {
        if let Some(entry) = self.known.get_mut(address).filter(|entry| entry.found.len() > 1) {
            entry.found.rotate_left(1);
        }
    }

    fn collect(&mut self) {
        if self.known.len() > MAX_NAMES {
            self.known.clear();
        }
        for (address, mut found) in self.answers.1.try_iter() {
            self.running -= 1;
            let entry = self.known.entry(address).or_default();
            let keep = if found.is_empty() { KEEP_MISSING } else { KEEP_FOUND };
            (entry.running, entry.good_until) = (false, Some(Instant::now() + keep));
            // IPv4 first: every host has a route for it. The address in use keeps its place.
            found.sort_by_key(|one| (entry.found.first() != Some(one), one.is_ipv6()));
            if !found.is_empty() {
                entry.found = found;
            }
        }
    }
}
