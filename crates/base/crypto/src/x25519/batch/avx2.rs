//! Arithmetic modulo p = 2^255 - 19 on eight numbers at once, with AVX2 and FMA.
//!
//! A number is five limbs in radix 2^51, and each vector holds one limb of four numbers. AVX2
//! multiplies only 32-bit integers, but a fused multiply-add of doubles sees a whole product of 51
//! bits by 51, and two of them give its halves exactly. Two types keep the bounds:
//!
//! | Type | Every limb is | Comes from | Can be |
//! | --- | --- | --- | --- |
//! | [`Tight`] | a double, whole and below 2^51 + 2^18 | a carry | multiplied |
//! | [`Loose`] | an integer below 2^61 - 2^15 | a product | added, subtracted, carried |
//!
//! No branch and no address depends on a value, and no value is subnormal. The bounds take rounding
//! to be to the nearest, as all Rust code may.

use std::arch::asm;
use std::arch::x86_64::{
    __m256d, __m256i, _mm256_add_epi64 as add, _mm256_add_pd, _mm256_and_si256 as and,
    _mm256_blendv_pd, _mm256_castpd_si256 as bits, _mm256_castsi256_pd as from_bits,
    _mm256_cmpeq_epi64 as equal, _mm256_fmadd_pd as fused, _mm256_movemask_pd,
    _mm256_mul_epu32 as mul_small, _mm256_permutevar8x32_epi32, _mm256_set1_epi64x as splat,
    _mm256_set1_pd as splat_double, _mm256_setr_epi64x, _mm256_slli_epi64 as shift_left,
    _mm256_sllv_epi64, _mm256_srli_epi64 as shift_right, _mm256_srlv_epi64,
    _mm256_sub_epi64 as sub, _mm256_sub_pd,
};

use zerocopy::transmute;
use zeroize::Zeroize;

use super::Engine;

macro_rules! vectorised {
    ($($function:item)*) => { $(#[target_feature(enable = "avx2,fma")] $function)* };
}

#[path = "curve/mod.rs"]
mod curve;

use curve::LANES;

pub fn engine() -> Option<Engine> {
    let engine = Engine { fewest: 4, agree_all: curve::agree_all, offer_all: curve::offer_all };
    (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")).then_some(engine)
}

const MASK: i64 = (1 << 51) - 1;

/// From here to 2^53 doubles are 1 apart, so the low bits of this plus a number are that number.
const UNITS: f64 = (1_u64 << 52) as f64;

/// Adding this to a product rounds it to a multiple of 2^51, which the sum's low bits count.
const HIGH: f64 = (1_u128 << 103) as f64;

/// What the rounding left out is within 2^50 of zero, so with this it is in the range of [`UNITS`].
const LOW: f64 = UNITS * 1.5;

/// Lanes 0 to 3, and then lanes 4 to 7.
#[derive(Clone, Copy, Zeroize)]
struct Tight([[__m256d; 5]; 2]);

#[derive(Clone, Copy)]
struct Loose([[__m256i; 5]; 2]);

/// A loop over the limbs, written out, because the compiler won't unroll the products.
macro_rules! each_limb {
    ($limb:ident => $body:expr) => { each_limb!($limb => $body; 0 1 2 3 4) };
    ($limb:ident => $body:expr; $($index:literal)*) => { [$({ let $limb: usize = $index; $body }),*] };
}

macro_rules! each_half {
    ($half:ident => $body:expr) => { each_limb!($half => $body; 0 1) };
}

impl Tight {
    vectorised!(
        fn small(number: u16) -> Self {
            Self([each_limb!(i => splat_double(if i == 0 { number.into() } else { 0.0 })); 2])
        }

        /// Reads little-endian numbers without their top bit. Each limb is below 2^51.
        fn load(lanes: [&[u8; 32]; LANES]) -> Self {
            Self(each_half!(h => each_limb!(i => {
                let start = (51 * i / 8).min(24);
                let limbs = each_limb!(lane => {
                    let word = lanes[4 * h + lane][start..].first_chunk().expect("8 of 32");
                    (u64::from_le_bytes(*word) >> (51 * i - 8 * start)) as i64 & MASK
                }; 0 1 2 3);
                to_double(transmute!(limbs))
            })))
        }

        /// Writes the residues below p.
        fn store(&self) -> [[u8; 32]; LANES] {
            let limbs: [[[u64; 4]; 5]; 2] = transmute!(self.canonical().0);
            std::array::from_fn(|lane| {
                let [a, b, c, d, e] = limbs[lane / 4].map(|limb| u128::from(limb[lane % 4]));
                transmute!(
                    [a | b << 51 | c << 102, c >> 26 | d << 25 | e << 76].map(u128::to_le_bytes)
                )
            })
        }

        #[inline(never)]
        fn mul(&self, other: &Self) -> Loose {
            Loose(each_half!(h => {
                let (a, b, mut columns) = (&self.0[h], &other.0[h], Columns::new());
                each_limb!(i => each_limb!(j => columns.add(i + j, a[i], b[j])));
                columns.fold()
            }))
        }

        /// The columns of [`Self::mul`], with each pair of limbs taken once.
        #[inline(never)]
        fn square(&self) -> Loose {
            Loose(each_half!(h => {
                let (a, mut columns) = (&self.0[h], Columns::new());
                each_limb!(i => each_limb!(j => if i < j { columns.add(i + j, a[i], a[j]) }));
                columns.double();
                each_limb!(i => columns.add(2 * i, a[i], a[i]));
                columns.fold()
            }))
        }

        /// `self * factor + term`.
        #[inline]
        fn mul_small_add(&self, factor: u32, term: &Self) -> Loose {
            Loose(each_half!(h => {
                let mut columns = Columns::new();
                each_limb!(i => columns.add(i, self.0[h][i], splat_double(factor.into())));
                let product = columns.fold();
                each_limb!(i => add(product[i], to_integer(term.0[h][i])))
            }))
        }

        #[inline]
        fn loose(&self) -> Loose {
            Loose(each_half!(h => each_limb!(i => to_integer(self.0[h][i]))))
        }

        #[inline]
        fn twice(self) -> Loose {
            let Loose(once) = self.loose();
            Loose(each_half!(h => each_limb!(i => add(once[h][i], once[h][i]))))
        }

        /// The lanes that are zero modulo p.
        fn zeros(&self) -> u8 {
            let Loose(limbs) = self.canonical();
            signs(each_half!(h => {
                let [a, b, c, d, e] = limbs[h];
                equal(add(add(add(a, b), add(c, d)), e), splat(0))
            }))
        }

        /// `other` in the lanes of `mask`, and `self` in the rest.
        #[inline]
        fn or_where(self, mask: u8, other: &Self) -> Self {
            Self(each_half!(h => {
                let to_sign = sub(_mm256_setr_epi64x(63, 62, 61, 60), splat(4 * h as i64));
                let chosen = from_bits(_mm256_sllv_epi64(splat(mask.into()), to_sign));
                each_limb!(i => _mm256_blendv_pd(self.0[h][i], other.0[h][i], chosen))
            }))
        }

        /// In each lane, the lane of `self` that the low three bits of `index` name. This is a
        /// shuffle between registers, so the cache learns nothing.
        #[inline]
        fn pick(self, index: [__m256i; 2]) -> Self {
            Self(each_half!(h => {
                // The shuffle moves 32 bits at a time: lane n is its words 2n and 2n + 1.
                let first = shift_left::<1>(and(index[h], splat(3)));
                let words = add(add(first, shift_left::<32>(first)), splat(1 << 32));
                let of = |limb| from_bits(_mm256_permutevar8x32_epi32(bits(limb), words));
                let is_upper = from_bits(shift_left::<61>(index[h]));
                each_limb!(i => _mm256_blendv_pd(of(self.0[0][i]), of(self.0[1][i]), is_upper))
            }))
        }

        /// For a loaded number, its bits from `position` to the end of that limb.
        #[inline]
        fn bits_from(&self, position: usize) -> [__m256i; 2] {
            let by = splat((position % 51) as i64);
            each_half!(h => _mm256_srlv_epi64(to_integer(self.0[h][position / 51]), by))
        }

        /// For a loaded number, the lanes in which a bit is set.
        #[inline]
        fn bit(&self, position: usize) -> u8 {
            let from = self.bits_from(position);
            signs(each_half!(h => shift_left::<63>(from[h])))
        }

        /// The number is below 2p, and it reaches p exactly if adding 19 reaches 2^255. In that
        /// case, adding 19 and dropping bit 255 subtracts p.
        fn canonical(&self) -> Loose {
            let Loose(limbs) = self.loose();
            Loose(each_half!(h => {
                let mut excess = splat(19);
                each_limb!(i => excess = shift_right::<51>(add(limbs[h][i], excess)));
                let mut sum = shift_left::<51>(mul_small(excess, splat(19)));
                each_limb!(i => {
                    sum = add(limbs[h][i], shift_right::<51>(sum));
                    and(sum, splat(MASK))
                })
            }))
        }
    );
}

impl Loose {
    vectorised!(
        #[inline]
        fn plus(self, other: &Self) -> Tight {
            Self(each_half!(h => each_limb!(i => add(self.0[h][i], other.0[h][i])))).carry()
        }

        /// Adds 2^10 * p first. Its limbs exceed any loose limb, and the sums stay below 2^62.
        #[inline]
        fn minus(self, other: &Self) -> Tight {
            let limb = |h: usize, i| sub(add(self.0[h][i], splat(p(i) << 10)), other.0[h][i]);
            Self(each_half!(h => each_limb!(i => limb(h, i)))).carry()
        }

        /// Carries all limbs at once. Any 64-bit limbs end below 2^51 + 19 * 2^13.
        #[inline]
        fn carry(&self) -> Tight {
            Tight(each_half!(h => each_limb!(i => {
                let carry = shift_right::<51>(self.0[h][(i + 4) % 5]);
                let carry = if i == 0 { mul_small(carry, splat(19)) } else { carry };
                to_double(add(and(self.0[h][i], splat(MASK)), carry))
            })))
        }
    );
}

/// The halves of products, summed by their place. Each is added as the bits of a double, and so
/// with those of [`HIGH`] or [`LOW`]. `surplus` counts them, and is known when compiling.
struct Columns {
    sums: [__m256i; 10],
    surplus: [i64; 10],
}

impl Columns {
    vectorised!(
        #[inline]
        fn new() -> Self {
            // A vector in the caller's frame gets that aligned. The compiler doesn't align one for
            // spills alone, and a spill across two pages makes a ladder half as slow again.
            std::hint::black_box(&splat(0));
            Self { sums: [splat(0); 10], surplus: [0; 10] }
        }

        /// The product is below 2^103. Only the first step rounds.
        #[inline]
        fn add(&mut self, column: usize, a: __m256d, b: __m256d) {
            let high = fused(a, b, splat_double(HIGH));
            let low = fused(a, b, _mm256_sub_pd(splat_double(HIGH + LOW), high));
            for (at, half, offset) in [(column, low, LOW), (column + 1, high, HIGH)] {
                self.sums[at] = kept(add(self.sums[at], bits(half)));
                self.surplus[at] = self.surplus[at].wrapping_add(offset.to_bits() as i64);
            }
        }

        #[inline]
        fn double(&mut self) {
            for (sum, surplus) in self.sums.iter_mut().zip(&mut self.surplus) {
                (*sum, *surplus) = (add(*sum, *sum), surplus.wrapping_mul(2));
            }
        }

        /// Folds the upper five columns down, as 2^255 = 19. A column has at most five low halves
        /// and five high ones, so it lies between -3 and 8 times 2^51. With 64p, a limb lies between
        /// 0 and 224 * 2^51.
        #[inline]
        fn fold(&self) -> [__m256i; 5] {
            each_limb!(i => {
                let (upper, surplus) = (self.sums[i + 5], self.surplus[i + 5].wrapping_mul(19));
                let upper = add(add(upper, kept(add(upper, upper))), shift_left::<4>(upper));
                let offset = (p(i) << 6).wrapping_sub(self.surplus[i]).wrapping_sub(surplus);
                add(add(self.sums[i], splat(offset)), upper)
            })
        }
    );
}

const fn p(limb: usize) -> i64 {
    if limb == 0 { MASK - 18 } else { MASK }
}

vectorised!(
    /// Keeps a sum as it is written. The compiler would put off all of a product's additions to its
    /// end, and store fifty halves meanwhile.
    #[inline]
    #[expect(unsafe_code, reason = "only assembly hides a register from the optimiser")]
    fn kept(mut sum: __m256i) -> __m256i {
        // SAFETY: it has no instructions.
        unsafe { asm!("/* {} */", inout(ymm_reg) sum, options(nomem, nostack, preserves_flags)) };
        sum
    }

    /// For a number below 2^52.
    #[inline]
    fn to_double(limb: __m256i) -> __m256d {
        let units = splat_double(UNITS);
        _mm256_sub_pd(from_bits(add(limb, bits(units))), units)
    }

    #[inline]
    fn to_integer(limb: __m256d) -> __m256i {
        let units = splat_double(UNITS);
        sub(bits(_mm256_add_pd(limb, units)), bits(units))
    }

    /// The top bit of each lane.
    #[inline]
    fn signs([lower, upper]: [__m256i; 2]) -> u8 {
        (_mm256_movemask_pd(from_bits(lower)) | _mm256_movemask_pd(from_bits(upper)) << 4) as u8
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

    #[target_feature(enable = "avx2,fma")]
    fn compare_at_the_bounds() {
        let (tight, loose) = ((1 << 51) + (1 << 18) - 1, (1 << 61) - (1 << 15) - 1);
        let below = |Loose(limbs), most: i64| {
            let limbs: [i64; 40] = transmute!(limbs);
            assert!(limbs.iter().all(|limb| (0..=most).contains(limb)));
        };
        // Each limb full or empty, in every combination.
        let corner =
            |bits: i64, full: i64| Loose([each_limb!(i => splat(full * (bits >> i & 1))); 2]);
        let as_it_is =
            |Loose(limbs)| Tight(each_half!(h => each_limb!(i => to_double(limbs[h][i]))));
        let reduced = |number: Loose| number.carry().canonical();
        for (left, right) in (0..32).flat_map(|left| (0..32).map(move |right| (left, right))) {
            let (a, b) = (corner(left, tight), corner(right, tight));
            let products = |a: Loose, b: Loose| {
                let (a, b) = (as_it_is(a), as_it_is(b));
                [a.mul(&b), a.square(), a.mul_small_add(!0, &b), a.twice()]
            };
            for (got, want) in products(a, b).into_iter().zip(products(reduced(a), reduced(b))) {
                below(got, loose);
                assert_eq!(got.carry().store(), want.carry().store());
            }
            // These products round up by as much as any can, so their low halves are the lowest.
            let [lowest, ..] = products(corner(left, 1 << 25), corner(right, 3 << 25));
            below(lowest, loose);

            let (a, b) = (corner(left, loose), corner(right, loose));
            let sums = |a: Loose, b: Loose| [a.plus(&b), a.minus(&b)];
            for (got, want) in sums(a, b).iter().zip(sums(reduced(a), reduced(b))) {
                below(got.loose(), tight);
                assert_eq!(got.store(), want.store());
            }
        }
    }
}
