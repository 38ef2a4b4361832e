//! What the switch must know of a packet: where it goes, and what it costs a line.

use std::collections::HashSet;
use std::net::Ipv4Addr;

use etherparse::{IpNumber, Ipv4HeaderSlice, TcpHeaderSlice, UdpHeader, UdpHeaderSlice};
use tun_rs::{VIRTIO_NET_HDR_LEN, VirtioNetHdr};

pub struct Header {
    pub to: Ipv4Addr,
    /// The length of the IP packets that it stands for, each with its own headers.
    pub bytes: usize,
    /// Whether it is a connection's first in its direction.
    pub opens: bool,
}

/// The UDP flows that one node has lately sent on. UDP has no connections, so a flow stands for one.
#[derive(Default)]
pub struct Flows {
    recent: HashSet<Flow>,
    older: HashSet<Flow>,
}

type Flow = [(Ipv4Addr, u16); 2];

impl Flows {
    /// Forgets the flows that have been silent since the call before.
    pub fn age(&mut self) {
        self.older = std::mem::take(&mut self.recent);
    }
}

impl Header {
    /// Where a frame comes from and where it is going, if it is IPv4.
    pub fn ends(frame: &[u8]) -> Option<[Ipv4Addr; 2]> {
        let ip = Ipv4HeaderSlice::from_slice(frame.get(VIRTIO_NET_HDR_LEN..)?).ok()?;
        Some([ip.source_addr(), ip.destination_addr()])
    }

    /// Reads a frame as a device with offload gives it. `None` unless it is IPv4.
    pub fn of(frame: &[u8], flows: &mut Flows) -> Option<Self> {
        let (offload, packet) = frame.split_at_checked(VIRTIO_NET_HDR_LEN)?;
        let ip = Ipv4HeaderSlice::from_slice(packet).ok()?;
        let (from, to, rest) =
            (ip.source_addr(), ip.destination_addr(), &packet[ip.slice().len()..]);
        let (own, opens) = match ip.protocol() {
            _ if ip.fragments_offset().value() > 0 => (0, false),
            IpNumber::TCP => {
                let tcp = TcpHeaderSlice::from_slice(rest).ok()?;
                let refuses = tcp.rst() && tcp.ack() && tcp.sequence_number() == 0;
                (tcp.slice().len(), tcp.syn() || refuses)
            }
            IpNumber::UDP => {
                let udp = UdpHeaderSlice::from_slice(rest).ok()?;
                let flow = [(from, udp.source_port()), (to, udp.destination_port())];
                (UdpHeader::LEN, flows.recent.insert(flow) && !flows.older.contains(&flow))
            }
            // A datagram for a closed port is refused this way.
            IpNumber::ICMP => (0, true),
            _ => (0, false),
        };
        let headers = ip.slice().len() + own;
        let segments = match usize::from(VirtioNetHdr::decode(offload).ok()?.gso_size) {
            0 => 1,
            size => (packet.len() - headers).div_ceil(size).max(1),
        };
        Some(Self { to, bytes: packet.len() + (segments - 1) * headers, opens })
    }
}
