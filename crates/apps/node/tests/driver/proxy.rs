//! Calls through a proxy that expects exact bytes, and says its own one at a time.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use lanternwire_machine::Connection::{Own, Shared};
use lanternwire_machine::{Address, Duration, Input, Session, Site};
use lanternwire_node::{Failure, Options};

use crate::{PATIENCE, Probe, address, any_port, gateway, options, site, splice};

/// What the proxy must hear, and what it then says.
type Script<'a> = &'a [(&'a [u8], &'a [u8])];

const OFFER: &[u8] = b"\x05\x02\x00\x02";
const NAMED: &[u8] = b"\x05\x01\x00\x03\x0cgate.invalid\x01\xbb";
const GRANTED: &[u8] = b"\x05\x00\x00\x01\0\0\0\0\0\0";
const CONNECT: &[u8] = b"CONNECT gate.invalid:443 HTTP/1.1\r\nHost: gate.invalid:443\r\n\r\n";

/// A phone whose resolver knows the proxy alone, and that has made one call.
fn phone(url: &str, to: Address) -> Probe {
    let resolver = |name: &Address| {
        assert_eq!(name.host, "proxy.invalid");
        Ok(vec![([127, 0, 0, 1], name.port).into()])
    };
    let phone = Probe::start(Options { proxy: Some(url.parse().unwrap()), resolver, ..options() });
    phone.call(1, &site(to), Own, "ping");
    phone
}

/// Gives the phone, and its connection once the script has been played.
fn play(scheme_and_login: &str, to: &str, script: Script) -> (Probe, TcpStream) {
    let proxy = TcpListener::bind(any_port().unwrap()).unwrap();
    let url = format!("{scheme_and_login}proxy.invalid:{}", proxy.local_addr().unwrap().port());
    let phone = phone(&url, to.parse().unwrap());
    let mut stream = proxy.accept().unwrap().0;
    stream.set_read_timeout(Some(PATIENCE)).and_then(|()| stream.set_nodelay(true)).unwrap();
    for (expected, reply) in script {
        let mut heard = vec![0; expected.len()];
        stream.read_exact(&mut heard).unwrap();
        assert_eq!(heard.escape_ascii().to_string(), expected.escape_ascii().to_string());
        for byte in reply.chunks(1) {
            stream.write_all(byte).ok();
            std::thread::sleep(Duration::from_micros(300));
        }
    }
    (phone, stream)
}

#[track_caller]
fn assert_failed(phone: &Probe, failure: Failure) {
    assert!(matches!(phone.next(), Input::Ended { .. }));
    assert_eq!(phone.node.reach().unwrap().commonest_failure(), Some((failure, 1)));
    assert_eq!(phone.node.traffic().unwrap().public_bytes_sent, 0);
}

#[test]
fn a_call_goes_through_either_kind_of_proxy_which_looks_up_the_name() {
    let ipv6 = [&b"\x05\x01\x00\x04"[..], &[0; 15], b"\x01\x00\x07"].concat();
    let basic = b"CONNECT [::1]:7 HTTP/1.1\r\nHost: [::1]:7\r\nProxy-Authorization: Basic YW5uOnBAcw==\r\n\r\n";
    let (open, login) = ((OFFER, &b"\x05\x00"[..]), &b"\x01\x03ann\x03p@s"[..]);
    let cases: [(_, _, Script); _] = [
        ("socks5://", "gate.invalid:443", &[open, (NAMED, GRANTED)]),
        ("socks5h://", "[::1]:7", &[open, (&ipv6, b"\x05\x00\x00\x03\x02me\0\0")]),
        (
            "socks5h://ann:p%40s@",
            "127.0.0.1:7",
            &[
                (b"\x05\x02\x00\x02", b"\x05\x02"),
                (login, b"\x01\x00"),
                (b"\x05\x01\x00\x01\x7f\0\0\x01\x00\x07", GRANTED),
            ],
        ),
        ("http://", "gate.invalid:443", &[(CONNECT, b"HTTP/1.0 200 OK\r\nVia: me\r\n\r\n")]),
        (
            "http://",
            "gate.invalid:443",
            &[(CONNECT, b"HTTP/1.1 100 \r\n\r\nHTTP/1.1 204 \r\n\r\n")],
        ),
        ("ann:p%40s@", "[::1]:7", &[(basic, b"HTTP/1.1 200 Connection established\r\n\r\n")]),
    ];
    let server = Probe::start(gateway());
    for (scheme_and_login, to, script) in cases {
        let (phone, near) = play(scheme_and_login, to, script);
        splice(near, server.node.listening.public.unwrap(), Duration::ZERO);
        assert_eq!(phone.replies(), ["first", "ping"]);
    }
}

#[test]
fn a_proxy_that_does_not_connect_is_given_none_of_the_call_and_the_cause_is_kept() {
    let (offer, open) = (OFFER, &b"\x05\x00"[..]);
    let cases: [(_, Script, _); _] = [
        ("socks5://", &[(offer, b"\x05\xff")], Failure::ProxyLogin),
        (
            "socks5://a:b@",
            &[(b"\x05\x02\x00\x02", b"\x05\x02"), (b"\x01\x01a\x01b", b"\x01\x01")],
            Failure::ProxyLogin,
        ),
        ("socks5://", &[(offer, open), (NAMED, b"\x05\x02\x00\x01")], Failure::NoTunnel),
        ("socks5://", &[(offer, b"HTTP/1.1 400 Bad Request\r\n")], Failure::NoProxy),
        ("socks5://", &[(offer, b"")], Failure::NoProxy),
        ("http://", &[(CONNECT, b"HTTP/1.1 407 Who?\r\n\r\n")], Failure::ProxyLogin),
        ("http://", &[(CONNECT, b"HTTP/1.0 401 Unauthorized\r\n\r\n")], Failure::ProxyLogin),
        ("http://", &[(CONNECT, b"HTTP/1.1 403 Forbidden\r\n\r\n")], Failure::NoTunnel),
        ("http://", &[(CONNECT, b"HTTP/1.1 100 \r\n\r\nHTTP/1.1 403 \r\n")], Failure::NoTunnel),
        ("http://", &[(CONNECT, b"HTTP/1.0 501 Tor is not an HTTP Proxy")], Failure::ProxyIsSocks),
        ("http://", &[(CONNECT, b"HTTP/1.0 501 Not Implemented\r\n\r\n")], Failure::NoTunnel),
        ("http://", &[(CONNECT, b"\x05\xff")], Failure::NoProxy),
    ];
    for (scheme_and_login, script, failure) in cases {
        let (phone, _) = play(scheme_and_login, "gate.invalid:443", script);
        assert_failed(&phone, failure);
    }
}

#[test]
fn a_proxy_that_never_ends_its_reply_is_left() {
    let (phone, mut near) = play("http://", "gate.invalid:443", &[(CONNECT, b"HTTP/1.1 200 ")]);
    near.write_all(&[b'K'; 17 << 10]).ok();
    assert_failed(&phone, Failure::NoProxy);
}

#[test]
fn a_phone_whose_proxy_is_down_does_not_go_direct() {
    let server = TcpListener::bind(any_port().unwrap()).unwrap();
    let (_held, down) = crate::names::bound();
    let phone = phone(&format!("socks5h://{down}"), address(server.local_addr().ok()));
    assert_failed(&phone, Failure::NoProxy);
    server.set_nonblocking(true).unwrap();
    assert!(server.accept().is_err());
}

#[test]
fn a_server_s_name_can_add_nothing_to_a_request() {
    let proxy = TcpListener::bind(any_port().unwrap()).unwrap();
    let to = Address { host: "gate.invalid HTTP/1.1\r\nX: y".into(), port: 1 };
    assert_failed(&phone(&proxy.local_addr().unwrap().to_string(), to), Failure::NoProxy);
}

#[test]
fn each_session_gives_tor_a_login_of_its_own_and_keeps_it() {
    let proxy = TcpListener::bind(any_port().unwrap()).unwrap();
    let heard = |is_socks: bool| {
        let (mut near, mut heard) = (proxy.accept().unwrap().0, [0; 512]);
        if is_socks {
            near.read_exact(&mut [0; OFFER.len()]).and(near.write_all(b"\x05\x02")).unwrap();
        }
        let len = near.read(&mut heard).unwrap();
        (heard[..len].to_vec(), near)
    };
    for (scheme, is_socks) in [("socks5h", true), ("http", false)] {
        let url = format!("{scheme}://{}", proxy.local_addr().unwrap());
        let to: Address = "gate.invalid:443".parse().unwrap();
        let (one, own) = (phone(&url, to.clone()), heard(is_socks));
        // Two sites at one address need two connections.
        let [first, same, other] = [(1, "/a"), (1, "/b"), (2, "/a")].map(|(session, path)| {
            let to = Site { path: path.into(), ..site(to.clone()) };
            one.call(rand::random(), &to, Shared(Session(session)), "ping");
            heard(is_socks)
        });
        assert!(first.0 == same.0 && first.0 != other.0 && first.0 != own.0);
    }
}
