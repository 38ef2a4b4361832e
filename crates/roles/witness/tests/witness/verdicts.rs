//! Every batch that an entry signed for has a verdict, whoever dies or lies.

use std::cell::RefCell;
use std::rc::Rc;

use lanternwire_evidence::{Blame, Outcome};
use lanternwire_protocol::wire::{Decline, Message, Request, Response};
use lanternwire_protocol::{
    BatchId, BootId, Digest, Evidence, Hop, Notice, Owed, Receipt, Return, Signed, Step, Verdict,
};
use lanternwire_sim::Simulation;
use lanternwire_store::MemoryDisk;
use lanternwire_trial::Role;

use crate::limits::stop_before;
use crate::network::Net;

/// The entry's receipt for a batch that has come back.
fn receipt(net: &mut Net) -> Signed<Receipt> {
    let batch = net.batch();
    net.run(3);
    match net.ask(Role::Witness.node(0), &Request::Verdict(batch)) {
        Response::Verdict(Verdict::Returned(both)) => both.0,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_verdict_outlives_the_whole_cascade_and_the_witness_s_own_power() {
    let mut net = Net::start("");
    let (batch, witness) = (net.batch(), net.all(Role::Witness)[0]);
    net.sim.world.kill(net.relay(3));
    net.run(6);
    net.relays().into_iter().for_each(|relay| net.sim.world.kill(relay));
    net.run(80);
    net.sim.world.crash(witness);
    net.sim.world.start(witness).unwrap();
    let blame = Blame::Link(net.id(2), net.id(3));
    assert_eq!(net.outcome(&Request::Verdict(batch), 1), Some(Outcome::Stalled { batch, blame }));
}

#[test]
fn a_witness_that_lost_its_disk_asks_the_relays_again_epochs_later() {
    let mut net = Net::start("");
    let (batch, witness) = (net.batch(), net.all(Role::Witness)[0]);
    net.sim.world.kill(net.relay(3));
    net.run(6);
    net.sim.world.kill(net.relay(0));
    net.run(125);
    net.sim.world.kill(witness);
    *net.sim.world.disk(witness) = MemoryDisk::default();
    net.sim.world.start(witness).unwrap();
    let blame = Blame::Link(net.id(2), net.id(3));
    assert_eq!(net.outcome(&Request::Verdict(batch), 8), Some(Outcome::Stalled { batch, blame }));
}

#[test]
fn an_entry_that_acknowledges_a_batch_and_tells_nobody_is_named_on_its_receipt() {
    let mut net = Net::start("");
    let real = receipt(&mut net);
    // With the cascade down, no second hop expects a batch and no witness has a loop in one.
    net.relays().into_iter().for_each(|relay| net.sim.world.kill(relay));
    net.run(2);
    let batch = net.batch();
    let secret = Signed::new(Receipt { batch, ..real.body }, &net.identity(0));
    assert_eq!(net.outcome(&Request::Verdict(batch), 6), None);
    let blame = Blame::Link(net.id(0), net.id(1));
    assert_eq!(
        net.outcome(&Request::Inquire(Box::new(secret)), 4),
        Some(Outcome::Stalled { batch, blame })
    );
}

#[test]
fn a_phone_s_receipt_convicts_an_entry_that_forked_and_no_other() {
    let mut net = Net::start("");
    let real = receipt(&mut net);
    let other = Receipt { output: real.body.input, ..real.body.clone() };
    let mut ask = |receipt| net.outcome(&Request::Inquire(Box::new(receipt)), 1);
    assert!(matches!(ask(real.clone()), Some(Outcome::Returned { .. })));
    assert_eq!(ask(Signed { body: other.clone(), ..real }), None);
    let restarted =
        Signed::new(Receipt { boot: BootId([7; 16]), ..other.clone() }, &net.identity(0));
    let outcome = net.outcome(&Request::Inquire(Box::new(restarted)), 1);
    assert!(matches!(outcome, Some(Outcome::Doubled { .. })));
    assert_eq!(net.total("proofs"), 0);
    let forked = Signed::new(other, &net.identity(0));
    assert!(matches!(net.outcome(&Request::Inquire(Box::new(forked)), 1), Some(Outcome::Lie(_))));
    net.run(1);
    assert_eq!(net.total("proofs"), 9);
}

#[test]
fn witnesses_convict_on_two_returns_for_one_receipt_and_not_for_two() {
    let mut net = Net::start("");
    let real = receipt(&mut net).body;
    net.relays().into_iter().for_each(|relay| net.sim.world.kill(relay));
    net.run(2);
    let (batch, hop) = (net.batch(), Hop::EXIT);
    let opening = Signed::new(Receipt { batch, ..real }, &net.identity(0));
    net.run(1);
    net.ask(Role::Witness.node(0), &Request::Inquire(Box::new(opening)));
    for (boot, receipt, proofs) in [(1, 1, 0), (2, 2, 0), (3, 1, 9)] {
        let (boot, receipt) = (BootId([boot; 16]), Digest([receipt; 32]));
        let (onward, failed, answers_in, answers_out) = (receipt, vec![], real.output, real.input);
        let body = Return { batch, hop, boot, receipt, onward, failed, answers_in, answers_out };
        let returned = Evidence::Return(Box::new(Signed::new(body, &net.identity(4))));
        net.tell_witnesses(net.id(4), &Message::Evidence(returned));
        net.run(1);
        assert_eq!(net.total("proofs"), proofs);
    }
}

#[test]
fn a_notice_that_only_a_phone_was_shown_costs_the_link_only_if_the_batch_is_lost() {
    for (signer, is_lost, cuts) in [(1, false, 0), (0, false, 0), (0, true, 9)] {
        let mut net = Net::start("[params]\nwitness_loops = 0");
        let (batch, second) = (net.batch(), Step::new(2).unwrap());
        if is_lost {
            stop_before(&mut net, batch, second);
        }
        net.run(2);
        let notice = Notice { batch, hop: Hop::ENTRY, missing: Owed::Step(second) };
        let shown = Evidence::Notice(Signed::new(notice, &net.identity(signer)));
        let response = net.ask(Role::Witness.node(0), &Request::Show(Box::new(shown)));
        net.run(6);
        assert_eq!((response == Response::Done, net.total("cuts")), (signer == 0, cuts));
    }
}

#[test]
fn questions_about_old_batches_spend_a_budget_that_recent_ones_do_not_need() {
    let mut net = Net::start("[params]\nwitness_loops = 0");
    net.run(60);
    let (first, witness) = (net.roster.batch(0, net.roster.starts), Role::Witness.node(0));
    let why = |net: &mut Net, round| match net
        .ask(witness, &Request::Verdict(BatchId { round, ..first }))
    {
        Response::Declined(why, _) => why,
        other => panic!("{other:?}"),
    };
    let old: Vec<_> = (1..7).map(|step| why(&mut net, first.round + step)).collect();
    assert_eq!(old, [[Decline::Pending; 4].as_slice(), &[Decline::Busy; 2]].concat());
    let recent = net.round() - 22;
    assert_eq!(why(&mut net, recent), Decline::Pending);
    let outcome = net.outcome(&Request::Verdict(BatchId { round: first.round + 6, ..first }), 4);
    assert!(matches!(outcome, Some(Outcome::Returned { .. })));
}

#[test]
fn a_witness_that_restarts_with_its_clock_a_week_ahead_keeps_its_mailbox_keys() {
    let mut net = Net::start("");
    let witness = net.all(Role::Witness)[0];
    net.sim.world.kill(witness);
    net.sim.world.skew(witness, 7 * 86_400_000);
    net.sim.world.start(witness).unwrap();
    let before = net.ask(Role::Witness.node(1), &Request::Keys);
    net.run(6);
    assert!(net.ask(Role::Witness.node(1), &Request::Keys) == before);
    assert!(net.sim.world.status(witness)["mailbox_packets"].as_u64() > Some(0));
}

#[test]
fn with_every_relay_dead_for_good_each_accepted_packet_gets_a_verdict() {
    let scenario = include_str!("../../../../../scenarios/dead-network.toml");
    assert_eq!(Simulation::of(scenario).finish().broken, [""; 0]);
    // As the round ends, the entries have seldom signed for any packet that is still out.
    let sooner = scenario.replace("at_s=12.03", "at_s=12").replace("named=1", "named=0");
    assert!(sooner.contains("at_s=12\n"));
    assert_eq!(Simulation::of(&sooner).finish().broken, [""; 0]);
}

#[test]
#[should_panic(expected = "the verdict was late")]
fn a_verdict_comes_in_ten_rounds_though_the_entry_and_every_other_relay_have_died() {
    let scenario = include_str!("../../../../../scenarios/dead-network.toml");
    let report = Simulation::of(scenario).finish();
    report.assert_passed();
    let rounds = report.timing.rounds_to_verdict.unwrap();
    assert!(rounds < 10, "the verdict was late: {rounds} rounds");
}

#[test]
fn witnesses_that_reach_no_server_give_a_phone_its_verdict_and_suspend_nobody() {
    let mut net = Net::start("[params]\nwitness_loops = 0");
    // No loop of a witness's is in the batch.
    let (batch, entry) = (net.batch(), net.id(0));
    let shown = Rc::new(RefCell::new(Vec::new()));
    let seen = shown.clone();
    net.lose(move |_, _, message| {
        if let Message::Batch(one) = message {
            let first = one.receipts.first().filter(|one| one.body.batch == batch);
            seen.borrow_mut().extend(first.cloned());
        }
        false
    });
    let others = [net.all(Role::Relay), net.all(Role::Authority)].concat();
    net.sever(net.all(Role::Witness), others);
    net.run(2);
    let inquiry = Request::Inquire(Box::new(shown.take().remove(0)));
    for _ in 0..17 {
        (1..3).for_each(|seat| drop(net.ask(Role::Witness.node(seat), &inquiry)));
        net.outcome(&inquiry, 1);
    }
    let blame = Blame::Link(entry, net.id(1));
    assert_eq!(net.outcome(&inquiry, 1), Some(Outcome::Stalled { batch, blame }));
    net.mend();
    net.run_to_next_epoch();
    assert_eq!((net.sanctioned(), net.total("silences")), ([].into(), 0));
}

#[test]
fn a_witness_s_status_tells_of_a_full_disk_for_as_long_as_it_is_full() {
    for at_s in [3.0, 3.01, 3.4] {
        let full = "kind = 'full_disk'\nrole = 'authority'\ncount = 9\nfor_s = 5";
        let mut net = Net::start(&format!("[[fault]]\n{full}\nat_s = {at_s}"));
        let failing = [2, 4, 1, 1, 4, 4].map(|rounds| {
            net.run(rounds);
            let status = net.sim.world.status(net.all(Role::Witness)[0]);
            (status["disk_failing"] == 1, status["problems"].to_string().contains("disk is full"))
        });
        assert_eq!(failing, [false, true, true, true, true, false].map(|one| (one, one)), "{at_s}");
    }
}

#[test]
fn a_witness_starts_though_its_disk_can_read_none_of_its_files_and_asks_again() {
    use lanternwire_machine::Disk as _;
    let mut net = Net::start("");
    let (batch, witness) = (net.batch(), net.sim.node(Role::Witness.node(0)));
    net.run(10);
    net.sim.world.kill(witness);
    let disk = net.sim.world.disk(witness);
    for file in disk.list().unwrap() {
        let len = disk.size(&file).unwrap().unwrap();
        disk.set_bad_sectors(&file, 0..len).unwrap();
    }
    net.sim.world.start(witness).unwrap();
    net.run(4);
    assert!(matches!(net.outcome(&Request::Verdict(batch), 8), Some(Outcome::Returned { .. })));
}

#[test]
fn a_witness_starts_though_its_verdicts_keys_and_proofs_are_damaged_and_asks_again() {
    use lanternwire_machine::Disk as _;
    let mut net = Net::start("");
    let (batch, witness) = (net.batch(), net.sim.node(Role::Witness.node(0)));
    net.run(10);
    assert!(net.has_returned(batch));
    net.sim.world.kill(witness);
    let disk = net.sim.world.disk(witness);
    for file in ["returned-0000000000.log", "dated-keys", "proofs"] {
        let len = disk.size(file).unwrap().unwrap_or(40) as usize;
        disk.write(file, 0, &vec![0x5a; len]).unwrap();
    }
    net.sim.world.start(witness).unwrap();
    net.run(2);
    assert!(matches!(net.outcome(&Request::Verdict(batch), 8), Some(Outcome::Returned { .. })));
}
