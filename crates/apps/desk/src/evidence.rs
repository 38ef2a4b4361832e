//! Pictures, and the way for larger files. See `docs/guides/journalist.md`.
//!
//! The bytes that a source sent as a picture never leave the desk but in a backup.

use lanternwire_message::MessageId;
use serde::Serialize;

use crate::{Desk, Error, Login, ThreadId};

pub(crate) const REFUSED: &str = "it is damaged, or larger than a phone makes them";

#[derive(Clone, Serialize)]
pub struct PictureView {
    /// Its name in an export, which holds nothing that a source wrote.
    pub file: String,
    /// Its width and height, or `None` if its headers alone show that it must be refused.
    pub size: Option<(u32, u32)>,
    #[serde(skip)]
    sent: Vec<u8>,
}

impl PictureView {
    pub(crate) fn new(thread: &str, message: MessageId, sent: &[u8]) -> Self {
        let file = format!("{}-{}.png", crate::export::slug(thread), hex::encode(message.0));
        Self { file, size: lanternwire_picture::measure(sent).ok(), sent: sent.to_vec() }
    }

    /// A new file of its pixels. This takes some tens of milliseconds.
    pub fn png(&self) -> Result<Vec<u8>, Error> {
        lanternwire_picture::safe_copy(&self.sent).map_err(|_| Error::BadPicture)
    }
}

impl Desk {
    pub fn picture(
        &self,
        login: &Login,
        thread: ThreadId,
        message: MessageId,
    ) -> Result<PictureView, Error> {
        let thread = self.access(login)?.get(thread)?;
        let found = thread.messages.iter().find(|one| one.id == message);
        found.and_then(|one| thread.picture_of(one)).ok_or(Error::NoThread)
    }
}

/// The hand-over code that a search is, however its digits are written and grouped.
pub(crate) fn code_in(search: &str) -> Option<String> {
    let plain = crate::words::split(search).concat();
    let digits = String::from_iter(plain.chars().filter(|c| c.is_alphanumeric()));
    (digits.len() == 15 && digits.bytes().all(|byte| byte.is_ascii_digit())).then_some(digits)
}
