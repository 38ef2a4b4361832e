//! What shows through the clear parts of a picture, which a JPEG can't have.

use image::{Pixel, Rgba, RgbaImage};

/// The shades that may be used, the most natural first.
const GROUNDS: [u8; 3] = [255, 0, 128];

/// Print that is nearer than this to its ground's shade is lost in it.
const LEAST_CONTRAST: u8 = 64;

/// Lays it on the ground that hides least of what borders on the clear parts.
pub fn fill(mut picture: RgbaImage) -> RgbaImage {
    let mut hidden = [0u64; GROUNDS.len()];
    for (one, next) in picture.pixels().zip(picture.pixels().skip(1)) {
        if one[3] != next[3] {
            let shade = std::cmp::max_by_key(one, next, |pixel| pixel[3]).to_luma()[0];
            for (count, ground) in hidden.iter_mut().zip(GROUNDS) {
                *count += u64::from(shade.abs_diff(ground) < LEAST_CONTRAST);
            }
        }
    }
    let best = GROUNDS.into_iter().zip(hidden).min_by_key(|(_, hidden)| *hidden);
    let ground = u16::from(best.expect("there are three").0);
    for Rgba([colours @ .., alpha]) in picture.pixels_mut() {
        let alpha = u16::from(*alpha);
        *colours =
            colours.map(|own| ((u16::from(own) * alpha + ground * (255 - alpha)) / 255) as u8);
    }
    picture
}
