//! Waits, counted in buckets that are under 1% wide.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

/// A bucket keeps this many leading bits of a value.
const KEPT_BITS: u32 = 8;

/// Counts by the largest value of each bucket, so that no quantile is understated.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Histogram(BTreeMap<u32, u64>);

impl Histogram {
    pub fn add(&mut self, value: u32) {
        let dropped = (u32::BITS - value.leading_zeros()).saturating_sub(KEPT_BITS);
        self.add_exact(value | ((1 << dropped) - 1));
    }

    /// For a measure that takes few values, which a bucket would only overstate.
    pub fn add_exact(&mut self, value: u32) {
        *self.0.entry(value).or_default() += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(value, count)| *self.0.entry(*value).or_default() += count);
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// A quantile of `total` values, of which those not counted here are larger than any that is.
    pub fn quantile(&self, share: f64, total: u64) -> Option<u32> {
        let (rank, mut seen) = ((share * total as f64).ceil() as u64, 0);
        self.0.iter().find_map(|(value, count)| {
            seen += count;
            (seen >= rank).then_some(*value)
        })
    }
}
