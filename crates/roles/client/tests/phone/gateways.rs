//! Gateways that are shut, swallow packets, keep answers or are full, and answers that are late.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_client::{Ending, Event, State};
use lanternwire_machine::{Duration, NodeId};
use lanternwire_protocol::wire::{
    Decline, Message, Present, Question, Request, Response, Status, Upload,
};
use lanternwire_protocol::{HOPS, Params, Placard, Round, Says, Signed, ToGateway, Token, codec};
use lanternwire_world::{Fate, Handle, Node, Via};

use crate::rig::{ME, Phone, Rig, params, place_asked};

#[derive(Default)]
struct Calls {
    /// The round that each request for a placard named.
    offers: Vec<Round>,
    uploads: u32,
    collects: u32,
    inquiries: u32,
    /// Those that are for an entry's verdict.
    questions: u32,
    /// When the first of each was sent to a phone.
    answer_at: Option<Duration>,
    verdict_at: Option<Duration>,
}

/// What a watcher sees go to a seat or come from it.
enum Seen<'a> {
    Request(&'a Request),
    Response(&'a Response),
    /// What it sends another server.
    Link(&'a Message),
}

/// Gives `count` phones one slot each, in one round, and counts their calls. `fate` is given each
/// message with its server.
fn one_slot(
    rig: &mut Rig,
    count: u32,
    fate: impl FnMut(Node, Seen) -> Fate + 'static,
) -> (Handle<Phone>, Calls) {
    slots(rig, count, 1, fate)
}

/// The same for a slot in each of several rounds, ten rounds apart.
fn slots(
    rig: &mut Rig,
    count: u32,
    slots: u64,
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
                    Request::Offer { round, .. } => calls.offers.push(round),
                    Request::Submit(_) => calls.uploads += 1,
                    Request::Collect { .. } => calls.collects += 1,
                    Request::Inquire(_) => calls.inquiries += 1,
                    Request::Ask { question: Question::Verdict, .. } => calls.questions += 1,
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
            (Via::Link, ..) => match codec::decode(passing.bytes) {
                Ok(message) => fate(passing.from, Seen::Link(&message)),
                Err(_) => Fate::Pass,
            },
            _ => Fate::Pass,
        }
    });
    rig.world.with(phones, |one, io| {
        let round = one.phones.round(io.now).unwrap() + 2;
        one.phones.set_awake(move |slot, _| (0..slots).any(|n| slot.round == round + 10 * n));
    });
    rig.run(20 + 10 * slots);
    assert_eq!(rig.phone(phones).phones.in_flight(), 0, "every slot is over");
    (phones, calls.take())
}

/// One cascade with rounds of 4 s, and five seats' gateways.
fn cascade() -> (Rig, Vec<NodeId>) {
    let mut rig = Rig::seated(Params { round_ms: 4000, ..params() }, 5, 5);
    let phone = rig.phones(1);
    rig.world.with(phone, |one, _| one.phones.set_awake(|_, _| false));
    let seats = rig.witnesses.clone();
    (rig, seats)
}

/// The batches in which packets were answered, and how many were.
fn answered(phones: &Phone) -> (usize, usize) {
    let answered = phones.all(|event| match event {
        Event::Ended { sent, ending: Ending::Answered, .. } => Some(sent.batch),
        _ => None,
    });
    (answered.iter().collect::<BTreeSet<_>>().len(), answered.len())
}

#[test]
fn a_packet_costs_two_requests_and_the_five_seats_share_them() {
    let (mut rig, seats) = cascade();
    let (phones, calls) = one_slot(&mut rig, 500, |_, _| Fate::Pass);
    assert_eq!(answered(rig.phone(phones)), (1, 500));
    assert_eq!(
        (calls.offers.len(), calls.uploads, calls.collects, calls.inquiries),
        (500, 500, 0, 0)
    );
    for seat in seats {
        let taken = rig.world.status(rig.node(seat))["gateway_packets"].as_u64().unwrap();
        assert!((70..130).contains(&taken), "{taken}");
    }
}

#[test]
fn a_shut_seat_costs_one_more_call_and_no_upload() {
    for (shut, why) in [(0, Decline::Closed), (3, Decline::Busy)] {
        let (mut rig, seats) = cascade();
        rig.lie(move |seat, request| {
            let shut = seat == seats[shut] && place_asked(request).is_some();
            shut.then_some(Response::Declined(why, Status::default()))
        });
        let (phones, calls) = one_slot(&mut rig, 50, |_, _| Fate::Pass);
        assert_eq!((answered(rig.phone(phones)), calls.uploads), ((1, 50), 50));
        assert!((53..70).contains(&calls.offers.len()), "{}", calls.offers.len());
    }
}

#[test]
fn two_shut_seats_keep_no_phone_from_its_cohorts_batch() {
    let (mut rig, seats) = cascade();
    rig.lie(move |seat, request| {
        let shut = seats[..2].contains(&seat) && place_asked(request).is_some();
        shut.then_some(Response::Declined(Decline::Closed, Status::default()))
    });
    let (phones, calls) = one_slot(&mut rig, 50, |_, _| Fate::Pass);
    assert_eq!((answered(rig.phone(phones)), calls.uploads), ((1, 50), 50));
}

#[test]
fn a_seat_that_is_silent_or_swallows_or_forges_the_token_costs_only_its_turn() {
    for trick in 0..3 {
        let (mut rig, seats) = cascade();
        let cheat = rig.node(seats[2]);
        rig.lie(move |seat, request| {
            let forges = trick == 2 && seat == seats[2] && matches!(request, Request::Submit(_));
            forges.then_some(Response::Taken(Token::default()))
        });
        let (phones, calls) = one_slot(&mut rig, 200, move |seat, seen| match (trick, seen) {
            (0, Seen::Request(_)) | (1, Seen::Request(Request::Submit(_))) if seat == cheat => {
                Fate::Lose
            }
            _ => Fate::Pass,
        });
        assert_eq!(answered(rig.phone(phones)), (1, 200));
        assert!(if trick == 0 {
            calls.uploads == 200
        } else {
            (220..265).contains(&calls.uploads)
        });
    }
}

#[test]
fn an_answer_that_seats_keep_is_collected_at_another_without_a_complaint() {
    let (mut rig, seats) = cascade();
    let cheats = [rig.node(seats[0]), rig.node(seats[3])];
    let (phones, calls) = one_slot(&mut rig, 100, move |seat, seen| match seen {
        Seen::Response(Response::Accepted(_)) if seat == cheats[0] => Fate::Lose,
        Seen::Response(Response::Answered(_)) if cheats.contains(&seat) => Fate::Lose,
        _ => Fate::Pass,
    });
    assert_eq!(answered(rig.phone(phones)), (1, 100));
    assert!((30..80).contains(&calls.collects), "{}", calls.collects);
    assert_eq!(rig.phone(phones).phones.complaints(), 0);
}

#[test]
fn a_phone_complains_only_once_four_seats_have_failed_it_and_uploads_no_more() {
    let (mut rig, _) = cascade();
    let (asked, mut first) = (Rc::new(RefCell::new(BTreeSet::new())), None);
    let seen_at = asked.clone();
    let (phone, calls) = one_slot(&mut rig, 1, move |seat, seen| match seen {
        Seen::Response(Response::Answered(one))
            if *first.get_or_insert(one.returned.body.batch) == one.returned.body.batch =>
        {
            seen_at.borrow_mut().insert(seat);
            Fate::Lose
        }
        _ => Fate::Pass,
    });
    assert_eq!((asked.borrow().len(), rig.phone(phone).phones.complaints()), (4, 1));
    assert_eq!((calls.offers.len(), calls.uploads, calls.collects), (1, 1, 3));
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
        (answered(rig.phone(phone)).1, calls)
    };
    let (answered, Calls { answer_at, verdict_at, .. }) = run(Fate::Lose);
    assert_eq!(answered, 0);
    let (answered, calls) =
        run(Fate::Delay(verdict_at.unwrap() - answer_at.unwrap() + Duration::from_secs(4)));
    assert!(answered == 1 && calls.verdict_at.is_some());
}

#[test]
fn a_phone_waits_for_no_answer_long_after_seats_have_given_up_their_calls() {
    let mut rig = cascade().0;
    // Alone in its batch, it is in the sample.
    let of_all = 3 * rig.witnesses.len() as u32;
    let mut verdicts = 0..10 + rig.witnesses.len() as u32 + of_all;
    let (phone, calls) = one_slot(&mut rig, 1, move |_, seen| match seen {
        Seen::Response(Response::Answered(_)) => Fate::Lose,
        Seen::Response(Response::Verdict(_)) if verdicts.next().is_some() => Fate::Lose,
        _ => Fate::Pass,
    });
    let waits = rig.phone(phone).all(|event| match event {
        Event::Ended { slot, at, .. } => Some(at.0 - slot.round.0),
        _ => None,
    });
    assert!(waits[0] > 16);
    assert_eq!(
        waits[0],
        7 + u64::from(calls.inquiries - of_all),
        "it asks once a round from the eighth"
    );
}

/// Its batch's lists are then fresh, and its verdict is in time even if it takes a trace.
#[test]
fn a_phone_whose_seats_have_all_hung_up_asks_a_witness_at_once() {
    let (mut rig, _) = cascade();
    let phone = rig.phones(1);
    rig.world.with(phone, |one, _| {
        one.forger = Some(Box::new(|response, _| {
            if let Response::Answered(_) = response {
                *response = Response::Done;
            }
        }));
    });
    rig.run(14);
    let waits = rig.phone(phone).all(|event| match event {
        Event::Ended { slot, at, ending: Ending::Batch(_), .. } => Some(at.0 - slot.round.0),
        _ => None,
    });
    assert!(!waits.is_empty() && waits.iter().all(|rounds| *rounds < 8), "{waits:?}");
}

/// The batch never reaches the third hop, and no seat passes the verdict on.
#[test]
fn a_phone_asks_the_entry_for_a_verdict_in_time_only_if_witnesses_fail_it_as_well_as_seats() {
    for (witnesses, questions) in [(Fate::Pass, 0), (Fate::Lose, 20)] {
        let (mut rig, mut sent) = (cascade().0, None);
        let (phones, calls) = one_slot(&mut rig, 20, move |_, seen| match seen {
            Seen::Request(Request::Submit(upload)) => {
                sent = Some(upload.batch);
                Fate::Pass
            }
            Seen::Request(Request::Inquire(_)) => witnesses,
            Seen::Link(Message::ToGateway(ToGateway::Responses(_, all)))
                if matches!(codec::decode(&all.head), Ok(Response::Verdict(_))) =>
            {
                Fate::Lose
            }
            Seen::Link(Message::Batch(one))
                if one.receipts.get(1).is_some_and(|one| Some(one.body.batch) == sent) =>
            {
                Fate::Lose
            }
            _ => Fate::Pass,
        });
        let in_time = rig.phone(phones).count(|event| {
            matches!(event, Event::Ended { slot, at, ending: Ending::Batch(_), .. }
                if *at < slot.round + 10)
        });
        assert_eq!((in_time, calls.questions), (20, questions));
    }
}

/// The requests for a placard of one phone in each of three slots, none of which is answered.
fn offers_in_vain(rig: &mut Rig, fate: Fate) -> Vec<usize> {
    let (phone, calls) = slots(rig, 1, 3, move |_, seen| match seen {
        Seen::Request(Request::Offer { .. }) => fate,
        _ => Fate::Pass,
    });
    assert_eq!((calls.uploads, calls.collects, calls.inquiries), (0, 0, 0));
    assert_eq!(rig.phone(phone).count(|event| matches!(event, Event::Unconfirmed(_))), 3);
    calls.offers.chunk_by(Round::eq).map(<[_]>::len).collect()
}

#[test]
fn seats_that_are_shut_or_full_or_silent_earn_few_calls_a_slot() {
    let declined = |why| {
        let mut rig = cascade().0;
        rig.lie(move |_, request| {
            place_asked(request).map(|_| Response::Declined(why, Status::default()))
        });
        offers_in_vain(&mut rig, Fate::Pass)
    };
    assert_eq!([Decline::Closed, Decline::Busy].map(declined), [[4; 3], [2; 3]]);
    assert!(
        offers_in_vain(&mut cascade().0, Fate::Lose).iter().all(|calls| (2..=4).contains(calls))
    );
}

#[test]
fn a_phone_that_gets_no_token_soon_calls_one_seat_a_slot() {
    let mut rig = cascade().0;
    let phone = rig.phones(1);
    rig.run(4);
    rig.lie(|_, request| {
        place_asked(request).map(|_| Response::Declined(Decline::Closed, Status::default()))
    });
    rig.world.with(phone, |one, _| one.calls.clear());
    rig.run(12);
    let asked = rig.phone(phone).calls.iter().map(|(.., bytes)| codec::decode(bytes).unwrap());
    let rounds = Vec::from_iter(asked.filter_map(|request| place_asked(&request)));
    let calls = Vec::from_iter(rounds.chunk_by(Round::eq).map(<[_]>::len));
    assert_eq!(calls[..10], [4, 4, 1, 1, 1, 1, 1, 1, 1, 1]);
}

#[test]
fn a_refused_connection_earns_a_third_seat() {
    let mut rig = Rig::seated(Params { round_ms: 4000, ..params() }, 7, 5);
    let phone = rig.phones(1);
    rig.world.with(phone, |one, _| one.phones.set_awake(|_, _| false));
    rig.witnesses[..2].iter().for_each(|id| rig.world.kill(rig.world.node_of(*id).unwrap()));
    let (phones, calls) = one_slot(&mut rig, 300, |_, _| Fate::Pass);
    // Their witnesses' mailboxes answer no cover.
    let accepted = rig.phone(phones).count(|event| matches!(event, Event::Accepted { .. }));
    assert_eq!((answered(rig.phone(phones)).0, accepted, calls.uploads), (1, 300, 300));
}

/// Has every seat answer the requests that `is_refused` picks with a placard that this hop has signed
/// as an entry. Gives the requests for a placard and the uploads of 400 slots.
fn placard_ends_slot(says: Says, hop: usize, is_refused: fn(&Request) -> bool) -> (usize, u32) {
    let mut rig = cascade().0;
    let phone = rig.phones(1);
    rig.world.with(phone, |one, _| one.phones.set_awake(|_, _| false));
    let tell = refusal(&rig, phone, says, hop);
    rig.lie(move |_, request| place_asked(request).filter(|_| is_refused(request)).map(&tell));
    let (phones, calls) = one_slot(&mut rig, 400, |_, _| Fate::Pass);
    assert_eq!(rig.phone(phones).count(|event| matches!(event, Event::Unconfirmed(_))), 400);
    (calls.offers.len(), calls.uploads)
}

/// Gives a round's refusal, with a placard that this hop has signed as an entry.
pub fn refusal(
    rig: &Rig,
    phone: Handle<Phone>,
    says: Says,
    hop: usize,
) -> impl Fn(Round) -> Response + use<> {
    let roster = rig.roster(phone);
    let key = rig
        .coalition
        .relays
        .iter()
        .find(|one| one.id() == roster.cascades[0][hop].id)
        .unwrap()
        .clone();
    move |round| {
        let placard = Some(Signed::new(Placard { batch: roster.batch(0, round), says }, &key));
        let (epoch, time_ms) = (roster.epoch, (2 * round.0 + 1) * roster.params.round_ms / 2);
        let status = Status { time_ms, ..Status::default() };
        Response::Present(Box::new(Present { status, epoch, placard, ..Present::default() }))
    }
}

#[test]
fn only_the_entrys_word_that_its_round_is_full_or_closed_spares_further_calls() {
    let is_upload = |request: &Request| matches!(request, Request::Submit(_));
    let [entrys, others] = [0, 1].map(|hop| placard_ends_slot(Says::Full, hop, is_upload));
    assert_eq!([entrys, others], [(400, 400), (400, 4 * 400)]);
    // The next seat may show the bulletins that move the lane.
    let closed = [0, 1].map(|hop| placard_ends_slot(Says::Closed, hop, |_| true));
    assert_eq!(closed, [(2 * 400, 0), (4 * 400, 0)]);
}

/// The slots that three short tips take in a network of two cascades, and the seats called in a slot.
fn cost_of_tips(fail: impl FnOnce(&mut Rig, Handle<Phone>, [NodeId; HOPS])) -> (usize, f64) {
    let mut rig =
        Rig::new(Params { round_ms: 4000, slot_rounds: 8, witness_loops: 1, ..params() }, 10);
    let phone = rig.phones(1);
    rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
    let relays = rig.roster(phone).cascades[0].each_ref().map(|relay| relay.id);
    fail(&mut rig, phone, relays);
    rig.run(8);
    let (offers, offered) = (Rc::new(RefCell::new(BTreeSet::new())), |rig: &Rig| {
        rig.phone(phone).count(|one| matches!(one, Event::Offered(_)))
    });
    let (counted, before) = (offers.clone(), offered(&rig));
    rig.world.watch(move |passing| {
        if let Ok(Request::Offer { round, .. }) = codec::decode(passing.bytes)
            && passing.from == phone.0
        {
            counted.borrow_mut().insert((round, passing.to));
        }
        Fate::Pass
    });
    let newsroom = rig.roster(phone).newsroom_mailboxes().next().unwrap().0;
    for _ in 0..3 {
        rig.world.with(phone, |one, io| one.phones.send_tip(ME, newsroom, "A tip.", io).unwrap());
        // An odd number of slots, so that the tips don't all begin in the same cascade.
        rig.run(8 * 21);
    }
    let stored = |event: &Event| matches!(event, Event::Message { state: State::Stored, .. });
    assert_eq!(rig.phone(phone).count(stored), 3);
    let carries =
        |event: &Event| if let Event::Carries(slot, _) = event { Some(*slot) } else { None };
    let carrying = rig.phone(phone).all(carries);
    let rides = rig.phone(phone).count(
        |event| matches!(event, Event::Confirmed { slot, by_ride: true, .. } if carrying.contains(slot)),
    );
    (carrying.len() + rides, offers.take().len() as f64 / (offered(&rig) - before) as f64)
}

#[test]
fn a_piece_passes_a_closed_cascade_on_its_one_call_only_if_witnesses_list_that() {
    let kill = |rig: &mut Rig, _, relays: [NodeId; HOPS]| rig.world.kill(rig.node(relays[3]));
    // A short tip has two pieces.
    assert_eq!(cost_of_tips(kill), (3 * 2, 1.0));
    let (carrying, _) = cost_of_tips(|rig, phone, relays| {
        kill(rig, phone, relays);
        let forge = |response: &mut Response, _: &[Event]| {
            if let Response::Present(one) = response {
                one.bulletins.clear();
            }
        };
        rig.world.with(phone, |one, _| one.forger = Some(Box::new(forge)));
    });
    assert!(carrying > 3 * 2, "{carrying}");
}

#[test]
fn a_seat_that_passes_a_piece_on_and_denies_it_cant_have_it_sealed_twice_in_one_slot() {
    let mut rig = Rig::new(Params { slot_rounds: 4, ..params() }, 5);
    let phone = rig.phones(1);
    let newsroom = rig.roster(phone).newsroom_mailboxes().next().unwrap().0;
    rig.world.with(phone, |one, io| one.phones.send_tip(ME, newsroom, "A tip.", io).unwrap());
    let packets = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = packets.clone();
    rig.lie(move |_, request| {
        let Request::Submit(Upload { batch, packet, .. }) = request else { return None };
        seen.borrow_mut().insert((batch.round, packet.clone()));
        let status = Status { epoch: batch.epoch + 1, ..Status::default() };
        Some(Response::Declined(Decline::WrongEpoch, status))
    });
    rig.run(120);
    let rounds: Vec<_> = packets.borrow().iter().map(|(round, _)| round.0).collect();
    let carried = rig.phone(phone).count(|event| matches!(event, Event::Carries(..)));
    assert!(carried >= 4 && rounds.len() >= 25 && rig.texts().is_empty());
    assert!(rounds.windows(2).all(|two| two[0] + 4 == two[1]), "{rounds:?}");
}

/// Until then a first response would show it how slow its path is.
#[test]
fn a_phone_hangs_up_on_silent_seats_two_rounds_after_its_own() {
    let (mut rig, _) = cascade();
    let phone = rig.phones(1);
    rig.world.with(phone, |one, _| {
        one.events.clear();
        one.phones.set_awake(|_, _| true);
    });
    rig.world.watch(move |passing| if passing.from == phone.0 { Fate::Lose } else { Fate::Pass });
    let has = |rig: &Rig, test: fn(&Event) -> bool| rig.phone(phone).count(test) > 0;
    while !has(&rig, |event| matches!(event, Event::Offered(_))) {
        rig.world.run_for(Duration::from_millis(40));
    }
    let is_over = |rig: &Rig| has(rig, |event| matches!(event, Event::Unconfirmed(_)));
    rig.run(2);
    assert!(!is_over(&rig));
    rig.run(1);
    assert!(is_over(&rig));
}
