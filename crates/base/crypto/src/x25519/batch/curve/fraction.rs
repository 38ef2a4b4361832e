//! Many divisions for the price of one inversion (Montgomery's trick).

use zeroize::{Zeroize, Zeroizing};

use super::Tight;

#[derive(Clone, Copy, Zeroize)]
pub struct Fraction {
    pub top: Tight,
    pub bottom: Tight,
}

vectorised!(
    /// Each fraction's value, and zero where its bottom is zero.
    pub fn divide_all(fractions: Vec<Fraction>) -> Zeroizing<Vec<Tight>> {
        let mut fractions = Zeroizing::new(fractions);
        let mut values = Zeroizing::new(Vec::with_capacity(fractions.len()));
        let mut product = Tight::small(1);
        for Fraction { top, bottom } in fractions.iter_mut() {
            // A point of low order gives a zero, which would wipe out every result in its lane.
            let zeros = bottom.zeros();
            *bottom = bottom.or_where(zeros, &Tight::small(1));
            values.push(top.or_where(zeros, &Tight::small(0)).times(&product));
            product = product.times(bottom);
        }
        let mut inverse = product.inverse();
        for (value, fraction) in values.iter_mut().zip(fractions.iter()).rev() {
            *value = value.times(&inverse);
            inverse = inverse.times(&fraction.bottom);
        }
        values
    }
);
