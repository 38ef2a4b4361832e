//! A batch that misses a limit gets its verdict from witnesses, whatever its relays sign or hide.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use lanternwire_evidence::{Blame, Outcome};
use lanternwire_protocol::wire::{Message, Request};
use lanternwire_protocol::{
    BatchId, Evidence, Hop, Notice, Owed, Receipt, Round, Schedule, Signed, Step,
};
use lanternwire_trial::Role;

use crate::network::{Net, ROUND};

/// From the moment that a batch is handed to a step's signer, that relay hears and says nothing.
/// No notice reaches anybody. Gives the entry's receipt, once there is one.
pub fn stop_before(
    net: &mut Net,
    batch: BatchId,
    step: Step,
) -> Rc<RefCell<Option<Signed<Receipt>>>> {
    let receipt = Rc::new(RefCell::new(None));
    let (first, signer, mut has_stopped) =
        (receipt.clone(), net.relay(step.signer().index()), false);
    net.lose(move |from, to, message| {
        has_stopped |= match message {
            Message::Batch(one) if one.receipts[0].body.batch == batch => {
                *first.borrow_mut() = Some(one.receipts[0].clone());
                step.is_receipt() && to == signer
            }
            Message::Slice(one) => step == Step::DELIVERED && one.receipt.body.batch == batch,
            Message::Answers(one) => one.back.returns[0].body.batch == batch && to == signer,
            _ => false,
        };
        has_stopped && [from, to].contains(&signer)
            || matches!(message, Message::Evidence(Evidence::Notice(_)))
    });
    receipt
}

/// Runs to so many eighths into a round, or to the end of that quarter.
pub fn run_to(net: &mut Net, round: Round, eighths: u32) {
    let left = net.sim.cast().start_of(round) - net.sim.now_ms();
    let left = std::time::Duration::from_millis(left) + ROUND * eighths / 8;
    net.sim.run_to(net.sim.time().unwrap() + left);
}

fn link(net: &Net, step: Step) -> Blame {
    let [near, far] = step.link().map(|hop| net.id(hop.index()));
    Blame::Link(near, far)
}

#[test]
fn three_witnesses_name_a_quiet_link_within_a_round_and_a_half_of_its_limit_and_not_before() {
    for step in Step::all().skip(1) {
        let mut net = Net::start("");
        net.all(Role::Witness).split_off(3).into_iter().for_each(|one| net.sim.world.kill(one));
        let batch = net.batch();
        let receipt = stop_before(&mut net, batch, step);
        let limit = Schedule::limit(batch.round, step);
        run_to(&mut net, limit - 1, 4);
        let inquiry = Request::Inquire(Box::new(receipt.take().unwrap()));
        let arrived = |stopped| Outcome::Arrived { batch, failed: Vec::new(), stopped };
        let is_outward = step <= Step::DELIVERED;
        let early = net.verdict_now(&inquiry).map(without_failures);
        assert_eq!(early, (!is_outward).then(|| arrived(None)), "step {step}");
        run_to(&mut net, limit + 1, 2);
        let blame = link(&net, step);
        let named =
            if is_outward { Outcome::Stalled { batch, blame } } else { arrived(Some(blame)) };
        assert_eq!(net.verdict_now(&inquiry).map(without_failures), Some(named), "step {step}");
    }
}

/// The dead witnesses' mailboxes take no slices.
fn without_failures(outcome: Outcome) -> Outcome {
    match outcome {
        Outcome::Arrived { batch, stopped, .. } => {
            Outcome::Arrived { batch, failed: Vec::new(), stopped }
        }
        other => other,
    }
}

#[test]
fn two_witnesses_name_no_quiet_link() {
    let mut net = Net::start("");
    net.all(Role::Witness).split_off(2).into_iter().for_each(|one| net.sim.world.kill(one));
    let batch = net.batch();
    let receipt = stop_before(&mut net, batch, Step::receipt_of(Hop::EXIT));
    net.run(2);
    assert_eq!(net.outcome(&Request::Inquire(Box::new(receipt.take().unwrap())), 20), None);
}

/// The second hop's receipt for a batch that it never got.
fn second_receipt(net: &Net, first: &Receipt) -> Message {
    let (hop, mix_key) = (Hop::new(1).unwrap(), net.roster.cascades[0][1].mix_key);
    let receipt = Receipt { hop, mix_key, input: first.output, ..first.clone() };
    Message::Evidence(Evidence::Receipt(Box::new(Signed::new(receipt, &net.identity(1)))))
}

#[test]
fn a_step_voids_a_notice_until_witnesses_have_seen_its_limit_pass_and_undoes_nothing_afterwards() {
    for (rounds, lost) in [(5, 3), (8, 2)] {
        let mut net = Net::start("");
        let (batch, second) = (net.batch(), Step::new(2).unwrap());
        let receipt = stop_before(&mut net, batch, second);
        net.run(2);
        let receipt = receipt.take().unwrap();
        let notice = Notice { batch, hop: Hop::ENTRY, missing: Owed::Step(second) };
        let notice = Evidence::Notice(Signed::new(notice, &net.identity(0)));
        net.tell_witnesses(net.id(0), &Message::Evidence(notice));
        let inquiry = Request::Inquire(Box::new(receipt.clone()));
        assert_eq!(net.outcome(&inquiry, 1), None, "the batch may still go on");
        run_to(&mut net, batch.round + rounds, 0);
        net.tell_witnesses(net.id(1), &second_receipt(&net, &receipt.body));
        net.run(6);
        let blame = link(&net, Step::new(lost).unwrap());
        assert_eq!(net.verdict_now(&inquiry), Some(Outcome::Stalled { batch, blame }));
    }
}

#[test]
fn a_relay_cannot_split_the_witnesses_by_showing_its_step_to_some() {
    let mut net = Net::start("");
    net.all(Role::Witness).split_off(3).into_iter().for_each(|one| net.sim.world.kill(one));
    let batch = net.batch();
    let receipt = stop_before(&mut net, batch, Step::new(2).unwrap());
    net.run(2);
    let receipt = receipt.take().unwrap();
    let inquiry = Request::Inquire(Box::new(receipt.clone()));
    net.ask(Role::Witness.node(1), &inquiry);
    net.tell_witness(Role::Witness.node(1), net.id(1), &second_receipt(&net, &receipt.body));
    run_to(&mut net, batch.round + 9, 0);
    let blame = link(&net, Step::new(3).unwrap());
    assert_eq!(net.verdict_now(&inquiry), Some(Outcome::Stalled { batch, blame }));
}

/// Nobody may sign a step after its limit, so a batch that is in flight is lost.
#[test]
fn a_freeze_of_every_server_cuts_no_link_though_a_batch_is_in_flight() {
    let mut net = Net::start("");
    let (batch, has_left) = (net.batch(), Rc::new(Cell::new(false)));
    let watched = has_left.clone();
    net.lose(move |_, _, message| {
        if matches!(message, Message::Batch(one) if one.receipts[0].body.batch == batch) {
            watched.set(true);
        }
        false
    });
    while !has_left.get() {
        net.sim.world.run_for(ROUND / 500);
    }
    for role in [Role::Relay, Role::Witness, Role::Authority, Role::Mailbox] {
        net.all(role).into_iter().for_each(|server| net.sim.world.pause(server, 15 * ROUND));
    }
    net.run_to_next_epoch();
    let cuts = net.sim.stage.recorder.with(|record| {
        record.documents.values().map(|document| document.cuts.len()).max().unwrap()
    });
    assert!(net.sanctioned().is_empty());
    assert!(cuts == 0, "{cuts} sound links are cut");
}

/// Only the entry keeps the last return for long.
#[test]
fn an_old_batch_is_not_taken_for_lost_because_its_entry_has_since_died() {
    let mut net = Net::start("[params]\nwitness_loops = 0");
    let batch = net.batch();
    net.run(40);
    let entry = net.relay(0);
    net.sim.world.kill(entry);
    net.run(30);
    let before = net.total("cuts");
    for _ in 0..20 {
        net.ask(Role::Witness.node(0), &Request::Verdict(batch));
        net.run(1);
    }
    assert_eq!(net.total("cuts"), before);
}
