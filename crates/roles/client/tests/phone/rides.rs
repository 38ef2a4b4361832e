//! Slots that go again through another cascade.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_client::{Ending, Event, State};
use lanternwire_machine::Duration;
use lanternwire_protocol::wire::{Message, Response};
use lanternwire_protocol::{BatchId, Params, Round, codec};
use lanternwire_world::{Fate, Handle, Via};

use crate::rig::{Phone, Rig, params};

const SLOT_ROUNDS: u64 = 4;

/// Three cascades that no repair changes, and phones that have saved all the rides that they can.
fn saved_up(phones: u32) -> (Rig, Handle<Phone>, Round) {
    saved_up_with(Params { lanes: 3, ..params() }, phones)
}

fn saved_up_with(params: Params, phones: u32) -> (Rig, Handle<Phone>, Round) {
    let params = Params { round_ms: 2000, slot_rounds: SLOT_ROUNDS, ..params };
    let mut rig = Rig::new(params, 5 * usize::from(params.lanes));
    let phones = rig.phones(phones);
    rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
    rig.run(5 * SLOT_ROUNDS);
    assert_eq!(rides(&rig, phones), 0, "a sound network needs none");
    let now = rig.world.with(phones, |one, io| {
        one.events.clear();
        one.phones.round(io.now)
    });
    (rig, phones, now.flatten().unwrap())
}

fn rides(rig: &Rig, phones: Handle<Phone>) -> u64 {
    rig.world.status(phones)["rides"].as_u64().unwrap()
}

/// Decides what becomes of each batch of packets on its way to the hop after the one with this index.
fn on_links(rig: &mut Rig, fate: impl Fn(BatchId, usize) -> Fate + 'static) {
    rig.world.watch(move |passing| match (passing.via, codec::decode(passing.bytes)) {
        (Via::Link, Ok(Message::Batch(one))) if one.receipts[0].body.input.count > 0 => {
            fate(one.receipts[0].body.batch, one.receipts.len() - 1)
        }
        _ => Fate::Pass,
    });
}

/// Every slot of that round was answered, within two and a half rounds.
#[track_caller]
fn assert_prompt(rig: &Rig, phones: Handle<Phone>, round: Round) {
    let offered =
        rig.phone(phones).count(|one| matches!(one, Event::Offered(slot) if slot.round == round));
    let most: Duration = rig.params.round() * 5 / 2;
    let prompt = rig.phone(phones).count(|one| {
        matches!(one, Event::Confirmed { slot, wait, .. } if slot.round == round && *wait < most)
    });
    assert!(offered > 0 && prompt == offered, "{prompt} of {offered}");
}

#[test]
fn only_the_phones_of_a_batch_that_stops_ride_and_each_still_learns_its_verdict() {
    let (mut rig, phones, now) = saved_up(120);
    let is_lost = move |batch: BatchId| (batch.round, batch.cascade) == (now + 2, 0);
    on_links(
        &mut rig,
        move |batch, hop| if is_lost(batch) && hop == 2 { Fate::Lose } else { Fate::Pass },
    );
    rig.run(3);
    rig.world.with(phones, |one, _| one.phones.set_awake(|_, _| false));
    rig.run(14);
    assert_prompt(&rig, phones, now + 2);
    let ended = rig.phone(phones).count(|one| {
        matches!(one, Event::Ended { sent, ending: Ending::Batch(_), .. } if is_lost(sent.batch))
    });
    assert!(ended > 0);
    assert_eq!((rides(&rig, phones), rig.phone(phones).phones.in_flight()), (ended as u64, 0));
}

#[test]
fn the_phones_of_an_entry_that_dies_with_their_packets_ride() {
    let (mut rig, phones, now) = saved_up(120);
    let is_due = |one: &Event| matches!(one, Event::Offered(slot) if slot.round == now + 2);
    rig.until(4, "the round begins", |rig| rig.phone(phones).count(is_due) > 10);
    let entry = rig.node(rig.roster(phones).cascades[0][0].id);
    rig.world.kill(entry);
    rig.run(4);
    assert_prompt(&rig, phones, now + 2);
    assert!(rides(&rig, phones) > 0);
}

#[test]
fn a_batch_that_is_slow_but_keeps_moving_brings_no_ride() {
    let (mut rig, phones, _) = saved_up(24);
    let step = rig.params.round() / 3;
    on_links(&mut rig, move |_, _| Fate::Delay(step));
    rig.run(12);
    assert!(rig.phone(phones).waits().iter().any(|wait| *wait > 5 * step));
    assert_eq!(rides(&rig, phones), 0);
}

#[test]
fn a_phone_whose_every_batch_stops_makes_only_the_four_rides_that_it_has_saved() {
    let (mut rig, phones, _) = saved_up(12);
    let stay = rig.params.round() * 9 / 10;
    on_links(&mut rig, move |_, hop| if hop == 1 { Fate::Delay(stay) } else { Fate::Pass });
    rig.run(10 * SLOT_ROUNDS);
    assert_eq!(rides(&rig, phones), 12 * 4);
}

#[test]
fn rides_from_cascades_that_dawdle_avoid_each_other_and_spread_over_the_rest() {
    let (mut rig, phones, now) =
        saved_up_with(Params { lanes: 6, witness_loops: 1, ..params() }, 360);
    let stay = rig.params.round() * 9 / 10;
    on_links(&mut rig, move |batch, hop| match batch.cascade < 2 && hop < 2 {
        true => Fate::Delay(stay),
        false => Fate::Pass,
    });
    rig.run(9);
    let taken = rig.phone(phones).all(|one| match one {
        Event::Accepted { slot, sent, .. } if sent.batch.round > slot.round => {
            Some(sent.batch.cascade)
        }
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(taken), BTreeSet::from([2, 3, 4, 5]));
    (1..5).for_each(|after| assert_prompt(&rig, phones, now + after));
}

#[test]
fn phones_stop_riding_once_every_cascade_is_seen_to_be_slow() {
    let (mut rig, phones, _) = saved_up_with(Params { lanes: 3, witness_loops: 1, ..params() }, 60);
    let step = rig.params.round() / 2;
    on_links(&mut rig, move |_, hop| if hop < 2 { Fate::Delay(step) } else { Fate::Pass });
    rig.run(3);
    let at_first = rides(&rig, phones);
    rig.run(3 * SLOT_ROUNDS);
    assert_eq!(rides(&rig, phones), at_first);
}

#[test]
fn answers_that_come_after_a_slot_could_have_ridden_earn_no_rides() {
    let (mut rig, phones, _) = saved_up(12);
    let (stay, step) = (rig.params.round() * 9 / 10, rig.params.round() * 7 / 25);
    for at_second_link in [stay, step, stay] {
        rig.world.watch(move |passing| match (passing.via, codec::decode(passing.bytes)) {
            (Via::Link, Ok(Message::Batch(one))) if one.receipts.len() == 2 => {
                Fate::Delay(at_second_link)
            }
            (Via::Link, Ok(Message::Batch(_) | Message::Answers(_))) => Fate::Delay(step),
            _ => Fate::Pass,
        });
        rig.run(6 * SLOT_ROUNDS);
    }
    assert_eq!(rides(&rig, phones), 12 * 4);
}

#[test]
fn a_slot_whose_ride_stops_too_makes_a_second() {
    let (mut rig, phones, now) = saved_up(120);
    let stay = rig.params.round() * 8 / 10;
    // An entry's own link would also hold up what it says to the second hop as a door.
    on_links(&mut rig, move |batch, hop| {
        match hop > 0 && (now + 2..now + 4).contains(&batch.round) {
            true => Fate::Delay(stay),
            false => Fate::Pass,
        }
    });
    rig.run(8);
    let slots = |is_counted: fn(&Event) -> Option<Round>| {
        rig.phone(phones).count(|one| is_counted(one) == Some(now + 2))
    };
    let offered = slots(|one| if let Event::Offered(slot) = one { Some(slot.round) } else { None });
    let rode_twice = slots(|one| match one {
        Event::Accepted { slot, sent, .. } if sent.batch.round == slot.round + 2 => {
            Some(slot.round)
        }
        _ => None,
    });
    assert!(offered > 0 && rode_twice == offered, "{rode_twice} of {offered}");
}

#[test]
fn an_answer_calls_a_ride_off_whatever_a_door_has_said() {
    let (mut rig, phones, _) = saved_up(12);
    let forge = |response: &mut Response, _: &[Event]| {
        if let Response::Taken(_) = response {
            *response = Response::Stopped;
        }
    };
    rig.world.with(phones, |one, _| one.forger = Some(Box::new(forge)));
    rig.run(3 * SLOT_ROUNDS);
    assert!(rig.phone(phones).waits().len() >= 24);
    assert_eq!(rides(&rig, phones), 0);
}

#[test]
fn a_tip_whose_first_tries_are_all_late_is_stored_by_its_rides_and_shown_once() {
    let (mut rig, phone, _) = saved_up(1);
    let (carrying, stay) = (Rc::new(RefCell::new(BTreeSet::new())), rig.params.round() * 9 / 10);
    let rounds = carrying.clone();
    on_links(&mut rig, move |batch, hop| match rounds.borrow().contains(&batch.round) && hop < 2 {
        true => Fate::Delay(stay),
        false => Fate::Pass,
    });
    rig.send(phone, "by another road");
    let is_stored = |one: &Event| matches!(one, Event::Message { state: State::Stored, .. });
    rig.until(200, "it is stored", |rig| {
        let round =
            |one: &Event| if let Event::Carries(slot, _) = one { Some(slot.round) } else { None };
        carrying.borrow_mut().extend(rig.phone(phone).all(round));
        rig.phone(phone).count(is_stored) > 0
    });
    let mut after = rig.phone(phone).events.iter().skip_while(|one| !is_stored(one));
    let confirmed = after.find(|one| matches!(one, Event::Confirmed { .. }));
    assert!(matches!(confirmed, Some(Event::Confirmed { by_ride: true, .. })));
    rig.until(400, "it is shown", |rig| !rig.texts().is_empty());
    rig.run(20);
    assert_eq!(rig.texts(), ["by another road"]);
}
