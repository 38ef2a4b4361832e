//! From a file that anyone may have made to its pixels. Its size is checked before any is decoded.

use std::io::Cursor;

use image::metadata::Orientation;
use image::{DynamicImage, ImageDecoder, ImageFormat, ImageReader};

use crate::{BadPicture, SIDE, colours};

/// The marker that ends a JPEG.
const END: u8 = 0xd9;

#[derive(Clone, Copy)]
pub struct Bounds {
    pub format: ImageFormat,
    pub pixels: u64,
}

impl Bounds {
    /// What a phone may send.
    pub const SENT: Self = Self { format: ImageFormat::Jpeg, pixels: (SIDE * SIDE) as u64 };
}

/// Goes by the first bytes, since a file's name is often wrong.
pub fn format_of(file: &[u8]) -> Result<ImageFormat, BadPicture> {
    const JPEG_XL: [&[u8]; 2] = [b"\xff\x0a", b"\0\0\0\x0cJXL "];
    let brand = file.get(4..12).and_then(|start| start.strip_prefix(b"ftyp"));
    Err(match (image::guess_format(file), brand) {
        (Ok(format), _) if format.reading_enabled() => return Ok(format),
        (Ok(ImageFormat::Tiff), _) => BadPicture::Format("TIFF"),
        (Ok(ImageFormat::Avif), _) => BadPicture::Format("AVIF"),
        (_, Some(b"heic" | b"heix" | b"hevc" | b"mif1" | b"msf1")) => BadPicture::Format("HEIC"),
        _ if file.starts_with(b"%PDF") => BadPicture::Format("PDF"),
        _ if JPEG_XL.iter().any(|start| file.starts_with(start)) => BadPicture::Format("JPEG XL"),
        _ => BadPicture::Unknown,
    })
}

pub fn size(file: &[u8], bounds: Bounds) -> Result<(u32, u32), BadPicture> {
    Ok(open(file, bounds)?.dimensions())
}

/// It reads no metadata.
pub fn pixels(file: &[u8], bounds: Bounds) -> Result<DynamicImage, BadPicture> {
    Ok(DynamicImage::from_decoder(open(file, bounds)?)?)
}

/// The pixels as they are stored, and how to show them.
pub struct Stored {
    pub pixels: DynamicImage,
    pub orientation: Orientation,
    pub colours: Option<moxcms::ColorProfile>,
}

pub fn stored(file: &[u8], bounds: Bounds) -> Result<Stored, BadPicture> {
    let mut decoder = open(file, bounds)?;
    let orientation = decoder.exif_metadata().ok().flatten().and_then(|exif| orientation_in(&exif));
    let orientation = orientation.unwrap_or(Orientation::NoTransforms);
    let colours = colours::profile(file, decoder.icc_profile().ok().flatten());
    Ok(Stored { pixels: DynamicImage::from_decoder(decoder)?, orientation, colours })
}

/// Some programs repeat a JPEG's prefix, and some cameras store the tag as a longer number.
fn orientation_in(exif: &[u8]) -> Option<Orientation> {
    let bare = exif.strip_prefix(b"Exif\0\0").unwrap_or(exif);
    let read = exif::Reader::new().continue_on_error(true).read_raw(bare.to_vec());
    let tags = read.or_else(|error| error.distill_partial_result(drop)).ok()?;
    let number = tags.get_field(exif::Tag::Orientation, exif::In::PRIMARY)?.value.get_uint(0)?;
    Orientation::from_exif(number.try_into().ok()?)
}

fn open(file: &[u8], Bounds { format, pixels }: Bounds) -> Result<impl ImageDecoder, BadPicture> {
    if format == ImageFormat::Jpeg
        && let Some(kind) = segments(file).find_map(rare_kind)
    {
        return Err(BadPicture::Format(kind));
    }
    let decoder = ImageReader::with_format(Cursor::new(file), format).into_decoder()?;
    let (width, height) = decoder.dimensions();
    match u64::from(width) * u64::from(height) {
        0 => Err(BadPicture::Damaged),
        count if count > pixels => Err(BadPicture::ManyPixels(pixels / 1_000_000)),
        _ if format == ImageFormat::Jpeg && !has_its_end(file) => Err(BadPicture::Damaged),
        _ => Ok(decoder),
    }
}

/// Names a sound JPEG that the decoder can't read, by its frame's header.
fn rare_kind(segment: &[u8]) -> Option<&'static str> {
    match segment {
        [0xc9..=0xcf, ..] => Some("arithmetic JPEG"),
        [0xc3, ..] => Some("lossless JPEG"),
        [0xc0..=0xc2, _, _, 12, ..] => Some("12-bit JPEG"),
        [0xc0..=0xc2, _, _, _, _, _, _, _, count, rest @ ..] => {
            let mut components = rest.as_chunks().0.iter().take((*count).into());
            components.any(|[_, sampling, _]| sampling >> 4 == 3).then_some("3:1:1 JPEG")
        }
        _ => None,
    }
}

/// The decoder fills in a JPEG that was cut short. A thumbnail has an end marker of its own, a table
/// may hold the same two bytes, and cameras put videos after the true one.
fn has_its_end(jpeg: &[u8]) -> bool {
    matches!(segments(jpeg).last(), Some([END, ..]))
}

/// The rest of the file from each marker's second byte on, as far as the picture's end.
fn segments(jpeg: &[u8]) -> impl Iterator<Item = &[u8]> {
    // It passes over filling, and over a scan's data with its escapes and restarts.
    fn next_in(rest: &[u8]) -> Option<&[u8]> {
        let at =
            rest.windows(2).position(|pair| matches!(pair, [0xff, 0xc0..=0xcf | END..=0xfe]))?;
        rest.get(at + 1..)
    }
    std::iter::successors(next_in(jpeg), |rest| match **rest {
        [marker, high, low, ..] if marker != END => {
            next_in(rest.get(1 + usize::from(u16::from_be_bytes([high, low]))..)?)
        }
        _ => None,
    })
}
