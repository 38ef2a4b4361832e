use std::collections::BTreeMap;

use blstrs::{G1Projective, Scalar};
use ff::Field;
use group::Group;
use lanternwire_protocol::{Epoch, SignedGenesis};

use super::*;
use crate::{Beacon, Coalition, Spec};

fn founders() -> (Ceremony, Vec<Identity>, Vec<Signed<Deal>>) {
    let spec = Spec::named(Params::default(), 9, 0, 0);
    let made = Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap();
    let roots: Vec<_> = made.authorities.iter().map(|keys| keys.root.clone()).collect();
    let seats = made.network.genesis().seats.iter().zip(&roots);
    let cards = seats.map(|(seat, root)| Card::sign(seat.body.clone(), root)).collect();
    let charter = FoundingCharter {
        protocol: Version::NEWEST,
        name: "Test".into(),
        start_ms: 0,
        params: Params::default(),
    };
    let ceremony = Ceremony::new(charter, cards).unwrap();
    let deals = roots.iter().map(|root| ceremony.deal(root).unwrap()).collect();
    (ceremony, roots, deals)
}

#[test]
fn any_quorum_of_dealt_shares_makes_the_same_seed_and_fewer_make_none() {
    let (ceremony, roots, deals) = founders();
    let ends: Vec<_> = roots.iter().map(|root| ceremony.conclude(&deals, root).unwrap()).collect();
    let signatures = roots.iter().zip(&ends).map(|(root, end)| root.sign(&end.0.digest()));
    let signed = SignedGenesis { genesis: ends[0].0.clone(), signatures: signatures.collect() };
    let beacon = Beacon::founding(&signed.verify().unwrap()).unwrap();
    let parts = |seats: std::ops::Range<usize>, epoch| -> BTreeMap<_, _> {
        ends[seats].iter().map(|(_, share)| (share.seat, beacon.sign(share, epoch))).collect()
    };
    let seed = beacon.combine(Epoch(1), &mut parts(0..6, Epoch(1))).unwrap();
    assert_eq!(beacon.combine(Epoch(1), &mut parts(3..9, Epoch(1))), Some(seed));
    assert_eq!(beacon.combine(Epoch(1), &mut parts(0..5, Epoch(1))), None);
    assert!(!beacon.verify(Epoch(2), &seed));

    let mut with_liars = parts(2..8, Epoch(1));
    with_liars.extend(parts(0..2, Epoch(2)));
    assert_eq!(beacon.combine(Epoch(1), &mut with_liars), Some(seed));
}

#[test]
fn two_founders_can_not_share_an_address() {
    let (Ceremony { charter, mut cards }, roots, _) = founders();
    let authority_address = cards[0].body.seat.body.authority_address.clone();
    cards[4] = Card::sign(Seat { authority_address, ..cards[4].body.seat.body.clone() }, &roots[4]);
    let refused = Ceremony::new(charter, cards).err();
    assert!(matches!(refused, Some(BadCeremony::Address(name)) if name == "Authority 4"));
}

#[test]
fn a_bad_dealer_and_a_differing_parameter_are_named() {
    let (ceremony, roots, deals) = founders();
    let failure = |alter: &dyn Fn(&mut Deal)| {
        let mut deals = deals.clone();
        alter(&mut deals[4].body);
        deals[4] = Signed::new(deals[4].body.clone(), &roots[4]);
        ceremony.conclude(&deals, &roots[0]).unwrap_err().to_string()
    };
    let stolen = failure(&|deal| deal.commitment.clone_from(&deals[1].body.commitment));
    assert!(stolen.starts_with("\"Authority 4\" dealt a share that doesn't match"));
    let slower = failure(&|deal| deal.charter.params.round_ms = 8000);
    assert!(slower.contains("round_ms (8000 there, 4000 here) differs"), "{slower}");
}

#[test]
fn a_founder_can_not_seat_a_key_of_small_order() {
    let (Ceremony { charter, mut cards }, roots, _) = founders();
    let seat = Seat { witness: NodeId([0; 32]), ..cards[4].body.seat.body.clone() };
    cards[4] = Card::sign(seat, &roots[4]);
    let refused = Ceremony::new(charter, cards).err();
    assert!(matches!(refused, Some(BadCeremony::Unsound(name)) if name == "Authority 4"));
}

/// The last dealer waits for the others, and picks the constant term that makes the sum a key of
/// its own. It can't work out a true share for anybody. But its polynomial can be made to vanish at
/// five seats, and the other three are its friends'.
#[test]
fn four_founders_can_not_own_the_seeds_key() {
    let (ceremony, roots, mut deals) = founders();
    let constant =
        |bytes: &[u8]| G1Projective::from_compressed(bytes.first_chunk().unwrap()).unwrap();
    let sum = |deals: &[Signed<Deal>]| -> G1Projective {
        deals.iter().map(|deal| constant(&deal.body.commitment)).sum()
    };
    let (own, rng) =
        (Polynomial::random(6, &mut Rng::seed_from_u64(2)), &mut Rng::seed_from_u64(3));
    let own_key = constant(&own.commitment().to_bytes());
    let mut terms = vec![G1Projective::identity(); 6];
    terms[0] = own_key - sum(&deals[..8]);
    for root in 1..=5 {
        // Multiplies by 1 - x / root.
        let factor = Scalar::from(root).invert().unwrap();
        for power in (1..6).rev() {
            terms[power] = terms[power] - terms[power - 1] * factor;
        }
    }
    let (cheat, true_proof) = (&roots[8], deals[8].body.proof);
    let zero = |card: &Signed<Card>| {
        hpke::seal(&card.body.sealing_key, &ceremony.sealing_info(cheat.id()), &[0; 32], rng)
    };
    let rogue = Deal {
        commitment: terms.iter().flat_map(G1Projective::to_compressed).collect(),
        shares: ceremony.cards.iter().map(zero).collect(),
        ..deals[8].body.clone()
    };

    for proof in [true_proof, deals[0].body.proof, own.prove(&ceremony.proof_context(cheat.id()))] {
        deals[8] = Signed::new(Deal { proof, ..rogue.clone() }, cheat);
        assert_eq!(sum(&deals), own_key);
        for (seat, honest) in (0..5).zip(&roots) {
            assert!(ceremony.open(&deals[8], seat, honest).is_some(), "its share checks");
            let refused = ceremony.conclude(&deals, honest).err();
            assert!(matches!(refused, Some(BadCeremony::Unproved(name)) if name == "Authority 8"));
        }
    }
}

#[test]
fn a_proof_holds_for_its_own_dealer_only() {
    let (ceremony, roots, deals) = founders();
    let Deal { commitment, proof, .. } = &deals[0].body;
    let commitment = PublicPolynomial::from_bytes(commitment, 6).unwrap();
    let holds = |root: &Identity| commitment.is_proved(&ceremony.proof_context(root.id()), proof);
    assert!(holds(&roots[0]) && !holds(&roots[1]));
}
