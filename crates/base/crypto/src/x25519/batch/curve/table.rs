//! Many multiples of one public point, for senders: 84 additions each in place of a ladder.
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

/// A clamped scalar is 84 octal digits, then a zero one.
const DIGITS: usize = 84;

/// Row `i` holds `lane * 8^(i + 1)` times the point in each lane.
pub struct Table(Vec<Addend>);

/// Extended coordinates: the point (x / z, y / z), with t = xy / z.
struct Point {
    x: Loose,
    y: Loose,
    z: Tight,
    t: Tight,
}

/// A point as y + x, y - x and 2dxy.
struct Addend([Tight; 3]);

impl Table {
    vectorised!(
        /// `None` if `u` is on the twist. This takes about as long as two ladders.
        pub fn new(u: &[u8; 32]) -> Option<Self> {
            let base = lift(&Tight::load([u; LANES]))?;
            let mut row = Point::neutral();
            for lanes in [0b1111_0000, 0b1100_1100, 0b1010_1010] {
                let [a, b, c] = Addend::new(&Tight::small(0), &Tight::small(1)).0;
                let [d, e, f] = &base.0;
                let addend = [a.or_where(lanes, d), b.or_where(lanes, e), c.or_where(lanes, f)];
                row.double();
                row.add(&Addend(addend));
            }
            let mut coordinates = Vec::with_capacity(2 * DIGITS);
            for _ in 0..DIGITS {
                (0..3).for_each(|_| row.double());
                coordinates.push(Fraction { top: row.x.carry(), bottom: row.z });
                coordinates.push(Fraction { top: row.y.carry(), bottom: row.z });
            }
            Some(Self(
                divide_all(coordinates).chunks(2).map(|xy| Addend::new(&xy[0], &xy[1])).collect(),
            ))
        }

        /// The u-coordinate of each clamped scalar times the point. Every row is read whole.
        pub fn multiply(&self, scalars: &Tight) -> Fraction {
            let mut sum = Point::neutral();
            for (row, Addend([a, b, c])) in self.0.iter().enumerate() {
                let digit = scalars.bits_from(3 * row + 3);
                sum.add(&Addend([a.pick(digit), b.pick(digit), c.pick(digit)]));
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
    );
}

impl Point {
    vectorised!(
        fn neutral() -> Self {
            let (zero, one) = (Tight::small(0), Tight::small(1));
            Self { x: zero.loose(), y: one.loose(), z: one, t: zero }
        }

        #[inline]
        fn add(&mut self, Addend([sum, difference, dxy2]): &Addend) {
            let (a, b) = (self.y.minus(&self.x).mul(difference), self.y.plus(&self.x).mul(sum));
            let (c, d) = (self.t.mul(dxy2), self.z.twice());
            self.set(&b.minus(&a), &d.minus(&c), &d.plus(&c), &b.plus(&a));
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
