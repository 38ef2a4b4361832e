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
        hash.update(length(label));
        hash.update(label);
        parts.iter().for_each(|part| hash.update(part));
        Self(hash.finalize().into())
    }

    /// What [`Self::of`] gives for `head` and then each item. From four of one length on, it takes
    /// about half the time.
    pub fn of_each<'a>(
        label: &str,
        head: &[u8],
        items: impl IntoIterator<Item = &'a [u8]>,
    ) -> Vec<Self> {
        let head = [&length(label), label.as_bytes(), head].concat();
        let hashes = crate::sha256::hash_all(&head, &Vec::from_iter(items));
        hashes.into_iter().map(Self).collect()
    }
}

fn length(label: &str) -> [u8; 1] {
    [u8::try_from(label.len()).expect("labels are short")]
}
