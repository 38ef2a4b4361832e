//! What a source wrote: a text, a picture, or both.
//!
//! It is encoded as one run of bytes, the text's and then the picture's. A JPEG begins with a byte
//! that UTF-8 never has, so a body with no picture is encoded just as a string is. A recipient comes
//! first, after another such byte.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use lanternwire_protocol::RecipientId;

use crate::{BadText, MAX_TEXT};

const PICTURE_BEGINS: u8 = 0xff;

/// No DEFLATE stream begins with it either.
const RECIPIENT_BEGINS: u8 = 0xfe;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Body {
    text: String,
    picture: Vec<u8>,
    recipient: Option<RecipientId>,
}

impl Body {
    /// # Panics
    /// If the picture doesn't begin as a JPEG does.
    pub fn with_picture(text: String, jpeg: &[u8]) -> Self {
        assert_eq!(jpeg.first(), Some(&PICTURE_BEGINS));
        Self { text, picture: jpeg.to_vec(), recipient: None }
    }

    /// One that says only that it had a picture.
    pub fn with_lost_picture(text: String) -> Self {
        Self::with_picture(text, &[PICTURE_BEGINS])
    }

    /// For the reporter or team of this name on the newsroom's card, or for the whole newsroom.
    pub fn to(self, recipient: Option<&str>) -> Self {
        Self { recipient: recipient.map(RecipientId::of), ..self }
    }

    pub fn recipient(&self) -> Option<RecipientId> {
        self.recipient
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

    /// What goes before [`Body::to_bytes`]. It is never compressed, so no length depends on whom it names.
    pub(crate) fn heading(&self) -> Vec<u8> {
        self.recipient.iter().flat_map(|id| [RECIPIENT_BEGINS].into_iter().chain(id.0)).collect()
    }

    /// Reads a heading, and what `unpack` makes of the rest.
    pub(crate) fn read(
        mut bytes: Vec<u8>,
        unpack: impl FnOnce(Vec<u8>) -> Option<Vec<u8>>,
    ) -> Option<Self> {
        let recipient = match bytes.split_first() {
            Some((&RECIPIENT_BEGINS, rest)) => Some(RecipientId(*rest.first_chunk()?)),
            _ => None,
        };
        bytes.drain(..recipient.map_or(0, |id| 1 + id.0.len()));
        Some(Self { recipient, ..Self::from_bytes(unpack(bytes)?)? })
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        [self.text.as_bytes(), &self.picture].concat()
    }

    /// `None` unless they are UTF-8, up to where any picture begins.
    fn from_bytes(mut bytes: Vec<u8>) -> Option<Self> {
        let end = str::from_utf8(&bytes).map_or_else(|bad| bad.valid_up_to(), str::len);
        let (picture, mut text) = (bytes.split_off(end), String::from_utf8(bytes).ok()?);
        text.shrink_to_fit();
        matches!(picture[..], [] | [PICTURE_BEGINS, ..]).then_some(Self {
            text,
            picture,
            recipient: None,
        })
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
        Self { text, picture: Vec::new(), recipient: None }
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
        let heading = self.heading();
        u32::try_from(heading.len() + self.len()).map_err(io::Error::other)?.serialize(to)?;
        to.write_all(&heading)?;
        to.write_all(self.text.as_bytes())?;
        to.write_all(&self.picture)
    }
}

impl BorshDeserialize for Body {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        Self::read(Vec::deserialize_reader(from)?, Some)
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
            prop_assert!(borsh::from_slice::<Body>(&run(0xfd)).is_err());
        }
    }
}
