//! The chain of charters, by which a coalition changes its seats, its parameters and its version.
//! See "Charters" in `docs/spec/documents.md`.
//!
//! The genesis implies charter 0. Each later one is signed by a quorum of the last one's offline
//! root keys and a quorum of its own, so the newest can be checked from the genesis alone.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, NodeId, Signature, hpke};

use crate::{
    BadParam, Genesis, MAX_AUTHORITIES, Params, Round, Seat, Signed, Thresholds, Version, codec,
};

/// Two a month for ten years. Every directory carries them all, in 1.4 MB with the most seats.
pub const MAX_CHARTERS: usize = 256;

/// A charter's own seats, and the most that can leave with it.
const MAX_SIGNERS: usize = MAX_AUTHORITIES + MAX_AUTHORITIES / 3;

pub(crate) const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Charter {
    pub serial: u32,
    /// The last charter's digest. In charter 0, the network's id.
    pub previous: Digest,
    #[borsh(deserialize_with = "codec::at_most::<MAX_AUTHORITIES, _, _>")]
    pub seats: Vec<SeatKeys>,
    pub params: Params,
    /// The digest of the beacon's [`Dealing`].
    pub beacon: Digest,
    pub version: Version,
    /// From this round on, online keys certify nothing under this charter.
    pub expires: Round,
}

/// A seat's root, and a serial of its online keys. In a charter, earlier keys no longer count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeatKeys {
    pub root: NodeId,
    pub serial: u32,
}

/// A charter, and root keys' signatures on its digest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedCharter {
    pub charter: Charter,
    #[borsh(deserialize_with = "codec::at_most::<MAX_SIGNERS, _, _>")]
    pub signatures: Vec<(NodeId, Signature)>,
}

/// The threshold key that draws the seeds. Only authorities and auditors read it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dealing {
    pub commitment: Vec<u8>,
    /// For each seat, each dealer's part of its share, sealed to its authority's key. A genesis has
    /// none, since each founder keeps its share in a file.
    #[borsh(deserialize_with = "codec::at_most::<MAX_AUTHORITIES, _, _>")]
    pub shares: Vec<Vec<SealedShare>>,
}

pub type SealedShare = [u8; 32 + hpke::OVERHEAD];

/// The next charter, with whatever it names that no document holds yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Amendment {
    pub signed: SignedCharter,
    #[borsh(serialize_with = "codec::write_few", deserialize_with = "codec::read_few")]
    pub joining: Vec<Signed<Seat>>,
    pub dealing: Option<Dealing>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadCharter {
    #[error("it doesn't follow the charter that is in force")]
    Chain,
    #[error("a network can have {MAX_CHARTERS} charters, and this one has had them all")]
    TooMany,
    #[error(
        "a charter has 1 to {MAX_AUTHORITIES} seats, lists each once and the new ones last, and \
         brings back no retired key"
    )]
    Seats,
    #[error(
        "to add or remove several seats at once, {want} must stay, which is a quorum both before \
         and after, and only {stay} do; make the change in smaller steps"
    )]
    Overlap { stay: usize, want: usize },
    #[error("a change of seats needs a fresh key for the seed")]
    StaleBeacon,
    #[error("{0} can't change once a network is founded")]
    Fixed(&'static str),
    #[error(transparent)]
    Param(#[from] BadParam),
    #[error("a version that has been switched on can't be switched off")]
    Version,
    #[error("it is signed by {got} of the {whose} seats and needs {want}; ask more to endorse it")]
    UnderSigned { whose: &'static str, got: usize, want: usize },
}

impl Charter {
    /// The life of charter 0, and the usual one of any other.
    pub const LIFE_DAYS: u64 = 730;

    /// For how long after its end phones still take a charter's directories.
    pub const GRACE_DAYS: u64 = 90;

    pub(crate) fn founding(genesis: &Genesis) -> Self {
        Self {
            serial: 0,
            previous: genesis.digest(),
            seats: genesis.seats.iter().map(SeatKeys::of).collect(),
            params: genesis.params,
            beacon: Dealing::founding(genesis).digest(),
            version: genesis.version,
            expires: Round(Self::LIFE_DAYS * DAY_MS / genesis.params.round_ms),
        }
    }

    pub fn digest(&self) -> Digest {
        Digest::of("lanternwire/1/charter", &[&codec::bare(self)])
    }

    pub fn thresholds(&self) -> Thresholds {
        Thresholds::of(self.seats.len())
    }

    pub fn roots(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.seats.iter().map(|seat| seat.root)
    }

    pub fn has_root(&self, root: NodeId) -> bool {
        self.roots().any(|one| one == root)
    }

    /// Whether these are a seat's earlier keys.
    pub fn retires(&self, keys: SeatKeys) -> bool {
        self.seats.iter().any(|own| own.root == keys.root && own.serial > keys.serial)
    }

    /// Whether this could follow `last`, once it is signed.
    pub fn check_after(&self, last: &Self) -> Result<(), BadCharter> {
        let require = |holds: bool, otherwise| holds.then_some(()).ok_or(otherwise);
        require(
            (self.serial, self.previous) == (last.serial + 1, last.digest()),
            BadCharter::Chain,
        )?;
        require(self.serial as usize <= MAX_CHARTERS, BadCharter::TooMany)?;
        let staying = Vec::from_iter(last.roots().filter(|root| self.has_root(*root)));
        let stay = staying.len();
        require(
            (1..=MAX_AUTHORITIES).contains(&self.seats.len())
                && BTreeSet::from_iter(self.roots()).len() == self.seats.len()
                && self.roots().take(stay).eq(staying)
                && !self.seats.iter().any(|keys| last.retires(*keys)),
            BadCharter::Seats,
        )?;
        // Then neither those that leave nor those that join make a quorum with the liars, and
        // those that stay can go on alone. See `journal/several-seats.md`.
        let want = last.thresholds().quorum.max(self.thresholds().quorum);
        let is_one_step = stay + 1 >= last.seats.len().max(self.seats.len());
        require(is_one_step || stay >= want, BadCharter::Overlap { stay, want })?;
        require(
            self.roots().eq(last.roots()) || self.beacon != last.beacon,
            BadCharter::StaleBeacon,
        )?;
        require(self.version >= last.version, BadCharter::Version)?;
        self.params.fixed_change(&last.params).map_or(Ok(()), |one| Err(BadCharter::Fixed(one)))?;
        Ok(self.params.check()?)
    }
}

impl SeatKeys {
    pub fn of(seat: &Signed<Seat>) -> Self {
        Self { root: seat.signer, serial: seat.body.serial }
    }
}

impl SignedCharter {
    pub fn check_after(&self, last: &Charter) -> Result<&Charter, BadCharter> {
        self.charter.check_after(last)?;
        for (whose, seats) in [("present", last), ("new", &self.charter)] {
            let (got, want) = (self.signers_among(seats), seats.thresholds().quorum);
            if got < want {
                return Err(BadCharter::UnderSigned { whose, got, want });
            }
        }
        Ok(&self.charter)
    }

    /// How many of that charter's roots have signed this one.
    pub fn signers_among(&self, seats: &Charter) -> usize {
        let digest = self.charter.digest();
        let has_signed = |root: &NodeId| {
            let own = self.signatures.iter().find(|(signer, _)| signer == root);
            own.is_some_and(|(_, signature)| root.signed(&digest, signature))
        };
        seats.roots().filter(has_signed).count()
    }
}

impl Dealing {
    pub fn founding(genesis: &Genesis) -> Self {
        Self { commitment: genesis.beacon.clone(), shares: Vec::new() }
    }

    pub fn digest(&self) -> Digest {
        Digest::of("lanternwire/1/beacon-key", &[&codec::bare(self)])
    }
}
