//! What is refused is refused before anything is acknowledged, and no relay learns who sent the rest.

use lanternwire_machine::{Action, Input, Machine, Origin, RequestId};
use lanternwire_protocol::wire::{Decline, Question, Request, Response, Upload};
use lanternwire_protocol::{BatchId, Epoch, Hop, Says, codec};
use lanternwire_rig::upload_of;
use lanternwire_world::Node;

use crate::rig::{ROUND, Rig};

#[test]
fn a_gateway_declines_what_cant_be_carried_before_anything_is_acknowledged() {
    let mut rig = Rig::new(1000);
    let now = rig.round();
    let [good, early] = [now, now + 1].map(|round| rig.packet(round));
    let named = |batch| Upload { batch, ..upload_of(&good) };
    let cases = [
        (named(rig.roster.batch(0, now - 1)), Decline::WrongRound),
        (named(rig.roster.batch(0, now + 9)), Decline::WrongRound),
        (named(BatchId { epoch: Epoch(9), ..good.batch }), Decline::WrongEpoch),
        (
            Upload { packet: good.packet(0).split_off(1).into(), ..upload_of(&good) },
            Decline::Invalid,
        ),
        (named(BatchId { part: 1, ..good.batch }), Decline::Invalid),
        (Upload { batch: good.batch, ..upload_of(&early) }, Decline::Invalid),
    ];
    let asked = cases.map(|(upload, why)| (rig.send(0, 2, &Request::Submit(upload)), why));
    let good = rig.submit(0, 2, &good);
    rig.world.run_for(ROUND * 5 / 8);
    let early = rig.submit(0, 2, &early);
    rig.world.run_for(ROUND / 2);
    asked.into_iter().for_each(|(call, why)| assert_eq!(rig.why(call), Some(why)));
    assert!(rig.is_accepted(good) && !rig.is_accepted(early));
    rig.run(1);
    assert!(rig.is_accepted(early));
}

#[test]
fn a_closed_cascade_is_shown_by_its_entrys_signature() {
    let mut rig = Rig::new(1000);
    let says = |rig: &mut Rig| {
        let call = rig.send(
            0,
            1,
            &Request::Offer { round: rig.round(), cascade: 0, wants_bulletins: true },
        );
        rig.world.run_for(ROUND / 2);
        let [Response::Present(shown)] = &rig.told(call)[..] else {
            panic!("{:?}", rig.told(call))
        };
        let news =
            lanternwire_protocol::Consensus::of(shown.bulletins.iter().map(|one| one.body.clone()));
        let is_listed = news.lists(&rig.roster.batch(0, rig.round()));
        (shown.placard.as_ref().map(|one| rig.roster.check(one).unwrap().says), is_listed)
    };
    assert!(matches!(says(&mut rig), (Some(Says::Open(_)), false)));
    rig.world.kill(rig.relays[3]);
    rig.run(1);
    rig.run_into_round(ROUND / 4);
    assert!(matches!(says(&mut rig), (Some(Says::Closed), _) | (None, true)));
}

#[test]
fn a_caller_that_crowds_the_port_is_turned_away_at_once() {
    let mut rig = Rig::new(1000);
    let sent = rig.packet(rig.round());
    for request in [
        Request::Offer { round: rig.round() + 2, cascade: 0, wants_bulletins: true },
        Request::Submit(upload_of(&sent)),
    ] {
        let (bytes, origin) = (codec::encode(&request), Origin(0));
        rig.world.with(rig.witnesses[0], |witness, io| {
            witness.handle(
                Input::Request {
                    request: RequestId(1 << 40),
                    origin,
                    crowded: true,
                    scarce: false,
                    bytes,
                },
                io,
            );
            let Some(Action::Respond { bytes, last: true, .. }) = io.actions.last() else {
                panic!("it is held");
            };
            assert!(matches!(codec::decode(bytes), Ok(Response::Declined(Decline::Busy, _))));
        });
    }
}

/// The same requests come from one address, from another, and each from its own.
#[test]
fn no_relay_is_given_anything_that_depends_on_a_callers_address() {
    let addresses: [fn(usize) -> usize; 3] = [|_| 0, |_| 7, |n| n];
    let [first, others @ ..] = addresses.map(|address| {
        let mut rig = Rig::new(1000);
        let relays = Vec::from_iter(rig.relays.iter().map(|one| Node::from(*one)));
        let given = rig.record(move |passing, _| {
            relays.contains(&passing.to).then(|| (passing.at, passing.to, passing.bytes.clone()))
        });
        let mut calls = Vec::new();
        let mut send = |rig: &mut Rig, seat, request| {
            calls.push(rig.send(address(calls.len()), seat, &request));
            rig.world.run_for(ROUND / 100);
        };
        let sent = [(); 4].map(|()| rig.packet(rig.round()));
        sent.iter().for_each(|one| send(&mut rig, 1, Request::Submit(upload_of(one))));
        rig.run(2);
        for (one, hop) in sent.iter().zip(Hop::all()) {
            send(&mut rig, 2, Request::Collect { batch: one.batch, packet: one.digest(0) });
            send(&mut rig, 2, Request::Ask { batch: one.batch, hop, question: Question::Trail });
        }
        rig.run(1);
        let is_served =
            |call| matches!(rig.told(call)[..], [.., Response::Answered(_) | Response::Trail(_)]);
        assert!(calls.into_iter().all(is_served));
        given.take()
    });
    assert!(others.iter().all(|other| *other == first));
}
