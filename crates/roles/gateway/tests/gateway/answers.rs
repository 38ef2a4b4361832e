//! Answers and verdicts, at the gateway that took the packet and at any other.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_evidence::{check_acceptance, check_answered};
use lanternwire_machine::{Disk, Duration};
use lanternwire_protocol::wire::{Decline, Message, Question, Request, Response};
use lanternwire_protocol::{FromGateway, Hop, Params, Schedule, Step, bulk};
use lanternwire_world::{Fate, Via};

use crate::rig::{ROUND, Rig, SEATS};

#[test]
fn a_packet_sent_through_two_seats_is_taken_once_and_answered_at_any() {
    let mut rig = Rig::new(1000);
    let [sent, other] = [(); 2].map(|()| rig.packet(rig.round()));
    let mut calls = [1, 4].map(|seat| rig.submit(0, seat, &sent)).to_vec();
    rig.run(3);
    calls.push(rig.collect(0, 2, &sent));
    let stranger = rig.collect(0, 2, &other);
    rig.run(3);
    assert_eq!(rig.told(calls[0])[0], Response::Taken(sent.token()));
    for call in calls {
        let [.., Response::Accepted(acceptance), Response::Answered(one)] = &rig.told(call)[..]
        else {
            panic!("{:?}", rig.told(call));
        };
        assert_eq!(acceptance.receipt.body.input.count, 1);
        check_acceptance(&rig.roster, sent.digest(0), acceptance).unwrap();
        check_answered(&rig.roster, acceptance, (&one.returned, &one.path, &one.answer)).unwrap();
        assert!(check_acceptance(&rig.roster, other.digest(0), acceptance).is_err());
    }
    rig.run(3);
    let late = rig.collect(0, 2, &sent);
    rig.run(1);
    assert_eq!([stranger, late].map(|call| rig.why(call)), [Some(Decline::Unknown); 2]);
}

/// The last words that one gateway has for 80 of a room of 100, which is four times its share.
/// Half ask while the batch is out, and half once it has ended.
fn collected(answers: Fate) -> Vec<Response> {
    let (mut rig, mut calls) = (Rig::new(100), Vec::new());
    let sent = rig.packet(rig.round());
    let limit = Schedule::limit(rig.round(), Step::DELIVERED.next().unwrap());
    rig.meddle(move |_, it| if let Message::Answers(_) = it { answers } else { Fate::Pass });
    let first = rig.submit(0, 1, &sent);
    for told in [2, 3] {
        while rig.told(first).len() < told {
            assert!(rig.round() <= limit);
            rig.world.run_for(ROUND / 100);
        }
        calls.extend((0..40).map(|n| rig.collect(n % 16, 2, &sent)));
    }
    rig.run(1);
    calls.into_iter().map(|call| rig.told(call).pop().unwrap()).collect()
}

#[test]
fn a_gateway_gives_a_verdict_to_more_phones_than_its_share() {
    let told = collected(Fate::Lose);
    assert_eq!(told.iter().filter(|one| matches!(one, Response::Verdict(_))).count(), 80);
}

#[test]
fn a_gateway_collects_no_more_answers_than_its_share() {
    let told = collected(Fate::Pass);
    let answers = told.iter().filter(|one| matches!(one, Response::Answered(_))).count();
    let busy = told.iter().filter(|one| matches!(one, Response::Declined(Decline::Busy, _)));
    assert_eq!((answers, busy.count()), (25, 55));
}

#[test]
fn answers_that_wait_on_the_disk_are_collected_as_they_were_first_given() {
    let mut rig = Rig::new(1000);
    let sent = [(); 12].map(|()| rig.packet(rig.round()));
    let uploads = Vec::from_iter((0..12).map(|n| rig.submit(n, n % SEATS, &sent[n])));
    rig.world.with(rig.relays[0], |relay, _| relay.set_part_packets(1));
    rig.run(4);
    let files = rig.world.disk(rig.relays[0]).list().unwrap();
    assert!(files.iter().any(|file| file.starts_with("cargo-")));
    for (n, (one, upload)) in sent.iter().zip(uploads).enumerate() {
        let again = rig.collect(n, 2, one);
        rig.world.run_for(ROUND / 10);
        let [first, second] = [upload, again].map(|call| match rig.told(call).pop() {
            Some(Response::Answered(it)) => (it.answer, it.path),
            other => panic!("{other:?}"),
        });
        assert_eq!(first, second);
    }
}

#[test]
fn a_collect_after_pending_gets_the_answer_and_costs_the_entry_nothing() {
    let mut rig = Rig::new(1000);
    let collects = Rc::new(RefCell::new(Vec::new()));
    let seen = collects.clone();
    rig.meddle(move |_, message| match message {
        Message::Batch(_) => Fate::Delay(ROUND * 3 / 4),
        Message::FromGateway(FromGateway::Requests(_, requests)) => {
            seen.borrow_mut().extend(requests.collects);
            Fate::Pass
        }
        _ => Fate::Pass,
    });
    let call = rig.submit_new(0, 1);
    rig.run(6);
    let is_pending = |one: &Response| matches!(one, Response::Declined(Decline::Pending, _));
    assert!(call.heard(&rig.world).iter().any(is_pending) && rig.is_answered(call));
    assert_eq!(collects.take(), []);
}

/// The entry falls silent once it has the first packet.
#[test]
fn no_request_is_held_for_over_two_and_a_half_rounds() {
    let mut rig = Rig::new(1000);
    let (now, entry) = (rig.round(), rig.relays[0].0);
    let [sent, early] = [now, now + 4].map(|round| rig.packet(round));
    let (spans, silent) = (Rc::new(RefCell::new(BTreeMap::new())), rig.world.elapsed() + ROUND / 4);
    let seen = spans.clone();
    rig.world.watch(move |passing| {
        match passing.via {
            Via::Request(id) => _ = seen.borrow_mut().insert(id, (passing.at, passing.at)),
            Via::Response(id) => _ = seen.borrow_mut().entry(id).and_modify(|it| it.1 = passing.at),
            Via::Link => {}
        }
        let is_for_gateway = matches!(
            bulk::decode(passing.bytes),
            Ok(Message::ToGateway(_) | Message::Forwarded(..))
        );
        if passing.from == entry && is_for_gateway && passing.at > silent {
            Fate::Lose
        } else {
            Fate::Pass
        }
    });
    let mut calls = vec![rig.submit(0, 1, &sent)];
    rig.world.run_for(ROUND / 2);
    calls.extend([
        rig.submit(0, 1, &early),
        rig.collect(0, 2, &sent),
        rig.send(0, 1, &Request::Offer { round: now + 4, cascade: 0, wants_bulletins: true }),
        rig.send(
            0,
            1,
            &Request::Ask { batch: sent.batch, hop: Hop::ENTRY, question: Question::Trail },
        ),
    ]);
    rig.run(20);
    for call in calls {
        assert!(matches!(rig.told(call)[..], [.., Response::Declined(..)]), "{:?}", rig.told(call));
    }
    let longest = spans.take().into_values().map(|(first, last)| last - first).max().unwrap();
    let way_there = Duration::from_millis(6);
    assert!((2 * ROUND..=ROUND * 5 / 2 + way_there).contains(&longest), "{longest:?}");
    assert!(rig.witnesses.iter().all(|one| rig.world.status(*one)["gateway_requests_open"] == 0));
}

#[test]
fn a_batch_has_stopped_only_once_its_bytes_no_longer_explain_the_wait() {
    for (packets, has_stopped) in [(1, true), (64, false)] {
        let mut rig = Rig::with(Params { least_line: 125_000, ..Params::default() });
        let third = rig.relays[2].0;
        rig.meddle(move |passing, message| match message {
            Message::Batch(_) if passing.to == third => Fate::Delay(ROUND * 45 / 100),
            _ => Fate::Pass,
        });
        rig.run_into_round(ROUND * 7 / 10);
        let calls = Vec::from_iter((0..packets).map(|n| rig.submit_new(n % 16, 0)));
        rig.run(2);
        assert!(rig.is_answered(calls[0]));
        let heard = calls[0].heard(&rig.world);
        assert_eq!(heard.contains(&Response::Stopped), has_stopped, "{packets}");
    }
}
