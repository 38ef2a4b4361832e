//! Acceptances and verdicts say what happened, and no more.

use lanternwire_evidence::{Blame, Outcome, check_acceptance, check_verdict, trace, voids};
use lanternwire_protocol::*;

use crate::cascade::{Cheat, DOWN, Worked, work};

fn outcome(worked: &Worked, verdict: &Verdict) -> Option<Outcome> {
    check_verdict(&worked.coalition.network, &worked.roster, verdict).ok()
}

#[test]
fn a_phones_receipt_proves_its_own_packet_and_no_other() {
    let worked = work(1, 21, None);
    for (owner, acceptance) in (0..21).map(|owner| (owner, worked.acceptance(owner))) {
        for (sender, sent) in worked.sent.iter().enumerate() {
            let proved = check_acceptance(&worked.roster, sent.digest(0), &acceptance).is_ok();
            assert_eq!(proved, sender == owner);
        }
    }
}

#[test]
fn a_trace_ends_in_a_delivery_a_lie_or_a_failed_slice() {
    let worked = work(2, 9, Some((Hop::new(2).unwrap(), Cheat::Drop)));
    let traced = |n: usize| outcome(&worked, &trace(&worked.chain, &worked.sent[n]).unwrap());
    let (batch, exit) = (*worked.chain.batch(), worked.relay(Hop::EXIT).id());
    assert!(matches!(traced(0), Some(Outcome::Lie(lie)) if lie.hop().index() == 2));
    let packet = worked.sent[5].digest(0);
    assert_eq!(traced(5), Some(Outcome::Delivered { batch, packet, mailbox: MailboxId(1) }));
    let blame = Blame::Slice { exit, mailbox: DOWN };
    assert_eq!(traced(3), Some(Outcome::Stalled { batch, blame }));
}

#[test]
fn a_notice_names_only_a_link_that_its_signer_is_on_and_the_batch_reached() {
    let worked = work(3, 2, None);
    let (batch, hop) = (*worked.chain.batch(), Hop::new(3).unwrap());
    let verdict = |signer: Hop, receipts: usize| {
        let notice =
            Signed::new(Notice { batch, hop, missing: Owed::Receipt }, worked.relay(signer));
        let receipts = worked.chain.receipts()[..receipts].to_vec();
        outcome(&worked, &Verdict::Stalled { receipts, stall: Box::new(Stall::Notice(notice)) })
    };
    let blame = Blame::Link(worked.relay(hop).id(), worked.relay(Hop::EXIT).id());
    assert_eq!(verdict(hop, 4), Some(Outcome::Stalled { batch, blame }));
    assert_eq!(verdict(Hop::ENTRY, 4), None);
    assert_eq!(verdict(hop, 2), None);
}

#[test]
fn silence_needs_more_witnesses_than_there_are_liars() {
    let worked = work(4, 2, None);
    let silence = Silence { batch: *worked.chain.batch(), hop: Hop::ENTRY, owed: Owed::Batch };
    let witness = |seat: usize| &worked.coalition.authorities[seat].witness;
    let believed = |signers: &[&Identity]| {
        let reports = signers.iter().map(|one| Signed::new(silence.clone(), one)).collect();
        outcome(&worked, &worked.chain.stalled(Stall::Silence(reports))).is_some()
    };
    assert!(believed(&[witness(0), witness(1)]));
    assert!(!believed(&[witness(0)]));
    assert!(!believed(&[witness(0), witness(0)]));
    assert!(!believed(&[witness(0), worked.relay(Hop::EXIT)]));
}

#[test]
fn a_seat_with_new_keys_speaks_for_an_earlier_batch_once_and_only_on_its_roots_word() {
    let worked = work(4, 2, None);
    let (keys, batch) = (&worked.coalition.authorities, *worked.chain.batch());
    let (old, new) = (|seat: usize| &keys[seat].witness, &Identity::from_seed([7; 32]));
    let heir = |serial, root| {
        let seat = Seat { serial, witness: new.id(), ..worked.roster.seats[0].body.clone() };
        Signed::new(seat, root)
    };
    let believed = |signers: [&Identity; 2], heirs: &[Signed<Seat>]| {
        let reports = signers.map(|one| Signed::new(Unaccounted { batch }, one)).into();
        outcome(&worked, &worked.chain.stalled(Stall::Inherited(reports, heirs.into()))).is_some()
    };
    let root = &keys[0].root;
    assert!(believed([new, old(1)], &[heir(1, root)]));
    assert!(!believed([new, old(0)], &[heir(1, root)]), "one seat speaks twice");
    assert!(!believed([new, old(1)], &[]));
    assert!(!believed([new, old(1)], &[heir(0, root)]), "the seat is no later");
    assert!(!believed([new, old(1)], &[heir(1, old(0))]), "no root signed it");
    assert!(!believed([new, old(1)], &[Signed { signer: root.id(), ..heir(1, new) }]));
}

#[test]
fn silence_is_voided_by_the_answer_that_was_owed() {
    let worked = work(5, 2, None);
    let voided_by = |owed| {
        let silence = Silence { batch: *worked.chain.batch(), hop: Hop::new(2).unwrap(), owed };
        let voiding =
            worked.chain.receipts().iter().filter(|receipt| {
                voids(&Evidence::Receipt(Box::new((*receipt).clone())), &silence)
            });
        voiding.map(|receipt| receipt.body.hop.index()).collect::<Vec<_>>()
    };
    assert_eq!(voided_by(Owed::Batch), [3]);
    assert_eq!(voided_by(Owed::Receipt), [2]);
    assert!(voided_by(Owed::Return).is_empty());
}
