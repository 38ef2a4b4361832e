//! X-Wing, the hybrid of ML-KEM-768 and X25519 (HPKE KEM 0x647a).
//!
//! The X25519 half of each operation is an argument, so that callers can batch it. A key's
//! ML-KEM half is unpacked once and shared by its clones.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize, io};
use libcrux_ml_kem::mlkem768::{self, MlKem768Ciphertext};
use zeroize::Zeroizing;

use crate::mlkem::{KeyPair, PublicKey};
use crate::{Digest, Ephemeral, MixKey, MixSecret, Secret};

const MLKEM_KEY_LEN: usize = 1184;
const MLKEM_ENC_LEN: usize = 1088;

/// The length of an encapsulation: ML-KEM's ciphertext, then the ephemeral X25519 value.
pub const HYBRID_ENC_LEN: usize = MLKEM_ENC_LEN + 32;

/// The most keys that a thread shares, in about 8 KB each.
const MOST_SHARED: usize = 4096;

thread_local! {
    /// By their X25519 halves, on a thread that has called [`HybridKey::share_decoded`].
    static DECODED: RefCell<Option<BTreeMap<[u8; 32], HybridKey>>> = const { RefCell::new(None) };
}

/// A decapsulation key.
#[derive(Clone)]
pub struct HybridSecret {
    mlkem: Arc<KeyPair>,
    curve: MixSecret,
    public: HybridKey,
}

/// An encapsulation key, 1,216 bytes when encoded. Decoding makes FIPS 203's modulus check.
#[derive(Clone)]
pub struct HybridKey {
    mlkem: Arc<([u8; MLKEM_KEY_LEN], OnceLock<PublicKey>)>,
    curve: MixKey,
}

impl HybridSecret {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let expanded = Zeroizing::new(libcrux_sha3::shake256::<96>(&seed));
        let (mlkem, packed) = KeyPair::generate(*expanded.first_chunk().expect("64 of 96"));
        let curve = MixSecret::from_bytes(*expanded.last_chunk().expect("32 of 96"));
        let public = HybridKey::new(packed, curve.public());
        Self { mlkem: Arc::new(mlkem), curve, public }
    }

    pub fn public(&self) -> HybridKey {
        self.public.clone()
    }

    /// The X25519 half.
    pub fn curve(&self) -> &MixSecret {
        &self.curve
    }

    /// The ephemeral X25519 value in an encapsulation.
    pub fn peer(enc: &[u8; HYBRID_ENC_LEN]) -> MixKey {
        MixKey(*enc.last_chunk().expect("32 of 1,120"))
    }

    /// The KEM's secret, given the one that [`Self::curve`] shares with [`Self::peer`].
    pub fn decapsulate(&self, enc: &[u8; HYBRID_ENC_LEN], curve_shared: &Secret) -> Secret {
        let ciphertext: &[u8; MLKEM_ENC_LEN] = enc.first_chunk().expect("1,088 of 1,120");
        let mlkem_shared = Secret(self.mlkem.decapsulate(&MlKem768Ciphertext::from(ciphertext)));
        combine(&mlkem_shared, curve_shared, &Self::peer(enc), &self.public.curve)
    }
}

impl HybridKey {
    fn new(mlkem: [u8; MLKEM_KEY_LEN], curve: MixKey) -> Self {
        Self { mlkem: Arc::new((mlkem, OnceLock::new())), curve }
    }

    /// From now on, equal keys that this thread decodes are checked and held once. That is for a
    /// thread that runs thousands of phones, whose rings would take a megabyte each.
    pub fn share_decoded() {
        DECODED.with_borrow_mut(|shared| _ = shared.get_or_insert_default());
    }

    /// The X25519 half.
    pub fn curve(&self) -> MixKey {
        self.curve
    }

    /// The encapsulation and the KEM's secret, given ML-KEM's randomness and an offer to
    /// [`Self::curve`].
    pub fn encapsulate(&self, coins: &Secret, offer: &Ephemeral) -> ([u8; HYBRID_ENC_LEN], Secret) {
        let (packed, unpacked) = &*self.mlkem;
        let unpacked = unpacked.get_or_init(|| PublicKey::unpack(&packed.into()));
        let (ciphertext, mlkem_shared) = unpacked.encapsulate(coins.0);
        let mut enc = [0; HYBRID_ENC_LEN];
        enc[..MLKEM_ENC_LEN].copy_from_slice(ciphertext.as_slice());
        enc[MLKEM_ENC_LEN..].copy_from_slice(&offer.public.0);
        (enc, combine(&Secret(mlkem_shared), &offer.shared, &offer.public, &self.curve))
    }
}

fn combine(mlkem: &Secret, curve: &Secret, ephemeral: &MixKey, recipient: &MixKey) -> Secret {
    let parts: [&[u8]; 5] = [&mlkem.0, &curve.0, &ephemeral.0, &recipient.0, br"\.//^\"];
    Secret(libcrux_sha3::sha256(&Zeroizing::new(parts.concat())))
}

impl PartialEq for HybridKey {
    fn eq(&self, other: &Self) -> bool {
        self.curve == other.curve && self.mlkem.0 == other.mlkem.0
    }
}

impl Eq for HybridKey {}

impl std::fmt::Debug for HybridKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let name = Digest::of("lanternwire hybrid key", &[&self.mlkem.0, &self.curve.0]);
        write!(f, "HybridKey({name:?})")
    }
}

impl std::fmt::Debug for HybridSecret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "HybridSecret({:?})", self.public)
    }
}

impl BorshSerialize for HybridKey {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        (&self.mlkem.0, self.curve).serialize(to)
    }
}

impl BorshDeserialize for HybridKey {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let (mlkem, curve) = <([u8; MLKEM_KEY_LEN], MixKey)>::deserialize_reader(from)?;
        DECODED.with_borrow_mut(|shared| {
            let known = shared.as_ref().and_then(|shared| shared.get(&curve.0));
            if let Some(known) = known.filter(|known| known.mlkem.0 == mlkem) {
                return Ok(known.clone());
            }
            if !mlkem768::validate_public_key(&mlkem.into()) {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "not an ML-KEM-768 key"));
            }
            let key = Self::new(mlkem, curve);
            if let Some(shared) = shared.as_mut().filter(|shared| shared.len() < MOST_SHARED) {
                shared.insert(curve.0, key.clone());
            }
            Ok(key)
        })
    }
}
