//! Four hashes in turn on the SHA instructions, each filling the others' waits.

use std::arch::x86_64::{
    __m128i, _mm_add_epi32 as add, _mm_alignr_epi8, _mm_sha256msg1_epu32, _mm_sha256msg2_epu32,
    _mm_sha256rnds2_epu32, _mm_shuffle_epi32, _mm_unpackhi_epi32, _mm_unpackhi_epi64,
    _mm_unpacklo_epi32, _mm_unpacklo_epi64,
};

use zerocopy::transmute;

use super::{Block, Compress, ROUND_CONSTANTS, State, Word, sixteen};

/// The instructions keep a state as two vectors, of these words.
const HALVES: [[usize; 4]; 2] = [[5, 4, 1, 0], [7, 6, 3, 2]];

pub fn engine() -> Option<Compress> {
    (is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3")).then_some(compress)
}

#[target_feature(enable = "sha,ssse3")]
fn compress(state: &mut State, block: &Block, lanes: usize) {
    let constants: [__m128i; 16] = transmute!(ROUND_CONSTANTS);
    for four in 0..lanes.div_ceil(4) {
        let sums = [by_lane(state, HALVES[0], four), by_lane(state, HALVES[1], four)];
        let ([mut abef, mut cdgh], mut words) = (sums, [sums[0]; 4]);
        sixteen!(step => {
            if step < 4 {
                words[step % 4] = by_lane(block, [0, 1, 2, 3].map(|at| 4 * step + at), four);
            }
            for lane in 0..4 {
                if step >= 4 {
                    let word = |ahead: usize| words[(step + ahead) % 4][lane];
                    let begun = _mm_sha256msg1_epu32(word(0), word(1));
                    let middle = add(begun, _mm_alignr_epi8::<4>(word(3), word(2)));
                    words[step % 4][lane] = _mm_sha256msg2_epu32(middle, word(3));
                }
                let input = add(words[step % 4][lane], constants[step]);
                cdgh[lane] = _mm_sha256rnds2_epu32(cdgh[lane], abef[lane], input);
                let rest = _mm_shuffle_epi32::<0x0e>(input);
                abef[lane] = _mm_sha256rnds2_epu32(abef[lane], cdgh[lane], rest);
            }
        });
        for ((half, mut sums), more) in HALVES.into_iter().zip(sums).zip([abef, cdgh]) {
            (0..4).for_each(|lane| sums[lane] = add(sums[lane], more[lane]));
            for (word, lanes) in half.into_iter().zip(transpose(sums)) {
                state[word].as_chunks_mut::<4>().0[four] = transmute!(lanes);
            }
        }
    }
}

/// Four chosen words, as a vector for each of four lanes.
#[inline]
#[target_feature(enable = "sse2")]
fn by_lane(words: &[Word], [a, b, c, d]: [usize; 4], four: usize) -> [__m128i; 4] {
    let of = |word: usize| words[word].as_chunks::<4>().0[four];
    transpose(transmute!([of(a), of(b), of(c), of(d)]))
}

#[inline]
#[target_feature(enable = "sse2")]
fn transpose([a, b, c, d]: [__m128i; 4]) -> [__m128i; 4] {
    let (ab, cd) = (_mm_unpacklo_epi32(a, b), _mm_unpacklo_epi32(c, d));
    let (upper_ab, upper_cd) = (_mm_unpackhi_epi32(a, b), _mm_unpackhi_epi32(c, d));
    [
        _mm_unpacklo_epi64(ab, cd),
        _mm_unpackhi_epi64(ab, cd),
        _mm_unpacklo_epi64(upper_ab, upper_cd),
        _mm_unpackhi_epi64(upper_ab, upper_cd),
    ]
}
