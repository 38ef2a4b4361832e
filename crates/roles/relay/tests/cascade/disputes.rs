//! Who disputes whom, and who answers for a failure alone. The authorities are stopped, so that no
//! repair ends a case before every hop has had its say.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_adversary::relay::Behaviour::{self, *};
use lanternwire_adversary::relay::Plan;
use lanternwire_directory::Cut;
use lanternwire_machine::Duration;
use lanternwire_protocol::wire::{Message, Response};
use lanternwire_protocol::{HOPS, Mishap, Params, Step, codec};
use lanternwire_world::{Fate, Node};

use crate::grants::grant_in;
use crate::rig::{ROUND, Rig, at_each, on_each, params};

fn lone() -> Rig {
    let mut rig = Rig::with(1, Params { epoch_rounds: 400, ..params() }, 5, 4);
    rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
    rig
}

/// Each hop that has disputed, with the hop that it named.
fn disputes(rig: &Rig) -> Vec<(usize, usize)> {
    let named = |hop| Some((hop, rig.tap().disputes.get(&rig.id(hop))?.index()));
    (0..HOPS).filter_map(named).collect()
}

fn setback(rig: &Rig, hop: usize) -> Option<Mishap> {
    rig.tap().setbacks.get(&rig.id(hop)).copied()
}

/// Some hop disputes one of these, and none disputes any other.
#[track_caller]
fn assert_only_disputed(rig: &Rig, hops: &[usize]) {
    let all = disputes(rig);
    let is_theirs = |(by, named): &(usize, usize)| hops.contains(named) || hops.contains(by);
    assert!(all.iter().any(|(by, _)| !hops.contains(by)) && all.iter().all(is_theirs), "{all:?}");
}

fn obstructed(hops: &[usize], behaviour: Behaviour, rounds: u32) -> Rig {
    let mut rig = lone();
    rig.corrupt(hops.iter().map(|hop| (*hop, Plan::new(behaviour))));
    rig.run(rounds);
    rig
}

#[test]
fn a_broken_link_that_no_mate_gets_round_is_disputed_from_both_ends_and_by_nobody_else() {
    let mut rig = lone();
    let ends = [1, 2].map(|hop| Node::from(rig.at(hop)));
    rig.block(move |passing| {
        let is_batch = lanternwire_protocol::bulk::batch_of(passing.bytes).is_some();
        ends.contains(&passing.from) && ends.contains(&passing.to)
            || is_batch && passing.to == ends[1]
    });
    rig.run(30);
    assert_eq!((rig.tap().named(), disputes(&rig)), ([2].into(), vec![(1, 2), (2, 1)]));
}

#[test]
fn a_link_that_is_late_once_is_not_disputed_and_one_that_is_late_again_is() {
    let mut rig = lone();
    for disputed in [vec![], vec![(1, 2), (2, 1)]] {
        rig.run_into_round(ROUND * 7 / 8);
        let (to, until) = (Node::from(rig.at(2)), rig.world.elapsed() + ROUND * 3);
        rig.meddle(move |passing, message| match message {
            Message::Batch(_) if passing.to == to => Fate::Delay(until.saturating_sub(passing.at)),
            _ => Fate::Pass,
        });
        rig.run(20);
        assert_eq!((rig.tap().named(), disputes(&rig)), ([2].into(), disputed));
        rig.assert_only_late();
    }
}

/// Witnesses get no answer for three rounds, though the second hop has sent them all.
#[test]
fn an_entry_whose_link_loses_the_answers_is_not_taken_to_keep_them() {
    let mut rig = Rig::with(1, Params { epoch_rounds: 400, witness_loops: 8, ..params() }, 10, 4);
    rig.run(4);
    rig.run_into_round(ROUND * 7 / 8);
    let [entry, second] = [0, 1].map(|hop| Node::from(rig.at(hop)));
    let until = rig.world.elapsed() + ROUND * 3;
    rig.meddle(move |passing, message| match message {
        Message::Answers(_)
            if (passing.from, passing.to) == (second, entry) && passing.at < until =>
        {
            Fate::Lose
        }
        _ => Fate::Pass,
    });
    rig.run(16);
    assert_eq!(disputes(&rig), []);
}

#[test]
fn an_entry_whose_answers_reach_no_phone_answers_alone_if_it_was_hindered() {
    for (hindered, plea) in [(ROUND / 16, None), (ROUND / 2, Some(Mishap::Swamped))] {
        let mut rig =
            Rig::with(1, Params { epoch_rounds: 400, witness_loops: 8, ..params() }, 5, 4);
        rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
        rig.run(4);
        rig.block(|passing| matches!(codec::decode(passing.bytes), Ok(Response::Answered(_))));
        rig.run_into_round(ROUND / 2);
        rig.world.hinder(rig.at(0), hindered);
        rig.run(16);
        assert_eq!((disputes(&rig), setback(&rig, 0)), (vec![(1, 0)], plea));
    }
}

#[test]
fn a_relay_that_ignores_batches_is_disputed_within_rounds_and_no_other_ever_is() {
    at_each(0..HOPS, |hop| {
        let mut rig = obstructed(&[hop], Deaf, 8);
        assert_only_disputed(&rig, &[hop]);
        rig.run(60);
        assert_only_disputed(&rig, &[hop]);
        assert_eq!(rig.tap().setbacks, [].into());
    });
}

#[test]
fn a_relay_that_stays_slow_is_disputed_by_the_hop_before_it_and_a_short_spell_is_not() {
    for (behaviour, hop) in [(Choke, 1), (Choke, 4), (Dawdle, 2), (Dawdle, 3)] {
        let mut rig = obstructed(&[hop], behaviour, 20);
        assert_eq!(disputes(&rig), [], "{behaviour:?}");
        rig.run(50);
        assert_eq!(disputes(&rig), [(hop - 1, hop)], "{behaviour:?}");
    }
}

#[test]
fn two_colluders_that_fail_their_own_link_are_disputed_from_outside() {
    at_each(0..HOPS - 1, |hop| {
        assert_only_disputed(&obstructed(&[hop, hop + 1], Feud, 40), &[hop, hop + 1]);
    });
}

#[test]
fn an_entry_that_promises_no_batch_and_sends_none_is_disputed_by_the_second_hop() {
    let mut rig = lone();
    let entry = Node::from(rig.at(0));
    rig.corrupt_one(0, Idle);
    rig.meddle(move |passing, message| match message {
        Message::Ping(_) => Fate::Pass,
        _ if passing.from == entry => Fate::Lose,
        _ => Fate::Pass,
    });
    rig.run(30);
    assert_eq!(disputes(&rig), [(1, 0)]);
}

/// Only the second hop expects its batch, so its refusal must excuse no round there either.
#[test]
fn an_entry_whose_disk_fails_before_it_signs_is_disputed_by_the_second_hop_alone() {
    let mut rig = lone();
    rig.run(3);
    rig.run_into_round(ROUND * 7 / 8);
    rig.world.disk(rig.at(0)).set_full(true);
    rig.run(30);
    assert_eq!((disputes(&rig), setback(&rig, 0)), (vec![(1, 0)], Some(Mishap::Disk)));
}

#[test]
fn a_long_drain_is_not_disputed_though_only_the_entry_was_told() {
    let mut rig = lone();
    let (leaver, entry) = (Node::from(rig.at(3)), Node::from(rig.at(0)));
    rig.meddle(move |passing, message| match message {
        Message::Drain(_) if passing.from == leaver && passing.to != entry => Fate::Lose,
        _ => Fate::Pass,
    });
    rig.world.with(rig.at(3), |relay, _| relay.drain());
    rig.run(6);
    rig.world.kill(leaver);
    rig.run(30);
    assert_eq!(disputes(&rig), []);
}

#[test]
fn a_relay_that_was_paused_cut_off_or_restarted_pleads_that_and_disputes_nobody() {
    for cause in [Mishap::Paused, Mishap::CutOff, Mishap::Restarted] {
        at_each([0, 2, 4], |hop| {
            let mut rig = lone();
            let relay = rig.at(hop);
            match cause {
                Mishap::Paused => rig.world.pause(relay, ROUND * 10),
                Mishap::CutOff => rig.world.partition([relay.into()]),
                _ => rig.world.kill(relay),
            }
            rig.run(10);
            rig.world.heal();
            rig.world.start(relay).unwrap();
            rig.run(20);
            assert_eq!(setback(&rig, hop), Some(cause));
            assert_eq!(rig.tap().setbacks.len(), 1);
            assert!(disputes(&rig).iter().all(|(_, named)| *named == hop), "{:?}", disputes(&rig));
        });
    }
}

/// Their setbacks keep all five from disputing until the same round, and every tally fills meanwhile.
#[test]
fn hops_that_were_all_paused_still_dispute_the_nearest_first() {
    let after_a_pause = |rounds, hop| {
        let mut rig = lone();
        (0..HOPS).for_each(|hop| rig.world.pause(rig.at(hop), ROUND * rounds));
        rig.run(rounds);
        rig.corrupt_one(hop, Deaf);
        rig.run(110);
        assert_only_disputed(&rig, &[hop]);
        rig.tap().setbacks.len()
    };
    at_each([3, 4], |hop| assert_eq!(after_a_pause(4, hop), HOPS));
    // A shorter one is pleaded only by the hop that is disputed.
    at_each([3, 4], |hop| assert!(after_a_pause(3, hop) <= 1));
}

/// Otherwise its other neighbour would dispute it first, with no setback left to answer that.
#[test]
fn a_relay_whose_setback_is_spent_disputes_at_once() {
    let mut rig = Rig::with(1, params(), 10, 4);
    // The draw answers for its setback.
    rig.run_until(40, |rig| rig.round() + 15 >= rig.roster.due());
    let (id, relay, stopped) = (rig.id(2), rig.at(2), rig.round());
    rig.world.kill(relay);
    rig.run(2);
    rig.world.start(relay).unwrap();
    rig.run_until(20, |rig| {
        let document = rig.document();
        document.record.rests.settled(id).is_some()
            && document.directory().place_of(id).is_some()
            && document.directory().starts + 4 < rig.round()
    });
    rig.roster = rig.document().verify(&rig.network).unwrap();
    let (cascade, hop) = rig.roster.place_of(id).unwrap();
    let neighbour = hop.next().or(hop.previous()).unwrap();
    let neighbour = rig.roster.cascades[usize::from(cascade)][neighbour.index()].id;
    let plan = Plan { rounds: rig.round()..rig.roster.due(), ..Plan::new(Deaf) };
    rig.world.with(rig.relays[&neighbour], |relay, _| relay.set_plan(plan));
    rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
    rig.run(8);
    assert!(rig.round() < stopped + 32 && rig.tap().setbacks.contains_key(&id));
    assert!(rig.tap().disputes.contains_key(&id));
}

/// Hop 3 has just pleaded a cut of two rounds, which no repair has spent.
fn after_a_setback(seed: u64) -> Rig {
    let mut rig = Rig::with(seed, Params { epoch_rounds: 400, ..params() }, 11, 4);
    rig.run_into_round(ROUND * seed as u32 / 5);
    rig.world.partition([Node::from(rig.at(2))]);
    rig.run(2);
    rig.world.heal();
    rig.run(8);
    assert_eq!(
        (setback(&rig, 2), rig.document().epoch()),
        (Some(Mishap::CutOff), rig.roster.epoch)
    );
    rig
}

#[test]
fn a_relay_that_was_just_cut_off_does_not_rest_for_its_neighbours_outage() {
    on_each(1..5, |seed| {
        let mut rig = after_a_setback(seed);
        rig.authorities.clone().into_iter().for_each(|one| rig.world.pause(one, ROUND * 17));
        rig.world.partition([Node::from(rig.at(3))]);
        rig.run(16);
        rig.world.heal();
        rig.run(12);
        assert_eq!(Vec::from_iter(rig.document().record.rests.relays()), [rig.id(3)]);
    });
}

#[test]
fn and_a_neighbour_that_ignores_its_batches_then_rests_with_it() {
    on_each(1..5, |seed| {
        let mut rig = after_a_setback(seed);
        rig.corrupt_one(3, Deaf);
        let pairs = Vec::from_iter(rig.next_document().record.rests.pairs());
        assert_eq!(pairs, [Cut::ends(rig.id(2), rig.id(3))]);
    });
}

/// A link loses a batch just after they wake, and its notices keep the cascade shut for long.
#[test]
fn but_hops_that_paused_together_dispute_nobody_for_the_aftermath() {
    at_each(1..HOPS, |hop| {
        let mut rig = Rig::with(1, Params { epoch_rounds: 400, ..params() }, 5, 4);
        rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
        let (to, soon_after) = (Node::from(rig.at(hop)), rig.round() + 7..=rig.round() + 8);
        rig.meddle(move |passing, message| {
            let is_then = lanternwire_relay::subject(message)
                .is_some_and(|it| soon_after.contains(&it.round));
            let is_batch = passing.to == to && matches!(message, Message::Batch(_));
            if is_then && is_batch { Fate::Lose } else { Fate::Pass }
        });
        rig.run_into_round(ROUND / 2);
        (0..HOPS).for_each(|hop| rig.world.pause(rig.at(hop), ROUND * 4));
        rig.run(32);
        assert_eq!((rig.tap().lost(), disputes(&rig)), ([hop].into(), vec![]));
    });
}

/// Its setback is for its old place. The new one's first batch goes through, and then hop 4 grants nothing.
#[test]
fn a_relay_that_restarts_just_before_a_draw_still_disputes_before_the_hop_above_it() {
    on_each(1..4, |seed| {
        let mut rig = Rig::with(seed, Params { epoch_rounds: 24, ..params() }, 10, 4);
        rig.roster = rig.next_draw().verify(&rig.network).unwrap();
        rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
        let (starts, relay, fourth) = (rig.roster.starts, rig.at(2), rig.id(3));
        rig.run_until(8, |rig| rig.round() + 1 == starts);
        rig.world.kill(relay);
        rig.world.start(relay).unwrap();
        rig.meddle(move |_, message| match grant_in(message) {
            Some(grant) if grant.signer == fourth && grant.body.batch.round > starts => Fate::Lose,
            _ => Fate::Pass,
        });
        rig.run_until(24, |rig| !disputes(rig).is_empty());
        assert_eq!(disputes(&rig), [(2, 3)]);
    });
}

#[test]
fn pauses_of_half_a_round_bring_no_dispute_and_no_setback() {
    let mut rig = lone();
    for hop in (0..HOPS).cycle().take(25) {
        rig.world.pause(rig.at(hop), ROUND / 2);
        rig.run_for(ROUND * 23 / 10);
    }
    assert_eq!((disputes(&rig), rig.tap().setbacks.len()), (vec![], 0));
}

/// One short message in seventeen waits for a lost segment to be sent again, and every long one does.
/// A dispute reaches the witnesses two rounds before the relay. Nobody times an entry.
#[test]
fn a_relay_whose_line_loses_packets_pleads_that_before_a_dispute_counts_and_disputes_nobody() {
    let case = |hop, seed| {
        let mut rig = Rig::with(seed, Params { epoch_rounds: 400, ..params() }, 5, 4);
        let (lossy, mut short, mut shown) = (Node::from(rig.at(hop)), 0, None);
        rig.meddle(move |passing, message| match message {
            _ if ![passing.from, passing.to].contains(&lossy) => Fate::Pass,
            Message::Batch(_) => Fate::Delay(ROUND / 4),
            Message::Dispute(_)
                if passing.at < *shown.get_or_insert(passing.at + ROUND * 3 / 2) =>
            {
                Fate::Lose
            }
            Message::Pong(_) => {
                short += 1;
                if short % 17 == 0 { Fate::Delay(ROUND / 12) } else { Fate::Pass }
            }
            _ => Fate::Pass,
        });
        for _ in 0..60 {
            rig.run(1);
            assert_eq!(rig.document().record.rests.pairs().count(), 0);
        }
        let plea = (hop > 0).then_some((rig.id(hop), Mishap::Swamped));
        assert_eq!(rig.tap().setbacks, plea.into_iter().collect());
        assert!(!rig.tap().disputes.contains_key(&rig.id(hop)));
    };
    at_each([0, 2, 4], |hop| on_each((1..2).chain(24..40), |seed| case(hop, seed)));
}

#[test]
fn a_hindered_relay_answers_for_a_late_link_only_if_it_lost_most_of_the_time() {
    for (lost, plea) in [(ROUND / 32, None), (ROUND / 10, Some(Mishap::Swamped))] {
        let mut rig = lone();
        rig.run_into_round(ROUND * 7 / 8);
        let (to, until) = (Node::from(rig.at(2)), rig.world.elapsed() + ROUND * 5);
        rig.meddle(move |passing, message| match message {
            Message::Batch(_) if passing.to == to => Fate::Delay(until.saturating_sub(passing.at)),
            _ => Fate::Pass,
        });
        for _ in 0..8 * 8 {
            rig.world.hinder(to, lost);
            rig.run_for(ROUND / 8);
        }
        assert!(disputes(&rig).contains(&(1, 2)));
        assert_eq!((setback(&rig, 2), disputes(&rig).contains(&(2, 1))), (plea, plea.is_none()));
    }
}

/// Only the entry's timer runs out, so its dispute comes just after the wait is over.
#[test]
fn a_relay_pleads_no_excuse_to_a_neighbour_that_has_just_kept_it_waiting() {
    let mut rig = lone();
    let (relay, first) = (Node::from(rig.at(1)), rig.round() + 20);
    rig.meddle(move |passing, message| {
        let batch = lanternwire_relay::subject(message);
        match message {
            _ if batch.is_none_or(|it| ![first, first + 6].contains(&it.round)) => Fate::Pass,
            Message::Batch(_) if passing.to == relay => Fate::Delay(ROUND * 13 / 16),
            Message::Steps(one) if passing.from == relay && one.newest() == Step::new(2) => {
                Fate::Delay(ROUND / 4)
            }
            _ => Fate::Pass,
        }
    });
    for _ in 0..32 {
        rig.world.pause(relay, ROUND / 25);
        rig.run_for(ROUND);
    }
    assert_eq!(rig.status(1)["excuse"], "napped");
    assert_eq!((disputes(&rig), setback(&rig, 1)), (vec![(0, 1)], None));
}

/// Its own resends to the obstructor fill its line for a moment in each round.
#[test]
fn a_relay_pleads_a_queue_in_its_line_only_if_that_stands() {
    for (share, plea) in [(0.4, None), (1.0, Some(Mishap::Swamped))] {
        let mut rig = obstructed(&[2], Deaf, 3);
        let relay = Node::from(rig.at(1));
        rig.meddle(move |passing, message| {
            let is_full = passing.at.div_duration_f64(ROUND).fract() < share;
            let waits = is_full && passing.from == relay && matches!(message, Message::Ping(_));
            if waits { Fate::Delay(ROUND / 12) } else { Fate::Pass }
        });
        rig.run(12);
        assert_eq!(setback(&rig, 1), plea);
    }
}

#[test]
fn one_witness_whose_pongs_are_often_late_brings_no_setback() {
    let mut rig = lone();
    let (witness, mut pongs) = (Node::from(rig.witnesses[0]), 0);
    rig.meddle(move |passing, message| {
        pongs += u32::from(passing.from == witness && matches!(message, Message::Pong(_)));
        let is_late = passing.from == witness && pongs % 3 == 0;
        if is_late { Fate::Delay(ROUND / 12) } else { Fate::Pass }
    });
    rig.run(30);
    assert_eq!(rig.tap().setbacks, [].into());
}

/// No relay has any fault.
#[test]
fn witnesses_that_pause_in_turn_bring_no_setback() {
    for pause in [ROUND / 2, ROUND / 12] {
        let mut rig = lone();
        for witness in rig.witnesses.clone().into_iter().cycle().take(50) {
            rig.world.pause(witness, pause);
            rig.run_for(ROUND * 11 / 10);
        }
        assert_eq!(rig.tap().setbacks, [].into());
    }
}

/// Each cut loses a batch and every reminder, and falls between two of the usual pings.
#[test]
fn a_relay_that_is_twice_cut_off_for_under_a_round_pleads_that() {
    let mut rig = lone();
    let (relay, pinged) = (Node::from(rig.at(2)), Rc::new(Cell::new(Duration::ZERO)));
    let last = pinged.clone();
    rig.meddle(move |passing, message| {
        if passing.from == relay && matches!(message, Message::Ping(_)) {
            last.set(passing.at);
        }
        Fate::Pass
    });
    // Short pauses put its pings off until they fall late in each round.
    rig.run(2);
    while !(0.85..0.95).contains(&pinged.get().div_duration_f64(ROUND).fract()) {
        rig.run_for(pinged.get() + ROUND * 99 / 100 - rig.world.elapsed());
        rig.world.pause(relay, ROUND / 40);
        rig.run_for(ROUND / 2);
    }
    for _ in 0..2 {
        rig.run_into_round(ROUND * 31 / 32);
        rig.world.partition([relay]);
        rig.run_for(ROUND * 27 / 32);
        rig.world.heal();
        rig.run(8);
    }
    assert_eq!((disputes(&rig), setback(&rig, 2)), (vec![(1, 2)], Some(Mishap::CutOff)));
}

/// One batch is late, which makes it wary. Then two breaks hold up three batches, and the last is late too.
#[test]
fn a_relay_whose_line_breaks_twice_in_one_long_wait_pleads_that() {
    let mut rig = lone();
    let (relay, first) = (Node::from(rig.at(2)), rig.round().0 + 2);
    rig.meddle(move |passing, message| {
        let at = passing.at.div_duration_f64(ROUND) - first as f64;
        let round =
            lanternwire_relay::subject(message).and_then(|it| it.round.0.checked_sub(first));
        match (message, round) {
            _ if passing.to != relay => Fate::Pass,
            (Message::Batch(_), Some(0 | 10)) => Fate::Delay(ROUND * 5 / 4),
            (Message::Batch(_), Some(8 | 9)) => Fate::Delay(ROUND * 7 / 8),
            (Message::Pong(_), _) if (9.3..9.7).contains(&at) || (11.3..11.7).contains(&at) => {
                Fate::Lose
            }
            _ => Fate::Pass,
        }
    });
    rig.run(20);
    assert_eq!((disputes(&rig), setback(&rig, 2)), (vec![(1, 2)], Some(Mishap::Paused)));
}

/// A relay whose link is in trouble pings oftener, so it may be the only one that notices.
#[test]
fn witnesses_that_are_away_together_bring_no_setback() {
    for (away, is_paused) in [(ROUND * 3 / 5, false), (ROUND * 5, false), (ROUND * 6, true)] {
        let mut rig = obstructed(&[2], Deaf, 4);
        for witness in rig.witnesses.clone() {
            if is_paused { rig.world.pause(witness, away) } else { rig.world.kill(witness) }
        }
        rig.run_for(away);
        rig.witnesses.clone().into_iter().for_each(|one| rig.world.start(one).unwrap());
        rig.run(12);
        assert_eq!(rig.tap().setbacks, [].into(), "{away:?}");
        assert_only_disputed(&rig, &[2]);
    }
}

/// They were awake, and heard from no other relay either.
#[test]
fn a_partition_of_the_witnesses_brings_no_setback_however_short() {
    at_each([2, 4, 5, 7, 10, 24], |eighths| {
        for mut rig in [lone(), obstructed(&[2], Deaf, 4)] {
            for _ in 0..5 {
                rig.world
                    .partition(Vec::from_iter(rig.witnesses.iter().map(|one| Node::from(*one))));
                rig.run_for(ROUND * eighths as u32 / 8);
                rig.world.heal();
                rig.run_for(ROUND * 17 / 10);
            }
            assert_eq!(rig.tap().setbacks, [].into(), "{eighths}");
        }
    });
}

/// Their pongs are all late at once, as if the relay's line were full.
#[test]
fn witnesses_that_stall_together_bring_no_setback() {
    let mut rig = obstructed(&[2], Deaf, 0);
    for _ in 0..12 {
        rig.witnesses.clone().into_iter().for_each(|one| rig.world.pause(one, ROUND / 5));
        rig.run_for(ROUND * 3 / 7);
    }
    rig.run(8);
    assert_eq!(rig.tap().setbacks, [].into());
    assert_only_disputed(&rig, &[2]);
}

#[test]
fn a_short_pause_answers_for_no_batch_that_a_neighbour_has_lost() {
    at_each(0..8, |round| {
        let mut rig = obstructed(&[2], Deaf, round as u32);
        rig.world.pause(rig.at(1), ROUND / 2);
        rig.run(12);
        assert_eq!(rig.tap().setbacks, [].into());
        assert_only_disputed(&rig, &[2]);
    });
}
