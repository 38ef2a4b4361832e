//! A hop takes a batch, receipts or answers only with the lists that would convict their signers.

use lanternwire_evidence::{BadTrail, Chain, List};
use lanternwire_protocol::*;

use crate::cascade::{Worked, work};

fn hop(index: usize) -> Hop {
    Hop::new(index).unwrap()
}

/// The batch that the third hop is sent.
fn batch(worked: &Worked) -> Batch {
    worked.chain.batch_from(hop(1), worked.packets[2].concat().into())
}

#[test]
fn a_middle_hop_ends_with_the_whole_trail_but_for_the_returns_above_it() {
    for senders in [0, 1, 7] {
        let worked = work(1, senders, None);
        let mut chain = Chain::take_batch(&worked.roster, &batch(&worked)).unwrap();
        let answers = worked.chain.answers_from(hop(3), worked.answers[3].concat().into());
        assert!(matches!(chain.take_answers(&answers), Err(BadTrail::Gap)));
        assert_eq!(chain.take_progress(worked.chain.progress_from(hop(1))).unwrap(), 3);
        assert_eq!(chain.take_answers(&answers).unwrap(), hop(3));
        assert_eq!(chain.trail().lists, worked.chain.trail().lists);
        assert_eq!((chain.answers(3), chain.answers(2)), (worked.chain.answers(3), None));
        chain.merge(Chain::check(&worked.roster, worked.chain.trail().clone()).unwrap()).unwrap();
        assert_eq!(chain.trail(), worked.chain.trail());
    }
}

#[test]
fn a_batch_is_refused_without_its_lists_or_with_other_packets() {
    let worked = work(2, 5, None);
    let changes: [fn(&mut Batch); 6] = [
        |batch| batch.lists.clear(),
        |batch| batch.lists[0].swap(0, 1),
        |batch| batch.lists[1].truncate(4),
        |batch| batch.packets.truncate(batch.packets.len() - 1),
        |batch| batch.packets.truncate(batch.packets.len() / 5 * 4),
        |batch| batch.receipts.swap(0, 1),
    ];
    for change in changes {
        let mut batch = batch(&worked);
        change(&mut batch);
        assert!(Chain::take_batch(&worked.roster, &batch).is_err());
    }
}

#[test]
fn a_receipt_under_another_key_or_mailbox_count_is_refused() {
    let worked = work(3, 5, None);
    let changes: [fn(&mut Receipt); 2] = [|one| one.mix_key.0[0] ^= 1, |one| one.mailboxes -= 1];
    for change in changes {
        let mut batch = batch(&worked);
        batch.receipts[1] = worked.resigned(hop(1), change);
        assert!(matches!(Chain::take_batch(&worked.roster, &batch), Err(BadTrail::Unlinked(_))));
    }
}

#[test]
fn a_signed_list_out_of_order_is_refused() {
    let worked = work(4, 5, None);
    let mut chain = Chain::take_batch(&worked.roster, &batch(&worked)).unwrap();
    let unsorted = List::new(worked.chain.packets(3).unwrap().iter().rev().copied().collect());
    let receipt = worked.resigned(hop(2), |one| one.output = unsorted.commitment());
    assert!(matches!(chain.push_receipt(receipt, unsorted), Err(BadTrail::List(3))));
}

#[test]
fn a_second_receipt_is_a_fork_or_a_doubling_by_its_boot_id() {
    let worked = work(5, 5, None);
    let conflict = |change: fn(&mut Receipt)| match worked
        .chain
        .compare_receipt(&worked.resigned(hop(2), change))
    {
        Err(BadTrail::Conflict(evidence)) => Some(*evidence),
        _ => None,
    };
    assert!(conflict(|_| ()).is_none());
    assert!(matches!(conflict(|one| one.input.count = 0), Some(Evidence::Proof(_))));
    assert!(matches!(conflict(|one| one.boot.0[0] = 9), Some(Evidence::Doubled(_))));
}

#[test]
fn an_exit_cannot_hide_a_failed_slice_or_a_delivery() {
    let worked = work(6, 8, None);
    let changes: [fn(&mut WayBack); 3] = [
        |back| back.returns[0].body.failed.clear(),
        |back| back.returns[0].body.failed.insert(0, MailboxId(0)),
        |back| {
            back.deliveries.remove(0);
            back.returns[0].body.failed.insert(0, MailboxId(0));
            back.returns[0].body.onward = Delivery::digest_all(&back.deliveries);
        },
    ];
    for change in changes {
        let mut answers = worked.chain.answers_from(Hop::EXIT, worked.answers[4].concat().into());
        change(&mut answers.back);
        let exit = &mut answers.back.returns[0];
        *exit = Signed::new(exit.body.clone(), worked.relay(Hop::EXIT));
        let trail = Trail { back: WayBack::default(), ..worked.chain.trail().clone() };
        let mut chain = Chain::check(&worked.roster, trail).unwrap();
        assert!(matches!(chain.take_answers(&answers), Err(BadTrail::Slices)));
        assert!(chain.returned(Hop::EXIT).is_none());
    }
}

#[test]
fn an_oversized_list_is_refused_before_it_is_hashed() {
    let worked = work(1, 5, None);
    let mut trail = worked.chain.trail().clone();
    trail.lists[2] = vec![Digest::default(); worked.roster.params.max_packets(HOPS) + 1];
    assert!(matches!(Chain::check(&worked.roster, trail), Err(BadTrail::TooLarge(2))));
}

#[test]
fn a_return_that_fails_more_mailboxes_than_there_can_be_does_not_decode() {
    let mut returned = work(1, 5, None).chain.returned(Hop::EXIT).unwrap().clone();
    for (count, decodes) in [(MAX_MAILBOXES, true), (MAX_MAILBOXES + 1, false)] {
        returned.body.failed = vec![MailboxId(0); count];
        assert_eq!(codec::decode::<Signed<Return>>(&codec::encode(&returned)).is_ok(), decodes);
    }
}
