//! Relays and witnesses under more questions than they may answer.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_machine::{Action, Input, Machine, Origin, RequestId};
use lanternwire_protocol::wire::{Decline, Message, Question, Request, Response};
use lanternwire_protocol::{BatchId, Evidence, Hop, Lists, Round, codec};
use lanternwire_trial::{Node, Role};
use lanternwire_world::{Fate, Via};

use crate::network::{Net, ROUND, adversary, forwarded, scenario};

/// More trails than a relay's allowance covers in several rounds, and as many as nine seats may have waiting.
const FLOOD: u64 = 9 * 256;

/// An entry, with a flood of requests for an old batch's trail waiting at it from every seat.
fn flooded(net: &mut Net) -> (Node, BatchId) {
    let (entry, batch) = (net.sim.cast().node(net.id(0)).unwrap(), net.batch());
    net.run(10);
    let ask = |number| net.question((number as usize % 9, number), batch, Question::Trail);
    let flood = Vec::from_iter((0..FLOOD).map(ask));
    net.sim.world.with(net.sim.node(entry), |relay, io| {
        flood.into_iter().for_each(|one| relay.handle(one, io))
    });
    (entry, batch)
}

#[test]
fn a_flood_of_trails_holds_up_no_statements() {
    let mut net = Net::start("");
    let (_, batch) = flooded(&mut net);
    assert!(
        matches!(net.ask_relay(0, batch, Question::Statements), Response::Trail(one) if one.receipts.len() == 5)
    );
}

#[test]
fn nothing_is_spent_on_a_caller_that_has_waited_over_a_round() {
    let mut net = Net::start("");
    let (entry, _) = flooded(&mut net);
    net.sim.world.pause(net.sim.node(entry), 2 * ROUND);
    net.sim.world.run_for(3 * ROUND / 2);
    let responses = net.sim.world.with(net.sim.node(entry), |relay, io| {
        relay.poll(io);
        Vec::from_iter(io.actions.iter().filter_map(forwarded).map(|(_, response)| response))
    });
    let is_busy = |one: &&Response| matches!(one, Response::Declined(Decline::Busy, _));
    assert_eq!(responses.unwrap().iter().filter(is_busy).count() as u64, FLOOD);
}

#[test]
fn a_witness_that_has_asked_for_many_trails_still_gets_statements_at_once() {
    let mut net = Net::start("");
    let (entry, batch) = (net.sim.cast().node(net.id(0)).unwrap(), net.batch());
    let from = net.sim.cast().network().genesis().seats[0].body.witness;
    net.run(34);
    let answers = net.sim.world.with(net.sim.node(entry), |relay, io| {
        let trails = (1..200).map(|back| BatchId { round: batch.round + back, ..batch });
        let unknown = BatchId { round: batch.round + 500, ..batch };
        let statements = [batch, unknown].map(Message::WantStatements);
        for question in trails.map(Message::WantTrail).chain(statements) {
            relay.handle(Input::Peer { from, bytes: codec::encode(&question) }, io);
        }
        let message = |action| match action {
            Action::Send { bytes, .. } => codec::decode::<Message>(&bytes).ok(),
            _ => None,
        };
        Vec::from_iter(io.actions.drain(..).filter_map(message))
    });
    use {
        Evidence::*,
        Message::{Evidence as Shown, Trail},
    };
    assert!(matches!(answers.unwrap()[..], [Shown(Receipt(_)), Shown(Return(_)), Trail(_)]));
}

#[test]
fn one_address_gets_a_bounded_part_of_a_witness_s_keys_and_directories_and_delays_no_other() {
    for request in [Request::Keys, Request::Directory(None)] {
        let mut net = Net::start("");
        let (witness, bytes) = (net.sim.node(Role::Witness.node(0)), codec::encode(&request));
        let sent = net.sim.world.with(witness, |witness, io| {
            for number in 0..50_000 {
                let (request, origin) = (RequestId(u64::MAX - 1 - number), Origin(1));
                let (crowded, scarce, bytes) = (false, false, bytes.clone());
                witness.handle(Input::Request { request, origin, crowded, scarce, bytes }, io);
            }
            witness.poll(io);
            let len = |action| match action {
                Action::Respond { bytes, .. } if bytes.len() > 100 => bytes.len(),
                _ => 0,
            };
            io.actions.drain(..).map(len).sum::<usize>()
        });
        assert!((1..4 << 20).contains(&sent.unwrap()), "{sent:?} bytes at once");
        let served = net.sim.world.with(witness, |witness, io| {
            let (request, origin) = (RequestId(u64::MAX), Origin(2));
            witness.handle(Input::Request { request, origin, crowded: false, scarce: false, bytes }, io);
            io.now.steady = io.now.steady + ROUND / 100;
            (0..16).for_each(|_| _ = witness.poll(io));
            io.actions.drain(..).any(|action| {
                matches!(action, Action::Respond { request: id, bytes, .. } if id == request && bytes.len() > 100)
            })
        });
        assert_eq!(served, Some(true));
    }
}

/// Has one address ask the first witness about each batch of these rounds, real or not.
fn pester(net: &mut Net, rounds: std::ops::Range<u64>, ask: fn(BatchId) -> Request) {
    let first = net.sim.world.elapsed().as_micros() as u64 * 1000;
    let parts = rounds.flat_map(|round| (1..BatchId::MAX_PARTS).map(move |part| (round, part)));
    let batches = parts.map(|(round, part)| BatchId { part, ..net.roster.batch(0, Round(round)) });
    let requests = Vec::from_iter(batches.map(ask));
    net.sim.world.with(net.sim.node(Role::Witness.node(0)), |witness, io| {
        for (number, request) in (first..).zip(requests) {
            witness.handle(from(Origin(1), RequestId(u64::MAX - 1 - number), &request), io);
        }
    });
}

fn from(origin: Origin, request: RequestId, asked: &Request) -> Input {
    Input::Request { request, origin, crowded: false, scarce: false, bytes: codec::encode(asked) }
}

/// Whether another address's one request has the first witness put `question` to the entry, within
/// four rounds and while the pestering goes on.
fn is_pursued(ask: fn(BatchId) -> Request, question: fn(BatchId) -> Message) -> bool {
    let mut net = Net::start("");
    let batch = BatchId { part: 1, ..net.batch() };
    net.run(30);
    let (is_asked, witness) = (Rc::new(Cell::new(false)), net.sim.node(Role::Witness.node(0)));
    let seen = is_asked.clone();
    net.lose(move |_, _, message| {
        seen.update(|seen| seen || *message == question(batch));
        false
    });
    for step in 0..48 {
        pester(&mut net, batch.round.0 + 1..batch.round.0 + 30, ask);
        if step == 36 {
            let request = from(Origin(2), RequestId(u64::MAX), &ask(batch));
            net.sim.world.with(witness, |witness, io| witness.handle(request, io));
        }
        net.sim.world.run_for(ROUND / 3);
    }
    is_asked.get()
}

#[test]
fn one_address_that_asks_a_witness_for_many_trails_keeps_no_other_from_one() {
    assert!(is_pursued(Request::Trail, |batch| Message::WantLists(batch, Lists::OUTWARD)));
}

#[test]
fn one_address_that_asks_a_witness_about_many_old_batches_keeps_no_other_from_a_case() {
    assert!(is_pursued(Request::Verdict, Message::WantStatements));
}

/// Each gateway asks each relay only once for them all. Not every deal shows the fault.
#[test]
#[should_panic(expected = "traces were held up")]
fn requests_for_the_same_trails_from_thousands_of_addresses_hold_up_no_trace() {
    (1..12).for_each(flood_with_requests_for_trails);
}

fn flood_with_requests_for_trails(seed: u64) {
    let mut net = Net::of(&scenario(seed, 20, &adversary("relay", "ack_then_drop", 1, "")));
    let old = net.round() - 2;
    let batches = [0, 1].map(|cascade| net.roster.batch(cascade, old));
    let of_relays =
        |batch| Hop::all().map(move |hop| Request::Ask { batch, hop, question: Question::Trail });
    let requests =
        Vec::from_iter(batches.into_iter().flat_map(of_relays).chain([Request::Trail(batches[0])]));
    // Whether that makes a verdict late depends on the deal, and whether a phone is turned away doesn't.
    let (phones, (turned_away, refusals)) = (net.all(Role::Phones), std::sync::mpsc::channel());
    let mut asked = Vec::new();
    net.sim.watch(move |passing| {
        match passing.via {
            Via::Request(id) if phones.contains(&passing.from) => {
                let is_trace = matches!(
                    codec::decode(passing.bytes),
                    Ok(Request::Trail(_) | Request::Ask { question: Question::Trail, .. })
                );
                asked.extend(is_trace.then_some(id));
            }
            Via::Response(id) if asked.contains(&id) => {
                if let Ok(Response::Declined(Decline::Busy, _)) = codec::decode(passing.bytes) {
                    turned_away.send(id).unwrap();
                }
            }
            _ => {}
        }
        Fate::Pass
    });
    let mut numbers = 1..;
    for _ in 0..500 * 16 {
        for seat in 0..9 {
            net.sim.world.with(net.sim.node(Role::Witness.node(seat)), |server, io| {
                for (request, number) in requests.iter().zip(numbers.by_ref()) {
                    server.handle(from(Origin(number << 16), RequestId(!number), request), io);
                }
            });
        }
        net.sim.world.run_for(ROUND / 500);
    }
    let broken = net.sim.finish().broken;
    assert!(broken.iter().all(|one| one.starts_with("late verdicts")), "{broken:#?}");
    let refusals = refusals.try_iter().count();
    assert!(
        refusals == 0 && broken.is_empty(),
        "traces were held up {refusals} times: {broken:#?}"
    );
}
