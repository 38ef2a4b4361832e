//! Carries packets between the switches of different hosts, in UDP datagrams. So a node keeps
//! a line of its own on a shared host, and meets the real network's delays, losses and partitions.
//!
//! One turn's packets for a host share a datagram. Phones' packets are small, and the hosts' network
//! costs about as much for a small datagram as for a large one.

use std::collections::BTreeMap;
use std::io::Result;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use nix::sys::socket::{setsockopt, sockopt};

/// Holds a round's burst from many hosts. It is no part of any line.
const BUFFER_BYTES: usize = 64 << 20;

/// Packets are put together up to this size. A longer one has a datagram to itself.
const SHARED_BYTES: usize = 32 << 10;

/// Each packet follows its length, what it costs a line, and the microseconds of delay that the
/// receiving switch is to add.
const HEADER: usize = 12;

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

/// The datagram that one thread is filling for each host, with how many packets it holds.
#[derive(Default)]
pub struct Unsent(BTreeMap<usize, (Vec<u8>, u64)>);

impl Tunnel {
    /// `own` is this host's place in `hosts`.
    pub fn open(hosts: Vec<SocketAddr>, own: usize) -> Result<Self> {
        // Hosts that are one machine's loopback addresses have the same port. Among others, a host's own
        // name often leads to loopback too.
        let ip = hosts.iter().all(|host| host.ip().is_loopback()).then(|| hosts[own].ip());
        let socket =
            UdpSocket::bind((ip.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), hosts[own].port()))?;
        setsockopt(&socket, sockopt::RcvBufForce, &BUFFER_BYTES)?;
        setsockopt(&socket, sockopt::SndBufForce, &BUFFER_BYTES)?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, hosts })
    }

    /// The packet leaves by the next [`flush`](Self::flush). Returns how many earlier ones were lost.
    pub fn send(&self, unsent: &mut Unsent, host: usize, carried: Carried) -> u64 {
        let (Carried { cost, delay_us, frame }, next) =
            (carried, unsent.0.entry(host).or_default());
        let is_full = next.0.len() + frame.len() > SHARED_BYTES;
        let lost = if is_full { self.send_now(host, next) } else { 0 };
        next.0.extend([frame.len() as u32, cost, delay_us].map(u32::to_le_bytes).as_flattened());
        next.0.extend_from_slice(frame);
        next.1 += 1;
        lost
    }

    /// Returns how many packets were lost.
    pub fn flush(&self, unsent: &mut Unsent) -> u64 {
        unsent.0.iter_mut().map(|(host, next)| self.send_now(*host, next)).sum()
    }

    fn send_now(&self, host: usize, (datagram, packets): &mut (Vec<u8>, u64)) -> u64 {
        let is_lost = *packets > 0 && self.socket.send_to(datagram, self.hosts[host]).is_err();
        datagram.clear();
        std::mem::take(packets) * u64::from(is_lost)
    }

    /// The packets of one datagram, or none if no switch sent it. Fails if nothing waits.
    pub fn receive<'a>(
        &self,
        scratch: &'a mut [u8],
    ) -> Result<impl Iterator<Item = Carried<'a>> + use<'a>> {
        let (len, from) = self.socket.recv_from(scratch)?;
        let mut rest = if self.hosts.contains(&from) { &scratch[..len] } else { &[] };
        Ok(std::iter::from_fn(move || {
            let (header, _) = rest.split_off(..HEADER)?.as_chunks();
            let [len, cost, delay_us] = [0, 1, 2].map(|at| u32::from_le_bytes(header[at]));
            Some(Carried { cost, delay_us, frame: rest.split_off(..len as usize)? })
        }))
    }
}
