//! Whether this process is the server that the directory lists under its key.
//!
//! A replica keeps its key when it moves, and a folder can be copied to the wrong host. Either way
//! a second process has the key, and catches up as well as the first. It must not call itself
//! ready, or tell the witnesses that it has caught up: an operator takes both as leave to erase mail.
//! Nor may it answer anyone, until its listed address is known to lead to it. Servers use a key's
//! newest link, so it would confirm tips that the listed replica never gets.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_follower::Reach;
use lanternwire_machine::{Address, Disk, Io, NodeId};
use lanternwire_post::talk::Talk;
use lanternwire_store::{Error, snapshot};

use crate::Mailbox;

const FILE: &str = "address";

/// What the replica's host has found, since only that knows its sockets.
#[derive(Clone, PartialEq, Eq)]
pub enum Whereabouts {
    /// The host puts each key at its listed address, as a simulator does.
    AsListed,
    Unknown,
    At(Address),
    /// No call has shown that its listed address leads here. It dials, but only to copy its peers
    /// and to publish its keys. With what its operator is told.
    Elsewhere(String),
    /// Likewise, while it dials nobody, so that they must call.
    Uncalled(String),
    /// Likewise, if its key or its host name has moved from where this disk was.
    Left(String),
}

/// Where this disk was last known to be.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stay {
    pub listed: Address,
    /// Where that pointed when it last named this machine itself. Behind a router it never does.
    pub resolved: Vec<SocketAddr>,
}

impl Whereabouts {
    pub(crate) fn reach(&self) -> Reach {
        match self {
            Self::AsListed | Self::Unknown | Self::At(_) | Self::Elsewhere(_) => Reach::Full,
            Self::Uncalled(_) => Reach::Callers,
            Self::Left(_) => Reach::Nobody,
        }
    }
}

impl Stay {
    pub fn load(disk: &mut dyn Disk) -> Option<Self> {
        snapshot::salvage(disk, FILE, 1).ok().flatten()
    }

    pub fn save(&self, disk: &mut dyn Disk) -> Result<(), Error> {
        snapshot::save(disk, FILE, 1, self)
    }
}

impl Mailbox {
    /// Where the newest directory lists its key.
    pub fn listed_at(&self) -> Option<&Address> {
        let mut replicas = self.follower.newest().newsrooms.iter().flat_map(|one| &one.replicas);
        let me = self.identity.id();
        replicas.find(|one| one.id == me).map(|one| &one.address)
    }

    /// Its peers, and where they are listed.
    pub fn listed_peers(&self) -> Vec<(NodeId, Address)> {
        let Some(replica) = &self.replica else { return Vec::new() };
        let all = self.follower.newest().replicas(replica.mailbox).into_iter();
        all.filter(|one| one.id != self.identity.id()).map(|one| (one.id, one.address)).collect()
    }

    /// Call it when a peer's listed address has answered. The word goes to whichever process has that
    /// peer's link, which so learns whether the call reached another.
    pub fn tell_knocked(&self, peer: NodeId, io: &mut Io) {
        io.send(peer, Talk::Knocked.encode(&self.follower.newest().params, 0));
    }

    /// Rises whenever a peer tells it that.
    pub fn knocks_told(&self) -> u64 {
        self.replica.as_ref().map_or(0, |replica| replica.knocks_told)
    }

    pub fn set_whereabouts(&mut self, found: Whereabouts) {
        self.whereabouts = found;
    }

    pub(crate) fn is_at_its_address(&self) -> bool {
        match &self.whereabouts {
            Whereabouts::AsListed => true,
            Whereabouts::At(address) => self.listed_at() == Some(address),
            _ => false,
        }
    }

    /// After a move it takes a restart, since links to its old address may mislead its host.
    pub(crate) fn is_where_listed(&self) -> bool {
        self.is_at_its_address()
            && (self.whereabouts == Whereabouts::AsListed || !self.follower.has_moved())
    }
}
