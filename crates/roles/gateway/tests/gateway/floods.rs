//! A flood takes only what nobody else needs.

use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Decline, Message, Request};
use lanternwire_protocol::{FromGateway, Requests, codec};
use lanternwire_rig::upload_of;

use crate::rig::{ROUND, Rig, SEATS};

/// One address sends a gateway `count` packets, and then 15 others one each. Gives how many of each
/// kind were accepted.
fn flood(rig: &mut Rig, count: usize) -> [usize; 2] {
    let mut send = |caller| {
        let call = rig.submit_new(caller, 2);
        rig.world.run_for(ROUND / 1000);
        call
    };
    let flood = Vec::from_iter((0..count).map(|_| send(0)));
    let phones = Vec::from_iter((1..=15).map(&mut send));
    rig.run_into_round(ROUND / 4);
    [flood, phones].map(|calls| rig.accepted(&calls))
}

#[test]
fn a_flood_from_one_address_takes_only_the_room_that_others_leave() {
    let mut rig = Rig::new(300);
    for _ in 0..2 {
        let [flood, phones] = flood(&mut rig, 400);
        assert!((300 / 2..=300).contains(&flood) && phones == 15, "{flood} {phones}");
    }
}

#[test]
fn a_flood_gains_nothing_by_pausing() {
    let mut rig = Rig::new(300);
    flood(&mut rig, 200);
    for pause in [1, 1, 20] {
        (0..pause).for_each(|_| assert_eq!(flood(&mut rig, 0), [0, 15]));
        assert_eq!(flood(&mut rig, 200)[1], 15, "after {pause} rounds");
    }
}

#[test]
fn a_flood_from_one_address_does_not_shut_out_the_phones_that_share_another() {
    let (mut rig, mut shared) = (Rig::new(300), Vec::new());
    for turn in 1..=400 {
        for origin in [0].into_iter().chain((turn % 20 == 0).then_some(1)) {
            let call = rig.submit_new(origin, 2);
            shared.extend((origin == 1).then_some(call));
            rig.world.run_for(ROUND / 1000);
        }
    }
    rig.run_into_round(ROUND / 4);
    assert_eq!(rig.accepted(&shared), 20);
}

/// The seat ignores its credit, and claims callers without end. Each other seat has nine tenths of an
/// even share to send.
#[test]
fn a_flood_from_one_seat_takes_nothing_that_the_others_need() {
    let mut rig = Rig::new(300);
    rig.run_into_round(rig.roster.params.schedule().slots().start);
    let (round, entry, mut calls) = (rig.round(), rig.roster.cascades[0][0].id, Vec::new());
    for turn in 0..54 {
        let uploads = [(); 20].map(|()| upload_of(&rig.packet(round)));
        let requests = Requests {
            callers: u32::MAX,
            submits: (20 * turn..).take(20).map(|ticket| (ticket, 0)).collect(),
            packets: uploads.iter().flat_map(|one| one.packet.clone()).collect(),
            ..Requests::default()
        };
        let bundle = Message::FromGateway(FromGateway::Requests(uploads[0].batch, requests));
        rig.world.with(rig.witnesses[0], |_, io| io.send(entry, codec::encode(&bundle)));
        calls.extend((1..SEATS).map(|seat| rig.submit_new(turn as usize % 16, seat)));
        rig.world.run_for(ROUND / 90);
    }
    let counts = rig.record(|_, message| match message {
        Message::Batch(batch) => Some(batch.receipts[0].body.input.count),
        _ => None,
    });
    rig.run_into_round(ROUND / 4);
    assert_eq!(rig.accepted(&calls), 4 * 54);
    let taken = counts.borrow()[0] as usize;
    assert!((4 * 54 + 1..=rig.roster.params.most_taken(300)).contains(&taken), "{taken}");
}

/// One address asks a gateway 200 times for some packet, and then a phone asks once for its own.
fn collect_after_a_flood(names_a_packet: bool) {
    let mut rig = Rig::new(100);
    let sent = rig.packet(rig.round());
    rig.submit(0, 1, &sent);
    rig.run(1);
    let packet = if names_a_packet { sent.digest(0) } else { Default::default() };
    (0..200).for_each(|_| _ = rig.send(1, 2, &Request::Collect { batch: sent.batch, packet }));
    rig.world.run_for(ROUND / 16);
    let phone = rig.collect(0, 2, &sent);
    rig.run(2);
    assert!(rig.is_accepted(phone), "the phone is refused: {:?}", rig.why(phone));
}

#[test]
fn one_address_cannot_use_up_a_gateways_collects() {
    collect_after_a_flood(false);
}

#[test]
fn one_address_cannot_use_up_a_gateways_answers_by_collecting_a_real_packet() {
    collect_after_a_flood(true);
}

/// A quarter of a share is what each seat gets when another of the five has failed.
#[test]
fn beside_a_flood_for_many_real_packets_a_carrier_collects_a_quarter_of_a_seats_share() {
    let mut rig = Rig::new(200);
    let sent = [(); 12].map(|()| rig.packet(rig.round()));
    sent.iter().enumerate().for_each(|(caller, one)| _ = rig.submit(caller, 1, one));
    rig.run(1);
    let flood = Vec::from_iter(sent.iter().cycle().take(400).map(|one| rig.collect(1, 2, one)));
    rig.world.run_for(ROUND / 16);
    let carrier = Vec::from_iter(sent[..10].iter().map(|one: &Sent| rig.collect(0, 2, one)));
    rig.run(2);
    let answered =
        [flood, carrier].map(|calls| calls.iter().filter(|call| rig.is_answered(**call)).count());
    assert!(answered[0] >= 30 && answered[1] == 10, "{answered:?}");
}

#[test]
fn one_address_cannot_use_up_the_places_of_early_callers() {
    let mut rig = Rig::new(100);
    let early = Request::Offer { round: rig.round() + 2, cascade: 0, wants_bulletins: true };
    let flood = Vec::from_iter((0..4100).map(|_| rig.send(1, 0, &early)));
    rig.world.run_for(ROUND / 100);
    let phone = rig.send(2, 0, &early);
    rig.world.run_for(ROUND / 100);
    assert_eq!(rig.told(phone), []);
    assert_eq!(flood.iter().filter(|call| rig.why(**call) == Some(Decline::Busy)).count(), 4);
}
