//! Arithmetic modulo p = 2^255 - 19 on eight numbers at once, with AVX2.
//!
//! A number is ten limbs of 26 and 25 bits in turn, and each vector holds one limb of all eight in
//! 32 bits apiece. A product takes the even lanes and then the odd ones, in 64 bits apiece. A
//! factor times 19 must still fit 32 bits, so two types keep the bounds:
//!
//! | Type | A limb of w bits is below | Comes from | Can be |
//! | --- | --- | --- | --- |
//! | [`Tight`] | 3 * 2^w + 2^13 | a sum or a difference | multiplied |
//! | [`Loose`] | 2^w + 2^13 | a product, which is carried at once | added, subtracted |
//!
//! The types are named for what `curve` may do with them, and their sizes are the other way round
//! from IFMA's. No branch and no address depends on a value.

use std::arch::x86_64::{
    __m256i, _mm256_add_epi32 as add, _mm256_add_epi64 as add_wide, _mm256_and_si256 as and,
    _mm256_blendv_epi8, _mm256_castsi256_ps, _mm256_cmpeq_epi32 as equal,
    _mm256_extract_epi64 as extract, _mm256_movemask_ps, _mm256_mul_epu32 as mul_wide,
    _mm256_mullo_epi32, _mm256_or_si256 as or, _mm256_permutevar8x32_epi32,
    _mm256_set1_epi32 as splat, _mm256_set1_epi64x as splat_wide, _mm256_setr_epi32,
    _mm256_slli_epi64, _mm256_sllv_epi32, _mm256_srli_epi64, _mm256_srlv_epi32, _mm256_srlv_epi64,
    _mm256_sub_epi32 as sub,
};

use zeroize::Zeroize;

use super::Engine;

macro_rules! vectorised {
    ($($function:item)*) => { $(#[target_feature(enable = "avx2")] $function)* };
}

#[path = "curve/mod.rs"]
mod curve;

use curve::LANES;

pub fn engine() -> Option<Engine> {
    let engine = Engine { fewest: 6, agree_all: curve::agree_all, offer_all: curve::offer_all };
    is_x86_feature_detected!("avx2").then_some(engine)
}

type Limbs = [__m256i; 10];

#[derive(Clone, Copy, Zeroize)]
struct Tight(Limbs);

#[derive(Clone, Copy)]
struct Loose(Limbs);

/// A loop over the limbs, written out, because the compiler won't unroll a hundred products.
macro_rules! each_limb {
    ($limb:ident => $body:expr) => { each_limb!($limb => $body; 0 1 2 3 4 5 6 7 8 9) };
    ($limb:ident => $body:expr; $($index:literal)*) => { [$({ let $limb: usize = $index; $body }),*] };
}

/// The place of a limb's lowest bit.
const fn start(limb: usize) -> usize {
    (51 * limb).div_ceil(2)
}

const fn width(limb: usize) -> usize {
    26 - limb % 2
}

const fn mask(limb: usize) -> i32 {
    (1 << width(limb)) - 1
}

impl Tight {
    #[target_feature(enable = "avx2")]
    fn small(number: u16) -> Self {
        Self(each_limb!(i => splat(if i == 0 { number.into() } else { 0 })))
    }

    /// Reads little-endian numbers without their top bit. No limb exceeds its width.
    #[target_feature(enable = "avx2")]
    fn load(lanes: [&[u8; 32]; LANES]) -> Self {
        Self(std::array::from_fn(|limb| {
            let [a, b, c, d, e, f, g, h] = lanes.map(|bytes| {
                let word = *bytes[start(limb) / 8..].first_chunk().expect("4 of 32");
                (u32::from_le_bytes(word) >> (start(limb) % 8)) as i32 & mask(limb)
            });
            _mm256_setr_epi32(a, b, c, d, e, f, g, h)
        }))
    }

    /// Writes the residues below p.
    #[target_feature(enable = "avx2")]
    fn store(&self) -> [[u8; 32]; LANES] {
        let limbs = (self.canonical().0)
            .map(|v| [extract::<0>(v), extract::<1>(v), extract::<2>(v), extract::<3>(v)]);
        std::array::from_fn(|lane| {
            let mut halves = [0_u128; 2];
            for (limb, pairs) in limbs.iter().enumerate() {
                let value = (pairs[lane / 2] >> (32 * (lane % 2))) as u32;
                // Limb 5 starts at bit 128, so none straddles the halves.
                halves[limb / 5] |= u128::from(value) << (start(limb) % 128);
            }
            halves.map(u128::to_le_bytes).as_flattened().try_into().expect("twice 16 bytes")
        })
    }

    /// Two odd limbs' product counts twice, as each lies half a bit above its share of 255. A
    /// column is at most 124.5 times the square of the largest limb, which is below 2^63.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn mul(&self, other: &Self) -> Loose {
        by_halves(self, other, |a, b| {
            align_frame();
            let mut columns = [splat(0); 10];
            each_limb!(i => each_limb!(j => {
                add_product(&mut columns, i + j, times(a[i], 1 << (i & j & 1)), b[j]);
            }));
            columns
        })
    }

    /// The columns of [`Self::mul`], with each pair of limbs taken once.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn square(&self) -> Loose {
        by_halves(self, self, |a, _| {
            align_frame();
            let mut columns = [splat(0); 10];
            each_limb!(i => each_limb!(j => if i <= j {
                let count = (1 + i32::from(i < j)) << (i & j & 1);
                add_product(&mut columns, i + j, times(a[i], count), a[j]);
            }));
            columns
        })
    }

    /// `self * factor + term`.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn mul_small_add(&self, factor: u32, term: &Self) -> Loose {
        let (factor, one) = (splat(factor as i32), splat(1));
        by_halves(
            self,
            term,
            |a, b| each_limb!(i => add_wide(mul_wide(a[i], factor), mul_wide(b[i], one))),
        )
    }

    /// Carries all limbs at once. Any 32-bit limbs end below 2^w + 19 * 2^7.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn loose(&self) -> Loose {
        Loose(each_limb!(i => {
            let carry = shift_right(self.0[(i + 9) % 10], width(i + 9));
            add(and(self.0[i], splat(mask(i))), times(carry, if i == 0 { 19 } else { 1 }))
        }))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn twice(self) -> Loose {
        Self(each_limb!(i => times(self.0[i], 2))).loose()
    }

    /// The lanes that are zero modulo p.
    #[target_feature(enable = "avx2")]
    fn zeros(&self) -> u8 {
        let any = self.canonical().0.into_iter().fold(splat(0), |any, limb| or(any, limb));
        signs(equal(any, splat(0)))
    }

    /// `other` in the lanes of `mask`, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn or_where(self, mask: u8, other: &Self) -> Self {
        let bits = _mm256_setr_epi32(1, 2, 4, 8, 16, 32, 64, 128);
        let chosen = equal(and(splat(mask.into()), bits), bits);
        Self(each_limb!(i => _mm256_blendv_epi8(self.0[i], other.0[i], chosen)))
    }

    /// In each lane, the lane of `self` that the low three bits of `index` name. This is a
    /// shuffle between registers, so the cache learns nothing.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn pick(self, index: __m256i) -> Self {
        Self(each_limb!(i => _mm256_permutevar8x32_epi32(self.0[i], index)))
    }

    /// For a loaded number, at least three of its bits from `position` on.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn bits_from(&self, position: usize) -> __m256i {
        let limb = 2 * position / 51;
        let next = self.0.get(limb + 1).copied().unwrap_or(splat(0));
        let above = shift_left(next, start(limb + 1) - position);
        or(shift_right(self.0[limb], position - start(limb)), above)
    }

    /// For a loaded number, the lanes in which a bit is set.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn bit(&self, position: usize) -> u8 {
        signs(shift_left(self.bits_from(position), 31))
    }

    /// After a carry the number is below 2p, and it reaches p exactly if adding 19 reaches 2^255.
    /// In that case, adding 19 and dropping bit 255 subtracts p.
    #[target_feature(enable = "avx2")]
    fn canonical(&self) -> Self {
        let (limbs, mut excess) = (self.loose().0, splat(19));
        each_limb!(i => excess = shift_right(add(limbs[i], excess), width(i)));
        let mut sum = shift_left(times(excess, 19), width(9));
        Self(each_limb!(i => {
            sum = add(limbs[i], shift_right(sum, width(i + 9)));
            and(sum, splat(mask(i)))
        }))
    }
}

impl Loose {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn plus(self, other: &Self) -> Tight {
        Tight(each_limb!(i => add(self.0[i], other.0[i])))
    }

    /// Adds 2p first, whose limbs exceed any loose limb.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn minus(self, other: &Self) -> Tight {
        Tight(each_limb!(i => {
            let p = if i == 0 { mask(i) - 18 } else { mask(i) };
            sub(add(self.0[i], splat(2 * p)), other.0[i])
        }))
    }

    fn carry(&self) -> Tight {
        Tight(self.0)
    }
}

vectorised!(
    /// Finds the columns of the even lanes and of the odd ones, and carries them.
    #[inline]
    fn by_halves(a: &Tight, b: &Tight, columns: impl Fn(&Limbs, &Limbs) -> Limbs) -> Loose {
        align_frame();
        let odd = |Tight(limbs): &Tight| each_limb!(i => _mm256_srli_epi64::<32>(limbs[i]));
        let (even, odd) = (columns(&a.0, &b.0), columns(&odd(a), &odd(b)));
        let (even, odd) = (carried(even), carried(odd));
        Loose(each_limb!(i => or(even[i], _mm256_slli_epi64::<32>(odd[i]))))
    }

    /// Puts a vector in the caller's frame, which gets the frame aligned. The compiler doesn't align
    /// one for spills alone, and a spill across two pages makes a ladder half as slow again.
    #[inline]
    fn align_frame() {
        std::hint::black_box(&splat(0));
    }

    /// Columns from the tenth on wrap round, as 2^255 = 19.
    #[inline]
    fn add_product(columns: &mut Limbs, column: usize, a: __m256i, b: __m256i) {
        let b = if column < 10 { b } else { times(b, 19) };
        columns[column % 10] = add_wide(columns[column % 10], mul_wide(a, b));
    }

    /// Carries columns below 2^63 in two chains, which leave under 2^13 extra on limbs 1 and 5.
    #[inline]
    fn carried(mut columns: Limbs) -> Limbs {
        each_limb!(i => {
            let mut carry = _mm256_srlv_epi64(columns[i], splat_wide(width(i) as i64));
            if i == 9 {
                let more = add_wide(_mm256_slli_epi64::<4>(carry), _mm256_slli_epi64::<1>(carry));
                carry = add_wide(carry, more);
            }
            columns[i] = and(columns[i], splat_wide(mask(i).into()));
            columns[(i + 1) % 10] = add_wide(columns[(i + 1) % 10], carry);
        }; 0 4 1 5 2 6 3 7 4 8 9 0);
        columns
    }

    #[inline]
    fn times(limb: __m256i, factor: i32) -> __m256i {
        _mm256_mullo_epi32(limb, splat(factor))
    }

    #[inline]
    fn shift_left(limb: __m256i, bits: usize) -> __m256i {
        _mm256_sllv_epi32(limb, splat(bits as i32))
    }

    #[inline]
    fn shift_right(limb: __m256i, bits: usize) -> __m256i {
        _mm256_srlv_epi32(limb, splat(bits as i32))
    }

    /// The top bit of each lane.
    #[inline]
    fn signs(lanes: __m256i) -> u8 {
        _mm256_movemask_ps(_mm256_castsi256_ps(lanes)) as u8
    }
);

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

    #[target_feature(enable = "avx2")]
    fn compare_at_the_bounds() {
        let (tight, loose) = (3, 1);
        let most = |size: i32, limb| splat((size << width(limb)) + (1 << 13) - 1);
        let below = |limbs: Limbs, size| {
            let least = |i| std::arch::x86_64::_mm256_min_epu32(limbs[i], most(size, i));
            assert!((0..10).all(|i| signs(equal(least(i), limbs[i])) == !0));
        };
        // Each limb full or empty, in every combination, against a few of them.
        let corner = |bits: i32, size| each_limb!(i => times(most(size, i), bits >> i & 1));
        let others = |left| [0, 0x155, 0x2aa, 0x3ff, left, !left].map(move |right| (left, right));
        for (left, right) in (0..1024).flat_map(others) {
            let (a, b) = (Tight(corner(left, tight)), Tight(corner(right, tight)));
            let products = |a: &Tight, b: &Tight| {
                [a.mul(b), a.square(), a.mul_small_add(!0, b), a.twice(), a.loose()]
            };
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
