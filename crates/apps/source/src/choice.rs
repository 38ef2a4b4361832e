//! A choice of newsroom, as a form or a draft holds it.
//!
//! A network that has been put back may give a number to another newsroom while a tip is being
//! written. So a choice also has prints of the name that its source saw and of the root key. As in
//! a conversation, either may change, but not both.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Digest;
use lanternwire_protocol::{Directory, MailboxId, Network, RecipientId};
use serde::Deserialize;

#[derive(Clone, Copy, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(try_from = "String")]
pub struct Choice {
    id: u16,
    name: Option<u64>,
    root: Option<u64>,
    /// Only in a form. A draft has the name itself.
    #[borsh(skip)]
    pub recipient: Option<RecipientId>,
}

impl Choice {
    /// `root` is the start of the root key.
    pub fn of(id: u16, name: &str, root: Option<[u8; 8]>) -> Self {
        let digest = Digest::of("lanternwire/1/chosen-name", &[name.as_bytes()]);
        let name = digest.0.first_chunk().copied().map(u64::from_le_bytes);
        Self { id, name, root: root.map(u64::from_le_bytes), recipient: None }
    }

    /// The newsroom that has this number in a directory.
    pub fn at(id: u16, directory: &Directory) -> Self {
        let root = directory.newsroom(MailboxId(id)).and_then(|one| one.root.0.first_chunk());
        Self::of(id, directory.newsroom_name(MailboxId(id)).unwrap_or_default(), root.copied())
    }

    #[cfg(feature = "page")]
    pub fn to(self, recipient: &str) -> Self {
        Self { recipient: Some(RecipientId::of(recipient)), ..self }
    }

    /// Whether its number could go to another newsroom.
    pub fn is_at_risk(self, network: &Network) -> bool {
        !lanternwire_client::is_founder(MailboxId(self.id), network)
    }

    /// Its number, unless that may now stand for another newsroom.
    pub fn standing(self, network: &Network, directory: &Directory) -> Option<u16> {
        let now = Self::at(self.id, directory);
        let is_meant = match self.name {
            Some(_) => self.name == now.name || self.root.is_some() && self.root == now.root,
            None => !self.is_at_risk(network),
        };
        (is_meant || directory.newsroom(MailboxId(self.id)).is_none()).then_some(self.id)
    }
}

impl fmt::Display for Choice {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.id)?;
        self.name.iter().chain(&self.root).try_for_each(|print| write!(f, "-{print}"))?;
        self.recipient.iter().try_for_each(|id| write!(f, "~{}", u64::from_le_bytes(id.0)))
    }
}

impl TryFrom<String> for Choice {
    type Error = std::num::ParseIntError;

    fn try_from(value: String) -> Result<Self, Self::Error> {
        let (value, recipient) = match value.split_once('~') {
            Some((value, id)) => (value, Some(RecipientId(id.parse::<u64>()?.to_le_bytes()))),
            None => (&*value, None),
        };
        let mut parts = value.splitn(3, '-');
        let id = parts.next().unwrap_or_default().parse()?;
        let mut print = || parts.next().map(str::parse).transpose();
        Ok(Self { id, name: print()?, root: print()?, recipient })
    }
}
