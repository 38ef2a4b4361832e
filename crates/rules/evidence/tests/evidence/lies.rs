//! Each lie convicts its teller, and nothing convicts an honest relay.

use lanternwire_crypto::merkle::Tree;
use lanternwire_evidence::{BadClaim, Chain, Examined, Lie, Trees, examine, examine_with, judge};
use lanternwire_protocol::*;

use crate::cascade::{CHEATS, Cheat, Worked, work};

#[test]
fn one_complaint_convicts_the_cheater_at_every_position() {
    for hop in Hop::all() {
        for cheat in CHEATS {
            let worked = work(1, 9, Some((hop, cheat)));
            let conviction = judge(worked.roster.network, &worked.proof()).unwrap();
            let omits = matches!(cheat, Cheat::Drop | Cheat::Alter);
            let lie = if omits { Lie::Omission } else { Lie::Garbling };
            assert_eq!((conviction.relay(), conviction.lie()), (worked.relay(hop).id(), lie));
            assert!(worked.sent[1].open(worked.answer_for(1), worked.chain.failed()).is_ok());
        }
    }
}

#[test]
fn a_complaints_own_lists_decide_it_as_the_whole_trail_does_and_none_can_be_forged() {
    for cheat in Hop::all().flat_map(|hop| CHEATS.map(|cheat| (hop, cheat))) {
        let worked = work(1, 5, Some(cheat));
        let Worked { chain, roster, .. } = &worked;
        for (hop, answer) in
            Hop::all().flat_map(|hop| [(hop, worked.answer_for(0)), (hop, &[][..])])
        {
            let complaint = worked.sent[0].complaint(hop, answer, chain.failed());
            let check = |trail| Chain::check_excerpt(roster, trail, complaint.lists());
            let excerpt = check(chain.trail().clone().only(complaint.lists())).unwrap();
            let [found, due] = [&excerpt, chain].map(|it| format!("{:?}", examine(it, &complaint)));
            assert_eq!(found, due);
            let forgeries = Vec::from_iter((0..2 * (HOPS + 1)).filter_map(|list| {
                let mut trail = excerpt.trail().clone();
                trail.lists.iter_mut().chain(&mut trail.back.lists).nth(list)?.last_mut()?.0[31] ^=
                    1;
                Some(check(trail))
            }));
            assert!((2..=6).contains(&forgeries.len()) && forgeries.iter().all(Result::is_err));
        }
    }
}

#[test]
fn a_proof_counts_in_its_own_network_only() {
    let proof = work(1, 3, Some((Hop::EXIT, Cheat::Drop))).proof();
    assert_eq!(judge(Digest::default(), &proof), Err(BadClaim::Network));
}

#[test]
fn complaints_about_an_honest_cascade_find_no_fault() {
    let worked = work(2, 8, None);
    for (sender, sent) in worked.sent.iter().enumerate() {
        for hop in Hop::all() {
            let examined = examine(
                &worked.chain,
                &sent.complaint(hop, worked.answer_for(sender), worked.chain.failed()),
            );
            assert!(matches!(examined, Examined::Reply(Finding::NoFault)), "{examined:?}");
        }
    }
}

#[test]
fn a_complaint_past_the_loss_is_sent_back_a_link() {
    let worked = work(3, 5, Some((Hop::ENTRY, Cheat::Drop)));
    let hop = Hop::new(2).unwrap();
    let examined = examine(&worked.chain, &worked.sent[0].complaint(hop, &[], &[]));
    let Examined::Reply(Finding::NeverArrived { receipt, absence }) = examined else {
        panic!("{examined:?}");
    };
    assert!(absence.proves(&receipt.body.input, &worked.sent[0].digest(2)));
}

#[test]
fn complaints_about_one_link_share_one_tree_and_get_the_findings_that_they_would_alone() {
    let (worked, other, mut trees) = (work(3, 5, None), work(3, 9, None), Trees::default());
    for sent in &other.sent[5..] {
        let complaint = sent.complaint(Hop::ENTRY, &[], &[]);
        let examined = examine_with(&worked.chain, &complaint, &mut trees);
        assert!(matches!(examined, Examined::Reply(Finding::NeverArrived { .. })), "{examined:?}");
        assert_eq!(format!("{examined:?}"), format!("{:?}", examine(&worked.chain, &complaint)));
        assert_eq!(trees.bytes(), 2 * size_of_val(worked.chain.packets(0).unwrap()));
    }
}

#[test]
fn a_sender_who_forges_an_answer_convicts_nobody() {
    let worked = work(4, 5, None);
    let mut complaint =
        worked.sent[0].complaint(Hop::EXIT, worked.answer_for(0), worked.chain.failed());
    complaint.answer[3] ^= 1;
    let examined = examine(&worked.chain, &complaint);
    assert!(matches!(examined, Examined::Reply(Finding::OtherAnswer(_))), "{examined:?}");
}

/// Every proof that a sender who knows the whole shuffle can assemble from true statements.
fn framings(worked: &Worked, hop: Hop) -> Vec<Proof> {
    let (link, sent, chain) = (hop.index(), &worked.sent[0], &worked.chain);
    let [input, output] = [link, link + 1].map(|l| Tree::new(chain.packets(l).unwrap().to_vec()));
    let [sealed, taken] = [link, link + 1].map(|l| Tree::new(chain.answers(l).unwrap().to_vec()));
    let count = input.leaves().len();
    let mut proofs = Vec::new();
    for places in (0..count.pow(4)).map(|n| [0, 1, 2, 3].map(|digit| n / count.pow(digit) % count))
    {
        let [a, b, c, d] = places;
        let opening = Opening {
            receipt: chain.receipts()[link].clone(),
            packet: sent.packet(link),
            path: input.path(a..a + 1),
            secret: sent.secret(hop),
        };
        let absence = output.absence(&Digest([(b * 120) as u8; 32])).unwrap();
        proofs.push(Proof::Omission(Box::new(Omission { opening: opening.clone(), absence })));
        proofs.push(Proof::Garbling(Box::new(Garbling {
            opening,
            output: output.path(b..b + 1),
            returned: chain.returned(hop).unwrap().clone(),
            answer_in: (taken.leaves()[c], taken.path(c..c + 1)),
            answer_out: (worked.answers[link][d].clone(), sealed.path(d..d + 1)),
        })));
    }
    proofs
}

#[test]
fn true_statements_in_any_arrangement_convict_only_a_cheater() {
    for hop in Hop::all() {
        for cheat in [None, Some((hop, Cheat::GarbleInside))] {
            let worked = work(5, 3, cheat);
            let proofs = framings(&worked, hop);
            let valid = proofs.iter().filter(|one| judge(worked.roster.network, one).is_ok());
            assert_eq!(valid.count(), usize::from(cheat.is_some()));
        }
    }
}

#[test]
fn two_receipts_are_a_fork_under_one_boot_id_and_no_other() {
    let worked = work(6, 3, None);
    let hop = Hop::new(3).unwrap();
    let judged = |change: fn(&mut Receipt)| {
        let both = [worked.resigned(hop, |_| ()), worked.resigned(hop, change)];
        judge(worked.roster.network, &Proof::ReceiptFork(Box::new(both))).map(|one| one.lie())
    };
    assert_eq!(judged(|receipt| receipt.output.count += 1), Ok(Lie::Fork));
    assert!(judged(|_| ()).is_err());
    assert!(judged(|receipt| receipt.boot = BootId([2; 16])).is_err());
    assert!(judged(|receipt| receipt.batch.round.0 += 1).is_err());
    assert!(judged(|receipt| receipt.batch.epoch.0 += 1).is_err());
}

#[test]
fn a_neighbour_cannot_supply_half_of_a_fork() {
    let worked = work(7, 3, None);
    let honest = worked.chain.receipts()[1].clone();
    let changed = Receipt { mailboxes: 9, ..honest.body.clone() };
    let mut forged = Signed::new(changed, worked.relay(Hop::ENTRY));
    for signer in [forged.signer, honest.signer] {
        forged.signer = signer;
        for both in [[honest.clone(), forged.clone()], [forged.clone(), honest.clone()]] {
            assert!(judge(worked.roster.network, &Proof::ReceiptFork(Box::new(both))).is_err());
        }
    }
}

#[test]
fn two_returns_for_one_receipt_are_a_fork_under_any_boot_ids() {
    let worked = work(8, 4, None);
    let proof = worked.second_return(worked.chain.receipts()[0].digest());
    let conviction = judge(worked.roster.network, &proof).unwrap();
    assert_eq!((conviction.relay(), conviction.lie()), (worked.relay(Hop::ENTRY).id(), Lie::Fork));
    let Proof::ReturnFork(both) = proof else { unreachable!() };
    assert!(worked.chain.compare_return(&both[1]).is_err());
}

#[test]
fn a_relay_restored_from_an_old_disk_may_return_its_second_receipt() {
    let worked = work(8, 4, None);
    let second = worked.resigned(Hop::ENTRY, |one| one.boot = BootId::new([2; 16]));
    let proof = worked.second_return(second.digest());
    assert_eq!(judge(worked.roster.network, &proof), Err(BadClaim::Unrelated));
    let Proof::ReturnFork(both) = proof else { unreachable!() };
    assert!(worked.chain.compare_return(&both[1]).is_ok());
}

/// Each list lacks every digest of the other hashing, and a list of one has the same root under both.
#[test]
fn a_relay_of_either_hashing_keeps_its_trail_and_is_convicted_only_of_a_true_omission() {
    use lanternwire_crypto::Hashing;
    use lanternwire_crypto::merkle::{Commitment, Tree};
    let worked = work(3, 5, None);
    let (sent, network) = (&worked.sent[0], worked.chain.batch().network);
    let resigned = |hashing, lists: &[Vec<Digest>; 2]| {
        worked.resigned(Hop::ENTRY, |one| {
            [one.input, one.output] = lists.each_ref().map(|it| Commitment::under(hashing, it));
            one.boot = BootId([1; 16]);
        })
    };
    for hashing in Hashing::ALL {
        let list = |link| vec![packet::packet_digest_under(hashing, link, &sent.packet(link))];
        for (output, is_lie) in [(list(1), false), (vec![Digest([7; 32])], true)] {
            let (receipt, tree) =
                (resigned(hashing, &[list(0), output.clone()]), Tree::new(output));
            let (packet, secret) = (sent.packet(0), sent.secret(Hop::ENTRY));
            let opening = Opening { receipt, packet, path: tree.path(0..1), secret };
            let convicts = |side| {
                let absence = tree.absence(&Digest([side; 32])).unwrap();
                let omission = Omission { opening: opening.clone(), absence };
                judge(network, &Proof::Omission(Box::new(omission))).is_ok()
            };
            assert_eq!(convicts(0) || convicts(255), is_lie, "{hashing:?}");
        }
        let lists = [0, 1].map(|link| worked.chain.packets(link).unwrap().to_vec());
        let (batch, receipts) = (*worked.chain.batch(), vec![resigned(hashing, &lists)]);
        let trail = Trail { batch, receipts, lists: lists.into(), ..Trail::default() };
        lanternwire_evidence::Chain::check(&worked.roster, trail).unwrap();
    }
}
