//! Whether a relay can link with the others. Any two may be neighbours, so they need an address
//! family in common, and that is IPv4 unless the seats themselves do without it.

use std::net::SocketAddr;

use anyhow::{Result, ensure};
use lanternwire_protocol::{Address, Roster};

pub fn check(own: &Address, roster: &Roster) -> Result<()> {
    let resolve = |address: &Address| lanternwire_node::resolve(address).unwrap_or_default();
    let seats = roster.seats.iter().flat_map(|seat| resolve(&seat.body.witness_address.peers));
    judge(own, &resolve(own), seats, |to| lanternwire_node::has_route(to.ip()))
}

fn judge(
    own: &Address,
    found: &[SocketAddr],
    mut seats: impl Iterator<Item = SocketAddr>,
    has_route: impl Fn(&SocketAddr) -> bool,
) -> Result<()> {
    // A name that can't be looked up yet, and a network on one machine, show nothing.
    if found.iter().all(|one| one.ip().is_loopback()) {
        return Ok(());
    }
    let Some(seat) = seats.find(SocketAddr::is_ipv4) else { return Ok(()) };
    ensure!(
        found.iter().any(SocketAddr::is_ipv4),
        "{own} has only IPv6, and relays that have only IPv4 could not link with it; give it an \
         IPv4 address too"
    );
    ensure!(
        has_route(&seat),
        "this machine has no IPv4 route, which it needs to reach other relays"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_needs_ipv4_unless_no_seat_has_it() {
        let [four, six] = ["192.0.2.1:1", "[2001:db8::1]:1"].map(|it| it.parse().unwrap());
        let fits = |found: &[SocketAddr], seats: &[SocketAddr], has_route| {
            let own = "relay.example:1".parse().unwrap();
            judge(&own, found, seats.iter().copied(), |_| has_route).is_ok()
        };
        assert!(fits(&[six, four], &[four], true) && fits(&[six], &[six], false));
        assert!(!fits(&[six], &[six, four], true) && !fits(&[four], &[four], false));
        assert!(fits(&[], &[four], true));
    }
}
