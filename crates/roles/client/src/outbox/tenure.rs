//! How a vault learns that a new passphrase has replaced it.
//!
//! Until the vault is next written whole, the new one is only a change to the old, which the old
//! passphrase can't see. So each vault notes a value of the outbox's that a new passphrase moves on.
//! To anyone without the old value, the new one is as random.
//!
//! A vault of an earlier release has noted none. So every phone cuts a [`Notch`] in such a vault.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Digest;

/// More passphrases than can be made between two writes of the vault.
const MOST_PASSED: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tenure(pub(super) [u8; 8]);

/// A random number that is added to a vault's nonce. Only the passphrase can measure it there,
/// and a new one changes the outbox's record of it.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Notch {
    /// The start of the vault's salt.
    pub vault: [u8; 4],
    pub depth: u8,
}

impl Notch {
    /// An unlock tries each.
    pub const DEPTHS: u8 = 16;

    pub fn pass_on(&mut self) {
        self.depth = self.depth.wrapping_add(1) % Self::DEPTHS;
    }

    /// See [`Tenure::settle`].
    pub fn settle(&mut self) {
        self.depth = self.depth.wrapping_sub(1) % Self::DEPTHS;
    }
}

impl Tenure {
    pub(super) fn passed_on(self) -> Self {
        self.step("lanternwire/1/tenure-passed")
    }

    /// Call it once the new vault is written whole. An old one that turns up later is a copy that its
    /// owner has put back.
    pub fn settle(&mut self) {
        *self = self.settled();
    }

    /// Whether the vault that noted `old` has been replaced by one that is not written whole yet.
    pub fn has_replaced(self, old: Self) -> bool {
        let later = |from| std::iter::successors(Some(from), |one: &Self| Some(one.passed_on()));
        let is_from = |from| later(from).skip(1).take(MOST_PASSED).any(|one| one == self);
        is_from(old) || is_from(old.settled())
    }

    fn settled(self) -> Self {
        self.step("lanternwire/1/tenure-settled")
    }

    fn step(self, label: &'static str) -> Self {
        Self(*Digest::of(label, &[&self.0]).0.first_chunk().expect("8 of 32"))
    }
}
