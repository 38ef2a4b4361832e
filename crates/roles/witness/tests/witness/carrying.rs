//! What witnesses do about a broken link or a failed slice.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_evidence::Outcome;
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::{Message, Request};
use lanternwire_trial::Role;
use lanternwire_world::Fate;

use crate::network::{Net, ROUND};

/// Breaks the path after this hop, and lets no mate get a batch round it.
fn break_link(net: &mut Net, sender: usize) {
    let ends = [sender, sender + 1].map(|hop| net.relay(hop));
    net.lose(move |from, to, message| {
        let is_batch = to == ends[1] && matches!(message, Message::Batch(_));
        ends.contains(&from) && ends.contains(&to) || is_batch
    });
}

#[test]
fn a_batch_on_any_broken_link_gets_its_verdict_and_neither_end_is_sanctioned() {
    for sender in 0..4 {
        let mut net = Net::start("");
        let batch = net.batch();
        break_link(&mut net, sender);
        net.run(6 + sender as u32);
        let outcome = net.outcome(&Request::Verdict(batch), 1);
        assert!(matches!(outcome, Some(Outcome::Stalled { .. })), "{sender}: {outcome:?}");
        net.run_to_next_epoch();
        assert_eq!((net.total("silences"), net.sanctioned().len()), (0, 0), "{sender}");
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

/// Each witness asks when its loop is overdue, two rounds later, and twice after the limit.
#[test]
fn a_stalled_batch_costs_its_relays_a_few_questions_and_no_copy() {
    let mut net = Net::start("");
    let (batch, deaf, witnesses) = (net.batch(), net.relay(2), net.all(Role::Witness));
    let counts = Rc::new(Cell::new((0, 0)));
    let counter = counts.clone();
    net.lose(move |_, to, message| {
        let is_batch =
            matches!(message, Message::Batch(one) if one.receipts[0].body.batch == batch);
        let (questions, copies) = counter.get();
        counter.set((
            questions + usize::from(*message == Message::WantStatements(batch)),
            copies + usize::from(is_batch && witnesses.contains(&to)),
        ));
        is_batch && to == deaf
    });
    net.run(30);
    let (questions, copies) = counts.get();
    assert!((1..=9 * 5 * 4).contains(&questions) && copies == 0, "{questions}, {copies}");
}

#[test]
fn a_cascade_is_listed_as_closed_for_as_long_as_a_link_is_broken() {
    let mut net = Net::start("");
    break_link(&mut net, 1);
    let mut listed = Vec::new();
    for round in 0..6 {
        if round == 2 {
            net.mend();
        }
        net.run(1);
        listed.push(net.total("listed_cascades"));
    }
    assert!(matches!(listed[..], [0, 9, _, 0, 0, 0]), "{listed:?}");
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

#[test]
fn a_mailbox_whose_replicas_ping_and_get_no_slice_is_unreached_until_they_do() {
    let mut net = Net::start("");
    let mailbox = net.sim.cast().mailbox(0);
    net.lose(move |_, _, message| matches!(message, Message::Slice(one) if one.mailbox == mailbox));
    net.run(20);
    assert_eq!(net.total("unreached_mailboxes"), 9);
    net.mend();
    net.run(12);
    assert_eq!(net.total("unreached_mailboxes"), 0);
}
