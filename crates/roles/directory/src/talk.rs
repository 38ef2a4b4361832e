//! What authorities and witnesses say to each other inside [`Message::Private`].
//! Links may lose any message, so everything here is repeated until it has had its effect.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_founding::SeedSignature;
use lanternwire_machine::Bytes;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    Certified, Change, Digest, Epoch, Round, Signed, Version, Withdrawal, codec,
};

use crate::{Basis, Bits, Document, Item};

lanternwire_protocol::statements!(Vote => "vote");

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Talk {
    Hello(Box<Hello>),
    /// The sender's pool, from one number up to another.
    Items {
        boot: u64,
        from: u64,
        to: u64,
        items: Vec<Item>,
    },
    /// Asks for the documents from an epoch on.
    WantDocuments(Epoch),
    Document(Arc<Document>),

    /// The sender's own report.
    Report(Basis),
    /// Part of a ballot, sent as soon as it is new.
    Ballot(Box<Ballot>),
    WantBasis(Digest),
    Basis(Basis),

    /// From a witness to its own authority: a directory whose document neither of them has.
    Directory(Box<Certified>),

    /// From a witness: an owner's withdrawal of an invitation that earlier keys sponsored.
    WantSecond(Box<Change>),
    /// An authority's own signature on that.
    Second(Box<Signed<Withdrawal>>),

    /// From a witness to its own authority: the packets that the seat's gateways were offered in a round.
    Demand(Round, u32),
}

/// Sent regularly between authorities, and between each witness and each authority.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub network: Digest,
    /// Random at each start.
    pub boot: u64,
    /// The receiver's `boot`, as last heard. It shows that this was sent after the receiver started.
    pub echo: u64,
    /// The sender has had the receiver's pool up to this number.
    pub cursor: u64,
    /// The sender's wall clock, in milliseconds since 1970. It serves only to name a wrong one.
    pub time_ms: u64,
    /// From a witness that has agreed on it with the others: milliseconds since round 0 began.
    pub network_ms: Option<u64>,
    /// Its newest document.
    pub epoch: Epoch,
    /// From a witness to its own authority: which of that document's members are live, and which are gone.
    pub census: Option<[Bits; 2]>,
    /// Between an authority and its own witness: the last epoch on which the authority may have begun.
    pub begun: Option<Epoch>,
    /// From an authority to its witness: whether it has recovered its votes, so that `begun` covers its
    /// earlier starts too. To a peer: whether it has recovered its directory, and listens for no later one.
    pub has_recovered: bool,
    /// From an authority: whether it only stands in for a lost one, and so will never vote.
    pub stands_in: bool,
    /// From an authority that has reported or seen a vote for the next epoch: all it has to say.
    pub ballot: Option<Ballot>,
    /// With `begun`: whether the authority may also have prevoted in the first view of the epoch after.
    pub is_passing: bool,
    /// With `census`: whether most of the placed relays hold no later directory than the witness.
    pub is_borne_out: bool,
    /// The newest version of the protocol that the sender speaks.
    pub speaks: Version,
}

/// An authority's part in agreeing on one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    pub epoch: Epoch,
    /// The sender will cast no more votes in views before this one.
    pub view: u32,
    /// The basis that a quorum prevoted for most recently, of those that the sender holds.
    pub lock: Option<Digest>,
    pub proposal: Option<Proposal>,
    /// Its own, and those that justify its view, its lock and its decision.
    pub votes: Vec<Signed<Vote>>,
    /// Only once it has decided.
    pub seed_part: Option<SeedSignature>,
    /// On the directory that it built.
    pub signature: Option<lanternwire_crypto::Signature>,
}

/// Tendermint's rounds are called views here, because rounds are the network's unit of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub view: u32,
    pub basis: Digest,
    /// An earlier view in which a quorum prevoted for this basis.
    pub prevoted: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The directory being followed, which names the network and the epoch.
    pub previous: Digest,
    pub view: u32,
    pub step: Step,
    pub basis: Option<Digest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Step {
    Prevote,
    Precommit,
}

impl Talk {
    /// As it goes on a server link.
    pub fn to_message(&self) -> Bytes {
        codec::encode(&Message::Private(codec::encode(self)))
    }

    pub fn from_message(bytes: &[u8]) -> Option<Self> {
        let Ok(Message::Private(private)) = codec::decode(bytes) else { return None };
        codec::decode(&private).ok()
    }
}
