//! The root keys that later newsrooms had before they replaced them.
//!
//! An earlier release didn't note whose key a tip was sealed to, and the vault may stay locked until
//! no directory on the phone says. Every phone that sees a root replaced keeps the same note.

use std::collections::BTreeMap;

use lanternwire_machine::{Disk, NodeId};
use lanternwire_protocol::{MailboxId, Network, Roster};
use lanternwire_store::{Error, snapshot};

const FILE: &str = "first-roots";

#[derive(Default)]
pub(super) struct FirstRoots {
    /// The first that was seen of each newsroom since the start.
    seen: BTreeMap<MailboxId, NodeId>,
    pub(super) replaced: BTreeMap<MailboxId, NodeId>,
    is_unsaved: bool,
}

impl FirstRoots {
    pub(super) fn open(disk: &mut dyn Disk) -> Result<Self, Error> {
        let replaced = snapshot::salvage(disk, FILE, 1)?.unwrap_or_default();
        Ok(Self { replaced, ..Self::default() })
    }

    /// The genesis names the founders' first roots.
    pub(super) fn note(&mut self, roster: &Roster, network: &Network, disk: &mut dyn Disk) {
        for (mailbox, newsroom) in
            roster.newsroom_mailboxes().skip(network.genesis().newsrooms.len())
        {
            let first = *self.seen.entry(mailbox).or_insert(newsroom.root);
            if first != newsroom.root && !self.replaced.contains_key(&mailbox) {
                self.replaced.insert(mailbox, first);
                self.is_unsaved = true;
            }
        }
        self.is_unsaved = self.is_unsaved && snapshot::save(disk, FILE, 1, &self.replaced).is_err();
    }
}
