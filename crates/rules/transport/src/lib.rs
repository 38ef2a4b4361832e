//! What a driver decides about its links and its public port, apart from the sockets. The
//! simulator runs the same code.

pub mod connections;
pub mod freight;
mod gauge;
mod glut;
pub mod http;
pub mod path;
pub mod reach;
pub mod shaper;
pub mod share;
mod throughput;

use std::time::Duration;

use lanternwire_protocol::wire::{Question, Request};
use lanternwire_protocol::{Params, codec};

use share::Load;

/// More than the most relays and newsrooms take with the longest names, and likewise their keys.
const DIRECTORY_BYTES: usize = 4 << 20;
const KEYS_BYTES: usize = 8 << 20;
/// Statements, verdicts and answers. The longest are a batch's deliveries to the most mailboxes.
const OTHER_BYTES: usize = 512 << 10;

/// What a message on a link may hold besides a batch's packets.
const BESIDES_PACKETS: usize = 16 << 20;

/// Connections that one identity may hold. A newsroom's desks may share one.
pub const MAX_LINKS: usize = 4;
/// Those, the side connections each way, one that is being dialled, and a call.
const PEER_DESCRIPTORS: usize = MAX_LINKS + 2 * freight::SIDES + 2;
/// Descriptors for files, pollers and local pages.
const FILES: usize = 256;
/// The most that are kept from the public. A server is linked to few of its peers at once.
const MOST_KEPT: usize = 4000;

/// Every bound of a driver.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The longest message on a server link, and the longest document. A link's send
    /// queue holds twice this, and so do all half-received messages together.
    pub message: usize,
    /// What that allows for each packet of a batch.
    pub packet: usize,
    /// The longest public request.
    pub request: usize,
    /// Public connections. The descriptor limit may lower it.
    pub connections: usize,
    /// Bytes held for the public: half-received requests and unsent responses.
    pub public_bytes: usize,
    /// Server connections that have not yet proved an admitted identity.
    pub strangers: usize,
    /// The bytes a second that its line is sure to carry.
    pub least_line: u64,
    /// How long a public connection may be idle: a little over the gap between a phone's slots.
    pub kept_for: Duration,
}

impl Limits {
    /// Bounds that fit a network's batch sizes.
    pub fn new(params: &Params) -> Self {
        // Besides its room, a packet has under 1,500 bytes of layers and 500 of digest lists.
        let packet = params.room_in().max(params.room_out()) + 2000;
        Self {
            message: params.max_packets(5) * packet + BESIDES_PACKETS,
            packet,
            request: 64 << 10,
            connections: 60_000,
            public_bytes: (params.max_packets(0) * packet).max(128 << 20),
            strangers: 1024,
            least_line: params.least_line,
            kept_for: params.rounds(params.slot_rounds + 2).max(Duration::from_secs(30)),
        }
    }

    /// Allows batches of so many packets too. No bound falls, since larger batches may be under way.
    pub fn make_room(&mut self, packets: usize) {
        self.message = self.message.max(packets * self.packet + BESIDES_PACKETS);
    }

    /// The most bytes that a server may send in answer to a request, in all its responses.
    pub fn responses_to(&self, request: &[u8]) -> usize {
        use Request::*;
        use lanternwire_protocol::Object as Named;
        match codec::decode(request) {
            Ok(Document(_)) | Err(_) => self.message,
            // Its twelve lists take 384 bytes for each packet, where a batch takes over 2,000.
            Ok(Trail(_) | Ask { question: Question::Trail, .. }) => self.message / 4,
            Ok(Directory(_) | DirectoryAfter(_) | Versions | Object(Named::Directory { .. })) => {
                DIRECTORY_BYTES
            }
            Ok(Keys | Object(Named::Keys(_))) => KEYS_BYTES,
            Ok(_) => OTHER_BYTES,
        }
    }

    /// The descriptors that a server's own calls and its public port share, if it may have this many
    /// in all and admits this many servers.
    pub fn sockets(&self, descriptors: usize, peers: usize) -> usize {
        let needed = peers.saturating_mul(PEER_DESCRIPTORS).saturating_add(self.strangers + FILES);
        descriptors - needed.min(descriptors / 2).min(MOST_KEPT)
    }

    /// The same for a server that no other dials, and which so has no strangers and few links.
    pub fn sockets_if_undialled(&self, descriptors: usize, peers: usize) -> usize {
        // Those that a full port has given up take a moment to close.
        let closing = descriptors.min(self.connections) / 32;
        let needed = peers.saturating_mul(2).saturating_add(FILES + closing);
        descriptors.saturating_sub(needed).max(self.sockets(descriptors, peers))
    }

    /// What the public port holds, given this many sockets.
    pub fn public(&self, sockets: usize) -> Load {
        Load { connections: self.connections.min(sockets), bytes: self.public_bytes }
    }
}

/// How long a handshake may take, and how long sent bytes may go unacknowledged.
pub fn patience(round: Duration) -> Duration {
    (round * 3).clamp(Duration::from_secs(5), Duration::from_secs(20))
}

/// The longest that TCP may wait on a link before it sends a lost segment again. Left to itself it
/// doubles that wait at each loss, and is then silent for rounds after a full line has emptied.
/// Linux allows only these bounds.
pub fn resending(round: Duration) -> Duration {
    (round / 4).clamp(Duration::from_secs(1), Duration::from_secs(120))
}

/// How long a machine may hold a public request.
pub fn request_life(round: Duration) -> Duration {
    (round * 40).max(Duration::from_secs(60))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_public_gets_the_descriptors_that_the_admitted_servers_leave() {
        let limits = Limits::new(&Params::default());
        let public = |(limit, peers)| limits.public(limits.sockets(limit, peers));
        let cases = [(20_000, 40), (20_000, 450), (1024, 0), (1 << 20, usize::MAX)];
        assert_eq!(cases.map(|case| public(case).connections), [18_160, 16_000, 512, 60_000]);
        let undialled = |(limit, peers)| limits.public(limits.sockets_if_undialled(limit, peers));
        assert_eq!(cases.map(|case| undialled(case).connections), [19_039, 18_219, 736, 60_000]);
    }
}
