//! What a node listens on, and its bounds.

use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use lanternwire_crypto::Identity;
use lanternwire_machine::Origin;
use lanternwire_protocol::Params;

/// How to run a node. The default suits a phone: it only makes calls.
#[derive(Clone, Debug)]
pub struct Options {
    /// Without one, the node has no server links.
    pub identity: Option<Identity>,
    /// Where other servers dial in.
    pub peers: Option<SocketAddr>,
    /// Where the public connects.
    pub public: Option<SocketAddr>,
    /// A loopback address for `/metrics` and `/status`, with the feature `metrics`.
    pub metrics: Option<SocketAddr>,
    /// The length of a round, from which the driver derives its own timers.
    pub round: Duration,
    /// The most bytes to send in a second, averaged over two rounds.
    pub bandwidth: Option<u64>,
    /// Carries all calls to one address on one connection. That links them, so it is for load
    /// generators and for callers that are not anonymous.
    pub share_calls: bool,
    /// Makes each call from one of this many addresses, from this one on, drawn at random. Those on
    /// loopback serve only for calls to loopback.
    pub spread_sources: Option<(Ipv4Addr, u32)>,
    pub origins: Origins,
    pub limits: Limits,
}

/// Names callers under a random key. Clones name them alike.
#[derive(Clone, Debug, Default)]
pub struct Origins(RandomState);

impl Origins {
    /// An IPv6 caller is known by its /56, since one subscriber commonly has all of it.
    pub fn of(&self, caller: IpAddr) -> Origin {
        Origin(match caller.to_canonical() {
            IpAddr::V4(ip) => self.0.hash_one(ip),
            IpAddr::V6(ip) => self.0.hash_one(ip.to_bits() >> 72),
        })
    }
}

/// Every bound of the driver.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The longest message on a server link, and the longest response to a call. A link's send
    /// queue holds twice this, and so do all half-received messages together.
    pub message: usize,
    /// The longest public request.
    pub request: usize,
    /// Public connections. The descriptor limit may lower it.
    pub connections: usize,
    /// Public requests that the machine has not finished.
    pub open_requests: usize,
    /// Bytes held for the public: half-received requests and unsent responses.
    pub public_bytes: usize,
    /// Server connections that have not yet proved an admitted identity.
    pub strangers: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self::new(&Params::default())
    }
}

impl Options {
    /// Options that fit a network's round and batch sizes, with no identity and no ports.
    pub fn new(params: &Params) -> Self {
        // Besides its room, a packet has under 1,500 bytes of layers and 500 of digest lists.
        let packet = usize::from(params.room_in.max(params.room_out)) + 2000;
        Self {
            identity: None,
            peers: None,
            public: None,
            metrics: None,
            round: params.round(),
            bandwidth: None,
            share_calls: false,
            spread_sources: None,
            origins: Origins::default(),
            limits: Limits {
                message: params.max_packets(5) * packet + (16 << 20),
                request: 64 << 10,
                connections: 60_000,
                open_requests: (4 * params.max_packets(0)).max(400_000),
                public_bytes: (params.max_packets(0) * packet).max(128 << 20),
                strangers: 1024,
            },
        }
    }

    /// The longest sleep. A pause is measured to within this.
    pub(crate) fn tick(&self) -> Duration {
        (self.round / 8).clamp(Duration::from_millis(10), Duration::from_millis(250))
    }

    /// How long new public connections gather, so that one waking serves many.
    pub(crate) fn gather(&self) -> Duration {
        (self.round / 200).clamp(Duration::from_millis(1), Duration::from_millis(20))
    }

    /// How long a handshake may take, and how long sent bytes may go unacknowledged.
    pub(crate) fn patience(&self) -> Duration {
        (self.round * 3).clamp(Duration::from_secs(5), Duration::from_secs(20))
    }

    /// How long a machine may hold a public request.
    pub(crate) fn request_life(&self) -> Duration {
        (self.round * 40).max(Duration::from_secs(60))
    }
}
