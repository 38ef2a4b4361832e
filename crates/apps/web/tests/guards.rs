//! The guards, through a real loopback socket.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, header};
use axum::routing::get;
use lanternwire_web::{Error, Server, Sessions, text};

fn start() -> SocketAddr {
    let server = Server::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = server.address();
    let routes = Router::new().route("/", get(async || text("<b>")).post(async || "changed"));
    std::thread::spawn(move || server.run(routes));
    address
}

fn ask(address: SocketAddr, method: &str, headers: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "{method} / HTTP/1.1\r\n{headers}\r\nConnection: close\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn a_page_is_served_under_its_own_name_only() {
    let address = start();
    let page = ask(address, "GET", &format!("Host: {address}"));
    assert!(page.contains("default-src 'none'") && page.contains("&lt;b&gt;"), "{page}");
    assert!(ask(address, "GET", "Host: localhost.example:80").starts_with("HTTP/1.1 421"));
}

#[test]
fn a_change_is_taken_from_the_page_itself_only() {
    let address = start();
    let post = |origin: &str| ask(address, "POST", &format!("Host: {address}{origin}"));
    assert!(post(&format!("\r\nOrigin: http://{address}")).ends_with("changed"));
    for origin in ["", "\r\nOrigin: null", "\r\nOrigin: http://localhost:1"] {
        assert!(post(origin).starts_with("HTTP/1.1 403"), "{origin}");
    }
}

#[test]
fn a_private_page_refuses_a_public_address() {
    assert!(matches!(Server::bind(([0, 0, 0, 0], 0).into()), Err(Error::NotLoopback(_))));
}

#[test]
fn a_session_ends_when_closed_or_idle() {
    for (idle_limit, expected) in [(Duration::from_secs(600), Some(7)), (Duration::ZERO, None)] {
        let sessions = Sessions::new("page", idle_limit);
        let [(_, cookie)] = sessions.open(7);
        let mut headers = HeaderMap::new();
        assert_eq!(sessions.get(&headers), None);
        headers.insert(header::COOKIE, format!("other=1; {cookie}").parse().unwrap());
        assert_eq!(sessions.get(&headers), expected);
        sessions.close(&headers);
        assert_eq!(sessions.get(&headers), None);
    }
}
