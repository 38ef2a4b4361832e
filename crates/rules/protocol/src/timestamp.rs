//! Proof that a time is no recording, for many phones at once. See "Timestamps" in `docs/spec/gateways.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Digest;
use lanternwire_crypto::merkle::{Commitment, Path};

use crate::{Roster, Signed};

crate::statements! {
    Timestamp => "timestamp",
}

/// A witness's time when a gateway showed it the root of a list of nonces.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timestamp {
    pub nonces: Commitment,
    /// Milliseconds since round 0 began.
    pub time_ms: u64,
}

/// Timestamps on one list, and the way to a caller's nonce in it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timestamps {
    #[borsh(deserialize_with = "crate::codec::at_most::<{ crate::MAX_AUTHORITIES }, _, _>")]
    pub signed: Vec<Signed<Timestamp>>,
    pub path: Path,
}

impl Timestamp {
    /// What stands for a nonce in the list.
    pub fn leaf(network: Digest, nonce: &[u8; 16]) -> Digest {
        Digest::of("lanternwire/1/nonce", &[&network.0, nonce])
    }
}

impl Timestamps {
    /// A time that had not passed when this leaf's nonce was drawn: the latest that they give, if they are of
    /// enough seats to include an honest one.
    pub fn latest_ms(&self, leaf: Digest, roster: &Roster) -> Option<u64> {
        let first = self.signed.get(..roster.thresholds().some_honest)?;
        let has_signed = |witness| first.iter().any(|one| one.signer == witness);
        let is_sound = |one: &Signed<Timestamp>| {
            self.path.proves(&one.body.nonces, &[leaf]) && one.check().is_ok()
        };
        let seats = roster.witnesses().filter(|witness| has_signed(*witness)).count();
        let latest = first.iter().map(|one| one.body.time_ms).max();
        latest.filter(|_| seats == first.len() && first.iter().all(is_sound))
    }
}
