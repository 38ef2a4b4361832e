//! What an open vault holds, and how that is encoded. See `docs/spec/storage.md`.

mod released;

use std::collections::BTreeMap;
use std::io::{Read, repeat};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_client::{Mail, Tenure, ThreadId};
use lanternwire_crypto::Digest;

pub use self::released::Released;
use crate::SourceError;
use crate::drafts::Choices;
use crate::history::{Crossings, History, Notes, Orders, Receipts};
use crate::vault::CAPACITY;

/// Versions 0.1.0 to 0.4.0 began with their number of conversations, which was never this.
const MAGIC: [u8; 4] = *b"LWVC";

/// Version 5 ended before [`Papers::tenure`], and the zeros after it read as nothing. So do those
/// where version 7 has recipients.
const VERSIONS: std::ops::RangeInclusive<u16> = 5..=7;

/// Zeros follow it in the vault, and are left out of a change to it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Contents<M = Mail, P = Papers> {
    /// A mailbox's number stands for another newsroom in another network.
    pub network: Digest,
    pub mail: M,
    pub papers: P,
}

/// The half of the vault that people read.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Papers {
    pub history: History,
    pub notes: Notes,
    pub orders: Orders,
    pub crossings: Crossings,
    /// The outbox's, when the vault was last opened.
    pub tenure: Option<Tenure>,
    pub receipts: Receipts,
    /// These come last in the vault.
    #[borsh(skip)]
    pub choices: Choices,
    /// For each conversation that was written to a reporter or a team, that name.
    #[borsh(skip)]
    pub recipients: BTreeMap<ThreadId, String>,
}

pub enum Decoded {
    Current(Contents),
    /// As 0.5.0 wrote it.
    Fifth(Contents),
    Released(Released),
}

impl Contents<&Mail, &Papers> {
    pub fn encoding(self) -> impl BorshSerialize {
        let (seen, bindings) = (self.mail.seen(), self.mail.bindings());
        let Papers { choices, recipients, notes, .. } = self.papers;
        let of_drafts =
            notes.drafts.iter().filter_map(|one| Some((one.id, one.recipient.clone()?)));
        (
            MAGIC,
            *VERSIONS.end(),
            self,
            seen,
            bindings,
            choices,
            recipients,
            BTreeMap::from_iter(of_drafts),
        )
    }
}

pub fn decode(plain: &[u8]) -> Result<Decoded, SourceError> {
    let newer = || SourceError::system("this vault is from a newer Lanternwire; upgrade");
    let Some(rest) = plain.strip_prefix(&MAGIC) else {
        return read(plain).map(Decoded::Released).ok_or_else(newer);
    };
    let (version, mut contents, seen, bindings, choices, recipients, mut of_drafts) =
        read::<(u16, Contents, Vec<_>, Vec<_>, _, _, BTreeMap<u64, String>)>(rest)
            .filter(|(version, ..)| VERSIONS.contains(version))
            .ok_or_else(newer)?;
    (contents.papers.choices, contents.papers.recipients) = (choices, recipients);
    contents
        .papers
        .notes
        .drafts
        .iter_mut()
        .for_each(|one| one.recipient = of_drafts.remove(&one.id));
    seen.into_iter()
        .for_each(|(thread, number, seen)| contents.mail.note_seen(thread, number, seen));
    bindings.into_iter().for_each(|(thread, binding)| contents.mail.note_binding(thread, binding));
    Ok(if version == 5 { Decoded::Fifth(contents) } else { Decoded::Current(contents) })
}

fn read<T: BorshDeserialize>(plain: &[u8]) -> Option<T> {
    T::deserialize_reader(&mut plain.chain(repeat(0).take(CAPACITY as u64))).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_more_zeros_follow_the_contents_than_a_vault_holds() {
        let zeros = |count: usize| read::<Vec<u8>>(&(count as u32).to_le_bytes());
        assert!(zeros(CAPACITY).is_some() && zeros(CAPACITY + 1).is_none());
    }
}
