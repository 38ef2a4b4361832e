//! Where an HTTPS server is, and how its caller knows it.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::NodeId;

use crate::Address;

/// An `https` URL. Its text is `https://host[:port][/path][#key]`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Site {
    pub address: Address,
    /// What goes before each request's own path. It is empty, or begins with `/` and ends without one.
    pub path: String,
    /// The key that the server must show. Without one, the Web PKI vouches for the host.
    pub key: Option<NodeId>,
}

/// Text that is not a gateway's URL.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} is not a gateway's URL; write https://HOST[:PORT][/PATH], such as \
     https://gateway.example.org, with #KEY after it if its certificate is its own"
)]
pub struct BadSite(String);

impl Site {
    /// The longest path that a signed statement may carry.
    pub const MAX_PATH: usize = 100;
    const HTTPS_PORT: u16 = 443;

    /// A server that is known by its key alone.
    pub fn pinned(address: Address, key: NodeId) -> Self {
        Self { address, path: String::new(), key: Some(key) }
    }

    /// Whether it can be written as a URL and read back. Decoding doesn't check this.
    pub fn is_well_formed(&self) -> bool {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~".contains(&byte);
        let is_segment = |one: &str| !matches!(one, "" | "." | "..") && one.bytes().all(is_plain);
        let mut segments = self.path.split('/');
        self.address.is_well_formed()
            && self.path.len() <= Self::MAX_PATH
            && segments.next() == Some("")
            && segments.all(is_segment)
    }

    /// The host, with its port unless that is HTTPS's own.
    pub fn authority(&self) -> String {
        let whole = self.address.to_string();
        whole.strip_suffix(":443").unwrap_or(&whole).to_owned()
    }
}

impl FromStr for Site {
    type Err = BadSite;

    fn from_str(text: &str) -> Result<Self, BadSite> {
        let parse = || {
            let (scheme, rest) = text.trim().split_once("://")?;
            let (rest, key) = match rest.split_once('#') {
                Some((rest, key)) => (rest, Some(key.parse().ok()?)),
                None => (rest, None),
            };
            let (host, path) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
            let address = match host.ends_with(']') || !host.contains(':') {
                true => format!("{host}:{}", Self::HTTPS_PORT).parse().ok()?,
                false => host.parse().ok()?,
            };
            let path = path.trim_end_matches('/').to_owned();
            scheme.eq_ignore_ascii_case("https").then_some(Self { address, path, key })
        };
        parse().filter(Self::is_well_formed).ok_or_else(|| BadSite(text.to_owned()))
    }
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "https://{}{}", self.authority(), self.path)?;
        self.key.iter().try_for_each(|key| write!(f, "#{key}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_is_read_as_people_type_it() {
        let key = NodeId([7; 32]);
        for (typed, shown) in [
            (" HTTPS://example.org/ ", "https://example.org".to_owned()),
            ("https://example.org:443/tips/a/", "https://example.org/tips/a".to_owned()),
            ("https://[::1]", "https://[::1]".to_owned()),
            (&format!("https://[::1]:8443#{key}"), format!("https://[::1]:8443#{key}")),
        ] {
            assert_eq!(typed.parse::<Site>().unwrap().to_string(), shown);
        }
    }

    #[test]
    fn a_url_that_a_request_could_not_follow_is_refused() {
        for typed in [
            "http://example.org",
            "example.org",
            "https://",
            "https://user@example.org",
            "https://example.org/a/../b",
            "https://example.org/?query",
            "https://example.org#12",
        ] {
            assert!(typed.parse::<Site>().is_err(), "{typed}");
        }
    }
}
