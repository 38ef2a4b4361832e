//! A crowd's lean connections do what a phone's do.

use std::collections::BTreeMap;
use std::net::TcpListener;

use lanternwire_machine::Connection::{Own, Shared, Unpinned};
use lanternwire_machine::{Action, Bytes, CallId, Connection, Duration, Input, Session, Site};
use lanternwire_node::Options;
use lanternwire_protocol::wire::Request;
use lanternwire_protocol::{Digest, Round, codec};

use crate::{Probe, address, any_port, gateway, links, options, site, splice, upload};

const ONE: Connection = Shared(Session(1));

fn crowd() -> Probe {
    Probe::start(Options { plays_crowd: true, ..options() })
}

fn ask(phone: &Probe, to: Site, bytes: Bytes) {
    phone.act(Action::Call { call: CallId(1), to, connection: ONE, bytes });
}

#[test]
fn a_crowd_s_phone_sends_as_many_bytes_as_a_shipped_one() {
    let offer =
        codec::encode(&Request::Offer { round: Round(1234), cascade: 5, wants_bulletins: true });
    let (small, large) = (upload(&"x".repeat(1500)), upload(&"x".repeat(40_000)));
    let requests = [codec::encode(&Request::Present), offer, small.clone(), small, large];
    let server = Probe::start(gateway());
    server.node.with(|echo, _| echo.answer = Some("answer".into())).unwrap();
    let [shipped, lean] = [Probe::start(options()), crowd()].map(|phone| {
        let mut before = 0;
        requests.clone().map(|request| {
            ask(&phone, server.site(), request);
            assert_eq!(phone.replies(), ["answer"]);
            let sent = phone.node.traffic().unwrap().public_bytes_sent;
            sent - std::mem::replace(&mut before, sent)
        })
    });
    assert_eq!(shipped[1..4], lean[1..4]);
    // Frames that leave together share a record of TLS, which takes 22 bytes.
    let is_alike = |at: usize| [0, 22, 44].contains(&shipped[at].abs_diff(lean[at]));
    assert!(is_alike(0) && is_alike(4), "{shipped:?}, {lean:?}");
}

#[test]
fn its_calls_get_their_own_replies_though_they_outgrow_every_window() {
    let (server, caller) = (Probe::start(gateway()), crowd());
    let text = |call: u64| format!("{call:5}").repeat(6000);
    let mut open = BTreeMap::<CallId, Vec<Bytes>>::new();
    for first in (0..200).step_by(10) {
        (first..first + 10).for_each(|call| caller.call(call, &server.site(), ONE, &text(call)));
        for _ in 0..30 {
            match caller.next() {
                Input::Reply { call, bytes } => open.entry(call).or_default().push(bytes),
                Input::Ended { call } => {
                    assert!(open.remove(&call).unwrap() == ["first", &text(call.0)])
                }
                other => panic!("unexpected {other:?}"),
            }
        }
    }
    let long = Bytes::from(vec![7; 3 << 20]);
    let answer = Some(long.clone());
    server.node.with(|echo, _| echo.answer = answer).unwrap();
    ask(&caller, server.site(), codec::encode(&Request::Trail(Default::default())));
    assert!(caller.replies() == [long]);
    server.until(|traffic| traffic.open_connections == 1);
}

#[test]
fn the_gateway_learns_of_a_hang_up_and_of_a_session_s_end() {
    let (server, caller) = (Probe::start(gateway()), crowd());
    (1..=2).for_each(|call| caller.call(call, &server.site(), ONE, "hold"));
    server.until(|traffic| traffic.open_requests == 2);
    caller.act(Action::HangUp(CallId(1)));
    server.until(|traffic| (traffic.open_connections, traffic.open_requests) == (1, 1));
    caller.act(Action::EndSession(Session(1)));
    assert!(matches!(caller.next(), Input::Ended { call: CallId(2) }));
    server.until(|traffic| traffic.open_connections == 0);
}

#[test]
fn it_calls_again_once_its_connection_was_closed_as_idle_or_turns_out_to_be_dead() {
    let mut impatient = gateway();
    impatient.limits.kept_for = Duration::from_millis(100);
    let (server, caller) = (Probe::start(impatient), crowd());
    for _ in 0..2 {
        caller.assert_served(&server.site(), ONE);
        server.until(|traffic| traffic.open_connections == 0);
    }
    let (server, path) = (Probe::start(gateway()), TcpListener::bind(any_port().unwrap()).unwrap());
    let (to, far) = (site(address(path.local_addr().ok())), server.node.listening.public.unwrap());
    caller.call(1, &to, ONE, "ping");
    let near = path.accept().unwrap().0;
    splice(near.try_clone().unwrap(), far, Duration::ZERO);
    assert_eq!(caller.replies().len(), 2);
    let resume = server.stall();
    let sent = caller.node.traffic().unwrap().public_bytes_sent;
    caller.call(2, &to, ONE, "again");
    caller.until(|traffic| traffic.public_bytes_sent > sent);
    near.shutdown(std::net::Shutdown::Both).unwrap();
    splice(path.accept().unwrap().0, far, Duration::ZERO);
    drop(resume);
    assert_eq!(caller.replies(), ["first", "again"]);
}

#[test]
fn a_wrong_key_a_refusal_and_a_closed_port_each_end_the_call_with_nothing() {
    let (server, caller) = (Probe::start(gateway()), crowd());
    let foreign = Probe::start(Options { network: Digest([9; 32]), ..gateway() });
    let replaced = Site { key: Some(links::id(2)), ..server.site() };
    for to in [&replaced, &foreign.site(), &{ Probe::start(gateway()).site() }] {
        caller.call(1, to, Own, "ping");
        assert!(caller.replies().is_empty());
    }
    assert_eq!(server.node.traffic().unwrap().requests, 0);
    caller.assert_served(&replaced, Unpinned);
}
