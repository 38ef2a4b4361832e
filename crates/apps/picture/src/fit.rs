//! Spending a message's bytes on a picture.
//!
//! Below [`LEAST_QUALITY`], small print loses its thin strokes. So a picture keeps as many pixels as
//! it can at that, and gets a better quality only if it keeps all. See `journal/pictures.md`.

use image::imageops::{self, FilterType};
use image::{DynamicImage, RgbImage};
use mozjpeg_rs::{Encoder, Preset};

use crate::colours::in_srgb;
use crate::decode::{Bounds, Stored};
use crate::{BadPicture, MAX_BYTES, Picture, ground};

const LEAST_QUALITY: u8 = 18;
const BEST_QUALITY: u8 = 82;

/// About the pixels that a page of print keeps.
const FIRST_TRY: f64 = 750_000.0;
const TRIES: u32 = 6;

/// The longest side that every browser shows.
const LONGEST: u32 = 16_384;

/// The picture upright, opaque, in sRGB, and with no more pixels than may be sent.
pub fn reduce(Stored { pixels: mut whole, orientation, colours }: Stored) -> RgbImage {
    // Before any scaling, which would blend what an eraser has only made clear into its neighbours.
    if whole.color().has_alpha() {
        whole = ground::fill(whole.into_rgba8()).into();
    }
    let whole = whole.into_rgb8();
    let (width, height) = (f64::from(whole.width()), f64::from(whole.height()));
    let by_area = (Bounds::SENT.pixels as f64 / (width * height)).sqrt();
    let mut small = DynamicImage::from(match by_area.min(f64::from(LONGEST) / width.max(height)) {
        1.0.. => whole,
        scale => {
            let (width, height) = scaled(&whole, scale);
            imageops::thumbnail(&whole, width, height)
        }
    });
    small.apply_orientation(orientation);
    let small = small.into_rgb8();
    colours.and_then(|profile| in_srgb(&small, &profile)).unwrap_or(small)
}

pub fn encode(largest: &RgbImage) -> Result<Picture, BadPicture> {
    let Picture { mut jpeg, size } = with_most_pixels(largest)?;
    let mut step = if size == largest.dimensions() { BEST_QUALITY - LEAST_QUALITY } else { 0 };
    let mut quality = LEAST_QUALITY;
    while step >= 4 && quality < BEST_QUALITY {
        let better = compress(largest, quality + step)?;
        if better.len() <= MAX_BYTES {
            (jpeg, quality) = (better, quality + step);
        }
        step /= 2;
    }
    Ok(Picture { jpeg, size })
}

/// Finds the scale that fills a message at the least quality, by the secant method on logarithms.
/// No fixed rule would do: the bytes of print grow more slowly than its area, and those of grain faster.
fn with_most_pixels(largest: &RgbImage) -> Result<Picture, BadPicture> {
    let area = f64::from(largest.width()) * f64::from(largest.height());
    let (mut scale, mut last, mut best) = ((FIRST_TRY / area).sqrt().min(1.0), None, None);
    for tries in 1.. {
        let size = scaled(largest, scale);
        let pixels = imageops::resize(largest, size.0, size.1, FilterType::Lanczos3);
        let picture = Picture { jpeg: compress(&pixels, LEAST_QUALITY)?, size };
        let share = picture.jpeg.len() as f64 / MAX_BYTES as f64;
        let fitting = best.into_iter().chain((share <= 1.0).then_some(picture));
        best = fitting.max_by_key(|one: &Picture| one.size);
        if share <= 1.0 && (share >= 0.96 || scale == 1.0) || tries >= TRIES && best.is_some() {
            break;
        }
        let growth = match last.replace((scale, share)) {
            Some(before) => (share / before.1).log(scale / before.0).clamp(0.8, 4.0),
            None => 1.6,
        };
        scale = (scale * (0.985 / share).powf(1.0 / growth)).min(1.0);
    }
    Ok(best.expect("the search ends only once one fits"))
}

fn scaled(pixels: &RgbImage, scale: f64) -> (u32, u32) {
    let side = |length: u32| ((f64::from(length) * scale) as u32).max(1);
    (side(pixels.width()), side(pixels.height()))
}

fn compress(pixels: &RgbImage, quality: u8) -> Result<Vec<u8>, BadPicture> {
    // Print is fine detail, which the usual tables throw away first. A block's mean is kept more
    // exactly, or paper would turn pink and green.
    let steps = std::array::from_fn(|frequency| if frequency == 0 { 6 } else { 16 });
    let encoder = Encoder::new(Preset::ProgressiveBalanced)
        .custom_luma_qtable(steps)
        .custom_chroma_qtable(steps);
    let jpeg = encoder.quality(quality).encode_rgb(pixels, pixels.width(), pixels.height());
    jpeg.map_err(|_| BadPicture::Damaged)
}
