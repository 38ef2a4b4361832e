//! A cut link costs its cascade a few rounds, and then goes through a mate.

use lanternwire_adversary::relay::Behaviour::{DropNoAck, FalseNotice};
use lanternwire_adversary::relay::Plan;
use lanternwire_protocol::{HOPS, Params, bulk};
use lanternwire_world::{Fate, Node, Via};

use crate::rig::{ROUND, Rig, at_each, params};

/// One cascade, so that its phones have nowhere else to go.
fn lone() -> Rig {
    Rig::with(1, Params { epoch_rounds: 200, ..params() }, 5, 12)
}

fn sever(rig: &mut Rig, ends: [usize; 2]) {
    let ends = ends.map(|hop| Node::from(rig.at(hop)));
    rig.block(move |passing| {
        passing.via == Via::Link && ends.contains(&passing.from) && ends.contains(&passing.to)
    });
}

/// Runs ten rounds, in which every packet must be answered at its first try.
#[track_caller]
fn assert_carries(rig: &mut Rig) {
    rig.run(4);
    rig.tally = Default::default();
    rig.run(10);
    assert!(
        rig.tally.confirmed >= 55 && rig.tally.batch_failed + rig.tally.unconfirmed == 0,
        "{:?}",
        rig.tally
    );
}

#[test]
fn a_broken_link_is_cut_and_its_cascade_goes_on_through_a_mate() {
    at_each(0..HOPS - 1, |hop| {
        let mut rig = lone();
        // Or a repair would part its ends.
        rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
        sever(&mut rig, [hop, hop + 1]);
        rig.run(5);
        assert_carries(&mut rig);
        assert_eq!(rig.tap().cuts(), [hop + 1].into());
        assert_eq!(rig.status(hop)["cascades"][0]["bridged"], serde_json::json!([hop + 1]));
        rig.assert_blame_stops_at(&[hop]);
    });
}

#[test]
fn a_repair_parts_the_ends_of_a_broken_link_and_its_cascade_needs_no_bridge() {
    at_each(0..HOPS - 1, |hop| {
        let mut rig = lone();
        sever(&mut rig, [hop, hop + 1]);
        rig.run(12);
        assert_carries(&mut rig);
        assert_eq!(rig.document().epoch(), rig.roster.epoch + 1);
        assert_eq!(rig.status(hop)["cascades"][0]["bridged"], serde_json::json!([]));
        rig.assert_blame_stops_at(&[hop]);
    });
}

#[test]
fn a_false_notice_gains_one_batch() {
    at_each(0..HOPS, |hop| {
        let mut rig = lone();
        rig.corrupt([(hop, Plan { once: true, ..Plan::new(FalseNotice) })]);
        rig.run(3);
        assert!(
            (1..=12).contains(&(rig.tally.batch_failed + usize::from(hop == 0))),
            "{:?}",
            rig.tally
        );
        assert_carries(&mut rig);
        rig.assert_blame_stops_at(&[hop]);
    });
}

#[test]
fn a_mate_that_forwards_nothing_gets_no_working_link_named() {
    let mut rig = lone();
    rig.world.pause(rig.at(2), ROUND * 3);
    rig.run(6);
    let notices = rig.tap().notices.len();
    assert!(notices > 0);
    rig.meddle(
        |passing, _| if bulk::is_forwarded(passing.bytes) { Fate::Lose } else { Fate::Pass },
    );
    assert_carries(&mut rig);
    assert_eq!(rig.tap().notices.len(), notices);
}

#[test]
fn a_mate_that_is_bridging_still_files_its_own_notice_within_a_round() {
    let mut rig = lone();
    rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
    sever(&mut rig, [0, 1]);
    rig.run(5);
    assert_carries(&mut rig);
    assert!(rig.status(2)["forwarded"].as_u64() > Some(10));
    rig.corrupt_one(3, DropNoAck);
    rig.run(4);
    let tap = rig.tap();
    let ((batch, ..), filed) =
        tap.notices.iter().find(|((_, hop, _), _)| hop.index() == 2).unwrap();
    let waited = *filed - tap.forwarded[&(*batch, 2)];
    assert!(waited <= ROUND * 21 / 20, "{waited:?}");
}

#[test]
fn a_link_that_its_first_mate_cant_bridge_moves_to_the_next() {
    let mut rig = lone();
    let (deaf, heard) = (Node::from(rig.at(2)), [0, 1].map(|hop| Node::from(rig.at(hop))));
    rig.block(move |passing| {
        passing.via == Via::Link && passing.to == deaf && heard.contains(&passing.from)
    });
    rig.run(8);
    assert_carries(&mut rig);
    rig.assert_blame_stops_at(&[2]);
}

#[test]
fn slices_that_a_mailbox_wont_take_from_the_exit_leave_by_a_mate() {
    let mut rig = Rig::with(1, Params { epoch_rounds: 200, ..params() }, 5, 40);
    let (exit, mailboxes) = (Node::from(rig.at(4)), rig.mailboxes.clone());
    rig.block(move |passing| passing.from == exit && mailboxes.contains(&passing.to));
    rig.run(12);
    assert_eq!(rig.status(4)["failed_slices"], 0);
    rig.assert_spotless();
}

#[test]
fn phones_leave_a_stalled_batch_in_time_for_the_next_round_elsewhere() {
    at_each(1..HOPS, |hop| {
        let mut rig = Rig::new(hop as u64);
        rig.run_into_round(ROUND * 99 / 100);
        rig.world.kill(rig.at(hop));
        rig.run(8);
        assert!(
            rig.tally.batch_failed > 0 && rig.tally.longest_wait < 2 * ROUND,
            "{:?}",
            rig.tally
        );
        rig.assert_blame_stops_at(&[hop]);
    });
}
