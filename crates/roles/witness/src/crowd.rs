//! How many phones share a batch, from the receipts for this witness's loops. An enemy's phones
//! count too, so it is only an upper bound.

use std::collections::VecDeque;

use lanternwire_protocol::{BatchId, Receipt, Roster};

const BATCHES: usize = 64;

/// The latest batches of cascades that a lane was using, with their phones.
#[derive(Default)]
pub struct Crowd(VecDeque<(BatchId, u32)>);

impl Crowd {
    /// Every witness is taken to send as many `loops` as this one.
    pub fn note(&mut self, &Receipt { batch, input, .. }: &Receipt, loops: u16, roster: &Roster) {
        if self.0.iter().all(|(noted, _)| *noted != batch) {
            let loops = roster.seats.len() as u32 * u32::from(loops);
            self.0.push_front((batch, input.count.saturating_sub(loops)));
            self.0.truncate(BATCHES);
        }
    }

    pub fn median(&self) -> Option<u32> {
        let mut phones = Vec::from_iter(self.0.iter().map(|(_, phones)| *phones));
        phones.sort_unstable();
        phones.get(phones.len() / 2).copied()
    }
}
