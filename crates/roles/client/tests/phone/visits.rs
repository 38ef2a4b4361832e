//! The slots of a phone whose app is on screen, or in a background run.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_client::{Event, Pace, State};
use lanternwire_machine::{Connection, Duration};
use lanternwire_message::dense_text;
use lanternwire_protocol::wire::{Decline, Request, Response, Status, TryKind, Upload};
use lanternwire_protocol::{Params, Round, codec};
use lanternwire_world::{Fate, Handle};

use crate::rig::{Phone, Rig, params};

/// The default timing, with nine seats and six cascades.
fn network() -> Rig {
    let mut rig =
        Rig::seated(Params { round_ms: 4000, slot_rounds: 12, lanes: 6, ..params() }, 9, 30);
    let scout = rig.phones(1);
    rig.until(40, "all are placed", |rig| rig.roster(scout).cascades.len() == 6);
    rig.world.kill(scout);
    rig
}

/// Starts a new phone, whose app will run for this long.
fn wake(rig: &mut Rig, time: Duration) -> Handle<Phone> {
    let phone = rig.add_phones(1);
    rig.world.with(phone, |one, io| {
        one.phones.set_pace(Pace::Active { until: Some(io.now.steady + time) }, io.now);
    });
    phone
}

fn uploads(rig: &Rig, phone: Handle<Phone>) -> Vec<Upload> {
    let calls = rig.phone(phone).calls.iter();
    let upload = |request| if let Request::Submit(upload) = request { Some(upload) } else { None };
    calls.filter_map(|call| upload(codec::decode(&call.2).unwrap())).collect()
}

/// The cascades that it has used in each round.
fn slots(rig: &Rig, phone: Handle<Phone>) -> BTreeMap<Round, BTreeSet<u16>> {
    let mut slots = BTreeMap::<_, BTreeSet<_>>::new();
    for Upload { batch, .. } in uploads(rig, phone) {
        slots.entry(batch.round).or_default().insert(batch.cascade);
    }
    slots
}

const RUN: Duration = Duration::from_secs(25);

#[test]
fn every_run_of_25_seconds_has_six_packets_answered_whenever_it_begins() {
    let mut rig = network();
    for _ in 0..16 {
        let phone = wake(&mut rig, RUN);
        rig.world.run_for(RUN);
        let slots = Vec::from_iter(slots(&rig, phone));
        assert!(slots.iter().all(|(_, cascades)| cascades.len() == 3), "{slots:?}");
        assert_eq!((slots.len(), slots[0].0 + 4), (2, slots[1].0));
        assert_eq!((rig.phone(phone).waits().len(), rig.phone(phone).phones.in_flight()), (6, 0));
        rig.world.kill(phone);
        rig.world.run_for(Duration::from_millis(250));
    }
}

#[test]
fn a_short_run_with_no_answer_yet_adds_no_second_slot_to_a_loaded_network() {
    let mut rig = network();
    let phone = wake(&mut rig, RUN);
    rig.world.watch(move |it| match codec::decode(it.bytes) {
        Ok(Response::Answered(..)) if it.to == phone.0 => Fate::Delay(RUN),
        _ => Fate::Pass,
    });
    rig.world.run_for(RUN);
    let rounds = Vec::from_iter(slots(&rig, phone).into_keys());
    assert!(rounds.last().unwrap().0 < rounds[0].0 + 4, "{rounds:?}");
}

#[test]
fn an_app_that_comes_back_at_once_gets_no_earlier_slot() {
    let mut rig = network();
    let phone = wake(&mut rig, Duration::from_secs(3600));
    for _ in 0..40 {
        rig.run(1);
        for pace in [Pace::Steady, Pace::Active { until: None }] {
            rig.world.with(phone, |one, io| one.phones.set_pace(pace, io.now));
        }
    }
    let rounds = Vec::from_iter(slots(&rig, phone).into_keys());
    assert!(rounds.len() >= 8 && rounds.windows(2).all(|two| two[0] + 4 <= two[1]), "{rounds:?}");
}

#[test]
fn a_slots_packets_share_one_further_connection_when_their_home_is_silent() {
    let mut rig = network();
    let phone = wake(&mut rig, Duration::from_secs(3600));
    rig.until(8, "a slot", |rig| rig.phone(phone).waits().len() == 3);
    let home = rig.node(crate::seats::home_of(&rig, phone));
    rig.world
        .watch(move |it| if it.from == phone.0 && it.to == home { Fate::Lose } else { Fate::Pass });
    rig.world.with(phone, |one, _| one.calls.clear());
    rig.until(8, "the next", |rig| rig.phone(phone).waits().len() == 6);
    let calls =
        rig.phone(phone).calls.iter().filter_map(|(site, connection, _)| match connection {
            Connection::Shared(session) => Some((site.key, *session)),
            _ => None,
        });
    assert_eq!(BTreeSet::from_iter(calls).len(), 2);
}

#[test]
fn a_wakes_first_packet_rides_though_it_is_refused_and_the_others_take_no_for_an_answer() {
    let mut rig = network();
    let mut refused = None;
    rig.lie(move |_, request| {
        let Request::Submit(Upload { batch, .. }) = request else { return None };
        (*refused.get_or_insert(batch.round) == batch.round).then(|| {
            let status = Status { time_ms: batch.round.0 * 4000 + 2000, ..Status::default() };
            Response::Declined(Decline::Busy, status)
        })
    });
    let phone = wake(&mut rig, Duration::from_secs(16));
    rig.run(4);
    let count = |kind| uploads(&rig, phone).iter().filter(|one| one.kind == kind).count();
    assert_eq!([TryKind::Extra, TryKind::Moved, TryKind::Ride].map(count), [2, 1, 0]);
    let rode = |event: &Event| matches!(event, Event::Confirmed { by_ride: true, .. });
    assert_eq!(rig.phone(phone).count(rode), 1);
}

#[test]
fn blanks_stand_between_a_long_tips_later_pieces_and_no_packet_is_cover() {
    let mut rig = network();
    let phone = wake(&mut rig, Duration::from_secs(3600));
    rig.until(8, "a slot", |rig| rig.phone(phone).waits().len() == 3);
    rig.world.with(phone, |one, _| one.events.clear());
    rig.send(phone, &dense_text(60_000));
    rig.until(200, "it is stored", |rig| rig.phone(phone).states().contains(&State::Stored));
    let phone = rig.phone(phone);
    let packets = phone.count(|event| matches!(event, Event::Offered(_)));
    assert_eq!(phone.count(|event| matches!(event, Event::Piece(..))), packets);
    let own = phone.count(|event| matches!(event, Event::Carries(..)));
    assert!((own + 6..own + 36).contains(&packets), "{own} of {packets}");
}

/// Thirteen slots pass the end of a period.
#[test]
fn three_pieces_always_leave_in_one_slot_and_the_desk_finds_them() {
    let mut rig = network();
    let phone = wake(&mut rig, Duration::from_secs(3600));
    rig.until(8, "a slot", |rig| rig.phone(phone).waits().len() == 3);
    for tip in 0..13 {
        rig.world.with(phone, |one, _| one.events.clear());
        rig.send(phone, &dense_text(2000 + tip));
        rig.until(7, "it is stored", |rig| rig.phone(phone).states().contains(&State::Stored));
        let rounds = rig.phone(phone).events.iter().filter_map(|event| match event {
            Event::Carries(slot, _) => Some(slot.round),
            _ => None,
        });
        assert!(matches!(Vec::from_iter(rounds)[..], [a, b, c] if a == b && b == c), "tip {tip}");
    }
    rig.until(60, "all are shown", |rig| rig.texts().len() == 13);
}
