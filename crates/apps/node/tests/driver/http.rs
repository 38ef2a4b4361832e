//! What the public port says in HTTP, as a proxy in front of it sees that.

use std::io::{Read, Write};
use std::net::TcpStream;

use lanternwire_machine::{Action, Bytes, Duration, Input, Origin};
use lanternwire_node::{Certificate, Https, Options};
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::{Decline, Request, Response, Status};

use crate::public::connect;
use crate::{Probe, gateway, upload};

const ROOT: &str = "/v1/0000000000000000/";

/// It takes 127.0.0.2 and 127.0.0.3 for its proxies.
fn plain() -> Options {
    let proxies = vec!["127.0.0.2/31".parse().unwrap()];
    let https = Https { certificate: Certificate::None, proxies, ..Https::default() };
    Options { https, round: Duration::from_secs(4), ..gateway() }
}

fn send(server: &Probe, line: &str, headers: &str, body: &[u8]) -> TcpStream {
    let (mut stream, (method, path)) = (connect(server, 2), line.split_once(' ').unwrap());
    let length =
        if body.is_empty() { String::new() } else { format!("Content-Length: {}\r\n", body.len()) };
    let head =
        format!("{method} {ROOT}{path} HTTP/1.1\r\nConnection: close\r\n{headers}{length}\r\n");
    stream.write_all(&[head.as_bytes(), body].concat()).ok();
    stream
}

/// A whole response, with its lines joined by `|`.
fn rest(mut stream: TcpStream) -> String {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).ok();
    String::from_utf8_lossy(&bytes).replace("\r\n", "|")
}

#[track_caller]
fn assert_has(response: &str, parts: &[&str]) {
    assert!(parts.iter().all(|part| response.contains(part)), "{response}");
}

fn answering(answer: &Response) -> Probe {
    let (server, answer) = (Probe::start(plain()), codec::encode(answer));
    server.node.with(|echo, _| echo.answer = Some(answer)).unwrap();
    server
}

#[test]
fn a_public_object_may_be_cached_and_read_by_any_page() {
    let server = answering(&Response::Done);
    let response = rest(send(&server, "GET present", "", b""));
    assert_has(&response, &[" 200 ", "max-age=1|", "allow-origin: *|", "content-length: 6|"]);
    assert!(!response.contains("cookie") && !response.contains("x-accel"), "{response}");
    let asked = codec::encode(&Request::Present);
    assert!(matches!(server.next(), Input::Request { bytes, .. } if bytes == asked));
    assert_has(&rest(send(&server, "OPTIONS submit", "", b"")), &[" 204 ", "GET, POST"]);
}

#[test]
fn a_machine_that_is_busy_is_a_503_with_its_word_and_a_time_to_retry() {
    let server = answering(&Response::Declined(Decline::Busy, Status::default()));
    let response = rest(send(&server, "GET present", "", b""));
    assert_has(&response, &[" 503 ", "retry-after: 4|", "no-store", "content-length: 31|"]);
}

#[test]
fn an_upload_s_responses_are_streamed_and_never_cached() {
    let server = Probe::start(plain());
    let mut stream = send(&server, "POST submit", "", &upload("hold"));
    let (request, mut came) = (server.next_request(), Vec::new());
    server.act(Action::Respond { request, bytes: "taken".into(), last: false });
    while !came.ends_with(b"\0\0\0\x05taken") {
        came.push(0);
        stream.read_exact(came.last_chunk_mut::<1>().unwrap()).unwrap();
    }
    assert_has(&String::from_utf8_lossy(&came), &["x-accel-buffering: no", "no-store"]);
    server.act(Action::Respond { request, bytes: "answer".into(), last: true });
    assert_has(&rest(stream), &["\0\0\0\x06answer|0||"]);
}

#[test]
fn a_bad_request_is_refused_at_once_and_never_reaches_the_machine() {
    let server = Probe::start(plain());
    let most = plain().limits.request;
    let largest = upload(&"x".repeat(most - upload("").len()));
    let endless = format!("{:x}\r\n{}", most + 9, "x".repeat(most + 1));
    let mut chunked = send(&server, "POST submit", "Transfer-Encoding: chunked\r\n", b"");
    chunked.write_all(endless.as_bytes()).unwrap();
    for (stream, status) in [
        (send(&server, "GET nothing", "", b""), " 404 "),
        (send(&server, "POST meeting", "", &upload("x")), " 404 "),
        (send(&server, "PUT submit", "", b""), " 405 "),
        (send(&server, "POST submit", "", b"junk"), " 400 "),
        (send(&server, "POST time", "", &upload("x")), " 400 "),
        (send(&server, "POST submit", &format!("Content-Length: {}\r\n", most + 1), b""), " 413 "),
        (chunked, " 413 "),
    ] {
        assert_has(&rest(stream), &[status, "no-store"]);
    }
    assert_has(&rest(send(&server, "POST submit", "", &largest)), &[" 200 "]);
    server.until(|traffic| (traffic.bad_frames, traffic.requests) == (7, 1));
}

#[test]
fn a_caller_that_is_too_slow_is_refused_or_closed_and_so_is_one_whose_machine_stands_still() {
    let server = Probe::start(plain());
    let (mute, slow) =
        (connect(&server, 2), send(&server, "POST submit", "Content-Length: 9\r\n", b""));
    let _stalled = server.stall();
    assert_has(&rest(send(&server, "GET present", "", b"")), &[" 503 ", "retry-after"]);
    assert_has(&rest(slow), &[" 408 "]);
    assert_eq!((&mute).read(&mut [0]).unwrap(), 0);
}

#[test]
fn an_address_that_asks_too_often_gets_429_behind_a_proxy_that_others_share() {
    let mut small = plain();
    small.limits.connections = 100;
    small.limits.public_bytes = 100_000;
    let server = Probe::start(small);
    let from = |ip: &str| {
        let headers = format!("X-Forwarded-For: {ip}\r\nContent-Length: 20000\r\n");
        let mut stream = send(&server, "POST submit", &headers, b"");
        stream.write_all(&[0; 15_000]).unwrap();
        stream
    };
    let (mut honest, flood) = (from("192.0.2.1"), [(); 8].map(|()| from("192.0.2.2")));
    server.until(|traffic| traffic.connections_shed >= 3);
    honest.write_all(&[0; 5000]).unwrap();
    // It was read to its end, and only then found to be no upload.
    assert_has(&rest(honest), &[" 400 "]);
    flood.iter().for_each(|mut stream| drop(stream.write_all(&[0; 5000])));
    assert!(flood.map(rest).iter().any(|it| it.contains(" 429 ") && it.contains("retry-after")));
}

fn origin(server: &Probe) -> Origin {
    let Input::Request { origin, .. } = server.next() else { panic!("no request") };
    origin
}

#[test]
fn a_forwarded_address_is_the_last_that_is_not_a_named_proxy_s() {
    let server = answering(&Response::Done);
    let of = |listed: &str| {
        rest(send(&server, "GET present", &format!("X-Forwarded-For: {listed}\r\n"), b""));
        origin(&server)
    };
    let caller = of("192.0.2.1");
    for same in
        ["192.0.2.9, 192.0.2.1", "192.0.2.1:555, 127.0.0.3", "x\r\nX-Forwarded-For: 192.0.2.1"]
    {
        assert_eq!(of(same), caller, "{same}");
    }
    assert!(["192.0.2.1, 192.0.2.9", "192.0.2.1, x"].into_iter().all(|other| of(other) != caller));
}

#[test]
fn a_caller_that_is_no_named_proxy_cannot_choose_its_address_or_speak_plain_http() {
    let server = Probe::start(gateway());
    server.node.with(|echo, _| echo.answer = Some(Bytes::new())).unwrap();
    let [one, other] = ["192.0.2.1", "192.0.2.2"].map(|claimed| {
        let mut curl = std::process::Command::new("curl");
        curl.args(["-sk", "--noproxy", "*", "-H", &format!("X-Forwarded-For: {claimed}")]);
        curl.arg(format!("https://{}{ROOT}present", server.site().address)).output().unwrap();
        origin(&server)
    });
    assert_eq!(one, other);
    let server = answering(&Response::Done);
    let mut stranger = connect(&server, 4);
    stranger.write_all(format!("GET {ROOT}present HTTP/1.0\r\n\r\n").as_bytes()).ok();
    assert_eq!(rest(stranger), "");
}

#[test]
fn short_responses_for_which_a_caller_opens_no_window_count_against_the_port_s_room() {
    let mut small = plain();
    small.limits.public_bytes = 1 << 20;
    let server = Probe::start(small);
    server.node.with(|echo, _| echo.answer = Some(vec![1; 10_000].into())).unwrap();
    let frame = |kind: u8, flags: u8, stream: u32, body: &[u8]| {
        [&[0, 0, body.len() as u8, kind, flags], &stream.to_be_bytes()[..], body].concat()
    };
    // HTTP/2's preface, a window of one byte for each stream, and then GETs.
    let (mut stream, path) = (connect(&server, 2), format!("{ROOT}keys"));
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").unwrap();
    stream.write_all(&frame(4, 0, 0, &[0, 4, 0, 0, 0, 1])).unwrap();
    let get = [b"\x82\x86\x01\x01a\x04", &[path.len() as u8][..], path.as_bytes()].concat();
    for n in 0..120 {
        stream.write_all(&frame(1, 5, 2 * n + 1, &get)).unwrap();
        // One that is shed while it waits never reaches the machine.
        server.until(|traffic| traffic.requests > n.into() || traffic.connections_shed > 0);
    }
    server.until(|traffic| traffic.connections_shed > 0);
}

#[test]
fn a_long_response_reaches_all_who_read_it_and_one_that_is_never_read_gives_way() {
    let mut small = plain();
    small.limits.public_bytes = 32 << 20;
    let server = Probe::start(small);
    let ask_for = |caller: u8, bytes: Bytes| {
        let stream =
            send(&server, "GET keys", &format!("X-Forwarded-For: 192.0.2.{caller}\r\n"), b"");
        server.act(Action::Respond { request: server.next_request(), bytes, last: true });
        stream
    };
    let keys = Bytes::from(vec![b'k'; 20 << 20]);
    let readers = [1, 2, 3].map(|caller| ask_for(caller, keys.clone()));
    let _deaf = ask_for(4, vec![7; 30 << 20].into());
    server.until(|traffic| traffic.connections_shed == 1);
    assert!(readers.map(rest).iter().all(|it| it.as_bytes().ends_with(&keys)));
}
