//! The batches that this process has signed a receipt for. It trusts neither disk nor clock.

use std::collections::BTreeSet;

use lanternwire_protocol::{BatchId, Round, codec};

/// Far more than a relay takes while a batch can still be in time.
const REMEMBERED: usize = 4096;

#[derive(Default)]
pub struct Once {
    /// Each id as it is signed. Ids that are out of range can differ in memory and not to a judge.
    signed: BTreeSet<(Round, Vec<u8>)>,
    /// The newest round of which a batch has been forgotten.
    forgotten: Option<Round>,
}

impl Once {
    /// True at most once for each batch.
    pub fn admit(&mut self, batch: BatchId) -> bool {
        let new = Some(batch.round) > self.forgotten
            && self.signed.insert((batch.round, codec::bare(&batch)));
        if self.signed.len() > REMEMBERED {
            self.forgotten = self.signed.pop_first().map(|(round, _)| round);
        }
        new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_admitted_once_even_after_it_has_been_forgotten() {
        let mut once = Once::default();
        let batches = (0..2 * REMEMBERED as u64)
            .map(|round| BatchId { round: Round(round), ..BatchId::default() });
        assert!(batches.clone().all(|batch| once.admit(batch)));
        assert!(!batches.clone().any(|batch| once.admit(batch)));
    }
}
