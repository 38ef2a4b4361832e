//! Sixteen hashes at once with AVX-512. Each vector holds one word of all sixteen.

use std::arch::x86_64::{
    __m512i, _mm512_add_epi32 as add, _mm512_ror_epi32 as rotate, _mm512_set1_epi32 as splat,
    _mm512_srli_epi32 as shift, _mm512_ternarylogic_epi32 as logic,
};

use zerocopy::transmute;

use super::{Block, Compress, ROUND_CONSTANTS, State, sixteen};

/// Truth tables of three inputs.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

pub fn engine() -> Option<Compress> {
    is_x86_feature_detected!("avx512f").then_some(compress)
}

#[target_feature(enable = "avx512f")]
fn compress(state: &mut State, block: &Block, _: usize) {
    let (mut sums, mut words): ([__m512i; 8], [__m512i; 16]) =
        (transmute!(*state), transmute!(*block));
    let mut working = sums;
    for (quarter, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        if quarter > 0 {
            sixteen!(step => {
                let (x, y) = (words[(step + 1) % 16], words[(step + 14) % 16]);
                let x = logic::<XOR>(rotate::<7>(x), rotate::<18>(x), shift::<3>(x));
                let y = logic::<XOR>(rotate::<17>(y), rotate::<19>(y), shift::<10>(y));
                words[step] = add(add(words[step], words[(step + 9) % 16]), add(x, y));
            });
        }
        sixteen!(step => {
            working = round(working, add(words[step], splat(constants[step] as i32)));
        });
    }
    for (sum, more) in sums.iter_mut().zip(working) {
        *sum = add(*sum, more);
    }
    *state = transmute!(sums);
}

#[inline]
#[target_feature(enable = "avx512f")]
fn round([a, b, c, d, e, f, g, h]: [__m512i; 8], input: __m512i) -> [__m512i; 8] {
    let of_e = logic::<XOR>(rotate::<6>(e), rotate::<11>(e), rotate::<25>(e));
    let of_a = logic::<XOR>(rotate::<2>(a), rotate::<13>(a), rotate::<22>(a));
    let first = add(add(add(h, input), logic::<CHOOSE>(e, f, g)), of_e);
    [add(first, add(of_a, logic::<MAJORITY>(a, b, c))), a, b, c, add(d, first), e, f, g]
}
