//! X25519 keys and exchanges (RFC 7748), one at a time or in batches.
//!
//! Every function here is total: a point of low order gives the all-zero secret, and callers
//! decide what that means. Any other failure of the library stops the process, because a relay
//! that took it for a bad packet would sign a false receipt.

mod batch;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize, io};
use rand::Rng as _;

use self::batch::Engine;
use crate::library::AgreementKey;
use crate::{Rng, Secret};

/// An X25519 secret key. Clones share one copy, which is wiped when the last is dropped.
#[derive(Clone)]
pub struct MixSecret(Arc<Pair>);

struct Pair {
    scalar: Secret,
    parsed: AgreementKey,
    public: MixKey,
}

crate::hex32::hex32! {
    /// The public half of a [`MixSecret`], or of an ephemeral one.
    MixKey
}

/// The sender's side of an exchange.
#[derive(Clone, Default)]
pub struct Ephemeral {
    /// The ephemeral public value.
    pub public: MixKey,
    pub shared: Secret,
}

impl MixSecret {
    pub fn generate(rng: &mut Rng) -> Self {
        Self::from_bytes(rng.random())
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        let parsed = AgreementKey::new(&bytes);
        let public = MixKey(parsed.public());
        Self(Arc::new(Pair { scalar: Secret(bytes), parsed, public }))
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0.scalar.0
    }

    pub fn public(&self) -> MixKey {
        self.0.public
    }

    /// The shared secret, always by the library.
    pub fn agree(&self, peer: &MixKey) -> Secret {
        if peer.has_low_order() {
            return Secret::default();
        }
        self.0.parsed.agree(&peer.0)
    }

    /// The shared secret with each peer.
    pub fn agree_all(&self, peers: &[MixKey]) -> Vec<Secret> {
        if let Some(engine) = Engine::for_batch(peers.len()) {
            return engine.agree_all(&self.0.scalar, peers);
        }
        peers.iter().map(|peer| self.agree(peer)).collect()
    }
}

impl Ephemeral {
    /// Always by the library.
    pub fn new(ephemeral: &Secret, recipient: &MixKey) -> Self {
        let ephemeral = MixSecret::from_bytes(ephemeral.0);
        Self { public: ephemeral.public(), shared: ephemeral.agree(recipient) }
    }

    /// An offer for each ephemeral secret and recipient.
    pub fn all(pairs: &[(&Secret, MixKey)]) -> Vec<Self> {
        if let Some(engine) = Engine::for_batch(pairs.len()) {
            return engine.offer_all(pairs);
        }
        pairs.iter().map(|(ephemeral, recipient)| Self::new(ephemeral, recipient)).collect()
    }
}

impl MixKey {
    /// Whether every secret key shares the all-zero secret with this one. No [`MixSecret`] has
    /// such a public half.
    pub fn has_low_order(&self) -> bool {
        let mut point = self.0;
        point[31] &= 0x7f;
        LOW_ORDER.contains(&point)
    }
}

/// Every 255-bit encoding of a point whose order divides 8, on the curve or on its twist:
/// 0, 1, the two of order 8, p - 1, p and p + 1.
const LOW_ORDER: [[u8; 32]; 7] = [
    number(0, 0),
    number(0, 1),
    number(0x00b8495f16056286fdb1329ceb8d09da, 0x6ac49ff1fae35616aeb8413b7c7aebe0),
    number(0x57119fd0dd4e22d8868e1c58c45c4404, 0x5bef839c55b1d0b1248c50a3bc959c5f),
    number(u128::MAX >> 1, u128::MAX - 19),
    number(u128::MAX >> 1, u128::MAX - 18),
    number(u128::MAX >> 1, u128::MAX - 17),
];

/// Little-endian bytes, from a number's two halves.
pub(crate) const fn number(high: u128, low: u128) -> [u8; 32] {
    let mut bytes = [0; 32];
    let (first, second) = bytes.split_at_mut(16);
    first.copy_from_slice(&low.to_le_bytes());
    second.copy_from_slice(&high.to_le_bytes());
    bytes
}

impl std::fmt::Debug for MixSecret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "MixSecret({:?})", self.public())
    }
}

impl BorshSerialize for MixSecret {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        self.0.scalar.serialize(to)
    }
}

impl BorshDeserialize for MixSecret {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        BorshDeserialize::deserialize_reader(from).map(Self::from_bytes)
    }
}
