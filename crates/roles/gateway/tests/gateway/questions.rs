//! Questions that a gateway puts to relays.

use lanternwire_protocol::wire::{Decline, Message, Question, Request, Response};
use lanternwire_protocol::{FromGateway, Hop, Round, codec};

use crate::rig::{ROUND, Rig};

fn ask(rig: &Rig, round: Round, question: Question) -> Request {
    Request::Ask { batch: rig.roster.batch(0, round), hop: Hop::ENTRY, question }
}

/// A rig, and a round whose batch has been answered.
fn after_a_batch() -> (Rig, Round) {
    let mut rig = Rig::new(100);
    let (round, call) = (rig.round(), rig.submit_new(0, 0));
    rig.run(1);
    assert!(rig.is_answered(call));
    (rig, round)
}

#[test]
fn a_relay_is_asked_for_a_trail_once_however_many_callers_want_it() {
    let (mut rig, round) = after_a_batch();
    let asked = rig.record(|_, it| {
        matches!(it, Message::FromGateway(FromGateway::Forward { .. })).then_some(())
    });
    let (trail, mut calls) = (ask(&rig, round, Question::Trail), Vec::new());
    for _ in 0..10 {
        calls.extend((0..16).map(|caller| rig.send(caller, 2, &trail)));
        rig.world.run_for(ROUND / 25);
    }
    assert!(calls.into_iter().all(|call| matches!(rig.told(call)[..], [Response::Trail(_)])));
    assert_eq!(asked.borrow().len(), 1);
}

#[test]
fn a_flood_of_questions_from_one_address_is_bounded_and_leaves_room_for_others() {
    let (mut rig, round) = after_a_batch();
    rig.world.set_delay(ROUND / 1000..=ROUND / 1000);
    let trail = ask(&rig, round, Question::Trail);
    let flood = Vec::from_iter((0..1000).map(|_| rig.send(0, 2, &trail)));
    let other = rig.send(1, 2, &trail);
    rig.world.run_for(ROUND / 10);
    assert_eq!(flood.iter().filter(|call| rig.why(**call) == Some(Decline::Busy)).count(), 744);
    assert!(matches!(rig.told(other)[..], [Response::Trail(_)]));
}

#[test]
fn a_flood_of_questions_from_one_seat_is_bounded_at_the_relay_and_leaves_room_for_others() {
    let (mut rig, round) = after_a_batch();
    rig.world.set_delay(ROUND / 1000..=ROUND / 1000);
    let refused = rig.record(|_, message| match message {
        Message::Forwarded(_, response) => {
            matches!(codec::decode(&response), Ok(Response::Declined(Decline::Busy, _)))
                .then_some(())
        }
        _ => None,
    });
    let (trail, entry) = (ask(&rig, round, Question::Trail), rig.roster.cascades[0][0].id);
    rig.world.with(rig.witnesses[0], |_, io| {
        for number in 0..1000 {
            let one =
                FromGateway::Forward { number, origin: number, request: codec::encode(&trail) };
            io.send(entry, codec::encode(&Message::FromGateway(one)));
        }
    });
    let other = rig.send(1, 2, &trail);
    rig.world.run_for(ROUND / 100);
    assert_eq!(refused.borrow().len(), 744);
    assert!(matches!(rig.told(other)[..], [Response::Trail(_)]));
}

#[test]
fn statements_are_the_trail_without_its_lists_from_memory_and_from_disk() {
    let (mut rig, round) = after_a_batch();
    for _ in 0..2 {
        let asked =
            [Question::Trail, Question::Statements].map(|it| rig.send(1, 2, &ask(&rig, round, it)));
        rig.world.run_for(ROUND / 10);
        let [whole, bare] = asked.map(|call| rig.told(call));
        let ([Response::Trail(whole)], [Response::Trail(bare)]) = (&whole[..], &bare[..]) else {
            panic!("{whole:?} {bare:?}");
        };
        let mut whole = whole.clone();
        assert_eq!((whole.lists.drain(..).len(), whole.back.lists.drain(..).len()), (6, 0));
        assert_eq!(whole, *bare);
        rig.run(10);
    }
}
