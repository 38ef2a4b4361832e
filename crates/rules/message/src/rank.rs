//! A number that puts a thread's tips in the order of their writing, without dating them.
//!
//! A phone that is put back to a copy counts its tips again, so only its clock knows their order.
//! But a time would tell whoever gets a desk's keys when the source was at the phone.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Secret};

/// Enough for seconds since 1970, moved by up to 272 years.
const BITS: u8 = 34;

/// A secret, rising and very uneven map from times to ranks. The desk never has it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ranking(pub Secret);

impl Ranking {
    /// Each bit of the time takes one of two unequal parts of the ranks that are left.
    pub fn rank(&self, seconds: u64) -> u64 {
        let time = seconds.min((1 << (BITS - 1)) - 1) + self.draw(BITS, 0) % (1 << (BITS - 1));
        let narrow = |(least, len): (u64, u64), bit: u8| {
            let lower = len / 3 + self.draw(bit, time >> bit >> 1) % (len / 3);
            if time >> bit & 1 == 0 { (least, lower) } else { (least + lower, len - lower) }
        };
        (0..BITS).rev().fold((1, u64::MAX), narrow).0
    }

    /// The time that has this rank, or 0 if it is none.
    pub fn seconds(&self, rank: u64) -> u64 {
        let add =
            |time: u64, bit: u8| Some(time | 1 << bit).filter(|later| self.rank(*later) <= rank);
        (0..BITS - 1).rev().fold(0, |time, bit| add(time, bit).unwrap_or(time))
    }

    fn draw(&self, bit: u8, above: u64) -> u64 {
        let digest =
            Digest::of("lanternwire/1/tip-rank", &[&self.0.0, &[bit], &above.to_le_bytes()]);
        u64::from_le_bytes(*digest.0.first_chunk().expect("8 of 32"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000;

    #[test]
    fn ranks_rise_with_every_second_and_an_hours_gap_differs_tenfold_between_phones() {
        let phones = (0..200).map(|seed| Ranking(Secret([seed; 32])));
        let rises =
            |one: Ranking| (NOW..NOW + 70).map(|at| one.rank(at)).is_sorted_by(|a, b| a < b);
        assert!(phones.clone().all(rises));
        let mut gaps = Vec::from_iter(phones.map(|one| one.rank(NOW + 3600) - one.rank(NOW)));
        gaps.sort_unstable();
        assert!(gaps[190] > 10 * gaps[10]);
    }
}
