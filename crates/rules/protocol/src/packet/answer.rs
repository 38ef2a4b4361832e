//! Sealing answers. It is deterministic, so that a judge can repeat it.
//!
//! Each hop's seal covers the batch's list of failed mailboxes. A phone complains of a blank answer
//! unless its mailbox is on that list, so one that could be shown another list would complain only if
//! it wrote there. As it is, such a phone finds the first honest hop's layer damaged, wherever it wrote.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Secret;
use lanternwire_crypto::aead::{TAG_LEN, deterministic};
use lanternwire_crypto::hpke::Context;

use crate::{Digest, MailboxId, Token, codec};

/// Seals the answer to one layer of one packet.
///
/// An exit can show a packet to several replicas, whose answers may differ. The cipher then
/// reveals that they differ, and nothing else.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AnswerKey(Secret);

impl AnswerKey {
    pub(super) fn of(layer: &Context) -> Self {
        Self(layer.export(b"answer"))
    }

    /// For a sender.
    pub(super) fn of_each(layers: &[Context]) -> Vec<Self> {
        Context::export_all(layers, b"answer").iter().cloned().map(Self).collect()
    }

    /// What the layer's holder shows to prove that it has opened it.
    pub fn token(&self) -> Token {
        let digest = Digest::of("lanternwire/1/taken", &[&self.0.0]);
        Token(*digest.0.first_chunk().expect("a digest is longer"))
    }

    /// A mailbox's seal, which vouches for no list.
    ///
    /// # Panics
    /// Unless `sealed` is one tag longer than `answer`, as it is on the link before.
    pub fn seal_into(&self, answer: &[u8], sealed: &mut [u8]) {
        deterministic::seal_into(&self.0.0, &[], answer, sealed);
    }

    pub fn seal(&self, answer: &[u8]) -> Vec<u8> {
        let mut sealed = vec![0; answer.len() + TAG_LEN];
        self.seal_into(answer, &mut sealed);
        sealed
    }

    /// A hop's seal, which opens only with the `failed` list of the hop's return, even an empty one.
    ///
    /// # Panics
    /// As [`Self::seal_into`].
    pub fn pass_into(&self, answer: &[u8], failed: &[MailboxId], sealed: &mut [u8]) {
        deterministic::seal_into(&self.0.0, &codec::bare(&failed), answer, sealed);
    }

    pub fn pass(&self, answer: &[u8], failed: &[MailboxId]) -> Vec<u8> {
        let mut sealed = vec![0; answer.len() + TAG_LEN];
        self.pass_into(answer, failed, &mut sealed);
        sealed
    }

    /// Opens either seal. A hop that vouches for no list harms nobody while another does, and relays
    /// of formats 1 and 2 vouched for none: their returns must never convict them.
    pub fn open(&self, sealed: &[u8], failed: &[MailboxId]) -> Option<Vec<u8>> {
        let open = |aad: &[u8]| deterministic::open(&self.0.0, aad, sealed);
        open(&codec::bare(&failed)).or_else(|| open(&[]))
    }
}
