//! Where a server listens.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

/// A host name or IP address, and a TCP port.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Address {
    pub host: String,
    pub port: u16,
}

/// Text that is not `HOST:PORT`.
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not an address; write HOST:PORT, such as relay.example.org:7400")]
pub struct BadAddress(String);

impl Address {
    /// The longest host that a signed statement may carry.
    pub const MAX_HOST: usize = 100;

    /// Whether the host is a plausible name or IP address. Decoding doesn't check this.
    pub fn is_well_formed(&self) -> bool {
        (1..=Self::MAX_HOST).contains(&self.host.len())
            && self.host.bytes().all(|b| b.is_ascii_alphanumeric() || b".-_:".contains(&b))
    }
}

impl FromStr for Address {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        let parse = || {
            let (host, port) = text.trim().rsplit_once(':')?;
            Some(Self { host: host.trim_matches(['[', ']']).to_owned(), port: port.parse().ok()? })
        };
        parse().filter(Self::is_well_formed).ok_or_else(|| BadAddress(text.to_owned()))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') { write!(f, "[{host}]:{port}") } else { write!(f, "{host}:{port}") }
    }
}

impl serde::Serialize for Address {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

impl<'de> serde::Deserialize<'de> for Address {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let text = <String as serde::Deserialize>::deserialize(from)?;
        text.parse().map_err(serde::de::Error::custom)
    }
}
