//! The secret that a source and a desk share, and the work that opens a thread.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Secret};
use lanternwire_protocol::MailboxId;

use crate::MessageId;
use crate::payload::short;

/// About four million hashes: a second on a phone.
pub const DEFAULT_WORK_BITS: u8 = 22;

/// The most that a phone will do, whatever a card asks.
pub const MAX_WORK_BITS: u8 = 28;

/// Travels inside every tip of a conversation. It shows the desk that a follow-up is from the same
/// source, and the source that a reply is from the desk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ThreadKey(pub Secret);

/// A thread's name. It gives nothing away, and the mailbox never sees it.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct ThreadId(#[serde(with = "hex")] pub [u8; 16]);

impl ThreadKey {
    pub fn id(&self) -> ThreadId {
        ThreadId(short("lanternwire/1/thread-id", &[&self.0.0]))
    }

    /// Fifteen digits, in three groups of five, by which a source shows on another channel that it is this one.
    pub fn hand_over_code(&self) -> String {
        let number = u128::from_le_bytes(short("lanternwire/1/hand-over", &[&self.0.0]));
        let digits = format!("{:015}", number % 10_u128.pow(15));
        [&digits[..5], &digits[5..10], &digits[10..]].join(" ")
    }

    /// The id of every later sealing of the tip with no stamp that had this name. Replicas know the
    /// name, so with that for an id one of them could have the true tip dropped as a copy.
    pub(crate) fn later_id(&self, name: MessageId) -> MessageId {
        MessageId(short("lanternwire/1/later-tip-id", &[&self.0.0, &name.0]))
    }

    /// What work is done on. It names the newsroom, so that one effort doesn't open forty doors.
    pub(crate) fn puzzle(&self, network: &Digest, mailbox: MailboxId) -> Puzzle {
        let parts: [&[u8]; 3] = [&self.0.0, &network.0, &mailbox.0.to_le_bytes()];
        Puzzle(short("lanternwire/1/puzzle", &parts))
    }
}

pub(crate) struct Puzzle([u8; 16]);

impl Puzzle {
    /// The bits of work that a nonce shows.
    pub(crate) fn bits(&self, nonce: u64) -> u8 {
        let hash = short("lanternwire/1/work", &[&self.0, &nonce.to_le_bytes()]);
        u128::from_be_bytes(hash).leading_zeros() as u8
    }
}

impl fmt::Display for ThreadId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}
