//! Making a picture's colours ordinary.
//!
//! Without this a phone's wide colours would fade, and a screenshot's would show which screen it was
//! made on. A profile that makes no sense is ignored, as browsers do.

use std::io::Cursor;

use image::RgbImage;
use moxcms::{
    CicpProfile, ColorProfile, DataColorSpace, Layout, MatrixCoefficients, ToneReprCurve,
    TransferCharacteristics,
};

/// What a file says of its colours. A PNG's code points outrank its `icc` profile.
pub fn profile(file: &[u8], icc: Option<Vec<u8>>) -> Option<ColorProfile> {
    let embedded = || ColorProfile::new_from_slice(&icc?).ok();
    let own = code_points(file).map(ColorProfile::new_from_cicp).or_else(embedded)?;
    let own = own.cicp.and_then(cut_at_white).unwrap_or(own);
    (own.color_space == DataColorSpace::Rgb).then_some(own)
}

pub fn in_srgb(pixels: &RgbImage, own: &ColorProfile) -> Option<RgbImage> {
    let (usual, mut shown) = (ColorProfile::new_srgb(), pixels.clone());
    let change = own.create_transform_8bit(Layout::Rgb, &usual, Layout::Rgb, Default::default());
    change.ok()?.transform(pixels, &mut shown).ok().map(|()| shown)
}

fn code_points(png: &[u8]) -> Option<CicpProfile> {
    let reader = png::Decoder::new(Cursor::new(png)).read_info().ok()?;
    let points = reader.info().coding_independent_code_points?;
    Some(CicpProfile {
        color_primaries: points.color_primaries.try_into().ok()?,
        transfer_characteristics: points.transfer_function.try_into().ok()?,
        matrix_coefficients: MatrixCoefficients::Identity,
        full_range: points.is_video_full_range_image,
    })
}

/// A high dynamic range stores white paper well below its top, where ITU-R BT.2408 puts it. This
/// profile makes that the brightest.
fn cut_at_white(points: CicpProfile) -> Option<ColorProfile> {
    let curve = points.transfer_characteristics;
    let white = curve.linearize(match curve {
        TransferCharacteristics::Smpte2084 => 0.58,
        TransferCharacteristics::Hlg => 0.75,
        _ => return None,
    });
    let light = |stored: u8| (curve.linearize(f64::from(stored) / 255.0) / white * 65535.0) as u16;
    let cut = Some(ToneReprCurve::Lut((0..=255).map(light).collect()));
    let mut profile = ColorProfile::new_from_cicp(points);
    (profile.red_trc, profile.green_trc, profile.blue_trc) = (cut.clone(), cut.clone(), cut);
    profile.cicp = None;
    Some(profile)
}
