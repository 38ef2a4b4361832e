//! An identity's key as an X25519 key, so that something can be sealed to a node by its id alone.
//! This is the map of RFC 7748, as libsodium and age use it.

use curve25519_dalek::edwards::CompressedEdwardsY;
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

use crate::{Identity, MixKey, MixSecret, NodeId};

impl Identity {
    pub fn sealing_secret(&self) -> MixSecret {
        let hash = Zeroizing::new(<[u8; 64]>::from(Sha512::digest(self.seed())));
        MixSecret::from_bytes(*hash.first_chunk().expect("a hash is longer"))
    }
}

impl NodeId {
    /// An id that is no point gives a key of low order, to which nothing can be sealed.
    pub fn sealing_key(&self) -> MixKey {
        let point = CompressedEdwardsY(self.0).decompress();
        MixKey(point.map_or([0; 32], |point| point.to_montgomery().0))
    }
}
