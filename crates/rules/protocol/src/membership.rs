//! How relays and newsrooms join and leave, and how a relay says that it is live.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, MixKey, NodeId};

use crate::codec::{self, Prefixed};
use crate::{Address, Amendment, Endpoint, Epoch, Gateways, Roster, Round, Seat, Signed};

crate::statements! {
    Descriptor => "descriptor",
    Invitation => "invitation",
    Redemption => "redemption",
    Admission => "admission",
    Succession => "succession",
    Withdrawal => "withdrawal",
}

/// A relay that the coalition has let in. A cascade holds at most one of an operator's.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    pub id: NodeId,
    pub operator: String,
}

/// A newsroom, and the replicas of its mailbox.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Newsroom {
    pub name: String,
    /// Signs the mailbox's dated keys and the newsroom's card.
    pub root: NodeId,
    pub replicas: Vec<Replica>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Replica {
    pub id: NodeId,
    pub address: Address,
}

/// A relay's offer to serve in an epoch. Of two for one epoch, the later `issued` counts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Descriptor {
    pub network: Digest,
    pub epoch: Epoch,
    pub issued: Round,
    pub mix_key: MixKey,
    pub endpoint: Endpoint,
}

/// An authority's "whoever holds this ticket's key may enrol one relay of this operator."
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Invitation {
    pub network: Digest,
    pub ticket: NodeId,
    /// Who is to host the relay, by its volunteer's word.
    pub provider: Option<String>,
    pub operator: String,
    pub expires: Round,
}

impl BorshSerialize for Invitation {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let names = Prefixed(self.provider.as_ref(), &self.operator);
        (self.network, self.ticket, names, self.expires).serialize(writer)
    }
}

impl BorshDeserialize for Invitation {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (network, ticket, Prefixed(provider, operator), expires) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { network, ticket, provider, operator, expires })
    }
}

/// Signed with an invitation's ticket: "this is the relay."
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Redemption {
    pub network: Digest,
    pub relay: NodeId,
}

/// An authority's "this newsroom may join, with these replicas."
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Admission {
    pub network: Digest,
    /// Its root's [listing](Roster::listing_of) when it was made, so that it can undo no later change.
    /// Those that archives hold from versions 1 and 2 name none.
    pub follows: Option<Digest>,
    pub newsroom: Newsroom,
}

impl Roster {
    /// An admission that follows this directory.
    pub fn admission(&self, newsroom: Newsroom) -> Admission {
        Admission { network: self.network, follows: Some(self.listing_of(newsroom.root)), newsroom }
    }

    /// Names how a root key is listed, or that it isn't.
    pub fn listing_of(&self, root: NodeId) -> Digest {
        let listed = self.newsrooms.iter().find(|one| one.root == root);
        Digest::of("lanternwire/1/listed", &[&codec::bare(&listed)])
    }
}

impl BorshSerialize for Admission {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.network, Prefixed(self.follows, &self.newsroom)).serialize(writer)
    }
}

impl BorshDeserialize for Admission {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (network, Prefixed(follows, newsroom)) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { network, follows, newsroom })
    }
}

/// An authority's "this newsroom takes the place and the mailbox of the one with that root key."
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Succession {
    pub admission: Admission,
    pub replaces: NodeId,
}

/// "This is to have no further part", by its own key or by an authority. It is no finding of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Withdrawal {
    pub network: Digest,
    pub of: Withdrawn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Withdrawn {
    /// By its ticket.
    Invitation(NodeId),
    Relay(NodeId),
    /// By its root key.
    Newsroom(NodeId),
}

impl Withdrawn {
    pub fn own_key(self) -> NodeId {
        let (Self::Invitation(key) | Self::Relay(key) | Self::Newsroom(key)) = self;
        key
    }
}

/// A change to the coalition. It carries its own authority, so anyone may hand it to a witness.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    Relay {
        invitations: Vec<Signed<Invitation>>,
        redemption: Signed<Redemption>,
    },
    Newsroom(Vec<Signed<Admission>>),
    Seat(Signed<Seat>),
    Succession(Vec<Signed<Succession>>),
    /// Anybody can make a ticket, so one withdraws itself only together with its `invitations`.
    Withdrawal {
        signed: Vec<Signed<Withdrawal>>,
        invitations: Vec<Signed<Invitation>>,
    },
    Charter(Box<Amendment>),
    Gateways(Signed<Gateways>),
}

impl Change {
    /// Whether every id that it brings in [is sound](NodeId::is_sound).
    pub fn has_sound_ids(&self) -> bool {
        let is_sound = |Admission { newsroom: Newsroom { root, replicas, .. }, .. }: &Admission| {
            root.is_sound() && replicas.iter().all(|replica| replica.id.is_sound())
        };
        match self {
            Self::Relay { redemption, .. } => redemption.body.relay.is_sound(),
            Self::Newsroom(all) => all.iter().all(|one| is_sound(&one.body)),
            Self::Succession(all) => all.iter().all(|one| is_sound(&one.body.admission)),
            Self::Seat(seat) => seat.body.has_sound_ids(),
            Self::Withdrawal { .. } => true,
            Self::Gateways(list) => {
                list.body.sites.iter().filter_map(|site| site.key).all(|key| key.is_sound())
            }
            Self::Charter(new) => new.joining.iter().all(|seat| seat.body.has_sound_ids()),
        }
    }
}

/// Where a relay stands in the current document, as a witness tells it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    #[default]
    Unknown,
    Good,
    Suspended {
        until: Epoch,
    },
    Expelled {
        epoch: Epoch,
    },
    /// It is not placed before that round. This is no finding of fault.
    Resting {
        /// The other end of its dispute, unless it rests alone.
        with: Option<NodeId>,
        until: Round,
    },
    /// It has left for good, by its own wish or a quorum's. Nor is this.
    Retired {
        epoch: Epoch,
    },
}
