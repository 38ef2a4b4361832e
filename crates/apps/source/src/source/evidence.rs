//! Pictures, and the way for larger files. See `docs/guides/source.md`.

use lanternwire_message::Body;

use super::{Source, id, leaving_no_trace};
use crate::SourceError;

/// A picture that was made afresh from a file's pixels. Nothing else can be sent as one.
#[derive(Clone, Debug)]
#[cfg_attr(feature = "bindings", derive(uniffi::Object))]
pub struct Picture(pub(super) lanternwire_picture::Picture);

/// What a source needs in order to send larger files by another channel.
#[derive(Clone, serde::Serialize)]
#[cfg_attr(feature = "bindings", derive(uniffi::Record))]
pub struct HandOver {
    /// The desk shows the same for this conversation, and so knows whose the files are.
    pub code: String,
    /// The newsroom's own words on how to send them, if it has published any.
    pub words: Option<String>,
}

#[cfg_attr(feature = "bindings", uniffi::export)]
impl Picture {
    /// Takes a JPEG, PNG, WebP, GIF or BMP, and some seconds.
    #[cfg_attr(feature = "bindings", uniffi::constructor)]
    pub fn prepare(file: Vec<u8>) -> Result<Self, SourceError> {
        Ok(Self(leaving_no_trace(|| lanternwire_picture::prepare(&file))?))
    }

    /// Just what would be sent, in at most 60 KiB. Show it to the source first.
    pub fn jpeg(&self) -> Vec<u8> {
        self.0.jpeg().to_vec()
    }

    pub fn width(&self) -> u32 {
        self.0.size().0
    }

    pub fn height(&self) -> u32 {
        self.0.size().1
    }
}

impl Picture {
    /// The message that it makes with a text, which may be empty.
    pub fn with_text(&self, text: String) -> Body {
        Body::with_picture(text, self.0.jpeg())
    }
}

#[cfg_attr(feature = "bindings", uniffi::export)]
impl Source {
    /// Like `send`. The text may be empty, and counts with the picture towards a message's limit.
    pub fn send_picture(
        &self,
        newsroom: u16,
        text: String,
        picture: &Picture,
    ) -> Result<u32, SourceError> {
        self.send_body(newsroom, picture.with_text(text))
    }

    /// Like `send_picture`, to a reporter or a team as in `send_to`.
    pub fn send_picture_to(
        &self,
        newsroom: u16,
        recipient: String,
        text: String,
        picture: &Picture,
    ) -> Result<u32, SourceError> {
        self.send_body(newsroom, picture.with_text(text).to(Some(&recipient)))
    }

    /// Like `send_picture`, in a conversation.
    pub fn reply_picture(
        &self,
        thread: u32,
        text: String,
        picture: &Picture,
    ) -> Result<(), SourceError> {
        self.reply_body(thread, picture.with_text(text))
    }

    /// It sends nothing: every phone has every newsroom's words.
    pub fn hand_over(&self, thread: u32) -> Result<HandOver, SourceError> {
        self.with(move |phone, _| {
            let conversation = phone.conversation(id(thread))?;
            let (code, mailbox) = (conversation.hand_over_code(), conversation.mailbox());
            let words = phone.likely_card(mailbox).ok().flatten().map(|card| card.words.hand_over);
            Ok(HandOver { code, words: words.filter(|words| !words.is_empty()) })
        })
    }
}
