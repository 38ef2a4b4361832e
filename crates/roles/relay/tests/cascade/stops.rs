//! Stops that are nobody's fault cost no link.

use lanternwire_adversary::relay::HostileRelay;
use lanternwire_directory::Offence;
use lanternwire_machine::Duration;
use lanternwire_protocol::{Address, Params};
use lanternwire_relay::{Config, Relay};
use lanternwire_world::{Fate, Node, Place};

use crate::rig::{ROUND, Rig, at_each, params};

fn long_term(relays: usize) -> Rig {
    Rig::with(1, Params { epoch_rounds: 200, ..params() }, relays, 4)
}

/// A container has 10 s, of which a drain gets 8. Every link takes 250 ms.
#[test]
fn a_relay_that_drains_in_haste_and_is_gone_two_rounds_later_costs_no_link_and_no_batch() {
    let stopped = |case: usize, drain: fn(&mut HostileRelay)| {
        let (mut rig, hop, eighths) = (long_term(5), case / 8, case as u32 % 8);
        rig.meddle(|_, _| Fate::Delay(ROUND / 16));
        rig.run(2);
        rig.run_into_round(ROUND * eighths / 8 + ROUND / 16);
        let relay = rig.at(hop);
        rig.world.with(relay, |relay, _| drain(relay));
        rig.run_for(ROUND * 2);
        rig.world.kill(relay);
        rig.run(8);
        rig.world.start(relay).unwrap();
        rig.run(12);
        rig
    };
    at_each((0..40).step_by(3), |case| {
        stopped(case, HostileRelay::drain_in_haste).assert_only_closed_for(16)
    });
    assert!((0..40).any(|case| !stopped(case, HostileRelay::drain).tap().named().is_empty()));
}

#[test]
fn a_relay_that_drains_and_comes_back_on_a_new_disk_costs_no_link() {
    let mut rig = long_term(5);
    let moved = rig.at(2);
    rig.world.with(moved, |relay, _| relay.drain());
    rig.run_until(20, |rig| rig.status(2)["drained"] == true);
    rig.world.kill(moved);
    *rig.world.disk(moved) = Default::default();
    rig.run(10);
    rig.world.start(moved).unwrap();
    rig.run(20);
    assert_eq!(rig.document().record.cuts, []);
    rig.assert_only_closed_for(30);
}

#[test]
fn a_relay_that_drains_and_comes_back_on_a_wrong_clock_while_no_witness_answers_costs_no_link() {
    let cases = [(0, 7), (0, 30), (0, -8), (1, -7), (2, -8), (2, 9), (4, -20)];
    at_each(0..cases.len(), |case| {
        let (mut rig, (hop, seconds)) = (long_term(5), cases[case]);
        let (relay, witnesses) = (rig.at(hop), rig.witnesses.clone());
        rig.world.with(relay, |relay, _| relay.drain());
        rig.run_until(20, |rig| rig.status(hop)["drained"] == true);
        rig.world.kill(relay);
        rig.run(6);
        witnesses.iter().for_each(|one| rig.world.kill(*one));
        rig.world.skew(relay, seconds * 1000);
        rig.world.start(relay).unwrap();
        rig.run(16);
        witnesses.iter().for_each(|one| rig.world.start(*one).unwrap());
        rig.run(16);
        assert_eq!(rig.tap().named(), [].into(), "hop {hop}, {seconds} s out");
        assert_eq!(rig.status(0)["cascades"][0]["state"], "open");
    });
}

/// A placed relay leaves, and the spare does at some moment before the repair that would place it.
#[test]
fn a_spare_that_drains_stays_until_no_repair_can_place_it() {
    for eighths in 10..18 {
        let mut rig = Rig::with(1, params(), 6, 4);
        let is_spare = |id: &&_| rig.roster.place_of(**id).is_none();
        let spare = rig.relays[rig.relays.keys().find(is_spare).unwrap()];
        // It misses the draw, so nothing else keeps it.
        rig.world.kill(spare);
        rig.roster = rig.next_draw().verify(&rig.network).unwrap();
        rig.run_until(10, |rig| rig.round() > rig.roster.starts);
        rig.world.start(spare).unwrap();
        rig.run(5);
        rig.meddle(move |passing, _| match passing.from == spare.into() {
            true => Fate::Delay(ROUND / 8),
            false => Fate::Pass,
        });
        rig.run_into_round(Duration::from_millis(400));
        rig.world.with(rig.at(2), |relay, _| relay.drain());
        rig.run_for(ROUND * eighths / 8);
        rig.world.with(spare, |relay, _| relay.drain());
        while rig.world.status(spare)["drained"] != true {
            rig.run_for(ROUND / 64);
        }
        rig.world.kill(spare);
        rig.run(12);
        assert_eq!(rig.tap().named(), [].into(), "after {eighths} eighths of a round");
    }
}

#[test]
fn a_freeze_of_every_server_between_two_batches_costs_no_link() {
    at_each([7, 15, 40], |rounds| {
        let mut rig = long_term(5);
        rig.run_into_round(ROUND * 7 / 8);
        let relays = rig.relays.values().map(|one| Node::from(*one));
        let witnesses = rig.witnesses.iter().map(|one| Node::from(*one));
        let authorities = rig.authorities.iter().map(|one| Node::from(*one));
        for server in Vec::from_iter(relays.chain(witnesses).chain(authorities)) {
            rig.world.pause(server, ROUND * rounds as u32);
        }
        rig.run(rounds as u32 + 12);
        rig.assert_blame_stops_at(&[]);
    });
}

/// The other four make no cascade, so no repair finds it absent.
#[test]
fn a_relay_that_wakes_too_late_for_its_batch_has_no_lapse() {
    let mut rig = Rig::with(1, params(), 5, 12);
    rig.run_into_round(ROUND / 2);
    rig.world.pause(rig.at(2), ROUND * 14);
    rig.run(20);
    assert_eq!(rig.next_document().record.conduct, []);
}

#[test]
fn with_a_second_cascade_it_is_charged_once_as_absent_and_nobody_rests() {
    let mut rig = Rig::new(1);
    rig.run_into_round(ROUND / 2);
    let sleeper = rig.roster.cascades[0][2].id;
    rig.world.pause(rig.relays[&sleeper], ROUND * 14);
    rig.run(20);
    let (document, now) = (rig.next_document(), rig.round());
    let charged = document.record.conduct.iter();
    let charged = charged.map(|one| (one.relay, one.last, one.lapses_left(now, &params())));
    assert_eq!(Vec::from_iter(charged), [(sleeper, Some(Offence::Absence), 2)]);
    assert!(document.record.rests.settled.iter().all(|one| one.restored < now));
    assert_eq!(document.record.rests.resting, []);
}

#[test]
#[should_panic(expected = "its old server has taken its place")]
fn a_moved_relay_stays_at_its_new_address_though_its_old_server_boots_again() {
    let mut rig = Rig::with(1, params(), 5, 4);
    let (id, old) = (rig.id(2), rig.at(2));
    let address: Address = "moved:1".parse().unwrap();
    let listed = |rig: &Rig| {
        let document = rig.document();
        let mut placed = document.directory().cascades.iter().flatten();
        placed.find(|one| one.id == id).map(|one| one.endpoint.peers.clone())
    };
    let former = listed(&rig);
    rig.world.kill(old);
    let (network, identity) = (rig.network.clone(), rig.identities[&id].clone());
    let config = Config { network, identity, address: address.clone() };
    rig.world.add(Place::public(id, address.clone()), move |io| Relay::open(config.clone(), io));
    rig.run_until(200, |rig| listed(rig).as_ref() == Some(&address));

    // Servers use a key's newest link.
    rig.world.set_id(old, id);
    rig.world.start(old).unwrap();
    for _ in 0..4 * params().epoch_rounds {
        rig.run(1);
        assert!(listed(&rig) != former, "its old server has taken its place");
    }
}
