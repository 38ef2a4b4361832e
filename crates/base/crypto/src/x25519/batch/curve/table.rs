//! Many multiples of one public point, for senders: 43 additions each in place of a ladder.
//!
//! The work is done on the Edwards form of the curve, -x² + y² = 1 + dx²y². Its formulas
//! (Hisil, Wong, Carter and Dawson, 2008) have no exceptions, so any point on the curve gives
//! what the ladder gives. Points on the twist have no table.

use super::fraction::{Fraction, divide_all};
use super::{LANES, Loose, Tight};
use crate::x25519::number;

const D: [u8; 32] = number(0x52036cee2b6ffe738cc740797779e898, 0x00700a4d4141d8ab75eb4dca135978a3);
const ROOT_OF_MINUS_ONE: [u8; 32] =
    number(0x2b8324804fc1df0b2b4d00993dfbd7a7, 0x2f431806ad2fe478c4ee1b274a0ea0b0);

/// A clamped scalar with bit 3 set is 8 times an odd number, which is a sum of this many digits
/// times powers of 64. Six bits b, from bit 4 on, stand for the digit 2b - 63. Bit 255 counts as set.
const DIGITS: usize = 42;

/// Row `i` holds the odd multiples of 8 * 64^i times the point, from 1 to 63. The multiple 2n + 1
/// is in lane n / 4 of vector n % 4.
pub struct Table(Vec<[Addend; 4]>);

/// Extended coordinates: the point (x / z, y / z), with t = xy / z.
#[derive(Clone, Copy)]
struct Point {
    x: Loose,
    y: Loose,
    z: Tight,
    t: Tight,
}

/// A point as y + x, y - x and 2dxy.
#[derive(Clone, Copy)]
struct Addend([Tight; 3]);

impl Table {
    vectorised!(
        /// `None` if `u` is on the twist. This takes about as long as five ladders.
        pub fn new(u: &[u8; 32]) -> Option<Self> {
            let base = lift(&Tight::load([u; LANES]))?;
            let mut next = Point::neutral();
            for lanes in [0b1111_0000, 0b1100_1100, 0b1010_1010, 0, 0, 0xff] {
                next.double();
                next.add(&Addend::neutral().or_where(lanes, &base), 0);
            }
            let mut row = [next; 4];
            for point in &mut row {
                *point = next;
                (0..3).for_each(|_| point.double());
                (0..2).for_each(|_| next.add(&base, 0));
            }
            let mut coordinates = Vec::with_capacity(2 * row.len() * DIGITS);
            for _ in 0..DIGITS {
                for point in &mut row {
                    coordinates.push(Fraction { top: point.x.carry(), bottom: point.z });
                    coordinates.push(Fraction { top: point.y.carry(), bottom: point.z });
                    (0..6).for_each(|_| point.double());
                }
            }
            let row = |xy: &[Tight]| [0, 2, 4, 6].map(|at| Addend::new(&xy[at], &xy[at + 1]));
            Some(Self(divide_all(coordinates).chunks(8).map(row).collect()))
        }

        /// The u-coordinate of each clamped scalar times the point. Every row is read whole.
        /// `flipped` has the opposite of each of the scalars' bits.
        pub fn multiply(&self, scalars: &Tight, flipped: &Tight) -> Fraction {
            // The digits make a scalar whose bit 3 is clear 8 too large.
            let eight = self.0[0][0].pick(&Tight::small(0), 0);
            let mut sum = Point::neutral();
            sum.add(&eight.or_where(scalars.bit(3), &Addend::neutral()), 0xff);
            for (row, at) in self.0.iter().zip((4..).step_by(6)) {
                let negative = if at + 5 == 255 { 0 } else { flipped.bit(at + 5) };
                let n = scalars.or_where(negative, flipped);
                let pick = |vector: usize| row[vector].pick(&n, at + 2);
                let pair = |first| pick(first).or_where(n.bit(at), &pick(first + 1));
                sum.add(&pair(0).or_where(n.bit(at + 1), &pair(2)), negative);
            }
            Fraction { top: sum.z.loose().plus(&sum.y), bottom: sum.z.loose().minus(&sum.y) }
        }
    );
}

vectorised!(
    /// Either Edwards point with this u-coordinate, as in RFC 8032, section 5.1.3. The order-4
    /// point u = -1 lands on y = 0, which has order 4 too.
    fn lift(u: &Tight) -> Option<Addend> {
        let one = Tight::small(1).loose();
        let y = u.loose().minus(&one).times(&u.loose().plus(&one).inverse());
        let top = y.square().minus(&one);
        let bottom = y.squared(1).mul(&Tight::load([&D; LANES])).plus(&one);
        let x = top.times(&top.times(&bottom).power_p58());
        let fits = |x: &Tight| x.squared(1).mul(&bottom).minus(&top.loose()).zeros() != 0;
        let x = [x, x.times(&Tight::load([&ROOT_OF_MINUS_ONE; LANES]))].into_iter().find(fits)?;
        Some(Addend::new(&x, &y))
    }
);

impl Addend {
    vectorised!(
        fn new(x: &Tight, y: &Tight) -> Self {
            let dxy = x.times(y).mul(&Tight::load([&D; LANES]));
            Self([y.loose().plus(&x.loose()), y.loose().minus(&x.loose()), dxy.plus(&dxy)])
        }

        fn neutral() -> Self {
            Self([Tight::small(1), Tight::small(1), Tight::small(0)])
        }

        #[inline]
        fn or_where(&self, mask: u8, Self([d, e, f]): &Self) -> Self {
            let [a, b, c] = &self.0;
            Self([a.or_where(mask, d), b.or_where(mask, e), c.or_where(mask, f)])
        }

        /// In each lane, the lane that three bits of `number` name, from a multiple of 3 on.
        #[inline]
        fn pick(&self, number: &Tight, position: usize) -> Self {
            let ([a, b, c], lane) = (&self.0, number.bits_from(position));
            Self([a.pick(lane), b.pick(lane), c.pick(lane)])
        }
    );
}

impl Point {
    vectorised!(
        fn neutral() -> Self {
            let (zero, one) = (Tight::small(0), Tight::small(1));
            Self { x: zero.loose(), y: one.loose(), z: one, t: zero }
        }

        /// Subtracts instead in the lanes of `negative`.
        #[inline]
        fn add(&mut self, Addend([sum, difference, dxy2]): &Addend, negative: u8) {
            let a = self.y.minus(&self.x).mul(&difference.or_where(negative, sum));
            let b = self.y.plus(&self.x).mul(&sum.or_where(negative, difference));
            let (c, d) = (self.t.mul(dxy2), self.z.twice());
            let (less, more) = (d.minus(&c), d.plus(&c));
            let (f, g) = (less.or_where(negative, &more), more.or_where(negative, &less));
            self.set(&b.minus(&a), &f, &g, &b.plus(&a));
        }

        fn double(&mut self) {
            let (xx, yy) = (self.x.carry().square(), self.y.carry().square());
            let (g, h) = (xx.minus(&yy), xx.plus(&yy));
            let e = h.loose().minus(&self.x.plus(&self.y).square());
            self.set(&e, &self.z.squared(1).twice().plus(&g.loose()), &g, &h);
        }

        /// Becomes the point (e / g, h / f).
        #[inline]
        fn set(&mut self, e: &Tight, f: &Tight, g: &Tight, h: &Tight) {
            self.x = e.mul(f);
            self.y = g.mul(h);
            self.z = f.times(g);
            self.t = e.times(h);
        }
    );
}
