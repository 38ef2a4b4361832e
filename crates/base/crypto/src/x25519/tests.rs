//! Single and batched exchanges against `x25519-dalek`, on every kind of point that a sender
//! can choose, and on every instruction set that this processor has.

use rand::{Rng as _, SeedableRng};
use x25519_dalek::{X25519_BASEPOINT_BYTES, x25519};

use super::Engine;
use crate::{Ephemeral, MixKey, MixSecret, Rng, Secret};

/// Small numbers, numbers on both sides of p, the points of order 8, and runs of ones that fill
/// limbs; each with the unused top bit clear and set.
fn odd_points() -> Vec<MixKey> {
    let with_low_byte =
        |low: u8, fill: u8| std::array::from_fn(|i| if i == 0 { low } else { fill });
    let mut points: Vec<[u8; 32]> = (0..20).map(|low| with_low_byte(low, 0)).collect();
    points.extend((0xe0..=0xff).map(|low| with_low_byte(low, 0xff)));
    points.extend(
        [
            "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
            "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
        ]
        .map(|hex| hex.parse::<MixKey>().unwrap().0),
    );
    for ones in 1..255usize {
        let low = std::array::from_fn(|i| ((1u16 << ones.saturating_sub(8 * i).min(8)) - 1) as u8);
        points.extend([low, low.map(|byte| !byte)]);
    }
    let twins = |point: [u8; 32]| {
        [0, 0x80]
            .map(|top| MixKey(std::array::from_fn(|i| point[i] ^ if i == 31 { top } else { 0 })))
    };
    points.into_iter().flat_map(twins).collect()
}

fn check(secret: [u8; 32], peers: &[MixKey]) {
    let ours = MixSecret::from_bytes(secret);
    let expected: Vec<_> = peers.iter().map(|peer| Secret(x25519(secret, peer.0))).collect();
    assert!(ours.agree_all(peers) == expected);
    for (index, engine) in Engine::all().enumerate() {
        assert!(engine.agree_all(&Secret(secret), peers) == expected, "engine {index}");
    }
    for (peer, Secret(expected)) in peers.iter().zip(&expected) {
        assert_eq!(ours.agree(peer).0, *expected, "single, with {peer}");
        assert_eq!(peer.has_low_order(), *expected == [0; 32], "the order of {peer}");
    }
}

fn check_offers(pairs: &[(&Secret, MixKey)]) {
    let batched = Engine::all().map(|engine| engine.offer_all(pairs));
    let ways: Vec<_> = batched.chain([Ephemeral::all(pairs)]).collect();
    assert!(ways.iter().all(|offers| offers.len() == pairs.len()));
    for (index, (secret, recipient)) in pairs.iter().enumerate() {
        let expected = [X25519_BASEPOINT_BYTES, recipient.0].map(|point| x25519(secret.0, point));
        for Ephemeral { public, shared } in ways.iter().map(|offers| &offers[index]) {
            assert_eq!([public.0, shared.0], expected, "with {recipient}");
        }
    }
}

#[test]
fn low_order_and_non_canonical_points_match_and_spare_their_neighbours() {
    let mut rng = Rng::seed_from_u64(1);
    for secret in [[0; 32], [0xff; 32], rng.random()] {
        check(secret, &odd_points());
    }
    check(rng.random(), &[MixKey::default(); 24]);
}

/// Half of all random points lie on the twist.
#[test]
fn random_points_match_in_batches_of_every_size() {
    let mut rng = Rng::seed_from_u64(2);
    for count in (0..=70).chain([255, 256, 257, 5000]) {
        let peers: Vec<MixKey> = (0..count).map(|_| MixKey(rng.random())).collect();
        check(rng.random(), &peers);
    }
}

#[test]
fn offers_match_for_shared_distinct_and_odd_recipients() {
    let mut rng = Rng::seed_from_u64(3);
    let distinct: Vec<MixKey> = (0..1000).map(|_| MixKey(rng.random())).collect();
    let shared = distinct[..5].repeat(200);
    let short = (0..20).map(|count| distinct[..count].to_vec());
    for recipients in short.chain([shared, odd_points(), distinct.clone()]) {
        // Every byte value as a whole secret, then random ones.
        let secret = |i: usize| Secret(u8::try_from(i).map_or_else(|_| rng.random(), |i| [i; 32]));
        let secrets: Vec<Secret> = (0..recipients.len()).map(secret).collect();
        let pairs: Vec<(&Secret, MixKey)> = secrets.iter().zip(recipients).collect();
        check_offers(&pairs);
    }
}

/// A sender keeps fewer tables than there are recipients here, so some are dropped and made again.
#[test]
fn offers_match_when_recipients_come_back_in_later_calls() {
    let mut rng = Rng::seed_from_u64(4);
    let known: Vec<MixKey> = (0..100).map(|_| MixSecret::generate(&mut rng).public()).collect();
    for _ in 0..200 {
        let mut draw = || vec![known[rng.random_range(..known.len())]; rng.random_range(1..96)];
        let recipients = [draw(), draw(), draw()].concat();
        let secrets: Vec<Secret> = recipients.iter().map(|_| Secret(rng.random())).collect();
        let pairs: Vec<(&Secret, MixKey)> = secrets.iter().zip(recipients).collect();
        check_offers(&pairs);
    }
}
