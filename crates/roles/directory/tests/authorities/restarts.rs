//! Seats that lose power forget nothing that the next document would have held, and go on agreeing.

use lanternwire_directory::Cut;
use lanternwire_protocol::*;

use crate::rig::{ROUND, Rig, spec};
use crate::sanctions::report_silence;

#[test]
fn no_kind_of_evidence_is_forgotten_when_every_seat_restarts() {
    let mut rig = Rig::new(1, spec(4, 20), &[]);
    rig.next();
    let ((batch, hop, filer), named) = (rig.place(0), rig.place(1).2.id());
    rig.lose(2, batch, hop);
    rig.lapse(rig.place(1), None);
    let doubled = [rig.receipt(2, 0, 1), rig.receipt(2, 1, 2)];
    let twice = doubled[0].signer;
    rig.submit(1, Evidence::Doubled(Box::new(doubled)));
    let [silent, cleared] = [3, 4].map(|hop| report_silence(&mut rig, hop, 3));
    rig.submit(3, Evidence::Receipt(Box::new(rig.receipt(4, 0, 1))));
    rig.run(ROUND / 2);
    assert_eq!(rig.latest().epoch(), batch.epoch);

    rig.crash(0..4);
    rig.start(0..4);
    let document = rig.next();
    let cuts: Vec<_> = document.record.cuts.iter().map(|cut| cut.ends).collect();
    assert_eq!(cuts, [Cut::ends(filer.id(), named)]);
    assert_eq!(rig.lapses_left(named), 2);
    let is_good = |relay| document.standing(relay) == Standing::Good;
    assert_eq!([twice, silent, cleared].map(is_good), [false, false, true]);
}

/// Two seats of four restart together as reports begin. Then the next of `order` does, every three rounds.
fn agree_while_restarting(order: &[usize]) -> bool {
    let mut rig = Rig::new(1, spec(4, 10), &[]);
    let last = rig.next().epoch();
    rig.run_to_reports(ROUND);
    let singly = order.iter().cycle().take(12).map(|seat| vec![*seat]);
    for seats in [vec![0, 1]].into_iter().chain(singly) {
        rig.crash(seats.clone());
        rig.start(seats);
        rig.run(ROUND * 3);
    }
    rig.latest().epoch() > last
}

#[test]
fn seats_that_restart_in_turn_keep_none_of_each_other_listening() {
    assert!(agree_while_restarting(&[2, 3, 0, 1]));
}

/// Each sees what it would if both had been put back, and never runs long enough to hear otherwise.
#[test]
fn two_seats_of_four_that_never_run_for_eight_rounds_agree_on_nothing() {
    assert!(!agree_while_restarting(&[0, 1]));
}
