//! Which copy of a desk may write to its mailbox.
//!
//! Copies share their keys. So each unlock stores and signs a token above the last, every write names
//! it, and replicas refuse a write under any but the highest. A copy that was left behind finds a
//! higher token than its own, and only reads.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{DeskId, Digest, Generation, MailboxId, NodeId, Signed};

use crate::papers::{Paper, Rank};

lanternwire_protocol::statements! {
    FencingToken => "fencing-token",
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FencingToken {
    pub network: Digest,
    pub mailbox: MailboxId,
    pub generation: Option<Generation>,
    pub count: Count,
}

/// It starts afresh with each generation.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Count {
    pub serial: u64,
    /// Tells apart two copies that have reached the same serial.
    pub random: u64,
}

impl Paper for FencingToken {
    fn place(&self) -> (Digest, MailboxId) {
        (self.network, self.mailbox)
    }

    fn generation(&self) -> Option<Generation> {
        self.generation
    }

    fn rank(&self) -> Rank {
        (self.count.serial, self.count.random)
    }
}

/// Who signed a note or an edition that names this token. An earlier release's names none.
pub fn writer(key: NodeId, token: Option<&Signed<FencingToken>>) -> DeskId {
    DeskId { key, generation: token.and_then(|token| token.body.generation) }
}
