//! SHA-256 under a domain label.

use sha2::{Digest as _, Sha256};

crate::hex32::hex32! {
    /// A SHA-256 digest.
    Digest
}

impl Digest {
    /// Hashes the label's length (one byte), the label, then the parts. All parts but the last
    /// must have a length that the label fixes.
    pub fn of(label: &str, parts: &[&[u8]]) -> Self {
        let mut hash = Sha256::new();
        hash.update([u8::try_from(label.len()).expect("labels are short")]);
        hash.update(label);
        parts.iter().for_each(|part| hash.update(part));
        Self(hash.finalize().into())
    }
}
