//! The phones of one machine make every call that they would have made apart.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_client::{Ending, Event};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::{Message, Question, Request};
use lanternwire_protocol::{bulk, codec};
use lanternwire_world::{Fate, Handle, Passing, Via};

use crate::rig::{Phone, Rig, params};

const CROWD: usize = 20;

/// Gives a crowd one slot, loses the messages that `is_lost` picks, and counts the crowd's requests.
fn requests(
    rig: &mut Rig,
    is_lost: fn(&Passing) -> bool,
    counts: fn(&Request) -> bool,
) -> (Handle<Phone>, usize) {
    let phones = rig.add_phones(CROWD as u32);
    rig.world.with(phones, |one, _| one.phones.set_awake(|_, _| false));
    rig.connect(phones);
    rig.run(10);
    let count = Rc::new(Cell::new(0));
    let counted = count.clone();
    rig.world.watch(move |passing| {
        let is_own = matches!(passing.via, Via::Request(_)) && passing.from == phones.0;
        let is_counted = is_own && codec::decode(passing.bytes).is_ok_and(|one| counts(&one));
        counted.set(counted.get() + usize::from(is_counted));
        if is_lost(passing) { Fate::Lose } else { Fate::Pass }
    });
    rig.world.with(phones, |one, io| {
        let round = one.phones.round(io.now).unwrap() + 2;
        one.phones.set_awake(move |slot, _| slot.round == round);
    });
    rig.run(40);
    (phones, count.get())
}

fn asks_for_trail(request: &Request) -> bool {
    matches!(request, Request::Trail(_) | Request::Ask { question: Question::Trail, .. })
}

#[test]
fn each_phone_of_a_crowd_searches_a_small_stalled_batch_itself() {
    let mut rig = Rig::new(params(), 5);
    let is_batch = |passing: &Passing| {
        let holds_crowd = passing.bytes.len() > CROWD * packet_len(&params(), 1);
        passing.via == Via::Link
            && holds_crowd
            && matches!(bulk::decode(passing.bytes), Ok(Message::Batch(_)))
    };
    let (phones, searches) = requests(&mut rig, is_batch, asks_for_trail);
    let has_failed = |one: &Event| matches!(one, Event::Ended { ending: Ending::Batch(_), .. });
    assert_eq!(rig.phone(phones).count(has_failed), CROWD);
    assert!(searches >= CROWD, "{searches}");
}

#[test]
fn each_phone_of_a_crowd_checks_the_exit_of_a_small_batch_whose_slice_failed() {
    let mut rig = Rig::new(params(), 5);
    let early = rig.phones(1);
    rig.world.kill(early);
    rig.run(20);
    rig.replicas.clone().into_iter().for_each(|replica| rig.world.kill(replica));
    let (_, checks) = requests(&mut rig, |_| false, asks_for_trail);
    assert_eq!(checks, CROWD, "each asks the entry");
}
