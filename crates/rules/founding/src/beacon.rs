//! The threshold key that draws each epoch's seed.
//!
//! The seed is the hash of a BLS signature on the network and the epoch. There is exactly one
//! such signature, so nobody can choose it, and it takes a quorum of shares, so nobody can foresee
//! it until honest authorities release theirs.

use std::collections::BTreeMap;

use blsttc::rand::SeedableRng;
use blsttc::{PK_SIZE, PublicKeySet, SIG_SIZE, SecretKeySet, SecretKeyShare, SignatureShare};
use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Rng, Secret};
use lanternwire_protocol::{Epoch, Network};
use rand::Rng as _;

/// The public part of the threshold key.
#[derive(Clone, Debug)]
pub struct Beacon {
    network: Digest,
    keys: PublicKeySet,
}

/// One authority's secret share.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BeaconShare {
    pub seat: u8,
    pub(crate) scalar: Secret,
}

/// A signature on an epoch, by the whole key or by one share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeedSignature(pub [u8; SIG_SIZE]);

#[derive(Debug, thiserror::Error)]
pub enum BadBeacon {
    #[error("the genesis holds no threshold key for its number of authorities")]
    Key,
    #[error("the beacon share is not one of this genesis; use the key file from its ceremony")]
    Share,
}

impl Beacon {
    pub fn of(network: &Network) -> Result<Self, BadBeacon> {
        if network.beacon.len() != network.quorum() * PK_SIZE {
            return Err(BadBeacon::Key);
        }
        let keys = PublicKeySet::from_bytes(network.beacon.clone()).map_err(|_| BadBeacon::Key)?;
        Ok(Self { network: network.id(), keys })
    }

    pub fn check_share(&self, share: &BeaconShare) -> Result<(), BadBeacon> {
        let public = share.key().map(|key| key.public_key_share());
        let ours = public == Some(self.keys.public_key_share(usize::from(share.seat)));
        ours.then_some(()).ok_or(BadBeacon::Share)
    }

    /// One authority's part of an epoch's signature. Panics on a share that doesn't check.
    pub fn sign(&self, share: &BeaconShare, epoch: Epoch) -> SeedSignature {
        let key = share.key().expect("the share was checked when it was loaded");
        SeedSignature(key.sign(self.message(epoch).0).to_bytes())
    }

    /// Joins a quorum of parts, by seat. Parts are checked one by one only if their sum fails,
    /// and the bad ones are removed.
    pub fn combine(
        &self,
        epoch: Epoch,
        parts: &mut BTreeMap<u8, SeedSignature>,
    ) -> Option<SeedSignature> {
        if parts.len() <= self.keys.threshold() {
            return None;
        }
        self.join(epoch, parts).or_else(|| {
            parts.retain(|seat, part| {
                let key = self.keys.public_key_share(usize::from(*seat));
                part.share().is_some_and(|part| key.verify(&part, self.message(epoch).0))
            });
            self.join(epoch, parts)
        })
    }

    /// Whether this is the whole key's signature on the epoch.
    pub fn verify(&self, epoch: Epoch, signature: &SeedSignature) -> bool {
        let key = self.keys.public_key();
        signature.share().is_some_and(|whole| key.verify(&whole.0, self.message(epoch).0))
    }

    fn join(&self, epoch: Epoch, parts: &BTreeMap<u8, SeedSignature>) -> Option<SeedSignature> {
        let parts = parts.iter().filter_map(|(seat, one)| Some((usize::from(*seat), one.share()?)));
        let whole = SeedSignature(self.keys.combine_signatures(parts).ok()?.to_bytes());
        self.verify(epoch, &whole).then_some(whole)
    }

    fn message(&self, epoch: Epoch) -> Digest {
        Digest::of("lanternwire/1/beacon", &[&self.network.0, &epoch.0.to_le_bytes()])
    }
}

impl BeaconShare {
    pub(crate) fn new(seat: u8, key: &SecretKeyShare) -> Self {
        Self { seat, scalar: Secret(key.to_bytes()) }
    }

    fn key(&self) -> Option<SecretKeyShare> {
        SecretKeyShare::from_bytes(self.scalar.0).ok()
    }
}

impl SeedSignature {
    pub fn seed(&self) -> Digest {
        Digest::of("lanternwire/1/seed", &[&self.0])
    }

    fn share(&self) -> Option<SignatureShare> {
        SignatureShare::from_bytes(self.0).ok()
    }
}

/// A fresh secret that any `quorum` of its shares can sign with.
pub(crate) fn deal(quorum: usize, rng: &mut Rng) -> SecretKeySet {
    // The library takes an older generation of the `rand` traits than ours.
    let mut rng = blsttc::rand::rngs::StdRng::from_seed(rng.random());
    SecretKeySet::random(quorum.saturating_sub(1), &mut rng)
}
