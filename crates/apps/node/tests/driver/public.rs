//! The public port when it is short of room, and when it closes.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use lanternwire_machine::Connection::{Own, Shared};
use lanternwire_machine::{Action, Connection, Input, Session};
use lanternwire_node::Options;
use socket2::{Domain, Socket, Type};

use crate::{PATIENCE, Probe, any_port, gateway, options, phone_at};

const ONE: Connection = Shared(Session(1));

/// Connects from 127.0.0.`host`.
pub fn connect(server: &Probe, host: u8) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into()).unwrap();
    socket.connect(&server.node.listening.public.unwrap().into()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.into()
}

/// It holds this many connections, and twice as many requests.
fn small(connections: usize) -> Probe {
    let mut small = gateway();
    small.limits.connections = connections;
    Probe::start(small)
}

#[test]
fn a_flood_of_connections_from_one_address_costs_only_that_address_any() {
    let server = small(64);
    let early = Vec::from_iter((10..30).map(phone_at));
    early.iter().for_each(|phone| phone.assert_served(&server.site(), ONE));
    let sent = || early.iter().map(|it| it.node.traffic().unwrap().public_bytes_sent).sum::<u64>();
    let with_handshakes = sent();
    let _flood = Vec::from_iter((0..400).map(|_| connect(&server, 2)));
    server.until(|traffic| traffic.connections_shed >= 420 - 64);
    phone_at(3).assert_served(&server.site(), Own);
    early.iter().for_each(|phone| phone.assert_served(&server.site(), ONE));
    assert!(sent() < with_handshakes * 5 / 4, "some had to connect again");
}

/// The hello and the end of its connection arrive together, as they do at a gateway that is behind.
#[cfg(target_os = "linux")]
#[test]
fn a_hello_is_not_answered_once_its_caller_has_gone() {
    let server = Probe::start(gateway());
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let config = rustls::ClientConfig::builder_with_provider(provider);
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config =
        config.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
    let caller = rustls::ClientConnection::new(config.into(), "localhost".try_into().unwrap());
    let mut hello = Vec::new();
    caller.unwrap().write_tls(&mut hello).unwrap();
    let is_answered = |has_gone: bool| {
        let mut stream = connect(&server, 2);
        socket2::SockRef::from(&stream).set_tcp_cork(has_gone).unwrap();
        stream.write_all(&hello).unwrap();
        has_gone.then(|| stream.shutdown(std::net::Shutdown::Write).unwrap());
        matches!(stream.read(&mut [0]), Ok(1))
    };
    assert_eq!([false, true].map(is_answered), [true, false]);
}

#[test]
fn one_address_may_hold_most_of_a_port_that_nobody_else_wants() {
    let (server, carrier) = (small(64), phone_at(2));
    (0..60).for_each(|n| carrier.assert_served(&server.site(), Shared(Session(n))));
    server.until(|traffic| (traffic.open_connections, traffic.connections_shed) == (60, 0));
}

#[test]
fn a_flood_of_requests_crowds_the_port_only_to_its_own_address_even_if_it_hangs_up() {
    let (server, early, flooder) = (small(32), phone_at(3), phone_at(2));
    early.call(1, &server.site(), ONE, "hold");
    let request = server.next_request();
    for _ in 0..58 {
        flooder.call(1, &server.site(), Own, "hold");
        server.next();
    }
    let is_crowded = |host| {
        phone_at(host).assert_served(&server.site(), Own);
        matches!(server.next(), Input::Request { crowded: true, .. })
    };
    assert_eq!([4, 2, 4].map(is_crowded), [false, true, false]);
    (2..400).for_each(|n| flooder.call(n, &server.site(), ONE, "hold"));
    server.until(|traffic| traffic.connections_shed >= 400 - 64);
    phone_at(4).assert_served(&server.site(), Own);
    server.act(Action::Respond { request, bytes: "answer".into(), last: true });
    assert_eq!(early.replies(), ["answer"]);
}

#[test]
fn addresses_take_turns_at_a_machine_that_has_fallen_behind() {
    let server = Probe::start(gateway());
    let (flooder, late) = (phone_at(2), phone_at(3));
    let resume = server.stall();
    let send = |phone: &Probe, count: u64| {
        (0..count).for_each(|n| phone.call(n, &server.site(), ONE, "hold"));
        phone.until(|traffic| traffic.public_bytes_sent > 1500 + 120 * count);
        std::thread::sleep(PATIENCE / 100);
    };
    send(&flooder, 500);
    send(&late, 1);
    drop(resume);
    let origin =
        |_| if let Input::Request { origin, .. } = server.next() { origin } else { panic!() };
    let [first, second] = [(); 2].map(origin);
    assert_ne!(first, second);
}

#[test]
fn a_machine_that_has_fallen_far_behind_is_rid_of_its_backlog_at_once() {
    let (server, phone) = (Probe::start(gateway()), phone_at(2));
    let resume = server.stall();
    (0..1000).for_each(|n| phone.call(n, &server.site(), ONE, "hold"));
    phone.until(|traffic| traffic.public_bytes_sent > 120 * 1000);
    std::thread::sleep(PATIENCE / 30);
    drop(resume);
    (0..500).for_each(|_| assert!(matches!(phone.next(), Input::Ended { .. })));
    server.until(|traffic| (256..=500).contains(&traffic.requests));
}

#[test]
fn a_port_whose_connections_are_all_in_use_says_so_and_keeps_them() {
    let (server, phones) = (small(16), Vec::from_iter((10..26).map(phone_at)));
    let held = Vec::from_iter(phones.iter().map(|phone| {
        // The port counts its connections only so often.
        std::thread::sleep(PATIENCE / 1000);
        phone.call(1, &server.site(), ONE, "hold");
        let Input::Request { request, scarce, .. } = server.next() else { panic!("no request") };
        (request, scarce)
    }));
    assert_eq!(held.iter().position(|(_, scarce)| *scarce), Some(8));
    assert!(connect(&server, 2).read(&mut [0]).is_err());
    for (phone, (request, _)) in phones.iter().zip(held) {
        server.act(Action::Respond { request, bytes: "answer".into(), last: true });
        assert_eq!(phone.replies(), ["answer"]);
    }
}

#[test]
fn a_long_response_keeps_to_the_bandwidth_cap() {
    let server = Probe::start(Options { bandwidth: Some(200_000), ..gateway() });
    server.node.with(|echo, _| echo.answer = Some(vec![1; 500_000].into())).unwrap();
    let (phone, began) = (phone_at(2), std::time::Instant::now());
    phone.call(1, &server.site(), Own, "?");
    assert_eq!(phone.replies().len(), 1);
    assert!(began.elapsed().as_secs_f64() > 1.5);
}

#[test]
fn a_closing_port_takes_no_new_caller_and_answers_those_that_it_has() {
    let (server, phone, idle) = (Probe::start(gateway()), phone_at(2), phone_at(3));
    idle.assert_served(&server.site(), ONE);
    server.next();
    phone.call(1, &server.site(), ONE, "hold");
    let (request, handle) = (server.next_request(), server.node.handle());
    let draining = std::thread::spawn(move || handle.drain_public(PATIENCE).unwrap());
    server.until(|traffic| traffic.open_connections == 1);
    assert!(TcpStream::connect(server.node.listening.public.unwrap()).is_err());
    assert!(!draining.is_finished());
    server.act(Action::Respond { request, bytes: "answer".into(), last: true });
    draining.join().unwrap();
    drop(server);
    assert_eq!(phone.replies(), ["answer"]);
}

/// Linux notes an address in `tcp_metrics` only when a connection with it ends in the orderly way.
#[cfg(target_os = "linux")]
#[test]
fn the_kernel_keeps_no_caller_s_address_however_its_connection_ends() {
    let mut impatient = gateway();
    impatient.limits.kept_for = PATIENCE / 100;
    let server = Probe::start(impatient);
    let from = std::net::Ipv4Addr::from_bits(0x7f80_0000 | rand::random_range(256..1 << 22));
    let phone = Probe::start(Options { spread_sources: Some((from, 1)), ..options() });
    [Own, ONE].into_iter().for_each(|how| phone.assert_served(&server.site(), how));
    server.node.with(|echo, _| echo.answer = Some("present".into())).unwrap();
    let url = format!("https://{}/v1/{:016}/present", server.site().address, 0);
    let mut curl = std::process::Command::new("curl");
    curl.args([
        "-sk",
        "--noproxy",
        "*",
        "--http1.0",
        "--no-alpn",
        "--interface",
        &from.to_string(),
        &url,
    ]);
    assert!(curl.output().unwrap().stdout.ends_with(b"present"));
    server.until(|traffic| traffic.open_connections == 0);
    drop(server);
    let kept = std::process::Command::new("ip").args(["tcp_metrics", "show"]).output().unwrap();
    let kept = String::from_utf8(kept.stdout).unwrap();
    assert!(!kept.lines().any(|line| line.starts_with(&format!("{from} "))), "{kept}");
    // Where `tcp_metrics` is switched off, this still shows that no end was orderly.
    let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let far = format!("{:08X}:", u32::from_le_bytes(from.octets()));
    let is_its = |line: &str| line.split_whitespace().nth(2).is_some_and(|it| it.starts_with(&far));
    assert!(!sockets.lines().any(is_its));
}

#[test]
fn metrics_are_served_on_loopback_only() {
    let server = Probe::start(Options { metrics: any_port(), ..gateway() });
    Probe::start(options()).assert_served(&server.site(), Own);
    server.until(|traffic| traffic.open_connections == 0);
    let sent = server.node.traffic().unwrap().public_bytes_sent;
    let mut stream = TcpStream::connect(server.node.listening.metrics.unwrap()).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
    let mut page = String::new();
    stream.read_to_string(&mut page).unwrap();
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
