//! AES-256-GCM. A key and nonce must seal one plaintext only.

use crate::library::Cipher;

/// What sealing adds to a plaintext.
pub const TAG_LEN: usize = 16;

pub fn seal(key: &[u8; 32], nonce: &[u8; 12], aad: &[u8], plain: &[u8]) -> Vec<u8> {
    let mut sealed = vec![0; plain.len() + TAG_LEN];
    seal_into(key, nonce, aad, plain, &mut sealed);
    sealed
}

/// # Panics
/// Unless `sealed` is [`TAG_LEN`] bytes longer than `plain`.
pub fn seal_into(key: &[u8; 32], nonce: &[u8; 12], aad: &[u8], plain: &[u8], sealed: &mut [u8]) {
    assert_eq!(sealed.len(), plain.len() + TAG_LEN);
    Cipher::gcm(key).seal(nonce, aad, plain, sealed);
}

/// Seals a buffer from `start` on where it lies, with no associated data, and appends the tag.
pub fn seal_tail(key: &[u8; 32], nonce: &[u8; 12], buffer: &mut Vec<u8>, start: usize) {
    let tag = Cipher::gcm(key).seal_in_place(nonce, &[], &mut buffer[start..]);
    buffer.extend_from_slice(&tag);
}

pub fn open(key: &[u8; 32], nonce: &[u8; 12], aad: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
    let mut plain = vec![0; sealed.len().checked_sub(TAG_LEN)?];
    open_into(key, nonce, aad, sealed, &mut plain).map(|()| plain)
}

/// Fails if `plain` has the wrong length. After a failure its contents mean nothing.
pub fn open_into(
    key: &[u8; 32],
    nonce: &[u8; 12],
    aad: &[u8],
    sealed: &[u8],
    plain: &mut [u8],
) -> Option<()> {
    Cipher::gcm(key).open(nonce, aad, sealed, plain)
}

/// Opens a buffer where it lies, with no associated data. The tag stays behind the plaintext.
pub fn open_in_place(key: &[u8; 32], nonce: &[u8; 12], sealed: &mut [u8]) -> Option<()> {
    Cipher::gcm(key).open_in_place(nonce, &[], sealed)
}

/// AES-256-GCM-SIV (RFC 8452) with an all-zero nonce. Two plaintexts sealed under one key show
/// only whether they are equal, so a key may be used by several machines that can't coordinate.
pub mod deterministic {
    use super::{Cipher, TAG_LEN};

    const NONCE: &[u8; 12] = &[0; 12];

    /// # Panics
    /// Unless `sealed` is [`TAG_LEN`] bytes longer than `plain`.
    pub fn seal_into(key: &[u8; 32], aad: &[u8], plain: &[u8], sealed: &mut [u8]) {
        assert_eq!(sealed.len(), plain.len() + TAG_LEN);
        Cipher::gcm_siv(key).seal(NONCE, aad, plain, sealed);
    }

    pub fn open(key: &[u8; 32], aad: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let mut plain = sealed.to_vec();
        Cipher::gcm_siv(key).open_in_place(NONCE, aad, &mut plain)?;
        plain.truncate(sealed.len() - TAG_LEN);
        Some(plain)
    }
}
