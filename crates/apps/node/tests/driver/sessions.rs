//! Which calls share a connection, and when that ends.

use std::collections::{BTreeMap, BTreeSet};
use std::net::TcpListener;

use lanternwire_machine::Connection::{Own, Shared, Unpinned};
use lanternwire_machine::{Action, Bytes, CallId, Connection, Duration, Input, Session, Site};
use lanternwire_node::{Failure, Options, Origins};
use lanternwire_protocol::Digest;
use lanternwire_transport::http::{HANDSHAKE_BYTES, REQUEST_FRAMING, RESPONSE_FRAMING};

use crate::{Probe, address, any_port, gateway, links, options, site, splice, upload};

const ONE: Connection = Shared(Session(1));

/// A gateway to which each connection is another origin.
fn counting() -> Probe {
    let loopback = [127, 0, 0, 0].into()..[128, 0, 0, 0].into();
    let origins = Origins::with_crowds(vec![loopback]);
    Probe::start(Options { origins, ..gateway() })
}

/// How many origins its requests have had since the last call.
fn origins(server: &Probe) -> usize {
    let origin =
        |input| if let Input::Request { origin, .. } = input { Some(origin) } else { None };
    server.seen.try_iter().filter_map(origin).collect::<BTreeSet<_>>().len()
}

#[test]
fn calls_get_their_own_replies_and_share_a_connection_only_within_a_session() {
    type Choice = fn(u64) -> Connection;
    let kinds: [(Choice, _, _); _] =
        [(|n| Shared(Session(n % 3)), 3, 3), (|_| Own, 300, 0), (|_| Unpinned, 300, 0)];
    for (connection, made, kept) in kinds {
        let (server, caller) = (counting(), Probe::start(options()));
        (0..300).for_each(|n| caller.call(n, &server.site(), connection(n), &n.to_string()));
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
        // A port may be used again once its connection has ended.
        assert!((made * 9 / 10..=made).contains(&origins(&server)));
        server.until(|traffic| traffic.open_connections == kept);
    }
}

#[test]
fn calls_come_from_as_many_addresses_as_they_are_spread_over() {
    let server = Probe::start(gateway());
    let spread_sources = Some(([127, 1, 0, 0].into(), 4));
    let caller = Probe::start(Options { spread_sources, ..options() });
    (0..100).for_each(|_| caller.assert_served(&server.site(), Own));
    assert_eq!(origins(&server), 4);
}

#[test]
fn a_response_comes_when_it_is_given_and_nothing_comes_after_a_hang_up() {
    let (server, caller) = (Probe::start(gateway()), Probe::start(options()));
    let [first, second] = [1, 2].map(|call| {
        caller.call(call, &server.site(), ONE, "hold");
        server.next_request()
    });
    caller.act(Action::HangUp(CallId(1)));
    for request in [first, second] {
        server.act(Action::Respond { request, bytes: "taken".into(), last: false });
    }
    assert!(matches!(caller.next(), Input::Reply { call: CallId(2), .. }));
    let to = server.site();
    drop(server);
    assert!(matches!(caller.next(), Input::Ended { call: CallId(2) }));
    caller.call(3, &to, ONE, "ping");
    assert!(matches!(caller.next(), Input::Ended { call: CallId(3) }));
}

#[test]
fn ending_a_session_ends_its_calls_and_connections_and_no_other_s() {
    let (server, caller) = (Probe::start(gateway()), Probe::start(options()));
    (1..=2).for_each(|n| caller.call(n, &server.site(), Shared(Session(n)), "hold"));
    server.until(|traffic| traffic.requests == 2);
    caller.act(Action::EndSession(Session(1)));
    assert!(matches!(caller.next(), Input::Ended { call: CallId(1) }));
    server.until(|traffic| (traffic.open_connections, traffic.open_requests) == (1, 1));
}

#[test]
fn a_hang_up_keeps_a_connection_that_has_spoken_and_drops_one_that_has_not() {
    let (server, caller) = (counting(), Probe::start(options()));
    caller.call(1, &server.site(), ONE, "hold");
    let Input::Request { request, origin: first, .. } = server.next() else { panic!() };
    server.act(Action::Respond { request, bytes: "taken".into(), last: false });
    caller.next();
    caller.act(Action::HangUp(CallId(1)));
    caller.call(2, &server.site(), ONE, "hold");
    assert!(matches!(server.next(), Input::Request { origin, .. } if origin == first));
    caller.act(Action::HangUp(CallId(2)));
    server.until(|traffic| traffic.open_connections == 0);
    caller.assert_served(&server.site(), ONE);
}

#[test]
fn a_session_goes_on_after_its_server_has_closed_an_idle_connection() {
    let mut impatient = gateway();
    impatient.limits.kept_for = Duration::from_millis(100);
    let (server, caller) = (Probe::start(impatient), Probe::start(options()));
    for _ in 0..2 {
        caller.assert_served(&server.site(), ONE);
        server.until(|traffic| traffic.open_connections == 0);
    }
}

#[test]
fn a_request_goes_again_if_its_kept_connection_turns_out_to_be_dead() {
    let (server, caller) = (Probe::start(gateway()), Probe::start(options()));
    let path = TcpListener::bind(any_port().unwrap()).unwrap();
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
fn a_server_with_another_key_is_sent_no_request_unless_the_call_is_unpinned() {
    let (server, caller) = (Probe::start(gateway()), Probe::start(options()));
    let replaced = Site { key: Some(links::id(2)), ..server.site() };
    for (to, connection) in
        [(&replaced, ONE), (&replaced, Own), (&Site { key: None, ..server.site() }, Unpinned)]
    {
        caller.call(1, to, connection, "ping");
        assert!(caller.replies().is_empty());
    }
    assert_eq!(caller.node.reach().unwrap().commonest_failure(), Some((Failure::Foreign, 3)));
    assert_eq!(server.node.traffic().unwrap().requests, 0);
    caller.assert_served(&replaced, Unpinned);
}

#[test]
fn another_network_s_gateway_gives_its_machine_nothing() {
    let server = Probe::start(Options { network: Digest([9; 32]), ..gateway() });
    let caller = Probe::start(options());
    caller.call(1, &server.site(), Own, "ping");
    assert!(caller.replies().is_empty());
    server.until(|traffic| (traffic.bad_frames, traffic.requests) == (1, 0));
}

#[cfg(target_os = "linux")]
#[test]
fn a_phone_s_calls_wake_no_thread_while_its_connection_is_idle() {
    let (server, phone) = (Probe::start(gateway()), Probe::start(options()));
    // Threads inherit a priority, so this one tells the phone's from those of other tests.
    const MARK: &str = "17";
    let mark = |_: &mut crate::Echo, _: &mut lanternwire_machine::Io| {
        let own = std::fs::read_link("/proc/thread-self").unwrap();
        let mut renice = std::process::Command::new("renice");
        renice.args(["--priority", MARK, "-p"]).arg(own.file_name().unwrap()).output().unwrap()
    };
    assert!(phone.node.with(mark).unwrap().status.success());
    phone.assert_served(&server.site(), ONE);
    let is_its = |task: &std::path::PathBuf| {
        let stat = std::fs::read_to_string(task.join("stat")).unwrap_or_default();
        stat.contains("(calls)") && stat.split(' ').nth(18) == Some(MARK)
    };
    let mut tasks = std::fs::read_dir("/proc/self/task").unwrap().map(|it| it.unwrap().path());
    let thread = tasks.find(is_its).unwrap();
    let wakings = || {
        std::thread::sleep(Duration::from_secs(2));
        let status = std::fs::read_to_string(thread.join("status")).unwrap();
        status.lines().find(|line| line.starts_with("voluntary")).unwrap().to_owned()
    };
    assert_eq!(wakings(), wakings());
    server.until(|traffic| traffic.open_connections == 1);
}

/// The simulator charges these, so they must stay within a fifth of the truth.
#[test]
fn the_published_costs_of_a_handshake_and_of_framing_are_the_measured_ones() {
    let (server, phone) = (Probe::start(gateway()), Probe::start(options()));
    let mut before = [0; 2];
    let mut spent = || {
        let traffic = phone.node.traffic().unwrap();
        let now = [traffic.public_bytes_sent, traffic.public_bytes_received].map(|it| it as usize);
        let before = std::mem::replace(&mut before, now);
        [now[0] - before[0], now[1] - before[1]]
    };
    let [cold, _, warm] = [(); 3].map(|()| {
        phone.call(1, &server.site(), ONE, "hold");
        let request = server.next_request();
        [false, true].map(|last| {
            server.act(Action::Respond { request, bytes: Bytes::new(), last });
            phone.next();
            last.then(|| phone.next());
            spent()
        })
    });
    let measured = [
        cold[0][0] - warm[0][0],
        cold[0][1] - warm[0][1],
        warm[0][0] - upload("hold").len(),
        warm[0][1],
        warm[1][1],
    ];
    let published = [&HANDSHAKE_BYTES[..], &[REQUEST_FRAMING], &RESPONSE_FRAMING].concat();
    let is_near = |(one, other): (&usize, &usize)| one.abs_diff(*other) <= other / 5 + 22;
    assert!(measured.iter().zip(&published).all(is_near), "{measured:?}");
    println!("{measured:?}");
}
