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

    /// What [`Self::of`] gives for `head` and then each item, in half the time, by this project's
    /// own code. No result may be signed or judged by.
    pub fn of_each_unchecked(label: &str, head: &[u8], items: &[&[u8]]) -> Vec<Self> {
        let head = [&length(label), label.as_bytes(), head].concat();
        crate::sha256::hash_all(&head, items).into_iter().map(Self).collect()
    }
}

fn length(label: &str) -> [u8; 1] {
    [u8::try_from(label.len()).expect("labels are short")]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_items_of_any_lengths_get_the_digests_that_each_gets_alone() {
        let bytes = Vec::from_iter((0..2000).map(|at| (at % 251) as u8));
        for (len, step) in (0..300).flat_map(|len| [(len, 0), (len, 37)]) {
            let items = Vec::from_iter((0..23).map(|at| &bytes[at..][..len + at * step]));
            let alone = Vec::from_iter(items.iter().map(|item| Digest::of("label", &[item])));
            assert_eq!(Digest::of_each_unchecked("label", &[], &items), alone);
        }
    }
}
