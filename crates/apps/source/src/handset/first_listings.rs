//! The newsrooms that are no founders, as an earlier release last saw them listed.
//!
//! Its vault knows them by number, and may stay locked until a number has gone to another. Only
//! the first start after an upgrade makes this note. A later birth could date a tip or a wipe.

use lanternwire_client::{Latecomers, Phones};
use lanternwire_machine::Disk;
use lanternwire_protocol::MailboxId;
use lanternwire_store::{Error, snapshot};

use crate::choice::Choice;
use crate::contents::Contents;
use crate::vault::Vault;

const FILE: &str = "first-listings";

pub(super) struct FirstListings(Latecomers);

impl FirstListings {
    /// Call it before the vault is notched.
    pub(super) fn open(phones: &Phones, disk: &mut dyn Disk) -> Result<Self, Error> {
        if let Some(noted) = snapshot::salvage(disk, FILE, 1)? {
            return Ok(Self(noted));
        }
        let listings = phones.stored_latecomers();
        if !listings.is_empty() && Vault::lacks_notch(disk)? {
            // A full disk takes no notch or newer directory either, so the next start finds the same.
            snapshot::save(disk, FILE, 1, &listings).ok();
        }
        Ok(Self(listings))
    }

    /// Says which newsrooms an earlier release's conversations and drafts are for.
    pub(super) fn applied_to(&self, mut contents: Contents) -> Contents {
        contents.mail.bind_to(&self.0);
        let chosen = contents.papers.notes.drafts.iter().filter_map(|draft| {
            let id = draft.newsroom?;
            let listed = self.0.get(&MailboxId(id))?;
            Some((draft.id, Choice::of(id, listed.name(), listed.root())))
        });
        contents.papers.choices = chosen.collect();
        contents
    }
}
