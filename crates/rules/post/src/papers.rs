//! What a desk leaves with every replica until it replaces it: its card, its spare keys and its token.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::codec::{self, Prefixed};
use lanternwire_protocol::{
    DeskId, Digest, Generation, MailboxId, NewsroomCard, NodeId, Signed, Statement,
};

use crate::fencing::FencingToken;

lanternwire_protocol::statements! {
    Spares => "spare-keys",
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Papers {
    pub card: Option<Signed<NewsroomCard>>,
    /// These two go no further than the replicas.
    pub spares: Option<Signed<Spares>>,
    pub token: Option<Signed<FencingToken>>,
}

/// The desk's reading keys, sealed once to its recovery key and to each of its backups.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spares {
    pub network: Digest,
    pub mailbox: MailboxId,
    pub serial: u32,
    pub generation: Option<Generation>,
    pub sealed: Vec<Vec<u8>>,
}

/// Its network, its mailbox and its root.
pub type Newsroom = (Digest, MailboxId, NodeId);

/// Within a generation, the higher replaces the lower.
pub type Rank = (u64, u64);

/// One of the [`Papers`].
pub trait Paper: Statement + Sized {
    fn place(&self) -> (Digest, MailboxId);
    fn generation(&self) -> Option<Generation>;
    fn rank(&self) -> Rank;

    fn desk(signed: &Signed<Self>) -> DeskId {
        DeskId { key: signed.signer, generation: signed.body.generation() }
    }
}

impl Spares {
    pub const MAX_BACKUPS: usize = 1024;

    /// With the recovery key's.
    pub const MAX_COPIES: usize = Self::MAX_BACKUPS + 1;
}

impl Papers {
    /// Takes whatever is newer and signed by a desk of the newsroom. Returns whether anything was.
    pub fn merge(&mut self, new: Self, newsroom: Newsroom) -> bool {
        let card = new.card.filter(|card| card.body.desks.len() <= NewsroomCard::MAX_DESKS);
        let spares = new.spares.filter(|spares| spares.body.sealed.len() <= Spares::MAX_COPIES);
        offer(&mut self.card, card, newsroom)
            | offer(&mut self.spares, spares, newsroom)
            | offer(&mut self.token, new.token, newsroom)
    }

    /// The desk of the highest generation among them.
    pub fn desk(&self) -> Option<DeskId> {
        let desks = [
            self.card.as_ref().map(Paper::desk),
            self.spares.as_ref().map(Paper::desk),
            self.token.as_ref().map(Paper::desk),
        ];
        desks.into_iter().flatten().max_by_key(|desk| desk.rank())
    }

    pub fn shut_out(&self, desk: DeskId) -> bool {
        self.desk().is_some_and(|present| desk.yields_to(present))
    }

    pub fn digest(&self) -> Digest {
        let card = self.card.as_ref().map(|one| one.signature);
        let spares = self.spares.as_ref().map(|one| one.signature);
        let token = self.token.as_ref().map(|one| one.signature);
        Digest::of("lanternwire/1/papers", &[&codec::bare(&(card, spares, token))])
    }
}

/// Ranks them as a key ring does.
fn offer<T: Paper>(
    held: &mut Option<Signed<T>>,
    new: Option<Signed<T>>,
    (network, mailbox, root): Newsroom,
) -> bool {
    let rank = |one: &Signed<T>| (T::desk(one).rank(), one.body.rank(), one.signature);
    let new = new.filter(|new| {
        Some(rank(new)) > held.as_ref().map(rank)
            && new.body.place() == (network, mailbox)
            && T::desk(new).is_certified_by(root)
            && new.check().is_ok()
    });
    new.map(|new| *held = Some(new)).is_some()
}

impl Paper for NewsroomCard {
    fn place(&self) -> (Digest, MailboxId) {
        (self.network, self.mailbox)
    }

    fn generation(&self) -> Option<Generation> {
        self.generation()
    }

    fn rank(&self) -> Rank {
        (self.serial.into(), 0)
    }
}

impl Paper for Spares {
    fn place(&self) -> (Digest, MailboxId) {
        (self.network, self.mailbox)
    }

    fn generation(&self) -> Option<Generation> {
        self.generation
    }

    fn rank(&self) -> Rank {
        (self.serial.into(), 0)
    }
}

impl BorshSerialize for Spares {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        let Self { network, mailbox, serial, generation, sealed } = self;
        (network, mailbox, serial, Prefixed(*generation, sealed)).serialize(to)
    }
}

impl BorshDeserialize for Spares {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let (network, mailbox, serial, Prefixed(generation, sealed)) =
            BorshDeserialize::deserialize_reader(from)?;
        Ok(Self { network, mailbox, serial, generation, sealed })
    }
}
