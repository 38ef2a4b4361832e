//! Merkle trees over lists of digests (docs/spec/packets.md, "Merkle trees").
//!
//! A node's hash names its height and the root's hash names the count, so a node never passes
//! for a leaf and a commitment fixes one list. Each claim has exactly one path that proves it.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, Hashing};

const NODE_LABEL: &str = "lanternwire node";

/// A list of digests with every level above it.
#[derive(Clone, Debug)]
pub struct Tree {
    leaves: Vec<Digest>,
    /// The lowest first, up to one that holds a single digest.
    above: OnceLock<Vec<Vec<Digest>>>,
}

/// What a signer signs in place of a list.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Commitment {
    pub root: Digest,
    pub count: u32,
}

/// Shows that a run of leaves stands in a list, starting at `first`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Path {
    pub first: u32,
    /// From the leaves up, and on each level the left one before the right.
    siblings: Vec<Digest>,
}

/// Shows that a sorted list lacks a digest, by the leaves on either side of its place.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Absence {
    below: Option<Digest>,
    above: Option<Digest>,
    path: Path,
}

impl Tree {
    pub fn new(leaves: Vec<Digest>) -> Self {
        let tree = Self { leaves, above: OnceLock::new() };
        _ = tree.levels();
        tree
    }

    /// Frees the levels above the leaves, until they are next needed.
    pub fn fold(&mut self) {
        self.above.take();
    }

    pub fn leaves(&self) -> &[Digest] {
        &self.leaves
    }

    fn levels(&self) -> impl Iterator<Item = &Vec<Digest>> {
        let above = self.above.get_or_init(|| {
            let mut above = Vec::new();
            while let level @ [_, _, ..] = &above.last().unwrap_or(&self.leaves)[..] {
                above.push(parents(Hashing::CURRENT, above.len() + 1, level));
            }
            above
        });
        [&self.leaves].into_iter().chain(above)
    }

    pub fn commitment(&self) -> Commitment {
        let count = u32::try_from(self.leaves().len()).expect("lists are bounded");
        Commitment::over(count, self.levels().last().expect("the leaves are one"))
    }

    /// The path for a run of leaves. An empty run's path proves nothing.
    ///
    /// # Panics
    /// If the run reaches past the end of the list.
    pub fn path(&self, run: Range<usize>) -> Path {
        assert!(run.end <= self.leaves().len(), "the run lies within the list");
        let Range { mut start, mut end } = run;
        let mut siblings = Vec::with_capacity(self.levels().count());
        for level in self.levels().filter(|_| !run.is_empty()) {
            if start % 2 == 1 {
                siblings.push(level[start - 1]);
            }
            if end % 2 == 1 && end < level.len() {
                siblings.push(level[end]);
            }
            (start, end) = (start / 2, end.div_ceil(2));
        }
        Path { first: run.start as u32, siblings }
    }

    /// Shows that `digest` is not among the leaves, which must be sorted. `None` if it is.
    pub fn absence(&self, digest: &Digest) -> Option<Absence> {
        let leaves = self.leaves();
        let place = leaves.binary_search(digest).err()?;
        Some(Absence {
            below: leaves[..place].last().copied(),
            above: leaves.get(place).copied(),
            path: self.path(place.saturating_sub(1)..leaves.len().min(place + 1)),
        })
    }
}

impl Commitment {
    pub fn of(leaves: &[Digest]) -> Self {
        Self::under(Hashing::CURRENT, leaves)
    }

    pub fn under(hashing: Hashing, leaves: &[Digest]) -> Self {
        let (mut level, mut height) = (Cow::from(leaves), 0);
        while level.len() > 1 {
            height += 1;
            level = parents(hashing, height, &level).into();
        }
        Self::over(u32::try_from(leaves.len()).expect("lists are bounded"), &level)
    }

    /// `top` is the last level: one digest, or none for the empty list.
    fn over(count: u32, top: &[Digest]) -> Self {
        let top = top.first().map_or(&[][..], |digest| &digest.0);
        Self { root: Digest::of("lanternwire root", &[&count.to_le_bytes(), top]), count }
    }
}

impl Path {
    /// Whether `leaves` stand in the committed list at `first`. False for an empty run.
    pub fn proves(&self, list: &Commitment, leaves: &[Digest]) -> bool {
        self.proves_under(Hashing::CURRENT, list, leaves)
    }

    pub fn proves_under(&self, hashing: Hashing, list: &Commitment, leaves: &[Digest]) -> bool {
        self.climb(hashing, list.count, leaves).is_some_and(|reached| reached == *list)
    }

    fn climb(&self, hashing: Hashing, count: u32, leaves: &[Digest]) -> Option<Commitment> {
        let (mut start, mut width) = (self.first as usize, count as usize);
        if leaves.is_empty() || start.checked_add(leaves.len())? > width {
            return None;
        }
        let mut siblings = self.siblings.iter().copied();
        let (mut run, mut height) = (leaves.to_vec(), 0);
        while width > 1 {
            let end = start + run.len();
            if start % 2 == 1 {
                run.insert(0, siblings.next()?);
            }
            if end % 2 == 1 && end < width {
                run.push(siblings.next()?);
            }
            height += 1;
            (start, width) = (start / 2, width.div_ceil(2));
            if let [left, right] = run[..] {
                run.clear();
                run.push(hashing.one(
                    NODE_LABEL,
                    &[height as u8],
                    [left.0, right.0].as_flattened(),
                ));
            } else {
                run = parents(hashing, height, &run);
            }
        }
        siblings.next().is_none().then(|| Commitment::over(count, &run))
    }
}

impl Absence {
    /// Whether the committed list, if it is sorted, lacks `digest`. Whoever signs for an unsorted
    /// list can be shown to lack digests that it holds, which harms nobody else.
    pub fn proves(&self, list: &Commitment, digest: &Digest) -> bool {
        self.proves_under(Hashing::CURRENT, list, digest)
    }

    pub fn proves_under(&self, hashing: Hashing, list: &Commitment, digest: &Digest) -> bool {
        let Self { below, above, path } = self;
        let run: Vec<Digest> = below.iter().chain(above).copied().collect();
        let end = u64::from(path.first) + run.len() as u64;
        below.map_or(path.first == 0, |below| below < *digest)
            && above.map_or(end == u64::from(list.count), |above| *digest < above)
            && if run.is_empty() {
                path.siblings.is_empty()
            } else {
                path.proves_under(hashing, list, &run)
            }
    }
}

/// The level at `height`, from the one below. A last node without a partner is hashed alone.
fn parents(hashing: Hashing, height: usize, children: &[Digest]) -> Vec<Digest> {
    let children = Vec::from_iter(children.iter().map(|one| one.0));
    let pairs = Vec::from_iter(children.chunks(2).map(<[_]>::as_flattened));
    hashing.each(NODE_LABEL, &[height as u8], &pairs)
}
