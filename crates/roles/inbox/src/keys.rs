//! A newsroom's secrets.
//!
//! Each reading key is the hash of the one before. So a backup of any age can reach the present
//! key, and a desk that is seized can't reach those that it has erased.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Identity, MixKey, MixSecret, Rng, Secret};
use lanternwire_follower::Confirmed;
use lanternwire_message::MessageId;
use lanternwire_protocol::Round;
use rand::Rng as _;

/// The most rotations that a backup can be behind.
const MAX_STEPS: u32 = 10_000;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct DeskKeys {
    root: Secret,
    /// Oldest first, with consecutive serials, and never empty.
    reading: Vec<ReadingKey>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct ReadingKey {
    serial: u32,
    secret: MixSecret,
    lapses: Round,
}

/// What a desk tells its future self about a tip.
#[derive(Clone, Copy)]
pub(crate) enum Mark {
    Shown,
    Deleted,
}

impl DeskKeys {
    /// Keys whose loss loses the tips in the mailbox, and whose erasure is final.
    pub fn generate(root: &Identity, rng: &mut Rng) -> Self {
        Self::starting(root, rng.random())
    }

    /// Keys that the root alone restores, so none is ever really erased. For demos and tests.
    pub fn from_root(root: &Identity) -> Self {
        Self::starting(root, Digest::of("lanternwire/1/first-reading-key", &[root.seed()]).0)
    }

    fn starting(root: &Identity, first: [u8; 32]) -> Self {
        let first =
            ReadingKey { serial: 0, secret: MixSecret::from_bytes(first), lapses: Round(0) };
        Self { root: Secret(*root.seed()), reading: vec![first] }
    }

    /// Signs the card and the mailbox's keys, and names the desk on its links.
    pub fn root(&self) -> Identity {
        Identity::from_seed(self.root.0)
    }

    pub(crate) fn newest(&self) -> (u32, MixKey) {
        let newest = self.reading.last().expect("there is always a reading key");
        (newest.serial, newest.secret.public())
    }

    /// Newest first.
    pub(crate) fn secrets(&self) -> impl Iterator<Item = &MixSecret> {
        self.reading.iter().rev().map(|key| &key.secret)
    }

    /// Steps forward to `serial`, whose card lapses in `lapses`.
    pub(crate) fn advance(&mut self, serial: u32, lapses: Round) {
        for _ in 0..serial.saturating_sub(self.newest().0).min(MAX_STEPS) {
            let last = self.reading.last().expect("there is always a reading key");
            let next = Digest::of("lanternwire/1/next-reading-key", &[last.secret.as_bytes()]);
            self.reading.push(ReadingKey {
                serial: last.serial + 1,
                secret: MixSecret::from_bytes(next.0),
                lapses,
            });
        }
        for key in
            self.reading.iter_mut().filter(|key| key.serial == serial || key.lapses == Round(0))
        {
            key.lapses = key.lapses.max(lapses);
        }
    }

    /// Erases the keys that lapsed over `rounds` ago, but never the newest. Says whether any went.
    pub(crate) fn erase(&mut self, now: Confirmed, rounds: u64) -> bool {
        let older = &self.reading[..self.reading.len() - 1];
        let lapsed = older.iter().take_while(|key| key.lapses < now.ago(rounds)).count();
        self.reading.drain(..lapsed).count() > 0
    }

    /// Keyed, so that a broken replica can't make a new tip pass for an old one.
    pub(crate) fn mark(&self, mark: Mark, tip: MessageId) -> MessageId {
        let digest = Digest::of("lanternwire/1/mark", &[&self.root.0, &[mark as u8], &tip.0]);
        MessageId(*digest.0.first_chunk().expect("16 of 32"))
    }
}
