//! Carries packets between the switches of different hosts, each in a UDP datagram. So a node keeps
//! a line of its own on a shared host, and meets the real network's delays, losses and partitions.

use std::io::{IoSlice, Result};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd as _;

use nix::sys::socket::{MsgFlags, SockaddrStorage, sendmsg, setsockopt, sockopt};

/// Holds a round's burst from many hosts. It is no part of any line.
const BUFFER_BYTES: usize = 64 << 20;

/// Each datagram begins with what its packet costs a line, and the microseconds of delay that the
/// receiving switch is to add.
const HEADER: usize = 8;

pub struct Tunnel {
    pub socket: UdpSocket,
    /// Each host's end.
    hosts: Vec<SocketAddr>,
}

pub struct Carried<'a> {
    pub cost: u32,
    pub delay_us: u32,
    pub frame: &'a [u8],
}

impl Tunnel {
    /// `own` is this host's place in `hosts`.
    pub fn open(hosts: Vec<SocketAddr>, own: usize) -> Result<Self> {
        // Hosts that are one machine's loopback addresses have the same port.
        let ip = Some(hosts[own].ip()).filter(|ip| ip.is_loopback());
        let socket =
            UdpSocket::bind((ip.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), hosts[own].port()))?;
        setsockopt(&socket, sockopt::RcvBufForce, &BUFFER_BYTES)?;
        setsockopt(&socket, sockopt::SndBufForce, &BUFFER_BYTES)?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, hosts })
    }

    pub fn send(&self, host: usize, Carried { cost, delay_us, frame }: Carried) -> Result<()> {
        let (cost, delay) = (cost.to_le_bytes(), delay_us.to_le_bytes());
        let parts = [&cost[..], &delay, frame].map(IoSlice::new);
        let to = SockaddrStorage::from(self.hosts[host]);
        sendmsg(self.socket.as_raw_fd(), &parts, &[], MsgFlags::empty(), Some(&to))?;
        Ok(())
    }

    /// Fails if nothing waits. `None` for a datagram that no switch sent.
    pub fn receive<'a>(&self, scratch: &'a mut [u8]) -> Result<Option<Carried<'a>>> {
        let (len, from) = self.socket.recv_from(scratch)?;
        let parts = scratch[..len].split_first_chunk::<HEADER>();
        Ok(parts.filter(|_| self.hosts.contains(&from)).map(|(header, frame)| {
            let both = u64::from_le_bytes(*header);
            Carried { cost: both as u32, delay_us: (both >> 32) as u32, frame }
        }))
    }
}
