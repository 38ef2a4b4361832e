//! Verdicts that are asked for late, or that a second fault could misdirect.

use lanternwire_evidence::{Blame, Outcome, batch_of};
use lanternwire_machine::{Duration, Input, Machine as _};
use lanternwire_protocol::wire::{Message, Question, Request, Response};
use lanternwire_protocol::{
    BatchId, Evidence, Hop, Proof, Receipt, Return, Schedule, Signed, Trail, Verdict, codec,
};
use lanternwire_sim::Simulation;
use lanternwire_store::MemoryDisk;
use lanternwire_trial::Role;

use crate::network::{Net, scenario};

/// A batch that only the entry and one phone know of, with that phone's inquiry.
fn secret_batch(net: &mut Net) -> (BatchId, Request) {
    let real = net.batch();
    net.run(3);
    let Response::Verdict(Verdict::Returned(real)) =
        net.ask(Role::Witness.node(0), &Request::Verdict(real))
    else {
        panic!("the batch came back");
    };
    // With the cascade down, no second hop expects a batch and no witness has a loop in one.
    net.relays().into_iter().for_each(|relay| net.sim.world.kill(relay));
    net.run(2);
    let batch = net.batch();
    net.run(2);
    net.relays().into_iter().for_each(|relay| net.sim.world.start(relay).unwrap());
    let receipt = Signed::new(Receipt { batch, ..real.0.body }, &net.identity(0));
    (batch, Request::Inquire(Box::new(receipt)))
}

/// The entry hears no question about the batch, and answers all others.
fn hide(net: &mut Net, batch: BatchId) {
    let entry = net.relay(0);
    net.lose(move |_, to, message| match message {
        Message::Produce(about, _) | Message::WantStatements(about) => {
            to == entry && *about == batch
        }
        Message::Evidence(shown) => to == entry && *batch_of(shown) == batch,
        _ => false,
    });
}

fn naming_the_first_link(net: &Net, batch: BatchId) -> Option<Outcome> {
    Some(Outcome::Stalled { batch, blame: Blame::Link(net.id(0), net.id(1)) })
}

#[test]
fn an_entry_that_ignores_only_an_old_batch_is_named_unless_it_is_working_through_a_queue() {
    // A relay reads about one trail of a full batch in eight of these rounds.
    for (others, packets, named) in [(1, 100, true), (16, 100, false), (1, 32_000, false)] {
        let mut net = Net::start("");
        let (batch, inquiry) = secret_batch(&mut net);
        hide(&mut net, batch);
        net.run(26);
        net.ask(Role::Witness.node(0), &inquiry);
        let Request::Inquire(mut receipt) = inquiry.clone() else { unreachable!() };
        receipt.body.output.count = packets;
        for _ in 0..16 {
            for other in 1..=others {
                let batch = BatchId { round: batch.round + other, ..batch };
                let receipts =
                    vec![Signed::new(Receipt { batch, ..receipt.body.clone() }, &net.identity(0))];
                let answer =
                    Message::Trail(Box::new(Trail { batch, receipts, ..Trail::default() }));
                net.tell_witnesses(net.id(0), &answer);
            }
            net.run(1);
        }
        let expected = naming_the_first_link(&net, batch).filter(|_| named);
        assert_eq!(net.outcome(&inquiry, 1), expected, "{others} of {packets} packets");
    }
}

#[test]
fn a_hidden_batch_gets_its_verdict_three_epochs_later() {
    let mut net = Net::start("");
    let (batch, inquiry) = secret_batch(&mut net);
    hide(&mut net, batch);
    net.run(125);
    assert_eq!(net.outcome(&inquiry, 16), naming_the_first_link(&net, batch));
}

/// Lists are kept for 60 rounds, and an epoch lasts 15.
fn forgetful() -> Net {
    let text = scenario(1, 400, "[params]\nlist_rounds = 60\nwitness_loops = 1\nrelay_loops = 0");
    let text = text.replace("authorities = 9", "authorities = 4").replace("rate = 60", "rate = 10");
    Net::of(&text.replace("epoch_rounds = 40", "epoch_rounds = 15"))
}

#[test]
fn a_hidden_batch_gets_its_verdict_once_its_directory_is_only_in_the_archive() {
    let mut net = forgetful();
    let (batch, inquiry) = secret_batch(&mut net);
    hide(&mut net, batch);
    net.run(18 * 15);
    assert_eq!(net.outcome(&inquiry, 16), naming_the_first_link(&net, batch));
}

#[test]
fn two_liars_of_one_cascade_are_both_expelled_though_no_witness_heard_of_them_at_first() {
    let mut net = Net::start("");
    let batch = net.batch();
    net.run(3);
    let Response::Verdict(Verdict::Returned(real)) =
        net.ask(Role::Witness.node(0), &Request::Verdict(batch))
    else {
        panic!("the batch came back");
    };
    let witnesses = net.all(Role::Witness);
    net.lose(move |_, to, message| {
        matches!(message, Message::Evidence(_)) && witnesses.contains(&to)
    });
    for hop in Hop::all().skip(3) {
        let fork = [1, 2].map(|count| {
            let mut receipt = Receipt { hop, ..real.0.body.clone() };
            receipt.output.count = count;
            Signed::new(receipt, &net.identity(hop.index()))
        });
        let proof = Message::Evidence(Evidence::Proof(Proof::ReceiptFork(Box::new(fork))));
        let input = Input::Peer { from: net.id(1), bytes: codec::encode(&proof) };
        let entry = net.sim.node(net.sim.cast().node(net.id(0)).unwrap());
        net.sim.world.with(entry, |relay, io| relay.handle(input, io));
        net.run(1);
    }
    net.mend();
    net.run_to_next_epoch();
    assert_eq!(net.sanctioned(), [net.id(3), net.id(4)].into());
}

/// The entry's two steps of a batch that has just come back.
fn returned(net: &mut Net) -> (Signed<Receipt>, Signed<Return>) {
    let batch = net.batch();
    net.run(3);
    let Response::Verdict(Verdict::Returned(pair)) =
        net.ask(Role::Witness.node(0), &Request::Verdict(batch))
    else {
        panic!("the batch came back");
    };
    *pair
}

#[test]
fn an_old_batch_that_came_back_names_no_link_though_its_entry_has_gone() {
    let mut net = forgetful();
    let (receipt, _) = returned(&mut net);
    net.run(120);
    net.sim.world.kill(net.relay(0));
    assert_eq!(net.outcome(&Request::Inquire(Box::new(receipt)), 20), None);
}

#[test]
fn nor_does_one_whose_other_relays_have_had_new_or_older_disks_since() {
    for is_new in [true, false] {
        let mut net = forgetful();
        let others = [1, 2, 3, 4].map(|hop| net.relay(hop));
        let copies = others.map(|relay| net.sim.world.disk(relay).clone());
        net.run(1);
        let (receipt, _) = returned(&mut net);
        net.run(120);
        for (relay, copy) in others.into_iter().zip(copies) {
            net.sim.world.kill(relay);
            *net.sim.world.disk(relay) = if is_new { MemoryDisk::default() } else { copy };
            net.sim.world.start(relay).unwrap();
        }
        net.run(6);
        assert_eq!(net.outcome(&Request::Inquire(Box::new(receipt)), 20), None, "{is_new}");
    }
}

fn wipe(net: &mut Net, hop: usize) {
    net.sim.world.kill(net.relay(hop));
    *net.sim.world.disk(net.relay(hop)) = MemoryDisk::default();
    net.sim.world.start(net.relay(hop)).unwrap();
    net.run(4);
}

#[test]
fn nor_does_one_whose_relays_have_fetched_the_batches_around_it_onto_new_disks() {
    let mut net = forgetful();
    let [before, receipt, after] = [(); 3].map(|()| returned(&mut net).0);
    for hop in [1, 3, 4] {
        wipe(&mut net, hop);
        for batch in [&before, &after].map(|one| one.body.batch) {
            net.ask_relay(hop, batch, Question::Statements);
            net.run(1);
            assert!(matches!(net.ask_relay(hop, batch, Question::Statements), Response::Trail(_)));
        }
        net.sim.world.kill(net.relay(hop));
        net.sim.world.start(net.relay(hop)).unwrap();
    }
    net.run(100);
    assert_eq!(net.outcome(&Request::Inquire(Box::new(receipt)), 20), None);
}

#[test]
fn nor_does_one_for_which_only_a_relay_with_a_new_disk_answers() {
    let mut net = forgetful();
    let (receipt, _) = returned(&mut net);
    net.run(120);
    wipe(&mut net, 4);
    (0..4).for_each(|hop| net.sim.world.kill(net.relay(hop)));
    assert_eq!(net.outcome(&Request::Inquire(Box::new(receipt)), 20), None);
}

#[test]
fn nor_does_one_whose_five_relays_all_have_new_disks() {
    for (rounds_before, rounds_after) in [(120, 0), (1, 120)] {
        let mut net = forgetful();
        let (receipt, _) = returned(&mut net);
        net.run(rounds_before);
        (0..5).for_each(|hop| wipe(&mut net, hop));
        net.run(rounds_after);
        let outcome = net.outcome(&Request::Inquire(Box::new(receipt)), 20);
        assert_eq!(outcome, None, "wiped after {rounds_before} rounds");
    }
}

#[test]
fn a_hidden_batch_gets_its_verdict_while_one_later_hop_keeps_its_disk() {
    let mut net = forgetful();
    let (batch, inquiry) = secret_batch(&mut net);
    hide(&mut net, batch);
    net.run(120);
    (1..4).for_each(|hop| wipe(&mut net, hop));
    assert_eq!(net.outcome(&inquiry, 20), naming_the_first_link(&net, batch));
}

/// A limit. They have the disks of five relays that were off, as those of a [`secret_batch`] are.
#[test]
#[should_panic(expected = "a delivered batch has a verdict")]
fn an_old_batch_names_no_link_though_all_five_relays_are_put_back_to_before_it() {
    let mut net = forgetful();
    returned(&mut net);
    let five = [0, 1, 2, 3, 4].map(|hop| net.relay(hop));
    let copies = five.map(|relay| net.sim.world.disk(relay).clone());
    net.run(1);
    let (receipt, _) = returned(&mut net);
    net.run(120);
    for (relay, copy) in five.into_iter().zip(copies) {
        net.sim.world.kill(relay);
        *net.sim.world.disk(relay) = copy;
        net.sim.world.start(relay).unwrap();
    }
    net.run(6);
    let outcome = net.outcome(&Request::Inquire(Box::new(receipt)), 20);
    assert_eq!(outcome, None, "a delivered batch has a verdict");
}

/// The round has only one part, so the other four know of no second.
#[test]
fn an_entry_cannot_hide_an_old_batch_by_signing_that_it_came_back() {
    let mut net = forgetful();
    net.run(2);
    let (receipt, back) = returned(&mut net);
    let batch = BatchId { part: 1, ..receipt.body.batch };
    let receipt = Signed::new(Receipt { batch, ..receipt.body }, &net.identity(0));
    let back =
        Signed::new(Return { batch, receipt: receipt.digest(), ..back.body }, &net.identity(0));
    let (inquiry, claim) =
        (Request::Inquire(Box::new(receipt)), Message::Evidence(Evidence::Return(Box::new(back))));
    hide(&mut net, batch);
    net.run(120);
    for witness in 0..4 {
        net.ask(Role::Witness.node(witness), &inquiry);
        net.tell_witnesses(net.id(0), &claim);
    }
    assert_eq!(net.outcome(&inquiry, 20), naming_the_first_link(&net, batch));
}

#[test]
fn an_honest_entry_that_lost_its_disk_is_not_reported_three_epochs_later() {
    let mut net = Net::start("");
    let (batch, inquiry) = secret_batch(&mut net);
    net.run(125);
    net.sim.world.kill(net.relay(0));
    *net.sim.world.disk(net.relay(0)) = MemoryDisk::default();
    net.sim.world.start(net.relay(0)).unwrap();
    assert_eq!(net.outcome(&inquiry, 16), naming_the_first_link(&net, batch));
    net.run(24);
    assert_eq!(net.total("silences"), 0);
}

#[test]
fn a_batch_gets_its_verdict_after_every_seat_has_changed_its_keys() {
    let rekey = "[[fault]]\nat_s = 8\nkind = 'rekey'\nrole = 'authority'\ncount = 4";
    let small = scenario(1, 200, rekey).replace("authorities = 9", "authorities = 4");
    let mut net = Net::of(&small.replace("epoch_rounds = 40", "epoch_rounds = 15"));
    let (batch, inquiry) = secret_batch(&mut net);
    hide(&mut net, batch);
    let cast = net.sim.stage.cast.clone();
    while cast.plan.nodes_of(Role::Authority).any(|seat| !cast.is_rekeyed(seat)) {
        net.run(1);
    }
    net.run(4);
    cast.plan.nodes_of(Role::Witness).for_each(|witness| drop(net.ask(witness, &inquiry)));
    assert_eq!(net.outcome(&inquiry, 16), naming_the_first_link(&net, batch));
}

#[test]
fn witnesses_finish_a_case_once_they_are_back_in_touch() {
    let mut net = Net::start("");
    let (batch, inquiry) = secret_batch(&mut net);
    hide(&mut net, batch);
    net.sever(net.all(Role::Witness), net.all(Role::Authority));
    net.ask(Role::Witness.node(0), &inquiry);
    net.run(36);
    net.mend();
    hide(&mut net, batch);
    net.run(14);
    assert_eq!(net.outcome(&Request::Verdict(batch), 1), naming_the_first_link(&net, batch));
}

#[test]
fn witnesses_that_were_cut_off_ask_the_entry_again_before_they_name_it() {
    for is_cut_off in [false, true] {
        let mut net = Net::start("");
        let (batch, inquiry) = secret_batch(&mut net);
        let (cast, witnesses) = (net.sim.stage.cast.clone(), net.all(Role::Witness));
        hide(&mut net, batch);
        net.sever(witnesses.clone(), net.all(Role::Authority));
        net.run(9);
        cast.plan.nodes_of(Role::Witness).for_each(|witness| drop(net.ask(witness, &inquiry)));
        if is_cut_off {
            net.sim.world.partition(witnesses.clone());
        }
        net.run(10);
        let named = naming_the_first_link(&net, batch);
        assert_eq!(net.outcome(&inquiry, 1), named.clone().filter(|_| !is_cut_off));
        net.sim.world.heal();
        assert_eq!(net.outcome(&inquiry, 5), named);
    }
}

#[test]
fn witnesses_that_missed_the_receipt_get_it_with_the_first_report() {
    let mut net = Net::start("");
    let (batch, inquiry) = secret_batch(&mut net);
    hide(&mut net, batch);
    net.sever(net.all(Role::Witness), net.all(Role::Witness));
    net.ask(Role::Witness.node(0), &inquiry);
    net.run(4);
    net.mend();
    hide(&mut net, batch);
    net.run(20);
    assert_eq!(net.outcome(&Request::Verdict(batch), 1), naming_the_first_link(&net, batch));
}

#[test]
fn a_relay_that_restarts_after_waiting_out_a_batch_names_the_link_that_kept_it() {
    let mut sim = Simulation::of(
        r#"
name = "late-restart"
seed = 3956
duration_s = 12
network = { relays = 17, authorities = 9, newsrooms = 1, round_ms = 300, epoch_rounds = 15 }
traffic = { phones = 24, rate = 40, tip_share = 0.15, reply_share = 0.4, tip_bytes = [30, 1500] }
params = { relay_loops = 1, witness_loops = 1 }
adversary = [{ role = "relay", behaviour = "dribble", count = 1, from_s = 1.5, share = 1.0 }]
fault = [
    { at_s = 2.304, kind = "full_disk", role = "authority", count = 9, for_s = 0.09 },
    { at_s = 4.503, kind = "kill", role = "relay", count = 6, for_s = 0.3, every_s = 2.4 },
]
"#,
    );
    assert_eq!(sim.finish().broken, Vec::<String>::new());
    let cast = sim.cast();
    let zero_ms = sim.now_ms() - sim.time().unwrap().as_millis() as u64;
    let verdicts =
        sim.stage.recorder.with(|record| Vec::from_iter(record.verdicts.keys().cloned()));
    assert!(!verdicts.is_empty());
    // A kill after a batch's tenth round can't be what lost it.
    for (batch, ends) in verdicts {
        let limit = cast.start_of(batch.round + Schedule::DELIVERY_ROUNDS) - zero_ms;
        let at_fault = |node| {
            !cast.plan.is_honest(node)
                || cast.plan.faults_of(node).any(|one| one.start < Duration::from_millis(limit))
        };
        assert!(ends.iter().filter_map(|id| cast.node(*id)).any(at_fault), "{batch}");
    }
}

/// The flood asks each relay for about twice as many trails as it may send.
#[test]
fn false_complaints_about_large_batches_hold_up_no_verdict() {
    let mut sim = Simulation::of(
        r#"
name = "late-proof"
seed = 1
duration_s = 9
network = { relays = 5, authorities = 4, newsrooms = 1, round_ms = 500, epoch_rounds = 50 }
traffic = { phones = 20000, rate = 7000 }
adversary = [
    { role = "relay", behaviour = "ack_then_delay", count = 1, from_s = 5, share = 0.01 },
    { role = "authority", behaviour = "censor", count = 1, from_s = 0 },
    { role = "client", behaviour = "false_isolation", count = 200, from_s = 0, per_epoch = 100 },
]
"#,
    );
    sim.settle_within(Duration::from_secs(90));
    sim.finish().assert_passed();
}
