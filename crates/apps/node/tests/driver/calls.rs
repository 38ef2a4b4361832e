//! Calls on lines that are slow or narrow, and from a node that is offline.

use std::net::{TcpListener, TcpStream};

use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::Connection::Own;
use lanternwire_machine::{Action, CallId, Duration, Input, Rng};
use lanternwire_node::{Options, ask, raise_descriptor_limit};
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Params, codec};
use rand::SeedableRng;
use socket2::{Domain, SockRef, Socket, Type};

use crate::{Probe, address, any_port, gateway, options, site, splice};

#[test]
fn a_machine_hears_of_a_long_response_while_it_comes() {
    let server = Probe::start(gateway());
    let (phone, line) = (Probe::start(options()), TcpListener::bind(any_port().unwrap()).unwrap());
    phone.call(7, &site(address(line.local_addr().ok())), Own, "hold");
    splice(
        line.accept().unwrap().0,
        server.node.listening.public.unwrap(),
        Duration::from_millis(5),
    );
    let Input::Request { request, .. } = server.next() else { panic!("no request") };
    server.act(Action::Respond { request, bytes: vec![1; 400 << 10].into(), last: true });
    assert!(matches!(phone.next(), Input::Reply { .. }));
    let heard = phone.node.with(|echo, _| echo.arriving.clone()).unwrap();
    assert!(heard.len() > 4 && heard.is_sorted(), "{heard:?}");
    assert!(heard.iter().all(|(call, _)| *call == CallId(7)));
}

#[test]
fn a_phone_s_server_sends_it_no_packet_over_1280_bytes() {
    let server = TcpListener::bind(any_port().unwrap()).unwrap();
    let phone = Probe::start(Options { small_segments: true, ..options() });
    let to = address(server.local_addr().ok());
    phone.call(1, &site(to), Own, "hello");
    let headers = 60;
    assert!(SockRef::from(&server.accept().unwrap().0).tcp_mss().unwrap() + headers <= 1280);
}

#[test]
fn a_host_takes_a_probe_though_its_server_stands_still_and_none_that_it_refuses() {
    let paused = TcpListener::bind(any_port().unwrap()).unwrap();
    let closed = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    closed.bind(&any_port().unwrap().into()).unwrap();
    let witness = Probe::start(options());
    let ask = |call, to| {
        witness.act(Action::Probe { call, to });
        witness.next()
    };
    let heard = ask(CallId(1), address(paused.local_addr().ok()));
    assert!(matches!(heard, Input::Reply { bytes, .. } if bytes.is_empty()));
    assert!(matches!(witness.next(), Input::Ended { call: CallId(1) }));
    let heard = ask(CallId(2), address(closed.local_addr().unwrap().as_socket()));
    assert!(matches!(heard, Input::Ended { call: CallId(2) }));
}

#[test]
fn an_offline_node_connects_nowhere() {
    let server = TcpListener::bind(any_port().unwrap()).unwrap();
    let phone = Probe::start(Options { offline: true, ..options() });
    let to = address(server.local_addr().ok());
    phone.call(1, &site(to), Own, "hello");
    assert!(matches!(phone.next(), Input::Ended { .. }));
    server.set_nonblocking(true).unwrap();
    assert!(server.accept().is_err());
}

#[test]
fn a_command_waits_for_a_long_response_past_its_time_limit_while_that_keeps_coming() {
    let spec = Spec::named(Params::default(), 1, 0, 1);
    let network = Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap().network;
    let server = Probe::start(Options { network: network.id(), ..gateway() });
    let document = Response::Document(vec![7; 64_000].into());
    let bytes = codec::encode(&document);
    server.node.with(|echo, _| echo.answer = Some(bytes)).unwrap();
    let line = TcpListener::bind(any_port().unwrap()).unwrap();
    let to = site(address(line.local_addr().ok()));
    std::thread::scope(|scope| {
        let asked = scope.spawn(|| ask(&network, &to, &Request::Keys, Duration::from_secs(2)));
        let far = server.node.listening.public.unwrap();
        splice(line.accept().unwrap().0, far, Duration::from_millis(100));
        assert_eq!(asked.join().unwrap().unwrap(), document);
    });
}

#[test]
fn a_server_can_send_no_more_than_a_request_could_earn_in_one_response_or_many() {
    for (count, len) in [(1, 8 << 20), (8, 1 << 20)] {
        let server = Probe::start(gateway());
        let (phone, to) = (Probe::start(options()), address(server.node.listening.public));
        server.node.with(|echo, _| echo.holds = true).unwrap();
        phone.call(7, &site(to), Own, "?");
        let Input::Request { request, .. } = server.next() else { panic!("no request") };
        for left in (0..count).rev() {
            server.act(Action::Respond { request, bytes: vec![1; len].into(), last: left == 0 });
        }
        assert!(matches!(phone.next(), Input::Ended { .. }), "{count} of {len}");
    }
}

#[test]
fn one_response_may_take_nearly_all_that_its_request_earns() {
    let server = Probe::start(gateway());
    let (phone, to) = (Probe::start(options()), address(server.node.listening.public));
    server.node.with(|echo, _| echo.answer = Some(vec![1; 500 << 10].into())).unwrap();
    phone.call(7, &site(to), Own, "?");
    assert!(matches!(phone.next(), Input::Reply { .. }));
}

#[test]
fn what_a_machine_has_drawn_cannot_be_drawn_again_from_its_generator() {
    let node = Probe::start(options());
    let seed = || node.node.with(|_, io| io.rng.get_seed()).unwrap();
    let first = seed();
    node.until(|_| seed() != first);
}

#[test]
fn a_servers_calls_and_callers_leave_it_descriptors_for_its_links_and_files() {
    const LIMIT: u64 = 400;
    if raise_descriptor_limit().unwrap() != LIMIT {
        // The limit is the whole process's, so the test runs again in one of its own.
        let mut again = std::process::Command::new("prlimit");
        again.arg(format!("--nofile={LIMIT}")).arg(std::env::current_exe().unwrap());
        let status = again.arg(std::thread::current().name().unwrap()).status();
        return assert!(status.unwrap().success());
    }
    let server = Probe::start(Options { public: any_port(), ..crate::links::server(1) });
    let port = server.node.listening.public.unwrap();
    let _callers = Vec::from_iter((0..100).map(|_| TcpStream::connect(port).unwrap()));
    server.until(|traffic| traffic.open_connections == 100);
    let silent = TcpListener::bind(any_port().unwrap()).unwrap();
    for call in 0..LIMIT {
        server.call(call, &site(address(silent.local_addr().ok())), Own, "?");
    }
    server.until(|traffic| traffic.connections_shed >= 50);
    let files = (0..16).map(|_| std::fs::File::open("/dev/null"));
    Result::<Vec<_>, _>::from_iter(files).unwrap();
}
