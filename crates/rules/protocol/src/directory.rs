//! The compact form of an epoch's document, which is all that relays, mailboxes and phones read.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, MixKey, NodeId, Signature};

use crate::{
    BadSignature, BatchId, ByRelay, Closure, Delivery, Doors, Endpoint, Epoch, HOPS, Holder, Hop,
    MAX_MAILBOXES, MAX_RELAYS, Network, Newsroom, Params, Round, Seat, Signed, Thresholds, codec,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Directory {
    pub network: Digest,
    pub epoch: Epoch,
    pub starts: Round,
    /// The last epoch's directory.
    pub previous: Digest,
    /// The rest of the document: members, sanctions, and the reports that it was built from.
    pub record: Digest,
    pub seed: Digest,
    pub params: Params,
    pub seats: Vec<Signed<Seat>>,
    pub newsrooms: Vec<Newsroom>,
    pub cascades: Vec<Cascade>,
    /// The spares and the relays that rest, in order of id: all that were live and have no place,
    /// unless they are suspended or expelled. Rules 1 and 2 list none.
    pub unplaced: Vec<Unplaced>,
    /// The `seed` of the draw that began this term, for what a repair must not move. Under rules 1
    /// and 2 it is the directory's own.
    pub term_seed: Digest,
    /// The seat that this directory replaces, as it was. Its key voted on the directory while the
    /// new one was not yet in service, so it signs for that seat. Rules 1 to 3 name none.
    pub outgoing: Option<Signed<Seat>>,
    /// For each [`MailboxId`](crate::MailboxId) ever issued. Under rules 1 to 4 it follows from the lists.
    pub holders: Vec<Holder>,
    /// In order of closing. Rules 1 to 4 have none.
    pub closures: Vec<Closure>,
}

pub type Cascade = [RelayEntry; HOPS];

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayEntry {
    pub id: NodeId,
    pub mix_key: MixKey,
    pub endpoint: Endpoint,
}

/// All that it takes to call a relay and seal to it. It mixes nothing, so it has no mix key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Unplaced {
    pub id: NodeId,
    pub endpoint: Endpoint,
}

/// A directory, and signatures on its digest by the authority keys in its own seats.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certified {
    pub directory: Directory,
    /// Each with its seat's index.
    pub signatures: Vec<(u8, Signature)>,
}

/// A directory whose certificate has been checked. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Roster {
    certified: Arc<Certified>,
    digest: Digest,
    doors: Arc<OnceLock<Doors>>,
    term_rounds: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum BadDirectory {
    #[error("the directory belongs to another network")]
    Network,
    #[error("the directory's seats are not signed by the authorities in the genesis")]
    Seats,
    #[error("the directory lists unplaced relays, which no signature covers under its rules")]
    Unplaced,
    #[error("the directory's mailbox ids don't match its seats and newsrooms")]
    Holders,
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

impl Directory {
    pub fn digest(&self) -> Digest {
        Digest::of("lanternwire/1/directory", &[&codec::bare(self)])
    }

    /// What `record` is, for a record with these bytes.
    pub fn record_digest(record: &[u8]) -> Digest {
        Digest::of("lanternwire/1/record", &[record])
    }

    /// The round in which the next epoch is due.
    pub fn due(&self) -> Round {
        self.starts + self.params.epoch_rounds
    }

    /// The last round in which a repair of this epoch may start: just before the draw's reports.
    pub fn last_repair(&self) -> Round {
        self.due() - (self.params.lead_rounds + 1)
    }

    pub fn thresholds(&self) -> Thresholds {
        Thresholds::of(self.seats.len())
    }

    /// The seats as they were when this directory was agreed, whose keys certify it.
    pub fn signers(&self) -> impl Iterator<Item = &Signed<Seat>> {
        let outgoing = self.outgoing.as_ref().filter(|_| self.params.rules.has_fourth_layout());
        let seats = self.seats.iter();
        seats.map(move |seat| outgoing.filter(|old| old.signer == seat.signer).unwrap_or(seat))
    }

    /// Whether more seats sign with later keys here than in `other` than the other way round.
    ///
    /// Along the true chain no serial falls. A directory that retired keys have forged is behind in
    /// the seats of all its honest signers, and they outnumber the liars, whose roots can put it ahead.
    pub fn has_newer_keys(&self, other: &Self) -> bool {
        self.compare_keys(&other.key_serials()).is_gt()
    }

    /// The serial of each signer's keys, by its seat's root.
    pub fn key_serials(&self) -> Vec<(NodeId, u32)> {
        self.signers().map(|seat| (seat.signer, seat.body.serial)).collect()
    }

    /// As [`Directory::has_newer_keys`], for a holder that keeps only another's [`Directory::key_serials`].
    pub fn compare_keys(&self, other: &[(NodeId, u32)]) -> std::cmp::Ordering {
        let lead = |seat: &Signed<Seat>| {
            let (_, serial) = other.iter().find(|(root, _)| *root == seat.signer)?;
            Some(seat.body.serial.cmp(serial) as i32)
        };
        self.signers().filter_map(lead).sum::<i32>().cmp(&0)
    }

    pub fn witnesses(&self) -> impl Iterator<Item = NodeId> {
        self.seats.iter().map(|seat| seat.body.witness)
    }

    pub fn is_witness(&self, id: NodeId) -> bool {
        self.seat_of_witness(id).is_some()
    }

    /// Thresholds count seats, which keep their root when their other keys change.
    pub fn seat_of_witness(&self, id: NodeId) -> Option<&Signed<Seat>> {
        self.seats.iter().find(|seat| seat.body.witness == id)
    }

    /// Every relay that phones may call: the placed ones, cascade by cascade, and then the rest.
    pub fn relays(&self) -> impl Iterator<Item = (NodeId, &Endpoint)> + Clone {
        let placed = self.cascades.as_flattened().iter().map(|one| (one.id, &one.endpoint));
        placed.chain(self.unplaced.iter().map(|one| (one.id, &one.endpoint)))
    }

    /// A relay's cascade and position.
    pub fn place_of(&self, id: NodeId) -> Option<(u16, Hop)> {
        (0..).zip(&self.cascades).find_map(|(index, cascade)| {
            Some((index, Hop::new(cascade.iter().position(|relay| relay.id == id)?)?))
        })
    }
}

impl BorshSerialize for Directory {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { network, epoch, starts, previous, record, seed, params, .. } = self;
        (network, epoch, starts, previous, record, seed, params).serialize(writer)?;
        (&self.seats, &self.newsrooms, &self.cascades).serialize(writer)?;
        if params.rules.has_third_layout() {
            (&self.unplaced, self.term_seed).serialize(writer)?;
        }
        if params.rules.has_fourth_layout() {
            self.outgoing.serialize(writer)?;
        }
        if params.rules.has_fifth_layout() {
            (&self.holders, &self.closures).serialize(writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Directory {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (network, epoch, starts, previous, record, seed) = <_>::deserialize_reader(reader)?;
        let params = Params::deserialize_reader(reader)?;
        let (seats, newsrooms, cascades) = <(Vec<_>, Vec<_>, _)>::deserialize_reader(reader)?;
        let (unplaced, term_seed) = match params.rules.has_third_layout() {
            true => {
                (codec::at_most::<MAX_RELAYS, _, _>(reader)?, Digest::deserialize_reader(reader)?)
            }
            false => (Vec::new(), seed),
        };
        let outgoing = match params.rules.has_fourth_layout() {
            true => Option::deserialize_reader(reader)?,
            false => None,
        };
        let (holders, closures) = match params.rules.has_fifth_layout() {
            true => (
                codec::at_most::<MAX_MAILBOXES, _, _>(reader)?,
                codec::at_most::<MAX_MAILBOXES, _, _>(reader)?,
            ),
            false => (Holder::in_order(seats.len(), newsrooms.len()), Vec::new()),
        };
        Ok(Self {
            network,
            epoch,
            starts,
            previous,
            record,
            seed,
            params,
            seats,
            newsrooms,
            cascades,
            unplaced,
            term_seed,
            outgoing,
            holders,
            closures,
        })
    }
}

impl Certified {
    /// Needs only the genesis, so a phone that slept for days needs only the newest directory.
    pub fn verify(self, network: &Network) -> Result<Roster, BadDirectory> {
        let (directory, genesis) = (&self.directory, network.genesis());
        if directory.network != network.id() {
            return Err(BadDirectory::Network);
        }
        if directory.epoch == Epoch(0) {
            let founding = Roster::founding(network);
            let same = *founding.certified == self;
            return same.then_some(founding).ok_or(BadDirectory::Network);
        }
        if !directory.params.rules.has_third_layout() && !directory.unplaced.is_empty() {
            return Err(BadDirectory::Unplaced);
        }
        if !directory.has_sound_holders() {
            return Err(BadDirectory::Holders);
        }
        let rooted = |(seat, first): (&Signed<Seat>, &Signed<Seat>)| {
            seat == first
                || seat.body.serial > first.body.serial && seat.check_from(first.signer).is_ok()
        };
        let precedes = |old: &Signed<Seat>| {
            directory.seats.iter().zip(&genesis.seats).any(|(new, first)| {
                old.signer == first.signer
                    && old.body.serial < new.body.serial
                    && rooted((old, first))
            })
        };
        if directory.seats.len() != genesis.seats.len()
            || !directory.seats.iter().zip(&genesis.seats).all(rooted)
            || !directory.outgoing.iter().all(precedes)
        {
            return Err(BadDirectory::Seats);
        }
        let digest = directory.digest();
        let want = directory.thresholds().quorum;
        let mut keys = BTreeSet::new();
        for (index, signature) in self.signatures.iter().take(directory.seats.len()) {
            let key = directory.signers().nth(usize::from(*index)).map(|seat| seat.body.authority);
            if keys.len() < want && key.is_some_and(|key| key.signed(&digest, signature)) {
                keys.insert(key);
            }
        }
        if keys.len() < want {
            return Err(BadDirectory::UnderSigned { got: keys.len(), want });
        }
        directory.params.rules.check()?;
        let term_rounds = genesis.params.epoch_rounds;
        Params { epoch_rounds: term_rounds, ..directory.params }.check()?;
        Ok(Roster { certified: Arc::new(self), digest, doors: Arc::default(), term_rounds })
    }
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
        };
        let digest = directory.digest();
        Self {
            certified: Arc::new(Certified { directory, signatures: Vec::new() }),
            digest,
            doors: Arc::default(),
            term_rounds: genesis.params.epoch_rounds,
        }
    }

    /// The rounds from one draw to the next. A repair's `epoch_rounds` is only what is left of them.
    pub fn term_rounds(&self) -> u64 {
        self.term_rounds
    }

    /// The parameters in force, with a whole term's `epoch_rounds`.
    pub fn settings(&self) -> Params {
        Params { epoch_rounds: self.term_rounds, ..self.params }
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn doors(&self) -> &Doors {
        self.doors.get_or_init(|| Doors::deal(self))
    }

    pub fn certified(&self) -> &Certified {
        &self.certified
    }

    /// Whether a holder of `held` should move to this one: never back to an earlier epoch, to
    /// older rules, or to an authority key that has been replaced.
    pub fn supersedes(&self, held: &Self) -> bool {
        self.epoch > held.epoch
            && self.params.rules >= held.params.rules
            && self.signers().zip(&held.seats).all(|(a, b)| a.body.serial >= b.body.serial)
    }

    /// Whether this shows `held` to be a forgery by retired keys, whatever epoch it claims. Its
    /// holder then drops every directory that it has, and starts again from this one.
    pub fn discredits(&self, held: &Self) -> bool {
        self.has_newer_keys(held) && !self.supersedes(held)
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
