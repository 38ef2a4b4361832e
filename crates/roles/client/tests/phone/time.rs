//! Seats that lie about the time, and what it takes for a phone to ask it again.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_client::Event;
use lanternwire_gateway::{Config, Gateway};
use lanternwire_machine::{CallId, Duration, Machine as _, NodeId};
use lanternwire_protocol::wire::{Decline, Reading, Request, Response, Status, Time};
use lanternwire_protocol::{Bulletin, Epoch, GatewayCertificate, Identity, Params, Signed, codec};
use lanternwire_world::{Fate, Handle, Place, Via};

use crate::rig::{Phone, Rig, params, place_asked};

const TEN_DAYS_MS: i64 = 10 * 86_400_000;

/// The bulletins in the last answer to `Time`, and the requests for one.
#[derive(Default)]
struct Seen {
    now: Cell<Duration>,
    bulletins: Cell<Vec<Signed<Bulletin>>>,
    asked: Cell<u32>,
}

fn watch(rig: &mut Rig, delay: Duration) -> Rc<Seen> {
    let seen = Rc::new(Seen::default());
    let log = seen.clone();
    rig.world.watch(move |passing| {
        log.now.set(passing.at);
        match (passing.via, codec::decode(passing.bytes), codec::decode(passing.bytes)) {
            (Via::Request(_), Ok(Request::Time(_)), _) => log.asked.update(|count| count + 1),
            (Via::Response(_), _, Ok(Response::Time(time))) => log.bulletins.set(time.bulletins),
            _ => {}
        }
        let is_public = matches!(passing.via, Via::Request(_)) && !delay.is_zero();
        if is_public { Fate::Delay(delay) } else { Fate::Pass }
    });
    seen
}

/// Has `liars` give a time that is `ms` out, with the bulletins that were last seen.
fn lie(rig: &mut Rig, seen: &Rc<Seen>, liars: Vec<NodeId>, ms: i64) {
    let (seen, shown, tell) = (seen.clone(), seen.bulletins.take(), rig.time_teller());
    rig.lie(move |node, request| {
        let time_ms = (seen.now.get().as_millis() as u64).saturating_add_signed(ms);
        let (Request::Time(nonce), true) = (request, liars.contains(&node)) else { return None };
        Some(tell(node, *nonce, (Status { time_ms, ..Status::default() }, shown.clone())))
    });
}

fn has_the_round(rig: &Rig, phone: Handle<Phone>) -> bool {
    let round = rig.world.elapsed().div_duration_f64(rig.params.round()) as u64;
    lanternwire_machine::Machine::status(rig.phone(phone))["round"] == round
}

/// With a date that has gone wrong by an hour more, so that it must ask the time.
fn restart(rig: &mut Rig, phone: Handle<Phone>) {
    rig.world.kill(phone);
    rig.world.skew(phone, 3_600_000);
    rig.world.start(phone).unwrap();
}

/// Leaves the network three quarters of the way through a round, where every phone has polled.
fn started(seats: usize) -> (Rig, Handle<Phone>, Rc<Seen>) {
    let mut rig = Rig::seated(params(), seats, 5);
    let seen = watch(&mut rig, Duration::ZERO);
    let phone = rig.phones(1);
    restart(&mut rig, phone);
    rig.connect(phone);
    let (round, past) = (rig.params.round_ms, rig.world.elapsed().as_millis() as u64);
    rig.world.run_for(Duration::from_millis(2 * round - past % round + round * 3 / 4));
    (rig, phone, seen)
}

#[test]
fn two_hostile_seats_of_seven_never_give_a_waking_phone_a_false_time() {
    let (mut rig, phone, seen) = started(7);
    let (liars, round) = (rig.witnesses[..2].to_vec(), rig.params.round_ms as i64);
    for ms in [TEN_DAYS_MS, round, -round, -4 * round] {
        for _ in 0..40 {
            lie(&mut rig, &seen, liars.clone(), ms);
            restart(&mut rig, phone);
            rig.run(1);
            let has_clock = rig.phone(phone).phones.round(Default::default()).is_some();
            assert!(!has_clock || has_the_round(&rig, phone), "a lie of {ms} ms was believed");
            rig.run(3);
            assert!(has_the_round(&rig, phone), "a lie of {ms} ms");
            assert!(!rig.phone(phone).waits().is_empty(), "a lie of {ms} ms");
        }
    }
}

#[test]
fn a_phone_that_every_seat_has_fooled_is_put_right_once_they_stop() {
    let (mut rig, phone, seen) = started(4);
    rig.run(20);
    let (all, old) = (rig.witnesses.clone(), seen.bulletins.take());
    let ms = old[0].body.time_ms as i64 - rig.world.elapsed().as_millis() as i64 + 100;
    seen.bulletins.set(old);
    lie(&mut rig, &seen, all, ms);
    restart(&mut rig, phone);
    rig.until(2, "it has a clock", |rig| {
        rig.phone(phone).phones.round(Default::default()).is_some()
    });
    assert!(!has_the_round(&rig, phone));
    rig.lie(|_, _| None);
    let before = seen.asked.get();
    rig.until(20, "an answer", |rig| !rig.phone(phone).waits().is_empty());
    assert_eq!(seen.asked.get(), before + 3);
}

/// What an enemy makes of a seat's recorded reading, once it has put in the phone's nonce. It is given
/// that seat's witness's key, another seat's, a relay's, and the nonce that was signed.
type Forgery = fn(&mut Time, [&Identity; 3], [u8; 16]);

/// The enemy answers in the place of every seat, with what that said 20 rounds before.
fn believes_an_old_time(forge: Forgery) -> bool {
    let mut rig = Rig::new(Params { epoch_rounds: 20, lead_rounds: 5, ..params() }, 5);
    let phone = rig.phones(1);
    let (record, recorded) = std::sync::mpsc::channel();
    rig.world.watch(move |passing| {
        if let (Via::Response(_), Ok(Response::Time(time))) =
            (passing.via, codec::decode(passing.bytes))
        {
            record.send((time.reading.signer, *time)).ok();
        }
        Fate::Pass
    });
    for _ in 0..8 {
        restart(&mut rig, phone);
        rig.world.run_for(rig.params.round() / 16);
    }
    rig.run(20);
    let (old, relay) = (BTreeMap::from_iter(recorded.try_iter()), rig.coalition.relays[0].clone());
    let keys = Vec::from_iter(rig.coalition.authorities.iter().map(|one| one.witness.clone()));
    assert_eq!(old.len(), 4);
    rig.lie(move |node, request| {
        let Request::Time(nonce) = request else { return None };
        let (own, mut time) = (keys.iter().position(|key| key.id() == node)?, old[&node].clone());
        let signed = std::mem::replace(&mut time.reading.body.nonce, *nonce);
        forge(&mut time, [&keys[own], &keys[(own + 1) % 4], &relay], signed);
        Some(Response::Time(Box::new(time)))
    });
    restart(&mut rig, phone);
    rig.run(1);
    let has_clock = |rig: &Rig| rig.phone(phone).phones.round(Default::default()).is_some();
    let is_believed = lanternwire_rig::until(&mut rig, 19, |rig| rig.run(1), has_clock);
    rig.lie(|_, _| None);
    rig.until(60, "the phone recovers", |rig| !rig.phone(phone).waits().is_empty());
    is_believed
}

fn sign(time: &mut Time, key: &Identity) {
    time.reading = Signed::new(Reading::clone(&time.reading.body), key);
}

#[test]
fn whoever_holds_a_phones_connection_cannot_give_it_an_old_time_without_the_seats_own_keys() {
    let forgeries: [Forgery; 6] = [
        |time, _, signed| time.reading.body.nonce = signed,
        |_, _, _| {},
        |time, [_, other, _], _| sign(time, other),
        |time, [_, _, relay], _| sign(time, relay),
        |time, [_, _, relay], _| {
            let network = time.reading.body.network;
            time.certificate =
                Some(Signed::new(GatewayCertificate { network, gateway: relay.id() }, relay));
            sign(time, relay)
        },
        |time, [own, ..], _| sign(time, own),
    ];
    assert_eq!(forgeries.map(believes_an_old_time), [false, false, false, false, false, true]);
}

#[test]
fn a_phone_has_the_time_though_no_relay_runs() {
    let mut rig = Rig::new(Params { epoch_rounds: 20, lead_rounds: 5, ..params() }, 5);
    let phone = rig.phones(1);
    rig.relays.clone().iter().for_each(|id| rig.world.kill(rig.node(*id)));
    restart(&mut rig, phone);
    rig.until(15, "the phone has the time", |rig| has_the_round(rig, phone));
}

#[test]
fn a_phone_starts_while_no_witness_answers() {
    let (mut rig, phone, _) = started(4);
    // Each seat's gateway takes over its witness's public address.
    for (keys, seat) in rig.coalition.authorities.iter().zip(&rig.coalition.network.genesis().seats)
    {
        let (network, identity) =
            (rig.coalition.network.clone(), Identity::generate(rig.world.rng()));
        let body = GatewayCertificate { network: network.id(), gateway: identity.id() };
        let place = Place::public(identity.id(), seat.body.witness_site().address);
        let config = Config { network, identity, certificate: Signed::new(body, &keys.authority) };
        rig.world.add(place, move |io| Ok::<_, String>(Gateway::open(config.clone(), io)));
    }
    rig.run(10);
    rig.witnesses.clone().iter().for_each(|id| rig.world.kill(rig.node(*id)));
    rig.run(10);
    restart(&mut rig, phone);
    rig.until(15, "the phone has the time", |rig| has_the_round(rig, phone));
}

#[test]
fn gateways_that_cry_wolf_bring_few_surveys_and_slow_ones_bring_none() {
    let (mut rig, phone, seen) = started(4);
    let before = seen.asked.get();
    rig.lie(|_, request| {
        let status = Status { time_ms: TEN_DAYS_MS as u64, ..Status::default() };
        place_asked(request).map(|_| Response::Declined(Decline::WrongRound, status))
    });
    rig.run(200);
    let asked = seen.asked.get() - before;
    assert!((3..=7 * 3).contains(&asked), "{asked}");
    assert!(has_the_round(&rig, phone));

    let (mut rig, phone, _) = started(4);
    let late = rig.params.rounds(2);
    let seen = watch(&mut rig, late);
    rig.run(30);
    assert!(rig.phone(phone).count(|event| matches!(event, Event::Unconfirmed(_))) > 10);
    assert_eq!(seen.asked.get(), 0);
}

#[test]
fn a_phone_on_a_slow_path_calls_early_enough_to_make_its_round() {
    for round_trip_ms in [1200, 3000] {
        let mut rig = Rig::new(Params { round_ms: 4000, slot_rounds: 3, ..params() }, 5);
        let phone = rig.add_phones(1);
        let one_way = Duration::from_millis(round_trip_ms / 2);
        // A call's first request also waits for the handshake, and no other call's waits behind it.
        rig.world.watch(move |passing| match codec::decode(passing.bytes) {
            _ if ![passing.from, passing.to].contains(&phone.0) => Fate::Pass,
            Ok(Request::Submit(_)) => Fate::Delay(one_way),
            _ => Fate::Delay(one_way * if passing.from == phone.0 { 3 } else { 1 }),
        });
        rig.connect(phone);
        rig.send(phone, "A tip.");
        rig.until(40, "the tip is shown", |rig| rig.texts() == ["A tip."]);
        rig.answer("A reply.");
        rig.run(135);
        let phone = rig.phone(phone);
        assert!(phone.waits().len() > 40 && phone.replies() == ["A reply."]);
        assert_eq!(
            phone.all(|one| if let Event::Unconfirmed(slot) = one {
                Some(slot.round)
            } else {
                None
            }),
            [],
            "{round_trip_ms}"
        );
    }
}

#[test]
fn an_awake_phone_keeps_a_drifting_clock_right_with_no_survey() {
    for ppm in [-400, 400] {
        let mut rig = Rig::new(Params { slot_rounds: 4, ..params() }, 5);
        let phone = rig.phones(1);
        let seen = watch(&mut rig, Duration::ZERO);
        rig.world.drift(phone, ppm);
        rig.run(1500);
        assert_eq!(seen.asked.get(), 0);
        assert_eq!(rig.phone(phone).count(|event| matches!(event, Event::Unconfirmed(_))), 0);
    }
}

#[test]
fn a_seat_that_trickles_its_answer_does_not_hold_a_survey() {
    let (mut rig, phone, _) = started(4);
    let slow = rig.node(rig.witnesses[0]);
    rig.world.watch(move |passing| match (passing.via, codec::decode(passing.bytes)) {
        (Via::Request(_), Ok(Request::Time(_))) if passing.to == slow => Fate::Lose,
        _ => Fate::Pass,
    });
    restart(&mut rig, phone);
    let mut first = None;
    for tenth in 1..=12 {
        rig.world.run_for(Duration::from_millis(100));
        // The survey's calls are numbered together, and the others have been answered.
        let answered = *first.get_or_insert(rig.phone(phone).heard_on.unwrap().0);
        for call in (answered - 4..=answered + 4).map(CallId) {
            rig.world.with(phone, |one, io| one.phones.arriving(call, 250 * tenth, io));
        }
    }
    assert!(rig.phone(phone).phones.ready());
}

#[test]
fn a_witness_that_names_a_false_directory_and_trickles_it_does_not_hold_a_waking_phone() {
    let (mut rig, phone, _) = started(4);
    let (liar, tell) = (rig.witnesses[0], rig.time_teller());
    rig.lie(move |node, request| {
        let status = Status { epoch: Epoch(999), ..Status::default() };
        let Request::Time(nonce) = request else { return None };
        (node == liar).then(|| tell(node, *nonce, (status, Vec::new())))
    });
    rig.world.kill(rig.node(rig.relays[4]));
    let trickled = Rc::new(Cell::new(false));
    let seen = trickled.clone();
    rig.world.watch(move |passing| match (passing.via, codec::decode(passing.bytes)) {
        (Via::Request(_), Ok(Request::DirectoryAfter(_)))
            if passing.from == phone.into() && !seen.replace(true) =>
        {
            Fate::Lose
        }
        _ => Fate::Pass,
    });
    let mut held = 0;
    for _ in 0..8 {
        restart(&mut rig, phone);
        trickled.set(false);
        let mut before = None;
        for tenth in 1..=100 {
            rig.world.run_for(Duration::from_millis(100));
            // The fetch is numbered just after the survey's calls.
            before = before.or(rig.phone(phone).heard_on.filter(|_| trickled.get()));
            for call in before.iter().flat_map(|call| call.0..call.0 + 5).map(CallId) {
                rig.world.with(phone, |one, io| one.phones.arriving(call, 250 * tenth, io));
            }
        }
        held += u32::from(trickled.get());
        assert!(rig.phone(phone).phones.ready(), "it is held up");
    }
    assert!(held > 0);
}

/// A request that was sent meanwhile gets through as the network returns, so the first survey to
/// succeed is slow, and sets the clock ahead.
#[test]
fn a_phone_that_starts_while_its_packets_are_held_up_sends_soon_after_they_pass() {
    let waits = Vec::from_iter((12..32).map(|seconds| {
        let mut rig = Rig::new(Params { round_ms: 1000, ..params() }, 5);
        let phone = rig.phones(1);
        rig.world.kill(phone);
        let back = rig.world.elapsed() + Duration::from_secs(seconds);
        rig.world.watch(move |passing| match back.checked_sub(passing.at) {
            Some(left) if passing.from == phone.0 => Fate::Delay(left),
            _ => Fate::Pass,
        });
        rig.world.start(phone).unwrap();
        rig.until(400, "a packet is answered", |rig| !rig.phone(phone).waits().is_empty());
        (rig.world.elapsed() - back).as_secs()
    }));
    assert!(waits.iter().all(|rounds| *rounds <= 12), "{waits:?}");
}
