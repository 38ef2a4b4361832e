//! What a phone asks as it wakes, of how many seats, and what a hostile one can make it believe.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use lanternwire_client::Event;
use lanternwire_machine::{CallId, Connection, Disk as _, Duration, Machine as _, Site};
use lanternwire_protocol::wire::{Decline, Present, Request, Response};
use lanternwire_protocol::{Bulletin, Object, Params, Signed, Timestamp, Timestamps, codec};
use lanternwire_world::{Fate, Handle, Via, World};

use crate::rig::{Phone, Rig, params};

const ONE_WAY: Duration = Duration::from_millis(100);

/// Nine seats, and a phone that has been off while the directory and the newsroom's card changed.
/// Also gives a present from just before.
fn slept() -> (Rig, Handle<Phone>, Present) {
    let (rig, phone, (present, _)) = slept_with_recordings();
    (rig, phone, present)
}

fn slept_with_recordings() -> (Rig, Handle<Phone>, (Present, Timestamps)) {
    let params = Params { round_ms: 4000, epoch_rounds: 15, lead_rounds: 5, ..params() };
    let mut rig = Rig::seated(params, 9, 5);
    let phone = rig.phones(1);
    rig.run(3);
    let (record, recorded) = std::sync::mpsc::channel();
    let (record_too, also_recorded) = std::sync::mpsc::channel();
    rig.world.watch(move |passing| {
        match (passing.via, codec::decode(passing.bytes)) {
            (Via::Response(_), Ok(Response::Present(it))) if it.catalogue.is_some() => {
                record.send(*it).ok();
            }
            (Via::Response(_), Ok(Response::Timestamps(it))) => _ = record_too.send(it),
            _ => {}
        }
        Fate::Pass
    });
    wake(&mut rig, phone);
    rig.world.kill(phone);
    rig.world.with(rig.desks[0], |desk, _| desk.0.rotate());
    rig.run(33);
    (rig, phone, (recorded.try_recv().unwrap(), also_recorded.try_recv().unwrap()))
}

/// Starts it afresh, and gives the time until it could send a tip.
fn wake(rig: &mut Rig, phone: Handle<Phone>) -> Duration {
    rig.world.kill(phone);
    rig.world.start(phone).unwrap();
    let (began, newsroom) = (rig.world.elapsed(), rig.newsroom());
    let is_ready = |world: &mut World| {
        let phones = &world.get(phone).unwrap().phones;
        phones.ready() && phones.is_current() && phones.card(newsroom).is_ok()
    };
    assert!(rig.world.run_until(rig.params.rounds(3), is_ready), "it never gets ready");
    rig.world.elapsed() - began
}

fn requests(rig: &Rig, phone: Handle<Phone>) -> Vec<Request> {
    rig.phone(phone).calls.iter().map(|call| codec::decode(&call.2).unwrap()).collect()
}

fn sites(rig: &Rig, phone: Handle<Phone>) -> BTreeSet<String> {
    rig.phone(phone).calls.iter().map(|call| Site::to_string(&call.0)).collect()
}

fn serial(rig: &Rig, phone: Handle<Phone>) -> u32 {
    rig.phone(phone).phones.card(rig.newsroom()).unwrap().serial
}

#[test]
fn a_cold_phone_is_ready_after_two_exchanges_on_the_connection_that_its_slot_uses() {
    let (mut rig, phone, old) = slept();
    rig.world.watch(move |passing| match [passing.from, passing.to].contains(&phone.0) {
        true => Fate::Delay(ONE_WAY),
        false => Fate::Pass,
    });
    assert!(wake(&mut rig, phone) < 5 * ONE_WAY);
    let asked = requests(&rig, phone);
    let [
        Request::Present,
        Request::Timestamp(_),
        Request::Object(Object::Directory { .. }),
        Request::Object(_),
        ..,
    ] = asked[..]
    else {
        panic!("{asked:?}")
    };
    assert!(serial(&rig, phone) > 0 && rig.roster(phone).epoch > old.epoch);
    rig.until(3, "a packet is answered", |rig| !rig.phone(phone).waits().is_empty());
    let calls = &rig.phone(phone).calls;
    assert!(matches!(calls[0].1, Connection::Shared(_)));
    assert!(calls.iter().all(|call| (&call.0, call.1) == (&calls[0].0, calls[0].1)));

    assert!(wake(&mut rig, phone) < 3 * ONE_WAY);
    assert_eq!(requests(&rig, phone)[..1], [Request::Present]);
    assert!(!requests(&rig, phone).iter().any(|one| matches!(one, Request::Object(_))));
    assert_eq!(rig.world.disk(phone).size("clock").unwrap(), None);
}

#[test]
fn a_wrong_date_costs_one_survey_and_is_remembered() {
    let (mut rig, phone, _) = slept();
    // A second is within what bulletins allow, and only the gateway's own time shows it.
    for ms in [86_400_000, -3 * 86_400_000, -1000, 2000] {
        rig.world.skew(phone, ms);
        for is_first in [true, false] {
            wake(&mut rig, phone);
            rig.run(3);
            let has_surveyed =
                requests(&rig, phone).iter().any(|it| matches!(it, Request::Time(_)));
            assert_eq!(has_surveyed, is_first, "{ms}");
            let phone = rig.phone(phone);
            assert!(!phone.waits().is_empty());
            assert_eq!(phone.count(|event| matches!(event, Event::Unconfirmed(_))), 0);
        }
    }
}

#[test]
fn a_silent_seat_costs_a_second_and_no_seat_is_preferred_for_having_answered() {
    let (mut rig, phone, _) = slept();
    let silent = [0, 1].map(|seat| rig.node(rig.witnesses[seat]));
    rig.world.watch(move |passing| match passing.from == phone.0 && silent.contains(&passing.to) {
        true => Fate::Lose,
        false => Fate::Pass,
    });
    let (mut first, mut delayed) = (BTreeSet::new(), 0);
    for _ in 0..90 {
        let took = wake(&mut rig, phone);
        let called = sites(&rig, phone).len() as u64;
        assert!(called <= 3 && took < Duration::from_millis(1000 * called - 800), "{took:?}");
        first.insert(rig.phone(phone).calls[0].0.to_string());
        delayed += u32::from(called > 1);
    }
    assert!(first.len() == 9 && (10..=30).contains(&delayed), "{delayed}");
}

/// What two hostile seats make of the true present, given an old one and a way to sign with their keys.
type Lie = fn(&mut Present, &Present, &dyn Fn(usize, Bulletin) -> Signed<Bulletin>);

#[test]
fn two_hostile_seats_can_keep_neither_a_directory_nor_a_card_from_a_waking_phone() {
    let lies: [Lie; 4] = [
        |shown, old, _| *shown = old.clone(),
        |shown, old, _| *shown = Present { status: shown.status, ..old.clone() },
        |shown, old, _| (shown.epoch, shown.catalogue) = (old.epoch, old.catalogue.clone()),
        |shown, old, sign| {
            (shown.epoch, shown.catalogue) = (old.epoch, old.catalogue.clone());
            let time_ms = shown.status.time_ms;
            let said = Bulletin { time_ms, ..old.bulletins[0].body.clone() };
            let own = [0, 1].map(|seat| sign(seat, said.clone()));
            shown.bulletins.retain(|one| own.iter().all(|own| own.signer != one.signer));
            shown.bulletins.splice(..0, own);
        },
    ];
    let (mut rig, phone, old) = slept();
    let keys = Vec::from_iter(rig.coalition.authorities.iter().map(|one| one.witness.clone()));
    let disk = rig.world.disk(phone).clone();
    for (case, lie) in lies.into_iter().enumerate() {
        rig.world.kill(phone);
        *rig.world.disk(phone) = disk.clone();
        rig.world.start(phone).unwrap();
        // The first two seats that it asks are the hostile ones.
        let (told, old, keys) = (Rc::new(RefCell::new(0)), old.clone(), keys.clone());
        let (count, old_epoch) = (told.clone(), old.epoch);
        let forge = move |response: &mut Response, _: &[Event]| {
            if let Response::Present(shown) = response
                && shown.catalogue.is_some()
                && count.replace_with(|count| *count + 1) < 2
            {
                lie(shown, &old, &|seat, body| Signed::new(body, &keys[seat]));
            }
        };
        rig.world.with(phone, |one, _| one.forger = Some(Box::new(forge)));
        let is_ready = |world: &mut World| {
            let phones = &world.get(phone).unwrap().phones;
            phones.ready() && phones.is_current()
        };
        assert!(rig.world.run_until(rig.params.round(), is_ready), "case {case}");
        assert!(serial(&rig, phone) > 0 && rig.roster(phone).epoch > old_epoch, "case {case}");
        assert_eq!(*told.borrow(), 3, "case {case}");
    }
}

/// Starts it, and changes those of its first presents whose turns, from 0, are in `turns`.
fn start_with_lies(
    rig: &mut Rig,
    phone: Handle<Phone>,
    turns: Range<u32>,
    lie: impl Fn(&mut Present) + 'static,
) {
    rig.world.start(phone).unwrap();
    let mut turn = 0..;
    let forge = move |response: &mut Response, _: &[Event]| {
        if let Response::Present(shown) = response
            && shown.catalogue.is_some()
            && turns.contains(&turn.next().unwrap())
        {
            lie(shown);
        }
    };
    rig.world.with(phone, |one, _| one.forger = Some(Box::new(forge)));
}

/// The first seat names a directory that doesn't exist, and sends 2.5 kB of it a second. The first
/// `silent` of its stand-ins say nothing.
fn trickle_a_false_directory(silent: usize) {
    const FALSE: [u8; 8] = [7; 8];
    let (mut rig, phone, old) = slept();
    let mut asked = Vec::new();
    rig.world.watch(move |passing| match (passing.via, codec::decode(passing.bytes)) {
        (Via::Request(_), Ok(Request::Object(Object::Directory { name: FALSE, .. }))) => {
            asked.push(passing.to);
            let is_hostile = asked.iter().take(1 + silent).any(|one| *one == passing.to);
            if is_hostile { Fate::Lose } else { Fate::Pass }
        }
        _ => Fate::Pass,
    });
    start_with_lies(&mut rig, phone, 0..1, |shown| {
        shown.catalogue.as_mut().unwrap().directory = FALSE;
    });
    let has_heard = |world: &mut World| world.get(phone).unwrap().heard_on.is_some();
    assert!(rig.world.run_until(rig.params.round(), has_heard));
    // It follows the calls for the present and the timestamps.
    let call = CallId(rig.phone(phone).heard_on.unwrap().0 / 2 * 2 + 2);
    for tenth in 1..=100 {
        rig.world.run_for(Duration::from_millis(100));
        rig.world.with(phone, |one, io| one.phones.arriving(call, 250 * tenth, io));
    }
    let phones = &rig.phone(phone).phones;
    assert!(phones.ready() && phones.is_current(), "it is held up");
    assert!(serial(&rig, phone) > 0 && rig.roster(phone).epoch > old.epoch);
}

#[test]
fn a_seat_that_trickles_a_false_object_costs_only_its_turn() {
    trickle_a_false_directory(0);
}

#[test]
#[should_panic(expected = "it is held up")]
fn so_does_one_whose_stand_in_is_silent() {
    trickle_a_false_directory(1);
}

/// The first seat is honest but fails to send the new card. The next two are hostile, and the first of
/// those is its stand-in.
#[test]
fn a_stand_in_that_sends_something_else_does_not_make_old_cards_current() {
    let (mut rig, phone, old) = slept();
    let (mut asked, status) = (Vec::new(), old.status);
    rig.lie(move |node, request| {
        let Request::Object(Object::Keys(_)) = request else { return None };
        asked.extend((!asked.contains(&node)).then_some(node));
        match asked.iter().position(|one| *one == node)? {
            0 => Some(Response::Declined(Decline::Unknown, status)),
            1 => Some(Response::Keys(Default::default())),
            _ => None,
        }
    });
    start_with_lies(&mut rig, phone, 1..3, move |shown| {
        shown.catalogue.as_mut().unwrap().ring = old.catalogue.clone().unwrap().ring;
    });
    let is_current = |world: &mut World| world.get(phone).unwrap().phones.is_current();
    assert!(rig.world.run_until(rig.params.round(), is_current));
    assert!(serial(&rig, phone) > 0, "the old card is current");
}

/// What a hostile seat makes of the true timestamps, given those of an earlier wake and a way to sign
/// with a witness's key.
type Forgery = fn(&mut Timestamps, &Timestamps, &dyn Fn(usize, Timestamp) -> Signed<Timestamp>);

/// The phone's date is slow by just the age of the present that the first two seats replay.
#[test]
fn two_seats_cannot_replay_the_past_to_a_phone_whose_date_is_slow() {
    fn backdated(now: &Timestamps, old: &Timestamps) -> Timestamp {
        Timestamp { nonces: now.signed[0].body.nonces, ..old.signed[0].body }
    }
    let forgeries: [(Forgery, bool); 7] = [
        (|_, _, _| {}, false),
        (|now, old, _| *now = old.clone(), false),
        (|now, _, _| now.signed.iter_mut().for_each(|one| one.body.time_ms = 0), false),
        (
            |now, old, sign| now.signed = [0, 1].map(|it| sign(it, backdated(now, old))).into(),
            false,
        ),
        (
            |now, old, sign| now.signed = [0, 1, 0].map(|it| sign(it, backdated(now, old))).into(),
            false,
        ),
        (
            |now, old, sign| {
                let honest = now
                    .signed
                    .iter()
                    .rfind(|it| (0..2).all(|own| sign(own, it.body.clone()) != **it));
                let own = [0, 1].map(|it| sign(it, backdated(now, old)));
                now.signed = own.into_iter().chain(honest.cloned()).collect();
            },
            false,
        ),
        (
            |now, old, sign| now.signed = [0, 1, 2].map(|it| sign(it, backdated(now, old))).into(),
            true,
        ),
    ];
    let (mut rig, phone, (old, old_timestamps)) = slept_with_recordings();
    let keys = Vec::from_iter(rig.coalition.authorities.iter().map(|one| one.witness.clone()));
    let (disk, mut slow_ms) = (rig.world.disk(phone).clone(), 0);
    for (case, (forgery, is_believed)) in forgeries.into_iter().enumerate() {
        rig.world.kill(phone);
        *rig.world.disk(phone) = disk.clone();
        let age_ms = rig.world.elapsed().as_millis() as i64 - old.status.time_ms as i64;
        rig.world.skew(phone, std::mem::replace(&mut slow_ms, age_ms) - age_ms);
        rig.world.start(phone).unwrap();
        let (old, recorded, keys) = (old.clone(), old_timestamps.clone(), keys.clone());
        let (mut presents, mut timestamps) = (0..2, 0..2);
        let forge = move |response: &mut Response, _: &[Event]| match response {
            Response::Present(it) if it.catalogue.is_some() && presents.next().is_some() => {
                **it = old.clone()
            }
            Response::Timestamps(it) if timestamps.next().is_some() => {
                forgery(it, &recorded, &|seat, body| Signed::new(body, &keys[seat]))
            }
            _ => {}
        };
        rig.world.with(phone, |one, _| one.forger = Some(Box::new(forge)));
        let is_current = |world: &mut World| world.get(phone).unwrap().phones.is_current();
        assert!(rig.world.run_until(rig.params.rounds(3), is_current), "case {case}");
        assert_eq!(serial(&rig, phone) == 0, is_believed, "case {case}");
    }
}

#[test]
fn a_seat_that_withholds_its_timestamps_costs_a_second_and_no_survey() {
    let (mut rig, phone, _) = slept();
    let mut first = 0..1;
    rig.world.watch(move |passing| match (passing.via, codec::decode(passing.bytes)) {
        (Via::Request(_), Ok(Request::Timestamp(_))) if first.next().is_some() => Fate::Lose,
        _ => Fate::Pass,
    });
    assert!(wake(&mut rig, phone) < Duration::from_millis(1200));
    assert_eq!(sites(&rig, phone).len(), 2);
}
