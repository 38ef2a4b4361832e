//! A relay whose own line or host is overloaded waits, and blames nobody for that time.

use lanternwire_adversary::relay::Behaviour::{self, DropNoAck, Withhold};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Evidence, HOPS, Owed, Schedule, Step, Verdict};
use lanternwire_world::Fate;

use crate::rig::{ROUND, Rig, at_each, params};

/// Runs for some rounds, in all of which these hops are hindered.
fn run_hindered(rig: &mut Rig, hops: &[usize], rounds: u32) {
    for _ in 0..rounds * 40 {
        rig.run_for(ROUND / 40);
        hops.iter().for_each(|hop| rig.world.hinder(rig.at(*hop), ROUND / 40));
    }
}

/// From just before the next batch leaves, none reaches this hop for some rounds.
fn hold_batches_for(rig: &mut Rig, hop: usize, rounds: u32) {
    rig.run_into_round(ROUND * 9 / 10);
    let (to, until) = (rig.at(hop).0, rig.world.elapsed() + ROUND * rounds);
    rig.meddle(move |passing, message| match message {
        Message::Batch(_) if passing.to == to => Fate::Delay(until.saturating_sub(passing.at)),
        _ => Fate::Pass,
    });
}

#[test]
fn batches_that_stand_for_four_rounds_while_every_hop_is_hindered_cost_no_link() {
    at_each(1..HOPS, |hop| {
        let mut rig = Rig::with(hop as u64, params(), 5, 12);
        hold_batches_for(&mut rig, hop, 4);
        run_hindered(&mut rig, &[0, 1, 2, 3, 4], 4);
        rig.run(12);
        rig.assert_only_late();
        // Three rounds close while the notice stands.
        rig.assert_loses_at_most(3);
    });
}

#[test]
fn hindered_hops_name_a_dropper_and_no_other_link() {
    for (hindered, dropper) in [(&[1][..], 2), (&[3], 4), (&[1, 2, 3], 4)] {
        let mut rig = Rig::with(1, params(), 5, 12);
        rig.corrupt_one(dropper, DropNoAck);
        run_hindered(&mut rig, hindered, 6);
        assert_eq!(rig.tap().named().into_iter().collect::<Vec<_>>(), [dropper], "{hindered:?}");
    }
}

#[test]
fn hops_that_stay_hindered_name_a_dropper_in_one_round_and_nobody_else() {
    names_in_time(DropNoAck, 1..HOPS, 0);
}

#[test]
fn hops_that_stay_hindered_name_one_that_signs_and_withholds_in_one_round_and_nobody_else() {
    names_in_time(Withhold, 0..HOPS - 1, 1);
}

/// The link that fails is this many `further` than the one into the cheat.
fn names_in_time(cheat: Behaviour, hops: std::ops::Range<usize>, further: usize) {
    at_each(hops, |hop| {
        let mut rig = Rig::with(hop as u64, params(), 5, 12);
        rig.corrupt_one(hop, cheat);
        run_hindered(&mut rig, &[0, 1, 2, 3, 4], 11);
        let (tap, link) = (rig.tap(), hop + further);
        let ((batch, ..), _) = tap.notices.first_key_value().unwrap();
        let filed = tap.notice(*batch, link - 1 + further, link + 1).unwrap();
        assert!(filed < ROUND * (batch.round.0 as u32 + 2) + ROUND / 20, "{filed:?}");
        assert_eq!(tap.named(), [link].into());
    });
}

/// The exit waits for its mailboxes for as long as it may, and then gives up on them.
#[test]
fn answers_that_start_back_late_and_are_slow_at_every_hindered_hop_cost_no_link() {
    let (mut rig, mut first) = (Rig::with(1, params(), 5, 12), None);
    rig.meddle(move |_, message| match (message, lanternwire_relay::subject(message)) {
        (Message::Slice(_), batch) if batch == *first.get_or_insert(batch) => Fate::Lose,
        (Message::Answers(_), batch) if Some(batch) == first => Fate::Delay(ROUND * 3 / 4),
        _ => Fate::Pass,
    });
    run_hindered(&mut rig, &[0, 1, 2, 3, 4], 16);
    assert!(rig.tap().notices.keys().any(|(_, _, owed)| matches!(owed, Owed::Slice(_))));
    assert_eq!(rig.tap().lost(), [].into());
    rig.assert_promises();
}

/// An accepted packet is owed its delivery or a named link within ten rounds, however slow the host.
#[test]
#[should_panic(expected = "links {2} lost batches")]
fn a_batch_that_stands_for_eight_rounds_while_every_hop_is_hindered_costs_no_link() {
    let mut rig = Rig::with(1, params(), 5, 12);
    hold_batches_for(&mut rig, 2, 8);
    run_hindered(&mut rig, &[0, 1, 2, 3, 4], 12);
    rig.assert_only_late();
}

#[test]
fn a_relay_that_alone_is_overloaded_for_two_rounds_keeps_its_links() {
    let mut rig = Rig::with(1, params(), 5, 12);
    hold_batches_for(&mut rig, 2, 2);
    run_hindered(&mut rig, &[2], 2);
    rig.run(12);
    rig.assert_only_late();
}

#[test]
fn a_hop_whose_disk_holds_its_notice_for_a_sixth_of_a_round_keeps_the_link_before_it() {
    let mut rig = Rig::with(1, params(), 5, 12);
    let slow = rig.at(2).0;
    rig.meddle(move |passing, message| match message {
        Message::Evidence(Evidence::Notice(_)) if passing.from == slow => Fate::Delay(ROUND / 6),
        _ => Fate::Pass,
    });
    rig.corrupt_one(3, DropNoAck);
    run_hindered(&mut rig, &[2], 6);
    rig.assert_blame_stops_at(&[3]);
}

/// These hops' syncs take a `part` of a round each. The `victim` dies this many eighths into a round.
fn kill_behind_slow_disks(slow: &[usize], part: u32, victim: usize, eighths: u32) -> Rig {
    let mut rig = Rig::with(eighths.into(), params(), 5, 12);
    slow.iter().for_each(|hop| rig.world.slow_disk(rig.at(*hop), ROUND / part));
    run_hindered(&mut rig, slow, 4);
    rig.run_into_round(ROUND * eighths / 8);
    rig.world.kill(rig.at(victim));
    run_hindered(&mut rig, slow, 14);
    rig
}

#[test]
fn a_hop_with_a_slow_disk_keeps_the_link_before_it_when_the_next_relay_dies() {
    for (hop, part) in [(1, 8), (2, 12), (2, 8), (2, 7), (3, 12), (3, 7)] {
        for eighths in [1, 3, 5, 7] {
            println!("hop index {hop}, 1/{part} of a round, {eighths} eighths");
            let rig = kill_behind_slow_disks(&[hop], part, hop + 1, eighths);
            rig.assert_blame_stops_at(&[hop + 1]);
        }
    }
}

/// A batch takes five syncs, and so does one that is lost.
#[test]
fn a_hop_whose_disk_is_never_idle_keeps_the_link_before_it_when_the_next_relay_dies() {
    for (hop, part, eighths) in [(2, 6, 3), (1, 6, 7), (3, 6, 1), (1, 5, 3), (2, 5, 5), (3, 5, 7)] {
        println!("hop index {hop}, 1/{part} of a round, {eighths} eighths");
        kill_behind_slow_disks(&[hop], part, hop + 1, eighths).assert_blame_stops_at(&[hop + 1]);
    }
}

#[test]
fn a_relay_that_dies_with_the_answers_is_named_in_ten_rounds_though_every_disk_is_slow() {
    let rig = kill_behind_slow_disks(&[0, 1, 2, 3, 4], 24, 1, 3);
    assert!(rig.tap().notices.keys().any(|(_, _, owed)| *owed > Owed::Step(Step::DELIVERED)));
    for ((batch, ..), filed) in &rig.tap().notices {
        let after = *filed - ROUND * batch.round.0 as u32;
        assert!(
            after < ROUND * Schedule::DELIVERY_ROUNDS as u32,
            "the notice came after {after:?}"
        );
    }
}

#[test]
fn a_relay_whose_disk_takes_two_rounds_to_sync_for_a_while_has_no_lapse() {
    let mut rig = Rig::with(1, params(), 6, 12);
    rig.world.slow_disk(rig.at(2), ROUND * 2);
    run_hindered(&mut rig, &[2], 16);
    let charged = Vec::from_iter(rig.document().record.conduct.iter().map(|one| one.last));
    assert!(charged.is_empty(), "it is charged with {charged:?}");
}

#[test]
fn a_dropper_is_granted_no_round_once_the_notice_stands_though_its_neighbour_is_strained() {
    let mut rig = Rig::with(1, params(), 5, 12);
    rig.run_into_round(ROUND / 2);
    rig.corrupt_one(2, Behaviour::GrantAndStall);
    for _ in 0..5 * 16 {
        [1, 3].into_iter().for_each(|hop| rig.world.hinder(rig.at(hop), ROUND / 16));
        rig.run_for(ROUND / 16);
    }
    let tap = rig.tap();
    let (stood, last) = (*tap.notices.values().min().unwrap(), tap.loaded.last().unwrap().round);
    assert!(ROUND * (last.0 as u32 + 1) <= stood, "it was granted round {last}, after {stood:?}");
}

#[test]
fn strained_relays_grant_a_staller_no_more_than_others_do() {
    let mut rig = Rig::with(1, params(), 5, 12);
    rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
    rig.corrupt_one(2, Behaviour::NoticeAndStall);
    run_hindered(&mut rig, &[0, 1, 2, 3, 4], 12);
    let tap = rig.tap();
    let (first, last) = (tap.notices.keys().next().unwrap().0, tap.loaded.last().unwrap());
    assert_eq!(last.round, first.round + 1);
}

/// The exit can't keep every other mailbox's answers waiting for one, so it goes on without it.
#[test]
fn a_mailbox_that_alone_is_overloaded_for_seven_rounds_is_not_named() {
    let mut rig = Rig::with(1, params(), 5, 40);
    let (exit, until) = (rig.at(4).0, rig.world.elapsed() + ROUND * 8);
    rig.meddle(move |passing, message| match message {
        Message::Delivery(..) if passing.to == exit => {
            Fate::Delay(until.saturating_sub(passing.at))
        }
        _ => Fate::Pass,
    });
    rig.run(4);
    let unanswered = std::mem::take(&mut rig.tally.in_failed_slices);
    let count = unanswered.len();
    rig.world.with(rig.phones, |phones, _| unanswered.into_iter().for_each(|it| phones.trace(it)));
    rig.run(11);
    let delivered = rig.tally.traced.iter().filter(|one| matches!(one, Verdict::Delivered(_)));
    assert!(count > 0 && delivered.count() == count, "the mailbox is named");
    rig.assert_only_late();
}
