//! The text form of public 32-byte values: 64 hexadecimal digits.

/// Text that is not 64 hexadecimal digits.
#[derive(Debug, thiserror::Error)]
#[error("expected 64 hexadecimal digits: {0}")]
pub struct BadHex(#[from] hex::FromHexError);

#[inline]
pub(crate) fn halves(bytes: &[u8; 32]) -> (u128, u128) {
    let (halves, _) = bytes.as_chunks();
    (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
}

/// Declares a public 32-byte value with its binary, text and JSON forms.
macro_rules! hex32 {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; 32]);

        impl $name {
            /// The first eight digits, for people.
            pub fn short(&self) -> String {
                hex::encode(&self.0[..4])
            }
        }

        /// The order of the bytes. Most maps are keyed by these, and a derived one calls `memcmp`.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                $crate::hex32::halves(&self.0).cmp(&$crate::hex32::halves(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&self.short())
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::BadHex;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                Ok(Self(hex::FromHex::from_hex(text.trim())?))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                to.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                <String as serde::Deserialize>::deserialize(from)?
                    .parse()
                    .map_err(serde::de::Error::custom)
            }
        }
    };
}
pub(crate) use hex32;

#[cfg(test)]
mod tests {
    use crate::Digest;

    #[test]
    fn values_are_in_the_order_of_their_bytes() {
        let one_byte = |(at, byte)| Digest(std::array::from_fn(|i| if i == at { byte } else { 0 }));
        let all = Vec::from_iter((0..32).flat_map(|at| [(at, 1), (at, 255)]).map(one_byte));
        assert!(all.iter().all(|a| all.iter().all(|b| a.cmp(b) == a.0.cmp(&b.0))));
    }
}
