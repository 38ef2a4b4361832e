//! A choice of newsroom, as a form or a draft holds it.
//!
//! A network that has been put back may give a number to another newsroom while a tip is being
//! written. So a choice also has a print of the name that its source saw.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Digest;
use lanternwire_protocol::{Directory, MailboxId, Network};
use serde::Deserialize;

#[derive(Clone, Copy, PartialEq, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(try_from = "String")]
pub struct Choice {
    id: u16,
    print: Option<u64>,
}

impl Choice {
    pub fn of(id: u16, name: &str) -> Self {
        let digest = Digest::of("lanternwire/1/chosen-name", &[name.as_bytes()]);
        Self { id, print: digest.0.first_chunk().copied().map(u64::from_le_bytes) }
    }

    /// Whether its number could go to another newsroom.
    pub fn is_at_risk(self, network: &Network) -> bool {
        !lanternwire_client::is_founder(MailboxId(self.id), network)
    }

    /// Its number, unless that may now stand for another newsroom.
    pub fn standing(self, network: &Network, directory: &Directory) -> Option<u16> {
        let is_meant = |name| match self.print {
            Some(_) => self == Self::of(self.id, name),
            None => !self.is_at_risk(network),
        };
        directory.newsroom_name(MailboxId(self.id)).is_none_or(is_meant).then_some(self.id)
    }
}

impl fmt::Display for Choice {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.id)?;
        self.print.map_or(Ok(()), |print| write!(f, "-{print}"))
    }
}

impl TryFrom<String> for Choice {
    type Error = std::num::ParseIntError;

    fn try_from(value: String) -> Result<Self, Self::Error> {
        Ok(match value.split_once('-') {
            Some((id, print)) => Self { id: id.parse()?, print: Some(print.parse()?) },
            None => Self { id: value.parse()?, print: None },
        })
    }
}
