//! The threshold key that draws each epoch's seed.
//!
//! The seed is the hash of a BLS signature on the network and the epoch. There is exactly one
//! such signature, so nobody can choose it, and it takes more shares than the liars have, so nobody can foresee
//! it until honest authorities release theirs.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Identity, NodeId, Rng, Secret, hpke};
use lanternwire_protocol::{Charter, Dealing, Epoch, Network, Roster, SealedShare};

use crate::sharing::{self, KEY_LEN, PublicPolynomial, SIGNATURE_LEN, Share};

const SEALING: &[u8] = b"lanternwire/1/beacon-share";

/// The public part of the threshold key.
#[derive(Clone, Debug)]
pub struct Beacon {
    network: Digest,
    keys: PublicPolynomial,
}

/// One authority's secret share.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BeaconShare {
    pub seat: u8,
    pub(crate) scalar: Secret,
}

/// A signature on an epoch, by the whole key or by one share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeedSignature(pub [u8; SIGNATURE_LEN]);

#[derive(Debug, thiserror::Error)]
pub enum BadBeacon {
    #[error("the charter holds no threshold key for its number of authorities")]
    Key,
    #[error("the beacon share is not one of this genesis; use the key file from its ceremony")]
    Share,
}

impl Beacon {
    /// The key that the network was founded with.
    pub fn founding(network: &Network) -> Result<Self, BadBeacon> {
        let dealing = Dealing::founding(network.genesis());
        Self::new(network, Roster::founding(network).charter(), &dealing)
    }

    pub fn new(network: &Network, charter: &Charter, dealing: &Dealing) -> Result<Self, BadBeacon> {
        let threshold = Some(dealing.commitment.len() / KEY_LEN);
        let threshold = threshold.filter(|one| Self::thresholds(charter).contains(one));
        let keys = threshold.and_then(|one| PublicPolynomial::from_bytes(&dealing.commitment, one));
        Ok(Self { network: network.id(), keys: keys.ok_or(BadBeacon::Key)? })
    }

    /// How many shares a charter's key may take: a quorum, or as few as a quorum's honest seats.
    pub fn thresholds(charter: &Charter) -> RangeInclusive<usize> {
        let seats = charter.thresholds();
        seats.quorum - seats.liars..=seats.quorum
    }

    /// How many seats must have checked their shares of a new key. A dealer may have cheated the
    /// rest, and the honest among these must be able to sign alone.
    pub fn confirmations(charter: &Charter, threshold: usize) -> usize {
        threshold + charter.thresholds().liars
    }

    /// How many shares it takes.
    pub fn threshold(&self) -> usize {
        self.keys.quorum()
    }

    /// A seat's share, if it was sealed to this key and checks.
    pub fn open(&self, dealing: &Dealing, seat: u8, key: &Identity) -> Option<BeaconShare> {
        let parts = dealing.shares.get(usize::from(seat))?.iter().map(|one| open_share(one, key));
        let sum = parts.reduce(|sum, part| Some(sum?.plus(&part?)))??;
        self.keys.promises(seat, &sum).then(|| BeaconShare::new(seat, &sum))
    }

    pub fn check_share(&self, share: &BeaconShare) -> Result<(), BadBeacon> {
        let ours = share.key().is_some_and(|key| self.keys.promises(share.seat, &key));
        ours.then_some(()).ok_or(BadBeacon::Share)
    }

    /// One authority's part of an epoch's signature. Panics on a share that doesn't check.
    pub fn sign(&self, share: &BeaconShare, epoch: Epoch) -> SeedSignature {
        let key = share.key().expect("the share was checked when it was loaded");
        SeedSignature(key.sign(&self.message(epoch).0))
    }

    /// Joins enough parts, by seat. Parts are checked one by one only if their sum fails,
    /// and the bad ones are removed.
    pub fn combine(
        &self,
        epoch: Epoch,
        parts: &mut BTreeMap<u8, SeedSignature>,
    ) -> Option<SeedSignature> {
        if parts.len() < self.keys.quorum() {
            return None;
        }
        self.join(epoch, parts).or_else(|| {
            parts.retain(|seat, part| {
                self.keys.key_of(*seat).signed(&self.message(epoch).0, &part.0)
            });
            self.join(epoch, parts)
        })
    }

    /// Whether this is the whole key's signature on the epoch.
    pub fn verify(&self, epoch: Epoch, signature: &SeedSignature) -> bool {
        self.keys.key().signed(&self.message(epoch).0, &signature.0)
    }

    fn join(&self, epoch: Epoch, parts: &BTreeMap<u8, SeedSignature>) -> Option<SeedSignature> {
        let parts: Vec<_> = parts.iter().map(|(seat, part)| (*seat, &part.0)).collect();
        let whole = SeedSignature(sharing::join(parts.get(..self.keys.quorum())?)?);
        self.verify(epoch, &whole).then_some(whole)
    }

    fn message(&self, epoch: Epoch) -> Digest {
        Digest::of("lanternwire/1/beacon", &[&self.network.0, &epoch.0.to_le_bytes()])
    }
}

impl BeaconShare {
    pub(crate) fn new(seat: u8, key: &Share) -> Self {
        Self { seat, scalar: key.to_secret() }
    }

    fn key(&self) -> Option<Share> {
        Share::from_secret(&self.scalar)
    }
}

impl SeedSignature {
    pub fn seed(&self) -> Digest {
        Digest::of("lanternwire/1/seed", &[&self.0])
    }
}

pub(crate) fn seal_share(share: &Share, authority: NodeId, rng: &mut Rng) -> SealedShare {
    let sealed = hpke::seal(&authority.sealing_key(), SEALING, &share.to_secret().0, rng);
    sealed.try_into().expect("sealing adds a fixed overhead")
}

pub(crate) fn open_share(sealed: &SealedShare, authority: &Identity) -> Option<Share> {
    let plain = zeroize::Zeroizing::new(hpke::open(&authority.sealing_secret(), SEALING, sealed)?);
    Share::from_secret(&Secret(plain[..].try_into().ok()?))
}
