//! The primitives that AWS-LC gives. `pure_rust.rs` has the same for a browser.

use aws_lc_rs::aead::{AES_256_GCM, AES_256_GCM_SIV, Aad, Algorithm, LessSafeKey, UnboundKey};
use aws_lc_rs::agreement::{self, PrivateKey, X25519};
use aws_lc_rs::signature::{self, ED25519, Ed25519KeyPair, KeyPair};

use crate::Secret;
use crate::aead::TAG_LEN;

pub struct Cipher(LessSafeKey);

impl Cipher {
    pub fn gcm(key: &[u8; 32]) -> Self {
        Self::new(&AES_256_GCM, key)
    }

    pub fn gcm_siv(key: &[u8; 32]) -> Self {
        Self::new(&AES_256_GCM_SIV, key)
    }

    fn new(algorithm: &'static Algorithm, key: &[u8; 32]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(algorithm, key).expect("the key is 32 bytes")))
    }

    pub fn seal(&self, nonce: &[u8; 12], aad: &[u8], plain: &[u8], sealed: &mut [u8]) {
        let (body, tag) = sealed.split_at_mut(plain.len());
        self.0
            .seal_out_of_place_scatter(nonce.into(), Aad::from(aad), plain, body, &[], tag)
            .expect("the lengths agree");
    }

    pub fn seal_in_place(&self, nonce: &[u8; 12], aad: &[u8], body: &mut [u8]) -> [u8; TAG_LEN] {
        let tag = self.0.seal_in_place_separate_tag(nonce.into(), Aad::from(aad), body);
        tag.expect("the plaintext is not too long").as_ref().try_into().expect("it is a tag")
    }

    pub fn open(
        &self,
        nonce: &[u8; 12],
        aad: &[u8],
        sealed: &[u8],
        plain: &mut [u8],
    ) -> Option<()> {
        let (body, tag) = sealed.split_last_chunk::<TAG_LEN>()?;
        self.0.open_separate_gather(nonce.into(), Aad::from(aad), body, tag, plain).ok()
    }

    pub fn open_in_place(&self, nonce: &[u8; 12], aad: &[u8], sealed: &mut [u8]) -> Option<()> {
        self.0.open_in_place(nonce.into(), Aad::from(aad), sealed).ok().map(drop)
    }
}

pub struct SigningKey(Ed25519KeyPair);

impl SigningKey {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed"))
    }

    pub fn public(&self) -> [u8; 32] {
        self.0.public_key().as_ref().try_into().expect("Ed25519 keys are 32 bytes")
    }

    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).as_ref().try_into().expect("signatures are 64 bytes")
    }
}

pub fn verify(public: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
    signature::UnparsedPublicKey::new(&ED25519, public).verify(message, signature).is_ok()
}

pub struct AgreementKey(PrivateKey);

impl AgreementKey {
    pub fn new(bytes: &[u8; 32]) -> Self {
        Self(PrivateKey::from_private_key(&X25519, bytes).expect("any 32 bytes are a key"))
    }

    pub fn public(&self) -> [u8; 32] {
        let public = self.0.compute_public_key().expect("a key has a public half");
        public.as_ref().try_into().expect("X25519 keys are 32 bytes")
    }

    /// The peer must not be of low order.
    pub fn agree(&self, peer: &[u8; 32]) -> Secret {
        let keep = |shared: &[u8]| shared.try_into().map(Secret).map_err(drop);
        agreement::agree(&self.0, agreement::UnparsedPublicKey::new(&X25519, peer), (), keep)
            .expect("only points of low order are refused")
    }
}
