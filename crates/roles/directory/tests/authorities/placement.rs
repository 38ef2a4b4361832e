//! The draw: whole cascades, operators apart, and positions that cuts can't choose.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_crypto::{MixKey, Rng};
use lanternwire_directory::{Candidate, Cut, draw, place, repair};
use lanternwire_protocol::{Address, Cascade, Digest, Endpoint, Epoch, NodeId, RelayEntry};
use rand::{Rng as _, SeedableRng};

fn id(relay: usize) -> NodeId {
    NodeId(Digest::of("relay", &[&relay.to_le_bytes()]).0)
}

pub fn candidates(operators: impl IntoIterator<Item = usize>) -> Vec<Candidate> {
    let endpoint = Endpoint { peers: Address { host: "relay".into(), port: 1 }, public_port: 2 };
    let candidate = |(relay, operator): (usize, usize)| Candidate {
        entry: RelayEntry { id: id(relay), mix_key: MixKey::default(), endpoint: endpoint.clone() },
        operator: operator.to_string(),
        provider: None,
    };
    operators.into_iter().enumerate().map(candidate).collect()
}

fn cut(a: usize, b: usize) -> Cut {
    Cut { ends: [id(a).min(id(b)), id(a).max(id(b))], epoch: Epoch(1), drawn: true }
}

pub fn positions(cascades: &[Cascade]) -> BTreeMap<NodeId, usize> {
    cascades
        .iter()
        .flat_map(|one| one.iter().enumerate().map(|(at, relay)| (relay.id, at)))
        .collect()
}

#[test]
fn it_makes_as_many_cascades_as_the_operators_allow_with_none_twice_in_one() {
    let rng = &mut Rng::seed_from_u64(1);
    for _ in 0..500 {
        let (relays, owners) = (rng.random_range(0..80), rng.random_range(1..12));
        let all = candidates((0..relays).map(|_| rng.random_range(0..owners)));
        let cuts: Vec<_> =
            (0..200).map(|_| cut(rng.random_range(0..80), rng.random_range(0..80))).collect();
        let cascades = place(all.clone(), &cuts, &Digest(rng.random()));

        let operators: BTreeMap<_, _> =
            all.iter().map(|one| (one.entry.id, &one.operator)).collect();
        assert_eq!(positions(&cascades).len(), 5 * cascades.len());
        for cascade in &cascades {
            assert_eq!(
                cascade.iter().map(|one| operators[&one.id]).collect::<BTreeSet<_>>().len(),
                5
            );
        }
        let more = cascades.len() + 1;
        let held =
            |owner: usize| all.iter().filter(|one| one.operator == owner.to_string()).count();
        assert!((0..owners).map(|owner| held(owner).min(more)).sum::<usize>() < 5 * more);
    }
}

#[test]
fn cuts_are_mended_and_move_nobody_to_another_position() {
    let rng = &mut Rng::seed_from_u64(2);
    // Sixty hostile relays, each with a hundred standing cuts.
    let cuts: Vec<_> = (0..6000).map(|n| cut(n % 60, rng.random_range(60..300))).collect();
    let cut_ends: BTreeSet<_> = cuts.iter().map(|cut| cut.ends).collect();
    for _ in 0..20 {
        let seed = Digest(rng.random());
        let cascades = place(candidates(0..300), &cuts, &seed);
        assert_eq!(positions(&cascades), positions(&place(candidates(0..300), &[], &seed)));
        for pair in cascades.iter().flat_map(|cascade| cascade.windows(2)) {
            assert!(!cut_ends.contains(&[pair[0].id.min(pair[1].id), pair[0].id.max(pair[1].id)]));
        }
    }
}

#[test]
fn a_cascade_whose_cuts_cannot_be_parted_is_left_out_unless_that_leaves_under_two() {
    for (relays, kept, with_cut) in [(5, 1, 1), (10, 2, 1), (15, 2, 0), (30, 5, 0)] {
        // No relay can be the first one's neighbour, and there is no spare.
        let (all, cuts) = (candidates(0..relays), Vec::from_iter((1..relays).map(|to| cut(0, to))));
        let (seed, running) = (Digest::default(), draw(all.clone(), &[], &Digest([1; 32])));
        let repaired = repair(&running, running.len(), &all, &BTreeSet::new(), &cuts, &seed);
        for cascades in [draw(all, &cuts, &seed), repaired] {
            let cut = usize::from(positions(&cascades).contains_key(&id(0)));
            assert_eq!((cascades.len(), cut), (kept, with_cut), "of {relays} relays");
        }
    }
}

#[test]
fn a_relay_takes_each_position_equally_often() {
    let mut counts = [0; 5];
    for draw in 0..2000_u32 {
        let seed = Digest::of("seed", &[&draw.to_le_bytes()]);
        let cascades = place(candidates((0..15).map(|relay| relay % 5)), &[cut(0, 1)], &seed);
        counts[positions(&cascades)[&id(0)]] += 1;
    }
    assert!(counts.iter().all(|count| (340..460).contains(count)), "{counts:?}");
}
