//! Real sockets across the wires. Each bound is one that a slow host can't break.

use std::io::{Read as _, Write as _};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use lanternwire_trial::{Role, Scenario};

use super::*;

const RELAY: Node = Node { role: Role::Relay, index: 0 };
const PHONES: Node = Node { role: Role::Phones, index: 0 };

/// With `hosts`, the relay is on the first and the phones are on the last.
fn lay(limits: &str, own_host: usize, hosts: &[SocketAddr]) -> Wires {
    let small = include_str!("../../../../../scenarios/small.toml");
    let plan =
        Scenario::parse(&format!("{small}\n[limits]\n{limits}")).and_then(Plan::new).unwrap();
    let nodes = vec![(RELAY, 0), (PHONES, hosts.len().saturating_sub(1))];
    Wires::lay(&plan, Wiring { nodes, own_host, hosts: hosts.into() }, Recorder::default()).unwrap()
}

/// Runs a test in a process that has the right to make namespaces. The test harness has threads,
/// so an ordinary user gets that from util-linux.
fn on_wires(limits: &str, test: impl FnOnce(Wires)) {
    if geteuid().is_root() {
        return test(lay(limits, 0, &[]));
    }
    let mut again = std::process::Command::new("unshare");
    again.arg("--map-root-user").arg(std::env::current_exe().unwrap());
    assert!(again.arg(std::thread::current().name().unwrap()).status().unwrap().success());
}

fn within<T>(wires: &Wires, node: Node, open: impl FnOnce() -> std::io::Result<T>) -> T {
    wires.enter(node).unwrap();
    open().unwrap()
}

#[test]
fn a_stream_waits_for_the_round_trip_and_the_line_in_each_direction() {
    on_wires("relay_mbit_s = 8\nrtt_ms = 100", |wires| {
        let listener = within(&wires, RELAY, || TcpListener::bind("0.0.0.0:1000"));
        let began = Instant::now();
        let phone = within(&wires, PHONES, || TcpStream::connect((address(0), 1000)));
        assert!(began.elapsed() >= Duration::from_millis(100));
        let (relay, caller) = listener.accept().unwrap();
        assert_eq!(caller.ip(), address(1));
        each_way_a_megabyte_takes(Duration::from_millis(1080), &phone, &relay);
    });
}

fn each_way_a_megabyte_takes(least: Duration, phone: &TcpStream, relay: &TcpStream) {
    let sent = Vec::from_iter((0..1_000_000).map(|n| (n % 251) as u8));
    for (mut from, mut to) in [(phone, relay), (relay, phone)] {
        let (began, mut got) = (Instant::now(), vec![0; sent.len()]);
        std::thread::scope(|scope| {
            scope.spawn(|| from.write_all(&sent).unwrap());
            to.read_exact(&mut got).unwrap();
        });
        assert!(got == sent && began.elapsed() >= least);
    }
}

#[test]
fn a_relay_keeps_its_line_and_a_phone_its_further_delay_from_one_host_to_another() {
    if !geteuid().is_root() {
        return assert!(take_rights(2).unwrap_err().to_string().contains("need root"));
    }
    let limits = "relay_mbit_s = 8\nrtt_ms = 50\nphone_rtt_ms = 150";
    let hosts = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let hosts = hosts.map(|free| free.local_addr().unwrap());
    let [near, far] = [0, 1].map(|host| lay(limits, host, &hosts));
    let listener = within(&near, RELAY, || TcpListener::bind("0.0.0.0:1000"));
    let began = Instant::now();
    let phone = within(&far, PHONES, || TcpStream::connect((address(0), 1000)));
    assert!(began.elapsed() >= Duration::from_millis(100));
    each_way_a_megabyte_takes(Duration::from_millis(1080), &phone, &listener.accept().unwrap().0);
}

#[test]
fn regions_are_as_far_apart_as_their_table_says() {
    let regions = r#"
        [[region]]
        name = "here"
        servers = 1
        phones = 0
        rtt_ms = { here = 1, there = 300 }
        [[region]]
        name = "there"
        servers = 0
        phones = 1
        rtt_ms = { there = 1 }
    "#;
    on_wires(regions, |wires| {
        let _listener = within(&wires, RELAY, || TcpListener::bind("0.0.0.0:1000"));
        let began = Instant::now();
        within(&wires, PHONES, || TcpStream::connect((address(0), 1000)));
        assert!(began.elapsed() >= Duration::from_millis(300));
    });
}

#[test]
fn a_phone_may_be_further_away_than_any_server() {
    on_wires("rtt_ms = 2\nphone_rtt_ms = 300", |wires| {
        let _listener = within(&wires, RELAY, || TcpListener::bind("0.0.0.0:1000"));
        let began = Instant::now();
        within(&wires, PHONES, || TcpStream::connect((address(0), 1000)));
        assert!(began.elapsed() >= Duration::from_millis(300));
    });
}

#[test]
fn datagrams_beyond_the_buffer_are_lost_and_each_new_flow_is_charged() {
    on_wires("relay_mbit_s = 0.8\nconnection_bytes = 4000", |wires| {
        let relay = within(&wires, RELAY, || UdpSocket::bind("0.0.0.0:1000"));
        relay.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        let bind = |_| within(&wires, PHONES, || UdpSocket::bind("0.0.0.0:0"));
        let phones = Vec::from_iter((0..100).map(bind));
        let arrive = |flows: usize| {
            for phone in phones[..flows].iter().cycle().take(100) {
                phone.send_to(&[0; 472], (address(0), 1000)).unwrap();
            }
            std::iter::from_fn(|| relay.recv(&mut [0; 472]).ok()).count()
        };
        // The buffer is 10,000 bytes, and a datagram takes 500.
        let (one_flow, many_flows) = (arrive(1), arrive(100));
        assert!((13..60).contains(&one_flow) && many_flows < one_flow, "{one_flow} {many_flows}");
    });
}

#[test]
fn a_refused_connection_is_charged_both_ways() {
    on_wires("relay_mbit_s = 0.8\nconnection_bytes = 10000", |wires| {
        wires.enter(PHONES).unwrap();
        let began = Instant::now();
        let refusal = TcpStream::connect((address(0), 1000)).unwrap_err();
        assert_eq!(refusal.kind(), std::io::ErrorKind::ConnectionRefused);
        assert!(began.elapsed() >= Duration::from_millis(200));
    });
}
