//! Paths and absence proofs show what is true, and nothing else.

use lanternwire_crypto::merkle::{Absence, Commitment, Path, Tree};
use lanternwire_crypto::{Digest, Hashing};
use proptest::prelude::*;
use proptest::sample::Index;

/// Sorts as `number` does.
fn digest(number: usize) -> Digest {
    let mut bytes = [0; 32];
    bytes[..8].copy_from_slice(&(number as u64).to_be_bytes());
    Digest(bytes)
}

/// The odd numbers, so that there is a gap before, between and after them.
fn odd_tree(count: usize) -> Tree {
    Tree::new((0..count).map(|index| digest(2 * index + 1)).collect())
}

/// The fields of a proof are private, so a forger goes through its encoding.
fn forge(below: Option<Digest>, above: Option<Digest>, path: &Path) -> Absence {
    borsh::from_slice(&borsh::to_vec(&(below, above, path)).unwrap()).unwrap()
}

#[test]
fn every_run_has_a_path_that_proves_it_at_its_own_place_alone() {
    for count in 1..=20 {
        let tree = odd_tree(count);
        let list = tree.commitment();
        for (start, end) in
            (0..count).flat_map(|start| (start + 1..=count).map(move |end| (start, end)))
        {
            let mut path = tree.path(start..end);
            for first in (0..=count as u32).chain([u32::MAX]) {
                path.first = first;
                assert_eq!(path.proves(&list, &tree.leaves()[start..end]), first == start as u32);
            }
            assert!(!path.proves(&list, &[]));
        }
    }
}

#[test]
fn a_folded_tree_still_proves_its_leaves() {
    let mut tree = odd_tree(11);
    let list = tree.commitment();
    tree.fold();
    assert!(tree.path(6..7).proves(&list, &[digest(13)]));
}

#[test]
fn exactly_the_missing_digests_have_absence_proofs() {
    for count in 0..=20 {
        let tree = odd_tree(count);
        for number in 0..=2 * count {
            let absence = tree.absence(&digest(number));
            assert_eq!(absence.is_some(), number % 2 == 0);
            for (absence, other) in
                absence.iter().flat_map(|one| (0..=2 * count).map(move |n| (one, n)))
            {
                assert_eq!(absence.proves(&tree.commitment(), &digest(other)), other == number);
            }
        }
    }
}

#[test]
fn no_choice_of_neighbours_shows_a_leaf_absent() {
    for count in 1..=9 {
        let tree = odd_tree(count);
        let sides = || tree.leaves().iter().copied().map(Some).chain([None]);
        let runs = (0..=count).flat_map(|start| (start..=count).map(move |end| start..end));
        for path in runs.map(|run| tree.path(run)) {
            for (below, above) in sides().flat_map(|below| sides().map(move |above| (below, above)))
            {
                let forged = forge(below, above, &path);
                assert!(!tree.leaves().iter().any(|leaf| forged.proves(&tree.commitment(), leaf)));
            }
        }
    }
}

#[test]
fn a_repeated_last_leaf_or_a_level_of_nodes_is_another_list() {
    let [a, b, c] = [1, 2, 3].map(digest);
    assert_ne!(Commitment::of(&[a, b, c]).root, Commitment::of(&[a, b, c, c]).root);
    let node =
        |left: Digest, right: Digest| Digest::of("lanternwire node", &[&[1], &left.0, &right.0]);
    let nodes = Tree::new(vec![node(a, b), node(c, c)]);
    let list = Commitment::of(&[a, b, c, c]);
    for count in [2, 4] {
        assert!(!nodes.path(0..1).proves(&Commitment { count, ..list }, &nodes.leaves()[..1]));
    }
}

proptest! {
    #[test]
    fn a_path_with_any_bit_changed_proves_nothing(count in 1..3000usize, leaf: Index, bit: Index) {
        let tree = odd_tree(count);
        let leaf = leaf.index(count);
        let claim = (tree.commitment(), tree.leaves()[leaf], tree.path(leaf..leaf + 1));
        let holds = |(list, leaf, path): (Commitment, Digest, Path)| path.proves(&list, &[leaf]);
        let mut bytes = borsh::to_vec(&claim).unwrap();
        prop_assert!(holds(claim));
        let bit = bit.index(8 * bytes.len());
        bytes[bit / 8] ^= 1 << (bit % 8);
        prop_assert!(!borsh::from_slice(&bytes).is_ok_and(holds));
    }

    #[test]
    fn an_absence_holds_for_its_own_list_alone(count in 1..3000usize, gap: Index) {
        let tree = odd_tree(count);
        let gap = gap.index(count + 1);
        let missing = digest(2 * gap);
        let absence = tree.absence(&missing).unwrap();
        prop_assert!(absence.proves(&tree.commitment(), &missing));
        let mut with_it = tree.leaves().to_vec();
        with_it.insert(gap, missing);
        prop_assert!(!absence.proves(&Commitment::of(&with_it), &missing));
    }
}

#[test]
fn a_list_has_its_trees_commitment_and_a_path_holds_under_one_hashing_only() {
    for count in 2..70u8 {
        let tree = Tree::new(Vec::from_iter((0..count).map(|byte| Digest([byte; 32]))));
        let lists = Hashing::ALL.map(|hashing| Commitment::under(hashing, tree.leaves()));
        let (path, first) = (tree.path(0..1), &tree.leaves()[..1]);
        assert_eq!(lists.map(|list| list == tree.commitment()), [true, false]);
        assert_eq!(Hashing::ALL.map(|it| path.proves_under(it, &lists[0], first)), [true, false]);
    }
}
