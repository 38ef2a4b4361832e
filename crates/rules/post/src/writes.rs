//! How a replica finds out that its disk has been put back to an older copy.
//!
//! Nothing on such a disk shows it, and if all replicas were put back, no peer can tell it. So each
//! tells the witnesses and a few relays the number of its last synced write, and they remember that
//! across its restarts.

use borsh::{BorshDeserialize, BorshSerialize};

/// Every slice costs a write, so the numbers say nothing of what any held.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Writes {
    /// Drawn at each start.
    pub run: u64,
    /// The number that the replica found on its disk then, unless that disk has a record of a loss since.
    pub found: Option<u64>,
    pub synced: u64,
}
