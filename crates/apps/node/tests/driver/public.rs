use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use lanternwire_machine::{Action, Bytes, CallId, Input};
use lanternwire_node::Options;
use socket2::{Domain, Socket, Type};

use crate::{PATIENCE, Probe, address, any_port, options};

fn entry() -> Options {
    Options { public: any_port(), ..options() }
}

fn frame(tag: u32, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_be_bytes(), &tag.to_be_bytes(), body].concat()
}

/// Connects from 127.0.0.`host`.
fn connect(server: &Probe, host: u8) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into()).unwrap();
    socket.connect(&server.node.listening.public.unwrap().into()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.into()
}

fn rest(mut stream: TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).ok();
    bytes
}

fn assert_served(mut stream: TcpStream) {
    stream.write_all(&frame(0, b"ping")).unwrap();
    assert_eq!(rest(stream), [frame(0, b"first"), frame(1 << 31, b"ping")].concat());
}

#[test]
fn a_request_sent_a_byte_at_a_time_gets_its_responses_and_then_the_close() {
    let server = Probe::start(entry());
    let mut stream = connect(&server, 1);
    stream.set_nodelay(true).unwrap();
    for byte in frame(0, b"hi") {
        stream.write_all(&[byte]).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    assert_eq!(rest(stream), b"\0\0\0\x05\0\0\0\0first\0\0\0\x02\x80\0\0\0hi");
}

#[test]
fn calls_get_their_own_replies_whether_or_not_they_share_a_connection() {
    for (share_calls, sources, origins) in [(false, 0, 1), (true, 0, 1), (false, 4, 4)] {
        let spread_sources = Some(([127, 1, 0, 0].into(), sources));
        let server = Probe::start(entry());
        let caller = Probe::start(Options { share_calls, spread_sources, ..options() });
        let to = address(server.node.listening.public);
        for n in 0..300 {
            caller.act(Action::Call {
                call: CallId(n),
                to: to.clone(),
                bytes: n.to_string().into(),
            });
        }
        let mut open = BTreeMap::<CallId, Vec<Bytes>>::new();
        for _ in 0..900 {
            match caller.next() {
                Input::Reply { call, bytes } => open.entry(call).or_default().push(bytes),
                Input::Ended { call } => {
                    assert_eq!(open.remove(&call).unwrap(), ["first", &call.0.to_string()]);
                }
                other => panic!("unexpected {other:?}"),
            }
        }
        let origin = |input| match input {
            Input::Request { origin, .. } => origin,
            other => panic!("unexpected {other:?}"),
        };
        assert_eq!(server.seen.try_iter().map(origin).collect::<BTreeSet<_>>().len(), origins);
        server.until(|traffic| traffic.open_connections == u64::from(share_calls));
    }
}

#[test]
fn a_call_ends_when_its_server_stops_and_says_nothing_after_a_hang_up() {
    let (server, caller) = (Probe::start(entry()), Probe::start(options()));
    let to = address(server.node.listening.public);
    let call =
        |n| caller.act(Action::Call { call: CallId(n), to: to.clone(), bytes: "hold".into() });
    (1..=2).for_each(call);
    server.until(|traffic| traffic.requests == 2);
    caller.act(Action::HangUp(CallId(1)));
    drop(server);
    assert!(matches!(caller.next(), Input::Ended { call: CallId(2) }));
    call(3);
    assert!(matches!(caller.next(), Input::Ended { call: CallId(3) }));
}

#[test]
fn a_caller_that_is_invited_makes_a_second_request_on_the_same_connection() {
    let (server, caller) = (Probe::start(entry()), Probe::start(options()));
    let (call, to) = (CallId(1), address(server.node.listening.public));
    caller.act(Action::Call { call, to, bytes: "hold".into() });
    let Input::Request { request, .. } = server.next() else { panic!("a request was sent") };
    server.act(Action::Invite { request, bytes: "welcome".into() });
    assert!(matches!(caller.next(), Input::Reply { bytes, .. } if bytes == "welcome"));
    let server_id = lanternwire_machine::NodeId::default();
    caller.act(Action::GoOn { call, server: server_id, bytes: "hold".into() });
    let Input::Request { request, .. } = server.next() else { panic!("it went on") };
    server.act(Action::Respond { request, bytes: "done".into(), last: true });
    assert!(matches!(caller.next(), Input::Reply { bytes, .. } if bytes == "done"));
    assert!(matches!(caller.next(), Input::Ended { .. }));
}

#[test]
fn a_rush_of_more_phones_than_the_port_holds_is_served_without_shedding() {
    let mut small = entry();
    small.limits.connections = 300;
    let server = Probe::start(small);
    let resume = server.stall();
    let mut phones: Vec<_> = (0..900).map(|_| connect(&server, 2)).collect();
    phones.iter_mut().for_each(|phone| phone.write_all(&frame(0, b"ping")).unwrap());
    drop(resume);
    for phone in phones {
        assert_eq!(rest(phone), [frame(0, b"first"), frame(1 << 31, b"ping")].concat());
    }
    server.until(|traffic| traffic.open_connections == 0);
    let traffic = server.node.traffic().unwrap();
    assert_eq!((traffic.connections_shed, traffic.public_bytes_sent), (0, 900 * 25));
}

#[test]
fn an_oversize_request_is_cut_off_and_the_largest_is_served() {
    let server = Probe::start(entry());
    let largest = vec![1; options().limits.request];
    let mut stream = connect(&server, 1);
    stream.write_all(&frame(0, &[&largest[..], &[1]].concat())[..8]).unwrap();
    assert_eq!(rest(stream), b"");
    let mut stream = connect(&server, 1);
    stream.write_all(&frame(0, &largest)).unwrap();
    assert!(rest(stream).ends_with(&largest));
    server.until(|traffic| (traffic.bad_frames, traffic.requests) == (1, 1));
}

#[test]
fn a_flood_from_one_address_costs_only_that_address_its_connections() {
    let mut small = entry();
    small.limits.connections = 64;
    let server = Probe::start(small);
    let early: Vec<_> = (10..30).map(|host| connect(&server, host)).collect();
    let flood: Vec<_> = (0..400).map(|_| connect(&server, 2)).collect();
    for mut stream in flood.iter().step_by(2) {
        stream.write_all(&frame(0, b"hold")).ok();
    }
    server.until(|traffic| traffic.connections_shed >= 420 - 64);
    assert_served(connect(&server, 3));
    assert!(server.seen.try_iter().any(|one| matches!(one, Input::Request { crowded: true, .. })));
    early.into_iter().for_each(assert_served);
}

#[test]
fn one_address_may_hold_most_of_a_port_that_nobody_else_wants() {
    let mut small = entry();
    small.limits.connections = 64;
    let server = Probe::start(small);
    let phones: Vec<_> = (0..60).map(|_| connect(&server, 2)).collect();
    server.until(|traffic| traffic.open_connections == 60);
    phones.into_iter().for_each(assert_served);
}

#[test]
fn a_client_that_piles_up_requests_or_never_reads_is_the_one_closed() {
    let mut small = entry();
    (small.limits.open_requests, small.limits.public_bytes) = (100, 1 << 20);
    let server = Probe::start(small);
    let patient = connect(&server, 3);

    let mut deaf = connect(&server, 2);
    deaf.write_all(&frame(1, b"hold")).unwrap();
    let Input::Request { request, .. } = server.next() else { panic!("a request was sent") };
    server.act(Action::Respond { request, bytes: vec![0; 50 << 20].into(), last: true });
    server.until(|traffic| traffic.connections_shed == 1);

    let mut greedy = connect(&server, 2);
    greedy.write_all(&frame(1, b"hold").repeat(101)).unwrap();
    server.until(|traffic| traffic.connections_shed == 2);
    assert_served(patient);
}

#[test]
fn a_phone_is_served_ahead_of_streams_of_requests() {
    let server = Probe::start(entry());
    let resume = server.stall();
    let flood: Vec<_> = (0..100).map(|_| connect(&server, 2)).collect();
    for mut stream in &flood {
        stream.write_all(&frame(1, b"hold").repeat(2000)).unwrap();
    }
    let mut phone = connect(&server, 3);
    phone.write_all(&frame(0, b"ping")).unwrap();
    drop(resume);

    let is_phones = |input| matches!(input, Input::Request { bytes, .. } if bytes == "ping");
    assert_eq!(server.seen.iter().position(is_phones), Some(100));
    server.until(|traffic| traffic.requests == 200_001);
}

#[test]
fn metrics_are_served_on_loopback_only() {
    let server = Probe::start(Options { metrics: any_port(), ..entry() });
    assert_served(connect(&server, 1));
    let mut stream = TcpStream::connect(server.node.listening.metrics.unwrap()).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
    let page = String::from_utf8(rest(stream)).unwrap();
    assert!(page.contains("lanternwire_entry_packets_total 1\n"), "{page}");
    assert!(page.contains("lanternwire_standing{standing=\"suspended\"} 1\n"), "{page}");
    assert!(page.contains("lanternwire_driver_public_bytes_sent_total 25\n"), "{page}");

    let open = Options { metrics: Some(([0, 0, 0, 0], 0).into()), ..options() };
    let disk = lanternwire_store::MemoryDisk::default();
    let refused = lanternwire_node::Node::<crate::Echo>::open(open, disk, |_| Err("unreached"));
    assert!(matches!(refused, Err(lanternwire_node::Error::Metrics(_))));
}
