//! From a file that anyone may have made to its pixels. Its size is checked before any is decoded.

use std::io::Cursor;

use image::metadata::Orientation;
use image::{DynamicImage, ImageDecoder, ImageFormat, ImageReader};

use crate::{BadPicture, SIDE};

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
    let brand = file.get(4..12).and_then(|start| start.strip_prefix(b"ftyp"));
    Err(match (image::guess_format(file), brand) {
        (Ok(format), _) if format.reading_enabled() => return Ok(format),
        (Ok(ImageFormat::Tiff), _) => BadPicture::Format("TIFF"),
        (Ok(ImageFormat::Avif), _) => BadPicture::Format("AVIF"),
        (_, Some(b"heic" | b"heix" | b"hevc" | b"mif1" | b"msf1")) => BadPicture::Format("HEIC"),
        _ if file.starts_with(b"%PDF") => BadPicture::Format("PDF"),
        _ => BadPicture::Unknown,
    })
}

pub fn size(file: &[u8], bounds: Bounds) -> Result<(u32, u32), BadPicture> {
    Ok(open(file, bounds)?.dimensions())
}

/// The pixels as they are stored, and how to turn them upright.
pub fn pixels(file: &[u8], bounds: Bounds) -> Result<(DynamicImage, Orientation), BadPicture> {
    let mut decoder = open(file, bounds)?;
    let orientation = decoder.orientation().unwrap_or(Orientation::NoTransforms);
    Ok((DynamicImage::from_decoder(decoder)?, orientation))
}

fn open(file: &[u8], Bounds { format, pixels }: Bounds) -> Result<impl ImageDecoder, BadPicture> {
    let decoder = ImageReader::with_format(Cursor::new(file), format).into_decoder()?;
    let (width, height) = decoder.dimensions();
    match u64::from(width) * u64::from(height) {
        0 => Err(BadPicture::Damaged),
        count if count > pixels => Err(BadPicture::ManyPixels(pixels / 1_000_000)),
        _ if format == ImageFormat::Jpeg && !has_its_end(file) => Err(BadPicture::Damaged),
        _ => Ok(decoder),
    }
}

/// The decoder fills in a JPEG that was cut short. A thumbnail before the first scan has an end
/// marker of its own, and cameras put videos after the true one.
fn has_its_end(jpeg: &[u8]) -> bool {
    const START_OF_SCAN: u8 = 0xda;
    let mut rest = jpeg.get(2..).unwrap_or_default();
    while let [0xff, marker @ 0xc0..=0xfe, high, low, ..] = *rest
        && marker != START_OF_SCAN
    {
        rest = rest.get(2 + usize::from(u16::from_be_bytes([high, low]))..).unwrap_or_default();
    }
    rest.windows(2).any(|marker| marker == [0xff, 0xd9])
}
