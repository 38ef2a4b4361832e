//! Sixteen hashes at once with AVX-512. Each vector holds one word of all sixteen.

use std::arch::x86_64::{
    __m512i, _mm_set_epi64x, _mm512_add_epi32 as add, _mm512_broadcast_i32x4,
    _mm512_permutex2var_epi32 as pick, _mm512_ror_epi32 as rotate, _mm512_set1_epi32 as splat,
    _mm512_shuffle_epi8, _mm512_srli_epi32 as shift, _mm512_ternarylogic_epi32 as logic,
};

use zerocopy::transmute;

use super::{Block, Engine, LANES, ROUND_CONSTANTS, State, fetch, sixteen};

/// Truth tables of three inputs.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

pub fn engine() -> Option<Engine> {
    let is_there = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
    is_there.then_some(Engine { lanes: LANES, compress })
}

#[target_feature(enable = "avx512f,avx512bw")]
fn compress(states: &mut [State], runs: &[&[Block]]) {
    let states = states.as_mut_array::<LANES>().expect("16 lanes");
    let big_endian =
        _mm512_broadcast_i32x4(_mm_set_epi64x(0x0c0d0e0f_08090a0b, 0x04050607_00010203));
    let mut sums: [__m512i; 8] =
        std::array::from_fn(|word| transmute!(states.map(|one| one[word])));
    for at in 0..runs[0].len() {
        let mut words = [big_endian; 16];
        sixteen!(lane => {
            words[lane] = _mm512_shuffle_epi8(transmute!(fetch(runs[lane], at)), big_endian);
        });
        transpose(&mut words);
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
    }
    let sums: [[u32; LANES]; 8] = transmute!(sums);
    *states = std::array::from_fn(|lane| std::array::from_fn(|word| sums[word][lane]));
}

#[inline]
#[target_feature(enable = "avx512f")]
fn round([a, b, c, d, e, f, g, h]: [__m512i; 8], input: __m512i) -> [__m512i; 8] {
    let of_e = logic::<XOR>(rotate::<6>(e), rotate::<11>(e), rotate::<25>(e));
    let of_a = logic::<XOR>(rotate::<2>(a), rotate::<13>(a), rotate::<22>(a));
    let first = add(add(add(h, input), logic::<CHOOSE>(e, f, g)), of_e);
    [add(first, add(of_a, logic::<MAJORITY>(a, b, c))), a, b, c, add(d, first), e, f, g]
}

/// Four perfect shuffles of 256 words turn rows into columns.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose(rows: &mut [__m512i; 16]) {
    let low = transmute!([0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23]);
    let halves = [low, add(low, splat(8))];
    for _ in 0..4 {
        let old = *rows;
        sixteen!(row => { rows[row] = pick(old[row / 2], halves[row % 2], old[row / 2 + 8]) });
    }
}
