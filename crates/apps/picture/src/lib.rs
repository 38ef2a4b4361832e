//! Pictures as evidence. See `docs/guides/source.md`.
//!
//! Only pixels cross each boundary. A phone decodes its source's file and [`prepare`]s a new one, so
//! that no metadata leaves it. A desk decodes what came and makes another [`safe_copy`], so that no
//! byte of a stranger's choosing reaches a browser's or a viewer's decoder.

mod colours;
mod decode;
mod fit;
mod ground;

use std::io::Cursor;

use image::ImageFormat;

use crate::decode::Bounds;

/// The most that a picture takes in a message.
pub const MAX_BYTES: usize = 60 << 10;

/// The longest side of a picture in a message, unless it is narrow, as a scrolled screenshot is.
const SIDE: u32 = 2048;

/// The most that a source's file may have. Decoding takes up to 8 bytes for each pixel.
pub const MAX_FILE: usize = 50 << 20;
const MAX_MEGAPIXELS: u64 = 70;

/// A JPEG that was made here from pixels alone.
#[derive(Clone, PartialEq, Eq)]
pub struct Picture {
    jpeg: Vec<u8>,
    size: (u32, u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPicture {
    #[error("that file is not a picture; choose a JPEG, PNG, WebP, GIF or BMP")]
    Unknown,
    #[error("that file is in the {0} format; save it as a JPEG or PNG, or take a screenshot of it")]
    Format(&'static str),
    #[error("that picture is damaged or incomplete; copy it again, or take a screenshot of it")]
    Damaged,
    #[error("that file is over {0} MiB; crop the picture, or save a smaller copy")]
    LargeFile(usize),
    #[error("that picture has over {0} million pixels; crop it, or save a smaller copy")]
    ManyPixels(u64),
}

/// Turns a source's file upright, fills in what is clear and encodes it in at most [`MAX_BYTES`].
pub fn prepare(file: &[u8]) -> Result<Picture, BadPicture> {
    if file.len() > MAX_FILE {
        return Err(BadPicture::LargeFile(MAX_FILE >> 20));
    }
    let bounds = Bounds { pixels: MAX_MEGAPIXELS * 1_000_000, format: decode::format_of(file)? };
    contained(|| fit::encode(&fit::reduce(decode::stored(file, bounds)?)))
}

/// The width and height of a picture that came in a message. This reads only its headers.
pub fn measure(sent: &[u8]) -> Result<(u32, u32), BadPicture> {
    contained(|| decode::size(sent, Bounds::SENT))
}

/// A PNG of the pixels of a picture that came in a message.
pub fn safe_copy(sent: &[u8]) -> Result<Vec<u8>, BadPicture> {
    contained(|| {
        let (pixels, mut png) = (decode::pixels(sent, Bounds::SENT)?, Cursor::new(Vec::new()));
        pixels.into_rgb8().write_to(&mut png, ImageFormat::Png)?;
        Ok(png.into_inner())
    })
}

impl Picture {
    /// Takes back what [`prepare`] made in another of a browser's workers.
    #[cfg(target_family = "wasm")]
    pub fn from_prepared(jpeg: Vec<u8>) -> Result<Self, BadPicture> {
        Ok(Self { size: measure(&jpeg)?, jpeg })
    }

    pub fn jpeg(&self) -> &[u8] {
        &self.jpeg
    }

    /// Its width and height.
    pub fn size(&self) -> (u32, u32) {
        self.size
    }
}

/// A file that trips a decoder up must not take the desk or the app down.
fn contained<T>(
    work: impl FnOnce() -> Result<T, BadPicture> + std::panic::UnwindSafe,
) -> Result<T, BadPicture> {
    std::panic::catch_unwind(work).unwrap_or(Err(BadPicture::Damaged))
}

impl From<image::ImageError> for BadPicture {
    fn from(_: image::ImageError) -> Self {
        Self::Damaged
    }
}

/// Leaves the pixels out.
impl std::fmt::Debug for Picture {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Picture")
    }
}

#[cfg(test)]
mod tests;
