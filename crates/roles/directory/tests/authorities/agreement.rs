//! One document an epoch, on time, whatever liars, splits and restarts do.

use std::cell::RefCell;
use std::rc::Rc;

use lanternwire_adversary::authority::Behaviour::{self, Censor, Equivocate, Silent};
use lanternwire_directory::talk::Talk;
use lanternwire_machine::Duration;
use lanternwire_protocol::{Epoch, Standing, codec};
use lanternwire_store::MemoryDisk;
use lanternwire_world::Fate;
use rand::Rng as _;
use rand::seq::SliceRandom;

use crate::rig::{EPOCH, EPOCH_ROUNDS, ROUND, Rig, spec, votes_in};

/// Runs through `epochs` more documents, each of which must be agreed before it starts, on the
/// regular schedule.
fn expect_schedule(rig: &mut Rig, epochs: usize) {
    for _ in 0..epochs {
        let last = rig.latest().directory().starts;
        let starts = rig.next_within(2).directory().starts;
        assert_eq!(starts, last + u64::from(EPOCH_ROUNDS));
        assert!(rig.world.elapsed() + ROUND < ROUND * starts.0 as u32);
    }
}

/// `LANTERNWIRE_SEEDS=FIRST..END` runs more.
pub fn seeds() -> std::ops::Range<u64> {
    let range = |text: String| {
        Some(text.split_once("..")?.0.parse().ok()?..text.split_once("..")?.1.parse().ok()?)
    };
    std::env::var("LANTERNWIRE_SEEDS").ok().and_then(range).unwrap_or(0..6)
}

#[test]
fn epochs_follow_the_schedule_with_any_number_of_authorities() {
    for authorities in [1, 2, 3, 4, 9, 13] {
        let mut rig = Rig::new(1, spec(authorities, 23), &[]);
        let first = rig.next_within(1);
        assert!(rig.world.elapsed() < ROUND * 4, "{authorities}: {:?}", rig.world.elapsed());
        assert_eq!(first.directory().cascades.len(), 4);
        expect_schedule(&mut rig, 3);
        rig.run(ROUND);
        assert_eq!(rig.status(0)["agreement_ms"].as_object().unwrap().len(), 4);
    }
}

#[test]
fn the_first_epoch_waits_for_a_late_founder_but_not_for_a_dead_one() {
    let mut rig = Rig::new(2, spec(9, 11), &[]);
    let [late, dead] = [0, 1].map(|relay| rig.coalition.relays[relay].id());
    rig.relays.borrow_mut().down.extend([late, dead]);
    rig.run(Duration::from_secs(3));
    rig.relays.borrow_mut().down.remove(&late);
    let first = rig.next_within(2);
    assert!(first.directory().place_of(late).is_some());
    assert!(first.directory().place_of(dead).is_none());
}

#[test]
fn with_three_authorities_down_epochs_stay_on_schedule() {
    let mut rig = Rig::honest(3);
    rig.next();
    rig.crash(3..6);
    expect_schedule(&mut rig, 6);
}

#[test]
fn with_three_down_a_fourth_that_restarts_before_it_could_have_voted_votes_again() {
    let mut rig = Rig::honest(4);
    rig.next();
    rig.crash([0, 1, 2, 5]);
    rig.start([5]);
    rig.next_within(2);
    rig.next();
}

#[test]
fn with_three_down_a_fourth_that_may_have_voted_waits_for_one_of_them() {
    let mut rig = Rig::honest(4);
    rig.next();
    rig.crash(0..3);
    rig.run_to_reports(Duration::ZERO);
    rig.run(Duration::from_millis(5));
    rig.crash([5]);
    rig.start([5]);
    rig.run(EPOCH * 3);
    assert_eq!(rig.latest().epoch(), Epoch(1));
    rig.start([0]);
    rig.next_within(1);
    rig.crash([0]);
    rig.next();
}

#[test]
fn lying_proposers_in_a_row_delay_no_epoch() {
    for behaviour in [Silent, Equivocate, Censor] {
        let mut rig = Rig::new(5, spec(9, 20), &[(2, behaviour), (3, behaviour)]);
        rig.next();
        expect_schedule(&mut rig, 4);
        assert!(rig.status(2)["lies"].as_u64().unwrap() > 0);
        assert_eq!(rig.latest().directory().cascades.len(), 4);
        assert_eq!(rig.latest().record.suspended().count(), 0);
    }
}

#[test]
fn a_proof_that_reached_one_honest_authority_a_round_early_is_in_the_next_document() {
    // The censors propose for epochs 2 and 3.
    let mut rig = Rig::new(6, spec(9, 20), &[(2, Censor), (3, Censor)]);
    rig.next();
    let (authority, witness) = (rig.authorities[8].0, rig.witnesses[8].0);
    rig.world.watch(move |one| {
        if one.from == witness && one.to != authority { Fate::Lose } else { Fate::Pass }
    });
    for _ in 0..3 {
        rig.run_to_reports(ROUND);
        let (cheat, proof) = rig.fork(2);
        rig.submit(8, proof);
        let document = rig.next();
        assert_eq!(document.record.expulsions[0].relay, cheat);
        assert!(document.directory().place_of(cheat).is_none());
    }
}

#[test]
fn evidence_around_the_cut_off_is_in_that_document_or_the_next() {
    let mut rig = Rig::new(7, spec(9, 30), &[]);
    rig.next();
    let mut missed = 0;
    for late_ms in (0..80).step_by(10) {
        rig.run_to_reports(Duration::from_millis(20));
        let (cheat, proof) = rig.fork(1);
        let epoch = rig.latest().epoch();
        rig.run(Duration::from_millis(late_ms));
        rig.submit(4, proof);
        while rig.latest().standing(cheat) == Standing::Good {
            assert!(rig.next().epoch() <= epoch + 2);
        }
        missed += u32::from(rig.latest().epoch() == epoch + 2);
    }
    assert!((1..8).contains(&missed), "the sweep must straddle the cut-off");
}

#[test]
fn a_proof_held_by_one_that_was_cut_off_is_in_the_first_document_after_healing() {
    let mut rig = Rig::new(8, spec(9, 20), &[(4, Censor), (5, Censor)]);
    rig.next();
    rig.world.partition(rig.seat(0));
    let (cheat, proof) = rig.fork(0);
    rig.submit(0, proof);
    rig.next();
    assert_eq!(rig.next().standing(cheat), Standing::Good);
    rig.crash([0]);
    rig.start([0]);
    rig.run_to_reports(ROUND * 2);
    rig.world.heal();
    assert_eq!(rig.next().standing(cheat), Standing::Expelled { epoch: Epoch(4) });
}

#[test]
fn with_five_down_nothing_grows_and_their_return_expels_who_cheated_meanwhile() {
    let mut rig = Rig::honest(9);
    rig.next();
    rig.crash(0..5);
    rig.run(EPOCH * 2);
    let (cheat, proof) = rig.fork(3);
    rig.submit(7, proof);
    rig.run(ROUND);
    let size = |rig: &mut Rig| {
        (
            rig.world.disk(rig.authorities[7]).bytes_used(),
            rig.status(7)["pooled_items"].clone(),
            rig.status(7)["view"].clone(),
        )
    };
    let before = size(&mut rig);
    rig.run(EPOCH * 20);
    assert_eq!(size(&mut rig), before);
    assert_eq!(rig.latest().epoch(), Epoch(1));
    assert_eq!(rig.status(7)["out_of_touch"].as_array().unwrap().len(), 5);

    rig.start(0..5);
    let document = rig.next_within(1);
    assert_eq!(document.record.expulsions[0].relay, cheat);
    assert_eq!(document.directory().cascades.len(), 3);
    assert!(ROUND * document.directory().starts.0 as u32 > rig.world.elapsed() + ROUND);
    expect_schedule(&mut rig, 1);
}

#[test]
fn all_nine_restarting_at_any_moment_with_one_old_disk_resume() {
    let mut rig = Rig::honest(10);
    rig.next();
    let old = rig.world.disk(rig.authorities[6]).clone();
    rig.next();
    for after_ms in (0..40).step_by(4) {
        rig.run_to_reports(Duration::ZERO);
        rig.run(Duration::from_millis(after_ms));
        rig.crash(0..9);
        *rig.world.disk(rig.authorities[6]) = old.clone();
        rig.start(0..9);
        let epoch = rig.next().epoch();
        assert!((0..9).all(|seat| rig.epoch_at(seat) == epoch));
    }
}

#[test]
fn an_empty_disk_gets_the_whole_archive_back() {
    let mut rig = Rig::honest(11);
    rig.run(EPOCH * 12);
    rig.crash([1]);
    rig.seat(1).into_iter().for_each(|node| *rig.world.disk(node) = MemoryDisk::new());
    rig.start([1]);
    rig.run(ROUND * 3);
    for (epoch, document) in rig.documents.clone() {
        let held = rig.world.with(rig.witnesses[1], |one, io| one.liaison.document(epoch, io));
        assert_eq!(held.flatten().unwrap().record, document.record);
    }
}

#[test]
fn an_authority_with_a_full_disk_sends_no_vote_and_resumes_when_there_is_room() {
    let mut rig = Rig::honest(12);
    rig.next();
    let (node, id) = (rig.authorities[2].0, rig.coalition.authorities[2].authority.id());
    rig.world.disk(node).set_full(true);
    rig.world.watch(move |one| {
        assert!(votes_in(one.bytes).iter().all(|vote| vote.signer != id));
        Fate::Pass
    });
    expect_schedule(&mut rig, 2);
    rig.run(ROUND);
    assert!(rig.status(2)["problems"][0].as_str().unwrap().contains("free space"));
    rig.world.watch(|_| Fate::Pass);
    rig.world.disk(node).set_full(false);
    rig.crash(6..9);
    expect_schedule(&mut rig, 1);
}

#[test]
fn a_skewed_clock_is_named_and_moves_no_epoch() {
    let mut rig = Rig::honest(13);
    rig.next();
    rig.world.skew(rig.authorities[2], 3_600_000);
    expect_schedule(&mut rig, 2);
    for seat in [0, 2] {
        let problem = &rig.status(seat)["problems"][0];
        assert_eq!(problem, "the clock of Authority 2 is 3600.0 s fast; set it by NTP");
    }
}

#[test]
fn authorities_cut_off_from_the_relays_leave_the_old_epoch_running() {
    let mut rig = Rig::honest(14);
    rig.next();
    rig.relays.borrow_mut().down = rig.coalition.relays.iter().map(|key| key.id()).collect();
    rig.run(EPOCH * 3);
    assert_eq!(rig.latest().epoch(), Epoch(1));
    rig.relays.borrow_mut().down.clear();
    assert_eq!(rig.next_within(1).directory().cascades.len(), 4);
}

/// With a quorum of five, both sides would certify.
#[test]
fn two_liars_that_back_both_sides_of_a_split_get_one_document() {
    let mut rig = Rig::new(15, spec(9, 10), &[(2, Equivocate), (3, Equivocate)]);
    rig.next();
    let (four, three) = (rig.seats([0, 4, 6, 8]), rig.seats([1, 5, 7]));
    rig.world.watch(move |one| {
        let across = |a, b| four.contains(a) && three.contains(b);
        let is_document = matches!(Talk::from_message(one.bytes), Some(Talk::Document(_)));
        match across(&one.from, &one.to) || across(&one.to, &one.from) || is_document {
            true => Fate::Lose,
            // The liars serve the smaller side first.
            false if four.contains(&one.from) => Fate::Delay(Duration::from_millis(20)),
            false => Fate::Pass,
        }
    });
    rig.run(EPOCH * 2);
    assert_eq!([0, 1].map(|seat| rig.epoch_at(seat).min(Epoch(2))), [Epoch(2), Epoch(1)]);
    rig.world.watch(|_| Fate::Pass);
    rig.next();
}

#[test]
fn two_liars_and_any_splits_and_restarts_never_give_two_documents() {
    for seed in seeds() {
        println!("seed {seed}");
        let behaviour = [Equivocate, Equivocate, Censor][seed as usize % 3];
        let liars = [2 + seed as usize % 3, 2 + seed as usize % 3 + 1 + seed as usize % 2];
        let liars: [(usize, Behaviour); 2] = liars.map(|seat| (seat, behaviour));
        let mut rig = Rig::new(seed, spec(9, 10), &liars);
        rig.world.set_delay(Duration::from_millis(1)..=Duration::from_millis(60));
        rig.next_within(3);
        for _ in 0..5 {
            rig.run_to_reports(Duration::ZERO);
            (0..8).for_each(|_| upset(&mut rig, &liars.map(|(seat, _)| seat)));
            rig.world.watch(|_| Fate::Pass);
            rig.start(0..9);
            rig.next_within(3);
        }
    }
}

/// Splits the honest authorities in two, with the liars heard on both sides, and perhaps cuts
/// someone's power. Seat 0 also loses its disk.
fn upset(rig: &mut Rig, liars: &[usize]) {
    let mut honest: Vec<_> = (0..9).filter(|seat| !liars.contains(seat)).collect();
    honest.shuffle(rig.world.rng());
    let (side, rest) = honest.split_at(rig.world.rng().random_range(0..=4));
    let (side, rest) = (rig.seats(side.to_vec()), rig.seats(rest.to_vec()));
    let across = move |a, b| side.contains(&a) && rest.contains(&b);
    rig.world.watch(move |one| {
        if across(one.from, one.to) || across(one.to, one.from) { Fate::Lose } else { Fate::Pass }
    });
    let (victim, time) = (rig.authorities[honest[6]], rig.world.rng().random_range(20..400));
    if rig.world.rng().random() {
        let steps = rig.world.rng().random_range(0..60);
        rig.world.crash_after(victim, steps);
    }
    rig.run(Duration::from_millis(time));
    if !rig.world.is_up(victim) && honest[6] == 0 {
        *rig.world.disk(victim) = MemoryDisk::new();
    }
    rig.start(0..9);
}

#[test]
fn damaged_and_repeated_messages_from_a_liar_stop_nothing() {
    let mut rig = Rig::honest(16);
    let seen = Rc::new(RefCell::new(Vec::new()));
    let (recorded, liar) = (seen.clone(), rig.authorities[2].0);
    rig.world.watch(move |one| {
        if one.to == liar {
            recorded.borrow_mut().push(one.bytes.to_vec());
        }
        Fate::Pass
    });
    rig.next();
    let seats = &rig.coalition.network.genesis().seats;
    let others: Vec<_> =
        seats.iter().flat_map(|one| [one.body.authority, one.body.witness]).collect();
    while rig.latest().epoch() < Epoch(4) {
        assert!(rig.world.elapsed() < EPOCH * 4);
        rig.world.with(rig.authorities[2], |_, io| {
            for mut bytes in seen.take().into_iter().rev().take(8) {
                // Past the outer message's length, so that most still decode.
                let at = io.rng.random_range(6..bytes.len());
                bytes[at] = [0, 0xff, bytes[at], bytes[at] ^ 1][io.rng.random_range(0..4)];
                others.iter().for_each(|to| io.send(*to, bytes.clone().into()));
            }
        });
        rig.run(Duration::from_millis(5));
    }
    assert_eq!(rig.latest().directory().cascades.len(), 4);
}

#[test]
fn a_thousand_relays_cost_a_document_one_descriptor_each() {
    for relays in [300, 1000] {
        let mut rig = Rig::new(17, spec(9, relays), &[]);
        let document = rig.next();
        assert_eq!(document.directory().cascades.len(), relays / 5);
        assert_eq!(document.record.basis.items.len(), relays);
        let (directory, whole) = (codec::encode(&document.certified), codec::encode(&document));
        println!("{relays} relays: directory {} bytes, document {}", directory.len(), whole.len());
        assert!(whole.len() < 400 * relays);
    }
}

#[test]
fn an_item_that_waits_for_a_document_is_not_sent_again_to_anyone() {
    let mut rig = Rig::honest(14);
    rig.next();
    // The first restart of one that keeps its place brings no repair.
    rig.lapse(rig.place(1), Some(lanternwire_protocol::Reason::Restarted));
    rig.run(ROUND);
    let epoch = rig.latest().epoch();
    rig.world.watch(|one| {
        let talk = Talk::from_message(one.bytes);
        assert!(!matches!(talk, Some(Talk::Items { items, .. }) if !items.is_empty()));
        Fate::Pass
    });
    rig.run(2 * ROUND);
    assert_eq!(rig.latest().epoch(), epoch);
}

#[test]
fn no_clock_is_blamed_before_the_start_that_the_genesis_names() {
    let mut spec = crate::rig::spec(4, 0);
    spec.start_ms = 1_800_000_000_000;
    let mut rig = Rig::new(1, spec, &[]);
    rig.seats(0..4).into_iter().for_each(|node| rig.world.skew(node, -30 * 86_400_000));
    rig.run(EPOCH);
    assert_eq!(rig.status(0)["problems"], serde_json::json!([]));
    assert_eq!(rig.status(0)["state"], "waiting for the start that the genesis names");
}
