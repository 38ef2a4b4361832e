//! What counts as a lapse, how many are free, and what the rest cost.

use lanternwire_adversary::authority::Behaviour::{Censor, Silent};
use lanternwire_directory::{Conduct, Offence};
use lanternwire_protocol::*;

use crate::changes::admission;
use crate::repairs::{next, placed, started};
use crate::rig::{ROUND, Rig, spec};
use crate::sanctions::{report_at, report_now};

#[test]
fn a_relay_answers_only_for_what_no_neighbour_can_make_it_sign() {
    use Reason::*;
    let mut rig = Rig::new(1, spec(4, 40), &[]);
    let latest = rig.next();
    let (own, provoked) = ([Restarted, NoMixKey, DiskFull], [TooLate, TooLarge, Busy, Invalid]);
    let reasons = [None].into_iter().chain(own.into_iter().chain(provoked).map(Some));
    let relays: Vec<_> = latest.directory().cascades.iter().map(|one| one[2].id).collect();
    relays.iter().zip(reasons).for_each(|(relay, why)| rig.lapse(rig.place_of(*relay), why));
    let ((batch, hop, framed), forger) = (rig.place(3), rig.place(4).2);
    rig.lapse((batch, hop, forger), None);
    rig.next();
    let left: Vec<_> = relays.iter().map(|relay| rig.lapses_left(*relay)).collect();
    assert_eq!(left, [2, 2, 2, 2, 3, 3, 3, 3]);
    assert_eq!(rig.latest().record.conduct_of(framed.id()), None);
}

#[test]
fn three_lapses_are_free_and_then_each_suspends_for_twice_as_long() {
    let mut rig = Rig::new(2, spec(4, 10), &[]);
    rig.next();
    let relay = rig.place(0).2.id();
    let mut drain = || {
        rig.lapse(rig.place_of(relay), None);
        (0..).find(|_| rig.next().standing(relay) == Standing::Good).unwrap()
    };
    assert_eq!([(); 6].map(|()| drain()), [0, 0, 0, 1, 2, 4]);
    assert_eq!(rig.latest().record.conduct_of(relay).unwrap().last, Some(Offence::Drain));
}

/// A hostile witness can draw a refusal for any round before a restart, and show each in turn.
#[test]
fn one_restart_is_one_lapse_however_much_is_signed_about_it() {
    let mut rig = Rig::new(3, spec(4, 10), &[]);
    rig.next();
    let relay = rig.place(0).2.id();
    let mut places = vec![rig.place_of(relay)];
    for _ in 0..2 {
        rig.next();
        places.push(rig.place_of(relay));
    }
    rig.lapse(places[0].clone(), Some(Reason::Restarted));
    for why in [Some(Reason::Restarted), None] {
        rig.next();
        places.iter().for_each(|place| rig.lapse(place.clone(), why));
    }
    rig.next();
    assert_eq!(rig.lapses_left(relay), Conduct::ALLOWANCE - 1);
}

#[test]
fn a_full_disk_is_one_lapse_even_if_its_refusal_is_heard_before_its_relay_is_missed() {
    let mut rig = started(4, 51, &[]);
    let (batch, hop, key) = rig.place(2);
    rig.run_to(batch.round + 10);
    let batch = BatchId { round: rig.round() - 2, ..batch };
    rig.lapse((batch, hop, key.clone()), Some(Reason::DiskFull));
    rig.relays.borrow_mut().down.insert(key.id());
    rig.run(ROUND * 30);
    assert!(!placed(&rig.latest()).contains(&key.id()));
    assert_eq!(rig.lapses_left(key.id()), Conduct::ALLOWANCE - 1);
}

#[test]
fn a_relay_that_pleads_a_full_disk_and_goes_on_offering_is_charged_within_rounds() {
    let mut rig = started(4, 51, &[]);
    let (batch, hop, key) = rig.place(2);
    rig.run_to(batch.round + 10);
    let batch = BatchId { round: rig.round() - 1, ..batch };
    rig.lapse((batch, hop, key.clone()), Some(Reason::DiskFull));
    rig.run(ROUND * 4);
    assert_eq!(rig.lapses_left(key.id()), Conduct::ALLOWANCE - 1);
}

#[test]
fn relays_that_are_heard_again_get_their_time_to_offer_even_while_a_change_waits() {
    let mut rig = started(4, 20, &[]);
    let relays = placed(&rig.latest());
    rig.relays.borrow_mut().down.extend(&relays);
    let root = Identity::generate(rig.world.rng()).id();
    rig.hand_in(0, admission(&rig, "Gazette", root, 9)).unwrap();
    rig.run(ROUND * 12);
    rig.relays.borrow_mut().down = relays.iter().skip(6).copied().collect();
    rig.run(ROUND * 3 / 2);
    rig.relays.borrow_mut().down.clear();
    rig.run(ROUND * 10);
    assert!(relays.iter().all(|relay| rig.lapses_left(*relay) == Conduct::ALLOWANCE));
}

/// Relays ping at different moments, so the last offers before a cut run out one after another. A
/// report that was made meanwhile would have the first of them charged as absent.
#[test]
fn a_seat_that_is_cut_off_from_every_relay_never_takes_only_some_to_be_live() {
    let mut rig = Rig::new(1, spec(4, 20), &[]);
    let relays = placed(&rig.next());
    rig.run(ROUND * 4);
    rig.relays.borrow_mut().down.extend(relays.iter().take(10));
    rig.run(ROUND);
    rig.relays.borrow_mut().down.extend(&relays);
    let mut counts = Vec::from_iter((0..40).map(|_| {
        rig.run(ROUND / 8);
        rig.status(0)["live_relays"].as_u64().unwrap()
    }));
    counts.dedup();
    assert_eq!(counts, [20, 0]);
}

#[test]
fn a_drain_dated_far_ahead_hides_no_other() {
    let mut rig = Rig::new(4, spec(4, 10), &[]);
    rig.next();
    let (batch, hop, key) = rig.place(1);
    rig.lapse((BatchId { round: Round(u64::MAX), ..batch }, hop, key.clone()), None);
    rig.run(ROUND);
    rig.lapse((batch, hop, key.clone()), None);
    rig.next();
    assert_eq!(rig.lapses_left(key.id()), Conduct::ALLOWANCE - 1);
}

#[test]
fn a_weekly_reboot_that_every_seat_reports_is_never_suspended_and_a_daily_one_is() {
    let is_ever_suspended = |days: u64| {
        let mut rig = Rig::new(5, spec(4, 10), &[]);
        let relay = rig.coalition.relays[0].id();
        (1..=8).any(|reboots| {
            rig.next();
            let (batch, hop, _) = rig.place_of(relay);
            rig.relays.borrow_mut().down.insert(relay);
            rig.run(ROUND * 5);
            report_now(&mut rig, batch, hop, 4);
            rig.relays.borrow_mut().down.clear();
            let member = rig.next().record.member(relay).unwrap().clone();
            assert_eq!(member.judged, batch.epoch);

            let disk = rig.world.disk(rig.witnesses[0]).clone();
            let later = Round(reboots * days * 86_400_000 / ROUND.as_millis() as u64);
            rig = Rig::resume(rig.coalition.clone(), &disk, later);
            member.is_suspended()
        })
    };
    assert_eq!([7, 1].map(is_ever_suspended), [false, true]);
}

#[test]
fn silence_suspends_at_once_only_a_relay_that_kept_offering_itself() {
    let mut rig = started(9, 20, &[(7, Censor), (8, Censor)]);
    let [(batch, hop, down), (_, other, stayed)] = [1, 2].map(|hop| rig.place(hop));
    rig.run_to(batch.round);
    rig.relays.borrow_mut().down.insert(down.id());
    rig.run(ROUND * 5);
    rig.relays.borrow_mut().down.clear();
    rig.run(ROUND);
    [hop, other].into_iter().for_each(|hop| report_at(&mut rig, batch, hop, 4));
    assert_eq!(next(&mut rig).record.suspended().collect::<Vec<_>>(), [stayed.id()]);
    assert_eq!(rig.lapses_left(down.id()), Conduct::ALLOWANCE - 1);
}

#[test]
fn to_leave_a_place_is_a_lapse_and_to_stay_away_from_a_draw_is_none() {
    let mut rig = started(4, 22, &[]);
    let left = rig.place(0).2.id();
    rig.relays.borrow_mut().down.insert(left);
    next(&mut rig);
    let retired = rig.place(1).2.id();
    rig.run_to_reports(ROUND * 5);
    rig.relays.borrow_mut().down.insert(retired);
    assert!(next(&mut rig).directory().place_of(retired).is_none());
    assert_eq!([left, retired].map(|relay| rig.lapses_left(relay)), [2, 3]);
}

/// Otherwise it could have its cascade dealt again and again for nothing.
#[test]
fn a_relay_that_is_heard_by_just_too_few_seats_pays_for_its_place() {
    let mut rig = started(9, 22, &[(2, Silent), (3, Silent)]);
    let hidden = rig.place(0).2.id();
    for seat in 1..8 {
        rig.world.with(rig.witnesses[seat], |one, _| one.deaf_to.insert(hidden)).unwrap();
    }
    let stopped = rig.latest().directory().cascades[1][0].id;
    rig.relays.borrow_mut().down.insert(stopped);
    assert!(next(&mut rig).directory().place_of(hidden).is_none());
    assert_eq!(rig.lapses_left(hidden), Conduct::ALLOWANCE - 1);
}

#[test]
fn two_liars_and_a_deaf_seat_cost_a_running_relay_nothing() {
    let mut rig = started(9, 22, &[(2, Censor), (3, Censor)]);
    let hidden = rig.place(0).2.id();
    for seat in 2..5 {
        rig.world.with(rig.witnesses[seat], |one, _| one.deaf_to.insert(hidden)).unwrap();
    }
    let stopped = rig.latest().directory().cascades[1][0].id;
    rig.relays.borrow_mut().down.insert(stopped);
    assert!(next(&mut rig).directory().place_of(hidden).is_some());
    assert_eq!([hidden, stopped].map(|relay| rig.lapses_left(relay)), [3, 2]);
}
