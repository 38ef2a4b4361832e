//! What a phone says when something other than Lanternwire is at its servers' addresses.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::Rng;
use lanternwire_protocol::{Params, codec};
use lanternwire_source::{Connection, Source};
use rand::SeedableRng;

fn first_trouble(address: SocketAddr) -> Connection {
    let mut spec = Spec::named(Params::default(), 1, 0, 1);
    let witness = &mut spec.authorities[0].witness;
    (witness.peers.host, witness.public_port) = (address.ip().to_string(), address.port());
    let network = Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap().network;
    let (folder, genesis) = (tempfile::tempdir().unwrap(), codec::encode(network.signed()));
    let phone = Source::open(folder.path().display().to_string(), genesis.into()).unwrap();
    let began = Instant::now();
    while phone.status().unwrap().trouble.is_none() {
        assert!(began.elapsed() < Duration::from_secs(60), "it never said anything");
        std::thread::sleep(Duration::from_millis(20));
    }
    phone.status().unwrap().connection
}

fn server(treat: fn(&mut TcpStream)) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let held =
        move || listener.incoming().flatten().map(|mut one| (treat(&mut one), one)).collect();
    std::thread::spawn::<_, Vec<_>>(held);
    address
}

#[test]
fn a_port_that_refuses_is_called_blocked() {
    // A connection's own end holds a port on which nothing listens.
    let caller = TcpStream::connect(server(|_| {})).unwrap();
    assert_eq!(first_trouble(caller.local_addr().unwrap()), Connection::Blocked);
}

#[test]
fn a_web_server_in_the_way_is_called_a_portal() {
    let portal = server(|caller| {
        caller.read_exact(&mut [0]).ok();
        caller.write_all(b"HTTP/1.1 302 Found\r\nLocation: /sign-in\r\n\r\n").ok();
    });
    assert_eq!(first_trouble(portal), Connection::Portal);
}

#[test]
fn a_port_that_opens_and_says_nothing_is_called_silent() {
    assert_eq!(first_trouble(server(|_| {})), Connection::Silent);
}
