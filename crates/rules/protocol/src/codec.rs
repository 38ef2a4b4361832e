//! The one encoding: a version byte, then Borsh. Each value has exactly one encoding.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// The format version of every message and exported file.
pub const VERSION: u8 = 1;

/// Bytes that are not an encoded value.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("it is empty")]
    Empty,
    #[error("it has format version {0} and this program reads {VERSION}; upgrade the older side")]
    Version(u8),
    #[error("it is text, or a binary file of another kind")]
    Foreign,
    #[error("it is damaged or of another kind ({0})")]
    Malformed(#[from] std::io::Error),
}

pub fn encode(value: &impl BorshSerialize) -> Bytes {
    let len = borsh::object_length(value).expect("protocol values always encode");
    let mut bytes = Vec::with_capacity(1 + len);
    bytes.push(VERSION);
    value.serialize(&mut bytes).expect("protocol values always encode");
    bytes.into()
}

pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes.split_first() {
        None => Err(DecodeError::Empty),
        Some((&VERSION, rest)) => Ok(borsh::from_slice(rest)?),
        // No text begins with a byte below a tab.
        Some((&other @ ..b'\t', _)) if other > VERSION => Err(DecodeError::Version(other)),
        Some(_) => Err(DecodeError::Foreign),
    }
}

/// The encoding without its version byte, as it is hashed and signed.
pub fn bare(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("protocol values always encode")
}

/// Reads a list, and refuses a longer one than `MOST` before reading any of it.
pub(crate) fn at_most<const MOST: usize, T: BorshDeserialize, R: Read>(
    reader: &mut R,
) -> io::Result<Vec<T>> {
    match u32::deserialize_reader(reader)? as usize {
        len if len <= MOST => (0..len).map(|_| T::deserialize_reader(reader)).collect(),
        len => Err(io::Error::other(format!("a list of {len} where {MOST} is the most"))),
    }
}

/// Writes a list after a count of one byte. With one value or none, that is how an `Option` is written.
pub fn write_few<T: BorshSerialize, W: Write>(few: &[T], writer: &mut W) -> io::Result<()> {
    u8::try_from(few.len()).map_err(io::Error::other)?.serialize(writer)?;
    few.iter().try_for_each(|one| one.serialize(writer))
}

/// Reads what [`write_few`] wrote.
pub fn read_few<T: BorshDeserialize, R: Read>(reader: &mut R) -> io::Result<Vec<T>> {
    (0..u8::deserialize_reader(reader)?).map(|_| T::deserialize_reader(reader)).collect()
}

/// Writes a file's last field, which is left out if it is `None`.
pub fn write_last<T: BorshSerialize, W: Write>(last: &Option<T>, writer: &mut W) -> io::Result<()> {
    last.iter().try_for_each(|one| one.serialize(writer))
}

/// Reads what [`write_last`] wrote.
pub fn read_last<T: BorshDeserialize, R: Read>(reader: &mut R) -> io::Result<Option<T>> {
    let mut rest = Vec::new();
    (reader.read_to_end(&mut rest)? > 0).then(|| borsh::from_slice(&rest)).transpose()
}

/// A value that begins with a string or a list, after a field that earlier releases lack. That field is left out if
/// it is `None`, and otherwise follows a length that none of those has.
pub struct Prefixed<P, T>(pub Option<P>, pub T);

const PREFIX_MARK: [u8; 4] = u32::MAX.to_le_bytes();

impl<P: BorshSerialize, T: BorshSerialize> BorshSerialize for Prefixed<P, T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.iter().try_for_each(|prefix| (PREFIX_MARK, prefix).serialize(writer))?;
        self.1.serialize(writer)
    }
}

impl<P: BorshDeserialize, T: BorshDeserialize> BorshDeserialize for Prefixed<P, T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match <[u8; 4]>::deserialize_reader(reader)? {
            PREFIX_MARK => {
                Self(Some(P::deserialize_reader(reader)?), T::deserialize_reader(reader)?)
            }
            len => Self(None, T::deserialize_reader(&mut len.chain(reader))?),
        })
    }
}
