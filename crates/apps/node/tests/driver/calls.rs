//! Calls on lines that are slow or narrow, and from a node that is offline.

use std::net::TcpListener;

use lanternwire_machine::{Action, CallId, Input};
use lanternwire_node::Options;
use socket2::SockRef;

use crate::{Probe, address, any_port, options};

#[test]
fn a_machine_hears_of_a_long_response_while_it_comes() {
    let server = Probe::start(Options { public: any_port(), ..options() });
    let (phone, to) = (Probe::start(options()), address(server.node.listening.public));
    phone.act(Action::Call { call: CallId(7), to, bytes: "hold".into() });
    let Input::Request { request, .. } = server.next() else { panic!("no request") };
    server.act(Action::Respond { request, bytes: vec![1; 1 << 20].into(), last: true });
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
    phone.act(Action::Call { call: CallId(1), to, bytes: "hello".into() });
    let headers = 60;
    assert!(SockRef::from(&server.accept().unwrap().0).tcp_mss().unwrap() + headers <= 1280);
}

#[test]
fn an_offline_node_connects_nowhere() {
    let server = TcpListener::bind(any_port().unwrap()).unwrap();
    let phone = Probe::start(Options { offline: true, ..options() });
    let to = address(server.local_addr().ok());
    phone.act(Action::Call { call: CallId(1), to, bytes: "hello".into() });
    assert!(matches!(phone.next(), Input::Ended { .. }));
    server.set_nonblocking(true).unwrap();
    assert!(server.accept().is_err());
}
