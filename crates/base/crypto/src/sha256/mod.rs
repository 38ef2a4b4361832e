//! HMAC-SHA256 (RFC 2104) of one message, or of sixteen side by side.
//!
//! One hash is a chain in which each step waits for the last, so it leaves most of a core idle.
//! [`Abreast`] keeps each word of sixteen values together, from a key schedule's first hash to its
//! last. Only lengths choose a branch or an address.
//!
//! Nothing that a relay signs rests on those lanes. They serve senders, whose mistakes harm only their
//! own packets, and give keys that a cipher's tag then checks. [`Alone`] is the library.

#[cfg(all(target_arch = "x86_64", not(feature = "no-ifma")))]
mod avx512;
#[cfg(target_arch = "x86_64")]
mod sha_ni;

use hmac::{KeyInit, Mac};
use sha2::Sha256;

pub type Hash = [u8; 32];

pub const LANES: usize = 16;
const BLOCK: usize = 64;

/// One big-endian word of each lane.
type Word = [u32; LANES];
type State = [Word; 8];
type Block = [Word; 16];

const START: [u32; 8] = [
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

/// HMAC on some number of lanes.
pub trait Hmac: Copy {
    /// A [`Hash`] for each lane.
    type Values;
    /// Keys that have been taken in, for any number of messages.
    type Keyed;

    fn load<'a>(self, each: impl Fn(usize) -> &'a Hash) -> Self::Values;
    fn lane(values: &Self::Values, lane: usize) -> Hash;
    fn keyed(self, keys: &Self::Values) -> Self::Keyed;
    fn tags(self, keyed: &Self::Keyed, message: &[&[Part<Self>]]) -> Self::Values;
}

/// A stretch of each lane's message.
pub enum Part<'a, H: Hmac> {
    Same(&'a [u8]),
    Each(&'a H::Values),
}

#[derive(Clone, Copy)]
pub struct Alone;

impl Hmac for Alone {
    type Values = Hash;
    type Keyed = hmac::Hmac<Sha256>;

    fn load<'a>(self, each: impl Fn(usize) -> &'a Hash) -> Hash {
        *each(0)
    }

    fn lane(values: &Hash, _: usize) -> Hash {
        *values
    }

    fn keyed(self, key: &Hash) -> Self::Keyed {
        Self::Keyed::new_from_slice(key).expect("any length will do")
    }

    fn tags(self, keyed: &Self::Keyed, message: &[&[Part<Self>]]) -> Hash {
        let mut keyed = keyed.clone();
        for part in message.iter().copied().flatten() {
            match *part {
                Part::Same(bytes) => keyed.update(bytes),
                Part::Each(value) => keyed.update(value),
            }
        }
        keyed.finalize().into_bytes().into()
    }
}

/// Up to [`LANES`] lanes, on an instruction set that this processor has.
#[derive(Clone, Copy)]
pub struct Abreast {
    lanes: usize,
    compress: Compress,
}

/// It may leave out the lanes past the count that it is given.
type Compress = unsafe fn(&mut State, &Block, usize);

impl Abreast {
    /// `None` where the library is as quick.
    pub fn new(lanes: usize) -> Option<Self> {
        Self::all(lanes).next().filter(|_| lanes >= 4)
    }

    /// The fastest first.
    fn all(lanes: usize) -> impl Iterator<Item = Self> {
        let found: [Option<Compress>; _] = [
            #[cfg(all(target_arch = "x86_64", not(feature = "no-ifma")))]
            avx512::engine().filter(|_| lanes > LANES / 2),
            #[cfg(target_arch = "x86_64")]
            sha_ni::engine(),
        ];
        found.into_iter().flatten().map(move |compress| Self { lanes, compress })
    }

    #[expect(unsafe_code, reason = "calls code for features that were found at run time")]
    fn compress(self, state: &mut State, block: &Block) {
        // SAFETY: an engine exists only where its features do.
        unsafe { (self.compress)(state, block, self.lanes) }
    }

    /// Ends hashes that have taken one block.
    ///
    /// # Panics
    /// If the message and its padding need more than two.
    fn finish(self, mut state: State, message: &[&[Part<Self>]]) -> State {
        let (mut same, mut end) = ([0; 2 * BLOCK], 0);
        let mut own = [None; 2 * BLOCK / size_of::<Hash>()];
        for part in message.iter().copied().flatten() {
            end += match *part {
                Part::Same(bytes) => {
                    same[end..][..bytes.len()].copy_from_slice(bytes);
                    bytes.len()
                }
                Part::Each(values) => {
                    own[end / size_of::<Hash>()] = Some((end, values));
                    size_of::<Hash>()
                }
            };
        }
        let padded = (end + 9).next_multiple_of(BLOCK);
        same[end] = 0x80;
        same[padded - 8..padded].copy_from_slice(&(8 * (BLOCK + end) as u64).to_be_bytes());
        let mut words = [[0; LANES]; 2 * BLOCK / 4];
        for (word, bytes) in words.iter_mut().zip(same[..padded].as_chunks().0) {
            *word = [u32::from_be_bytes(*bytes); LANES];
        }
        for (start, values) in own.into_iter().flatten() {
            let shift = 8 * (start % 4) as u32;
            for (at, value) in (start / 4..).zip(values) {
                for lane in 0..LANES {
                    words[at][lane] |= value[lane] >> shift;
                    words[at + 1][lane] |= value[lane] << 1 << (31 - shift);
                }
            }
        }
        words[..padded / 4].as_chunks().0.iter().for_each(|block| self.compress(&mut state, block));
        state
    }
}

impl Hmac for Abreast {
    type Values = State;
    type Keyed = [State; 2];

    fn load<'a>(self, each: impl Fn(usize) -> &'a Hash) -> State {
        let mut values = State::default();
        for lane in 0..self.lanes {
            for (word, bytes) in values.iter_mut().zip(each(lane).as_chunks().0) {
                word[lane] = u32::from_be_bytes(*bytes);
            }
        }
        values
    }

    fn lane(values: &State, lane: usize) -> Hash {
        zerocopy::transmute!(values.each_ref().map(|word| word[lane].to_be_bytes()))
    }

    fn keyed(self, keys: &State) -> [State; 2] {
        [0x3636_3636, 0x5c5c_5c5c].map(|pad| {
            let (mut state, mut block) = (START.map(|word| [word; LANES]), [[pad; LANES]; 16]);
            let words = block.as_flattened_mut().iter_mut().zip(keys.as_flattened());
            words.for_each(|(pad, key)| *pad ^= key);
            self.compress(&mut state, &block);
            state
        })
    }

    fn tags(self, [inner, outer]: &[State; 2], message: &[&[Part<Self>]]) -> State {
        self.finish(*outer, &[&[Part::Each(&self.finish(*inner, message))]])
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::hmac::{HMAC_SHA256, Key, sign};
    use rand::{Rng as _, SeedableRng};

    use super::*;

    /// The lanes' own values start at every offset, in messages of every length that fits.
    fn compare<H: Hmac>(hmac: H, lanes: usize) {
        let mut rng = crate::Rng::from_seed([2; 32]);
        let ([keys, own], same): ([[Hash; LANES]; 2], [u8; 119]) = rng.random();
        let (keyed, values) = (hmac.keyed(&hmac.load(|at| &keys[at])), hmac.load(|at| &own[at]));
        for (count, len) in (0..=3).flat_map(|n| (0..=119 - 32 * n).map(move |len| (n, len))) {
            let (head, tail) = same[..len].split_at(len - len % 3);
            let middle = Vec::from_iter((0..count).map(|_| Part::Each(&values)));
            let tags = hmac.tags(&keyed, &[&[Part::Same(head)], &middle, &[Part::Same(tail)]]);
            for lane in 0..lanes {
                let whole = [head, &own[lane].repeat(count), tail].concat();
                let want = sign(&Key::new(HMAC_SHA256, &keys[lane]), &whole);
                assert_eq!(H::lane(&tags, lane), want.as_ref(), "lane {lane} of {lanes}, {len}");
            }
        }
    }

    #[test]
    fn every_lane_of_every_engine_gets_the_tag_that_another_library_gives() {
        compare(Alone, 1);
        (1..=LANES).flat_map(Abreast::all).for_each(|hmac| compare(hmac, hmac.lanes));
    }
}
