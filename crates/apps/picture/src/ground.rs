//! What shows through the clear parts of a picture, which a JPEG can't have.

use image::{Pixel, Rgba, RgbaImage};

/// The shades that may be used, the most natural first.
const GROUNDS: [u8; 5] = [255, 0, 128, 176, 80];

/// How far from its ground's shade print is plain, and how far it can still be read.
const CONTRASTS: [u8; 2] = [64, 24];

/// What is fainter than this is a shadow, and no print.
const LEAST_ALPHA: u8 = 48;

/// Lays it on the first ground that hides none of the print beside its clear parts, or else on white.
/// No count can tell which matters more, since a chart has more of its grid than of its labels.
pub fn fill(mut picture: RgbaImage) -> RgbaImage {
    let mut nearest = [u8::MAX; GROUNDS.len()];
    for (one, next) in picture.pixels().zip(picture.pixels().skip(1)) {
        let print = std::cmp::max_by_key(one, next, |pixel| pixel[3]);
        if one[3] != next[3] && print[3] >= LEAST_ALPHA {
            for (nearest, ground) in nearest.iter_mut().zip(GROUNDS) {
                *nearest = print.to_luma()[0].abs_diff(ground).min(*nearest);
            }
        }
    }
    let apt = CONTRASTS.iter().find_map(|least| nearest.iter().position(|it| it >= least));
    let ground = u16::from(GROUNDS[apt.unwrap_or(0)]);
    for Rgba([colours @ .., alpha]) in picture.pixels_mut() {
        let alpha = u16::from(*alpha);
        *colours =
            colours.map(|own| ((u16::from(own) * alpha + ground * (255 - alpha)) / 255) as u8);
    }
    picture
}
