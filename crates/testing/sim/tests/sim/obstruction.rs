//! Obstructors do what their names say, get nobody expelled, and can tell phones from witnesses.
//! How much they hurt is measured in `journal/obstruction.md`.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_machine::Duration;
use lanternwire_protocol::wire::{Decline, Message, Response};
use lanternwire_protocol::{Evidence, codec};
use lanternwire_sim::Simulation;
use lanternwire_trial::Role;
use lanternwire_world::{Fate, Passing, Via};

/// Whether hostile nodes, once they were cheating, sent each of `roles` a message that `counts`.
/// The run must then end with nobody expelled and nothing lost in silence.
fn sent<const N: usize>(
    (role, behaviour, count): (&str, &str, u32),
    roles: [Role; N],
    counts: fn(&Passing) -> bool,
) -> [bool; N] {
    let mut simulation = Simulation::of(&format!(
        r#"name = "{behaviour}"
        seed = 1
        duration_s = 12
        network = {{ relays = 10, authorities = 4, newsrooms = 1, round_ms = 1000, epoch_rounds = 30 }}
        traffic = {{ phones = 12, real_phones = 4, rate = 6 }}
        params = {{ witness_loops = 1 }}
        adversary = [{{ role = "{role}", behaviour = "{behaviour}", count = {count}, from_s = 2 }}]"#
    ));
    // Batches from before the cheating must land first, but phones that believe a lie soon go quiet.
    // An obstructor drains only once.
    let is_brief = ["lie_about_time", "obstruct"].contains(&behaviour);
    simulation.run_to(Duration::from_secs(if is_brief { 0 } else { 5 }));
    let plan = simulation.cast().plan.clone();
    let gateways = plan.hostile_gateways.keys().map(|seat| Role::Witness.node(*seat));
    let hostile = plan.hostile.keys().copied().chain(gateways);
    let hostile = Vec::from_iter(hostile.map(|node| simulation.node(node).0));
    let receivers =
        roles.map(|role| Vec::from_iter(plan.nodes_of(role).map(|node| simulation.node(node).0)));
    let reached = Rc::new(Cell::new([false; N]));
    let seen = reached.clone();
    simulation.watch(move |passing| {
        let to = receivers.iter().position(|nodes| nodes.contains(&passing.to));
        if let Some(to) = to.filter(|_| hostile.contains(&passing.from) && counts(passing)) {
            let mut reached = seen.get();
            reached[to] = true;
            seen.set(reached);
        }
        Fate::Pass
    });
    simulation.run_to(Duration::from_secs(11));
    let reached = reached.get();
    let report = simulation.finish();
    assert!(
        report.sanctions.expelled.is_empty() && report.packets.silent_losses == 0,
        "{:?}",
        report.broken
    );
    reached
}

fn all(behaviour: &str) -> (&str, &str, u32) {
    ("relay", behaviour, 10)
}

fn all_seats(behaviour: &str) -> (&str, &str, u32) {
    ("gateway", behaviour, 4)
}

fn response(passing: &Passing) -> Option<Response> {
    matches!(passing.via, Via::Response(_)).then(|| codec::decode(passing.bytes).unwrap())
}

fn message(passing: &Passing) -> Option<Message> {
    (passing.via == Via::Link).then(|| codec::decode(passing.bytes).unwrap())
}

fn is_answer(passing: &Passing) -> bool {
    matches!(response(passing), Some(Response::Answered(_)))
}

fn is_acceptance(passing: &Passing) -> bool {
    matches!(response(passing), Some(Response::Accepted(_)))
}

/// The four witnesses' mailboxes come before the newsroom's.
fn is_slice(passing: &Passing) -> bool {
    matches!(message(passing), Some(Message::Slice(slice)) if slice.mailbox.0 >= 4)
}

const CALLERS: [Role; 2] = [Role::Phones, Role::Witness];

#[test]
fn keepers_accept_phones_packets_and_answer_only_witnesses() {
    assert_eq!(sent(all_seats("keep_answers"), CALLERS, is_acceptance), [true, true]);
    assert_eq!(sent(all_seats("keep_answers"), CALLERS, is_answer), [false, true]);
}

#[test]
fn a_shut_door_refuses_phones_and_a_swallower_leaves_them_waiting() {
    for behaviour in ["shut_door", "swallow"] {
        assert_eq!(sent(all_seats(behaviour), CALLERS, is_answer), [false, true]);
    }
    let is_refusal =
        |one: &Passing| matches!(response(one), Some(Response::Declined(Decline::Closed, _)));
    assert_eq!(sent(all_seats("shut_door"), [Role::Phones], is_refusal), [true]);
    assert_eq!(sent(all_seats("swallow"), [Role::Phones], is_refusal), [false]);
}

#[test]
fn only_phones_are_told_the_false_time() {
    let is_false = |one: &Passing| matches!(response(one), Some(Response::Answered(one)) if one.status.time_ms > 86_400_000);
    assert_eq!(sent(all_seats("lie_about_time"), CALLERS, is_false), [true, false]);
}

#[test]
fn a_drainer_goes_on_offering_itself() {
    let is_drain = |one: &Passing| matches!(message(one), Some(Message::Drain(_)));
    let withdraws = |one: &Passing| matches!(message(one), Some(Message::Ping(ping)) if ping.descriptor.is_none());
    let one = ("relay", "drain_and_stay", 1);
    assert_eq!(sent(one, [Role::Relay, Role::Witness], is_drain), [true, true]);
    assert_eq!(sent(one, [Role::Witness], withdraws), [false]);
}

#[test]
fn a_relay_that_deals_only_with_witnesses_tells_its_mates_nothing() {
    let is_about_a_batch = |one: &Passing| {
        let batch = message(one).as_ref().and_then(lanternwire_relay::subject);
        // It gets ready as usual for a repair that starts after it has stopped cheating.
        batch.is_some_and(|batch| {
            one.at + Duration::from_secs(1) >= Duration::from_secs(batch.round.0)
        })
    };
    let one = ("relay", "witnesses_only", 1);
    assert_eq!(sent(one, [Role::Relay], is_about_a_batch), [false]);
    assert_eq!(sent(one, [Role::Witness], |one| message(one).is_some()), [true]);
}

#[test]
fn an_exit_that_fails_a_slice_gives_it_to_witnesses_and_one_that_refuses_it_to_nobody() {
    let takers = [Role::Mailbox, Role::Witness];
    assert_eq!(sent(all("fail_slice"), takers, is_slice), [false, true]);
    assert_eq!(sent(all("refuse_slice"), takers, is_slice), [false, false]);
    let is_refusal =
        |one: &Passing| matches!(message(one), Some(Message::Evidence(Evidence::Refusal(_))));
    assert_eq!(sent(all("refuse_slice"), [Role::Witness], is_refusal), [true]);
}

#[test]
fn a_mailbox_that_refuses_exits_answers_their_mates() {
    let is_delivery = |one: &Passing| matches!(message(one), Some(Message::Delivery(..)));
    let replicas = ("mailbox", "refuse_exits", 3);
    assert_eq!(sent(replicas, [Role::Relay], is_delivery), [true]);
}

#[test]
fn obstructors_begin_by_draining() {
    let is_drain = |one: &Passing| matches!(message(one), Some(Message::Drain(_)));
    assert_eq!(sent(("relay", "obstruct", 2), [Role::Witness], is_drain), [true]);
}
