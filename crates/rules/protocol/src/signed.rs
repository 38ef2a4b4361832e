//! Signed statements. Decoding gives a claim, and its body is believed only through a check.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Identity, NodeId, Signature};

use crate::codec;

/// Something that can be signed, under a label that nothing else uses.
pub trait Statement: BorshSerialize {
    const LABEL: &'static str;
}

/// Gives each type its label.
#[macro_export]
macro_rules! statements {
    ($($name:ty => $label:literal),* $(,)?) => {
        $(impl $crate::Statement for $name {
            const LABEL: &'static str = concat!("lanternwire/1/", $label);
        })*
    };
}

/// A claim that `signer` said `body`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    pub signer: NodeId,
    pub body: T,
    pub signature: Signature,
}

/// Why a statement was not believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSignature {
    #[error("a statement ({label}) is signed by {}, not {}", got.short(), want.short())]
    Signer { label: &'static str, got: NodeId, want: NodeId },
    #[error("the signature on a statement ({0}) is not valid")]
    Invalid(&'static str),
}

impl<T: Statement> Signed<T> {
    pub fn new(body: T, identity: &Identity) -> Self {
        let signer = identity.id();
        let signature = identity.sign(&digest(&signer, &body));
        Self { signer, body, signature }
    }

    /// What was signed, and the name by which other statements refer to this one.
    pub fn digest(&self) -> Digest {
        digest(&self.signer, &self.body)
    }

    /// Checks the signature alone. The caller decides whether the signer matters.
    pub fn check(&self) -> Result<&T, BadSignature> {
        let valid = self.signer.signed(&self.digest(), &self.signature);
        valid.then_some(&self.body).ok_or(BadSignature::Invalid(T::LABEL))
    }

    /// Checks that `want` signed this.
    pub fn check_from(&self, want: NodeId) -> Result<&T, BadSignature> {
        if self.signer != want {
            return Err(BadSignature::Signer { label: T::LABEL, got: self.signer, want });
        }
        self.check()
    }
}

fn digest<T: Statement>(signer: &NodeId, body: &T) -> Digest {
    Digest::of(T::LABEL, &[&signer.0, &codec::bare(body)])
}
