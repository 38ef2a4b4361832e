//! Ed25519 identities. A node's name is its public key.
//!
//! Libraries disagree about odd points, and whoever could show two verifiers one signature with
//! two results could split the directory. `docs/spec/statements.md` states the one rule.

use std::cell::RefCell;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::Rng as _;
use zeroize::Zeroizing;

use crate::library::{self, SigningKey};
use crate::x25519::number;
use crate::{Digest, Rng};

/// How many good signatures each thread remembers, in 136 bytes each.
const REMEMBERED: usize = 1024;

type Good = Option<(NodeId, Digest, Signature)>;

thread_local! {
    /// One statement reaches a node in many messages.
    static GOOD: RefCell<GoodSignatures> = RefCell::new(GoodSignatures::new(REMEMBERED));
}

/// A signing key. Clones share one copy, which is wiped when the last is dropped.
#[derive(Clone)]
pub struct Identity(Arc<(Zeroizing<[u8; 32]>, SigningKey)>);

crate::hex32::hex32! {
    /// The public half of an [`Identity`].
    NodeId
}

/// An Ed25519 signature over a labelled digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);

/// Signatures that have been checked. Each has one place here, and replaces whatever was in it.
#[derive(Clone)]
pub struct GoodSignatures(Arc<[Mutex<Good>]>);

impl GoodSignatures {
    pub fn new(places: usize) -> Self {
        Self((0..places.max(1)).map(|_| Mutex::new(None)).collect())
    }

    /// Has this thread use these in place of its own, so that a simulator's threads check each once.
    pub fn adopt(&self) {
        GOOD.set(self.clone());
    }

    fn place(&self, Signature(bytes): &Signature) -> MutexGuard<'_, Good> {
        let place = usize::from(u16::from_le_bytes([bytes[0], bytes[1]])) % self.0.len();
        self.0[place].lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Identity {
    pub fn generate(rng: &mut Rng) -> Self {
        Self::from_seed(rng.random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        let pair = SigningKey::new(&seed);
        Self(Arc::new((Zeroizing::new(seed), pair)))
    }

    /// The secret, for key files and TLS.
    pub fn seed(&self) -> &[u8; 32] {
        &self.0.0
    }

    pub fn id(&self) -> NodeId {
        NodeId(self.0.1.public())
    }

    pub fn sign(&self, digest: &Digest) -> Signature {
        Signature(self.0.1.sign(&digest.0))
    }
}

impl std::fmt::Debug for Identity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Identity({:?})", self.id())
    }
}

impl NodeId {
    /// False for a point of small order, in whose name anybody could sign, and for a second
    /// encoding of any point. No [`Identity`] has such an id.
    pub fn is_sound(&self) -> bool {
        is_sound_point(self.0)
    }

    /// Whether this node made `signature` over `digest`.
    pub fn signed(&self, digest: &Digest, signature: &Signature) -> bool {
        if !self.is_sound() {
            return false;
        }
        let claim = Some((*self, *digest, *signature));
        if GOOD.with_borrow(|good| *good.place(signature) == claim) {
            return true;
        }
        let is_good = library::verify(&self.0, &digest.0, &signature.0);
        if is_good {
            GOOD.with_borrow(|good| *good.place(signature) = claim);
        }
        is_good
    }
}

/// Whether the point's `y` is below p, and is not that of a point whose order divides 8.
fn is_sound_point(mut y: [u8; 32]) -> bool {
    const P: [u8; 32] = number(u128::MAX >> 1, u128::MAX - 18);
    const SMALL_ORDER: [[u8; 32]; 5] = [
        number(0, 0),
        number(0, 1),
        number(u128::MAX >> 1, u128::MAX - 19),
        number(0x05fc536d880238b13933c6d305acdfd5, 0xf098eff289f4c345b027b2c28f95e826),
        number(0x7a03ac9277fdc74ec6cc392cfa53202a, 0x0f67100d760b3cba4fd84d3d706a17c7),
    ];
    y[31] &= 0x7f;
    y.iter().rev().lt(P.iter().rev()) && !SMALL_ORDER.contains(&y)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_that_anybody_could_make_does_not_hold() {
        let neutral = |at: usize| u8::from(at == 0);
        let (id, forged) = (NodeId(std::array::from_fn(neutral)), std::array::from_fn(neutral));
        assert!(!id.signed(&Digest([3; 32]), &Signature(forged)));
    }

    #[test]
    fn a_remembered_signature_vouches_for_no_other_signer_digest_or_bytes() {
        let [signer, other] = [1, 2].map(|seed| Identity::from_seed([seed; 32]));
        let (digest, id) = (Digest([3; 32]), signer.id());
        let signature = signer.sign(&digest);
        let mut changed = signature;
        changed.0[40] ^= 1;
        for _ in 0..2 {
            assert!(id.signed(&digest, &signature));
            assert!(!other.id().signed(&digest, &signature));
            assert!(!id.signed(&Digest([4; 32]), &signature));
            assert!(!id.signed(&digest, &changed));
        }
    }
}
