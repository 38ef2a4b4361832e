//! Verifiable secret sharing (Feldman's) and BLS signatures on BLS12-381, over `blst`.
//!
//! A secret is the constant term of a polynomial, and seat `n`'s share is its value at `n + 1`.
//! Nothing here knows about a ceremony or an epoch.

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar, pairing};
use ff::Field;
use group::Group;
use lanternwire_crypto::{Rng, Secret};
use rand::{Rng as _, SeedableRng};
use rand_chacha::ChaCha12Rng;
use zeroize::Zeroizing;

pub const KEY_LEN: usize = 48;
pub const SIGNATURE_LEN: usize = 96;

/// The suites of the BLS signature draft. A signature in one is worth nothing in the other.
const SIGNING: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_NUL_";
const POSSESSION: &[u8] = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";

/// A dealer's secret coefficients, from the constant term up.
pub struct Polynomial(Zeroizing<Vec<Scalar>>);

/// The public key of each of a polynomial's coefficients. There is at least one.
#[derive(Clone, Debug)]
pub struct PublicPolynomial(Vec<G1Projective>);

/// A polynomial's value at one seat, or a sum of such.
pub struct Share(Zeroizing<Scalar>);

/// The public key of a secret or a share.
#[derive(Clone, Copy)]
pub struct Key(G1Projective);

impl Polynomial {
    /// A fresh secret that any `quorum` of its shares can sign with.
    pub fn random(quorum: usize, rng: &mut Rng) -> Self {
        // A founder who deals again must get the same secret, so this draw can never change.
        let mut stream = ChaCha12Rng::from_seed(rng.random());
        let draws = std::iter::repeat_with(|| {
            let mut limbs: [u64; 4] = std::array::from_fn(|_| stream.random());
            limbs[3] &= u64::MAX >> 1;
            Scalar::from_u64s_le(&limbs).into_option()
        });
        Self(Zeroizing::new(draws.flatten().take(quorum.max(1)).collect()))
    }

    pub fn share(&self, seat: u8) -> Share {
        let value = self.0.iter().rev().fold(Scalar::ZERO, |sum, term| sum * place(seat) + term);
        Share(Zeroizing::new(value))
    }

    pub fn commitment(&self) -> PublicPolynomial {
        PublicPolynomial(self.0.iter().map(|term| G1Projective::generator() * term).collect())
    }

    /// Shows that the dealer knows the constant term. `context` must name the dealer, or another
    /// could copy the proof.
    pub fn prove(&self, context: &[u8]) -> [u8; SIGNATURE_LEN] {
        sign(&self.0[0], POSSESSION, &self.commitment().followed_by(context))
    }
}

impl PublicPolynomial {
    /// `None` unless it has exactly `quorum` keys: more would raise the threshold.
    pub fn from_bytes(bytes: &[u8], quorum: usize) -> Option<Self> {
        let (keys, rest) = bytes.as_chunks::<KEY_LEN>();
        if keys.len() != quorum.max(1) || !rest.is_empty() {
            return None;
        }
        let key = |bytes| G1Projective::from_compressed(bytes).into_option();
        keys.iter().map(key).collect::<Option<_>>().map(Self)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.0.iter().flat_map(G1Projective::to_compressed).collect()
    }

    pub fn quorum(&self) -> usize {
        self.0.len()
    }

    /// The secret's key.
    pub fn key(&self) -> Key {
        Key(self.0[0])
    }

    /// The key of a seat's share.
    pub fn key_of(&self, seat: u8) -> Key {
        let terms = self.0.iter().rev();
        Key(terms.fold(G1Projective::identity(), |sum, term| sum * place(seat) + term))
    }

    pub fn promises(&self, seat: u8, share: &Share) -> bool {
        self.key_of(seat).0 == G1Projective::generator() * *share.0
    }

    /// Checks [`Polynomial::prove`].
    pub fn is_proved(&self, context: &[u8], proof: &[u8; SIGNATURE_LEN]) -> bool {
        self.key().verify(POSSESSION, &self.followed_by(context), proof)
    }

    /// The commitment to the sum of two polynomials of one degree.
    pub fn plus(&self, other: &Self) -> Self {
        Self(self.0.iter().zip(&other.0).map(|(ours, theirs)| ours + theirs).collect())
    }

    fn followed_by(&self, context: &[u8]) -> Vec<u8> {
        [&self.to_bytes(), context].concat()
    }
}

impl Share {
    pub fn from_secret(secret: &Secret) -> Option<Self> {
        Scalar::from_bytes_be(&secret.0).into_option().map(Zeroizing::new).map(Self)
    }

    pub fn to_secret(&self) -> Secret {
        Secret(self.0.to_bytes_be())
    }

    pub fn plus(&self, other: &Self) -> Self {
        Self(Zeroizing::new(*self.0 + *other.0))
    }

    pub fn sign(&self, message: &[u8]) -> [u8; SIGNATURE_LEN] {
        sign(&self.0, SIGNING, message)
    }
}

impl Key {
    pub fn signed(&self, message: &[u8], signature: &[u8; SIGNATURE_LEN]) -> bool {
        self.verify(SIGNING, message, signature)
    }

    fn verify(&self, suite: &[u8], message: &[u8], signature: &[u8; SIGNATURE_LEN]) -> bool {
        let Some(signature) = G2Affine::from_compressed(signature).into_option() else {
            return false;
        };
        let hash = G2Projective::hash_to_curve(message, suite, &[]);
        let generator = G1Affine::from(G1Projective::generator());
        !bool::from(self.0.is_identity())
            && pairing(&self.0.into(), &hash.into()) == pairing(&generator, &signature)
    }
}

/// The secret's signature, if these are the signatures of a quorum of seats' shares.
pub fn join(parts: &[(u8, &[u8; SIGNATURE_LEN])]) -> Option<[u8; SIGNATURE_LEN]> {
    let seats = || parts.iter().map(|(seat, _)| *seat);
    let term = |&(seat, part)| {
        Some(G2Projective::from_compressed(part).into_option()? * weight(seat, seats()))
    };
    Some(parts.iter().map(term).sum::<Option<G2Projective>>()?.to_compressed())
}

/// Lagrange's coefficient: the secret is the sum of these seats' shares, each times its weight.
fn weight(seat: u8, seats: impl Iterator<Item = u8>) -> Scalar {
    let factor =
        |other| place(other) * (place(other) - place(seat)).invert().expect("the two seats differ");
    seats.filter(|other| *other != seat).map(factor).product()
}

fn place(seat: u8) -> Scalar {
    Scalar::from(u64::from(seat) + 1)
}

fn sign(secret: &Scalar, suite: &[u8], message: &[u8]) -> [u8; SIGNATURE_LEN] {
    (G2Projective::hash_to_curve(message, suite, &[]) * secret).to_compressed()
}
