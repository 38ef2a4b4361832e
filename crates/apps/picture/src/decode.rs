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

/// The pixels as they are stored, and how to show them.
pub struct Stored {
    pub pixels: DynamicImage,
    pub orientation: Orientation,
    /// An ICC profile.
    pub colours: Option<Vec<u8>>,
}

pub fn stored(file: &[u8], bounds: Bounds) -> Result<Stored, BadPicture> {
    let mut decoder = open(file, bounds)?;
    let orientation = decoder.orientation().unwrap_or(Orientation::NoTransforms);
    let colours = decoder.icc_profile().ok().flatten();
    Ok(Stored { pixels: DynamicImage::from_decoder(decoder)?, orientation, colours })
}

fn open(file: &[u8], Bounds { format, pixels }: Bounds) -> Result<impl ImageDecoder, BadPicture> {
    if format == ImageFormat::Jpeg && segments(file).any(|it| matches!(it, [0xff, 0xc9..=0xcf, ..]))
    {
        return Err(BadPicture::Format("arithmetic JPEG"));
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

/// The decoder fills in a JPEG that was cut short. A thumbnail before the first scan has an end
/// marker of its own, and cameras put videos after the true one.
fn has_its_end(jpeg: &[u8]) -> bool {
    let scans = segments(jpeg).last().unwrap_or_default();
    scans.windows(2).any(|marker| marker == [0xff, 0xd9])
}

/// The rest of the file from each marker on, as far as the first scan's.
fn segments(jpeg: &[u8]) -> impl Iterator<Item = &[u8]> {
    const START_OF_SCAN: u8 = 0xda;
    std::iter::successors(jpeg.get(2..), |rest| match **rest {
        [0xff, marker @ 0xc0..=0xfe, high, low, ..] if marker != START_OF_SCAN => {
            Some(rest.get(2 + usize::from(u16::from_be_bytes([high, low]))..).unwrap_or_default())
        }
        _ => None,
    })
}
