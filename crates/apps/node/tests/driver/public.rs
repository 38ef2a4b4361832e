use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use lanternwire_crypto::{Digest, Identity};
use lanternwire_machine::{Action, Bytes, CallId, Duration, Input, RequestId, Rng};
use lanternwire_node::{Failure, Options};
use lanternwire_transport::channel::Caller;
use rand::SeedableRng;
use socket2::{Domain, Socket, Type};

use crate::{PATIENCE, Probe, address, any_port, options};

pub fn door() -> Identity {
    Identity::from_seed([1; 32])
}

pub fn entry() -> Options {
    Options { public: any_port(), identity: Some(door()), ..options() }
}

/// A call's first flight, and what reads its responses.
fn flight(request: &[u8]) -> (Vec<u8>, Caller) {
    let request = Bytes::copy_from_slice(request);
    let mut caller = Caller::new(options().network, request, &mut Rng::from_os_rng());
    let mut bytes = Vec::new();
    while !caller.writer.is_empty() {
        caller.writer.write(|part| bytes.write(part)).unwrap();
    }
    (bytes, caller)
}

pub fn send(mut stream: TcpStream, request: &[u8]) -> (TcpStream, Caller) {
    let (bytes, caller) = flight(request);
    stream.write_all(&bytes).ok();
    (stream, caller)
}

/// Connects from 127.0.0.`host`.
pub fn connect(server: &Probe, host: u8) -> TcpStream {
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

/// Returns how many bytes the echo took.
#[track_caller]
fn assert_echoed((stream, mut caller): (TcpStream, Caller), request: &[u8]) -> u64 {
    let bytes = rest(stream);
    let mut input = &bytes[..];
    let replies = std::iter::from_fn(|| caller.next(&mut input, 1 << 20).unwrap());
    let replies: Vec<_> = replies.map(|reply| (reply.bytes.to_vec(), reply.last)).collect();
    assert_eq!(replies, [(b"first".to_vec(), false), (request.to_vec(), true)]);
    bytes.len() as u64
}

#[track_caller]
pub fn assert_served(stream: TcpStream) -> u64 {
    assert_echoed(send(stream, b"ping"), b"ping")
}

pub fn next_request(server: &Probe) -> (RequestId, bool) {
    let Input::Request { request, sealed, .. } = server.next() else { panic!("one was sent") };
    (request, sealed)
}

#[test]
fn a_request_sent_a_byte_at_a_time_gets_its_responses_and_then_the_close() {
    let server = Probe::start(entry());
    let (mut stream, (bytes, caller)) = (connect(&server, 1), flight(b"hi"));
    stream.set_nodelay(true).unwrap();
    for byte in bytes {
        stream.write_all(&[byte]).unwrap();
        std::thread::sleep(Duration::from_millis(2));
    }
    assert_echoed((stream, caller), b"hi");
}

#[test]
fn calls_get_their_own_replies() {
    for (sources, origins) in [(0, 1), (4, 4)] {
        let spread_sources = Some(([127, 1, 0, 0].into(), sources));
        let server = Probe::start(entry());
        let caller = Probe::start(Options { spread_sources, ..options() });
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
        server.until(|traffic| traffic.open_connections == 0);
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

/// Makes a call, and has the server invite another request on it.
pub fn invite(call: CallId, caller: &Probe, server: &Probe) {
    let to = address(server.node.listening.public);
    caller.act(Action::Call { call, to, bytes: "hold".into() });
    let (request, false) = next_request(server) else { panic!("a first request has no seal") };
    server.act(Action::Invite { request, bytes: "welcome".into() });
    assert!(matches!(caller.next(), Input::Reply { bytes, .. } if bytes == "welcome"));
}

#[test]
fn invited_callers_make_a_sealed_request_on_the_same_connection_however_late() {
    let (server, caller) = (Probe::start(entry()), Probe::start(options()));
    let calls = || (0..40).map(CallId);
    calls().for_each(|call| invite(call, &caller, &server));
    let go_on =
        |call: CallId| Action::GoOn { call, server: door().id(), bytes: vec![call.0 as u8].into() };
    caller.node.with(move |_, io| io.actions.extend(calls().map(go_on))).unwrap();
    calls().for_each(|_| assert!(next_request(&server).1));
    let mut echoed = BTreeSet::new();
    for _ in 0..3 * 40 {
        if let Input::Reply { call, bytes } = caller.next()
            && bytes == vec![call.0 as u8]
        {
            echoed.insert(call);
        }
    }
    assert_eq!(echoed, calls().collect());
}

#[test]
fn nothing_more_is_sent_to_another_server_than_was_meant_or_without_an_invitation() {
    let (server, caller) = (Probe::start(entry()), Probe::start(options()));
    invite(CallId(1), &caller, &server);
    let to = address(server.node.listening.public);
    caller.act(Action::Call { call: CallId(2), to, bytes: "hold".into() });
    next_request(&server);
    let sent = caller.node.traffic().unwrap().public_bytes_sent;
    for (call, meant) in [(CallId(1), Identity::from_seed([2; 32])), (CallId(2), door())] {
        caller.act(Action::GoOn { call, server: meant.id(), bytes: "packet".into() });
        assert!(matches!(caller.next(), Input::Ended { call: ended } if ended == call));
    }
    assert_eq!(caller.node.traffic().unwrap().public_bytes_sent, sent);
    assert_eq!(caller.node.reach().unwrap().failures[&Failure::Foreign], 1);
}

#[test]
fn a_server_s_key_gives_way_to_a_new_one_and_still_opens_what_it_had_invited() {
    let server = Probe::start(Options { round: Duration::from_millis(1), ..entry() });
    let shown = || {
        let (mut stream, mut caller) = send(connect(&server, 1), b"hold");
        server.act(Action::Invite { request: next_request(&server).0, bytes: Bytes::new() });
        let mut byte = [0];
        while caller.next(&mut stream.read_exact(&mut byte).map(|()| &byte[..]).unwrap(), 9999)
            == Ok(None)
        {}
        caller.take_invitation().unwrap().card
    };
    let (caller, call) = (Probe::start(options()), CallId(1));
    invite(call, &caller, &server);
    let first = shown();
    let later = std::iter::repeat_with(|| (std::thread::sleep(PATIENCE / 300), shown()).1);
    assert!(later.take(100).any(|card| card != first));
    caller.act(Action::GoOn { call, server: door().id(), bytes: "packet".into() });
    assert!(next_request(&server).1);
}

#[test]
fn a_caller_of_another_network_is_told_nothing() {
    let server = Probe::start(Options { network: Digest([9; 32]), ..entry() });
    assert_eq!(rest(send(connect(&server, 1), b"ping").0), b"");
    server.until(|traffic| (traffic.bad_frames, traffic.requests) == (1, 0));
}

#[test]
fn a_rush_of_more_phones_than_the_port_holds_is_served_without_shedding() {
    let mut small = entry();
    small.limits.connections = 300;
    let server = Probe::start(small);
    let resume = server.stall();
    let phones: Vec<_> = (0..900).map(|_| send(connect(&server, 2), b"ping")).collect();
    drop(resume);
    let received = phones.into_iter().map(|phone| assert_echoed(phone, b"ping")).sum();
    server.until(|traffic| traffic.open_connections == 0);
    let traffic = server.node.traffic().unwrap();
    assert_eq!((traffic.connections_shed, traffic.public_bytes_sent), (0, received));
}

#[test]
fn an_oversize_request_is_cut_off_and_the_largest_is_served() {
    let server = Probe::start(entry());
    let largest = vec![1; options().limits.request];
    assert_eq!(rest(send(connect(&server, 1), &[&largest[..], &[1]].concat()).0), b"");
    assert_echoed(send(connect(&server, 1), &largest), &largest);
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
        stream.write_all(&flight(b"hold").0).ok();
    }
    server.until(|traffic| traffic.connections_shed >= 420 - 64);
    assert_served(connect(&server, 3));
    assert!(server.seen.try_iter().any(|one| matches!(one, Input::Request { crowded: true, .. })));
    early.into_iter().for_each(|one| _ = assert_served(one));
}

#[test]
fn a_port_that_one_address_has_crowded_is_crowded_only_to_that_address() {
    let mut small = entry();
    small.limits.connections = 64;
    let server = Probe::start(small);
    let _flood: Vec<_> = (0..56).map(|_| connect(&server, 2)).collect();
    server.until(|traffic| traffic.open_connections == 56);
    let is_crowded = |host| {
        assert_served(connect(&server, host));
        matches!(server.next(), Input::Request { crowded: true, .. })
    };
    assert_eq!([3, 2, 3].map(is_crowded), [false, true, false]);
}

#[test]
fn one_address_cannot_download_a_capped_servers_ration() {
    let daily = 48 << 20;
    let server = Probe::start(Options { daily_bytes: Some(daily), ..entry() });
    let request = vec![1; 60 << 10];
    let echoes = (0..100).map(|_| rest(send(connect(&server, 2), &request).0).len() as u64);
    assert!((1 << 20..daily / 24).contains(&echoes.sum()));
    assert_served(connect(&server, 3));
}

#[test]
fn a_download_that_takes_the_place_of_an_upload_goes_on_the_tab_too() {
    let server = Probe::start(Options { daily_bytes: Some(48 << 20), ..entry() });
    let caller = Probe::start(options());
    invite(CallId(1), &caller, &server);
    caller.act(Action::GoOn { call: CallId(1), server: door().id(), bytes: "hold".into() });
    let (request, _) = next_request(&server);
    server.act(Action::Respond { request, bytes: vec![1; 2 << 20].into(), last: true });
    assert!(matches!(caller.next(), Input::Reply { .. }));
    assert_eq!(rest(send(connect(&server, 1), b"ping").0), b"");
}

#[test]
fn one_address_may_hold_most_of_a_port_that_nobody_else_wants() {
    let mut small = entry();
    small.limits.connections = 64;
    let server = Probe::start(small);
    let phones: Vec<_> = (0..60).map(|_| connect(&server, 2)).collect();
    server.until(|traffic| traffic.open_connections == 60);
    phones.into_iter().for_each(|one| _ = assert_served(one));
}

#[test]
fn a_long_response_reaches_a_client_that_reads_and_one_that_never_does_is_closed() {
    let mut small = entry();
    small.limits.public_bytes = 32 << 20;
    let server = Probe::start(small);
    let patient = connect(&server, 3);
    let ask_for = |len| {
        let call = send(connect(&server, 2), b"hold");
        let (request, bytes) = (next_request(&server).0, vec![7; len].into());
        server.act(Action::Respond { request, bytes, last: true });
        call
    };
    let (stream, mut caller) = ask_for(20 << 20);
    let reply = caller.next(&mut &rest(stream)[..], usize::MAX).unwrap().unwrap();
    assert!(reply.bytes == vec![7; 20 << 20]);
    let _deaf = ask_for(80 << 20);
    server.until(|traffic| traffic.connections_shed == 1);
    assert_served(patient);
}

#[test]
fn metrics_are_served_on_loopback_only() {
    let server = Probe::start(Options { metrics: any_port(), ..entry() });
    let sent = assert_served(connect(&server, 1));
    let mut stream = TcpStream::connect(server.node.listening.metrics.unwrap()).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
    let page = String::from_utf8(rest(stream)).unwrap();
    assert!(page.contains("lanternwire_entry_packets_total 1\n"), "{page}");
    assert!(page.contains("lanternwire_standing{standing=\"suspended\"} 1\n"), "{page}");
    assert!(
        page.contains(&format!("lanternwire_driver_public_bytes_sent_total {sent}\n")),
        "{page}"
    );

    let open = Options { metrics: Some(([0, 0, 0, 0], 0).into()), ..options() };
    let disk = lanternwire_store::MemoryDisk::default();
    let refused = lanternwire_node::Node::<crate::Echo>::open(open, disk, |_| Err("unreached"));
    assert!(matches!(refused, Err(lanternwire_node::Error::Metrics(_))));
}

/// The most requests that a slow server takes between two polls, late in a rush.
fn most_in_a_turn(mates: Vec<lanternwire_machine::NodeId>) -> u64 {
    let server = Probe::start(entry());
    server.act(Action::Reserve(mates));
    let work = |_: &mut lanternwire_machine::Io| std::thread::sleep(Duration::from_micros(500));
    server.node.with(move |echo, _| echo.then = Box::new(work)).unwrap();
    let resume = server.stall();
    let _callers = Vec::from_iter((0..600).map(|_| send(connect(&server, 1), b"hold")));
    drop(resume);
    server.until(|traffic| traffic.requests == 600);
    let polls = server.node.with(|echo, _| [&echo.polls[..], &[600]].concat()).unwrap();
    polls.windows(2).filter(|two| two[1] > 500).map(|two| two[1] - two[0]).max().unwrap()
}

#[test]
fn a_slow_relay_takes_a_rush_of_callers_a_few_at_a_time_and_a_server_without_batches_does_not() {
    let most = [vec![crate::links::id(2)], Vec::new()].map(most_in_a_turn);
    assert!(most[0] <= 48 && most[1] > 96, "{most:?}");
}
