//! Host names, looked up on other threads so that a slow resolver never stalls the node.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use lanternwire_machine::Address;
use mio::Waker;

const MAX_LOOKUPS: usize = 32;
const MAX_NAMES: usize = 20_000;
/// A name's further addresses of one family are ignored.
const MAX_OF_A_FAMILY: usize = 4;
const KEEP_FOUND: Duration = Duration::from_secs(300);
/// Also for an answer whose address has failed, since a Wi-Fi sign-in page answers every name.
const KEEP_DOUBTED: Duration = Duration::from_secs(5);
/// How long callers wait for such an answer to be replaced, before they use it again.
const AWAIT_BETTER: Duration = Duration::from_millis(500);

pub enum Lookup {
    /// At least one address, in the order in which to try them.
    Found(Vec<SocketAddr>),
    /// Ask again when the node next wakes.
    Pending,
    Missing,
}

/// Gives a name's addresses, the preferred first.
pub type Resolver = fn(&Address) -> io::Result<Vec<SocketAddr>>;

/// The system's resolver, which orders addresses by the routes that this host has.
pub fn resolve(address: &Address) -> io::Result<Vec<SocketAddr>> {
    let mut counts = [0; 2];
    let is_kept = |one: &SocketAddr| {
        let count = &mut counts[usize::from(one.is_ipv6())];
        *count += 1;
        *count <= MAX_OF_A_FAMILY
    };
    Ok((address.host.as_str(), address.port).to_socket_addrs()?.filter(is_kept).collect())
}

type Answer = (Address, Vec<SocketAddr>);

pub struct Names {
    known: HashMap<Address, Entry>,
    running: usize,
    answers: (mpsc::Sender<Answer>, mpsc::Receiver<Answer>),
    waker: Arc<Waker>,
    resolver: Resolver,
}

#[derive(Default)]
struct Entry {
    found: Vec<SocketAddr>,
    answered: Option<Instant>,
    /// The last lookup found nothing, or an address has failed since.
    doubted: bool,
    /// When the lookup that is running began.
    running: Option<Instant>,
}

impl Names {
    pub fn new(waker: Arc<Waker>, resolver: Resolver) -> Self {
        Self { known: HashMap::new(), running: 0, answers: mpsc::channel(), waker, resolver }
    }

    /// An old answer stays in use while it is refreshed, and if the resolver is down.
    pub fn lookup(&mut self, address: &Address) -> Lookup {
        if let Ok(ip) = address.host.parse() {
            return Lookup::Found(vec![SocketAddr::new(ip, address.port)]);
        }
        self.collect();
        let entry = self.known.entry(address.clone()).or_default();
        let keep = if entry.doubted { KEEP_DOUBTED } else { KEEP_FOUND };
        let fresh = entry.answered.is_some_and(|at| at.elapsed() < keep);
        if !fresh && entry.running.is_none() && self.running < MAX_LOOKUPS {
            let (address, answer, waker, resolver) =
                (address.clone(), self.answers.0.clone(), self.waker.clone(), self.resolver);
            let thread = std::thread::Builder::new().name("names".into()).spawn(move || {
                let found = resolver(&address).unwrap_or_default();
                if answer.send((address, found)).is_ok() {
                    waker.wake().ok();
                }
            });
            entry.running = thread.is_ok().then(Instant::now);
            self.running += usize::from(thread.is_ok());
        }
        let is_awaited = entry.running.is_some_and(|since| since.elapsed() < AWAIT_BETTER);
        match entry.found.first() {
            Some(_) if entry.doubted && is_awaited => Lookup::Pending,
            Some(_) => Lookup::Found(entry.found.clone()),
            None if fresh => Lookup::Missing,
            None => Lookup::Pending,
        }
    }

    /// Puts one of a name's addresses first, since it connected.
    pub fn worked(&mut self, name: &Address, address: SocketAddr) {
        if let Some(entry) = self.known.get_mut(name) {
            entry.found.sort_by_key(|one| *one != address);
        }
    }

    /// Puts one last, since nothing came from it. Many calls may say so at once.
    pub fn failed(&mut self, name: &Address, address: SocketAddr) {
        if let Some(entry) = self.known.get_mut(name) {
            entry.found.sort_by_key(|one| *one == address);
            entry.doubted = true;
        }
    }

    /// Moves on to the name's next address, for a caller that tries one at a time and has failed.
    pub fn next(&mut self, name: &Address) {
        if let Some(first) = self.known.get(name).and_then(|entry| entry.found.first().copied()) {
            self.failed(name, first);
        }
    }

    fn collect(&mut self) {
        if self.known.len() > MAX_NAMES {
            self.known.clear();
        }
        for (address, mut found) in self.answers.1.try_iter() {
            self.running -= 1;
            let entry = self.known.entry(address).or_default();
            (entry.running, entry.answered) = (None, Some(Instant::now()));
            entry.doubted = found.is_empty();
            // The address in use stays first, and those that have failed stay last.
            let place = |one: &SocketAddr| entry.found.iter().position(|old| old == one);
            found.sort_by_key(|one| (place(one) != Some(0), place(one)));
            if !found.is_empty() {
                entry.found = found;
            }
        }
    }
}
