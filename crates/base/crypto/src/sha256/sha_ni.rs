//! Four hashes in turn on the SHA instructions, each filling the others' waits.

use std::arch::x86_64::{
    __m128i, _mm_add_epi32 as add, _mm_alignr_epi8, _mm_set_epi64x, _mm_sha256msg1_epu32,
    _mm_sha256msg2_epu32, _mm_sha256rnds2_epu32, _mm_shuffle_epi8, _mm_shuffle_epi32,
};

use zerocopy::transmute;

use super::{Block, Engine, ROUND_CONSTANTS, State, fetch, sixteen};

const LANES: usize = 4;

pub fn engine() -> Option<Engine> {
    let is_there = is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3");
    is_there.then_some(Engine { lanes: LANES, compress })
}

#[target_feature(enable = "sha,ssse3")]
fn compress(states: &mut [State], runs: &[&[Block]]) {
    let states = states.as_mut_array::<LANES>().expect("4 lanes");
    let constants: [__m128i; 16] = transmute!(ROUND_CONSTANTS);
    let big_endian = _mm_set_epi64x(0x0c0d0e0f_08090a0b, 0x04050607_00010203);
    // The instructions keep a state as two vectors, in this order.
    let mut sums: [[__m128i; 2]; LANES] =
        states.map(|[a, b, c, d, e, f, g, h]| transmute!([f, e, b, a, h, g, d, c]));
    for at in 0..runs[0].len() {
        let mut words: [[__m128i; 4]; LANES] =
            std::array::from_fn(|lane| transmute!(fetch(runs[lane], at)));
        let mut working = sums;
        sixteen!(step => {
            for lane in 0..LANES {
                let ([abef, cdgh], words) = (&mut working[lane], &mut words[lane]);
                let word = |ahead: usize| words[(step + ahead) % 4];
                let next = if step < 4 {
                    _mm_shuffle_epi8(word(0), big_endian)
                } else {
                    let begun = _mm_sha256msg1_epu32(word(0), word(1));
                    _mm_sha256msg2_epu32(add(begun, _mm_alignr_epi8::<4>(word(3), word(2))), word(3))
                };
                words[step % 4] = next;
                let input = add(next, constants[step]);
                *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, input);
                *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(input));
            }
        });
        for (sum, more) in sums.as_flattened_mut().iter_mut().zip(working.as_flattened()) {
            *sum = add(*sum, *more);
        }
    }
    *states = sums
        .map(|sum| transmute!(sum))
        .map(|[f, e, b, a, h, g, d, c]: State| [a, b, c, d, e, f, g, h]);
}
