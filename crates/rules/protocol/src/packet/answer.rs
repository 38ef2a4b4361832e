//! Sealing answers. It is deterministic, so that a judge can repeat it.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Secret;
use lanternwire_crypto::aead::{TAG_LEN, deterministic};
use lanternwire_crypto::hpke::Context;

use crate::{Digest, Token};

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

    /// What the layer's holder shows to prove that it has opened it.
    pub fn token(&self) -> Token {
        let digest = Digest::of("lanternwire/1/taken", &[&self.0.0]);
        Token(*digest.0.first_chunk().expect("a digest is longer"))
    }

    pub fn seal(&self, answer: &[u8]) -> Vec<u8> {
        let mut sealed = vec![0; answer.len() + TAG_LEN];
        self.seal_into(answer, &mut sealed);
        sealed
    }

    /// # Panics
    /// Unless `sealed` is one tag longer than `answer`, as it is on the link before.
    pub fn seal_into(&self, answer: &[u8], sealed: &mut [u8]) {
        deterministic::seal_into(&self.0.0, answer, sealed);
    }

    pub fn open(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        deterministic::open(&self.0.0, sealed)
    }
}
