//! Which rules made a directory or a receipt. See "Rules" in `docs/spec/documents.md`.

use borsh::{BorshDeserialize, BorshSerialize};

/// A set of rules, by its number. Whatever a relay or an authority signs now is made under
/// [`Self::CURRENT`], and what was signed earlier is checked under the rules that it names.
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
pub struct Rules(pub u8);

impl Rules {
    /// Those of version 0.1.0. They never change.
    pub const RELEASED: Self = Self(1);
    /// This program's. They may change under this number until they are released.
    pub const CURRENT: Self = Self(2);

    pub fn check(self) -> Result<Self, UnknownRules> {
        (Self::RELEASED..=Self::CURRENT).contains(&self).then_some(self).ok_or(UnknownRules(self.0))
    }
}

#[derive(Debug, thiserror::Error)]
#[error("it follows rules {0}, and this program knows 1 to {last}; upgrade it", last = Rules::CURRENT.0)]
pub struct UnknownRules(u8);

impl std::fmt::Display for Rules {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
