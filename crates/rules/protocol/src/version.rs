//! The protocol's versions, which a charter switches on. See "Versions" in `docs/spec/documents.md`.

use borsh::{BorshDeserialize, BorshSerialize};

/// A program speaks every version up to its newest, and goes by the one that is in force. So servers
/// can be upgraded one at a time, and put back until the switch.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Version(pub u8);

impl Version {
    /// Every network is founded with this one.
    pub const FIRST: Self = Self(1);
    /// From this one on, a [delta](crate::Delta) leaves out the mailboxes' holders if they are unchanged.
    pub const LEAN_DELTAS: Self = Self(2);
    /// From this one on, a phone believes only a [`Reading`](crate::wire::Reading) of the time.
    pub const SIGNED_TIME: Self = Self(3);
    pub const NEWEST: Self = Self::SIGNED_TIME;
}

impl Default for Version {
    fn default() -> Self {
        Self::FIRST
    }
}

impl std::fmt::Display for Version {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
