//! What a tip loses to complaints, to slots that carried only cover, and to a failed slice.

use lanternwire_client::{Event, State};
use lanternwire_message::dense_text;
use lanternwire_protocol::wire::{Decline, Response, Status};
use lanternwire_protocol::{Params, codec};
use lanternwire_world::{Fate, Handle, Via};

use crate::rig::{Phone, Rig, params, place_asked};

fn carried(rig: &Rig, phone: Handle<Phone>) -> usize {
    rig.phone(phone).count(|event| matches!(event, Event::Carries(..)))
}

#[test]
fn complaints_leave_a_tip_half_of_the_slots() {
    let mut rig = Rig::new(Params { slot_rounds: 3, ..params() }, 5);
    // A coin gives each slot to one or the other, so the half shows only over several phones.
    let (mut rounds, mut contested, mut won) = (0, 0, 0);
    for _ in 0..20 {
        let phone = rig.phones(1);
        rig.world.watch(move |passing| match (passing.via, codec::decode(passing.bytes)) {
            (Via::Response(_), Ok(Response::Answered(_))) => Fate::Lose,
            _ => Fate::Pass,
        });
        rig.until(60, "four complaints", |rig| rig.phone(phone).phones.complaints() == 4);
        rig.world.watch(|_| Fate::Pass);
        rig.send(phone, &dense_text(8000));
        let is_stored = |rig: &Rig| rig.phone(phone).states().contains(&State::Stored);
        let is_alone = |rig: &Rig| rig.phone(phone).phones.complaints() == 0;
        let offered = |rig: &Rig| rig.phone(phone).count(|one| matches!(one, Event::Offered(_)));
        let sent = rig.world.elapsed();
        // Complaints may borrow the first slots.
        rig.until(3 * 30, "a first piece", |rig| carried(rig, phone) == 1);
        let first = offered(&rig);
        rig.until(3 * 50, "either is through", |rig| carried(rig, phone) == 9 || is_alone(rig));
        (contested, won) = (contested + offered(&rig) - first, won + carried(&rig, phone) - 1);
        rig.until(3 * 30, "the tip is stored", is_stored);
        let taken = (rig.world.elapsed() - sent).div_duration_f64(rig.params.round()) as u64;
        assert!(taken <= 3 * 60, "{taken}");
        rounds += taken;
        rig.until(600, "the complaints end", is_alone);
        rig.world.kill(phone);
    }
    assert!(rounds <= 20 * 3 * 30, "{rounds}");
    assert!(contested >= 20 * 14 && 100 * won >= 42 * contested, "{won} of {contested}");
}

/// Otherwise whoever blocks a suspect knows that the first packet to get through holds the tip.
#[test]
fn a_piece_that_was_left_behind_must_win_each_later_slot_and_never_backs_off() {
    for sent_before in [0, 1] {
        let mut rig = Rig::new(Params { slot_rounds: 6, ..params() }, 5);
        let phone = rig.phones(1);
        rig.run(6);
        let slots =
            rig.phone(phone).all(|e| if let Event::Offered(one) = e { Some(*one) } else { None });
        let phase = slots[0].round.0 % 6;
        rig.send(phone, &dense_text(2000));
        let accepted = |rig: &Rig| rig.phone(phone).states().contains(&State::Accepted);
        rig.until(30, "a first piece", |rig| sent_before == 0 || accepted(rig));
        rig.lie(move |_, request| {
            let shut = place_asked(request).is_some_and(|round| round.0 % 6 == phase);
            shut.then_some(Response::Declined(Decline::Closed, Status::default()))
        });
        let won = |rig: &Rig| rig.phone(phone).count(|event| matches!(event, Event::Piece(..)));
        let won_before = won(&rig);
        rig.run(100 * 6);
        // A phone whose seats are all shut doubts its cards half of the time, and then sends no piece.
        let tried = carried(&rig, phone) - sent_before;
        assert!(tried == won(&rig) - won_before && (15..=65).contains(&tried), "{tried} of 100");
        assert!(rig.texts().is_empty());
    }
}
