//! Checking a directory's certificate, and which of two checked directories a holder prefers.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lanternwire_crypto::{Digest, NodeId};

use crate::{
    BadCharter, BadSignature, BatchId, ByRelay, Cascade, Certified, Charter, Delivery, Directory,
    Epoch, Holder, Hop, Network, Params, RelayEntry, Round, Seat, SeatKeys, Signed, Thresholds,
    Version,
};

/// A directory whose certificate has been checked. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Roster {
    certified: Arc<Certified>,
    digest: Digest,
    charter: Arc<Charter>,
}

#[derive(Debug, thiserror::Error)]
pub enum BadDirectory {
    #[error("the directory belongs to another network")]
    Network,
    #[error("the directory's seats are not those of its charter")]
    Seats,
    #[error("one of the directory's charters is false: {0}")]
    Charter(#[from] BadCharter),
    #[error("the directory lists unplaced relays, which no signature covers under its rules")]
    Unplaced,
    #[error("the directory's mailbox ids don't match its seats and newsrooms")]
    Holders,
    #[error("the network has switched to version {0} of the protocol; upgrade this program")]
    Version(Version),
    #[error("the genesis file holds another directory for epoch {0}, or one that it can't follow")]
    Contradicted(Epoch),
    #[error("the keys that certify epoch {0} had been retired when the genesis file was exported")]
    Retired(Epoch),
    #[error("the directory has {got} valid signatures and needs {want}")]
    UnderSigned { got: usize, want: usize },
    #[error(transparent)]
    Param(#[from] crate::BadParam),
    #[error(transparent)]
    Rules(#[from] crate::UnknownRules),
}

/// Why a statement doesn't belong to an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Foreign {
    #[error("the directory of epoch {0} has no such batch")]
    Batch(Epoch),
    #[error("{} holds no such role in this epoch", .0.short())]
    Role(NodeId),
    #[error(transparent)]
    Signature(#[from] BadSignature),
}

impl Certified {
    /// Needs only the genesis, so a phone that slept for days needs only the newest directory.
    pub fn verify(self, network: &Network) -> Result<Roster, BadDirectory> {
        let directory = &self.directory;
        if directory.network != network.id() {
            return Err(BadDirectory::Network);
        }
        if directory.epoch == Epoch(0) {
            let founding = Roster::founding(network);
            let same = *founding.certified == self;
            return same.then_some(founding).ok_or(BadDirectory::Network);
        }
        let charter = directory.check_seats(network)?;
        if !directory.params.rules.has_third_layout() && !directory.unplaced.is_empty() {
            return Err(BadDirectory::Unplaced);
        }
        if !directory.has_sound_holders() {
            return Err(BadDirectory::Holders);
        }
        let digest = directory.digest();
        let signers = directory.signers().count();
        let want = Thresholds::of(signers).quorum;
        let mut keys = BTreeSet::new();
        for (index, signature) in self.signatures.iter().take(signers) {
            let key = directory.signers().nth(usize::from(*index)).map(|seat| seat.body.authority);
            if keys.len() < want && key.is_some_and(|key| key.signed(&digest, signature)) {
                keys.insert(key);
            }
        }
        if keys.len() < want {
            return Err(BadDirectory::UnderSigned { got: keys.len(), want });
        }
        // Only a certificate shows that a signed charter has taken effect.
        if charter.version > network.speaks() {
            return Err(BadDirectory::Version(charter.version));
        }
        directory.params.rules.check()?;
        Params { epoch_rounds: charter.params.epoch_rounds, ..directory.params.as_chartered() }
            .check()?;
        let charter = Arc::new(charter.clone());
        Ok(Roster { certified: Arc::new(self), digest, charter })
    }
}

impl Directory {
    /// Follows the chain from the genesis, and holds every listed seat to it. Gives the charter in force.
    fn check_seats<'a>(&'a self, network: &'a Network) -> Result<&'a Charter, BadDirectory> {
        let (mut before, mut charter) = (None, &**network.first_charter());
        for next in &self.charters {
            (before, charter) = (Some(charter), next.check_after(charter)?);
        }
        let counts = |seat: &Signed<Seat>| {
            !charter.retires(SeatKeys::of(seat))
                && !before.is_some_and(|before| before.retires(SeatKeys::of(seat)))
                && (network.genesis().seats.contains(seat) || seat.check().is_ok())
        };
        let fill = |seats: &[Signed<Seat>], charter: &Charter| {
            seats.iter().map(|seat| seat.signer).eq(charter.roots()) && seats.iter().all(counts)
        };
        let is_replaced =
            |old: &Signed<Seat>| self.seats.iter().any(|new| is_earlier(old, new)) && counts(old);
        let is_sound = fill(&self.seats, charter)
            && self.outgoing.iter().all(is_replaced)
            && (self.former.is_empty() || before.is_some_and(|before| fill(&self.former, before)))
            && (self.charters.is_empty() || self.params.rules.has_fifth_layout());
        is_sound.then_some(charter).ok_or(BadDirectory::Seats)
    }
}

fn is_earlier(one: &Signed<Seat>, other: &Signed<Seat>) -> bool {
    one.signer == other.signer && one.body.serial < other.body.serial
}

impl Roster {
    /// Epoch 0: the genesis's seats and newsrooms, and no cascades.
    pub fn founding(network: &Network) -> Self {
        let genesis = network.genesis();
        let directory = Directory {
            network: network.id(),
            epoch: Epoch(0),
            starts: Round(0),
            previous: network.id(),
            record: network.id(),
            seed: network.id(),
            params: genesis.params,
            seats: genesis.seats.clone(),
            newsrooms: genesis.newsrooms.clone(),
            cascades: Vec::new(),
            unplaced: Vec::new(),
            term_seed: network.id(),
            outgoing: None,
            holders: Holder::in_order(genesis.seats.len(), genesis.newsrooms.len()),
            closures: Vec::new(),
            charters: Vec::new(),
            former: Vec::new(),
            gateways: Vec::new(),
        };
        let digest = directory.digest();
        Self {
            certified: Arc::new(Certified { directory, signatures: Vec::new() }),
            digest,
            charter: network.first_charter().clone(),
        }
    }

    /// The one in force.
    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    /// The protocol's version that is in force.
    pub fn version(&self) -> Version {
        self.charter.version.max(Version::OLDEST)
    }

    /// Whether its charter and the grace after that are over, at this time since 1970. Retired keys can
    /// sign any date, so only the holder's own clock will do.
    pub fn has_lapsed(&self, network: &Network, wall: Duration) -> bool {
        let end =
            self.charter.expires.0.saturating_add(network.rounds_in_days(Charter::GRACE_DAYS));
        wall.saturating_sub(Duration::from_millis(network.start_ms())) >= network.rounds(end)
    }

    /// The most packets in one of its batches, if that is more than drivers have room for at their start.
    pub fn larger_batch(&self, network: &Network) -> Option<usize> {
        let [own, first] =
            [self.params, network.genesis().params].map(|it| it.max_packets(crate::HOPS));
        (own > first).then_some(own)
    }

    /// The rounds from one draw to the next. A repair's `epoch_rounds` is only what is left of them.
    pub fn term_rounds(&self) -> u64 {
        self.charter.params.epoch_rounds
    }

    /// The parameters in force, with a whole term's `epoch_rounds`.
    pub fn settings(&self) -> Params {
        Params { epoch_rounds: self.term_rounds(), ..self.params }
    }

    /// Those of a charter that changes none, whatever the width is now. Earlier releases had no noise, so
    /// their coalitions have never chosen to do without it.
    pub fn next_settings(&self) -> Params {
        let Params { lanes, stored_share, .. } = self.charter.params;
        let settings = Params { lanes, stored_share, ..self.settings().as_chartered() };
        match self.epoch > Epoch(0) && !self.params.rules.has_fifth_layout() {
            true => Params { relay_loops: Params::WITH_NOISE, ..settings },
            false => settings,
        }
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn certified(&self) -> &Certified {
        &self.certified
    }

    /// Whether a holder of `held` should move to this one: never back to an earlier epoch, to
    /// older rules or an older charter, or to an authority key that has been replaced.
    pub fn supersedes(&self, held: &Self) -> bool {
        let follows_its_charter = match self.compare_charters(held.last_charter()) {
            Ordering::Greater => true,
            Ordering::Equal => self.former.is_empty(),
            Ordering::Less => false,
        };
        self.epoch > held.epoch
            && self.params.rules >= held.params.rules
            && follows_its_charter
            && !self.signers().any(|own| held.seats.iter().any(|other| is_earlier(own, other)))
            && !held.outlives(self)
    }

    /// Whether this shows `held` to be a forgery by retired keys, or lost in a roll-back, whatever epoch it
    /// claims. Its holder then drops every directory that it has, and starts again from this one.
    pub fn discredits(&self, held: &Self) -> bool {
        self.has_newer_keys(held) && !self.supersedes(held) && !held.outlives(self)
            || self.outlives(held)
    }

    /// Whether the seats were put back, and have gone on to this one without a charter or a new key that
    /// `lost` has. That takes a quorum of `lost`'s own keys, which could have made its holder take any
    /// directory. So retired keys gain nothing.
    pub fn outlives(&self, lost: &Self) -> bool {
        let signatures = || self.certified.signatures.iter().take(self.signers().count());
        let has_signed = |key: &NodeId| signatures().any(|(_, one)| key.signed(&self.digest, one));
        let signers = lost.seats.iter().map(|seat| seat.body.authority).filter(has_signed);
        self.starts > lost.starts
            && self.lacks_a_change(lost)
            && signers.count() >= lost.thresholds().quorum
    }

    /// Whether enough of this directory's own keys have certified `other` to include an honest seat's.
    pub(crate) fn vouches_for(&self, other: &Self) -> bool {
        let signed = other.certified.signatures.iter().filter_map(|(index, signature)| {
            let seat = other.signers().nth(usize::from(*index))?;
            (self.seats.contains(seat) && seat.body.authority.signed(&other.digest, signature))
                .then_some(seat.signer)
        });
        BTreeSet::from_iter(signed).len() >= self.thresholds().some_honest
    }

    /// A round's first batch.
    pub fn batch(&self, cascade: u16, round: Round) -> BatchId {
        BatchId {
            network: self.network,
            epoch: self.epoch,
            directory: self.digest,
            cascade,
            round,
            part: 0,
        }
    }

    /// The cascade that carries a batch of this epoch.
    pub fn cascade(&self, batch: &BatchId) -> Result<&Cascade, Foreign> {
        let ours = batch.first() == self.batch(batch.cascade, batch.round)
            && batch.round >= self.starts
            && batch.part < BatchId::MAX_PARTS;
        let cascade = self.cascades.get(usize::from(batch.cascade));
        cascade.filter(|_| ours).ok_or(Foreign::Batch(self.epoch))
    }

    pub fn relay(&self, batch: &BatchId, hop: Hop) -> Result<&RelayEntry, Foreign> {
        Ok(&self.cascade(batch)?[hop.index()])
    }

    /// Checks that a statement was signed by the relay in the place that it names.
    pub fn check<'a, T: ByRelay>(&self, statement: &'a Signed<T>) -> Result<&'a T, Foreign> {
        let (batch, hop) = statement.body.place();
        Ok(statement.check_from(self.relay(batch, hop)?.id)?)
    }

    /// Checks that a delivery was signed by a replica of the mailbox that it names.
    pub fn check_delivery<'a>(&self, one: &'a Signed<Delivery>) -> Result<&'a Delivery, Foreign> {
        self.cascade(&one.body.batch)?;
        if !self.replicas(one.body.mailbox).iter().any(|replica| replica.id == one.signer) {
            return Err(Foreign::Role(one.signer));
        }
        Ok(one.check()?)
    }
}

impl std::ops::Deref for Roster {
    type Target = Directory;

    fn deref(&self) -> &Directory {
        &self.certified.directory
    }
}
