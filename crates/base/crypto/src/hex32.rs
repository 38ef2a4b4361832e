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
        #[derive(borsh::BorshSerialize)]
        pub struct $name(pub [u8; 32]);

        impl $name {
            /// The first eight digits, for people.
            pub fn short(&self) -> String {
                hex::encode(&self.0[..4])
            }
        }

        impl borsh::BorshDeserialize for $name {
            #[inline]
            fn deserialize_reader<R: std::io::Read>(from: &mut R) -> std::io::Result<Self> {
                borsh::BorshDeserialize::deserialize_reader(from).map(Self)
            }

            /// A batch's lists have thousands. Room is taken only for those that have come.
            fn vec_from_reader<R: std::io::Read>(
                len: u32,
                from: &mut R,
            ) -> std::io::Result<Option<Vec<Self>>> {
                let (mut all, mut run) = (Vec::new(), [[0; 32]; 128]);
                while let left @ 1.. = len as usize - all.len() {
                    let run = &mut run[..left.min(128)];
                    from.read_exact(run.as_flattened_mut())?;
                    all.extend(run.iter().copied().map(Self));
                }
                Ok(Some(all))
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
    fn a_list_reads_back_whole_and_one_that_is_cut_short_does_not() {
        for len in [0, 1, 127, 128, 129, 1000_u32] {
            let list = Vec::from_iter((0..len).map(|n| Digest::of("n", &[&n.to_le_bytes()])));
            let bytes = borsh::to_vec(&list).unwrap();
            assert_eq!(borsh::from_slice::<Vec<Digest>>(&bytes).unwrap(), list);
            assert!(borsh::from_slice::<Vec<Digest>>(&bytes[..bytes.len() - 1]).is_err());
        }
        assert!(borsh::from_slice::<Vec<Digest>>(&[0xff; 100]).is_err());
    }

    #[test]
    fn values_are_in_the_order_of_their_bytes() {
        let one_byte = |(at, byte)| Digest(std::array::from_fn(|i| if i == at { byte } else { 0 }));
        let all = Vec::from_iter((0..32).flat_map(|at| [(at, 1), (at, 255)]).map(one_byte));
        assert!(all.iter().all(|a| all.iter().all(|b| a.cmp(b) == a.0.cmp(&b.0))));
    }
}
