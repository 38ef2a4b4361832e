use image::codecs::jpeg::JpegEncoder;
use image::{DynamicImage, GrayImage, ImageEncoder, Rgb, RgbImage, Rgba, RgbaImage};

use super::*;

fn saved(pixels: impl Into<DynamicImage>, format: ImageFormat) -> Vec<u8> {
    let mut file = Cursor::new(Vec::new());
    pixels.into().write_to(&mut file, format).unwrap();
    file.into_inner()
}

fn noise(width: u32, height: u32) -> RgbImage {
    let mut state = 1_u64;
    RgbImage::from_fn(width, height, |_, _| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        Rgb([63, 62, 61].map(|bit| (state >> bit & 1) as u8 * 255))
    })
}

fn frame_of(jpeg: &[u8]) -> usize {
    jpeg.windows(2).position(|marker| marker == [0xff, 0xc0]).unwrap()
}

fn at_the_desk(file: &[u8]) -> RgbImage {
    let picture = prepare(file).unwrap();
    assert!(picture.jpeg().len() <= MAX_BYTES);
    assert_eq!(measure(picture.jpeg()), Ok(picture.size()));
    image::load_from_memory(&safe_copy(picture.jpeg()).unwrap()).unwrap().into_rgb8()
}

/// It is 64 by 32, and dark only at the top left as it is stored.
fn from_a_camera(orientation: u8, secret: &[u8]) -> Vec<u8> {
    let pixels = RgbImage::from_fn(64, 32, |x, y| Rgb([if x < 16 && y < 16 { 0 } else { 255 }; 3]));
    let entry = [b"II*\0\x08\0\0\0\x01\0\x12\x01\x03\0\x01\0\0\0", &[orientation][..], &[0; 7]];
    let mut file = Vec::new();
    let mut encoder = JpegEncoder::new(&mut file);
    encoder.set_exif_metadata([&entry.concat(), secret].concat()).unwrap();
    encoder.set_icc_profile(secret.to_vec()).unwrap();
    encoder.encode_image(&pixels).unwrap();
    [&file, secret].concat()
}

#[test]
fn whatever_its_shape_or_its_noise_a_picture_fits_and_the_desk_takes_it() {
    for (width, height) in [(1, 1), (7, 9), (40_000, 3), (3, 40_000), (900, 700)] {
        at_the_desk(&saved(noise(width, height), ImageFormat::Png));
    }
    let plain = at_the_desk(&saved(GrayImage::new(2100, 2100), ImageFormat::Png));
    assert!(plain.width() >= SIDE - 1);
}

#[test]
fn a_grainy_picture_is_shrunk_no_further_than_it_must_be() {
    let picture = prepare(&saved(noise(1200, 900), ImageFormat::Bmp)).unwrap();
    assert!(picture.jpeg().len() > MAX_BYTES * 9 / 10, "{}", picture.jpeg().len());
}

#[test]
fn each_of_the_eight_orientations_is_turned_upright() {
    let corners = [(0, 0), (1, 0), (1, 1), (0, 1), (0, 0), (1, 0), (1, 1), (0, 1)];
    for (orientation, (right, down)) in (1..).zip(corners) {
        let shown = at_the_desk(&from_a_camera(orientation, b""));
        assert_eq!(shown.dimensions(), if orientation <= 4 { (64, 32) } else { (32, 64) });
        let corner = shown[(right * (shown.width() - 1), down * (shown.height() - 1))];
        assert!(corner[0] < 50, "orientation {orientation}");
    }
}

#[test]
fn nothing_but_the_pixels_that_show_has_any_effect() {
    assert_eq!(
        prepare(&from_a_camera(1, b"serial 1")).unwrap(),
        prepare(&from_a_camera(1, b"another")).unwrap()
    );
    let erased = |hidden: u8| {
        let pixel = |x, _| if x < 20 { Rgba([hidden, 0, 0, 0]) } else { Rgba([0, 0, 0, 255]) };
        saved(RgbaImage::from_fn(40, 40, pixel), ImageFormat::Png)
    };
    assert_eq!(prepare(&erased(0)), prepare(&erased(200)));
    assert!(at_the_desk(&erased(0))[(0, 0)][1] > 240);
}

#[test]
fn a_screenshot_from_a_wide_screen_has_the_colours_of_any_other() {
    // How Display P3 stores the sRGB colour below.
    let (pixels, mut file) = (RgbImage::from_pixel(16, 16, Rgb([184, 50, 42])), Vec::new());
    let mut encoder = image::codecs::png::PngEncoder::new(&mut file);
    encoder.set_icc_profile(moxcms::ColorProfile::new_display_p3().encode().unwrap()).unwrap();
    pixels.write_with_encoder(encoder).unwrap();
    let Rgb(shown) = at_the_desk(&file)[(8, 8)];
    assert!(shown.iter().zip([200, 30, 30]).all(|(is, was)| is.abs_diff(was) <= 3), "{shown:?}");
}

#[test]
fn a_rotation_is_obeyed_after_a_repeated_prefix_and_as_a_long_number() {
    let tag = |kind: u8| {
        [&b"II*\0\x08\0\0\0\x01\0\x12\x01"[..], &[kind, 0, 1, 0, 0, 0, 6], &[0; 7]].concat()
    };
    for exif in [tag(3), tag(4), [&b"Exif\0\0"[..], &tag(3)].concat()] {
        let mut file = Vec::new();
        let mut encoder = image::codecs::webp::WebPEncoder::new_lossless(&mut file);
        encoder.set_exif_metadata(exif).unwrap();
        RgbImage::new(64, 32).write_with_encoder(encoder).unwrap();
        assert_eq!(at_the_desk(&file).dimensions(), (32, 64));
    }
}

#[test]
fn the_paper_of_a_screenshot_with_a_high_dynamic_range_stays_white() {
    // The two curves of BT.2100, each with the value at which it stores the reference white.
    for (curve, white) in [(16, 148), (18, 191)] {
        let mut file = Vec::new();
        let mut encoder = png::Encoder::new(&mut file, 32, 16);
        encoder.set_color(png::ColorType::Rgb);
        let mut writer = encoder.write_header().unwrap();
        writer.write_chunk(png::chunk::cICP, &[9, curve, 0, 1]).unwrap();
        let pixels = RgbImage::from_fn(32, 16, |x, _| Rgb([if x < 16 { white } else { 10 }; 3]));
        writer.write_image_data(&pixels).and_then(|()| writer.finish()).unwrap();
        let shown = at_the_desk(&file);
        assert!(shown[(8, 8)][1] > 245 && shown[(24, 8)][1] < 20, "{curve}: {:?}", shown[(8, 8)]);
    }
}

#[test]
fn print_of_any_shade_shows_on_a_clear_ground() {
    for inks in [[0, 0], [255, 255], [128, 128], [0, 255]] {
        let pixel = |x: u32, _| match x / 16 {
            stripe @ (1 | 3) => image::LumaA([inks[stripe as usize / 2], 255u8]),
            _ => image::LumaA([0, 0]),
        };
        let shown =
            at_the_desk(&saved(image::GrayAlphaImage::from_fn(80, 16, pixel), ImageFormat::Png));
        let stands_out = |x| shown[(x, 8)][1].abs_diff(shown[(40, 8)][1]) > 100;
        assert!(stands_out(24) && stands_out(56), "{inks:?}");
    }
}

#[test]
fn a_charts_pale_grid_does_not_put_its_black_print_on_black() {
    let pixel = |x: u32, _| match x {
        16..32 => image::LumaA([0u8, 255]),
        40..48 => image::LumaA([128, 255]),
        64.. if x.is_multiple_of(8) => image::LumaA([230, 255]),
        _ => image::LumaA([0, 0]),
    };
    let chart = saved(image::GrayAlphaImage::from_fn(400, 16, pixel), ImageFormat::Png);
    assert!(at_the_desk(&chart)[(4, 8)][1] > 240);
}

#[test]
fn labels_show_if_they_are_faint_or_share_a_chart_with_lines_of_every_shade() {
    let charts: [&[[u8; 2]]; 4] = [
        &[[38, 255], [255, 255], [110, 255], [147, 255]],
        &[[0, 115], [255, 255]],
        &[[255, 255], [105, 255], [50, 255]],
        &[[255, 255], [128, 255], [0, 255]],
    ];
    for inks in charts {
        let ink = |x: u32| inks.get(x as usize / 32).filter(|_| x % 32 >= 16).unwrap_or(&[0, 0]);
        let chart = image::GrayAlphaImage::from_fn(144, 16, |x, _| image::LumaA(*ink(x)));
        let shown = at_the_desk(&saved(chart, ImageFormat::Png));
        let stands_out = |stripe| shown[(32 * stripe + 24, 8)][1].abs_diff(shown[(8, 8)][1]) > 40;
        assert!((0..inks.len() as u32).all(stands_out), "{inks:?}");
    }
}

#[test]
fn a_jpeg_is_whole_only_with_the_end_marker_of_its_last_scan() {
    let whole = prepare(&saved(noise(64, 64), ImageFormat::Png)).unwrap().jpeg;
    let last_scan = whole.windows(2).rposition(|marker| marker == [0xff, 0xda]).unwrap();
    // A comment that holds an end marker, behind a byte of filling.
    for at in [2, last_scan] {
        let file = [&whole[..at], b"\xff\xff\xfe\0\x04\xff\xd9", &whole[at..]].concat();
        assert_eq!(measure(&file), Ok((64, 64)));
        assert_eq!(measure(&file[..file.len() - 9]), Err(BadPicture::Damaged));
    }
}

#[test]
fn a_sound_file_of_a_rare_kind_is_not_called_damaged() {
    let mut file = saved(noise(8, 8), ImageFormat::Jpeg);
    let frame = frame_of(&file);
    file[frame + 11] = 0x31;
    assert_eq!(prepare(&file), Err(BadPicture::Format("3:1:1 JPEG")));
    file[frame + 1] = 0xc9;
    assert_eq!(prepare(&file), Err(BadPicture::Format("arithmetic JPEG")));
    file[frame + 1] = 0xc3;
    assert_eq!(prepare(&file), Err(BadPicture::Format("lossless JPEG")));
    (file[frame + 1], file[frame + 4]) = (0xc1, 12);
    assert_eq!(prepare(&file), Err(BadPicture::Format("12-bit JPEG")));
    assert_eq!(prepare(b"\xff\x0a\xfa\x7f"), Err(BadPicture::Format("JPEG XL")));
}

#[test]
fn a_file_of_any_format_that_is_cut_short_is_refused() {
    use ImageFormat::{Bmp, Gif, Jpeg, Png, WebP};
    for format in [Bmp, Gif, Jpeg, Png, WebP] {
        let file = saved(noise(64, 64), format);
        assert_eq!(at_the_desk(&file).dimensions(), (64, 64));
        for len in [20, file.len() / 2, file.len() * 9 / 10] {
            assert_eq!(
                prepare(&file[..len]),
                Err(BadPicture::Damaged),
                "{len} bytes of {format:?}"
            );
        }
    }
    let with_thumbnail = from_a_camera(1, b"\xff\xd8\xff\xda\xff\xd9");
    assert_eq!(prepare(&with_thumbnail[..with_thumbnail.len() - 20]), Err(BadPicture::Damaged));
}

#[test]
fn a_small_file_that_claims_too_many_pixels_is_refused_at_both_ends() {
    let claiming = |side: u16| {
        let mut file = saved(noise(8, 8), ImageFormat::Jpeg);
        let frame = frame_of(&file);
        file[frame + 5..][..4].copy_from_slice(&side.to_be_bytes().repeat(2));
        file
    };
    assert_eq!(prepare(&claiming(60_000)), Err(BadPicture::ManyPixels(70)));
    assert_eq!(measure(&claiming(2049)), Err(BadPicture::ManyPixels(4)));
    assert_eq!(safe_copy(&claiming(2049)), Err(BadPicture::ManyPixels(4)));
}

#[test]
fn the_desk_decodes_nothing_but_a_jpeg_and_passes_on_nothing_but_pixels() {
    assert!(safe_copy(&saved(noise(8, 8), ImageFormat::Png)).is_err());
    let [plain, loaded] = [&b""[..], b"<script>"].map(|extra| safe_copy(&from_a_camera(1, extra)));
    assert_eq!(plain.unwrap(), loaded.unwrap());
}
