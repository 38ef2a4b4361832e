//! What a node listens on, and its bounds.

use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use lanternwire_crypto::{Digest, Identity};
use lanternwire_machine::Origin;
use lanternwire_protocol::{Network, Params};
use lanternwire_transport::Limits;

use crate::names::{self, Resolver};
use crate::{Https, Proxy};

/// How to run a node. The default suits a phone: it only makes calls.
#[derive(Clone, Debug)]
pub struct Options {
    /// The network's id, which every request's path names.
    pub network: Digest,
    /// Without one, the node has no server links, and its public port has a key that nobody knows.
    pub identity: Option<Identity>,
    /// Where other servers dial in.
    pub peers: Option<SocketAddr>,
    /// Where the public connects, with the feature `server`.
    pub public: Option<SocketAddr>,
    pub https: Https,
    /// A PEM file of roots that are trusted besides Mozilla's. By default `SSL_CERT_FILE` names it.
    pub more_roots: Option<PathBuf>,
    /// A loopback address for `/metrics` and `/status`, with the feature `metrics`.
    pub metrics: Option<SocketAddr>,
    /// The length of a round, from which the driver derives its own timers.
    pub round: Duration,
    /// The most bytes to send in a second, averaged over two rounds.
    pub bandwidth: Option<u64>,
    /// Carries every call. Links don't use it.
    pub proxy: Option<Proxy>,
    /// Ends every call at once, with no name looked up and no connection made.
    pub offline: bool,
    /// Keeps calls' packets, both ways, small enough for any path. A VPN or a mobile network may
    /// drop larger ones and say nothing. It costs more packets, so servers leave it off.
    pub small_segments: bool,
    /// Makes each call from one of this many addresses, from this one on, drawn at random. Those on
    /// loopback serve only for calls to loopback.
    pub spread_sources: Option<(Ipv4Addr, u32)>,
    /// Rests whenever it runs out of work, so that one waking serves many calls, and with the feature
    /// `crowd` makes those on lean connections. Each saves about a third of a crowd's CPU
    /// (`journal/kept-calls.md`, `journal/cheaper-phones.md`). It is off because it delays every response,
    /// and reaches only our own gateways. Turn it on in a process that plays many phones.
    pub plays_crowd: bool,
    /// Sleeps until the machine or a call has work, which spares a phone's battery. Any other node
    /// wakes at each tick, since a server must know how long it was paused (`journal/the-phone-library.md`).
    pub sleeps: bool,
    pub origins: Origins,
    /// Looks up host names. It is called on other threads.
    pub resolver: Resolver,
    pub limits: Limits,
}

/// Names callers under a random key. Clones name them alike.
#[derive(Clone, Debug, Default)]
pub struct Origins {
    key: RandomState,
    crowds: Vec<Range<Ipv4Addr>>,
}

impl Origins {
    /// For a test whose few hosts play many phones: each connection from these addresses counts as
    /// a caller of its own.
    pub fn with_crowds(crowds: Vec<Range<Ipv4Addr>>) -> Self {
        Self { crowds, ..Self::default() }
    }

    /// An IPv6 caller is known by its /56, since one subscriber commonly has all of it.
    pub fn of(&self, caller: SocketAddr) -> Origin {
        Origin(match caller.ip().to_canonical() {
            IpAddr::V4(ip) if self.crowds.iter().any(|crowd| crowd.contains(&ip)) => {
                self.key.hash_one((ip, caller.port()))
            }
            IpAddr::V4(ip) => self.key.hash_one(ip),
            IpAddr::V6(ip) => self.key.hash_one(ip.to_bits() >> 72),
        })
    }
}

impl Default for Options {
    fn default() -> Self {
        Self::sized(Digest::default(), &Params::default())
    }
}

impl Options {
    /// Options that fit a network's round and batch sizes, with no identity and no ports.
    pub fn new(network: &Network) -> Self {
        Self::sized(network.id(), &network.genesis().params)
    }

    fn sized(network: Digest, params: &Params) -> Self {
        Self {
            network,
            identity: None,
            peers: None,
            public: None,
            https: Https::default(),
            more_roots: std::env::var_os("SSL_CERT_FILE")
                .filter(|it| !it.is_empty())
                .map(Into::into),
            metrics: None,
            round: params.round(),
            bandwidth: None,
            proxy: None,
            offline: false,
            small_segments: false,
            spread_sources: None,
            plays_crowd: false,
            sleeps: false,
            origins: Origins::default(),
            resolver: names::resolve,
            limits: Limits::new(params),
        }
    }

    /// The longest sleep. A pause is measured to within this.
    pub(crate) fn tick(&self) -> Duration {
        (self.round / 8).clamp(Duration::from_millis(10), Duration::from_millis(250))
    }

    /// How long the machine's actions may wait for it to take further inputs.
    pub(crate) fn gather(&self) -> Duration {
        Params { round_ms: self.round.as_millis() as u64, ..Params::default() }.schedule().step()
    }
}
