//! `doctor`'s check that a server's addresses lead to it, and if one doesn't, why.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, UdpSocket};

use anyhow::{bail, ensure};
use lanternwire_mailbox::{Stay, Whereabouts};
use lanternwire_node::{Error, Home, Role, Traffic};
use lanternwire_protocol::{Address, Roster};

use super::doctor::{Found, Grade, TIMEOUT, graded};

/// If the server isn't running, this listens in its place for the length of the check.
/// Only the `newest` directory says where a seat or a replica is now.
pub fn check(
    home: &Home,
    newest: Option<&Roster>,
    running: bool,
    traffic: Option<&Traffic>,
) -> Found {
    let settings = &home.settings;
    let ours = settings.listen.into_iter().chain(settings.public());
    let all =
        ours.clone().chain(settings.metrics).chain(settings.listen_metrics).chain(settings.page);
    let listening = all.filter(|_| !running).map(lanternwire_node::listen);
    let _listening = match listening.collect::<Result<Vec<_>, _>>() {
        Err(Error::Listen { address, cause }) if cause.kind() == ErrorKind::PermissionDenied => {
            let fact = format!("this user may not listen on {address}");
            return graded(false, fact, "the packaged service may, so start it and check again");
        }
        listening => listening?,
    };
    let Some(own) = settings.listen else {
        let public = settings.public().expect("a gateway's settings were checked");
        return Ok((
            Grade::Ok,
            format!("it {} on {public}", if running { "listens" } else { "can listen" }),
        ));
    };
    let addresses = advertised(home, newest.unwrap_or(&Roster::founding(&home.network)));
    if addresses.is_empty() {
        let fact = format!("no directory that could be had lists {own}");
        return graded(false, fact, "connect to it from another machine");
    }
    let called = traffic.map_or([false; 2], |it| [it.strain.dialled_in > 0, it.requests > 0]);
    let is_slow = traffic.is_some_and(|it| it.strain.slow_line().is_some());
    let mut findings = Vec::new();
    for ((address, listen), is_called) in addresses.iter().zip(ours).zip(called) {
        let found = lanternwire_node::resolve(address).unwrap_or_default();
        ensure!(!found.is_empty(), "{} can't be looked up; check its DNS record", address.host);
        ensure!(
            listen.is_ipv6() || listen.ip().is_loopback() || found.iter().all(SocketAddr::is_ipv4),
            "{address} has an IPv6 address, but {listen} takes only IPv4; write \"[::]:{}\" in node.toml",
            listen.port()
        );
        findings.push(match lanternwire_node::connect(address, TIMEOUT) {
            Ok(_) if !is_called && !is_own(&found, listen) => {
                let is_sure = home.settings.role == Role::Mailbox && running;
                (if is_sure { Grade::Fail } else { Grade::Warn }, anothers(address, listen))
            }
            Ok(_) => (Grade::Ok, format!("{address} is reached from this machine")),
            Err(cause) if is_slow && cause.kind() == ErrorKind::TimedOut => {
                bail!("{address} didn't answer in time, because the line is too slow")
            }
            Err(cause) if found.iter().any(is_here) => bail!(at_home(address, listen, &cause)),
            Err(_) if is_called => {
                (Grade::Ok, format!("others reach {address}, though the router doesn't loop back"))
            }
            Err(cause) => (Grade::Warn, elsewhere(address, found[0], &cause)),
        });
    }
    let worst = findings.iter().map(|(grade, _)| *grade).max().unwrap_or(Grade::Ok);
    Ok((worst, findings.into_iter().map(|(_, fact)| fact).collect::<Vec<_>>().join(". ")))
}

/// Why a running server's key seems to be listed for another. Servers call a key only at its listed
/// address, so one call shows that this leads here, whatever routers lie between.
/// But if its key or its host name has moved since its data was `last` there, a caller may not have
/// heard of that. The address now resolves to `found`, which is empty if it can't be looked up.
pub fn misplaced(
    (address, found): (&Address, &[SocketAddr]),
    last: Option<&Stay>,
    listen: SocketAddr,
    traffic: &Traffic,
) -> Option<Whereabouts> {
    // A line in its hosts file stays when the name is given to another machine.
    let is_dated = |last: &Stay| {
        last.listed == *address
            && address.host != "localhost"
            && address.host.parse::<IpAddr>().is_err()
            && found.iter().all(|one| is_from_hosts_file(one, listen))
    };
    let moved = match last {
        _ if is_own(found, listen) && !last.is_some_and(is_dated) => return None,
        Some(Stay { listed, .. }) if listed != address => {
            format!("its key has moved from {listed} to {address}")
        }
        Some(Stay { resolved, .. }) if is_repointed(resolved, found, listen) => {
            format!("{address} has moved from this machine to {}", found[0].ip())
        }
        _ if traffic.strain.dialled_in > 0 => return None,
        _ => return Some(Whereabouts::Elsewhere(anothers(address, listen))),
    };
    Some(Whereabouts::Left(format!(
        "{moved}, and it listens on {listen} of this machine, so it takes no part. If this is the old \
         server, stop it, and keep its folder until the new one is ready. If a router forwards the new \
         address here, remove data/address and restart it"
    )))
}

/// What to remember of a replica that is at `address`.
pub fn stay(
    (address, found): (&Address, &[SocketAddr]),
    last: Option<&Stay>,
    listen: SocketAddr,
) -> Stay {
    let earlier = last.filter(|last| last.listed == *address).map(|last| last.resolved.clone());
    let mut resolved =
        if is_own(found, listen) { found.to_vec() } else { earlier.unwrap_or_default() };
    resolved.retain(|one| !is_from_hosts_file(one, listen));
    resolved.sort();
    Stay { listed: address.clone(), resolved }
}

/// A hosts file may point a machine's own name at loopback, where no other server calls it.
fn is_from_hosts_file(found: &SocketAddr, listen: SocketAddr) -> bool {
    found.ip().is_loopback() && !listen.ip().is_loopback()
}

/// Whether a name has left all of its addresses, while this machine still has one of them.
fn is_repointed(before: &[SocketAddr], found: &[SocketAddr], listen: SocketAddr) -> bool {
    !found.is_empty() && found.iter().all(|one| !before.contains(one)) && is_own(before, listen)
}

fn is_own(found: &[SocketAddr], listen: SocketAddr) -> bool {
    let takes =
        |one: &SocketAddr| one.ip() == listen.ip() || listen.ip().is_unspecified() && is_here(one);
    found.iter().any(|one| one.port() == listen.port() && takes(one))
}

fn anothers(address: &Address, listen: SocketAddr) -> String {
    format!(
        "its key is listed at {address}, but it listens on {listen} of this machine, and no server \
         has called it. A replica confirms no tip until one has. If another server is at that \
         address, this is a copy of that one's folder: stop it, and use the folder that was made \
         for this address. If a router forwards it here, wait for a call"
    )
}

/// Only this machine's own addresses can be bound.
fn is_here(address: &SocketAddr) -> bool {
    UdpSocket::bind((address.ip(), 0)).is_ok()
}

fn at_home(address: &Address, listen: SocketAddr, cause: &io::Error) -> String {
    let why = match cause.kind() {
        ErrorKind::TimedOut => "a firewall here drops its packets, or the line is full".into(),
        _ => format!("check the firewall, and that {listen} in node.toml takes that address"),
    };
    format!("{address} is this machine, but takes no connection ({cause}); {why}")
}

fn elsewhere(address: &Address, found: SocketAddr, cause: &io::Error) -> String {
    let (ip, port) = (found.ip(), found.port());
    format!(
        "{address} can't be reached from here ({cause}), and no caller has come yet; {ip} is not \
         this machine. If it is your router, that may just not loop back: have it forward port \
         {port}, and try from outside. If not, the address or its DNS record is wrong"
    )
}

fn advertised(home: &Home, roster: &Roster) -> Vec<Address> {
    let (id, mut seats) = (home.identity.id(), roster.seats.iter().map(|seat| &seat.body));
    let both = |one: lanternwire_protocol::Endpoint| vec![one.peers.clone(), one.public()];
    let replicas = roster.newsrooms.iter().flat_map(|one| &one.replicas);
    let found = match home.settings.role {
        Role::Relay => home.settings.address.clone().map(|address| vec![address]),
        Role::Gateway => None,
        Role::Witness => {
            seats.find(|one| one.witness == id).map(|one| both(one.witness_address.clone()))
        }
        Role::Authority => {
            seats.find(|one| one.authority == id).map(|one| vec![one.authority_address.clone()])
        }
        Role::Mailbox => {
            Some(replicas.filter(|one| one.id == id).map(|one| one.address.clone()).collect())
        }
    };
    found.unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn socket(text: &str) -> SocketAddr {
        text.parse().unwrap()
    }

    /// Whether a replica that has a caller takes itself to be at `address`, which resolves to `found`.
    fn is_there(address: &Address, found: &[&str], last: Option<&Stay>, listen: &str) -> bool {
        let mut called = Traffic::default();
        called.strain.dialled_in = 1;
        let found = Vec::from_iter(found.iter().copied().map(socket));
        misplaced((address, &found), last, socket(listen), &called).is_none()
    }

    #[test]
    fn a_call_does_not_show_that_a_server_has_moved_with_its_key() {
        let [old, new] = ["127.0.0.1:1", "127.0.0.1:2"]
            .map(|it| Stay { listed: it.parse().unwrap(), resolved: Vec::new() });
        let is_there = |last, listen| is_there(&new.listed, &["127.0.0.1:2"], last, listen);
        assert!(!is_there(Some(&old), "127.0.0.1:1"));
        assert!(is_there(Some(&old), "127.0.0.1:2"));
        assert!(is_there(None, "127.0.0.1:1") && is_there(Some(&new), "127.0.0.1:1"));
    }

    const OWN: &str = "192.0.2.1:1";
    const ROUTER: &str = "192.0.2.2:1";
    const OTHER: &str = "192.0.2.3:1";

    fn name() -> Address {
        "replica.example:1".parse().unwrap()
    }

    fn stayed(found: &[&str], last: Option<&Stay>, listen: &str) -> Stay {
        let found = Vec::from_iter(found.iter().copied().map(socket));
        stay((&name(), &found), last, socket(listen))
    }

    #[test]
    fn nor_that_a_host_name_still_leads_to_a_machine_that_it_has_left() {
        let here = stayed(&[OWN], None, OWN);
        let after_a_failed_lookup = stayed(&[], Some(&here), OWN);
        for last in [here, after_a_failed_lookup] {
            assert!(!is_there(&name(), &[OTHER], Some(&last), OWN));
            assert!(is_there(&name(), &[OWN], Some(&last), OWN));
        }
    }

    #[test]
    fn a_restarted_server_whose_hosts_file_has_its_name_waits_for_a_call() {
        let (found, listen) = ([socket("127.0.0.1:1")], socket("0.0.0.0:1"));
        let waits = |address: &Address, last: Option<&Stay>| {
            misplaced((address, &found), last, listen, &Traffic::default()).is_some()
        };
        let last = stay((&name(), &found), None, listen);
        assert!(waits(&name(), Some(&last)) && !waits(&name(), None));
        assert!(is_there(&name(), &["127.0.0.1:1"], Some(&last), "0.0.0.0:1"));
        assert!(!waits(&"new.example:1".parse().unwrap(), Some(&last)));
        for local in ["localhost:1", "127.0.0.1:1"].map(|it| it.parse().unwrap()) {
            assert!(!waits(&local, Some(&stay((&local, &found), None, listen))));
        }
    }

    #[test]
    fn a_call_is_enough_if_a_host_name_changes_in_any_other_way() {
        for (what, (before, listened), (found, listens)) in [
            ("it can't be looked up", (&[OWN][..], OWN), (&[][..], OWN)),
            ("the disk went with it", (&[OWN], OWN), (&[ROUTER], OTHER)),
            ("its router has a new address", (&[ROUTER], OWN), (&[OTHER], OWN)),
            ("it keeps one of two addresses", (&[OWN, ROUTER], OWN), (&[ROUTER], OWN)),
            ("it left the hosts file", (&["127.0.0.1:1"], "0.0.0.0:1"), (&[ROUTER], "0.0.0.0:1")),
        ] {
            let last = stayed(before, None, listened);
            assert!(is_there(&name(), found, Some(&last), listens), "{what}");
        }
    }
}
