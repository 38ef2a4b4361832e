//! Peers that send or read part of a message and stop.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::ops::Range;
use std::sync::mpsc;
use std::thread;

use lanternwire_machine::{Action, Bytes, Duration, Peer};
use lanternwire_node::Options;

use crate::links::{id, server};
use crate::long::long;
use crate::{PATIENCE, Probe, address};

const PARKED: usize = 800 << 10;

/// A path to `node` that takes one connection, and loses all but its first [`PARKED`] bytes.
fn dead_end(node: &Probe) -> SocketAddr {
    held_up(node, PARKED, mpsc::channel().1)
}

/// The same, except that the rest passes if `go_on` says so.
fn held_up(node: &Probe, first: usize, go_on: mpsc::Receiver<()>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (at, to) = (listener.local_addr().unwrap(), node.node.listening.peers.unwrap());
    thread::spawn(move || {
        let (caller, mut node) = (listener.accept()?.0, TcpStream::connect(to)?);
        drop(listener);
        let (mut from, mut back) = (node.try_clone()?, caller.try_clone()?);
        thread::spawn(move || std::io::copy(&mut from, &mut back));
        std::io::copy(&mut (&caller).take(first as u64), &mut node)?;
        node.flush()?;
        if go_on.recv().is_ok() {
            return std::io::copy(&mut &caller, &mut node);
        }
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
fn no_flood_of_unfinished_messages_costs_a_neighbour_its_own() {
    let patient = |seed| Options { round: PATIENCE, ..server(seed) };
    let mut tight = patient(1);
    tight.limits.message = 2 << 20;
    let node = Probe::start(tight);
    node.act(Action::Admit((2..13).map(|seed| Peer { id: id(seed), address: None }).collect()));
    node.act(Action::Reserve(vec![id(2), id(3)]));
    let begin = |seed, path| {
        let sender = Probe::start(patient(seed));
        sender.act(Action::Admit(vec![Peer { id: id(1), address: Some(address(Some(path))) }]));
        sender.send(1, long(2 << 20));
        node.until(|traffic| {
            traffic.link_bytes_received >= u64::from(seed - 1) * (PARKED as u64 - 10_000)
        });
        sender
    };
    let (go_on, waiting) = mpsc::channel();
    let _neighbour = begin(2, held_up(&node, PARKED, waiting));
    let _hostile: Vec<_> = (3..13).map(|seed| begin(seed, dead_end(&node))).collect();
    go_on.send(()).unwrap();
    assert!(node.message(2) == long(2 << 20));
}

#[test]
fn no_flood_of_unfinished_messages_costs_a_peer_one_that_is_within_its_share() {
    let patient = |seed| Options { round: PATIENCE, ..server(seed) };
    let mut tight = patient(1);
    tight.limits.message = 2 << 20;
    let (node, slice) = (Probe::start(tight), Bytes::from(vec![7; 150 << 10]));
    node.act(Action::Admit((2..13).map(|seed| Peer { id: id(seed), address: None }).collect()));
    let begin = |seed, path, message: Bytes| {
        let sender = Probe::start(patient(seed));
        sender.act(Action::Admit(vec![Peer { id: id(1), address: Some(address(Some(path))) }]));
        sender.send(1, message);
        node.until(|traffic| {
            traffic.link_bytes_received >= 90_000 + u64::from(seed - 2) * (PARKED as u64 - 10_000)
        });
        sender
    };
    let (go_on, waiting) = mpsc::channel();
    let _exit = begin(2, held_up(&node, 100_000, waiting), slice.clone());
    let _hostile: Vec<_> =
        (3..13).map(|seed| begin(seed, dead_end(&node), long(2 << 20))).collect();
    go_on.send(()).unwrap();
    assert!(node.message(2) == slice);
}

#[test]
fn no_flood_of_unread_messages_pushes_out_one_for_a_neighbour() {
    let (node, others) = hub(3 << 20, 2..8);
    node.act(Action::Reserve(vec![id(2)]));
    let mut deaf: Vec<_> = others.iter().map(Probe::stall).collect();
    node.send(2, long(3 << 20));
    thread::sleep(Duration::from_millis(50));
    (3..8).for_each(|seed| node.send(seed, long((2 << 20) + usize::from(seed))));
    node.until(|traffic| traffic.messages_dropped > 0);
    drop(deaf.remove(0));
    assert!(others[0].message(1) == long(3 << 20));
}

/// A node whose messages may have `limit` bytes, and the peers with these seeds.
fn hub(limit: usize, seeds: Range<u8>) -> (Probe, Vec<Probe>) {
    let mut tight = Options { round: PATIENCE, ..server(1) };
    tight.limits.message = limit;
    let node = Probe::start(tight);
    let others: Vec<_> = seeds.clone().map(|seed| Probe::start(server(seed))).collect();
    let peer = |(seed, one): (u8, &Probe)| {
        one.admit(1, None);
        Peer { id: id(seed), address: Some(address(one.node.listening.peers)) }
    };
    node.act(Action::Admit(seeds.zip(&others).map(peer).collect()));
    (node, others)
}

#[test]
fn many_small_unread_messages_cannot_push_a_large_one_out_of_the_queue() {
    let (node, others) = hub(3 << 20, 2..8);
    let _deaf: Vec<_> = others[1..].iter().map(Probe::stall).collect();
    (3..8).for_each(|seed| node.send(seed, long((1500 << 10) + usize::from(seed))));
    thread::sleep(Duration::from_millis(50));
    node.send(2, long(3 << 20));
    assert!(others[0].message(1) == long(3 << 20));
}

#[test]
fn peers_that_have_stopped_reading_lose_their_links_before_one_that_has_just_been_sent_more() {
    let ((node, others), lists) = (hub(16 << 20, 2..10), Bytes::from(vec![7; 15 << 20]));
    for (seed, one) in (2..).zip(&others) {
        node.send(seed, "ping");
        one.message(1);
    }
    let mut deaf: Vec<_> = others.iter().map(Probe::stall).collect();
    // Queues are looked at once a second.
    for seeds in [Vec::from_iter(3..10), vec![2, 2]] {
        seeds.into_iter().for_each(|seed| node.send(seed, lists.clone()));
        thread::sleep(Duration::from_millis(2200));
    }
    drop(deaf.remove(0));
    assert!(others[0].message(1) == lists && others[0].message(1) == lists);
}
