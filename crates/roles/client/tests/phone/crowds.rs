//! Large batches, and entries with no room to hold a connection.

use std::cell::RefCell;
use std::rc::Rc;

use lanternwire_client::{Ending, Event};
use lanternwire_machine::Duration;
use lanternwire_protocol::wire::{Decline, Request, Response, Status};
use lanternwire_protocol::{Params, codec};
use lanternwire_world::{Fate, Handle, Via};

use crate::rig::{Phone, Rig, params};

#[derive(Default)]
struct Calls {
    submits: u32,
    collects: u32,
    inquiries: u32,
    /// When the first of each was sent to a phone.
    answer_at: Option<Duration>,
    verdict_at: Option<Duration>,
}

/// Gives `count` phones one slot each, in one round, and counts their calls. `fate` befalls each
/// answer on its way to a phone.
fn one_slot(
    rig: &mut Rig,
    count: u32,
    mut fate: impl FnMut() -> Fate + 'static,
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
            (Via::Request(_), Ok(Request::Submit { .. }), _) => calls.submits += 1,
            (Via::Request(_), Ok(Request::Collect { .. }), _) => calls.collects += 1,
            (Via::Request(_), Ok(Request::Inquire(_)), _) => calls.inquiries += 1,
            (Via::Response(_), _, Ok(Response::Verdict(_))) => {
                _ = calls.verdict_at.get_or_insert(passing.at)
            }
            (Via::Response(_), _, Ok(Response::Answered(_))) => {
                calls.answer_at.get_or_insert(passing.at);
                return fate();
            }
            _ => {}
        }
        Fate::Pass
    });
    rig.world.with(phones, |one, io| {
        let round = one.phones.round(io.now).unwrap() + 2;
        one.phones.set_awake(move |slot, _| slot.round == round);
    });
    rig.run(20);
    assert_eq!(rig.phone(phones).waits().len(), count as usize, "every packet is confirmed");
    (phones, calls.take())
}

fn late(percent: u32) -> impl FnMut() -> Fate {
    move || Fate::Delay(params().round() * percent / 100)
}

#[test]
fn an_answer_that_is_late_for_a_small_batch_is_in_time_for_a_large_one() {
    let calls = |count| one_slot(&mut Rig::new(params(), 5), count, late(200)).1;
    assert!(calls(20).submits >= 40);
    assert_eq!(calls(2000).submits, 2000);
}

#[test]
fn a_large_batch_puts_off_the_inquiry_too() {
    let calls = |count| one_slot(&mut Rig::new(params(), 5), count, late(350)).1;
    assert!(calls(20).inquiries > 0);
    assert_eq!(calls(2000).inquiries, 0);
}

#[test]
fn a_crowded_entry_costs_each_phone_one_more_connection_however_slow_its_cascade() {
    for delay_percent in [1, 15] {
        let mut rig = Rig::new(params(), 5);
        let delay = params().round() * delay_percent / 100;
        rig.world.set_delay(delay..=delay);
        rig.crowded.set(true);
        let (_, calls) = one_slot(&mut rig, 200, || Fate::Pass);
        assert_eq!((calls.submits, calls.collects, calls.inquiries), (200, 200, 0));
    }
}

#[test]
fn an_entry_that_only_says_to_come_back_holds_a_packet_up_for_under_six_rounds() {
    let mut rig = Rig::new(Params { lanes: 2, ..params() }, 10);
    let phone = rig.phones(1);
    let staller = rig.roster(phone).cascades[0][0].id;
    rig.lie(move |node, request| {
        let asks = matches!(request, Request::Submit { .. } | Request::Collect { .. });
        (node == staller && asks).then_some(Response::Taken { wait_ms: u32::MAX })
    });
    let (phones, _) = one_slot(&mut rig, 20, || Fate::Pass);
    let slowest = rig.phone(phones).waits().into_iter().max().unwrap();
    // One more round is the next cascade's.
    assert!(slowest > params().rounds(5) && slowest < params().rounds(7), "{slowest:?}");
}

#[test]
fn a_witness_that_overtakes_the_answer_causes_no_complaint_unless_it_never_comes() {
    let params = Params { round_ms: 4000, ..params() };
    let run = |fate| {
        let mut rig = Rig::new(params, 5);
        let mut fates = [fate].into_iter();
        let (phone, calls) = one_slot(&mut rig, 1, move || fates.next().unwrap_or(Fate::Pass));
        (first_try_is_answered(rig.phone(phone)), calls)
    };
    let (answered, Calls { answer_at, verdict_at, .. }) = run(Fate::Lose);
    assert!(!answered);
    let (answered, calls) =
        run(Fate::Delay(verdict_at.unwrap() - answer_at.unwrap() + params.round()));
    assert!(answered && calls.verdict_at.is_some());
}

#[test]
fn a_full_network_is_asked_less_often_than_a_closed_one_and_still_at_the_end() {
    let submits = |why| {
        let mut rig = Rig::new(params(), 30);
        let mut first = None;
        rig.lie(move |_, request| {
            let Request::Submit { round, .. } = request else { return None };
            let refuses = *round < *first.get_or_insert(*round) + 9;
            refuses.then_some(Response::Declined(why, Status::default()))
        });
        one_slot(&mut rig, 1, || Fate::Pass).1.submits
    };
    assert_eq!(submits(Decline::Busy), 4 + 2 + 2 + 2 + 1);
    assert!(submits(Decline::Closed) > 50);
}

fn first_try_is_answered(phone: &Phone) -> bool {
    let endings = phone.all(|event| match event {
        Event::Ended { id, ending, .. } if id.number == 0 => {
            Some(matches!(ending, Ending::Answered))
        }
        _ => None,
    });
    endings[0]
}
