//! The protocol's versions, which a charter switches on. See "Versions" in `docs/spec/documents.md`.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::Prefixed;

/// A program speaks every version from its oldest to its newest, and goes by the one that is in force.
/// So servers can be upgraded one at a time, and put back until the switch.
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
    /// That of a genesis which names none.
    pub const FIRST: Self = Self(1);
    /// The oldest that this program speaks. It is in force wherever a charter names an earlier one.
    pub const OLDEST: Self = Self(3);
    pub const NEWEST: Self = Self(3);

    /// Writes it before a value that begins with a string. The first version is left out.
    pub fn write_before(self, rest: impl BorshSerialize, to: &mut impl Write) -> io::Result<()> {
        Prefixed((self != Self::FIRST).then_some(self), rest).serialize(to)
    }

    /// Reads what [`Self::write_before`] wrote.
    pub fn read_before<T: BorshDeserialize>(from: &mut impl Read) -> io::Result<(Self, T)> {
        match Prefixed::deserialize_reader(from)? {
            Prefixed(Some(Self(0 | 1)), _) => {
                Err(io::Error::other("only later versions are stated"))
            }
            Prefixed(version, rest) => Ok((version.unwrap_or_default(), rest)),
        }
    }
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
