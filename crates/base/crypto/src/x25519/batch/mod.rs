//! X25519 on eight lanes at once, in arithmetic that is not a library's.
//!
//! It gives what RFC 7748 gives, for every input. Secrets stay in vectors and masks: only the
//! batch's size and its public points choose a branch or an address. No judge uses it, and a
//! relay leaves out no packet on its word.
//!
//! `ifma` and `avx2` are the same field on two instruction sets. `curve` is written once and
//! compiled over each, because a function's instruction set can't be a type parameter.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(all(target_arch = "x86_64", not(feature = "no-ifma")))]
mod ifma;

use super::{Ephemeral, MixKey};
use crate::Secret;

type Pairs<'a> = [(&'a Secret, MixKey)];

/// The code for an instruction set that this processor has.
#[derive(Clone, Copy)]
pub struct Engine {
    /// The library is quicker for a smaller batch, since eight lanes cost as much as one.
    fewest: usize,
    agree_all: unsafe fn(&Secret, &[MixKey]) -> Vec<Secret>,
    offer_all: unsafe fn(&Pairs) -> Vec<Ephemeral>,
}

#[expect(unsafe_code, reason = "calls code for processor features that were found at run time")]
impl Engine {
    /// The fastest first.
    pub fn all() -> impl Iterator<Item = Self> {
        let found: [Option<Self>; _] = [
            #[cfg(all(target_arch = "x86_64", not(feature = "no-ifma")))]
            ifma::engine(),
            #[cfg(target_arch = "x86_64")]
            avx2::engine(),
        ];
        found.into_iter().flatten()
    }

    pub fn for_batch(len: usize) -> Option<Self> {
        Self::all().find(|engine| len >= engine.fewest)
    }

    pub fn agree_all(self, secret: &Secret, peers: &[MixKey]) -> Vec<Secret> {
        // SAFETY: `self` exists only where its features do.
        unsafe { (self.agree_all)(secret, peers) }
    }

    pub fn offer_all(self, pairs: &Pairs) -> Vec<Ephemeral> {
        // SAFETY: `self` exists only where its features do.
        unsafe { (self.offer_all)(pairs) }
    }
}
