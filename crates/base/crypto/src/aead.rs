//! AES-256-GCM. A key and nonce must seal one plaintext only.

use aws_lc_rs::aead::{AES_256_GCM, Aad, Algorithm, LessSafeKey, Nonce, UnboundKey};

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
    let (body, tag) = sealed.split_at_mut(plain.len());
    cipher(&AES_256_GCM, key)
        .seal_out_of_place_scatter(Nonce::from(nonce), Aad::from(aad), plain, body, &[], tag)
        .expect("the lengths agree");
}

/// Seals a buffer from `start` on where it lies, with no associated data, and appends the tag.
pub fn seal_tail(key: &[u8; 32], nonce: &[u8; 12], buffer: &mut Vec<u8>, start: usize) {
    let tag = cipher(&AES_256_GCM, key)
        .seal_in_place_separate_tag(Nonce::from(nonce), Aad::empty(), &mut buffer[start..])
        .expect("the plaintext is not too long");
    buffer.extend_from_slice(tag.as_ref());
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
    let (body, tag) = sealed.split_last_chunk::<TAG_LEN>()?;
    cipher(&AES_256_GCM, key)
        .open_separate_gather(Nonce::from(nonce), Aad::from(aad), body, tag, plain)
        .ok()
}

/// Opens a buffer where it lies, with no associated data. The tag stays behind the plaintext.
pub fn open_in_place(key: &[u8; 32], nonce: &[u8; 12], sealed: &mut [u8]) -> Option<()> {
    cipher(&AES_256_GCM, key).open_in_place(Nonce::from(nonce), Aad::empty(), sealed).ok().map(drop)
}

fn cipher(algorithm: &'static Algorithm, key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(algorithm, key).expect("the key is 32 bytes"))
}

/// AES-256-GCM-SIV (RFC 8452) with an all-zero nonce. Two plaintexts sealed under one key show
/// only whether they are equal, so a key may be used by several machines that can't coordinate.
pub mod deterministic {
    use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, Nonce};

    use super::{TAG_LEN, cipher};

    const NONCE: &[u8; 12] = &[0; 12];

    /// # Panics
    /// Unless `sealed` is [`TAG_LEN`] bytes longer than `plain`.
    pub fn seal_into(key: &[u8; 32], aad: &[u8], plain: &[u8], sealed: &mut [u8]) {
        assert_eq!(sealed.len(), plain.len() + TAG_LEN);
        let (body, tag) = sealed.split_at_mut(plain.len());
        cipher(&AES_256_GCM_SIV, key)
            .seal_out_of_place_scatter(Nonce::from(NONCE), Aad::from(aad), plain, body, &[], tag)
            .expect("the lengths agree");
    }

    pub fn open(key: &[u8; 32], aad: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let mut plain = sealed.to_vec();
        let cipher = cipher(&AES_256_GCM_SIV, key);
        let len = cipher.open_in_place(Nonce::from(NONCE), Aad::from(aad), &mut plain).ok()?.len();
        plain.truncate(len);
        Some(plain)
    }
}
