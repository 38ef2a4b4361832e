//! What shows through the clear parts of a picture, which a JPEG can't have.

use image::{Pixel, Rgba, RgbaImage};

/// The usual shades, the most natural first.
const GROUNDS: [u8; 3] = [WHITE, 0, 128];
const WHITE: u8 = u8::MAX;

/// How far from its ground's shade print is plain, and how far it can still be read.
const PLAIN: u8 = 64;
const LEGIBLE: u8 = 24;

/// What is fainter than this is a shadow, and no print.
const LEAST_ALPHA: u8 = 48;

/// A usual shade on which all print is plain, or white if all is legible there, or else the best.
/// No count can tell which print matters more, since a chart has more of its grid than of its labels.
fn choose(picture: &RgbaImage) -> u8 {
    let mut is_ink = [false; 256];
    for (one, next) in picture.pixels().zip(picture.pixels().skip(1)) {
        let print = std::cmp::max_by_key(one, next, |pixel| pixel[3]);
        if one[3] != next[3] && print[3] >= LEAST_ALPHA {
            is_ink[usize::from(print.to_luma()[0])] = true;
        }
    }
    let contrast = |ground: &u8| {
        let inks = (0..=WHITE).filter(|ink| is_ink[usize::from(*ink)]);
        inks.map(|ink| ink.abs_diff(*ground)).min().unwrap_or(WHITE)
    };
    let best = (0..=WHITE).max_by_key(contrast).unwrap_or(WHITE);
    let plain = GROUNDS.into_iter().find(|ground| contrast(ground) >= PLAIN);
    plain.or([WHITE, best].into_iter().find(|ground| contrast(ground) >= LEGIBLE)).unwrap_or(WHITE)
}

/// Lays it on a ground that hides none of the print beside its clear parts, or else on white.
pub fn fill(mut picture: RgbaImage) -> RgbaImage {
    let ground = u16::from(choose(&picture));
    for Rgba([colours @ .., alpha]) in picture.pixels_mut() {
        let alpha = u16::from(*alpha);
        *colours =
            colours.map(|own| ((u16::from(own) * alpha + ground * (255 - alpha)) / 255) as u8);
    }
    picture
}
