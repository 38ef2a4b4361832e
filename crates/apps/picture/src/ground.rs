//! What shows through the clear parts of a picture, which a JPEG can't have.

use image::{Pixel, Rgba, RgbaImage};

/// The shades that may be used, the most natural first.
const GROUNDS: [u8; 3] = [255, 0, 128];

/// Print that is nearer than this to its ground's shade is lost in it.
const LEAST_CONTRAST: u8 = 64;

/// Lays it on the first ground that hides none of the print beside its clear parts, or else on white.
/// No count can tell which matters more, since a chart has more of its grid than of its labels.
pub fn fill(mut picture: RgbaImage) -> RgbaImage {
    let mut hidden = [false; GROUNDS.len()];
    for (one, next) in picture.pixels().zip(picture.pixels().skip(1)) {
        let print = std::cmp::max_by_key(one, next, |pixel| pixel[3]);
        if one[3] != next[3] && print[3] > u8::MAX / 2 {
            for (is_hidden, ground) in hidden.iter_mut().zip(GROUNDS) {
                *is_hidden |= print.to_luma()[0].abs_diff(ground) < LEAST_CONTRAST;
            }
        }
    }
    let ground = u16::from(GROUNDS[hidden.iter().position(|is_hidden| !is_hidden).unwrap_or(0)]);
    for Rgba([colours @ .., alpha]) in picture.pixels_mut() {
        let alpha = u16::from(*alpha);
        *colours =
            colours.map(|own| ((u16::from(own) * alpha + ground * (255 - alpha)) / 255) as u8);
    }
    picture
}
