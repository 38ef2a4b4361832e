//! What witnesses say of the whole network, and what a phone believes of it. See `docs/spec/gateways.md`.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BatchId, Epoch, Health, ObjectName, Round};

crate::statements!(Bulletin => "bulletin");

/// A witness's word on the whole network, signed every quarter of a round and at any news.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bulletin {
    /// Milliseconds since round 0 began.
    pub time_ms: u64,
    pub epoch: Epoch,
    /// For the round of `time_ms` and the next, unless nothing is closed in them.
    #[borsh(deserialize_with = "crate::codec::at_most::<2, _, _>")]
    pub listings: Vec<Listing>,
    /// The cascades of `epoch` in which its loops have lately been stopped or turned away.
    pub troubled: Cascades,
    /// The [name](crate::RingNames::name) of the keys and cards that a phone should hold.
    pub keys: ObjectName,
}

/// Some of an epoch's cascades. Bit `n % 8` of byte `n / 8` is set for cascade `n`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cascades(
    #[borsh(deserialize_with = "crate::codec::at_most::<{ BatchId::MAX_CASCADES / 8 }, _, _>")]
    Vec<u8>,
);

/// The cascades that take no packets in one round. It names that round, so it never goes stale.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    pub epoch: Epoch,
    pub round: Round,
    pub closed: Cascades,
}

impl Bulletin {
    /// Whether it lists this batch's cascade as closed in this batch's round.
    pub fn lists(&self, batch: &BatchId) -> bool {
        self.listing(batch).is_some_and(|listing| listing.closed.has(batch.cascade))
    }

    pub fn health(&self, batch: &BatchId) -> Health {
        match self.epoch == batch.epoch && self.troubled.has(batch.cascade) {
            _ if self.lists(batch) => Health::Closed,
            true => Health::Troubled,
            false => Health::Sound,
        }
    }

    /// The listing for this batch's round.
    fn listing(&self, batch: &BatchId) -> Option<&Listing> {
        self.listings.iter().find(|one| (one.epoch, one.round) == (batch.epoch, batch.round))
    }
}

/// The bulletins of enough seats to include an honest one. Only what they all say is believed.
#[derive(Clone, Debug)]
pub struct Consensus(Vec<Bulletin>);

impl Consensus {
    /// The caller has checked their signatures, and that they are enough.
    pub fn of(bulletins: impl IntoIterator<Item = Bulletin>) -> Self {
        Self(bulletins.into_iter().collect())
    }

    /// A time that has surely passed, in milliseconds since round 0 began.
    pub fn time_ms(&self) -> u64 {
        self.0.iter().map(|one| one.time_ms).min().unwrap_or(0)
    }

    /// No later one had started, or the honest seat would have said so. A liar can only make it later.
    pub fn epoch(&self) -> Epoch {
        self.0.iter().map(|one| one.epoch).max().unwrap_or_default()
    }

    /// Whether an honest seat holds just these keys and cards.
    pub fn names(&self, keys: ObjectName) -> bool {
        self.0.iter().all(|one| one.keys == keys)
    }

    pub fn lists(&self, batch: &BatchId) -> bool {
        self.0.iter().all(|one| one.lists(batch))
    }

    pub fn health(&self, batch: &BatchId) -> Health {
        self.0.iter().map(|one| one.health(batch)).min().unwrap_or_default()
    }
}

impl Cascades {
    pub fn has(&self, cascade: u16) -> bool {
        self.0.get(usize::from(cascade / 8)).is_some_and(|byte| byte >> (cascade % 8) & 1 == 1)
    }

    pub fn iter(&self) -> impl Iterator<Item = u16> {
        (0..8 * self.0.len() as u16).filter(|cascade| self.has(*cascade))
    }
}

impl FromIterator<u16> for Cascades {
    fn from_iter<I: IntoIterator<Item = u16>>(cascades: I) -> Self {
        let mut bits = Vec::new();
        for cascade in cascades.into_iter().map(usize::from) {
            bits.resize(bits.len().max(cascade / 8 + 1), 0);
            bits[cascade / 8] |= 1 << (cascade % 8);
        }
        Self(bits)
    }
}
