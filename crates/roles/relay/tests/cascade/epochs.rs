//! Epoch boundaries, and what is kept across many of them.

use std::collections::BTreeSet;

use lanternwire_directory::talk::Talk;
use lanternwire_machine::{Disk, Input, Machine};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{HOPS, Params, Round, codec};
use lanternwire_world::{Fate, Node};

use crate::rig::{ROUND, Rig, params};

fn directory_in(message: &Message) -> Option<&lanternwire_protocol::Certified> {
    match message {
        Message::Directory(one) => Some(one),
        Message::Delta(_, _, delta) => Some(&delta.rest),
        _ => None,
    }
}

#[test]
fn relays_that_hear_late_of_twenty_epochs_turn_slots_away_only_until_they_hear() {
    let mut rig = Rig::with(1, Params { epoch_rounds: 15, lead_rounds: 4, ..params() }, 10, 8);
    let late: BTreeSet<Node> = rig.relays.values().step_by(2).map(|one| (*one).into()).collect();
    rig.meddle(move |passing, message| match directory_in(message) {
        Some(one) if late.contains(&passing.to) => {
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
fn an_entry_that_has_not_heard_of_the_next_epoch_gets_no_grant_for_a_round_of_it() {
    let mut rig = Rig::with(1, Params { epoch_rounds: 15, lead_rounds: 4, ..params() }, 10, 8);
    let (entry, ends) = (rig.at(0), rig.roster.due());
    rig.meddle(move |passing, message| match message {
        Message::Directory(_) | Message::Delta(..) if passing.to == entry.into() => Fate::Lose,
        _ => Fate::Pass,
    });
    rig.run_until(30, |rig| rig.round() > ends + 8);
    let last = |hop| {
        let tap = rig.tap();
        let own = tap.receipts.keys().filter(|(id, _)| *id == rig.id(hop));
        own.filter(|(_, batch)| batch.epoch == rig.roster.epoch).map(|(_, batch)| batch.round).max()
    };
    assert_eq!([0, 1].map(last), [Some(ends - 1); 2]);
    assert_eq!(rig.tap().named(), [].into());
}

#[test]
fn a_cascade_that_hears_long_afterwards_that_its_epoch_has_ended_carries_its_last_batch() {
    for rounds_late in [6, 20] {
        let mut rig = Rig::with(1, Params { epoch_rounds: 30, ..params() }, 5, 8);
        let (authorities, last) = (
            Vec::from_iter(rig.authorities.iter().map(|one| one.0)),
            rig.roster.due() + rounds_late,
        );
        // They agree on the next directory in time, and it reaches nobody else until this round's end.
        let hears = ROUND * last.0 as u32 + ROUND * 4 / 5;
        rig.block(move |passing| {
            passing.at < hears
                && authorities.contains(&passing.from)
                && !authorities.contains(&passing.to)
                && !matches!(Talk::from_message(passing.bytes), Some(Talk::Hello(_)))
        });
        rig.run_for(hears - rig.world.elapsed());
        let epoch = rig.roster.epoch + 1;
        let next = rig.world.with(rig.authorities[0], |one, io| one.document(epoch, io));
        let next = next.flatten().unwrap().certified.clone();
        assert!(next.directory.starts <= rig.roster.due() + 1);
        let (from, bytes) = (rig.id(0), codec::encode(&Message::Directory(Box::new(next))));
        for hop in 0..HOPS {
            let input = Input::Peer { from, bytes: bytes.clone() };
            rig.world.with(rig.at(hop), |relay, io| relay.handle(input, io));
        }
        rig.run(6);
        let (tap, batch) = (rig.tap(), rig.roster.batch(0, last));
        assert_eq!(tap.named(), [].into());
        assert!(tap.loaded.contains(&batch) && tap.returns.contains_key(&(rig.id(1), batch)));
    }
}

/// Witnesses tell it of the next directory before it has that, and so knows when its own epoch ends.
#[test]
fn a_relay_that_starts_without_its_key_just_before_its_epoch_ends_is_sent_no_more_batches() {
    let mut rig = Rig::with(1, Params { epoch_rounds: 30, lead_rounds: 8, ..params() }, 10, 8);
    let relay = rig.at(2);
    rig.run_until(30, |rig| rig.round() + 9 >= rig.roster.due());
    rig.world.kill(relay);
    rig.world.disk(relay).remove("mix-keys").unwrap();
    rig.run_until(4, |rig| rig.document().epoch() > rig.roster.epoch);
    assert!(rig.document().directory().starts > rig.round() + 4);
    rig.world.start(relay).unwrap();
    let started = rig.round();
    rig.run(8);
    let refused = Vec::from_iter(rig.tap().refusals.keys().map(|(batch, _)| batch.round));
    let is_needless = |round: &Round| (started + 1..rig.roster.due()).contains(round);
    assert!(!refused.iter().any(is_needless), "{started}: {refused:?}");
}

#[test]
fn a_relay_that_starts_after_its_epoch_has_ended_refuses_no_batch_of_it() {
    let mut rig = Rig::with(1, Params { epoch_rounds: 30, ..params() }, 10, 8);
    let relay = rig.at(2);
    rig.world.kill(relay);
    rig.world.disk(relay).remove("mix-keys").unwrap();
    rig.run_until(40, |rig| rig.document().epoch() > rig.roster.epoch);
    let ends = rig.document().directory().starts;
    rig.run_until(10, |rig| rig.round() > ends + 1);
    rig.world.start(relay).unwrap();
    rig.run(3);
    let tap = rig.tap();
    assert!(tap.refusals.keys().all(|(batch, _)| batch.round < ends), "{:?}", tap.refusals);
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
