//! Calls that a port keeps after their last response.

use std::time::Instant;

use lanternwire_crypto::Identity;
use lanternwire_machine::{Action, CallId, Duration, Input, RequestId};

use crate::public::{assert_served, connect, door, entry, invite, next_request, send};
use crate::{Probe, address, options};

const CALL: CallId = CallId(1);

/// Gives a request its last response, and asks to keep its call.
fn finish(request: RequestId, caller: &Probe, server: &Probe) {
    server.act(Action::Keep(request));
    server.act(Action::Respond { request, bytes: "done".into(), last: true });
    assert!(matches!(caller.next(), Input::Reply { bytes, .. } if bytes == "done"));
}

/// Makes a call that is answered with no invitation.
fn turn_away(call: CallId, caller: &Probe, server: &Probe) {
    let to = address(server.node.listening.public);
    caller.act(Action::Call { call, to, bytes: "hold".into() });
    finish(next_request(server).0, caller, server);
}

/// Makes the request that was invited, and returns the bytes that it took.
fn upload(caller: &Probe, server: &Probe) -> u64 {
    let sent = || caller.node.traffic().unwrap().public_bytes_sent;
    let before = sent();
    caller.act(Action::GoOn { call: CALL, server: door().id(), bytes: "hold".into() });
    let (request, true) = next_request(server) else { panic!("an upload is sealed") };
    finish(request, caller, server);
    sent() - before
}

/// Makes a new first request on the kept call, and has the server invite another.
fn invite_again(caller: &Probe, server: &Probe) {
    caller.act(Action::Resume { call: CALL, bytes: "hold".into() });
    server.act(Action::Invite { request: next_request(server).0, bytes: "welcome".into() });
    assert!(matches!(caller.next(), Input::Reply { bytes, .. } if bytes == "welcome"));
}

fn small_port(connections: usize) -> (Probe, Probe) {
    let mut small = entry();
    small.limits.connections = connections;
    (Probe::start(small), Probe::start(options()))
}

#[test]
fn a_kept_call_serves_further_sealed_requests_without_a_second_seal() {
    let (server, caller) = (Probe::start(entry()), Probe::start(options()));
    invite(CALL, &caller, &server);
    assert!(upload(&caller, &server) > 1120, "the first carries a key exchange");
    for _ in 0..3 {
        invite_again(&caller, &server);
        assert!(upload(&caller, &server) < 300);
    }
    assert_eq!(server.node.traffic().unwrap().open_connections, 1);
}

/// A door takes an uninvited upload on that word.
#[test]
fn a_kept_calls_request_counts_as_sealed_only_once_the_call_is() {
    let (server, caller) = (Probe::start(entry()), Probe::start(options()));
    let is_next_sealed = || {
        caller.act(Action::Resume { call: CALL, bytes: "hold".into() });
        let (request, is_sealed) = next_request(&server);
        finish(request, &caller, &server);
        is_sealed
    };
    turn_away(CALL, &caller, &server);
    assert!(!is_next_sealed());
    invite_again(&caller, &server);
    upload(&caller, &server);
    assert!(is_next_sealed());
}

#[test]
fn a_kept_call_ends_once_it_has_been_idle_for_its_time() {
    let kept_for = Duration::from_millis(1500);
    let (server, caller, began) = (Probe::start(entry()), Probe::start(options()), Instant::now());
    server.act(Action::KeepFor(kept_for));
    turn_away(CALL, &caller, &server);
    assert!(matches!(caller.next(), Input::Ended { call: CALL }));
    let traffic = server.node.traffic().unwrap();
    assert!(began.elapsed() >= kept_for);
    assert_eq!((traffic.open_connections, traffic.connections_shed), (0, 0));
}

#[test]
fn a_port_lets_go_of_a_kept_call_whose_caller_hangs_up() {
    let mut patient = entry();
    patient.limits.kept_for = Duration::from_secs(3600);
    let (server, caller) = (Probe::start(patient), Probe::start(options()));
    turn_away(CALL, &caller, &server);
    assert_eq!(server.node.traffic().unwrap().open_connections, 1);
    caller.act(Action::HangUp(CALL));
    server.until(|traffic| traffic.open_connections == 0);
}

#[test]
fn a_full_port_keeps_no_more_calls_and_those_that_it_keeps_dont_make_it_crowded() {
    let (server, caller) = small_port(32);
    (0..24).for_each(|n| turn_away(CallId(n), &caller, &server));
    turn_away(CallId(24), &caller, &server);
    assert!(matches!(caller.next(), Input::Ended { call: CallId(24) }));
    let _asking = [2, 3, 4, 5].map(|host| send(connect(&server, host), b"hold"));
    (0..4).for_each(|_| assert!(matches!(server.next(), Input::Request { crowded: false, .. })));
    server.until(|traffic| traffic.open_connections == 28);
}

#[test]
fn a_port_that_runs_over_sheds_kept_calls_before_any_other() {
    let (server, caller) = small_port(32);
    (0..16).for_each(|n| turn_away(CallId(n), &caller, &server));
    // One address, which would otherwise be the first to lose its connections.
    let others: Vec<_> = (0..24).map(|_| connect(&server, 2)).collect();
    server.until(|traffic| traffic.connections_shed >= 8);
    (0..8).for_each(|_| assert!(matches!(caller.next(), Input::Ended { .. })));
    others.into_iter().for_each(|one| _ = assert_served(one));
}

#[test]
fn a_client_that_never_reads_its_download_costs_no_kept_call() {
    let mut small = entry();
    small.limits.public_bytes = 32 << 20;
    let (server, caller) = (Probe::start(small), Probe::start(options()));
    turn_away(CALL, &caller, &server);
    let _deaf = send(connect(&server, 2), b"hold");
    let (request, bytes) = (next_request(&server).0, vec![7; 80 << 20].into());
    server.act(Action::Respond { request, bytes, last: true });
    server.until(|traffic| traffic.connections_shed > 0);
    assert_eq!(server.node.traffic().unwrap().connections_shed, 1);
    invite_again(&caller, &server);
}

#[test]
fn a_kept_call_uploads_only_to_the_server_that_was_meant_and_unsealed_only_once_invited() {
    let stranger = Identity::from_seed([2; 32]);
    let cases = [(false, false, door()), (false, true, stranger.clone()), (true, true, stranger)];
    for (is_sealed, is_invited, meant) in cases {
        let (server, caller) = (Probe::start(entry()), Probe::start(options()));
        if is_sealed {
            invite(CALL, &caller, &server);
            upload(&caller, &server);
        } else {
            turn_away(CALL, &caller, &server);
        }
        if is_invited {
            invite_again(&caller, &server);
        }
        let sent = caller.node.traffic().unwrap().public_bytes_sent;
        caller.act(Action::GoOn { call: CALL, server: meant.id(), bytes: "packet".into() });
        assert!(matches!(caller.next(), Input::Ended { call: CALL }));
        assert_eq!(caller.node.traffic().unwrap().public_bytes_sent, sent);
    }
}

#[test]
fn a_call_that_was_kept_unsealed_is_sealed_at_its_first_invitation() {
    let (server, caller) = (Probe::start(entry()), Probe::start(options()));
    turn_away(CALL, &caller, &server);
    invite_again(&caller, &server);
    assert!(upload(&caller, &server) > 1120);
}
