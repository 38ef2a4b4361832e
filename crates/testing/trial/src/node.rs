//! Names for the processes of a run.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::scenario::words;

/// Replicas of each newsroom's mailbox.
pub const REPLICAS: u32 = 3;

words! {
    Role {
        Relay,
        Authority,
        Witness,
        /// A separate instance, of seat `index % authorities`.
        Gateway,
        /// Replica `index % 3` of newsroom `index / 3`.
        Mailbox,
        Desk,
        /// A share of the honest phones.
        Phones,
        /// A share of the hostile clients of one adversary block.
        Mob,
        /// Reads each authority's documents, as any member of the public could.
        Observer,
    }
}

/// One machine of a run, written like `relay-7`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Node {
    pub role: Role,
    pub index: u32,
}

impl Role {
    /// Whether it has ports.
    pub fn listens(self) -> bool {
        matches!(
            self,
            Self::Relay | Self::Authority | Self::Witness | Self::Gateway | Self::Mailbox
        )
    }

    /// Whether a driver does well to start it only once the other nodes are up and the newsrooms'
    /// keys are out: the first epoch then holds every relay, and phones fetch their keys once.
    pub fn starts_late(self) -> bool {
        matches!(self, Self::Authority | Self::Phones | Self::Mob)
    }

    pub fn node(self, index: u32) -> Node {
        Node { role: self, index }
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.role, self.index)
    }
}

impl FromStr for Node {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (role, index) = text.split_once('-')?;
            let role = Role::ALL.iter().find(|known| known.to_string() == role)?;
            Some(role.node(index.parse().ok()?))
        };
        parse().ok_or_else(|| format!("{text:?} names no node; write ROLE-NUMBER, such as relay-7"))
    }
}
