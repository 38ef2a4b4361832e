//! What the driver tells an operator about a server that is held up.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Instant;

use lanternwire_machine::{Action, Duration, Peer};
use lanternwire_node::Options;

use crate::links::{id, pair, server};
use crate::{PATIENCE, Probe, address};

/// A way to `to` which, once `is_slow`, brings back 200 bytes a second.
fn line(to: SocketAddr, is_slow: Arc<AtomicBool>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let at = listener.local_addr().unwrap();
    thread::spawn(move || -> std::io::Result<()> {
        let (mut near, mut far) = (listener.accept()?.0, TcpStream::connect(to)?);
        let (mut from, mut onward) = (near.try_clone()?, far.try_clone()?);
        thread::spawn(move || std::io::copy(&mut from, &mut onward));
        let mut bytes = [0; 20];
        while let len @ 1.. = far.read(&mut bytes)? {
            near.write_all(&bytes[..len])?;
            if is_slow.load(Ordering::Relaxed) {
                thread::sleep(Duration::from_millis(100));
            }
        }
        Ok(())
    });
    at
}

/// A server that has dialled two mates, and the switch of each one's line.
fn star() -> (Probe, [(Probe, Arc<AtomicBool>); 2]) {
    let hub = Probe::start(server(1));
    let ends = [2, 3].map(|seed| (Probe::start(server(seed)), Arc::<AtomicBool>::default()));
    let peer = |(seed, (end, is_slow)): (u8, &(Probe, Arc<AtomicBool>))| {
        end.admit(1, None);
        let way = line(end.node.listening.peers.unwrap(), is_slow.clone());
        Peer { id: id(seed), address: Some(address(Some(way))) }
    };
    hub.act(Action::Admit((2..).zip(&ends).map(peer).collect()));
    hub.act(Action::Reserve(vec![id(2), id(3)]));
    for (seed, (end, _)) in (2..).zip(&ends) {
        hub.send(seed, "hello");
        end.message(1);
    }
    (hub, ends)
}

/// Whether the hub blames its line within that time, while all talk.
fn blames_its_line(slow: [bool; 2], within: Duration) -> bool {
    let ((hub, ends), start) = (star(), Instant::now());
    for ((_, is_slow), slow) in ends.iter().zip(slow) {
        is_slow.store(slow, Ordering::Relaxed);
    }
    while start.elapsed() < within {
        for (seed, (end, _)) in (2..).zip(&ends) {
            end.send(1, vec![0; 300]);
            hub.send(seed, "more");
        }
        let traffic = hub.node.traffic().unwrap();
        if traffic.strain.slow_line().is_some() {
            // On a busy machine, stalls may be named first.
            assert!(traffic.trouble().is_some(), "its operator is told");
            return true;
        }
        thread::sleep(Duration::from_millis(200));
    }
    false
}

#[test]
fn links_that_all_lag_show_a_slow_line_and_one_that_lags_alone_does_not() {
    assert!(blames_its_line([true, true], PATIENCE));
    assert!(!blames_its_line([true, false], Duration::from_secs(6)));
}

#[test]
fn a_cap_that_holds_a_server_back_is_named() {
    let (one, _two) = pair(Options { bandwidth: Some(1000), ..server(1) }, server(2));
    one.send(2, vec![0; 60_000]);
    one.until(|it| it.strain.slow_line().is_some_and(|why| why.contains("max_mbit_per_second")));
}
