//! Crashes, disks and partitions may cost links, but never a second signature or a silent loss.

mod old_disks;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_machine::{Duration, Input, Machine};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Evidence, HOPS, Hop, Params, Reason, Schedule, Step, codec};
use lanternwire_store::MemoryDisk;
use lanternwire_world::Fate;
use rand::Rng as _;

use crate::rig::{ROUND, Rig, at_each, params};

/// One cascade.
fn alone(seed: u64) -> Rig {
    Rig::with(seed, Params { epoch_rounds: 2000, ..params() }, 5, 4)
}

fn run_until_open(rig: &mut Rig) {
    let before = rig.tally.confirmed;
    rig.run_until(80, |rig| {
        rig.tally.confirmed > before + 4 && rig.status(0)["cascades"][0]["state"] == "open"
    });
}

/// Asks as a witness would, twice, and returns the batches for which it showed its receipt.
fn shown_receipts(rig: &mut Rig, hop: usize, batches: &[BatchId]) -> BTreeSet<BatchId> {
    let (id, node, shown) = (rig.id(hop), rig.at(hop), Rc::new(RefCell::new(BTreeSet::new())));
    let seen = shown.clone();
    rig.meddle(move |passing, message| {
        let receipt = match message {
            Message::Evidence(Evidence::Receipt(one)) => Some(&**one),
            Message::Trail(trail) => trail.receipts.get(hop),
            _ => None,
        };
        let own = receipt.filter(|one| passing.from == node.into() && one.signer == id);
        seen.borrow_mut().extend(own.map(|one| one.body.batch));
        Fate::Pass
    });
    let from = rig.network.genesis().seats[0].body.witness;
    for _ in 0..2 {
        for batch in batches {
            let bytes = codec::encode(&Message::WantTrail(*batch));
            rig.world.with(node, |relay, io| relay.handle(Input::Peer { from, bytes }, io));
        }
        rig.run(1);
    }
    shown.take()
}

fn acknowledged(rig: &Rig, hop: usize) -> Vec<BatchId> {
    let tap = rig.tap();
    let own = tap.receipts.keys().filter(|(id, _)| *id == rig.id(hop));
    own.map(|(_, batch)| *batch).rev().take(4).collect()
}

#[test]
fn a_relay_killed_just_after_its_receipt_still_answers_for_it_and_sends_the_batch_on() {
    at_each(0..HOPS - 1, |hop| {
        let mut rig = alone(hop as u64);
        let (node, batch) = (rig.at(hop), rig.roster.batch(0, rig.round()));
        rig.meddle(move |passing, message| match message {
            Message::Batch(_) if passing.from == node.into() => Fate::Lose,
            _ => Fate::Pass,
        });
        rig.run_into_round(ROUND / 8);
        rig.world.crash(node);
        rig.meddle(|_, _| Fate::Pass);
        rig.world.start(node).unwrap();
        assert_eq!(shown_receipts(&mut rig, hop, &[batch]), [batch].into());
        assert!(rig.tap().receipts.contains_key(&(rig.id(HOPS - 1), batch)), "it reached the exit");
        assert_eq!(rig.tap().refusals[&(batch, Hop::new(hop).unwrap())], Reason::Restarted);
        run_until_open(&mut rig);
        rig.assert_blame_stops_at(&[hop]);
    });
}

#[test]
fn an_old_disk_yields_no_second_receipt_and_no_second_set_of_answers() {
    at_each(1..HOPS - 1, |hop| {
        let mut rig = alone(hop as u64);
        let (node, kept) = (rig.at(hop), Rc::new(RefCell::new(Vec::new())));
        let before = rig.world.disk(node).clone();
        // The second copy is made between a receipt and its return.
        let (keep, senders) =
            (kept.clone(), [hop - 1, hop + 1].map(|hop| (rig.at(hop), rig.id(hop))));
        rig.meddle(move |passing, message| {
            let from = senders
                .iter()
                .find(|one| passing.from == one.0.into() && passing.to == node.into());
            keep.borrow_mut().extend(from.map(|one| (one.1, passing.bytes.clone())));
            match message {
                Message::Answers(_) if from.is_some() => Fate::Delay(ROUND / 4),
                // Neighbours' copies would tell it of the return that it has forgotten.
                Message::Trail(_) if from.is_some() => Fate::Lose,
                _ => Fate::Pass,
            }
        });
        rig.run_into_round(ROUND / 8);
        let between = rig.world.disk(node).clone();
        rig.run_for(ROUND / 2);
        let (replays, signed) = (kept.take(), rig.tap().returns.len());
        for disk in [between, before] {
            rig.world.kill(node);
            *rig.world.disk(node) = disk;
            rig.world.start(node).unwrap();
            rig.run_for(ROUND / 16);
            for (from, bytes) in replays.iter().cloned() {
                rig.world.with(node, |relay, io| relay.handle(Input::Peer { from, bytes }, io));
            }
            rig.run_for(ROUND / 16);
        }
        assert!(replays.len() >= 3 && rig.tap().returns.len() == signed);
        assert!(rig.tap().refusals.values().any(|reason| *reason == Reason::Restarted));
        run_until_open(&mut rig);
        rig.assert_blame_stops_at(&[hop]);
    });
}

#[test]
fn a_wiped_relay_answers_from_its_neighbours_copies_and_is_back_in_the_next_epoch() {
    at_each([0, 2, 4], |hop| {
        let mut rig = Rig::new(hop as u64);
        rig.run_into_round(ROUND / 2);
        let (node, batches) = (rig.at(hop), acknowledged(&rig, hop));
        rig.world.kill(node);
        *rig.world.disk(node) = MemoryDisk::new();
        rig.world.start(node).unwrap();
        rig.run(1);
        assert_eq!(shown_receipts(&mut rig, hop, &batches), batches.iter().copied().collect());
        assert!(rig.status(hop)["advice"].as_str().unwrap().contains("mix key was lost"));
        let refused = rig.tap().refusals.values().any(|reason| *reason == Reason::NoMixKey);
        assert_eq!(refused, hop == 0, "only an entry refuses unasked");
        let why = format!("hop {} is draining", hop + 1);
        assert!(rig.status(0)["cascades"][0]["why"].as_str().unwrap().contains(&why));
        let epoch = rig.roster.epoch + 1;
        rig.run_until(10, |rig| acknowledged(rig, hop)[0].epoch == epoch);
        assert!(
            acknowledged(&rig, hop).iter().all(|one| one.epoch == epoch || batches.contains(one))
        );
        rig.assert_blame_stops_at(&[hop]);
    });
}

#[test]
fn an_entry_that_is_briefly_on_an_empty_disk_refuses_no_round_in_advance() {
    let mut rig = Rig::new(1);
    let draw = rig.next_draw();
    let (starts, entry) = (draw.directory().starts, draw.directory().cascades[0][0].id);
    let node = rig.relays[&entry];
    rig.run_for(ROUND / 4);
    rig.world.kill(node);
    let own = std::mem::take(rig.world.disk(node));
    rig.world.start(node).unwrap();
    rig.run_for(ROUND / 2);
    let places = rig.world.status(node)["cascades"].as_array().unwrap().clone();
    assert!(places.iter().any(|place| place["starts"] == starts.0 && place["hop"] == 1));
    rig.world.kill(node);
    *rig.world.disk(node) = own;
    rig.world.start(node).unwrap();
    assert!(rig.round() < starts);
    rig.run_until(16, |rig| rig.round() > starts + 4);
    assert_eq!(rig.tap().refusals.iter().find(|((batch, _), _)| batch.round >= starts), None);
}

#[test]
fn a_full_disk_signs_no_receipt_and_service_resumes_when_there_is_room() {
    at_each(0..HOPS, |hop| {
        let mut rig = alone(hop as u64);
        rig.run_into_round(ROUND / 2);
        let before = acknowledged(&rig, hop);
        rig.world.disk(rig.at(hop)).set_full(true);
        rig.run(8);
        assert_eq!(acknowledged(&rig, hop), before);
        assert!(rig.tap().refusals.values().any(|reason| *reason == Reason::DiskFull));
        assert_eq!(rig.status(hop)["disk_failed"], true);
        rig.world.disk(rig.at(hop)).set_full(false);
        run_until_open(&mut rig);
        rig.assert_blame_stops_at(&[hop]);
    });
}

#[test]
fn a_dead_relay_loses_its_own_links_and_phones_the_slots_of_two_rounds() {
    at_each(0..HOPS, |hop| {
        let mut rig = Rig::new(hop as u64);
        rig.run_into_round(ROUND / 2);
        rig.world.kill(rig.at(hop));
        rig.run(12);
        assert_eq!(rig.tap().named(), [hop.max(1)].into());
        assert!(rig.tally.longest_wait < ROUND * 3 / 2, "{:?}", rig.tally);
        rig.assert_loses_at_most(2);
        rig.assert_blame_stops_at(&[hop]);
    });
}

#[test]
fn a_cascade_that_a_long_pause_closed_opens_again_by_itself() {
    let mut rig = Rig::with(1, params(), 20, 12);
    rig.world.pause(rig.at(2), ROUND * 4);
    rig.run(3);
    assert_eq!(rig.status(0)["cascades"][0]["state"], "closed");
    rig.run(5);
    assert_eq!(rig.status(0)["cascades"][0]["state"], "open");
    rig.assert_blame_stops_at(&[2]);
}

#[test]
fn both_ends_of_a_late_link_and_no_other_relay_are_told_to_check_their_lines_for_a_while() {
    let mut rig = alone(1);
    // Or a repair would move them.
    rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
    let (from, to) = (rig.at(1), rig.at(2));
    rig.meddle(move |passing, _| match passing.from == from.into() && passing.to == to.into() {
        true => Fate::Delay(ROUND * 3),
        false => Fate::Pass,
    });
    let told = |rig: &Rig| {
        let is_told = |hop: &usize| rig.status(*hop)["advice"].to_string().contains("was late");
        Vec::from_iter((0..HOPS).filter(is_told))
    };
    rig.run(6);
    assert_eq!(told(&rig), [1, 2]);
    rig.meddle(|_, _| Fate::Pass);
    rig.run(30);
    assert_eq!(told(&rig), [0; 0]);
}

#[test]
fn traffic_is_back_within_ten_rounds_of_a_partition_healing() {
    for seed in 0..3 {
        let mut rig = Rig::with(seed, Params { epoch_rounds: 200, ..params() }, 20, 12);
        let relays = rig.relays.values().step_by(2).map(|relay| (*relay).into());
        let seats = rig.witnesses.iter().take(2).map(|one| (*one).into());
        let half: Vec<_> =
            relays.chain(seats).chain(rig.authorities[..2].iter().map(|one| one.0)).collect();
        rig.run_into_round(Duration::from_millis(10));
        rig.world.partition(half);
        rig.run(15);
        rig.world.heal();
        rig.run(10);
        let (confirmed, unconfirmed) = (rig.tally.confirmed, rig.tally.unconfirmed);
        rig.run(10);
        assert!(
            rig.tally.confirmed >= confirmed + 54 && rig.tally.unconfirmed == unconfirmed,
            "{:?}",
            rig.tally
        );
        rig.assert_promises();
    }
}

#[test]
fn a_rolling_upgrade_under_load_costs_no_link() {
    let mut rig = Rig::with(1, Params { epoch_rounds: 30, ..params() }, 15, 12);
    for (turn, relay) in rig.relays.values().copied().collect::<Vec<_>>().into_iter().enumerate() {
        rig.world.with(relay, |relay, _| relay.drain());
        rig.run_until(20, |rig| rig.world.status(relay)["drained"] == true);
        rig.world.kill(relay);
        rig.run_for(ROUND * (turn as u32 % 4) * 3 + Duration::from_millis(300));
        rig.world.start(relay).unwrap();
        rig.run(3);
    }
    assert!(rig.document().epoch().0 > 3);
    rig.assert_spotless();
}

#[test]
fn a_relay_that_retires_serves_until_the_draw_and_has_no_lapse() {
    let mut rig = Rig::with(1, params(), 11, 12);
    let (id, drawn) = (rig.id(2), rig.document());
    rig.world.with(rig.relays[&id], |relay, _| relay.retire());
    rig.run_until(50, |rig| rig.document().epoch() > drawn.epoch());
    let next = rig.document();
    assert_eq!(next.directory().starts, drawn.directory().due());
    assert!(next.directory().place_of(id).is_none() && next.record.conduct.is_empty());
    rig.assert_spotless();
}

#[test]
fn a_drain_waits_for_a_batch_that_is_held_up_even_if_it_has_seen_none_of_its_steps() {
    let mut rig = Rig::with(1, Params { epoch_rounds: 200, ..params() }, 5, 4);
    rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
    let exit = rig.at(HOPS - 1);
    rig.world.pause(rig.at(2), ROUND * 30);
    rig.meddle(move |passing, message| match message {
        Message::Evidence(_) | Message::Steps(_) | Message::NewestStep(_)
            if passing.to == exit.into() =>
        {
            Fate::Lose
        }
        _ => Fate::Pass,
    });
    rig.run_until(5, |rig| !rig.tap().notices.is_empty());
    rig.world.with(exit, |relay, _| relay.drain());
    rig.run_until(20, |rig| rig.status(HOPS - 1)["drained"] == true);
    let (held_up, _) = *rig.tap().forwarded.keys().next_back().unwrap();
    assert!(rig.round() >= Schedule::limit(held_up.round, Step::receipt_of(Hop::EXIT)));
}

#[test]
fn a_quick_restart_between_two_batches_costs_no_link() {
    let mut rig = Rig::new(1);
    for hop in 0..HOPS {
        rig.run_into_round(ROUND / 2);
        rig.world.crash(rig.at(hop));
        rig.run_for(ROUND / 4);
        rig.world.start(rig.at(hop)).unwrap();
        rig.run(3);
        assert_eq!(rig.status(0)["cascades"][0]["state"], "open");
    }
    rig.run(1);
    rig.assert_only_closed_for(HOPS);
}

#[test]
fn an_entry_that_starts_alone_with_a_clock_an_hour_ahead_serves_once_it_is_corrected() {
    let mut rig = alone(1);
    let entry = rig.at(0);
    rig.world.kill(entry);
    rig.world.skew(entry, 3_600_000);
    rig.world.partition([entry.into()]);
    rig.world.start(entry).unwrap();
    rig.run(4);
    rig.world.heal();
    run_until_open(&mut rig);
    rig.assert_blame_stops_at(&[0]);
}

#[test]
fn a_relay_that_has_long_waited_for_the_time_still_hears_it() {
    let mut rig = alone(1);
    let (entry, seats) = (rig.at(0), rig.network.genesis().seats.clone());
    rig.world.kill(entry);
    rig.world.skew(entry, 30 * 86_400_000);
    rig.world.partition([entry.into()]);
    rig.world.start(entry).unwrap();
    let bytes = codec::encode(&Message::Pong(Default::default()));
    for _ in 0..8 {
        for seat in (0..lanternwire_relay::share(&params()) / 4).flat_map(|_| &seats) {
            let pong = Input::Peer { from: seat.body.witness, bytes: bytes.clone() };
            rig.world.with(entry, |relay, io| relay.handle(pong, io));
        }
        rig.run(1);
    }
    rig.world.heal();
    run_until_open(&mut rig);
}

#[test]
fn damaged_copies_of_real_messages_from_a_witness_change_nothing() {
    let mut rig = alone(1);
    let (seen, from) =
        (Rc::new(RefCell::new(Vec::new())), rig.network.genesis().seats[0].body.witness);
    let see = seen.clone();
    rig.meddle(move |passing, message| {
        if lanternwire_relay::subject(message).is_none() {
            return Fate::Pass;
        }
        // The real one is held up, so that the damaged ones find the relay waiting for it.
        see.borrow_mut().push((passing.to, passing.bytes.to_vec()));
        Fate::Delay(ROUND / 64)
    });
    for _ in 0..40 * 128 {
        rig.world.run_for(ROUND / 128);
        for (to, mut bytes) in seen.take() {
            let Some(relay) = rig.relays.values().copied().find(|one| to == (*one).into()) else {
                continue;
            };
            let rng = rig.world.rng();
            let reach = [8, 400, 2000, bytes.len()][rng.random_range(0..4)].min(bytes.len());
            bytes[rng.random_range(0..reach)] ^= 1 << rng.random_range(0..8);
            rig.world.with(relay, |relay, io| {
                relay.handle(Input::Peer { from, bytes: bytes.into() }, io)
            });
        }
    }
    rig.run(1);
    assert!((0..HOPS).all(|hop| rig.status(hop)["bad_messages"].as_u64() > Some(20)));
    rig.assert_spotless();
}
