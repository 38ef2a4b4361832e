//! Links over a path that a proxy can break.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use lanternwire_machine::{Action, Duration, Input, Peer};
use lanternwire_node::Options;
use socket2::SockRef;

use crate::links::{id, server};
use crate::long::long;
use crate::{PATIENCE, Probe, address};

/// Stands for the host behind it, and passes connections on to its present process.
struct Host {
    at: SocketAddr,
    life: Arc<Mutex<Life>>,
}

#[derive(Clone, Copy, PartialEq)]
struct Life {
    process: SocketAddr,
    /// Whether bytes on a connection to an earlier process draw a reset, or nothing.
    resets: bool,
}

impl Host {
    fn start(process: &Probe, resets: bool) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let life = Life { process: process.node.listening.peers.unwrap(), resets };
        let host = Self { at: listener.local_addr().unwrap(), life: Arc::new(Mutex::new(life)) };
        let life = host.life.clone();
        thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                let life = life.clone();
                thread::spawn(move || pass(caller, &life));
            }
        });
        host
    }

    /// The old process's connections are not closed.
    fn reboot(&self, process: &Probe) {
        self.life.lock().unwrap().process = process.node.listening.peers.unwrap();
    }
}

fn pass(mut caller: TcpStream, life: &Mutex<Life>) -> std::io::Result<()> {
    let first = *life.lock().unwrap();
    let mut process = TcpStream::connect(first.process)?;
    let (mut from, mut to) = (process.try_clone()?, caller.try_clone()?);
    thread::spawn(move || std::io::copy(&mut from, &mut to));
    let mut buffer = vec![0; 64 << 10];
    while let Ok(len @ 1..) = caller.read(&mut buffer) {
        if *life.lock().unwrap() == first {
            process.write_all(&buffer[..len])?;
        } else if first.resets {
            SockRef::from(&caller).set_linger(Some(Duration::ZERO))?;
            break;
        }
    }
    process.shutdown(Shutdown::Both)
}

/// A node, and a host whose first process has heard from it.
fn connected(resets: bool) -> (Probe, Host, Probe) {
    let (one, old) = (Probe::start(Options { round: PATIENCE, ..server(1) }), process());
    let host = Host::start(&old, resets);
    one.act(Action::Admit(vec![Peer { id: id(2), address: Some(address(Some(host.at))) }]));
    one.send(2, long(5 << 20));
    old.message(1);
    old.send(1, "got it");
    one.message(2);
    (one, host, old)
}

fn process() -> Probe {
    let process = Probe::start(server(2));
    process.admit(1, None);
    process
}

#[test]
fn what_is_written_to_a_host_that_lost_power_reaches_its_new_process() {
    for message in ["a receipt".into(), long(6 << 20)] {
        let ((one, host, _old), new) = (connected(true), process());
        host.reboot(&new);
        one.send(2, message.clone());
        assert!(new.message(1) == message);
    }
}

/// When both ends call at once, each sends on the connection that it dialled.
#[test]
fn a_batch_is_acknowledged_though_the_receivers_own_connection_has_gone_silent() {
    let patient = |seed| Probe::start(Options { round: PATIENCE, ..server(seed) });
    let (one, two) = (patient(1), patient(2));
    let path = TcpListener::bind("127.0.0.1:0").unwrap();
    one.admit(2, Some(&two));
    two.act(Action::Admit(vec![Peer {
        id: id(1),
        address: Some(address(path.local_addr().ok())),
    }]));
    two.send(1, "lost");
    // The path passes the caller's first words and all the answers, which opens the caller's end.
    let (mut caller, mut hello) = (path.accept().unwrap().0, vec![0; 64 << 10]);
    let mut called = TcpStream::connect(one.node.listening.peers.unwrap()).unwrap();
    let len = caller.read(&mut hello).unwrap();
    called.write_all(&hello[..len]).unwrap();
    thread::spawn(move || std::io::copy(&mut called, &mut caller));
    two.until(|traffic| traffic.link_bytes_received > 0);
    one.send(2, long(300 << 10));
    while !matches!(one.next(), Input::Underway { is_whole: true, .. }) {}
}

#[test]
fn a_peer_that_calls_anew_is_not_answered_on_the_connection_that_it_lost() {
    let ((one, host, _old), new) = (connected(false), process());
    host.reboot(&new);
    one.send(2, "a batch");
    thread::sleep(Duration::from_millis(1500));
    new.admit(1, Some(&one));
    new.send(1, "ping");
    assert_eq!(one.message(2), "ping");
    one.send(2, "pong");
    assert_eq!([new.message(1), new.message(1)], ["a batch", "pong"]);
}
