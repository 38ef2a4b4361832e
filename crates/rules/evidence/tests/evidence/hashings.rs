//! Receipts don't say how their lists were hashed, and 0.4.0 signed them under the same label. So
//! a judge of either release may be handed true statements of the other, in a proof that mixes the two.

use lanternwire_crypto::Hashing;
use lanternwire_crypto::merkle::{Absence, Path};
use lanternwire_evidence::{BadClaim, accused, judge};
use lanternwire_protocol::packet::{
    Layer, LayerSecret, answer_digest_under, packet_digest_under, peel_revealed,
};
use lanternwire_protocol::*;

use crate::cascade::{CHEATS, Worked, work};
use crate::vectors::{stored, unhex};

const GARBLED: &str = "the answer was changed";

/// A batch's trail, with one sender's packet, its layers' secrets and its answer.
type Trip = (Trail, Vec<u8>, Vec<LayerSecret>, Vec<u8>);

fn trip(worked: &Worked) -> Trip {
    let (packet, secrets) = worked.sent[0].reveal();
    (worked.chain.trail().clone(), packet, secrets, worked.answer_for(0).to_vec())
}

fn recast<T: borsh::BorshDeserialize>(fields: impl borsh::BorshSerialize) -> T {
    borsh::from_slice(&codec::bare(&fields)).unwrap()
}

fn path(hashing: Hashing, leaves: &[Digest], first: usize, mut end: usize) -> Path {
    let (mut level, mut start, mut siblings) = (leaves.to_vec(), first, Vec::<Digest>::new());
    for height in 1..=leaves.len().next_power_of_two().ilog2() as u8 {
        siblings.extend((start % 2 == 1).then(|| level[start - 1]));
        siblings.extend(level.get(end).filter(|_| end % 2 == 1));
        let parent = |pair: &[Digest]| {
            let children = Vec::from_iter(pair.iter().flat_map(|one| one.0));
            hashing.one("lanternwire node", &[height], &children)
        };
        (level, start, end) = (level.chunks(2).map(parent).collect(), start / 2, end.div_ceil(2));
    }
    recast((first as u32, siblings))
}

/// One for each gap in the list.
fn absences(hashing: Hashing, leaves: &[Digest]) -> impl Iterator<Item = Absence> {
    (0..=leaves.len()).map(move |gap| {
        let path = path(hashing, leaves, gap.saturating_sub(1), leaves.len().min(gap + 1));
        recast((leaves[..gap].last(), leaves.get(gap), path))
    })
}

/// Every proof about the packet, against each hop that it reached, with each part under each hashing.
fn proofs((trail, mut packet, secrets, mut answer): Trip) -> Vec<Proof> {
    let mut proofs = Vec::new();
    for (link, (receipt, secret)) in trail.receipts.iter().zip(secrets).enumerate() {
        let place = |link: usize, packet: &[u8]| {
            let names = Hashing::ALL.map(|hashing| packet_digest_under(hashing, link, packet));
            trail.lists[link].iter().position(|leaf| names.contains(leaf))
        };
        let Some(from) = place(link, &packet) else { break };
        let peeled = peel_revealed(&Layer::of(&receipt.body), &secret, &packet).unwrap();
        let (back, output) = (HOPS - 1 - link, &trail.lists[link + 1]);
        let returned = &trail.back.returns[back];
        let inner = peeled.key.open(&answer, &returned.body.failed).unwrap_or_default();
        let opening = |hashing| Opening {
            receipt: receipt.clone(),
            packet: packet.clone(),
            path: path(hashing, &trail.lists[link], from, from + 1),
            secret: secret.clone(),
        };
        for [input, gaps] in choices() {
            let omission = |absence| Box::new(Omission { opening: opening(input), absence });
            proofs.extend(absences(gaps, output).map(omission).map(Proof::Omission));
        }
        let Some(to) = place(link + 1, &peeled.packet) else { break };
        let (taken, given) = (&trail.back.lists[back], &trail.back.lists[back + 1]);
        for [input, onward, answers_in, answers_out] in choices() {
            let names = Hashing::ALL.map(|hashing| answer_digest_under(hashing, &inner));
            proofs.extend([taken[to], names[0], names[1]].map(|name| {
                Proof::Garbling(Box::new(Garbling {
                    opening: opening(input),
                    output: path(onward, output, to, to + 1),
                    returned: returned.clone(),
                    answer_in: (name, path(answers_in, taken, to, to + 1)),
                    answer_out: (answer.clone(), path(answers_out, given, from, from + 1)),
                }))
            }));
        }
        (packet, answer) = (peeled.packet.to_vec(), inner);
    }
    proofs
}

fn choices<const PARTS: usize>() -> impl Iterator<Item = [Hashing; PARTS]> {
    (0..1 << PARTS).map(|bits: usize| std::array::from_fn(|at| Hashing::ALL[bits >> at & 1]))
}

/// The judge of 0.4.0 convicts of an omission or of garbling only if this holds.
fn opens_for_the_released_judge(proof: &Proof) -> bool {
    let Opening { receipt, packet, path, .. } = match proof {
        Proof::Omission(omission) => &omission.opening,
        Proof::Garbling(garbling) => &garbling.opening,
        Proof::ReceiptFork(_) | Proof::ReturnFork(_) => unreachable!("a fork needs no hashing"),
    };
    let leaf = Digest::of("lanternwire/1/packet", &[packet]);
    path.proves_under(Hashing::Sha256, &receipt.body.input, &[leaf])
}

/// Some proof against each hop must get as far as `last`, or they were too poor to show anything.
fn assert_convicts_nobody(trip: Trip, is_released: bool, last: &'static str) {
    let (network, proofs) = (trip.0.batch.network, proofs(trip));
    assert_eq!(proofs.iter().any(opens_for_the_released_judge), is_released);
    let mut cleared = [false; HOPS];
    for proof in proofs {
        let refusal = judge(network, &proof).expect_err("an honest relay was convicted");
        cleared[accused(&proof).2.index()] |= refusal == BadClaim::NotShown(last);
    }
    assert_eq!(cleared, [true; HOPS]);
}

/// A list of one has the same root under both hashings.
#[test]
fn no_mix_of_hashings_convicts_an_honest_relay_before_this_judge_or_the_released_one() {
    for senders in [1, 2, 3, 5] {
        assert_convicts_nobody(trip(&work(senders as u64, senders, None)), false, GARBLED);
    }
}

/// Real relays of both releases carried these. Some senders bound their secrets to the digests of the
/// other release, which every output lacks.
#[test]
fn nor_does_one_in_a_network_that_is_being_upgraded() {
    let cases = stored("trips");
    assert_eq!(cases.as_array().map(Vec::len), Some(5));
    for case in cases.as_array().unwrap() {
        let is_crossed = case["secrets"] != case["relays"];
        let last = if is_crossed { "the secret is bound to the packet" } else { GARBLED };
        assert_convicts_nobody(unhex(&case["trip"]), case["relays"] == "0.4.0", last);
    }
}

#[test]
fn the_same_proofs_convict_a_cheat_and_only_the_cheat() {
    for (hop, cheat) in Hop::all().flat_map(|hop| CHEATS.map(|cheat| (hop, cheat))) {
        let worked = work(1, 3, Some((hop, cheat)));
        let judged = |proof: &Proof| Some(judge(worked.roster.network, proof).ok()?.hop());
        let mut convicted = Vec::from_iter(proofs(trip(&worked)).iter().filter_map(judged));
        convicted.dedup();
        assert_eq!(convicted, [hop], "{cheat:?}");
    }
}
