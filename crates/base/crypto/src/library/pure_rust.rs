//! What `aws_lc.rs` gives, from RustCrypto and dalek. The crate's tests run on both.

use aes_gcm::{AeadInOut, Aes256Gcm, KeyInit};
use aes_gcm_siv::Aes256GcmSiv;
use ed25519_dalek::{Signer, Verifier, VerifyingKey};
use x25519_dalek::{PublicKey, StaticSecret};

use crate::Secret;
use crate::aead::TAG_LEN;

pub enum Cipher {
    Gcm(Aes256Gcm),
    GcmSiv(Aes256GcmSiv),
}

impl Cipher {
    pub fn gcm(key: &[u8; 32]) -> Self {
        Self::Gcm(Aes256Gcm::new(key.into()))
    }

    pub fn gcm_siv(key: &[u8; 32]) -> Self {
        Self::GcmSiv(Aes256GcmSiv::new(key.into()))
    }

    pub fn seal(&self, nonce: &[u8; 12], aad: &[u8], plain: &[u8], sealed: &mut [u8]) {
        let (body, tag) = sealed.split_at_mut(plain.len());
        body.copy_from_slice(plain);
        tag.copy_from_slice(&self.seal_in_place(nonce, aad, body));
    }

    pub fn seal_in_place(&self, nonce: &[u8; 12], aad: &[u8], body: &mut [u8]) -> [u8; TAG_LEN] {
        let tag = match self {
            Self::Gcm(key) => key.encrypt_inout_detached(nonce.into(), aad, body.into()),
            Self::GcmSiv(key) => key.encrypt_inout_detached(nonce.into(), aad, body.into()),
        };
        tag.expect("the plaintext is not too long").into()
    }

    pub fn open(
        &self,
        nonce: &[u8; 12],
        aad: &[u8],
        sealed: &[u8],
        plain: &mut [u8],
    ) -> Option<()> {
        let (body, tag) =
            sealed.split_last_chunk().filter(|(body, _)| body.len() == plain.len())?;
        plain.copy_from_slice(body);
        self.decrypt(nonce, aad, plain, tag)
    }

    pub fn open_in_place(&self, nonce: &[u8; 12], aad: &[u8], sealed: &mut [u8]) -> Option<()> {
        let (body, tag) = sealed.split_last_chunk_mut()?;
        self.decrypt(nonce, aad, body, tag)
    }

    fn decrypt(
        &self,
        nonce: &[u8; 12],
        aad: &[u8],
        body: &mut [u8],
        tag: &[u8; TAG_LEN],
    ) -> Option<()> {
        let (nonce, body, tag) = (nonce.into(), body.into(), tag.into());
        match self {
            Self::Gcm(key) => key.decrypt_inout_detached(nonce, aad, body, tag).ok(),
            Self::GcmSiv(key) => key.decrypt_inout_detached(nonce, aad, body, tag).ok(),
        }
    }
}

pub struct SigningKey(ed25519_dalek::SigningKey);

impl SigningKey {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(seed))
    }

    pub fn public(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).to_bytes()
    }
}

/// Not `verify_strict`, which refuses some signatures that the specification accepts.
pub fn verify(public: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
    VerifyingKey::from_bytes(public).is_ok_and(|key| key.verify(message, &signature.into()).is_ok())
}

pub struct AgreementKey(StaticSecret);

impl AgreementKey {
    pub fn new(bytes: &[u8; 32]) -> Self {
        Self((*bytes).into())
    }

    pub fn public(&self) -> [u8; 32] {
        PublicKey::from(&self.0).to_bytes()
    }

    pub fn agree(&self, peer: &[u8; 32]) -> Secret {
        Secret(self.0.diffie_hellman(&(*peer).into()).to_bytes())
    }
}
