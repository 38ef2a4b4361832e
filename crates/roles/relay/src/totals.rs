//! What a relay counts for its volunteer.

use lanternwire_protocol::Hop;
use serde::{Deserialize, Serialize};

/// Counts since this process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub entry_batches: u64,
    pub entry_packets: u64,
    /// Sent for batches, both ways, before framing and TLS.
    pub entry_bytes: u64,
    pub middle_batches: u64,
    pub middle_packets: u64,
    pub middle_bytes: u64,
    pub exit_batches: u64,
    pub exit_packets: u64,
    pub exit_bytes: u64,
    /// Gateways' questions that it has had no answer to, or no room for.
    pub declined: u64,
    /// The times that one of its links was late with a step, by its own timer.
    pub notices: u64,
    pub refusals: u64,
    pub proofs: u64,
    pub failed_slices: u64,
    pub resends: u64,
    pub peeled_early: u64,
    pub bad_messages: u64,
    pub ignored_messages: u64,
}

/// The totals of one position.
pub(crate) struct Work<'a> {
    pub batches: &'a mut u64,
    pub packets: &'a mut u64,
    pub bytes: &'a mut u64,
}

impl Totals {
    pub(crate) fn at(&mut self, hop: Hop) -> Work<'_> {
        let (batches, packets, bytes) = match hop {
            Hop::ENTRY => (&mut self.entry_batches, &mut self.entry_packets, &mut self.entry_bytes),
            Hop::EXIT => (&mut self.exit_batches, &mut self.exit_packets, &mut self.exit_bytes),
            _ => (&mut self.middle_batches, &mut self.middle_packets, &mut self.middle_bytes),
        };
        Work { batches, packets, bytes }
    }
}
