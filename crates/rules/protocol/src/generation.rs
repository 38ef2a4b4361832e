//! Which desk speaks for a newsroom. See "Generations" in `docs/spec/documents.md`.
//!
//! A newsroom's root key stays offline, and certifies one desk key for each generation. Everyone
//! follows the highest generation that they have seen, so a new one shuts every earlier desk out.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Identity, NodeId, Signature};

use crate::Signed;

crate::statements! {
    DeskCertificate => "desk-certificate",
}

#[derive(BorshSerialize)]
struct DeskCertificate {
    generation: u32,
    desk: NodeId,
}

/// A desk key's certificate, less the two keys, which its reader knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Generation {
    pub number: u32,
    signature: Signature,
}

/// A key that claims to speak for a newsroom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeskId {
    pub key: NodeId,
    /// `None` for the root key itself, with which a desk from before 0.7.0 signs.
    pub generation: Option<Generation>,
}

impl Generation {
    pub fn certify(root: &Identity, number: u32, desk: NodeId) -> Self {
        let signed = Signed::new(DeskCertificate { generation: number, desk }, root);
        Self { number, signature: signed.signature }
    }
}

impl DeskId {
    pub fn root(key: NodeId) -> Self {
        Self { key, generation: None }
    }

    pub fn is_certified_by(self, root: NodeId) -> bool {
        self.generation.map_or(self.key == root, |Generation { number, signature }| {
            let body = DeskCertificate { generation: number, desk: self.key };
            Signed { signer: root, body, signature }.check().is_ok()
        })
    }

    pub fn number(self) -> Option<u32> {
        self.generation.map(|generation| generation.number)
    }

    /// The key breaks a tie, so that everyone follows one desk even if a root has certified two.
    pub fn rank(self) -> (Option<u32>, NodeId) {
        (self.number(), self.key)
    }

    /// Whether it is shut out of a mailbox that follows the other.
    pub fn yields_to(self, other: Self) -> bool {
        self.key != other.key && self.number() <= other.number()
    }
}
