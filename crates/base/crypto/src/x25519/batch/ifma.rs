//! Arithmetic modulo p = 2^255 - 19 on eight numbers at once, with AVX-512 IFMA.
//!
//! A number is five limbs in radix 2^51, and each vector holds one limb of all eight. IFMA reads
//! only the low 52 bits of a factor, so two types keep the bounds:
//!
//! | Type | Every limb is below | Comes from | Can be |
//! | --- | --- | --- | --- |
//! | [`Tight`] | 2^52 | a carry | multiplied |
//! | [`Loose`] | 2^61 - 2^15 | a product | added, subtracted, carried |
//!
//! No branch and no address depends on a value.

use std::arch::x86_64::{
    __m512i, __mmask8, _mm256_extract_epi64 as extract, _mm512_add_epi64 as add,
    _mm512_and_si512 as and, _mm512_cmpeq_epi64_mask, _mm512_extracti64x4_epi64 as half,
    _mm512_madd52hi_epu64 as add_high, _mm512_madd52lo_epu64 as add_low, _mm512_mask_blend_epi64,
    _mm512_mullo_epi64, _mm512_permutexvar_epi64, _mm512_set1_epi64 as splat, _mm512_setr_epi64,
    _mm512_srli_epi64 as shift_right, _mm512_srlv_epi64, _mm512_sub_epi64 as sub,
    _mm512_test_epi64_mask,
};

use zeroize::Zeroize;

use super::Engine;

macro_rules! vectorised {
    ($($function:item)*) => { $(#[target_feature(enable = "avx512ifma,avx512dq")] $function)* };
}

#[path = "curve/mod.rs"]
#[expect(clippy::duplicate_mod, reason = "it is compiled over each field")]
mod curve;

use curve::LANES;

pub fn engine() -> Option<Engine> {
    let engine = Engine { fewest: 2, agree_all: curve::agree_all, offer_all: curve::offer_all };
    let found = is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq");
    found.then_some(engine)
}

const MASK: i64 = (1 << 51) - 1;

#[derive(Clone, Copy, Zeroize)]
struct Tight([__m512i; 5]);

#[derive(Clone, Copy)]
struct Loose([__m512i; 5]);

impl Tight {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn small(number: u16) -> Self {
        Self([splat(number.into()), splat(0), splat(0), splat(0), splat(0)])
    }

    /// Reads little-endian numbers without their top bit. Each limb is below 2^51.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn load(lanes: [&[u8; 32]; LANES]) -> Self {
        Self(std::array::from_fn(|limb| {
            let start = (51 * limb / 8).min(24);
            let [a, b, c, d, e, f, g, h] = lanes.map(|bytes| {
                let word = u64::from_le_bytes(*bytes[start..].first_chunk().expect("8 of 32"));
                (word >> (51 * limb - 8 * start)) as i64 & MASK
            });
            _mm512_setr_epi64(a, b, c, d, e, f, g, h)
        }))
    }

    /// Writes the residues below p.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn store(&self) -> [[u8; 32]; LANES] {
        let limbs = self.canonical().0.map(|limb| {
            [half::<0>(limb), half::<1>(limb)]
                .map(|v| [extract::<0>(v), extract::<1>(v), extract::<2>(v), extract::<3>(v)])
        });
        std::array::from_fn(|lane| {
            let [a, b, c, d, e] = limbs.map(|limb| limb[lane / 4][lane % 4] as u128);
            let halves = [a | b << 51 | c << 102, c >> 26 | d << 25 | e << 76];
            halves.map(u128::to_le_bytes).as_flattened().try_into().expect("twice 16 bytes")
        })
    }

    /// IFMA splits a product at bit 52, so the high half counts twice in the next column.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn mul(&self, other: &Self) -> Loose {
        let (a, b, mut columns) = (&self.0, &other.0, [splat(0); 10]);
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j + 1] = add_high(columns[i + j + 1], a[i], b[j]);
            }
        }
        double(&mut columns);
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j] = add_low(columns[i + j], a[i], b[j]);
            }
        }
        fold(&columns)
    }

    /// The columns of [`Self::mul`], from the terms that count four times, twice and once.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn square(&self) -> Loose {
        const PAIRS: [(usize, usize); 10] =
            [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)];
        let (a, mut columns) = (&self.0, [splat(0); 10]);
        for &(i, j) in &PAIRS {
            columns[i + j + 1] = add_high(columns[i + j + 1], a[i], a[j]);
        }
        double(&mut columns);
        for &(i, j) in &PAIRS {
            columns[i + j] = add_low(columns[i + j], a[i], a[j]);
        }
        for i in 0..5 {
            columns[2 * i + 1] = add_high(columns[2 * i + 1], a[i], a[i]);
        }
        double(&mut columns);
        for i in 0..5 {
            columns[2 * i] = add_low(columns[2 * i], a[i], a[i]);
        }
        fold(&columns)
    }

    /// `self * factor + term`. The columns stay below 4 * 2^52.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn mul_small_add(&self, factor: u32, term: &Self) -> Loose {
        let (factor, mut columns) = (splat(factor.into()), [splat(0); 10]);
        for i in 0..5 {
            let high = add_high(splat(0), self.0[i], factor);
            columns[i] = add(columns[i], add_low(term.0[i], self.0[i], factor));
            columns[i + 1] = add(high, high);
        }
        fold(&columns)
    }

    fn loose(&self) -> Loose {
        Loose(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn twice(mut self) -> Loose {
        double(&mut self.0);
        self.loose()
    }

    /// The lanes that are zero modulo p.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn zeros(&self) -> __mmask8 {
        let [a, b, c, d, e] = self.canonical().0;
        _mm512_cmpeq_epi64_mask(add(add(add(a, b), add(c, d)), e), splat(0))
    }

    /// `other` in the lanes of `mask`, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn or_where(mut self, mask: __mmask8, other: &Self) -> Self {
        for i in 0..5 {
            self.0[i] = _mm512_mask_blend_epi64(mask, self.0[i], other.0[i]);
        }
        self
    }

    /// In each lane, the lane of `self` that the low three bits of `index` name. This is a
    /// shuffle between registers, so the cache learns nothing.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn pick(mut self, index: __m512i) -> Self {
        for i in 0..5 {
            self.0[i] = _mm512_permutexvar_epi64(index, self.0[i]);
        }
        self
    }

    /// For a loaded number, its bits from `position` to the end of that limb. No octal digit
    /// straddles two limbs.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn bits_from(&self, position: usize) -> __m512i {
        _mm512_srlv_epi64(self.0[position / 51], splat((position % 51) as i64))
    }

    /// For a loaded number, the lanes in which a bit is set.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn bit(&self, position: usize) -> __mmask8 {
        _mm512_test_epi64_mask(self.bits_from(position), splat(1))
    }

    /// After a carry the number is below 2p, and it reaches p exactly if adding 19 reaches 2^255.
    /// In that case, adding 19 and dropping bit 255 subtracts p.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn canonical(&self) -> Self {
        let mut limbs = self.loose().carry().0;
        let mut excess = splat(19);
        for limb in limbs {
            excess = shift_right::<51>(add(limb, excess));
        }
        let mut carry = add_low(splat(0), excess, splat(19));
        for limb in &mut limbs {
            let sum = add(*limb, carry);
            (*limb, carry) = (and(sum, splat(MASK)), shift_right::<51>(sum));
        }
        Self(limbs)
    }
}

impl Loose {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn plus(mut self, other: &Self) -> Tight {
        for i in 0..5 {
            self.0[i] = add(self.0[i], other.0[i]);
        }
        self.carry()
    }

    /// Adds 2^10 * p first. Its limbs exceed any loose limb, and the sums stay below 2^62.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn minus(mut self, other: &Self) -> Tight {
        for i in 0..5 {
            let p = if i == 0 { MASK - 18 } else { MASK };
            self.0[i] = sub(add(self.0[i], splat(p << 10)), other.0[i]);
        }
        self.carry()
    }

    /// Carries all limbs at once. Any 64-bit limbs end below 2^51 + 19 * 2^13.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn carry(&self) -> Tight {
        let mut limbs = self.0;
        for (i, limb) in limbs.iter_mut().enumerate() {
            let (kept, carry) = (and(*limb, splat(MASK)), shift_right::<51>(self.0[(i + 4) % 5]));
            *limb = if i == 0 { add_low(kept, carry, splat(19)) } else { add(kept, carry) };
        }
        Tight(limbs)
    }
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn double<const N: usize>(columns: &mut [__m512i; N]) {
    for column in columns {
        *column = add(*column, *column);
    }
}

/// Folds the upper five columns down, as 2^255 = 19. A column has at most five low halves and
/// five doubled high halves, so it is below 15 * 2^52, and a limb is below 300 * 2^52 < 2^61 - 2^15.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn fold(columns: &[__m512i; 10]) -> Loose {
    let mut limbs = [splat(0); 5];
    for i in 0..5 {
        limbs[i] = add(columns[i], _mm512_mullo_epi64(columns[i + 5], splat(19)));
    }
    Loose(limbs)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Random inputs never come near the bounds, so this puts every limb on them.
    #[test]
    #[expect(unsafe_code, reason = "calls code for processor features that were found")]
    fn limbs_at_their_bounds_give_what_reduced_limbs_give() {
        if engine().is_some() {
            // SAFETY: an engine exists only where its features do.
            unsafe { compare_at_the_bounds() }
        }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn compare_at_the_bounds() {
        let (tight, loose) = ((1 << 52) - 1, (1 << 61) - (1 << 15) - 1);
        let below = |limbs: [__m512i; 5], most: i64| {
            let holds = |&limb| std::arch::x86_64::_mm512_cmple_epu64_mask(limb, splat(most)) == !0;
            assert!(limbs.iter().all(holds));
        };
        // Each limb full or empty, in every combination.
        let corner =
            |bits: u32, full| std::array::from_fn(|i| splat(full * i64::from(bits >> i & 1)));
        for (left, right) in (0..32).flat_map(|left| (0..32).map(move |right| (left, right))) {
            let (a, b) = (Tight(corner(left, tight)), Tight(corner(right, tight)));
            let products = |a: &Tight, b: &Tight| [a.mul(b), a.square(), a.mul_small_add(!0, b)];
            let reduced = products(&a.canonical(), &b.canonical());
            for (got, want) in products(&a, &b).iter().zip(reduced) {
                below(got.0, loose);
                assert_eq!(got.carry().store(), want.carry().store());
            }

            let (a, b) = (Loose(corner(left, loose)), Loose(corner(right, loose)));
            let sums = |a: &Loose, b: &Loose| [a.plus(b), a.minus(b)];
            let reduced = sums(&a.carry().canonical().loose(), &b.carry().canonical().loose());
            for (got, want) in sums(&a, &b).iter().zip(reduced) {
                below(got.0, tight);
                assert_eq!(got.store(), want.store());
            }
        }
    }
}
