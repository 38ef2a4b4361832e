//! Epoch boundaries, and what is kept across many of them.

use std::collections::BTreeSet;

use lanternwire_machine::Disk;
use lanternwire_protocol::Params;
use lanternwire_protocol::Round;
use lanternwire_protocol::wire::Message;
use lanternwire_world::{Fate, Node};

use crate::rig::{ROUND, Rig, params};

#[test]
fn relays_that_hear_late_of_twenty_epochs_turn_slots_away_only_until_they_hear() {
    let mut rig = Rig::with(1, Params { epoch_rounds: 15, lead_rounds: 4, ..params() }, 10, 8);
    let late: BTreeSet<Node> = rig.relays.values().step_by(2).map(|one| (*one).into()).collect();
    rig.meddle(move |passing, message| match message {
        Message::Directory(one) if late.contains(&passing.to) => {
            let rounds_late = one.directory.epoch.0 as u32 % 4;
            let hears = ROUND * (one.directory.starts.0 as u32 + rounds_late) + ROUND / 3;
            if passing.at < hears { Fate::Lose } else { Fate::Pass }
        }
        _ => Fate::Pass,
    });
    rig.run(20 * 15 + 10);
    assert!(rig.document().epoch().0 > 20);
    // A cascade opens once all five have heard, which is up to three rounds late.
    let is_early = |round: &&Round| (round.0 - rig.roster.starts.0) % 15 <= 3;
    assert!(rig.tally.lost_rounds.iter().all(|round| is_early(&round)), "{:?}", rig.tally);
    rig.assert_only_closed_for(5 * (1 + 2 + 3 + 4));
}

/// The later hops owe an ended epoch nothing, and may have drained or restarted.
#[test]
fn the_second_hop_stops_an_entry_that_goes_on_long_after_its_epoch() {
    let mut rig = Rig::with(1, Params { epoch_rounds: 15, lead_rounds: 4, ..params() }, 10, 8);
    let (entry, ends) = (rig.at(0), rig.roster.due());
    rig.meddle(move |passing, message| match message {
        Message::Directory(_) if passing.to == entry.into() => Fate::Lose,
        _ => Fate::Pass,
    });
    rig.run_until(30, |rig| rig.round() > ends + 8);
    let last = |hop| {
        let tap = rig.tap();
        let own = tap.receipts.keys().filter(|(id, _)| *id == rig.id(hop));
        own.filter(|(_, batch)| batch.epoch == rig.roster.epoch).map(|(_, batch)| batch.round).max()
    };
    assert!(last(0) > Some(ends + 3));
    assert_eq!(last(1), Some(ends + 3));
}

#[test]
fn tips_flow_and_relays_restart_through_four_epochs_without_a_quorum() {
    let mut rig = Rig::with(1, Params { epoch_rounds: 15, ..params() }, 10, 8);
    rig.authorities.clone()[..2].iter().for_each(|authority| rig.world.kill(*authority));
    rig.run(20);
    rig.world.crash(rig.at(2));
    rig.run(3);
    rig.world.start(rig.at(2)).unwrap();
    rig.run(40);
    assert_eq!(rig.document().epoch(), rig.roster.epoch);
    rig.assert_loses_at_most(2);
    assert_eq!(rig.status(0)["cascades"][0]["state"], "open");
    rig.assert_blame_stops_at(&[2]);
}

#[test]
fn memory_disk_and_keys_level_off() {
    let params = Params { epoch_rounds: 15, list_rounds: 30, keep_rounds: 60, ..params() };
    let mut rig = Rig::with(1, params, 5, 4);
    let mut peak = |rounds| {
        let sizes = (0..rounds).map(|_| {
            rig.run(1);
            let status = rig.status(0);
            assert!(
                status["mix_keys"].as_u64() <= Some(4)
                    && status["batches_held"].as_u64() <= Some(8)
            );
            let disk = rig.world.disk(rig.at(0));
            (disk.bytes_used(), disk.list().unwrap().len())
        });
        sizes.reduce(|a, b| (a.0.max(b.0), a.1.max(b.1))).unwrap()
    };
    let (early, late) = (peak(300), peak(300));
    assert!(
        late.0 <= early.0 + early.0 / 10 && late.1 <= early.1 + 2,
        "{early:?} grew to {late:?}"
    );
}
