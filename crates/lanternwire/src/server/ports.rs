//! `doctor`'s check that a server's addresses lead to it, and if one doesn't, why.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, UdpSocket};

use anyhow::{bail, ensure};
use lanternwire_mailbox::Whereabouts;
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
    let ours = [settings.listen].into_iter().chain(settings.listen_public);
    let all = ours.clone().chain(settings.metrics).chain(settings.page);
    let listening = all.filter(|_| !running).map(lanternwire_node::listen);
    let _listening = match listening.collect::<Result<Vec<_>, _>>() {
        Err(Error::Listen { address, cause }) if cause.kind() == ErrorKind::PermissionDenied => {
            let fact = format!("this user may not listen on {address}");
            return graded(false, fact, "the packaged service may, so start it and check again");
        }
        listening => listening?,
    };
    let addresses = advertised(home, newest.unwrap_or(&Roster::founding(&home.network)));
    if addresses.is_empty() {
        let fact = format!("no directory that could be had lists {}", settings.listen);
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
/// But if its data was `last` at another address, a caller may not have heard of the move.
pub fn misplaced(
    address: &Address,
    last: Option<&Address>,
    listen: SocketAddr,
    traffic: &Traffic,
) -> Option<Whereabouts> {
    let why = match last.filter(|last| *last != address) {
        Some(last) => Whereabouts::Left(format!(
            "its key has moved from {last} to {address}, and it listens on {listen} of this machine, so \
             it takes no part. If this is the old server, stop it, and keep its folder until the new \
             one is ready. If a router forwards the new address here, remove data/address and restart it"
        )),
        None if traffic.strain.dialled_in == 0 => Whereabouts::Elsewhere(anothers(address, listen)),
        None => return None,
    };
    (!is_own(&lanternwire_node::resolve(address).unwrap_or_default(), listen)).then_some(why)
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
        Role::Relay => home.settings.endpoint().map(both),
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

    #[test]
    fn a_call_does_not_show_that_a_server_has_moved_with_its_key() {
        let [old, new]: [Address; 2] = ["127.0.0.1:1", "127.0.0.1:2"].map(|it| it.parse().unwrap());
        let mut called = Traffic::default();
        called.strain.dialled_in = 1;
        let is_there =
            |last, listen: &str| misplaced(&new, last, listen.parse().unwrap(), &called).is_none();
        assert!(!is_there(Some(&old), "127.0.0.1:1"));
        assert!(is_there(Some(&old), "127.0.0.1:2"));
        assert!(is_there(None, "127.0.0.1:1") && is_there(Some(&new), "127.0.0.1:1"));
    }
}
