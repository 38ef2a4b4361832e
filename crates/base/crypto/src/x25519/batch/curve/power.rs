//! Products and powers that are ready to be multiplied again.

use super::Tight;

impl Tight {
    vectorised!(
        #[inline]
        pub fn times(&self, other: &Self) -> Self {
            self.mul(other).carry()
        }

        /// The power (p - 5) / 8 = 2^252 - 3, from which come inverses and square roots.
        pub fn power_p58(&self) -> Self {
            self.power_of_ones(250).squared(2).times(self)
        }

        /// The power p - 2: the inverse, or zero for zero.
        pub fn inverse(&self) -> Self {
            self.power_p58().squared(3).times(&self.power_of_ones(2))
        }

        /// The power 2^count - 1.
        fn power_of_ones(&self, count: u32) -> Self {
            match count {
                1 => *self,
                _ if count % 2 == 1 => self.power_of_ones(count - 1).squared(1).times(self),
                _ => {
                    let half = self.power_of_ones(count / 2);
                    half.squared(count / 2).times(&half)
                }
            }
        }

        pub fn squared(mut self, times: u32) -> Self {
            for _ in 0..times {
                self = self.square().carry();
            }
            self
        }
    );
}
