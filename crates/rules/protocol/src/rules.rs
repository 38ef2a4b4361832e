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
    pub const FIRST: Self = Self(1);
    /// Those of the release that had escorts. They never change either.
    pub const SECOND: Self = Self(2);
    /// Those of version 0.3.0, the first with rests. Nor do they.
    pub const THIRD: Self = Self(3);
    /// Those of version 0.4.0, the last in which a mailbox's id followed from its place in a list.
    pub const FOURTH: Self = Self(4);
    /// Those of versions 0.5.0 and 0.6.0, the last that differ by the version which a charter names.
    pub const FIFTH: Self = Self(5);
    /// This program's. They may change under this number until they are released.
    pub const CURRENT: Self = Self(6);

    /// Whether parameters have a least line, a directory its unplaced relays, and a record its rests.
    pub fn has_third_layout(self) -> bool {
        self > Self::SECOND
    }

    /// Whether a directory names its outgoing seat, and a record the setbacks that are spent.
    pub fn has_fourth_layout(self) -> bool {
        self > Self::THIRD
    }

    /// Whether a directory says who holds each mailbox.
    pub fn has_fifth_layout(self) -> bool {
        self > Self::FOURTH
    }

    /// Whether a directory lists the seats' gateways, and a record the relays' providers.
    pub fn has_sixth_layout(self) -> bool {
        self > Self::FIFTH
    }

    pub fn check(self) -> Result<Self, UnknownRules> {
        (Self::FIRST..=Self::CURRENT).contains(&self).then_some(self).ok_or(UnknownRules(self.0))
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
