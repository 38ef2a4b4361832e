//! SHA-256 of many messages side by side.
//!
//! One hash is a chain in which each step waits for the last, so it leaves most of a core idle.
//! Here the blocks of several messages go through together. Only lengths choose a branch or an
//! address. The library takes the messages that fill no engine's lanes.
//!
//! Nothing that a relay signs rests on this code. It serves senders, whose mistakes harm only their
//! own packets. It also gives keys that a cipher's tag then checks.

#[cfg(all(target_arch = "x86_64", not(feature = "no-ifma")))]
mod avx512;
mod hmac;
#[cfg(target_arch = "x86_64")]
mod sha_ni;

use std::sync::LazyLock;

use sha2::block_api::compress256;

pub use self::hmac::Hmacs;

pub type Hash = [u8; 32];
type State = [u32; 8];
type Block = [u8; BLOCK];

const BLOCK: usize = 64;

/// A shorter message is quicker to copy whole than to hash in three parts.
const LONG: usize = 4 * BLOCK;

/// The most lanes of any engine.
pub const LANES: usize = 16;

const START: State = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

#[cfg(target_arch = "x86_64")]
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

/// A loop from 0 to 15, written out, so that its vectors stay in registers.
#[cfg(target_arch = "x86_64")]
macro_rules! sixteen {
    ($index:ident => $body:block) => { sixteen!($index => $body; 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15) };
    ($index:ident => $body:block; $($at:literal)*) => { $({ let $index: usize = $at; $body })* };
}
#[cfg(target_arch = "x86_64")]
use sixteen;

/// A run's block. A batch doesn't fit the cache, so this also asks for one that is soon due.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "sse")]
#[inline]
fn fetch(run: &[Block], at: usize) -> Block {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    _mm_prefetch::<_MM_HINT_T0>(run.as_ptr().wrapping_add(at + 3).cast());
    run[at]
}

fn hash_of(state: &State) -> Hash {
    zerocopy::transmute!(state.map(u32::to_be_bytes))
}

/// Room to lay out a group's messages. It is wiped when it is dropped.
pub struct Hasher {
    engines: &'static [Engine],
    padded: Vec<u8>,
}

impl Default for Hasher {
    fn default() -> Self {
        static ENGINES: LazyLock<Vec<Engine>> = LazyLock::new(|| Engine::all().collect());
        Self { engines: &ENGINES, padded: Vec::new() }
    }
}

impl Hasher {
    /// Ends hashes that have taken `taken` bytes. The rest of each is the parts of `head`, the lane's
    /// own bytes, and `tail`.
    ///
    /// # Panics
    /// If the lanes' own bytes differ in length.
    fn finish<'a>(
        &mut self,
        states: &mut [State],
        taken: usize,
        (head, own, tail): (&[&[u8]], impl Fn(usize) -> &'a [u8], &[u8]),
    ) {
        let (start, len): (usize, _) = (head.iter().map(|part| part.len()).sum(), own(0).len());
        // Whole blocks of a long message are hashed where they lie, and the rest is copied.
        let from = len.min(start.next_multiple_of(BLOCK) - start);
        let to = if len < LONG { from } else { len - (len - from) % BLOCK };
        let (gap, end) = (start + from, start + len - (to - from));
        assert!((1..states.len()).all(|lane| own(lane).len() == len), "lanes are alike");
        let each = (end + tail.len() + 9).next_multiple_of(BLOCK);
        if self.padded.len() < states.len() * each {
            // Growing would leave a copy that is never wiped.
            let padded = vec![0; states.len() * each.max(2 * BLOCK)];
            *self = Self { engines: self.engines, padded };
        }
        let padded = &mut self.padded[..states.len() * each];
        let (first, others) = padded.split_at_mut(each);
        let mut rest = &mut *first;
        for part in head.iter().chain(&[&own(0)[..from], &own(0)[to..], tail, &[0x80]]) {
            rest.split_off_mut(..part.len()).expect("it was measured").copy_from_slice(part);
        }
        let (zeros, bits) = rest.split_last_chunk_mut().expect("it was measured");
        zeros.fill(0);
        *bits = (8 * (taken + start + len + tail.len()) as u64).to_be_bytes();
        for (message, lane) in others.chunks_exact_mut(each).zip(1..) {
            message.copy_from_slice(first);
            if from == to {
                message[start..end].copy_from_slice(own(lane));
            } else {
                message[start..gap].copy_from_slice(&own(lane)[..from]);
                message[gap..end].copy_from_slice(&own(lane)[to..]);
            }
        }
        let copied = |lane: usize| &padded[lane * each..][..each];
        if from == to {
            return compress_all(self.engines, states, copied);
        }
        compress_all(self.engines, states, |lane| &copied(lane)[..gap]);
        compress_all(self.engines, states, |lane| &own(lane)[from..to]);
        compress_all(self.engines, states, |lane| &copied(lane)[gap..]);
    }
}

impl Drop for Hasher {
    fn drop(&mut self) {
        self.padded.fill(0);
        zeroize::optimization_barrier(&self.padded[..]);
    }
}

/// Gives each state its blocks, on the widest engines that they fill. All have as many.
fn compress_all<'a>(engines: &[Engine], states: &mut [State], bytes: impl Fn(usize) -> &'a [u8]) {
    let (run, mut done) = (|lane| bytes(lane).as_chunks().0, 0);
    for &Engine { lanes, compress } in engines {
        while let Some(states) = states.get_mut(done..done + lanes) {
            let runs: [_; LANES] = std::array::from_fn(|lane| run(done + lane.min(lanes - 1)));
            // SAFETY: an engine exists only where its features do.
            #[expect(unsafe_code, reason = "calls code for features that were found at run time")]
            unsafe {
                compress(states, &runs[..lanes]);
            }
            done += lanes;
        }
    }
    (done..states.len()).for_each(|lane| compress256(&mut states[lane], run(lane)));
}

/// The code for an instruction set that this processor has.
#[derive(Clone, Copy)]
struct Engine {
    lanes: usize,
    /// Takes a state and a run of blocks for each lane.
    compress: unsafe fn(&mut [State], &[&[Block]]),
}

impl Engine {
    /// The widest first.
    fn all() -> impl Iterator<Item = Self> {
        let found: [Option<Self>; _] = [
            #[cfg(all(target_arch = "x86_64", not(feature = "no-ifma")))]
            avx512::engine(),
            #[cfg(target_arch = "x86_64")]
            sha_ni::engine(),
        ];
        found.into_iter().flatten()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng as _, SeedableRng};
    use sha2::{Digest as _, Sha256};

    use super::*;

    pub fn noise() -> Vec<u8> {
        let mut bytes = vec![0; 100_000];
        crate::Rng::from_seed([2; 32]).fill(&mut bytes[..]);
        bytes
    }

    /// One for each engine alone, one for all of them, and one for none.
    pub fn hashers() -> impl Iterator<Item = Hasher> {
        let all = Hasher::default().engines;
        all.chunks(1).chain([all, &[]]).map(|engines| Hasher { engines, padded: Vec::new() })
    }

    /// The lengths are on both sides of a block's end, of the room for its padding, and of [`LONG`].
    #[test]
    fn every_count_of_lanes_gives_the_librarys_hash_at_every_edge() {
        let bytes = noise();
        for (mut hasher, lanes) in (1..=LANES).flat_map(|n| hashers().map(move |one| (one, n))) {
            for head in [0, 1, 21, 55, 56, 63, 64, 65].map(|len| &bytes[5000..][..len]) {
                let ends = (1..=6).flat_map(|n| [9, 8, 1, 0].map(|less| n * BLOCK - less));
                let lens = ends.filter_map(|end| end.checked_sub(head.len()));
                for len in lens.chain([0, LONG - 1, LONG]).flat_map(|len| [len, len + 1]) {
                    let (states, own) = (&mut [START; LANES][..lanes], |at| &bytes[at..][..len]);
                    hasher.finish(states, 0, (&[head], own, &[]));
                    for (lane, state) in states.iter().enumerate() {
                        assert_eq!(hash_of(state), *Sha256::digest([head, own(lane)].concat()));
                    }
                }
            }
        }
    }

    #[test]
    fn every_engine_gives_the_librarys_hash_for_any_length_and_count() {
        let (mut rng, bytes) = (crate::Rng::from_seed([1; 32]), noise());
        for mut hasher in hashers() {
            for len in (0..600).chain([2378]).chain((0..600).rev()) {
                let mut any = |len| &bytes[rng.random_range(..90_000_usize)..][..len];
                let (head, tail) = (any(len / 3), any(len % 3));
                let own = Vec::from_iter((0..=len * 7 % LANES).map(|_| any(len - len / 3)));
                let states = &mut [START; LANES][..own.len()];
                hasher.finish(states, 0, (&[head], |lane| own[lane], tail));
                for (state, own) in states.iter().zip(own) {
                    assert_eq!(hash_of(state), *Sha256::digest([head, own, tail].concat()));
                }
            }
        }
    }
}
