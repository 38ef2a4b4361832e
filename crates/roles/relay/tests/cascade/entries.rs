//! What an entry makes of a round's packets. The gateway's tests have the rest.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_protocol::wire::{Message, Request, Response};
use lanternwire_protocol::{BatchId, Change, MailboxId, Params, Signed, Withdrawal, Withdrawn};
use lanternwire_rig::{Call, Caller, junk_packet, upload_of};
use lanternwire_world::Fate;

use crate::rig::{ROUND, Rig, params};

#[test]
fn a_packet_for_a_closed_newsroom_holds_up_no_batch_and_costs_nobody_anything() {
    let mut rig = Rig::with(1, Params { keep_rounds: 30, list_rounds: 30, ..params() }, 5, 1);
    rig.world.with(rig.phones, |phones, _| phones.set_awake(|_, _| false));
    let (caller, site) = (Caller::add(&mut rig.world), rig.roster.seats[0].body.witness_site());
    rig.run_into_round(ROUND / 4);
    let (root, closed) = (rig.roster.newsrooms[0].root, MailboxId(4));
    let withdrawal = Withdrawal { network: rig.network.id(), of: Withdrawn::Newsroom(root) };
    let signed = vec![Signed::new(withdrawal, &rig.identities[&root])];
    let request = Request::Change(Box::new(Change::Withdrawal { signed, invitations: Vec::new() }));
    Call::new(&mut rig.world, caller, site.clone(), &request);
    rig.run_until(100, |rig| !rig.document().directory().is_in_service(closed));
    rig.roster = rig.document().verify(&rig.network).unwrap();
    rig.run(10);
    rig.run_into_round(ROUND / 4);

    let round = rig.round();
    let [_, other] = [closed, MailboxId(0)].map(|mailbox| {
        let sent = junk_packet(&rig.roster, mailbox, round, rig.world.rng());
        Call::new(&mut rig.world, caller, site.clone(), &Request::Submit(upload_of(&sent)))
    });
    rig.run(1);
    assert!(other.told(&rig.world).iter().any(|one| matches!(one, Response::Answered(..))));
    assert_eq!(rig.status(4)["failed_slices"], 1);
    rig.assert_promises();
    let next = rig.next_draw();
    assert_eq!((next.directory().cascades.len(), next.record.cuts.len()), (1, 0));
}

#[test]
fn a_new_exit_holds_up_no_batch_for_a_witness_that_has_fallen_silent() {
    let mut rig = Rig::with(1, params(), 5, 40);
    rig.next_draw();
    rig.world.kill(rig.witnesses[3]);
    rig.world.kill(rig.authorities[3]);
    let starts = rig.next_draw().directory().starts;
    rig.tally.longest_wait = Default::default();
    rig.run_until(40, |rig| rig.round() >= starts + 6);
    assert!(rig.tally.longest_wait < ROUND * 3 / 2, "{:?}", rig.tally.longest_wait);
}

#[test]
fn a_busy_round_is_divided_into_batches_that_each_hold_the_least_or_more() {
    for (least, parts) in [(400, 1), (130, 2), (80, 3), (30, 6)] {
        let mut rig = Rig::with(1, Params { slot_rounds: 1, ..params() }, 5, 300);
        rig.world.with(rig.at(0), |relay, _| relay.set_part_packets(least));
        rig.run(if parts > 3 { 10 } else { 3 });
        let batches = Rc::new(RefCell::new(BTreeSet::<(BatchId, u32)>::new()));
        let seen = batches.clone();
        rig.meddle(move |_, message| {
            if let Message::Slice(slice) = message {
                seen.borrow_mut()
                    .insert((slice.receipt.body.batch, slice.receipt.body.input.count));
            }
            Fate::Pass
        });
        rig.run_for(ROUND * 4);
        assert_eq!(batches.borrow().len(), 4 * parts);
        assert!(batches.borrow().iter().all(|(_, count)| *count as usize >= least.min(300)));
        rig.assert_spotless();
    }
}
