//! What a source wrote: a text, a picture, or both.
//!
//! It is encoded as one run of bytes, the text's and then the picture's. A JPEG begins with a byte
//! that UTF-8 never has, so a body with no picture is encoded just as a string is.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BadText, MAX_TEXT};

const PICTURE_BEGINS: u8 = 0xff;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Body {
    text: String,
    picture: Vec<u8>,
}

impl Body {
    /// # Panics
    /// If the picture doesn't begin as a JPEG does.
    pub fn with_picture(text: String, jpeg: &[u8]) -> Self {
        assert_eq!(jpeg.first(), Some(&PICTURE_BEGINS));
        Self { text, picture: jpeg.to_vec() }
    }

    /// One that says only that it had a picture.
    pub fn with_lost_picture(text: String) -> Self {
        Self::with_picture(text, &[PICTURE_BEGINS])
    }

    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// Its sender chose every byte, so it needn't be a picture at all.
    pub fn picture(&self) -> Option<&[u8]> {
        Some(&self.picture[..]).filter(|bytes| !bytes.is_empty())
    }

    /// The bytes of both.
    pub fn len(&self) -> usize {
        self.text.len() + self.picture.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        [self.text.as_bytes(), &self.picture].concat()
    }

    /// `None` unless they are UTF-8, up to where any picture begins.
    pub(crate) fn from_bytes(mut bytes: Vec<u8>) -> Option<Self> {
        let end = str::from_utf8(&bytes).map_or_else(|bad| bad.valid_up_to(), str::len);
        let (picture, mut text) = (bytes.split_off(end), String::from_utf8(bytes).ok()?);
        text.shrink_to_fit();
        matches!(picture[..], [] | [PICTURE_BEGINS, ..]).then_some(Self { text, picture })
    }

    pub fn check(&self) -> Result<(), BadText> {
        check_len(self.len())
    }
}

pub(crate) fn check_len(len: usize) -> Result<(), BadText> {
    match len {
        0 => Err(BadText::Empty),
        1..=MAX_TEXT => Ok(()),
        len => Err(BadText::TooLong(len)),
    }
}

/// To its text.
impl std::ops::Deref for Body {
    type Target = str;

    fn deref(&self) -> &str {
        &self.text
    }
}

impl<T: AsRef<str> + ?Sized> From<&T> for Body {
    fn from(text: &T) -> Self {
        text.as_ref().to_owned().into()
    }
}

impl From<String> for Body {
    fn from(text: String) -> Self {
        Self { text, picture: Vec::new() }
    }
}

/// Whether it is that text and nothing more.
impl<T: AsRef<str> + ?Sized> PartialEq<T> for Body {
    fn eq(&self, text: &T) -> bool {
        self.picture.is_empty() && self.text == text.as_ref()
    }
}

impl BorshSerialize for Body {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        u32::try_from(self.len()).map_err(io::Error::other)?.serialize(to)?;
        to.write_all(self.text.as_bytes())?;
        to.write_all(&self.picture)
    }
}

impl BorshDeserialize for Body {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        Self::from_bytes(Vec::deserialize_reader(from)?)
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "a text is not UTF-8"))
    }
}

/// Leaves both out.
impl std::fmt::Debug for Body {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Body")
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_text_is_encoded_as_a_string_and_a_picture_follows_it(text: String, rest: Vec<u8>) {
            let plain = borsh::to_vec(&text).unwrap();
            prop_assert_eq!(&borsh::to_vec(&Body::from(&text)).unwrap(), &plain);
            prop_assert!(borsh::from_slice::<Body>(&plain).unwrap() == text);

            let run = |first| borsh::to_vec(&[text.as_bytes(), &[first], &rest].concat()).unwrap();
            let body: Body = borsh::from_slice(&run(0xff)).unwrap();
            prop_assert_eq!((body.as_str(), &body.picture().unwrap()[1..]), (&*text, &*rest));
            prop_assert_eq!(borsh::to_vec(&body).unwrap(), run(0xff));
            prop_assert!(borsh::from_slice::<Body>(&run(0xfe)).is_err());
        }
    }
}
