//! Doors that are shut, swallow packets, keep answers or are full, and answers that are late.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_client::{Ending, Event, State};
use lanternwire_machine::{Duration, Input, Machine, NodeId};
use lanternwire_protocol::wire::{Decline, Request, Response, Status};
use lanternwire_protocol::{
    HOPS, Offer, Params, Placard, Round, Says, Schedule, Signed, Token, codec,
};
use lanternwire_world::{Fate, Handle, Node, Via};

use crate::rig::{ME, Phone, Rig, params};

#[derive(Default)]
struct Calls {
    /// The round that each hello named, and when it left.
    hellos: Vec<(Round, Duration)>,
    uploads: u32,
    collects: u32,
    inquiries: u32,
    /// When the first of each was sent to a phone.
    answer_at: Option<Duration>,
    verdict_at: Option<Duration>,
}

/// What a watcher sees go to a door or come from it.
enum Seen<'a> {
    Request(&'a Request),
    Response(&'a Response),
}

/// Gives `count` phones one slot each, in one round, and counts their calls. `fate` is given each
/// message with its server.
fn one_slot(
    rig: &mut Rig,
    count: u32,
    mut fate: impl FnMut(Node, Seen) -> Fate + 'static,
) -> (Handle<Phone>, Calls) {
    let phones = rig.add_phones(count);
    rig.world.with(phones, |one, _| one.phones.set_awake(|_, _| false));
    rig.connect(phones);
    rig.run(10);
    let calls = Rc::new(RefCell::new(Calls::default()));
    let counted = calls.clone();
    rig.world.watch(move |passing| {
        let mut calls = counted.borrow_mut();
        match (passing.via, codec::decode(passing.bytes), codec::decode(passing.bytes)) {
            (Via::Request(_), Ok(request), _) => {
                match request {
                    Request::Hello { round, .. } => calls.hellos.push((round, passing.at)),
                    Request::Submit { .. } => calls.uploads += 1,
                    Request::Collect { .. } => calls.collects += 1,
                    Request::Inquire(_) => calls.inquiries += 1,
                    _ => {}
                }
                fate(passing.to, Seen::Request(&request))
            }
            (Via::Response(_), _, Ok(response)) => {
                match response {
                    Response::Verdict(_) => _ = calls.verdict_at.get_or_insert(passing.at),
                    Response::Answered(_) => _ = calls.answer_at.get_or_insert(passing.at),
                    _ => {}
                }
                fate(passing.from, Seen::Response(&response))
            }
            _ => Fate::Pass,
        }
    });
    rig.world.with(phones, |one, io| {
        let round = one.phones.round(io.now).unwrap() + 2;
        one.phones.set_awake(move |slot, _| slot.round == round);
    });
    rig.run(20);
    assert_eq!(rig.phone(phones).waits().len(), count as usize, "every packet is confirmed");
    (phones, calls.take())
}

/// One cascade with rounds of 4 s, and its doors from the entry on.
fn cascade() -> (Rig, [NodeId; HOPS]) {
    let mut rig = Rig::new(Params { round_ms: 4000, ..params() }, 5);
    let phone = rig.phones(1);
    rig.world.with(phone, |one, _| one.phones.set_awake(|_, _| false));
    let doors = rig.roster(phone).cascades[0].each_ref().map(|relay| relay.id);
    (rig, doors)
}

/// The batches in which first tries were answered, and how many were.
fn first_tries(phones: &Phone) -> (usize, usize) {
    let answered = phones.all(|event| match event {
        Event::Ended { id, sent, ending: Ending::Answered, .. } if id.number == 0 => {
            Some(sent.batch)
        }
        _ => None,
    });
    (answered.iter().collect::<BTreeSet<_>>().len(), answered.len())
}

#[test]
fn a_packet_costs_one_connection_and_the_five_doors_share_them() {
    let (mut rig, doors) = cascade();
    let (_, calls) = one_slot(&mut rig, 500, |_, _| Fate::Pass);
    assert_eq!(
        (calls.hellos.len(), calls.uploads, calls.collects, calls.inquiries),
        (500, 500, 0, 0)
    );
    for door in doors {
        let taken = rig.world.status(rig.node(door))["door_packets"].as_u64().unwrap();
        assert!((70..130).contains(&taken), "{taken}");
    }
}

#[test]
fn one_open_door_keeps_a_cohort_in_its_batch_and_a_shut_one_costs_no_upload() {
    for open in [0, 3] {
        let (mut rig, doors) = cascade();
        rig.lie(move |door, request| {
            let shut = door != doors[open] && matches!(request, Request::Hello { .. });
            shut.then_some(Response::Declined(Decline::Closed, Status::default()))
        });
        let (phones, calls) = one_slot(&mut rig, 50, |_, _| Fate::Pass);
        assert_eq!((first_tries(rig.phone(phones)), calls.uploads), ((1, 50), 50));
    }
}

#[test]
fn a_door_that_is_silent_or_swallows_or_forges_the_token_costs_only_its_turn() {
    for trick in 0..3 {
        let (mut rig, doors) = cascade();
        let cheat = rig.node(doors[2]);
        rig.lie(move |door, request| {
            let forges =
                trick == 2 && door == doors[2] && matches!(request, Request::Submit { .. });
            forges.then_some(Response::Taken(Token::default()))
        });
        let (phones, calls) = one_slot(&mut rig, 200, move |door, seen| match (trick, seen) {
            (0, Seen::Request(_)) | (1, Seen::Request(Request::Submit { .. })) if door == cheat => {
                Fate::Lose
            }
            _ => Fate::Pass,
        });
        assert_eq!(first_tries(rig.phone(phones)), (1, 200));
        assert!(if trick == 0 {
            calls.uploads == 200
        } else {
            (220..265).contains(&calls.uploads)
        });
    }
}

#[test]
fn an_answer_that_doors_keep_is_collected_at_another_without_a_complaint() {
    let (mut rig, doors) = cascade();
    let cheats = [rig.node(doors[0]), rig.node(doors[3])];
    let (phones, calls) = one_slot(&mut rig, 100, move |door, seen| match seen {
        Seen::Response(Response::Accepted(_)) if door == cheats[0] => Fate::Lose,
        Seen::Response(Response::Answered(_)) if cheats.contains(&door) => Fate::Lose,
        _ => Fate::Pass,
    });
    assert_eq!(first_tries(rig.phone(phones)), (1, 100));
    assert!((30..80).contains(&calls.collects), "{}", calls.collects);
    assert_eq!(rig.phone(phones).phones.complaints(), 0);
}

#[test]
fn a_phone_complains_only_once_every_door_has_failed_it_and_its_visits_end() {
    let (mut rig, _) = cascade();
    let (asked, mut first) = (Rc::new(RefCell::new(BTreeSet::new())), None);
    let seen_at = asked.clone();
    let (phone, calls) = one_slot(&mut rig, 1, move |door, seen| match seen {
        Seen::Response(Response::Answered(one))
            if *first.get_or_insert(one.returned.body.batch) == one.returned.body.batch =>
        {
            seen_at.borrow_mut().insert(door);
            Fate::Lose
        }
        _ => Fate::Pass,
    });
    assert_eq!((asked.borrow().len(), rig.phone(phone).phones.complaints()), (HOPS, 1));
    assert!(calls.collects <= 8, "{}", calls.collects);
}

#[test]
fn a_witness_that_overtakes_the_answer_causes_no_complaint() {
    let run = |fate| {
        let (mut rig, mut first) = (cascade().0, None);
        let (phone, calls) = one_slot(&mut rig, 1, move |_, seen| match seen {
            Seen::Response(Response::Answered(one))
                if *first.get_or_insert(one.returned.body.batch) == one.returned.body.batch =>
            {
                fate
            }
            _ => Fate::Pass,
        });
        (first_tries(rig.phone(phone)).1, calls)
    };
    let (answered, Calls { answer_at, verdict_at, .. }) = run(Fate::Lose);
    assert_eq!(answered, 0);
    let (answered, calls) =
        run(Fate::Delay(verdict_at.unwrap() - answer_at.unwrap() + Duration::from_secs(4)));
    assert!(answered == 1 && calls.verdict_at.is_some());
}

/// How many rounds after its own a packet whose answer never comes is tried again, if the entry
/// repeats its placard with this journey once it has signed for the packet.
fn retried_after(journey: Option<u16>) -> u64 {
    let (mut rig, doors) = cascade();
    let phone = rig.add_phones(1);
    rig.world.with(phone, |one, _| one.phones.set_awake(|_, _| false));
    rig.connect(phone);
    rig.run(10);
    let (hellos, shown) = (Rc::new(RefCell::new(Vec::new())), Rc::new(RefCell::new(None)));
    let (greeted, seen) = (hellos.clone(), shown.clone());
    rig.world.watch(move |passing| {
        match (passing.via, codec::decode(passing.bytes), codec::decode(passing.bytes)) {
            (Via::Request(_), Ok(Request::Hello { round, .. }), _) => {
                greeted.borrow_mut().push(round)
            }
            (Via::Response(_), _, Ok(Response::Placard(one))) => {
                *seen.borrow_mut() = Some(one.body)
            }
            (Via::Response(_), _, Ok(Response::Answered(_))) => return Fate::Lose,
            _ => {}
        }
        Fate::Pass
    });
    rig.world.with(phone, |one, io| {
        let round = one.phones.round(io.now).unwrap() + 2;
        one.phones.set_awake(move |slot, _| slot.round == round);
    });
    rig.until(5, "the entry signs", |rig| {
        rig.phone(phone).count(|event| matches!(event, Event::Accepted { .. })) > 0
    });
    let Some(Placard { batch, says: Says::Open(offer) }) = shown.take() else { panic!("no offer") };
    if let Some(journey) = journey {
        let entry = rig.coalition.relays.iter().find(|one| one.id() == doors[0]).unwrap();
        let placard = Placard { batch, says: Says::Open(Offer { journey, ..offer }) };
        let bytes = codec::encode(&Response::Placard(Box::new(Signed::new(placard, entry))));
        rig.world.with(phone, |one, io| {
            one.handle(Input::Reply { call: one.heard_on.unwrap(), bytes }, io)
        });
    }
    let retry = || hellos.borrow().iter().copied().find(|round| *round > batch.round);
    rig.until(20, "the phone tries again", |_| retry().is_some());
    retry().unwrap().0 - batch.round.0
}

#[test]
fn an_entry_puts_a_retry_off_by_offering_a_longer_journey_but_only_up_to_the_cap() {
    let cap = 100 * Schedule::JOURNEY_ROUNDS as u16;
    let journeys = [None, Some(200), Some(cap), Some(2 * cap), Some(u16::MAX)];
    assert_eq!(journeys.map(retried_after), [3, 5, 6, 6, 6]);
}

#[test]
fn phones_that_could_not_connect_in_their_round_come_back_spread_over_half_the_next() {
    let (mut rig, mut first) = (cascade().0, None);
    let (_, calls) = one_slot(&mut rig, 200, move |_, seen| match seen {
        Seen::Request(Request::Hello { round, .. }) if *first.get_or_insert(*round) == *round => {
            Fate::Lose
        }
        _ => Fate::Pass,
    });
    let again: Vec<_> =
        calls.hellos.iter().filter(|(round, _)| *round == calls.hellos[0].0 + 1).collect();
    assert_eq!((again.len(), calls.uploads), (200, 200));
    for fifth in 0..5 {
        let from = again[0].1 + Duration::from_millis(400) * fifth;
        let count = again
            .iter()
            .filter(|(_, at)| (from..from + Duration::from_millis(400)).contains(at))
            .count();
        assert!((20..65).contains(&count), "{count} in fifth {fifth}");
    }
}

#[test]
fn a_network_that_is_full_or_closed_is_asked_ever_less_and_still_at_the_end() {
    let calls = |why| {
        let mut rig = Rig::new(Params { round_ms: 4000, ..params() }, 30);
        let mut first = None;
        rig.lie(move |_, request| {
            let Request::Hello { round, .. } = request else { return None };
            let refuses = *round < *first.get_or_insert(*round) + 7;
            refuses.then_some(Response::Declined(why, Status::default()))
        });
        let calls = one_slot(&mut rig, 1, |_, _| Fate::Pass).1;
        assert_eq!(calls.uploads, 1);
        calls.hellos.len()
    };
    assert_eq!(calls(Decline::Busy), 2 + 1 + (1 + 1) + 1);
    assert_eq!(calls(Decline::Closed), HOPS + 5 * 3 + 2 * (2 + 2) + 1);
}

/// Whether a fragment is stored by the retry that follows its first cascade's failure.
fn rides(fail: impl FnOnce(&mut Rig, [NodeId; HOPS])) -> bool {
    let mut rig =
        Rig::new(Params { round_ms: 4000, slot_rounds: 8, witness_loops: 1, ..params() }, 10);
    let phone = rig.phones(1);
    rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
    let doors = rig.roster(phone).cascades[0].each_ref().map(|relay| relay.id);
    fail(&mut rig, doors);
    rig.run(8);
    let newsroom = rig.roster(phone).newsroom_mailboxes().next().unwrap().0;
    for _ in 0..3 {
        rig.world.with(phone, |one, io| one.phones.send_tip(ME, newsroom, "A tip.", io).unwrap());
        rig.run(8 * 20);
    }
    let phone = rig.phone(phone);
    assert_eq!(
        phone.count(|event| matches!(event, Event::Message { state: State::Stored, .. })),
        3
    );
    let carrying =
        phone.all(|event| if let Event::Carries(slot, _) = event { Some(*slot) } else { None });
    let is_retry = |event: &Event| matches!(event, Event::Accepted { id, .. } if id.number > 0 && carrying.contains(&id.slot));
    let retried = phone.count(is_retry);
    assert!(retried > 0);
    // A fragment that is left behind takes another slot. A short tip has two.
    assert!([3 * 2, 3 * 2 + retried].contains(&carrying.len()), "{} {retried}", carrying.len());
    carrying.len() == 3 * 2
}

#[test]
fn a_fragment_rides_a_retry_only_when_witnesses_list_its_cascade_as_closed() {
    assert!(rides(|rig, doors| rig.world.kill(rig.node(doors[3]))));
    assert!(!rides(|rig, doors| {
        rig.lie(move |door, request| {
            let shut = doors.contains(&door) && matches!(request, Request::Hello { .. });
            shut.then_some(Response::Declined(Decline::Closed, Status::default()))
        })
    }));
}

#[test]
fn a_door_that_passes_a_fragment_on_and_denies_it_cant_have_it_sent_twice_in_one_slot() {
    let mut rig = Rig::new(Params { slot_rounds: 4, ..params() }, 5);
    let phone = rig.phones(1);
    let newsroom = rig.roster(phone).newsroom_mailboxes().next().unwrap().0;
    rig.world.with(phone, |one, io| one.phones.send_tip(ME, newsroom, "A tip.", io).unwrap());
    // Each slot's first packet goes nowhere, so any fragment that arrives came by a retry.
    let mut first = (Round(0), Default::default());
    rig.lie(move |_, request| {
        let Request::Submit { round, epoch, packet, .. } = request else { return None };
        if *round >= first.0 + 4 {
            first = (*round, packet.clone());
        }
        let status = Status { epoch: *epoch + 1, ..Status::default() };
        (first.1 == *packet).then_some(Response::Declined(Decline::WrongEpoch, status))
    });
    rig.run(120);
    let carried = rig.phone(phone).count(|event| matches!(event, Event::Carries(..)));
    assert!(carried >= 4 && rig.phone(phone).waits().len() >= 25 && rig.texts().is_empty());
}
