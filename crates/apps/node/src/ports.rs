//! Free loopback ports, for networks that must name their addresses before they start.
//!
//! Two networks that start together would both find the same ports free. So ports come in blocks,
//! and a process claims a block by listening on its first port until it ends.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

/// Below the ports that systems hand to outgoing connections, so that a server that restarts
/// doesn't find its port taken by a caller.
const PORTS: Range<u16> = 10_000..32_000;
const BLOCK: u16 = 50;

/// Distinct ports on 127.0.0.1 that were free a moment ago. No other call gives them, in any
/// process, while this one lives.
pub fn free_ports(count: usize) -> io::Result<Vec<u16>> {
    let bind = |port: u16| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    let mut blocks: Vec<_> = PORTS.step_by(BLOCK.into()).collect();
    let first = rand::random_range(..blocks.len());
    blocks.rotate_left(first);
    let claimed = blocks.into_iter().filter(|block| bind(*block).map(std::mem::forget).is_ok());
    let ports = claimed.flat_map(|block| block + 1..block + BLOCK);
    let ports: Vec<_> = ports.filter(|port| bind(*port).is_ok()).take(count).collect();
    if ports.len() < count {
        let problem = format!("only {} of the {count} loopback ports needed are free", ports.len());
        return Err(io::Error::new(io::ErrorKind::AddrInUse, problem));
    }
    Ok(ports)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    #[test]
    fn networks_that_have_not_started_yet_get_no_port_in_common() {
        let ports = (0..40).flat_map(|_| super::free_ports(90).unwrap());
        assert_eq!(ports.collect::<BTreeSet<_>>().len(), 40 * 90);
    }
}
