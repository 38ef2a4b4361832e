//! A mate carries batches round a broken path, and can frame nobody by that.

use lanternwire_machine::{Input, Machine};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{HOPS, bulk, codec};
use lanternwire_relay::signal::{Body, Signal};

use crate::rig::{ROUND, Rig, at_each};
use crate::shortfalls::long_term;

/// Nothing passes between this hop and the next for some rounds.
fn break_path(rig: &mut Rig, hop: usize, rounds: u32) {
    let (ends, until) =
        ([hop, hop + 1].map(|hop| rig.at(hop).0), rig.world.elapsed() + ROUND * rounds);
    rig.block(move |one| one.at < until && ends.contains(&one.from) && ends.contains(&one.to));
}

#[test]
fn honest_relays_whose_path_is_broken_for_ten_rounds_dont_rest() {
    let mut rig = long_term();
    break_path(&mut rig, 1, 10);
    rig.run(24);
    assert_eq!(rig.document().record.rests.pairs().count(), 0, "an honest pair rests");
    rig.assert_only_late();
}

#[test]
fn a_path_that_stays_broken_loses_no_batch_and_brings_no_dispute() {
    at_each(0..HOPS - 1, |hop| {
        let mut rig = long_term();
        rig.run_into_round(ROUND * hop as u32 * 3 / 10);
        break_path(&mut rig, hop, 70);
        rig.run(70);
        assert_eq!(rig.tap().disputes, [].into());
        rig.assert_only_late();
    });
}

#[test]
fn a_broken_path_between_strained_relays_costs_no_batch_and_no_rest() {
    at_each(0..HOPS - 1, |hop| {
        let mut rig = long_term();
        rig.run_into_round(ROUND * hop as u32 * 3 / 10);
        break_path(&mut rig, hop, 20);
        for _ in 0..20 * 8 {
            [hop, hop + 1].into_iter().for_each(|end| rig.world.hinder(rig.at(end), ROUND / 32));
            rig.run_for(ROUND / 8);
        }
        rig.run(14);
        assert_eq!(rig.tap().disputes, [].into());
        rig.assert_only_late();
    });
}

#[test]
fn a_mate_that_spoils_what_it_carries_brings_no_refusal() {
    let mut rig = long_term();
    let (ends, (seen, batches)) = ([1, 2].map(|hop| rig.at(hop).0), std::sync::mpsc::channel());
    let (spoiler, from) = (rig.at(4).0, rig.id(4));
    rig.block(move |one| match bulk::decode(one.bytes) {
        Ok(Message::Batch(batch)) if one.from == spoiler => seen.send(batch).is_ok(),
        _ => ends.contains(&one.from) && ends.contains(&one.to),
    });
    let mut spoilt = 0;
    for _ in 0..8 * 12 {
        rig.run_for(ROUND / 8);
        for mut batch in batches.try_iter() {
            batch.packets = vec![0; batch.packets.len()].into();
            let bytes = codec::encode(&Message::Batch(batch));
            rig.world.with(rig.at(2), |relay, io| relay.handle(Input::Peer { from, bytes }, io));
            spoilt += 1;
        }
    }
    assert!(spoilt > 0 && rig.tap().refusals.is_empty() && rig.tally.batch_failed == 0);
}

/// The third hop dies. Gives the age in rounds of each copy that the second then sends by a mate.
fn copies_for_a_dead_hop(is_line_full: bool, are_mates_quiet: bool) -> Vec<u64> {
    let mut rig = long_term();
    rig.run_into_round(ROUND * 15 / 16);
    let (ends, (seen, ages)) = ([1, 2].map(|hop| rig.at(hop).0), std::sync::mpsc::channel());
    let last = rig.round();
    rig.world.kill(ends[1]);
    rig.block(move |one| {
        if let Ok(message @ Message::Batch(_)) = bulk::decode(one.bytes)
            && let Some(batch) = lanternwire_relay::subject(&message).filter(|it| it.round <= last)
            && (one.from == ends[0] && one.to != ends[1])
        {
            seen.send(one.at.div_duration_f64(ROUND) as u64 - batch.round.0).unwrap();
        }
        let Ok(Message::Private(signal)) = bulk::decode(one.bytes) else { return false };
        are_mates_quiet
            && matches!(codec::decode(&signal), Ok(Signal { body: Body::Unheard(_), .. }))
    });
    for _ in 0..8 * 18 {
        for peer in [0, 3].map(|hop| rig.id(hop)).into_iter().filter(|_| is_line_full) {
            let input =
                Input::Underway { peer, leaving: true, is_whole: false, head: Default::default() };
            rig.world.with(rig.at(1), |relay, io| relay.handle(input, io));
        }
        rig.run_for(ROUND / 8);
    }
    ages.try_iter().collect()
}

/// They would fill its line, and hold up the batches of its next cascade.
#[test]
fn copies_for_a_dead_hop_end_once_no_mate_hears_it() {
    let ages = copies_for_a_dead_hop(false, false);
    assert!(ages.len() <= 1, "{ages:?}");
}

#[test]
fn if_mates_keep_that_quiet_they_end_with_the_steps_limit_and_never_queue() {
    let oldest = |is_full| copies_for_a_dead_hop(is_full, true).into_iter().max().unwrap_or(0);
    let ages = [false, true].map(oldest);
    assert!((5..=7).contains(&ages[0]) && ages[1] <= 1, "{ages:?}");
}
