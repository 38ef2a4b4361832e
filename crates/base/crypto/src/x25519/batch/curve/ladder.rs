//! The Montgomery ladder of RFC 7748, with a scalar and a point for each lane.

use super::Tight;
use super::fraction::Fraction;

vectorised!(
    /// `scalars * u`. The scalars are clamped, so the last bit leaves nothing to swap back.
    pub fn multiply(scalars: &Tight, u: &Tight) -> Fraction {
        let (zero, one) = (Tight::small(0).loose(), Tight::small(1).loose());
        let (mut x2, mut z2, mut x3, mut z3) = (one, zero, u.loose(), one);
        let mut previous = 0;
        for position in (0..255).rev() {
            let bit = scalars.bit(position);
            let swap = bit ^ std::mem::replace(&mut previous, bit);
            let (a, b, c, d) = (x2.plus(&z2), x2.minus(&z2), x3.plus(&z3), x3.minus(&z3));
            // The sum is the same either way round, so the swap only chooses which point to double.
            let (da, cb) = (d.mul(&a), c.mul(&b));
            let (aa, bb) = (a.or_where(swap, &c).square(), b.or_where(swap, &d).square());
            let (sum, difference) = (da.plus(&cb), da.minus(&cb));
            let (e, aa, bb) = (aa.minus(&bb), aa.carry(), bb.carry());
            let (difference, scaled) = (difference.square(), e.mul_small_add(121_665, &aa));
            (x2, x3) = (aa.mul(&bb), sum.square());
            (z2, z3) = (e.mul(&scaled.carry()), u.mul(&difference.carry()));
        }
        Fraction { top: x2.carry(), bottom: z2.carry() }
    }
);
