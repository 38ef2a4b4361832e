//! A notice is no way to drop traffic.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_evidence::Outcome;
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::{Message, Request};
use lanternwire_trial::Role;
use lanternwire_world::Fate;

use crate::network::{Net, ROUND, adversary};

#[test]
fn a_batch_crosses_any_broken_link_and_neither_end_is_sanctioned() {
    for sender in 0..4 {
        let mut net = Net::start("");
        let batch = net.batch();
        net.sever(vec![net.relay(sender)], vec![net.relay(sender + 1)]);
        net.run(12);
        let outcome = net.outcome(&Request::Verdict(batch), 1);
        assert!(matches!(outcome, Some(Outcome::Returned { .. })), "{sender}: {outcome:?}");
        net.run_to_next_epoch();
        assert_eq!((net.total("silences"), net.sanctioned().len()), (0, 0), "{sender}");
    }
}

#[test]
fn garbled_answers_convict_though_only_their_carriers_see_them() {
    for (share, garbles) in [("share = 1.0", true), ("share = 0.0", false)] {
        let mut net = Net::start(&adversary("relay", "garble_answer", 1, share));
        let cast = net.sim.cast();
        let garbler = cast.id(*cast.plan.hostile.keys().next().unwrap()).unwrap();
        let (cascade, hop) = net.roster.place_of(garbler).unwrap();
        let before = hop.previous().expect("the garbler is no entry").index();
        let deaf = net.sim.world.node_of(net.roster.cascades[usize::from(cascade)][before].id);
        net.run(1);
        // A relay soon drops one batch's answers if later batches come.
        let round = net.round();
        net.lose(move |_, to, message| match message {
            Message::Answers(_) => Some(to) == deaf,
            Message::Batch(batch) => batch.receipts[0].body.batch.round > round,
            _ => false,
        });
        net.run(12);
        assert_eq!(net.total("proofs") > 0, garbles);
    }
}

#[test]
fn a_whole_cascade_needs_no_carrying() {
    let mut net = Net::start("");
    net.run(12);
    assert_eq!(
        (net.total("carried"), net.total("cases_opened"), net.total("trails_fetched")),
        (0, 0, 0)
    );
}

#[test]
fn a_deaf_receiver_cannot_make_every_witness_pull_the_batch() {
    let mut net = Net::start("");
    let (batch, sender, deaf, pulls) =
        (net.batch(), net.relay(1), net.relay(2), Rc::new(Cell::new(0)));
    let (counter, witnesses) = (pulls.clone(), net.all(Role::Witness));
    net.lose(move |from, to, message| {
        let Message::Batch(sent) = message else { return false };
        let pulled =
            from == sender && witnesses.contains(&to) && sent.receipts[0].body.batch == batch;
        counter.set(counter.get() + usize::from(pulled));
        to == deaf
    });
    net.run_to_next_epoch();
    assert!((3..=4).contains(&pulls.get()), "{} pulls", pulls.get());
    assert_eq!(net.total("silences"), 0);
}

#[test]
fn answers_are_carried_only_if_they_are_the_ones_that_were_signed_for() {
    for altered in [false, true] {
        let mut net = Net::start("");
        let (batch, sender, witnesses) = (net.batch(), net.relay(2), net.all(Role::Witness));
        let (caught, carried) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(false)));
        let (catch, carry) = (caught.clone(), carried.clone());
        net.lose(move |from, to, message| {
            let Message::Answers(answers) = message else { return false };
            carry.set(carry.get() || witnesses.contains(&from));
            if witnesses.contains(&to) && answers.back.returns[0].body.batch == batch {
                catch.set(Some(answers.clone()));
            }
            from == sender
        });
        net.sever(vec![net.relay(1)], vec![sender]);
        net.run(4);
        let mut answers = caught.take().expect("a witness has asked for them");
        let mut bytes = answers.answers.to_vec();
        bytes[0] ^= u8::from(altered);
        answers.answers = bytes.into();
        net.tell_witnesses(net.id(2), &Message::Answers(answers));
        net.run(1);
        assert_eq!(carried.get(), !altered);
    }
}

#[test]
fn a_slice_that_no_relay_can_deliver_is_carried_to_its_mailbox() {
    let mut net = Net::start("");
    net.sever(net.relays(), net.all(Role::Mailbox));
    let (witnesses, stored) = (net.all(Role::Witness), Rc::new(Cell::new(0)));
    let (counter, mailboxes) = (stored.clone(), net.all(Role::Mailbox));
    net.lose(move |from, to, message| {
        let signed = matches!(message, Message::Delivery(..));
        counter.set(
            counter.get()
                + usize::from(signed && mailboxes.contains(&from) && witnesses.contains(&to)),
        );
        false
    });
    net.run_to_next_epoch();
    assert!(stored.get() >= 20, "{} deliveries", stored.get());
    assert_eq!((net.total("silences"), net.sanctioned().len()), (0, 0));
}

#[test]
fn mailboxes_that_answer_only_relays_and_too_late_cannot_frame_the_exit() {
    let mut net = Net::start("");
    let (mailboxes, relays, witnesses) =
        (net.all(Role::Mailbox), net.relays(), net.all(Role::Witness));
    net.sim.watch(move |passing| match codec::decode(passing.bytes) {
        Ok(Message::Delivery(..))
            if mailboxes.contains(&passing.from) && relays.contains(&passing.to) =>
        {
            Fate::Delay(3 * ROUND / 2)
        }
        Ok(Message::Delivery(..)) if witnesses.contains(&passing.to) => Fate::Lose,
        _ => Fate::Pass,
    });
    net.run(20);
    assert!(net.total("cases_opened") > 0);
    assert_eq!(net.total("silences"), 0);
}

#[test]
fn an_exit_that_keeps_a_failed_slice_from_the_witnesses_is_suspended() {
    let mut net = Net::start("");
    let exit = net.relay(4);
    let newsroom = |mailbox: u16| mailbox >= 9;
    net.lose(move |from, _, message| {
        from == exit && matches!(message, Message::Slice(slice) if newsroom(slice.mailbox.0))
    });
    net.run_to_next_epoch();
    assert_eq!(net.sanctioned(), [net.id(4)].into());
}
