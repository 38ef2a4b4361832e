//! Calls to a name with several addresses.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Mutex;

use lanternwire_machine::Connection::Own;
use lanternwire_machine::{Action, Address, CallId, Duration, Input, Peer};
use lanternwire_node::Options;
use socket2::{Domain, Socket, Type};

use crate::links::{id, server};
use crate::{PATIENCE, Probe, any_port, gateway, options, site};

/// A caller for which a name is its addresses, with `_` between and `-` for each colon.
fn phone() -> Probe {
    let resolver = |name: &Address| {
        let read = |one: &str| {
            let (ip, port) = one.rsplit_once("-p")?;
            Some(SocketAddr::new(ip[1..].replace('-', ":").parse().ok()?, port.parse().ok()?))
        };
        Ok(name.host.split('_').filter_map(read).collect())
    };
    Probe::start(Options { resolver, ..options() })
}

fn call(phone: &Probe, id: u64, addresses: [SocketAddr; 2]) {
    let written = addresses.map(|one| format!("a{}-p{}", one.ip(), one.port()).replace(':', "-"));
    let to = Address { host: written.join("_"), port: 1 };
    phone.call(id, &site(to), Own, "hello");
}

fn entry(public: Option<SocketAddr>) -> (Probe, SocketAddr) {
    let entry = Probe::start(Options { public, ..gateway() });
    let address = entry.node.listening.public.unwrap();
    (entry, address)
}

#[track_caller]
fn assert_answered(phone: &Probe) {
    let input = phone.next();
    assert!(matches!(input, Input::Reply { .. }), "{input:?}");
}

/// A port that is held and not listened on, so that it refuses.
pub fn bound() -> (Socket, SocketAddr) {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&any_port().unwrap().into()).unwrap();
    let address = socket.local_addr().unwrap().as_socket().unwrap();
    (socket, address)
}

#[test]
fn one_call_gets_past_a_first_address_that_is_silent() {
    // With its backlog full, a listener drops handshakes as a firewall does.
    let (socket, silent) = bound();
    socket.listen(0).unwrap();
    let connect = || TcpStream::connect_timeout(&silent, Duration::from_millis(200)).ok();
    let _backlog: Vec<_> = std::iter::from_fn(connect).take(200).collect();
    let ((_entry, sound), phone) = (entry(any_port()), phone());
    call(&phone, 1, [silent, sound]);
    assert_answered(&phone);
}

#[test]
fn one_call_gets_past_a_first_address_that_refuses() {
    let ((_held, refusing), (_entry, sound), phone) = (bound(), entry(any_port()), phone());
    call(&phone, 1, [refusing, sound]);
    assert_answered(&phone);
    let phone = self::phone();
    call(&phone, 1, [refusing, refusing]);
    assert!(matches!(phone.next(), Input::Ended { .. }));
}

#[test]
fn an_address_that_connects_and_says_nothing_is_left_once_calls_give_up() {
    let mute = TcpListener::bind(any_port().unwrap()).unwrap();
    let ((_entry, sound), phone) = (entry(any_port()), phone());
    let addresses = [mute.local_addr().unwrap(), sound];
    for id in 1..=2 {
        let before = phone.node.traffic().unwrap().public_bytes_sent;
        call(&phone, id, addresses);
        phone.until(|traffic| traffic.public_bytes_sent > before);
    }
    (1..=2).for_each(|id| phone.act(Action::HangUp(CallId(id))));
    call(&phone, 3, addresses);
    assert_answered(&phone);
}

#[test]
fn the_resolver_s_first_address_is_called_whatever_its_family() {
    for first in 0..2 {
        let mut entries = [entry("[::1]:0".parse().ok()), entry(any_port())];
        entries.rotate_left(first);
        let phone = phone();
        call(&phone, 1, [entries[0].1, entries[1].1]);
        assert_answered(&phone);
        assert_eq!(entries.map(|(entry, _)| entry.node.traffic().unwrap().requests), [1, 0]);
    }
}

#[test]
fn a_name_that_a_sign_in_page_answered_is_looked_up_again_after_it_fails() {
    static ANSWER: Mutex<Vec<SocketAddr>> = Mutex::new(Vec::new());
    let ((_held, portal), (_entry, sound)) = (bound(), entry(any_port()));
    let resolver = |_: &Address| Ok(ANSWER.lock().unwrap().clone());
    let (phone, began) =
        (Probe::start(Options { resolver, ..options() }), std::time::Instant::now());
    let is_answered = || {
        let to: Address = "gate.invalid:1".parse().unwrap();
        phone.call(1, &site(to), Own, "hello");
        matches!(phone.next(), Input::Reply { .. })
    };
    *ANSWER.lock().unwrap() = vec![portal];
    assert!(!is_answered());
    *ANSWER.lock().unwrap() = vec![sound];
    while !is_answered() {
        assert!(began.elapsed() < PATIENCE, "the sign-in page's address is still in use");
        std::thread::sleep(Duration::from_millis(200));
    }
    assert!(phone.node.reach().unwrap().regained.is_some());
}

#[test]
fn a_server_that_has_moved_under_its_name_is_looked_up_again_when_its_old_address_refuses() {
    static ANSWER: Mutex<Vec<SocketAddr>> = Mutex::new(Vec::new());
    let ((_held, old), moved) = (bound(), Probe::start(server(2)));
    *ANSWER.lock().unwrap() = vec![moved.node.listening.peers.unwrap(), old];
    let resolver = |_: &Address| Ok(Vec::from_iter(ANSWER.lock().unwrap().pop()));
    let (peer, began) =
        (Probe::start(Options { resolver, ..server(1) }), std::time::Instant::now());
    moved.admit(1, None);
    peer.act(Action::Admit(vec![Peer { id: id(2), address: "relay.invalid:1".parse().ok() }]));
    while moved.seen.recv_timeout(Duration::from_millis(200)).is_err() {
        assert!(began.elapsed() < PATIENCE, "the old address is still in use");
        peer.send(2, "hello");
    }
    peer.send(2, "hello");
    assert_eq!(moved.message(1), "hello");
}

#[test]
fn a_link_gets_past_a_first_address_that_is_silent_before_its_message_is_too_old() {
    static ANSWER: Mutex<Vec<SocketAddr>> = Mutex::new(Vec::new());
    let (socket, silent) = bound();
    socket.listen(0).unwrap();
    let connect = || TcpStream::connect_timeout(&silent, Duration::from_millis(200)).ok();
    let _backlog: Vec<_> = std::iter::from_fn(connect).take(200).collect();
    let far = Probe::start(server(2));
    far.admit(1, None);
    *ANSWER.lock().unwrap() = vec![silent, far.node.listening.peers.unwrap()];
    let resolver = |_: &Address| Ok(ANSWER.lock().unwrap().clone());
    let near = Probe::start(Options { resolver, round: Duration::from_secs(6), ..server(1) });
    near.act(Action::Admit(vec![Peer { id: id(2), address: "relay.invalid:1".parse().ok() }]));
    near.send(2, "hello");
    assert_eq!(far.message(1), "hello");
}
