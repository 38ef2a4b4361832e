//! Peers that send or read part of a message and stop.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;

use lanternwire_machine::{Action, Bytes, Duration, Peer};
use lanternwire_node::Options;

use crate::links::{id, server};
use crate::long::long;
use crate::{PATIENCE, Probe, address};

const PARKED: usize = 800 << 10;

/// A path to `node` that takes one connection, and loses all but its first [`PARKED`] bytes.
fn dead_end(node: &Probe) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (at, to) = (listener.local_addr().unwrap(), node.node.listening.peers.unwrap());
    thread::spawn(move || {
        let (caller, mut node) = (listener.accept()?.0, TcpStream::connect(to)?);
        drop(listener);
        let (mut from, mut back) = (node.try_clone()?, caller.try_clone()?);
        thread::spawn(move || std::io::copy(&mut from, &mut back));
        std::io::copy(&mut (&caller).take(PARKED as u64), &mut node)?;
        node.flush()?;
        std::io::copy(&mut &caller, &mut std::io::sink())
    });
    at
}

#[test]
fn many_small_unfinished_messages_cannot_crowd_out_a_large_one() {
    let patient = |seed| Options { round: PATIENCE, ..server(seed) };
    for unfinished in [long(1 << 20), Bytes::from(vec![7; 1 << 20])] {
        let mut tight = patient(1);
        tight.limits.message = 4 << 20;
        let (node, honest) = (Probe::start(tight), Probe::start(patient(2)));
        node.act(Action::Admit((2..13).map(|seed| Peer { id: id(seed), address: None }).collect()));
        let park = |seed| {
            let (hostile, address) = (Probe::start(patient(seed)), address(Some(dead_end(&node))));
            hostile.act(Action::Admit(vec![Peer { id: id(1), address: Some(address) }]));
            hostile.send(1, unfinished.clone());
            hostile
        };
        let _hostile: Vec<_> = (3..13).map(park).collect();
        node.until(|traffic| traffic.link_bytes_received >= 10 * (PARKED as u64 - 10_000));
        honest.admit(1, Some(&node));
        honest.send(1, long(4 << 20));
        assert!(node.message(2) == long(4 << 20));
    }
}

#[test]
fn many_small_unread_messages_cannot_push_a_large_one_out_of_the_queue() {
    let mut tight = Options { round: PATIENCE, ..server(1) };
    tight.limits.message = 3 << 20;
    let node = Probe::start(tight);
    let others: Vec<_> = (2..8).map(|seed| (seed, Probe::start(server(seed)))).collect();
    let peer = |(seed, one): &(u8, Probe)| {
        one.admit(1, None);
        Peer { id: id(*seed), address: Some(address(one.node.listening.peers)) }
    };
    node.act(Action::Admit(others.iter().map(peer).collect()));
    let _deaf: Vec<_> = others[1..].iter().map(|(_, one)| one.stall()).collect();
    (3..8).for_each(|seed| node.send(seed, long((1500 << 10) + usize::from(seed))));
    thread::sleep(Duration::from_millis(50));
    node.send(2, long(3 << 20));
    assert!(others[0].1.message(1) == long(3 << 20));
}
