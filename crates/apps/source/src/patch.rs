//! The difference between two forms of the vault's contents, small when little has changed.
//!
//! It is written here because it must be exact, stay readable by later versions, and leave no text
//! in memory that the wiping allocator doesn't own, as a library in C would.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};

/// A run that the old form has is found if it covers one of that form's blocks.
const BLOCK: usize = 32;

#[derive(BorshSerialize, BorshDeserialize)]
enum Part {
    Old { at: u32, len: u32 },
    New(Vec<u8>),
}

pub fn between(old: &[u8], new: &[u8]) -> Vec<u8> {
    // Of equal blocks the first is kept, since it begins the longest run.
    let blocks: HashMap<&[u8], usize> =
        old.chunks_exact(BLOCK).enumerate().rev().map(|(n, block)| (block, n * BLOCK)).collect();
    let (mut parts, mut told, mut here) = (Vec::new(), 0, 0);
    while let Some(block) = new.get(here..here + BLOCK) {
        let Some(&at) = blocks.get(block) else {
            here += 1;
            continue;
        };
        let len = old[at..].iter().zip(&new[here..]).take_while(|(a, b)| a == b).count();
        parts.push(Part::New(new[told..here].to_vec()));
        parts.push(Part::Old { at: at as u32, len: len as u32 });
        (told, here) = (here + len, here + len);
    }
    parts.push(Part::New(new[told..].to_vec()));
    borsh::to_vec(&parts).expect("a vector takes any length")
}

/// `None` if it is no patch for `old`.
pub fn apply(old: &[u8], patch: &[u8]) -> Option<Vec<u8>> {
    let mut new = Vec::new();
    for part in borsh::from_slice::<Vec<Part>>(patch).ok()? {
        match part {
            Part::Old { at, len } => new.extend(old.get(at as usize..)?.get(..len as usize)?),
            Part::New(bytes) => new.extend(bytes),
        }
    }
    Some(new)
}

#[cfg(test)]
mod tests {
    use lanternwire_crypto::Rng;
    use rand::{Rng as _, SeedableRng};

    use super::*;

    #[test]
    fn a_patch_gives_the_new_form_and_is_about_as_long_as_what_changed() {
        let rng = &mut Rng::seed_from_u64(1);
        for symbols in [1, 2, 255] {
            let mut old: Vec<u8> = Vec::new();
            for _ in 0..200 {
                let (mut new, at) = (old.clone(), rng.random_range(0..=old.len()));
                let gone = at..old.len().min(at + rng.random_range(0..300));
                let added = rng.random_range(0..900);
                new.splice(gone, (0..added).map(|_| rng.random_range(0..symbols)));
                let patch = between(&old, &new);
                assert_eq!(apply(&old, &patch).unwrap(), new);
                assert!(patch.len() <= added + 8 * BLOCK, "{} for {added}", patch.len());
                old = new;
            }
        }
    }
}
