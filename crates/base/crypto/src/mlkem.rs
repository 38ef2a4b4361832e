//! Unpacked ML-KEM-768 keys, in the form that this processor runs fastest.
//!
//! libcrux picks an implementation at run time only for packed keys, and unpacking one costs more
//! than using it.

#[cfg(target_arch = "x86_64")]
use libcrux_ml_kem::mlkem768::avx2::unpacked as avx2;
use libcrux_ml_kem::mlkem768::portable::unpacked as portable;
use libcrux_ml_kem::mlkem768::{MlKem768Ciphertext, MlKem768PublicKey};

pub enum KeyPair {
    #[cfg(target_arch = "x86_64")]
    Avx2(Box<avx2::MlKem768KeyPairUnpacked>),
    Portable(Box<portable::MlKem768KeyPairUnpacked>),
}

pub enum PublicKey {
    #[cfg(target_arch = "x86_64")]
    Avx2(Box<avx2::MlKem768PublicKeyUnpacked>),
    Portable(Box<portable::MlKem768PublicKeyUnpacked>),
}

impl KeyPair {
    /// The pair, and its packed public key.
    pub fn generate(seed: [u8; 64]) -> (Self, [u8; 1184]) {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            let pair = Box::new(avx2::generate_key_pair(seed));
            let public = avx2::key_pair_serialized_public_key(&pair);
            return (Self::Avx2(pair), public.into());
        }
        let pair = Box::new(portable::generate_key_pair(seed));
        let public = portable::key_pair_serialized_public_key(&pair);
        (Self::Portable(pair), public.into())
    }

    pub fn decapsulate(&self, ciphertext: &MlKem768Ciphertext) -> [u8; 32] {
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(pair) => avx2::decapsulate(pair, ciphertext),
            Self::Portable(pair) => portable::decapsulate(pair, ciphertext),
        }
    }
}

impl PublicKey {
    pub fn unpack(packed: &MlKem768PublicKey) -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            let mut key = Box::default();
            avx2::unpacked_public_key(packed, &mut key);
            return Self::Avx2(key);
        }
        let mut key = Box::default();
        portable::unpacked_public_key(packed, &mut key);
        Self::Portable(key)
    }

    pub fn encapsulate(&self, coins: [u8; 32]) -> (MlKem768Ciphertext, [u8; 32]) {
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(key) => avx2::encapsulate(key, coins),
            Self::Portable(key) => portable::encapsulate(key, coins),
        }
    }
}
