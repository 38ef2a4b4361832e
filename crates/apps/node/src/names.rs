//! Host names, looked up on other threads so that a slow resolver never stalls the node.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use lanternwire_machine::Address;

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

/// The system's resolver, which orders addresses by the routes that this host has. The families then
/// take turns, since either may be dead.
pub fn resolve(address: &Address) -> io::Result<Vec<SocketAddr>> {
    let mut found = look_up(&address.host)?;
    // On a network with only IPv6, Apple's resolver has added the translator's prefix. Others don't.
    if let [IpAddr::V4(only)] = found[..]
        && needs_translating(only.into())
    {
        found.splice(..0, translated(only, &look_up(IPV4_ONLY).unwrap_or_default()));
    }
    Ok(interleaved(found).map(|ip| SocketAddr::new(ip, address.port)).collect())
}

/// The standard library's lookup never shows a numeric address to the resolver.
fn look_up(host: &str) -> io::Result<Vec<IpAddr>> {
    Ok(dns_lookup::lookup_host(host)?.collect())
}

fn interleaved(found: Vec<IpAddr>) -> impl Iterator<Item = IpAddr> {
    let mut counts = [0; 2];
    let mut ranked = Vec::from_iter(found.into_iter().map(|ip| {
        let count = &mut counts[usize::from(ip.is_ipv6())];
        *count += 1;
        (*count, ip)
    }));
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().filter(|(rank, _)| *rank <= MAX_OF_A_FAMILY).map(|(_, ip)| ip)
}

/// Whether this machine has a route there. Asking sends nothing.
pub fn has_route(ip: IpAddr) -> bool {
    let any: IpAddr =
        if ip.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    UdpSocket::bind((any, 0)).and_then(|socket| socket.connect((ip, 9))).is_ok()
}

fn needs_translating(ip: IpAddr) -> bool {
    ip.is_ipv4() && !ip.is_loopback() && !has_route(ip)
}

/// A name that has only these IPv4 addresses. Any other that it is given shows the network's NAT64
/// prefix (RFC 7050).
const IPV4_ONLY: &str = "ipv4only.arpa";
const IPV4_ONLY_HAS: [[u8; 4]; 2] = [[192, 0, 0, 170], [192, 0, 0, 171]];

/// Where each length of prefix puts an IPv4 address's bytes (RFC 6052).
const EMBEDDINGS: [[usize; 4]; 6] =
    [[12, 13, 14, 15], [9, 10, 11, 12], [7, 9, 10, 11], [6, 7, 9, 10], [5, 6, 7, 9], [4, 5, 6, 7]];

/// `ip` behind the prefix that the addresses of [`IPV4_ONLY`] show, if they show one.
fn translated(ip: Ipv4Addr, shown: &[IpAddr]) -> Option<IpAddr> {
    shown.iter().find_map(|one| {
        let IpAddr::V6(one) = one else { return None };
        let mut bytes = one.octets();
        let is_there = |places: &&[usize; 4]| IPV4_ONLY_HAS.contains(&places.map(|at| bytes[at]));
        let places = EMBEDDINGS.iter().find(is_there)?;
        places.iter().zip(ip.octets()).for_each(|(at, byte)| bytes[*at] = byte);
        Some(IpAddr::from(bytes))
    })
}

type Answer = (Address, Vec<SocketAddr>);

pub struct Names {
    known: HashMap<Address, Entry>,
    running: usize,
    answers: (mpsc::Sender<Answer>, mpsc::Receiver<Answer>),
    wake: Arc<dyn Fn() + Send + Sync>,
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
    /// `wake` is called when an answer has come.
    pub fn new(wake: impl Fn() + Send + Sync + 'static, resolver: Resolver) -> Self {
        let wake = Arc::new(wake);
        Self { known: HashMap::new(), running: 0, answers: mpsc::channel(), wake, resolver }
    }

    pub fn forget(&mut self) {
        (self.known, self.running, self.answers) = (HashMap::new(), 0, mpsc::channel());
    }

    /// An old answer stays in use while it is refreshed, and if the resolver is down.
    pub fn lookup(&mut self, address: &Address) -> Lookup {
        if let Ok(ip) = address.host.parse()
            && !needs_translating(ip)
        {
            return Lookup::Found(vec![SocketAddr::new(ip, address.port)]);
        }
        self.collect();
        let entry = self.known.entry(address.clone()).or_default();
        let keep = if entry.doubted { KEEP_DOUBTED } else { KEEP_FOUND };
        let fresh = entry.answered.is_some_and(|at| at.elapsed() < keep);
        if !fresh && entry.running.is_none() && self.running < MAX_LOOKUPS {
            let (address, answer, wake, resolver) =
                (address.clone(), self.answers.0.clone(), self.wake.clone(), self.resolver);
            let thread = std::thread::Builder::new().name("names".into()).spawn(move || {
                let found = resolver(&address).unwrap_or_default();
                if answer.send((address, found)).is_ok() {
                    wake();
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

    /// Whether a name has another address than the one that is tried first.
    pub fn has_others(&self, name: &Address) -> bool {
        self.known.get(name).is_some_and(|entry| entry.found.len() > 1)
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

#[cfg(test)]
mod tests {
    use super::*;

    fn all<const N: usize>(texts: [&str; N]) -> Vec<IpAddr> {
        texts.map(|text| text.parse().unwrap()).into()
    }

    /// The examples are RFC 6052's.
    #[test]
    fn a_numeric_address_goes_behind_a_nat64_prefix_of_any_length() {
        let through = |shown| translated([192, 0, 2, 33].into(), &all(["192.0.0.170", shown]));
        for (shown, made) in [
            ("64:ff9b::192.0.0.171", "64:ff9b::192.0.2.33"),
            ("2001:db8:c000:aa::", "2001:db8:c000:221::"),
            ("2001:db8:1c0:0:aa::", "2001:db8:1c0:2:21::"),
            ("2001:db8:122:344:c0:0:aa00:0", "2001:db8:122:344:c0:2:2100:0"),
        ] {
            assert_eq!(through(shown), made.parse().ok());
        }
        assert_eq!(through("2001:db8::1"), None);
    }

    #[test]
    fn the_second_address_is_of_the_other_family() {
        let found = all(["::1", "::2", "::3", "::4", "::5", "10.0.0.1"]);
        assert_eq!(
            Vec::from_iter(interleaved(found)),
            all(["::1", "10.0.0.1", "::2", "::3", "::4"])
        );
    }
}
