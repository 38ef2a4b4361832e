//! Relays that lie about the time, and what it takes for a phone to trouble the witnesses.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_client::Event;
use lanternwire_machine::{CallId, Duration, Machine as _, NodeId};
use lanternwire_protocol::wire::{Decline, Reading, Request, Response, Status};
use lanternwire_protocol::{Bulletin, Epoch, Identity, Params, Signed, codec};
use lanternwire_world::{Fate, Handle, Via};

use crate::rig::{Phone, Rig, params};

const TEN_DAYS_MS: i64 = 10 * 86_400_000;

/// The bulletins in the last answer about the time, and the requests that relays and witnesses have had for one.
#[derive(Default)]
struct Seen {
    now: Cell<Duration>,
    bulletins: Cell<Vec<Signed<Bulletin>>>,
    asked: [Cell<u32>; 2],
}

fn watch(rig: &mut Rig, delay: Duration) -> Rc<Seen> {
    let witnesses = Vec::from_iter(rig.witnesses.iter().map(|id| rig.node(*id)));
    let seen = Rc::new(Seen::default());
    let log = seen.clone();
    rig.world.watch(move |passing| {
        log.now.set(passing.at);
        match (passing.via, codec::decode(passing.bytes), codec::decode(passing.bytes)) {
            (Via::Request(_), Ok(Request::SignedTime(_)), _) => {
                log.asked[usize::from(witnesses.contains(&passing.to))].update(|count| count + 1);
            }
            (Via::Response(_), _, Ok(Response::SignedTime(_, shown))) => log.bulletins.set(shown),
            _ => {}
        }
        let is_public = matches!(passing.via, Via::Request(_)) && !delay.is_zero();
        if is_public { Fate::Delay(delay) } else { Fate::Pass }
    });
    seen
}

/// Has `liars` give a time that is `ms` out, with the bulletins that were last seen.
fn lie(rig: &mut Rig, seen: &Rc<Seen>, liars: Vec<NodeId>, ms: i64) {
    let (seen, shown) = (seen.clone(), seen.bulletins.take());
    rig.lie_about_time(move |node| {
        let time_ms = (seen.now.get().as_millis() as u64).saturating_add_signed(ms);
        liars.contains(&node).then(|| (Status { time_ms, ..Status::default() }, shown.clone()))
    });
}

fn has_the_round(rig: &Rig, phone: Handle<Phone>) -> bool {
    let round = rig.world.elapsed().div_duration_f64(rig.params.round()) as u64;
    lanternwire_machine::Machine::status(rig.phone(phone))["round"] == round
}

fn restart(rig: &mut Rig, phone: Handle<Phone>) {
    rig.world.kill(phone);
    rig.world.start(phone).unwrap();
}

/// Leaves the network three quarters of the way through a round, where every phone has polled.
fn started(relays: usize) -> (Rig, Handle<Phone>, Rc<Seen>) {
    let mut rig = Rig::new(params(), relays);
    let seen = watch(&mut rig, Duration::ZERO);
    let phone = rig.phones(1);
    let (round, past) = (rig.params.round_ms, rig.world.elapsed().as_millis() as u64);
    rig.world.run_for(Duration::from_millis(2 * round - past % round + round * 3 / 4));
    (rig, phone, seen)
}

#[test]
fn a_third_of_the_relays_never_give_a_waking_phone_a_false_time() {
    let (mut rig, phone, seen) = started(15);
    let (liars, round) = (rig.relays[..5].to_vec(), rig.params.round_ms as i64);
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
fn a_phone_that_every_relay_has_fooled_is_put_right_by_witnesses() {
    let (mut rig, phone, seen) = started(5);
    rig.run(20);
    let (all, old) = (rig.relays.clone(), seen.bulletins.take());
    let ms = old[0].body.time_ms as i64 - rig.world.elapsed().as_millis() as i64 + 100;
    seen.bulletins.set(old);
    lie(&mut rig, &seen, all, ms);
    restart(&mut rig, phone);
    let before = seen.asked[1].get();
    rig.run(2);
    assert!(
        rig.phone(phone).phones.round(Default::default()).is_some() && !has_the_round(&rig, phone)
    );
    assert_eq!(seen.asked[1].get(), before);
    rig.until(20, "an answer", |rig| !rig.phone(phone).waits().is_empty());
    assert_eq!(seen.asked[1].get(), before + 3);
}

/// What an enemy makes of a recorded reading, given the server's key, another's, and the phone's nonce.
type Forgery = fn(Signed<Reading>, [&Identity; 2], [u8; 16], Vec<Signed<Bulletin>>) -> Response;

/// The enemy answers in the place of every server, with what that said 20 rounds before.
fn believes_an_old_time(forge: Forgery) -> bool {
    let mut rig = Rig::new(Params { epoch_rounds: 20, lead_rounds: 5, ..params() }, 5);
    let phone = rig.phones(1);
    let (record, recorded) = std::sync::mpsc::channel();
    rig.world.watch(move |passing| {
        if let (Via::Response(_), Ok(Response::SignedTime(reading, shown))) =
            (passing.via, codec::decode(passing.bytes))
        {
            record.send((reading.signer, (*reading, shown))).ok();
        }
        Fate::Pass
    });
    restart(&mut rig, phone);
    rig.run(20);
    let (old, keys) = (BTreeMap::from_iter(recorded.try_iter()), rig.coalition.relays.clone());
    assert_eq!(old.len(), 5);
    rig.lie(move |node, request| {
        let Request::SignedTime(nonce) = *request else { return None };
        let own = keys.iter().position(|key| key.id() == node).unwrap_or(0);
        let (reading, shown) = old[&keys[own].id()].clone();
        Some(forge(reading, [&keys[own], &keys[(own + 1) % 5]], nonce, shown))
    });
    restart(&mut rig, phone);
    rig.run(20);
    let is_believed = rig.phone(phone).phones.round(Default::default()).is_some();
    rig.lie(|_, _| None);
    rig.until(60, "the phone recovers", |rig| !rig.phone(phone).waits().is_empty());
    is_believed
}

#[test]
fn whoever_holds_a_phones_connection_cannot_give_it_an_old_time() {
    let forgeries: [Forgery; 4] = [
        |old, _, _, shown| Response::Time(old.body.status, shown),
        |old, _, _, shown| Response::SignedTime(old.into(), shown),
        |mut old, _, nonce, shown| {
            old.body.nonce = nonce;
            Response::SignedTime(old.into(), shown)
        },
        |old, [_, other], nonce, shown| {
            Response::SignedTime(Signed::new(Reading { nonce, ..old.body }, other).into(), shown)
        },
    ];
    assert_eq!(forgeries.map(believes_an_old_time), [false; 4]);
}

#[test]
#[should_panic(expected = "an old time was believed")]
fn nor_can_one_who_has_relays_keys_too() {
    let is_believed = believes_an_old_time(|old, [own, _], nonce, shown| {
        Response::SignedTime(Signed::new(Reading { nonce, ..old.body }, own).into(), shown)
    });
    assert!(!is_believed, "an old time was believed");
}

#[test]
fn witnesses_sign_the_time_for_a_phone_that_no_relay_answers() {
    let mut rig = Rig::new(Params { epoch_rounds: 20, lead_rounds: 5, ..params() }, 5);
    let phone = rig.phones(1);
    rig.relays.clone().iter().for_each(|id| rig.world.kill(rig.node(*id)));
    restart(&mut rig, phone);
    rig.until(15, "the phone has the time", |rig| has_the_round(rig, phone));
}

#[test]
fn a_phone_starts_while_no_witness_answers() {
    let (mut rig, phone, _) = started(5);
    rig.witnesses.clone().iter().for_each(|id| rig.world.kill(rig.node(*id)));
    rig.run(10);
    restart(&mut rig, phone);
    rig.until(15, "the phone has the time", |rig| has_the_round(rig, phone));
}

#[test]
fn doors_that_cry_wolf_bring_few_surveys_and_slow_ones_bring_none() {
    let (mut rig, phone, seen) = started(5);
    let before = seen.asked.each_ref().map(Cell::get);
    rig.lie(|_, request| {
        let status = Status { time_ms: TEN_DAYS_MS as u64, ..Status::default() };
        request.asks_place().is_some().then_some(Response::Declined(Decline::WrongRound, status))
    });
    rig.run(200);
    let [relays, witnesses] = [0, 1].map(|at| seen.asked[at].get() - before[at]);
    assert!(relays <= 4 * 5 && (3..=3 * 3).contains(&witnesses), "{relays} and {witnesses}");
    assert!(has_the_round(&rig, phone));

    let (mut rig, phone, _) = started(5);
    let late = rig.params.rounds(2);
    let seen = watch(&mut rig, late);
    rig.run(30);
    assert!(rig.phone(phone).count(|event| matches!(event, Event::Unconfirmed(_))) > 10);
    assert_eq!(seen.asked.each_ref().map(Cell::get), [0, 0]);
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
            Ok(Request::Submit { .. }) => Fate::Delay(one_way),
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
        assert_eq!(seen.asked.each_ref().map(Cell::get), [0, 0]);
        assert_eq!(rig.phone(phone).count(|event| matches!(event, Event::Unconfirmed(_))), 0);
    }
}

#[test]
fn a_relay_that_trickles_its_answer_does_not_hold_a_survey() {
    let (mut rig, phone, _) = started(5);
    let slow = rig.node(rig.relays[0]);
    rig.world.watch(move |passing| match (passing.via, codec::decode(passing.bytes)) {
        (Via::Request(_), Ok(Request::SignedTime(_))) if passing.to == slow => Fate::Lose,
        _ => Fate::Pass,
    });
    restart(&mut rig, phone);
    let mut first = None;
    for tenth in 1..=12 {
        rig.world.run_for(Duration::from_millis(100));
        // The survey's five calls are numbered together, and four have been answered.
        let answered = *first.get_or_insert(rig.phone(phone).heard_on.unwrap().0);
        for call in (answered - 4..=answered + 4).map(CallId) {
            rig.world.with(phone, |one, io| one.phones.arriving(call, 250 * tenth, io));
        }
    }
    assert!(rig.phone(phone).phones.ready());
}

#[test]
fn a_witness_that_names_a_false_directory_and_trickles_it_does_not_hold_a_waking_phone() {
    let (mut rig, phone, _) = started(5);
    let (liar, relays) =
        (rig.witnesses[0], Vec::from_iter(rig.relays.iter().map(|id| rig.node(*id))));
    rig.lie_about_time(move |node| {
        let status = Status { epoch: Epoch(999), ..Status::default() };
        (node == liar).then_some((status, Vec::new()))
    });
    rig.world.kill(rig.node(rig.relays[4]));
    let trickled = Rc::new(Cell::new(false));
    let seen = trickled.clone();
    rig.world.watch(move |passing| match (passing.via, codec::decode(passing.bytes)) {
        (Via::Request(_), Ok(Request::SignedTime(_))) if relays.contains(&passing.to) => Fate::Lose,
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
