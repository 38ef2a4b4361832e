//! Free loopback ports, for networks that must name their addresses before they start.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

/// Below the ports that systems hand to outgoing connections, so that a server that restarts
/// doesn't find its port taken by a caller.
const PORTS: Range<u16> = 10_000..32_000;

/// Distinct ports on 127.0.0.1 that were free a moment ago.
pub fn free_ports(count: usize) -> io::Result<Vec<u16>> {
    let first = rand::random_range(PORTS);
    let free = |port: &u16| TcpListener::bind((Ipv4Addr::LOCALHOST, *port)).is_ok();
    let ports: Vec<_> =
        (first..PORTS.end).chain(PORTS.start..first).filter(free).take(count).collect();
    if ports.len() < count {
        let problem = format!("only {} of the {count} loopback ports needed are free", ports.len());
        return Err(io::Error::new(io::ErrorKind::AddrInUse, problem));
    }
    Ok(ports)
}
