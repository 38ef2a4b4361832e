//! Signed statements. Decoding gives a claim, and its body is believed only through a check.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Identity, NodeId, Signature};

use crate::codec;

/// Something that can be signed, under a label that nothing else uses.
pub trait Statement: BorshSerialize {
    const LABEL: &'static str;
    /// The label that it is signed under, if its meaning has changed since the first release. An
    /// earlier judge then finds the signature false, where it might have found a lie.
    const REVISED: Option<&'static str> = None;
}

/// Gives each type its label, and after `since` the release that last changed its meaning.
#[macro_export]
macro_rules! statements {
    ($($name:ty => $label:literal $(since $release:literal)?),* $(,)?) => {
        $(impl $crate::Statement for $name {
            const LABEL: &'static str = concat!("lanternwire/1/", $label);
            $(const REVISED: Option<&'static str> =
                Some(concat!("lanternwire/", $release, "/", $label));)?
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
        let digest = digest(&signer, &body);
        let signature = identity.sign(&revised::<T>(&digest).unwrap_or(digest));
        Self { signer, body, signature }
    }

    /// The name by which other statements refer to this one.
    pub fn digest(&self) -> Digest {
        digest(&self.signer, &self.body)
    }

    /// Checks the signature alone. The caller decides whether the signer matters.
    pub fn check(&self) -> Result<&T, BadSignature> {
        let digest = self.digest();
        // Stored proofs have the first label, and a liar that goes back to it must not escape.
        let mut forms = revised::<T>(&digest).into_iter().chain([digest]);
        let valid = forms.any(|form| self.signer.signed(&form, &self.signature));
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

fn revised<T: Statement>(digest: &Digest) -> Option<Digest> {
    T::REVISED.map(|label| Digest::of(label, &[&digest.0]))
}
