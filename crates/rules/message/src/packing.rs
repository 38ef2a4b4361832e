//! A text as it travels: compressed with raw DEFLATE, wherever that makes it shorter.
//!
//! Only the text is compressed, and each by itself. So no length depends on a key beside it.

use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use rand::{Rng as _, SeedableRng as _};

use crate::MAX_TEXT;

const LEVEL: u8 = 9;

/// `None` unless that saves room.
pub(crate) fn deflate(text: &[u8]) -> Option<Vec<u8>> {
    Some(compress_to_vec(text, LEVEL)).filter(|packed| packed.len() < text.len())
}

/// `None` if it is damaged, or would expand past [`MAX_TEXT`].
pub(crate) fn inflate(packed: &[u8]) -> Option<Vec<u8>> {
    decompress_to_vec_with_limit(packed, MAX_TEXT).ok()
}

/// A text of `len` bytes that compresses by about 1% at most. It measures the worst case.
pub fn dense_text(len: usize) -> String {
    let rng = &mut lanternwire_crypto::Rng::seed_from_u64(len as u64);
    let mut text = String::from("x");
    while text.len() < len {
        // Each length of character in proportion to the first bytes that it has.
        let codes = match rng.random_range(0..178) {
            0..128 => 1..0x80,
            128..158 => 0x80..0x800,
            158..174 => 0x800..0x1_0000,
            _ => 0x1_0000..0x11_0000,
        };
        let drawn = char::from_u32(rng.random_range(codes));
        text.extend(drawn.filter(|one| text.len() + one.len_utf8() <= len));
    }
    text.truncate(len);
    text
}
