//! The hash of what comes by the thousand: packets, answers and the nodes of their trees. See
//! "Digests" in `docs/spec/packets.md`.
//!
//! BLAKE3's library hashes the chunks of one long input side by side. Here the same kernels get one
//! chunk of many inputs. None of the arithmetic is ours, and what is ours depends on lengths alone.

use std::ops::Range;

use blake3::platform::{Platform, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter};

use crate::Digest;

/// The lanes of the widest kernel.
const LANES: usize = 16;

/// BLAKE3's flags.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;
const KEYED: u8 = 16;

/// How a batch's lists were hashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hashing {
    Blake3,
    /// Up to version 0.4.0. Proofs and trails that were stored then still hold.
    Sha256,
}

impl Hashing {
    pub const CURRENT: Self = Self::Blake3;
    pub const ALL: [Self; 2] = [Self::Blake3, Self::Sha256];

    /// `head` has a length that the label fixes, and the two have 28 bytes at most.
    pub fn one(self, label: &str, head: &[u8], item: &[u8]) -> Digest {
        match self {
            Self::Blake3 => padded_hash(&key(label, head, item.len()), item),
            Self::Sha256 => Digest::of(label, &[head, item]),
        }
    }

    /// [`Self::one`] of each item. Runs of one length are fastest.
    ///
    /// # Panics
    /// If the kernels disagree with the library's documented function. Stopping is safer than
    /// signing a false list.
    pub fn each(self, label: &str, head: &[u8], items: &[&[u8]]) -> Vec<Digest> {
        let (mut digests, mut scratch) = (Vec::with_capacity(items.len()), Vec::new());
        for run in items.chunk_by(|one, next| one.len() == next.len()) {
            let (last, key) = (run[run.len() - 1], key(label, head, run[0].len()));
            if self == Self::Sha256 || run.len() < 3 || last.is_empty() {
                digests.extend(run.iter().map(|item| self.one(label, head, item)));
                continue;
            }
            for items in run.chunks(LANES) {
                let mut group =
                    Group { key: words_from_le_bytes_32(&key), items, scratch: &mut scratch };
                let roots = group.subtree(0..last.len().div_ceil(CHUNK_LEN), ROOT);
                digests.extend(roots[..items.len()].iter().copied().map(Digest));
            }
            assert_eq!(digests.last(), Some(&padded_hash(&key, last)), "the kernels are sound");
        }
        digests
    }
}

/// It holds the item's length, so that zeros at an item's end don't pass for padding.
fn key(label: &str, head: &[u8], len: usize) -> [u8; 32] {
    let mut key = [0; 32];
    let (name, length) = key.split_at_mut(28);
    name[..label.len()].copy_from_slice(label.as_bytes());
    name[label.len()..][..head.len()].copy_from_slice(head);
    length.copy_from_slice(&u32::try_from(len).expect("messages are bounded").to_le_bytes());
    key
}

/// The kernels take only whole blocks.
fn padded_hash(key: &[u8; 32], item: &[u8]) -> Digest {
    let hash = match &[0; BLOCK_LEN][..item.len().wrapping_neg() % BLOCK_LEN] {
        [] => blake3::keyed_hash(key, item),
        zeros => blake3::Hasher::new_keyed(key).update(item).update(zeros).finalize(),
    };
    Digest(hash.into())
}

/// Up to [`LANES`] items of one length.
struct Group<'a> {
    key: [u32; 8],
    items: &'a [&'a [u8]],
    scratch: &'a mut Vec<u8>,
}

impl Group<'_> {
    /// Each item's chaining value over these of its chunks.
    fn subtree(&mut self, chunks: Range<usize>, flags: u8) -> [[u8; 32]; LANES] {
        if chunks.len() == 1 {
            return self.chunk(chunks.start, flags);
        }
        let middle = chunks.start + chunks.len().next_power_of_two() / 2;
        let [left, right] =
            [chunks.start..middle, middle..chunks.end].map(|it| self.subtree(it, 0));
        let pairs: [_; LANES] = std::array::from_fn(|lane| [left[lane], right[lane]]);
        self.compress(|lane| pairs[lane].as_flattened(), 0, [flags | PARENT, 0, 0])
    }

    fn chunk(&mut self, index: usize, flags: u8) -> [[u8; 32]; LANES] {
        let bytes = index * CHUNK_LEN..self.items[0].len().min((index + 1) * CHUNK_LEN);
        let (padded, flags) =
            (bytes.len().next_multiple_of(BLOCK_LEN), [0, CHUNK_START, flags | CHUNK_END]);
        if padded == bytes.len() {
            return self.compress(|lane| &self.items[lane][bytes.clone()], index, flags);
        }
        self.scratch.clear();
        self.scratch.reserve(self.items.len() * padded);
        for (lane, item) in self.items.iter().enumerate() {
            self.scratch.extend_from_slice(&item[bytes.clone()]);
            self.scratch.resize((lane + 1) * padded, 0);
        }
        self.compress(|lane| &self.scratch[lane * padded..][..padded], index, flags)
    }

    /// The flags are those of every block, of the first and of the last.
    fn compress<'a>(
        &self,
        blocks: impl Fn(usize) -> &'a [u8],
        counter: usize,
        [every, first, last]: [u8; 3],
    ) -> [[u8; 32]; LANES] {
        let (count, mut values) = (self.items.len(), [[0; 32]; LANES]);
        let inputs: [&[u8]; LANES] = std::array::from_fn(|lane| blocks(lane.min(count - 1)));
        // The library takes the length as a constant.
        macro_rules! by_length {
            ($($blocks:literal)*) => {
                match inputs[0].len() / BLOCK_LEN {
                    $($blocks => Platform::detect().hash_many::<{ $blocks * BLOCK_LEN }>(
                        &inputs.map(|one| one.as_array().expect("lanes are alike"))[..count],
                        &self.key,
                        counter as u64,
                        IncrementCounter::No,
                        every | KEYED,
                        first,
                        last,
                        values.as_flattened_mut(),
                    ),)*
                    _ => unreachable!("a chunk has 1 to 16 blocks"),
                }
            };
        }
        by_length!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
        values
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng as _, SeedableRng};

    use super::*;

    #[test]
    fn many_items_of_any_lengths_get_the_digests_that_each_gets_alone() {
        let mut bytes = vec![0; 8000];
        crate::Rng::from_seed([1; 32]).fill(&mut bytes[..]);
        let edges = (1..=5 * 16).flat_map(|blocks| blocks * BLOCK_LEN - 1..=blocks * BLOCK_LEN + 1);
        for (turn, len) in [0, 1, 32].into_iter().chain(edges).enumerate() {
            let items = Vec::from_iter((0..3 + turn % 47).map(|at| &bytes[at..][..len + at / 40]));
            for hashing in Hashing::ALL {
                let alone = Vec::from_iter(items.iter().map(|it| hashing.one("label", &[1], it)));
                assert_eq!(hashing.each("label", &[1], &items), alone, "{len} bytes");
            }
        }
    }

    #[test]
    fn the_label_the_head_and_a_zero_at_the_end_each_change_the_digest() {
        let cases = [("a", 1, &[7][..]), ("b", 1, &[7]), ("a", 2, &[7]), ("a", 1, &[7, 0])];
        let digests = cases.map(|(label, head, item)| Hashing::CURRENT.one(label, &[head], item));
        assert_eq!(std::collections::BTreeSet::from(digests).len(), 4);
    }
}
