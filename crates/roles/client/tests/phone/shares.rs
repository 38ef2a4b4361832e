//! What a tip loses to complaints, to slots that carried only cover, and to a failed slice.

use lanternwire_client::{Event, State};
use lanternwire_protocol::wire::{Decline, Request, Response, Status};
use lanternwire_protocol::{Params, codec};
use lanternwire_world::{Fate, Handle, Via};

use crate::rig::{Phone, Rig, params};

fn carried(rig: &Rig, phone: Handle<Phone>) -> usize {
    rig.phone(phone).count(|event| matches!(event, Event::Carries(..)))
}

#[test]
fn complaints_leave_a_tip_half_of_the_slots() {
    let mut rig = Rig::new(Params { slot_rounds: 3, ..params() }, 5);
    // A coin gives each slot to one or the other, so the half shows only over several phones.
    let mut rounds = 0;
    for _ in 0..12 {
        let phone = rig.phones(1);
        rig.world.watch(move |passing| match (passing.via, codec::decode(passing.bytes)) {
            (Via::Response(_), Ok(Response::Answered(_))) => Fate::Lose,
            _ => Fate::Pass,
        });
        rig.until(60, "four complaints", |rig| rig.phone(phone).phones.complaints() == 4);
        rig.world.watch(|_| Fate::Pass);
        rig.send(phone, &"tip ".repeat(2000));
        let sent = rig.world.elapsed();
        rig.until(3 * 60, "the tip is stored", |rig| {
            rig.phone(phone).states().contains(&State::Stored)
        });
        rounds += (rig.world.elapsed() - sent).div_duration_f64(rig.params.round()) as u64;
        assert!(carried(&rig, phone) >= 10 && rig.phone(phone).phones.complaints() > 0);
        rig.until(600, "the complaints end", |rig| rig.phone(phone).phones.complaints() == 0);
        rig.world.kill(phone);
    }
    assert!(rounds <= 12 * 3 * 30, "{rounds}");
}

#[test]
fn a_fragment_that_was_left_behind_takes_the_very_next_slot_however_often() {
    let mut rig = Rig::new(Params { slot_rounds: 6, ..params() }, 5);
    let phone = rig.phones(1);
    rig.run(6);
    let slots =
        rig.phone(phone).all(|e| if let Event::Offered(one) = e { Some(*one) } else { None });
    let phase = slots[0].round.0 % 6;
    rig.send(phone, &"tip ".repeat(500));
    rig.until(30, "a first fragment", |rig| rig.phone(phone).states().contains(&State::Accepted));
    rig.lie(move |_, request| {
        let shut = matches!(request, Request::Hello { round, .. } if round.0 % 6 == phase);
        shut.then_some(Response::Declined(Decline::Closed, Status::default()))
    });
    rig.until(60, "a second is tried", |rig| carried(rig, phone) == 2);
    rig.run(10 * 6 + 1);
    assert_eq!(carried(&rig, phone), 12);
    assert!(rig.texts().is_empty());
}
