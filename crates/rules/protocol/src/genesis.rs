//! The signed genesis: the one thing that every node and phone is given, and trusts.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, NodeId, Signature};

use crate::charter::DAY_MS;
use crate::{
    Address, BadDirectory, BadParam, BadSignature, Certified, Charter, Epoch, Member, Newsroom,
    Params, Roster, Signed, Site, Thresholds, UnknownRules, Version, codec,
};

crate::statements!(Seat => "seat");

/// The most authorities, relays and mailboxes that a network may have.
pub const MAX_AUTHORITIES: usize = 31;
pub const MAX_RELAYS: usize = 5000;
pub const MAX_MAILBOXES: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Genesis {
    /// The version of the protocol that the network starts on.
    pub version: Version,
    pub name: String,
    /// When round 0 begins, in milliseconds since 1970.
    pub start_ms: u64,
    pub params: Params,
    /// One for each authority. Its signer is that authority's offline root key.
    pub seats: Vec<Signed<Seat>>,
    /// The public part of the authorities' threshold key, which only they and auditors read.
    pub beacon: Vec<u8>,
    pub newsrooms: Vec<Newsroom>,
    /// The founding relays. Others join by invitation.
    pub relays: Vec<Member>,
}

impl BorshSerialize for Genesis {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { version, name, start_ms, params, seats, beacon, newsrooms, relays } = self;
        version.write_before((name, start_ms, params, seats, beacon, newsrooms, relays), writer)
    }
}

impl BorshDeserialize for Genesis {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (version, (name, start_ms, params, seats, beacon, newsrooms, relays)) =
            Version::read_before(reader)?;
        Ok(Self { version, name, start_ms, params, seats, beacon, newsrooms, relays })
    }
}

/// An authority's online keys and addresses. A higher serial replaces a lower.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seat {
    pub serial: u32,
    pub name: String,
    pub authority: NodeId,
    pub authority_address: Address,
    pub witness: NodeId,
    pub witness_address: Endpoint,
}

impl Seat {
    pub fn has_sound_ids(&self) -> bool {
        self.authority.is_sound() && self.witness.is_sound()
    }

    /// Its witness's own public port.
    pub fn witness_site(&self) -> Site {
        Site::pinned(self.witness_address.public(), self.witness)
    }
}

/// Where a server takes links and, if it is a witness, the public's requests.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endpoint {
    pub peers: Address,
    pub public_port: u16,
}

impl Endpoint {
    /// A relay has no public port.
    pub fn of_relay(peers: Address) -> Self {
        Self { peers, public_port: 0 }
    }

    pub fn public(&self) -> Address {
        Address { host: self.peers.host.clone(), port: self.public_port }
    }
}

/// A genesis with every root's signature on its digest, in seat order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedGenesis {
    pub genesis: Genesis,
    pub signatures: Vec<Signature>,
}

/// `genesis.bin`. A directory may follow the genesis, so that whoever starts from this file takes
/// nothing from the keys that had been retired by then, and knows where the servers were.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GenesisFile {
    pub signed: SignedGenesis,
    #[borsh(serialize_with = "codec::write_last", deserialize_with = "codec::read_last")]
    pub checkpoint: Option<Certified>,
}

/// What never changes in a network: its id, its name, its start and the length of its rounds.
/// Made from a checked genesis, and cheap to clone.
#[derive(Clone, Debug)]
pub struct Network {
    signed: Arc<SignedGenesis>,
    id: Digest,
    charter: Arc<Charter>,
    checkpoint: Option<Roster>,
    speaks: Version,
}

#[derive(Debug, thiserror::Error)]
pub enum BadGenesis {
    #[error(transparent)]
    Param(#[from] BadParam),
    #[error(transparent)]
    Rules(#[from] UnknownRules),
    #[error(
        "it must list 1 to {MAX_AUTHORITIES} authorities, at most {MAX_RELAYS} relays and at \
         most {MAX_MAILBOXES} mailboxes"
    )]
    Size,
    #[error("it starts on version {0} of the protocol; upgrade this program")]
    Version(Version),
    #[error("the key {0} appears in more than one seat or role")]
    Repeated(NodeId),
    #[error("authority {0:?} has not signed it")]
    Unsigned(String),
    #[error(transparent)]
    Seat(#[from] BadSignature),
    #[error(transparent)]
    Checkpoint(#[from] BadDirectory),
}

impl Genesis {
    /// The network's id.
    pub fn digest(&self) -> Digest {
        Digest::of("lanternwire/1/genesis", &[&codec::bare(self)])
    }

    pub fn thresholds(&self) -> Thresholds {
        Thresholds::of(self.seats.len())
    }
}

impl SignedGenesis {
    pub fn verify(self) -> Result<Network, BadGenesis> {
        let genesis = &self.genesis;
        if genesis.version > Version::NEWEST {
            return Err(BadGenesis::Version(genesis.version));
        }
        genesis.params.rules.check()?;
        genesis.params.check()?;
        if !(1..=MAX_AUTHORITIES).contains(&genesis.seats.len())
            || genesis.relays.len() > MAX_RELAYS
            || genesis.seats.len() + genesis.newsrooms.len() > MAX_MAILBOXES
        {
            return Err(BadGenesis::Size);
        }
        let id = genesis.digest();
        let mut keys = BTreeSet::new();
        for (index, seat) in genesis.seats.iter().enumerate() {
            let Seat { authority, witness, name, .. } = seat.check()?;
            if let Some(key) =
                [seat.signer, *authority, *witness].iter().find(|k| !keys.insert(**k))
            {
                return Err(BadGenesis::Repeated(*key));
            }
            let is_its = |one| [seat.signer, *authority].iter().any(|key| key.signed(&id, one));
            if !self.signatures.get(index).is_some_and(is_its) {
                return Err(BadGenesis::Unsigned(name.clone()));
            }
        }
        let charter = Arc::new(Charter::founding(genesis));
        Ok(Network {
            signed: Arc::new(self),
            id,
            charter,
            checkpoint: None,
            speaks: Version::NEWEST,
        })
    }
}

impl GenesisFile {
    pub fn verify(self) -> Result<Network, BadGenesis> {
        let network = self.signed.verify()?;
        let Some(checkpoint) = self.checkpoint else { return Ok(network) };
        let checkpoint = checkpoint.verify(&network)?;
        Ok(network.with_checkpoint(checkpoint))
    }
}

impl Network {
    pub fn file(&self) -> GenesisFile {
        let checkpoint = self.checkpoint.as_ref().map(|one| one.certified().clone());
        GenesisFile { signed: self.signed().clone(), checkpoint }
    }

    pub fn with_checkpoint(self, roster: Roster) -> Self {
        Self { checkpoint: Some(roster).filter(|one| one.epoch > Epoch(0)), ..self }
    }

    /// The directory that came with the genesis, if a holder of `held` should move to it.
    pub fn checkpoint_after(&self, held: &Roster) -> Option<&Roster> {
        self.checkpoint.as_ref().filter(|one| one.supersedes(held) || one.discredits(held))
    }

    /// Holds a checked directory of any epoch to the one that came with the genesis.
    pub fn check_against_checkpoint(&self, roster: &Roster) -> Result<(), BadDirectory> {
        let Some(known) = self.checkpoint.as_ref().filter(|_| roster.epoch > Epoch(0)) else {
            return Ok(());
        };
        let is_sound = [known.digest(), known.previous].contains(&roster.digest())
            || roster.supersedes(known)
            || roster.has_newer_keys(known)
            || roster.epoch < known.epoch && known.vouches_for(roster);
        match is_sound {
            true => Ok(()),
            false if roster.epoch < known.epoch => Err(BadDirectory::Retired(roster.epoch)),
            false => Err(BadDirectory::Contradicted(roster.epoch)),
        }
    }

    pub fn is_checkpoint(&self, roster: &Roster) -> bool {
        self.checkpoint.as_ref().is_some_and(|known| known.digest() == roster.digest())
    }

    pub fn without_checkpoint(self) -> Self {
        Self { checkpoint: None, ..self }
    }

    /// The newest directory that the genesis's file gives.
    pub fn known(&self) -> Roster {
        self.checkpoint.clone().unwrap_or_else(|| Roster::founding(self))
    }

    /// The newest version of the protocol that this process speaks in it.
    pub fn speaks(&self) -> Version {
        self.speaks
    }

    /// As a program would see it whose newest version is this one.
    pub fn speaking(self, newest: Version) -> Self {
        Self { speaks: newest.max(Version::OLDEST), ..self }
    }

    pub fn id(&self) -> Digest {
        self.id
    }

    pub fn signed(&self) -> &SignedGenesis {
        &self.signed
    }

    /// The coalition as it was founded. Its seats, newsrooms and parameters may have changed since:
    /// the present ones are in the newest directory.
    pub fn genesis(&self) -> &Genesis {
        &self.signed.genesis
    }

    /// Charter 0.
    pub(crate) fn first_charter(&self) -> &Arc<Charter> {
        &self.charter
    }

    pub fn name(&self) -> &str {
        &self.genesis().name
    }

    /// When round 0 begins, in milliseconds since 1970.
    pub fn start_ms(&self) -> u64 {
        self.genesis().start_ms
    }

    pub fn round_ms(&self) -> u64 {
        self.genesis().params.round_ms
    }

    pub fn round(&self) -> Duration {
        self.rounds(1)
    }

    pub fn rounds_in_days(&self, days: u64) -> u64 {
        days * DAY_MS / self.round_ms()
    }

    pub fn rounds(&self, count: u64) -> Duration {
        self.genesis().params.rounds(count)
    }
}
