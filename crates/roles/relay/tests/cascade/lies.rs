//! The three lies end in expulsion, and what only looks like one doesn't.

use lanternwire_adversary::gateway::{self, HostileGateway};
use lanternwire_adversary::relay::Behaviour::{self, *};
use lanternwire_adversary::relay::Plan;
use lanternwire_crypto::merkle::Tree;
use lanternwire_machine::{Input, Machine};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, BootId, Evidence, HOPS, Hop, Params, Proof, Receipt, Round, Signed, codec,
};
use lanternwire_witness::Witness;
use lanternwire_world::Fate;
use lanternwire_world::Place;

use crate::rig::{ROUND, Rig, at_each, params};

fn short_epochs() -> Params {
    Params { epoch_rounds: 24, ..params() }
}

/// No server sends loops, so whatever is harmed is a phone's and only a complaint can show it.
fn phones_only(seed: u64) -> Rig {
    Rig::with(seed, Params { relay_loops: 0, witness_loops: 0, ..short_epochs() }, 10, 12)
}

fn once(behaviour: Behaviour) -> Plan {
    Plan { once: true, ..Plan::new(behaviour) }
}

#[track_caller]
fn assert_expelled_alone(rig: &mut Rig, hop: usize) {
    let expelled: Vec<_> = rig.next_document().record.expelled().collect();
    assert!(rig.score(hop).offences > 0);
    assert_eq!(expelled, [rig.id(hop)]);
    rig.assert_blame_stops_at(&[hop]);
}

fn is_expelled_at_every_position(behaviour: Behaviour) {
    at_each(0..HOPS, |hop| {
        let mut rig = Rig::with(hop as u64, short_epochs(), 10, 12);
        rig.corrupt_one(hop, behaviour);
        rig.run_until(4, |rig| rig.tap().proofs.contains_key(&rig.id(hop)));
        assert_expelled_alone(&mut rig, hop);
    });
}

fn one_offence_is_enough(behaviour: Behaviour) {
    at_each(0..HOPS, |hop| {
        let mut rig = phones_only(hop as u64);
        rig.corrupt([(hop, once(behaviour))]);
        assert_expelled_alone(&mut rig, hop);
        assert_eq!((rig.score(hop).harmed, rig.tally.damaged), (1, 1));
    });
}

#[test]
fn honest_relays_with_the_same_traffic_go_free() {
    for mut rig in [phones_only(1), Rig::with(1, short_epochs(), 10, 12)] {
        assert_eq!(rig.next_document().record.expelled().count(), 0);
        rig.assert_spotless();
    }
}

#[test]
fn a_relay_that_drops_is_expelled() {
    is_expelled_at_every_position(AckThenDrop);
}

#[test]
fn a_relay_that_corrupts_is_expelled() {
    is_expelled_at_every_position(Corrupt);
}

#[test]
fn a_relay_that_garbles_answers_is_expelled() {
    is_expelled_at_every_position(GarbleAnswer);
}

#[test]
fn a_relay_that_drops_and_answers_no_query_is_expelled() {
    is_expelled_at_every_position(Stonewall);
}

#[test]
fn a_relay_that_signs_two_receipts_is_expelled() {
    is_expelled_at_every_position(Equivocate);
}

#[test]
fn dropping_one_phones_packet_once_expels() {
    one_offence_is_enough(AckThenDrop);
}

#[test]
fn delaying_one_phones_packet_by_a_round_expels() {
    one_offence_is_enough(AckThenDelay);
}

#[test]
fn garbling_one_phones_answer_once_expels() {
    one_offence_is_enough(GarbleAnswer);
}

#[test]
fn an_entry_that_targets_one_address_is_expelled() {
    // It knows only the phones whose home is the hostile seat. Among twelve there may be none.
    let mut rig =
        Rig::with(1, Params { relay_loops: 0, witness_loops: 0, ..short_epochs() }, 10, 80);
    let (old, id) = (rig.witnesses[0], rig.roster.seats[0].body.witness);
    let keys = (rig.network.clone(), rig.identities[&id].clone());
    let plan = gateway::Plan {
        colluders: [rig.id(0)].into(),
        ..gateway::Plan::new(gateway::Behaviour::TargetSource)
    };
    rig.world.kill(old);
    rig.world.add(Place::public(id, rig.roster.seats[0].body.witness_site().address), move |io| {
        let (network, identity) = keys.clone();
        let witness = Witness::open(lanternwire_witness::Config { network, identity }, io);
        witness.map(|honest| HostileGateway::new(honest, keys.clone(), plan.clone(), io))
    });
    rig.corrupt([(0, once(TargetSource))]);
    assert_expelled_alone(&mut rig, 0);
}

#[test]
fn one_honest_relay_convicts_the_cheat_among_four_mute_colluders() {
    for (honest, cheat) in [(0, 4), (0, 1), (1, 0), (2, 4), (3, 1), (4, 0), (4, 3)] {
        println!("honest {honest}, cheat {cheat}");
        let mut rig = phones_only(cheat as u64);
        let plan = |hop| once(if hop == cheat { Stonewall } else { Accomplice });
        rig.corrupt((0..HOPS).filter(|hop| *hop != honest).map(|hop| (hop, plan(hop))));
        let expelled: Vec<_> = rig.next_document().record.expelled().collect();
        assert_eq!((expelled, rig.score(cheat).harmed), (vec![rig.id(cheat)], 1));
        rig.assert_promises();
    }
}

#[test]
fn colluders_who_keep_their_lists_to_themselves_get_no_batch_past_an_honest_relay() {
    for (hops, link) in [([0, 1], 2), ([3, 4], 3)] {
        let mut rig = Rig::new(1);
        rig.corrupt(hops.map(|hop| (hop, Plan::new(HideLists))));
        let batch = rig.roster.batch(0, rig.round());
        rig.run(8);
        assert!(!rig.tap().returns.contains_key(&(rig.id(2), batch)));
        assert_eq!(rig.tap().named(), [link].into());
        rig.assert_loses_only_with_failed_batches();
        rig.assert_loses_at_most(2);
        rig.assert_blame_stops_at(&hops);
    }
}

#[test]
fn a_relays_own_loop_convicts_with_no_witness_in_reach() {
    let mut rig = Rig::new(1);
    rig.witnesses.clone().into_iter().for_each(|witness| rig.world.pause(witness, ROUND * 4));
    rig.corrupt_one(3, AckThenDrop);
    rig.run_until(3, |rig| rig.status(0)["cascades"][0]["state"] == "closed");
    assert!(rig.status(0)["cascades"][0]["why"].as_str().unwrap().contains("signed a lie"));
}

/// The batch holds only relays' loops. Their senders stop before any answer is due, and stay away
/// until it is too late to mix the batch again.
#[test]
fn a_relays_own_loop_convicts_though_that_relay_stopped_while_it_was_out() {
    (1..=8).for_each(stop_while_the_loops_are_out);
}

fn stop_while_the_loops_are_out(seed: u64) {
    let mut rig = Rig::with(seed, Params { witness_loops: 0, ..params() }, 10, 12);
    rig.world.with(rig.phones, |phones, _| phones.set_awake(|_, _| false));
    rig.run(3);
    rig.meddle(|_, message| match message {
        Message::Answers(_) => Fate::Lose,
        _ => Fate::Pass,
    });
    rig.corrupt([(2, Plan { once: true, ..Plan::new(AckThenDrop) })]);
    while rig.score(2).harmed == 0 {
        rig.world.run_for(ROUND / 8);
    }
    rig.world.run_for(ROUND / 8);
    let senders = [0, 1].map(|hop| rig.at(hop));
    senders.iter().for_each(|one| rig.world.kill(*one));
    rig.world.run_for(ROUND * 8);
    assert!(rig.tap().proofs.is_empty());
    senders.iter().for_each(|one| rig.world.start(*one).unwrap());
    rig.world.run_for(ROUND * 8);
    assert_eq!(Vec::from_iter(rig.tap().proofs.keys().copied()), [rig.id(2)]);
}

#[test]
fn only_a_relays_own_loop_convicts_a_garbler_whose_batch_doesnt_return() {
    at_each(2..HOPS, |hop| {
        for relay_loops in [2, 0] {
            let params = Params { relay_loops, witness_loops: 0, ..short_epochs() };
            let mut rig = Rig::with(hop as u64, params, 10, 12);
            rig.run_into_round(ROUND / 2);
            // The garbler's neighbour gets the answers, and can't pass them on.
            let (neighbour, first) = (rig.at(hop - 1).into(), rig.round());
            rig.meddle(move |passing, message| match message {
                Message::Answers(_) if passing.from == neighbour => Fate::Lose,
                _ => Fate::Pass,
            });
            rig.corrupt_one(hop, GarbleAnswer);
            let expelled: Vec<_> = rig.next_document().record.expelled().collect();
            assert!(rig.score(hop).harmed > 0);
            assert_eq!(expelled, Vec::from_iter((relay_loops > 0).then(|| rig.id(hop))));
            let has_returned = |by, round| {
                rig.tap().returns.contains_key(&(rig.id(by), rig.roster.batch(0, Round(round))))
            };
            assert!(has_returned(hop, first.0));
            assert!(!(first.0..rig.round().0).any(|round| has_returned(hop - 2, round)));
            assert_eq!(rig.tally.damaged, 0, "no phone saw a garbled answer");
            rig.assert_promises();
        }
    });
}

#[test]
fn an_entry_that_ignores_a_proof_is_stopped_by_the_first_honest_hop() {
    let mut rig = Rig::new(1);
    rig.corrupt([(0, Plan::new(Accomplice)), (1, Plan::new(AckThenDrop))]);
    rig.run(12);
    let harmed = rig.score(1).harmed;
    rig.run(6);
    assert_eq!(rig.score(1).harmed, harmed);
    rig.assert_blame_stops_at(&[1]);
}

/// Two receipts of the entry's for one batch.
fn fork(rig: &Rig) -> Message {
    let [first, second] = [1, 2].map(|mailboxes| {
        let (batch, boot) = (rig.roster.batch(0, rig.roster.starts), BootId::default());
        let (mix_key, input) = (Default::default(), Tree::new(Vec::new()).commitment());
        let receipt =
            Receipt { batch, hop: Hop::ENTRY, boot, mix_key, mailboxes, input, output: input };
        Signed::new(receipt, &rig.identities[&rig.id(0)])
    });
    Message::Evidence(Evidence::Proof(Proof::ReceiptFork(Box::new([first, second]))))
}

#[test]
fn one_honest_hop_with_a_proof_closes_a_cascade_of_colluders_and_no_link_is_named() {
    at_each(1..HOPS, |honest| {
        let mut rig = Rig::with(1, Params { epoch_rounds: 2000, ..params() }, 5, 4);
        let colluders = (0..HOPS).filter(|hop| *hop != honest);
        rig.corrupt(colluders.map(|hop| (hop, Plan::new(Accomplice))));
        rig.run_into_round(ROUND / 8);
        let (from, bytes) =
            (rig.network.genesis().seats[0].body.witness, codec::encode(&fork(&rig)));
        rig.world.with(rig.at(honest), |relay, io| relay.handle(Input::Peer { from, bytes }, io));
        let proved_in = rig.round();
        rig.run(16);
        let tap = rig.tap();
        assert!(tap.forwarded.keys().all(|(batch, _)| batch.round < proved_in));
        assert_eq!(tap.named(), [].into());
    });
}

#[test]
fn honest_hops_that_restart_in_turn_go_on_keeping_a_cascade_of_colluders_closed() {
    let mut rig = Rig::with(1, Params { epoch_rounds: 2000, ..params() }, 5, 4);
    rig.corrupt((0..3).map(|hop| (hop, Plan::new(Accomplice))));
    // So that only a mate can tell it of the proof again.
    rig.witnesses.clone().into_iter().skip(1).for_each(|one| rig.world.kill(one));
    rig.meddle({
        let witness = rig.witnesses[0].into();
        move |passing, message| match message {
            Message::Evidence(_) if passing.from == witness => Fate::Lose,
            _ => Fate::Pass,
        }
    });
    rig.run_into_round(ROUND / 8);
    let (from, bytes) = (rig.network.genesis().seats[0].body.witness, codec::encode(&fork(&rig)));
    rig.world.with(rig.at(HOPS - 1), |relay, io| relay.handle(Input::Peer { from, bytes }, io));
    let proved_in = rig.round();
    for hop in [3, 4, 3] {
        rig.run(6);
        rig.world.crash(rig.at(hop));
        rig.world.start(rig.at(hop)).unwrap();
    }
    rig.run(10);
    let tap = rig.tap();
    assert!(tap.forwarded.keys().all(|(batch, _)| batch.round < proved_in));
    assert_eq!(tap.named(), [].into());
}

#[test]
fn a_false_notice_doesnt_hide_a_dropped_loop() {
    at_each(0..HOPS, |hop| {
        let mut rig = Rig::with(hop as u64, short_epochs(), 10, 12);
        rig.corrupt_one(hop, DropThenNotice);
        assert_expelled_alone(&mut rig, hop);
    });
}

#[test]
fn a_notice_shown_only_to_the_phone_whose_packet_was_dropped_doesnt_hide_the_drop() {
    let mut rig = phones_only(1);
    rig.corrupt([(0, once(PrivateNotice))]);
    rig.run_until(20, |rig| rig.tap().proofs.contains_key(&rig.id(0)));
    assert_eq!((rig.score(0).harmed, rig.tally.batch_failed), (1, 1));
    let proved_in = rig.round();
    assert_eq!(rig.next_document().record.expelled().collect::<Vec<_>>(), [rig.id(0)]);
    // It ignores the proof, and gets no grant.
    let is_later = |batch: &&BatchId| {
        rig.roster.cascade(batch).is_ok() && batch.cascade == 0 && batch.round > proved_in
    };
    assert_eq!(rig.tap().loaded.iter().find(is_later), None);
    rig.assert_blame_stops_at(&[0]);
}

/// The entry only doubles a receipt. A later hop also sends a second return for its first one.
#[test]
fn a_feigned_restart_makes_no_neighbour_sign_twice_and_removes_its_signer() {
    at_each(0..HOPS - 1, |hop| {
        let mut rig = Rig::with(hop as u64, short_epochs(), 10, 12);
        rig.corrupt_one(hop, FeignRestart);
        let record = &rig.next_document().record;
        let removed: Vec<_> = match hop {
            0 => record.suspended().collect(),
            _ => record.expelled().collect(),
        };
        assert_eq!(removed, [rig.id(hop)]);
        rig.assert_blame_stops_at(&[hop]);
    });
}

#[test]
fn replayed_packets_and_batches_change_nothing() {
    let mut rig = Rig::new(1);
    rig.corrupt([0, 2, 4].map(|hop| (hop, Plan::new(Replay))));
    rig.run(26);
    assert!(rig.score(2).offences > 20);
    rig.assert_spotless();
}
